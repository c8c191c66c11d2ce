"""All clients, devices and operators of one run, from the first import to the final reads."""

import asyncio
import pickle
import time
from functools import partial
from itertools import cycle, product
from random import Random

from benchmarks.independent_check import wire
from benchmarks.independent_check.apps import SDK_NAMES, create_app
from benchmarks.independent_check.clients import (
    LibraryClient,
    Recorder,
    create_first_request,
    create_next_request,
    run_client,
    run_new_devices,
    run_retrier,
    run_version_reader,
)
from benchmarks.independent_check.devices import Phone, import_sdk
from benchmarks.independent_check.faults import ABSENCE_SECONDS, RECOVERY_TIMEOUT_SECONDS
from benchmarks.independent_check.files import record_file_names
from benchmarks.independent_check.history import REGIONS, TIME_SCALE, History
from benchmarks.independent_check.library_checks import has_missing_items
from benchmarks.independent_check.mutations import list_missing_events
from benchmarks.independent_check.operators import WRITER_COUNT, Command, Operators
from benchmarks.independent_check.personal_phone import PersonalPhone
from benchmarks.independent_check.probes import record_probes
from splitrank.protocol.tokens import issue_token
from splitrank.runtime.secrets import load_token_keys

_LIBRARY_CLIENT_COUNT = 8
_PROPAGATION_TIMEOUT_SECONDS = 20
_PLANNING_TIMEOUT_SECONDS = 45


def create_settings(node_count, seed):
    worker_count = 2 - seed % 2  # Two workers send uploads through a forwarder.
    store = {"absent_member_timeout_seconds": ABSENCE_SECONDS, "log_group_count": int(node_count == 5)}
    return {
        "time_scale": TIME_SCALE,
        "gateway": {"sync_interval_seconds": 3600, "worker_count": worker_count},
        "aggregation": {
            "buffer_size": 40,
            "min_publish_interval_seconds": 3600,
            "max_publish_interval_seconds": 7200,
            "max_daily_uploads_per_device": 24,
        },
        "store": store if node_count > 1 else {},
    }


async def _collect_outcomes(recorder, token):
    """Ask again for the outcome of every receipt, until none is pending."""
    receipts, request = list(recorder.receipts[token]), create_first_request(token)
    while receipts:
        request = request._replace(receipts=receipts[:16])
        exchange, _, _ = await recorder.send_sync("auditor", request)
        if exchange.response and all(status for status, _ in exchange.response.outcomes):
            receipts, request = receipts[16:], create_next_request(request, exchange.response)
        else:
            await asyncio.sleep(1)


async def _wait_for_required_events(history, operators):
    """Keep the traffic going until each planted violation has a record to change."""
    deadline, operators.have_faults_ended = time.time() + 2 * RECOVERY_TIMEOUT_SECONDS, True
    while (missing_events := list_missing_events(history)) and time.time() < deadline:
        if "vector overlays" in missing_events:
            await operators.run_command("reencode")
        await asyncio.sleep(3)


async def _wait_for_gateways(recorder, token):
    """Wait until each gateway has once served the last release, revision and campaign, or the timeout."""
    history, version = recorder.history, recorder.highest_version
    revision = max(each.revision or 0 for each in history.catalog_writes)
    deadline = time.time() + _PROPAGATION_TIMEOUT_SECONDS
    for url in recorder.urls:
        while time.time() < deadline:
            response = (await recorder.send_sync(url, create_first_request(token), url))[0].response
            if response and response.model_version >= version and response.catalog_revision >= revision:
                labels = [each.label for each in (response.rules or wire.FeedRules()).campaigns]
                if labels == [history.settings_writes[-1].label]:
                    break
            await asyncio.sleep(0.5)


async def _fill_final_library(history, client, deadline):
    """A new item gets its slot in a later revision than its write's, so wait for it until `deadline`."""
    await client.fill_library()
    while time.time() < deadline and await asyncio.to_thread(has_missing_items, history, client.name):
        await asyncio.sleep(1)
        await client.fill_library()


async def _read_final_state(recorder, token, library_clients):
    history = recorder.history
    await asyncio.gather(*(_collect_outcomes(recorder, each) for each in recorder.receipts))
    await _wait_for_gateways(recorder, token)
    deadline = max(each.end for each in history.catalog_writes) + _PLANNING_TIMEOUT_SECONDS
    await asyncio.gather(*(client.fill_library() for client in library_clients))
    for client in library_clients:  # Sequential, so that `deadline` also bounds the replays' CPU time.
        await _fill_final_library(history, client, deadline)
    for url in recorder.urls:
        exchange, _, _ = await recorder.send_sync(url, create_first_request(token), url)
        history.final_syncs.append(exchange)
    await _read_manifests(recorder)


async def _read_manifests(recorder):
    name = "latest"
    while name:
        if manifest := await recorder.read_manifest(name):
            name = manifest.parent_version
        elif recorder.history.manifest_reads[-1].code == "not_found":
            break


async def _wait_for_tasks(tasks):
    """A cancellation is repeated until every task has ended, because a retry loop can swallow one."""
    try:
        await asyncio.wait(tasks)
    finally:
        while sum(task.cancel() for task in tasks):
            await asyncio.sleep(1)


class Traffic:
    """`releases` are the source directories of earlier releases, whose SDKs some devices run."""

    def __init__(self, cluster, directory, seed, releases, client_count=160, host_names=()):
        self._host_names = host_names
        self._cluster, self._directory, self._sources = cluster, directory, [wire.REPOSITORY, *releases]
        self._client_names = [f"client-{index}" for index in range(client_count)]
        self._issue_token = partial(
            issue_token, load_token_keys(cluster.config.secrets_directory / "token-keys.json")
        )
        self._sdks = {source: import_sdk(source) for source in self._sources}
        self.recorder = Recorder(History(), cluster, Random(seed), self._issue_token)
        self.operators = Operators(cluster, self.recorder, directory)
        self._library_clients = [  # The last one of each region starts only after the faults.
            self._create_library_client(index, region)
            for index, region in zip(range(_LIBRARY_CLIENT_COUNT + len(REGIONS)), cycle(REGIONS))
        ]

    def _create_library_client(self, index, region):
        name = f"library-{index}"
        tokens = {each: self._issue_token(name, region=each, recent_orders=["sku-3999"]) for each in REGIONS}
        return LibraryClient(self.recorder, name, tokens, region)

    def _create_probe_clients(self):
        tokens = {name: {"": self._issue_token(name)} for name in ("probe-0", "probe-1")}
        return [LibraryClient(self.recorder, name, tokens[name], "") for name in tokens]

    def _list_actors(self, tasks):
        """Yield functions that run until an event, and whether each is allowed during an upgrade."""
        recorder, operators = self.recorder, self.operators
        yield partial(operators.run_eraser, self._client_names), False
        yield operators.run_settings_writer, True
        yield partial(run_version_reader, recorder), True
        yield partial(run_retrier, recorder, tasks), True
        yield partial(record_file_names, recorder.history, self._cluster), True
        yield partial(run_new_devices, recorder, self._issue_token), False
        for name in self._client_names:
            yield partial(run_client, recorder, name, wire.decode_token(self._issue_token(name)), tasks), True
        for index, region in zip(range(len(self._client_names) // 13), cycle(REGIONS)):
            name, source = f"phone-{index}", self._sources[index // len(REGIONS) % len(self._sources)]
            token = self._issue_token(name, region=region)
            yield (
                Phone(recorder, name, token, region, tasks, self._sdks[source]).run,
                True,
            )
        for index, region in zip(range(len(self._client_names) // 52), cycle(REGIONS[::-1])):
            name, sdk = f"personal-phone-{index}", self._sdks[wire.REPOSITORY]
            token = self._issue_token(name, region=region)
            yield PersonalPhone(operators, recorder, name, token, region, tasks, sdk).run, False
        apps = [*product(self._sources, SDK_NAMES), *product([wire.REPOSITORY], self._host_names)]
        for index, (source, sdk_name) in enumerate(apps):
            name, region = f"{sdk_name}-app-{index}", REGIONS[index % len(REGIONS)]
            token = self._issue_token(name, region=region)
            app = create_app(recorder, name, token, region, sdk_name, source, self._directory)
            yield app.run, True
        for client in self._library_clients[:_LIBRARY_CLIENT_COUNT]:
            yield client.run, True
        for index in range(WRITER_COUNT):
            yield partial(operators.run_catalog_writer, index), True
            yield operators.run_operator, False

    async def _run_actor(self, run, may_precede_upgrade, is_stopping):
        while not (may_precede_upgrade or self.recorder.is_upgraded or is_stopping.is_set()):
            await asyncio.sleep(0.1)
        await run(is_stopping)

    async def record_history(self, run_faults):
        """Return the history of the traffic before, during and after `run_faults`, and save it."""
        history, is_stopping = self.recorder.history, asyncio.Event()
        # Before an upgrade, the nodes may run a release that lacks the option.
        usage = await Command(self._cluster.nodes[0], "catalog", "import", "--help").run()
        options = ["--new-cluster"] if "new-cluster" in usage else []
        command = await self.operators.run_command("import", options=options)
        assert command.exit_status == 0, command.output
        await self._cluster.wait_until_ready()
        try:
            async with self.recorder.session, asyncio.timeout(None) as drain_timeout:
                if self.recorder.is_upgraded:
                    await self.operators.enable_counters()
                async with asyncio.TaskGroup() as tasks:
                    actors = [
                        tasks.create_task(self._run_actor(*each, is_stopping))
                        for each in self._list_actors(tasks)
                    ]
                    try:
                        await run_faults()
                        if not history.stalls:
                            await _wait_for_required_events(history, self.operators)
                    finally:
                        is_stopping.set()  # `wait_for` can swallow the cancellation after an error.
                    history.drain_time = time.time()
                    drain_timeout.reschedule(asyncio.get_running_loop().time() + 2 * RECOVERY_TIMEOUT_SECONDS)
                    await _wait_for_tasks(actors)
                token = wire.decode_token(self._issue_token("auditor"))
                await _read_final_state(self.recorder, token, self._library_clients)
                drain_timeout.reschedule(asyncio.get_running_loop().time() + 2 * RECOVERY_TIMEOUT_SECONDS)
                await record_probes(history, self.operators, self._create_probe_clients())
                await self.operators.record_counter_totals()
                await _read_manifests(self.recorder)  # The probes may have seen a later version.
        except TimeoutError:
            history.stalls.append("uploads were still unanswered or pending at the end of the drain")
        (self._directory / "history.pickle").write_bytes(pickle.dumps(history))
        return history
