"""Apps in their own processes, whose SDKs reach the gateways by their own transports."""

import asyncio
import contextlib
import json
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import Display, Exchange
from fixtures import native_app

_TYPESCRIPT_APP = Path(__file__).with_name("typescript_app.mjs")
COMMANDS = {
    "python": (sys.executable, "-P", Path(__file__).with_name("python_app.py")),
    "typescript": ("node", "--no-experimental-websocket", _TYPESCRIPT_APP),
    "typescript-websocket": ("node", "--experimental-websocket", _TYPESCRIPT_APP),
}
SDK_NAMES = [name for name, command in COMMANDS.items() if shutil.which(command[0])]
DATAGRAM_SDK_NAMES = [name for name in SDK_NAMES if "websocket" not in name]
HOST_NAMES = ["android", "ios"]  # Each needs `make HOST-check-builds`, so it runs only on request.
_TIMEOUT_SECONDS = 90
_DAILY_EPSILON = 100_000  # An app's clock runs in real time, so its budget must last for a whole run.


def create_environment(source_directory):
    """Return the variables with which a Python process imports the release in `source_directory`."""
    return {"PYTHONPATH": f"{source_directory}/src:{source_directory}/sdk/python"}


def start_app(sdk_name, options, command_prefix=(), source_directory=wire.REPOSITORY):
    """Yield a function that runs one command in the app, whose SDK is that of `source_directory`."""
    if sdk_name in HOST_NAMES:
        return _start_native_app(sdk_name, options, command_prefix)
    return _start_script_app(sdk_name, options, command_prefix, source_directory)


@contextlib.asynccontextmanager
async def _start_native_app(host, options, command_prefix):
    """Its sessions follow the foreground, as in a real app."""

    async def call_app(name, *arguments):
        if name in ("start_session", "end_session"):
            await app.set_state(is_in_foreground=name == "start_session")
            return await app.call("enableSessions")
        return await app.call("callScript", function="runCommand", text=json.dumps([name, *arguments]))

    urls, token, directory, has_consent, daily_epsilon = options
    limits = {"dailyEpsilon": daily_epsilon}
    async with native_app.run_app(host, Path(directory), script_name="check", prefix=command_prefix) as app:
        await app.open_device(urls, token, hasConsent=has_consent, privacyLimits=limits)
        yield call_app


@contextlib.asynccontextmanager
async def _start_script_app(sdk_name, options, command_prefix, source_directory):
    async def call_app(*command):
        process.stdin.write(json.dumps(command).encode() + b"\n")
        return json.loads(await asyncio.wait_for(process.stdout.readline(), _TIMEOUT_SECONDS))

    process = await asyncio.create_subprocess_exec(
        *(*command_prefix, *COMMANDS[sdk_name], json.dumps(options), source_directory),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.DEVNULL,
        env=os.environ | create_environment(source_directory),
    )
    try:
        yield call_app
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await asyncio.wait_for(process.wait(), _TIMEOUT_SECONDS)


class App:
    """Records the tiles and uploads of an app that `start` launches with a list of gateways."""

    def __init__(self, recorder, name, token, region, start):
        self._recorder, self._name, self._region, self._start = recorder, name, region, start
        self._history, self._token = recorder.history, wire.decode_token(token)
        self._lineage = self._revision = 0
        self._queued, self._receipts = {}, {}  # By upload identifier.

    def _record_event(self, event_time, kind, upload_id, *values):
        """The SDK reports only the last attempt of an upload, so an earlier one may have had no response."""
        if kind == "queued":
            upload = wire.UploadRequest(
                self._token, bytes.fromhex(upload_id), *values[:2], bytes.fromhex(values[2])
            )
            self._queued[upload_id] = Exchange(
                self._name, event_time, event_time, upload, "no_response", None
            )
            self._history.uploads.append(self._queued[upload_id])
        elif kind == "outcome":
            self._history.app_outcomes.append((self._name, self._token, self._receipts[upload_id], *values))
        elif kind == "refused":
            self._recorder.record_upload(self._queued.pop(upload_id)._replace(end=event_time, code=values[0]))
        else:
            self._receipts[upload_id] = receipt = bytes.fromhex(values[0])
            attempt, response = self._queued.pop(upload_id), (bytes.fromhex(upload_id), receipt)
            self._recorder.record_upload(attempt._replace(end=event_time, code="ok", response=response))

    def _record_tiles(self, version, revision, detail_lag, is_reranked, tag, tiles):
        self._revision = revision
        items = [
            wire.Item((), wire.Display(*display), price=price, sale_price=sale_price, sale_period=(0, None))
            for *display, price, sale_price in tiles
        ]
        ranking = self._name, self._lineage, False, version, is_reranked, bytes.fromhex(tag)
        self._history.displays.append(Display(*ranking, self._region, revision, detail_lag, items))

    async def _run_sessions(self, call_app, urls, is_stopping):
        """Return True once the faults have ended and the app has caught up, or has stalled."""
        history = self._history
        while True:
            for command in ("start_session", "request_sync"):
                await call_app(command)
            await asyncio.sleep(self._recorder.random.uniform(1, 8))
            if feed := await call_app("list_tiles"):
                self._record_tiles(*feed)
            for event in await call_app("pop_events"):
                self._record_event(*event)
            if set(urls).isdisjoint(self._recorder.urls):
                return False
            if not is_stopping.is_set():
                await call_app("end_session")
            elif not self._queued and self._revision >= max(
                each.revision or 0 for each in history.catalog_writes
            ):
                return True
            elif time.time() > history.drain_time + _TIMEOUT_SECONDS:
                history.stalls.append(
                    f"{self._name} stays at revision {self._revision} with {len(self._queued)} queued uploads"
                )
                return True

    async def run(self, is_stopping):
        """It is reinstalled with new gateways, as recovery.md says, but only once none of its own exists."""
        is_finished = False
        while not is_finished:
            async with self._start(urls := self._recorder.urls) as call_app:
                is_finished = await self._run_sessions(call_app, urls, is_stopping)
            self._lineage += 1
            while self._queued:
                await self._recorder.resolve_upload(self._name, self._queued.popitem()[1].request)


def create_app(recorder, name, token, region, sdk_name, source_directory, directory):
    def start(urls):
        options = [urls, token, tempfile.mkdtemp(prefix=f"{name}-", dir=directory), True, _DAILY_EPSILON]
        return start_app(sdk_name, options, source_directory=source_directory)

    return App(recorder, name, token, region, start)
