"""The operator's actions, through the admin API and real commands."""

import asyncio
import contextlib
import csv
import hashlib
import json
import os
import re
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp
import psutil

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import (
    COUNTER_FRACTION,
    PROBE_ITEM_IDS,
    SURFACE,
    CatalogWrite,
    Erasure,
    SettingsWrite,
)
from benchmarks.independent_check.library_checks import DEFAULT_VALUES
from benchmarks.independent_check.store_search import search_store
from benchmarks.independent_check.transports import TIMEOUT_SECONDS
from splitrank.admin.operator import open_operator
from splitrank.versions.counters import read_daily_totals

ITEM_COUNT = 4000
WRITER_COUNT = 2  # Each changes its own items, since concurrent requests can share a revision.
_REMOVAL_STRIDE = 5  # Only every fifth item is ever removed, and only the others get partial changes.
_SALE_END = 4_000_000_000
_LOG_NAME = "commands.log"


def _has_opened_store(process_id):
    with contextlib.suppress(FileNotFoundError):
        targets = " ".join(map(os.readlink, Path(f"/proc/{process_id}/fd").iterdir()))
        return ".sqlite" in targets or targets.count("socket:") > 2  # The event loop has two.


def _wait_for_store_access(process_id, suspension_delay):
    """Return when the process opened the store. It runs in a thread, since the event loop is too slow."""
    start = time.time()
    with contextlib.suppress(psutil.Error, OSError):
        process = psutil.Process(process_id)
        while not _has_opened_store(process_id) and process.status() != psutil.STATUS_ZOMBIE:
            time.sleep(0.002)
        start = time.time()
        if suspension_delay is not None:
            time.sleep(suspension_delay)
            process.suspend()
    return start


class Command:
    """A `splitrank` process, which can be suspended a chosen time after it has opened the store."""

    def __init__(self, node, *arguments):
        self.name = " ".join(each for each in arguments[:2] if isinstance(each, str) and "--" not in each)
        self._arguments = [*map(str, arguments), "--config", node.config_path]
        self._log_path = node.config_path.with_name(_LOG_NAME)
        self.is_suspended, self.may_resume = asyncio.Event(), asyncio.Event()
        self._environment = os.environ | node.environment
        self.active_seconds = self.exit_status = self.result = None
        self.was_interrupted = False  # Whether the suspension preceded the result.

    async def run(self, suspension_delay=None):
        """Return stdout, or None if the command failed. `is_suspended` is set at its exit too."""
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "splitrank", *self._arguments),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            env=self._environment,
        )
        first_byte = asyncio.create_task(process.stdout.read(1))  # Of the result; progress goes to stderr.
        try:
            start = await asyncio.to_thread(_wait_for_store_access, process.pid, suspension_delay)
            if suspension_delay is not None and psutil.pid_exists(process.pid):
                self.was_interrupted = not (await asyncio.wait([first_byte], timeout=0.1))[0]
                self.is_suspended.set()
                await self.may_resume.wait()
                with contextlib.suppress(ProcessLookupError):
                    process.send_signal(signal.SIGCONT)
            output = await first_byte
            self.active_seconds = time.time() - start
            remainder, errors = await process.communicate()
            self.output, self.exit_status = (output + remainder + errors).decode(), await process.wait()
            with self._log_path.open("a") as file:
                seconds = round(self.active_seconds, 1)
                ending = self.output if "Traceback" in self.output else self.output[-300:]
                print(f"{time.time():.1f}", self.name, seconds, self.exit_status, repr(ending), file=file)
            self.result = None if self.exit_status else (output + remainder).decode()
            return self.result
        finally:
            self.is_suspended.set()
            with contextlib.suppress(ProcessLookupError):
                process.kill()


def list_crashed_commands(directory):
    """A command may fail during a fault, but only with an error message."""
    lines = (line for path in directory.glob(f"*/*/{_LOG_NAME}") for line in path.read_text().splitlines())
    return [f"a command crashed: {line}" for line in lines if "Traceback" in line]


class Operators:
    """An error leaves an action's effect unknown, and the history says so."""

    def __init__(self, cluster, recorder, directory):
        self._cluster, self._recorder, self._directory = cluster, recorder, Path(directory)
        self._history, self._random = recorder.history, recorder.random
        self._active_seconds = {}  # By command name, of its last uninterrupted run.
        self._import_count = 0
        self.slots = asyncio.Semaphore(2)
        self.have_faults_ended = False

    def _choose_node(self):
        return self._random.choice(self._cluster.store_nodes)

    def _draw_price(self):
        return f"{self._random.randrange(1000, 100_000) / 100:.2f}"

    def _describe_item(self, number, edition):
        """Fields repeat each other, and an edition has characters that the display dictionary lacks."""
        brand, name = f"Brand {number % 30}", f"item {number % 97} style-{number % 13} edition{edition % 7}"
        slug = f"{brand} mens {name}".lower().replace(" ", "-")
        digest = hashlib.shake_128(b"%d %d" % (number, edition)).hexdigest(24)
        return {
            "title": f"{brand} Men's {name} {chr(0x4E00 + edition)}{chr(0x1F400 + edition % 64)}",
            "category": f"Department {number % 5} > Category {number % 40}",
            "brand": brand,
            "image": f"https://shop.example/{slug}/sku-{number}/{digest}",
        }

    def _draw_patch(self):
        """Return the fields of an upsert, and the values that they set."""
        price, sale_end = self._draw_price(), _SALE_END + self._random.randrange(1000)
        sale_price = f"{self._random.randrange(100, 1000) / 100:.2f}"
        regions = self._random.choice([(), (), ("US",), ("DE", "US")])
        plain_fields = [{"price": price}, {"available": False}, {"available": True}, {"regions": regions}]
        return self._random.choice(
            [
                *((fields, fields) for fields in plain_fields),
                ({"sale_price": sale_price, "sale_end": sale_end}, {"sale": (sale_price, sale_end)}),
                ({"sale_price": None}, {"sale": ("", 0)}),
                ({"offers": {"DE": {"price": price}}}, {"german_price": price}),
                ({"offers": {"DE": None}}, {"german_price": ""}),
            ]
        )

    async def call_api(self, method, path, body, timeout=TIMEOUT_SECONDS):
        """Return None unless the request is confirmed."""
        config = self._choose_node().config
        headers = {
            "Authorization": f"Bearer {(config.secrets_directory / 'admin-credential').read_text().strip()}"
        }
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with self._recorder.session.request(
                method,
                config.admin_url + path,
                json=body,
                headers=headers,
                timeout=aiohttp.ClientTimeout(timeout),
            ) as response:
                return await response.json() if response.status == 200 else None

    async def record_forbidden_requests(self, name, secret):
        for node in self._cluster.store_nodes:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                url, headers = f"{node.config.admin_url}/metrics", {"Authorization": f"Bearer {secret}"}
                async with self._recorder.session.get(url, headers=headers) as response:
                    self._history.forbidden_requests.append((name, response.status))

    async def _set_campaign(self):
        start, label = time.time(), f"Campaign {len(self._history.settings_writes)}"
        numbers = {
            *self._random.sample(range(ITEM_COUNT // 10), 40),
            *self._random.sample(range(ITEM_COUNT), 40),
        }
        body = {"item_ids": [f"sku-{number}" for number in numbers], "label": label, "daily_cap": 100}
        result = await self.call_api("PUT", "/v1/campaigns/promotion", body)
        self._history.settings_writes.append(SettingsWrite(start, bool(result), 0, label))
        return result

    async def freeze_arm(self, version):
        start, body = time.time(), {"fraction": 0.3, "frozen_version": version}
        result = await self.call_api("PATCH", "/v1/experiments/model/arms/frozen", body)
        self._history.settings_writes.append(SettingsWrite(start, bool(result), version, ""))
        return result

    async def enable_counters(self):
        while not await self.call_api(
            "PATCH", "/v1/metrics/settings", {"fraction": COUNTER_FRACTION, "surfaces": [SURFACE]}
        ):
            await asyncio.sleep(1)
        self._recorder.sends_counters = True

    async def record_counter_totals(self):
        async with open_operator(self._cluster.store_nodes[0].config) as operator:
            days = await read_daily_totals(operator.stores.control, 0, int(time.time() // 86400))
        totals = self._history.counter_totals = Counter({None: sum(day.ignored_count for day in days)})
        for cell, counts in (each for day in days for each in day.cells):
            if not (cell.arm or cell.version):
                source = "campaign" if cell.campaign else cell.surface
                totals.update({(source, outcome): count for outcome, count in enumerate(counts)})

    async def run_settings_writer(self, is_stopping):
        while not is_stopping.is_set():
            await self.freeze_arm(self._recorder.highest_version)
            await self._set_campaign()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(is_stopping.wait(), self._random.choice([0.5, 3, 20]))
        # A device in the frozen arm keeps its queued uploads until the experiment stops.
        while not (
            await self.call_api("POST", "/v1/experiments/model/stop", None) and await self._set_campaign()
        ):
            await asyncio.sleep(1)

    async def _change_catalog(self, writer_index):
        body, values = {"upserts": [], "removed_item_ids": []}, {}
        # Half of the requests go to the same few items, so that their changes follow each other closely.
        numbers = range(writer_index, self._random.choice([ITEM_COUNT // 10, ITEM_COUNT]), WRITER_COUNT)
        count = self._random.choice([1, 10, 30, 150, len(numbers)])
        is_available = self._random.random() < 0.7
        for number in self._random.sample(numbers, count):
            item_id = f"sku-{number}"
            if count == len(numbers):
                if number % _REMOVAL_STRIDE != 1:
                    continue
                fields = values[item_id] = {"available": is_available}  # A mass stockout or restock.
            elif number % _REMOVAL_STRIDE:
                fields, values[item_id] = self._draw_patch()
            elif self._random.random() < 0.5:
                fields = self._describe_item(number, self._random.randrange(1000))
                values[item_id] = {"is_present": True, **fields}
            else:
                body["removed_item_ids"].append(item_id)
                values[item_id] = DEFAULT_VALUES
                continue
            body["upserts"].append({"item_id": item_id, **fields})
        await self._send_changes(body, values)

    async def _send_changes(self, body, values, timeout=TIMEOUT_SECONDS):
        start = time.time()
        result = await self.call_api("POST", "/v1/catalog/changes", body, timeout)
        revision = result and result["revision"]
        self._history.catalog_writes.append(CatalogWrite(start, time.time(), False, revision, values))
        return revision

    async def change_probe_items(self, index):
        """Reprice probe item 0, and sell out probe item `index`. Return the revision that confirms both."""
        repriced_id, sold_out_id = PROBE_ITEM_IDS[0], PROBE_ITEM_IDS[index]
        price, german_price = f"{index}.00", f"{index}.50"
        upserts = [
            {"item_id": repriced_id, "price": price, "offers": {"DE": {"price": german_price}}},
            {"item_id": sold_out_id, "available": False},
        ]
        values = {
            repriced_id: {"price": price, "german_price": german_price},
            sold_out_id: {"available": False},
        }
        while not (revision := await self._send_changes({"upserts": upserts}, values, timeout=None)):
            await asyncio.sleep(1)
        return revision

    async def change_extra_item(self, item_id, is_present):
        """Add or remove an item that no import has. Return the revision that confirms it."""
        fields = self._describe_item(0, 0)
        body, values = {"removed_item_ids": [item_id]}, DEFAULT_VALUES
        if is_present:
            body, values = {"upserts": [{"item_id": item_id, **fields}]}, {"is_present": True, **fields}
        while not (revision := await self._send_changes(body, {item_id: values}, timeout=None)):
            await asyncio.sleep(1)
        return revision

    async def run_catalog_writer(self, writer_index, is_stopping):
        while not is_stopping.is_set():
            await self._change_catalog(writer_index)
            await asyncio.sleep(self._random.uniform(0, 2))

    def _prepare_import(self):
        """The file has no price, stock or region column, so an import must keep those."""
        values, rows = {}, []
        rank_offset = self._random.choice(
            [0, 0, 100, ITEM_COUNT // 2]
        )  # The last reorders the whole library.
        for number in range(ITEM_COUNT):
            item_id = f"sku-{number}"
            fields = self._describe_item(number, self._import_count * (number % 7 == 0))
            if number % _REMOVAL_STRIDE or self._random.random() < 0.7:
                values[item_id] = {"is_present": True, **fields}
                rows.append(
                    {"item_id": item_id, "sales_rank": (number + rank_offset) % ITEM_COUNT + 1, **fields}
                )
            else:
                values[item_id] = DEFAULT_VALUES
        for number, item_id in enumerate(PROBE_ITEM_IDS, ITEM_COUNT):
            values[item_id] = {"is_present": True, **(fields := self._describe_item(number, 0))}
            rows.append({"item_id": item_id, "sales_rank": number + 1, **fields})
        self._import_count += 1
        with (path := self._directory / f"catalog-{self._import_count}.csv").open("w", newline="") as file:
            csv.writer(file).writerows([rows[0].keys(), *(row.values() for row in rows)])
        start = time.time()

        def record_result(output):
            revision = output and int(re.search(r"revision (\d+)", output)[1])
            self._history.catalog_writes.append(CatalogWrite(start, time.time(), True, revision, values))

        return ("catalog", "import", path), record_result

    def _prepare_command(self, name, rollback_version=None):
        """Return the arguments, and a function that records the output."""
        if name == "import":
            return self._prepare_import()
        version = rollback_version or max(self._recorder.highest_version - self._random.randrange(3), 1)
        arguments, kind = {
            "reencode": (("catalog", "reencode"), "feature_space"),
            "rollback": (("rollback", version), "rollback"),
            "publish": (("publish",), "fold"),
        }[name]

        def record_result(output):
            if output:
                self._history.releases.append((int(re.search(r"Published version (\d+)", output)[1]), kind))

        return arguments, record_result

    async def run_until_success(self, *arguments):
        while (output := await Command(self._cluster.store_nodes[0], *arguments).run()) is None:
            await asyncio.sleep(1)
        return output

    async def run_command(self, name, rollback_version=None, options=()):
        arguments, record_result = self._prepare_command(name, rollback_version)
        command = Command(self._choose_node(), *arguments, *options)
        record_result(await command.run())
        self._active_seconds[name] = min(command.active_seconds, 3)
        return command

    @contextlib.asynccontextmanager
    async def suspend_command(self, command, active_seconds, record_result=None):
        """Keep `command` suspended at a random point of its work while the enclosed block runs."""
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(command.run(active_seconds * self._random.random()))
            await command.is_suspended.wait()
            yield
            command.may_resume.set()
        if command.was_interrupted:
            self._history.suspensions.append((command.name, command.exit_status))
        if "Traceback" in command.output:
            self._history.stalls.append(f"{command.name} crashed: {command.output}")
        if record_result:
            record_result(task.result())

    @contextlib.asynccontextmanager
    async def suspend_commands(self, *names):
        async with contextlib.AsyncExitStack() as stack:
            for name in names:
                if name not in self._active_seconds:
                    await self.run_command(name)
            for name in names:
                for divisor in (1, 4, 16, 64, 256):  # The command may finish before its suspension.
                    arguments, record_result = self._prepare_command(name)
                    command = Command(self._choose_node(), *arguments)
                    await stack.enter_async_context(
                        self.suspend_command(command, self._active_seconds[name] / divisor, record_result)
                    )
                    if command.was_interrupted:
                        break
            yield

    async def _import_orders(self):
        item_ids = [f"sku-{self._random.randrange(ITEM_COUNT)}" for _ in range(1600)]
        orders = [(f"{copy} {index // 4}", each) for copy in "ab" for index, each in enumerate(item_ids)]
        with (path := self._directory / f"orders-{time.time_ns()}.csv").open("w", newline="") as file:
            csv.writer(file).writerows([("order_id", "item_id"), *orders])
        if await Command(self._choose_node(), "catalog", "import-orders", path).run():
            self._history.order_import_count += 1

    async def _erase_devices(self, names):
        """Search the store a little later, since a paused aggregator could write the identifiers back.

        Unlisted copies of files count only if no fault has overlapped the erasure.
        """
        uploads = {each.request for each in self._history.uploads if each.client in names and each.response}
        identifiers = {each.upload_id for each in uploads}
        identifiers |= set(map(wire.get_device_id, {each.token for each in uploads}))
        fault_edge_count, start = self._recorder.fault_edge_count, time.time()
        if not (output := await Command(self._choose_node(), "device", "erase", *names, "--json").run()):
            return
        end = time.time()
        await asyncio.sleep(self._random.uniform(0, 4))
        if found := await search_store(self._choose_node(), self._cluster.store_nodes, identifiers):
            is_undisturbed = fault_edge_count % 2 == 0 and fault_edge_count == self._recorder.fault_edge_count
            remaining, upload_count = found[0] + found[1] * is_undisturbed, json.loads(output)["upload_count"]
            self._history.erasures.append(
                Erasure(start, end, time.time(), names, upload_count, remaining, is_undisturbed)
            )

    async def run_eraser(self, client_names, is_stopping):
        """Erased clients keep retrying their uploads, and are accepted again afterwards."""
        while not is_stopping.is_set():
            await self._erase_devices(names := self._random.sample(client_names, 4))
            self._history.reinstatements.append((time.time(), names))
            while not await Command(self._choose_node(), "device", "reinstate", *names).run():
                await asyncio.sleep(0.5)

    async def run_operator(self, is_stopping):
        """It ends with the faults, because each release restarts the round that yields a candidate."""
        while not (is_stopping.is_set() or self.have_faults_ended):
            name = self._random.choice(["publish", "rollback", "reencode", "orders", "import"])
            async with self.slots:
                if name == "orders":
                    await self._import_orders()
                else:  # A process, because a release stops all others, and this event loop is slow.
                    version = max(self._recorder.highest_version - self._random.randrange(10), 1)
                    await self.run_command(name, version)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(is_stopping.wait(), self._random.uniform(1, 9))
