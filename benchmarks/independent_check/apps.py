"""Apps in their own processes, whose SDKs reach the gateways by their own transports.

They have no consent, because the harness could not record their uploads.
"""

import asyncio
import contextlib
import json
import os
import shutil
import sys
import time
from pathlib import Path

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import Display

COMMANDS = {
    "python": (sys.executable, "-P", Path(__file__).with_name("python_app.py")),
    "typescript": ("node", Path(__file__).with_name("typescript_app.mjs")),
}
SDK_NAMES = [name for name, command in COMMANDS.items() if shutil.which(command[0])]
_TIMEOUT_SECONDS = 90


@contextlib.asynccontextmanager
async def start_app(sdk_name, options, command_prefix=(), source_directory=wire.REPOSITORY):
    """Yield a function that runs one command in the app, whose SDK is that of `source_directory`."""

    async def call_app(*command):
        process.stdin.write(json.dumps(command).encode() + b"\n")
        return json.loads(await asyncio.wait_for(process.stdout.readline(), _TIMEOUT_SECONDS))

    process = await asyncio.create_subprocess_exec(
        *(*command_prefix, *COMMANDS[sdk_name], json.dumps(options), source_directory),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.DEVNULL,
        env=os.environ | {"PYTHONPATH": f"{source_directory}/src:{source_directory}/sdk/python"},
    )
    try:
        yield call_app
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await asyncio.wait_for(process.wait(), _TIMEOUT_SECONDS)


async def run_app(recorder, name, region, start, options, is_stopping):
    """The app gets a new list of gateways, as recovery.md says, but only once none of its own exists."""
    lineage = 0
    while not await _record_tiles(recorder, name, region, start, options, lineage, is_stopping):
        lineage += 1


async def _record_tiles(recorder, name, region, start, options, lineage, is_stopping):
    """Return True once the faults have ended and the app has caught up with the catalog, or has stalled."""
    history, revision, urls = recorder.history, 0, recorder.urls
    async with start([urls, *options]) as call_app:
        while not is_stopping.is_set() or revision < max(
            each.revision or 0 for each in history.catalog_writes
        ):
            if set(urls).isdisjoint(recorder.urls):
                return False
            if is_stopping.is_set() and time.time() > history.drain_time + _TIMEOUT_SECONDS:
                history.stalls.append(f"{name} stays at catalog revision {revision}")
                return True
            for command in ("start_session", "request_sync"):
                await call_app(command)
            await asyncio.sleep(recorder.random.uniform(1, 8))
            if feed := await call_app("list_tiles"):
                version, revision, detail_lag, is_reranked, tag, tiles = feed
                items = [
                    wire.Item(
                        (), wire.Display(*display), price=price, sale_price=sale_price, sale_period=(0, None)
                    )
                    for *display, price, sale_price in tiles
                ]
                history.displays.append(
                    Display(
                        name,
                        lineage,
                        False,
                        version,
                        is_reranked,
                        bytes.fromhex(tag),
                        region,
                        revision,
                        detail_lag,
                        items,
                    )
                )
            await call_app("end_session")
    return True
