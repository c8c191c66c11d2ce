"""Check the promises on a history recorded under faults. See journal/independent-check.md.

python -m benchmarks.independent_check [--nodes 1 3 5] [--seed 1] [--release build/release-0.2.0/source]
"""

import argparse
import asyncio
import gc
import logging
import pickle
import re
import shutil
import sys
import tempfile
import time
from collections import Counter
from functools import partial
from itertools import cycle, product
from pathlib import Path
from random import Random

from benchmarks.independent_check import (
    gate_checks,
    library_checks,
    rule_checks,
    serving_checks,
    transport_checks,
    upload_checks,
    wire,
)
from benchmarks.independent_check.apps import SDK_NAMES, run_app, start_app
from benchmarks.independent_check.clients import (
    LibraryClient,
    Recorder,
    create_first_request,
    create_next_request,
    run_client,
    run_version_reader,
)
from benchmarks.independent_check.devices import Phone, import_sdk
from benchmarks.independent_check.evidence import Evidence
from benchmarks.independent_check.faults import ABSENCE_SECONDS, RECOVERY_TIMEOUT_SECONDS, Nemesis
from benchmarks.independent_check.history import REGIONS, TIME_SCALE, History
from benchmarks.independent_check.mutations import detect_mutations, list_missing_events
from benchmarks.independent_check.operators import WRITER_COUNT, Operators
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster

_LIBRARY_CLIENT_COUNT = 8
_PROPAGATION_TIMEOUT_SECONDS = 20
_CHECKS = [
    function
    for module in (upload_checks, serving_checks, library_checks, rule_checks, gate_checks, transport_checks)
    for name, function in vars(module).items()
    if name.startswith("check_")
]


def _create_settings(node_count, worker_count):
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
    deadline = time.time() + 2 * RECOVERY_TIMEOUT_SECONDS
    while (missing_events := list_missing_events(history)) and time.time() < deadline:
        if "vector overlays" in missing_events:
            await operators.perform_action("reencode")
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


async def _read_final_state(recorder, token, library_clients):
    history = recorder.history
    await asyncio.gather(*(_collect_outcomes(recorder, each) for each in recorder.receipts))
    await _wait_for_gateways(recorder, token)
    await asyncio.gather(*(client.fill_library() for client in library_clients))
    for url in recorder.urls:
        exchange, _, _ = await recorder.send_sync(url, create_first_request(token), url)
        history.final_syncs.append(exchange)
    name = "latest"
    while name:
        if manifest := await recorder.read_manifest(name):
            name = manifest.parent_version
        elif history.manifest_reads[-1].code == "not_found":
            break


async def record_history(directory, node_count, seed, fault_pattern, client_count=160, releases=()):
    """`releases` are the source directories of earlier releases, whose SDKs some devices run."""
    sources = [wire.REPOSITORY, *releases]
    sdks = list(map(import_sdk, sources))
    history, random, is_stopping = History(), Random(seed), asyncio.Event()
    settings = _create_settings(node_count, 2 - seed % 2)  # Two workers send uploads through a forwarder.
    async with LocalCluster.create(
        directory / "cluster", node_count=node_count, settings=settings
    ) as cluster:
        recorder = Recorder(history, cluster, Random(seed))
        operators = Operators(cluster, recorder, directory)
        async with open_operator(cluster.config) as operator:
            issue_token = operator.issue_token
        command = await operators.run_command("import")
        assert command.exit_status == 0, command.output
        await cluster.wait_until_ready()
        library_clients = []  # The last one of each region starts only after the faults.
        for index, region in zip(range(_LIBRARY_CLIENT_COUNT + len(REGIONS)), cycle(REGIONS)):
            tokens = {
                each: issue_token(f"library-{index}", region=each, recent_orders=["sku-3999"])
                for each in REGIONS
            }
            library_clients.append(LibraryClient(recorder, f"library-{index}", tokens, region, index % 3 > 0))
        nemesis = Nemesis(cluster, recorder, operators, directory, random, seed)
        faults = [name for name in nemesis.list_faults() if re.search(fault_pattern, name)]
        async with recorder.session:
            try:
                async with asyncio.timeout(None) as drain_timeout:
                    async with asyncio.TaskGroup() as tasks:
                        client_names = [f"client-{index}" for index in range(client_count)]
                        tasks.create_task(operators.run_eraser(client_names, is_stopping))
                        tasks.create_task(operators.run_settings_writer(is_stopping))
                        for name in client_names:
                            token = wire.decode_token(issue_token(name))
                            tasks.create_task(run_client(recorder, name, token, tasks, is_stopping))
                        for index, region in zip(range(client_count // 13), cycle(REGIONS)):
                            name, sdk = f"phone-{index}", sdks[index // len(REGIONS) % len(sdks)]
                            phone = Phone(
                                recorder, name, issue_token(name, region=region), region, tasks, sdk
                            )
                            tasks.create_task(phone.run(is_stopping))
                        for index, (source, sdk_name) in enumerate(product(sources, SDK_NAMES)):
                            name, region = f"{sdk_name}-app-{index}", REGIONS[index % len(REGIONS)]
                            (directory / name).mkdir()
                            options = [issue_token(name, region=region), str(directory / name), False, 8]
                            start = partial(start_app, sdk_name, source_directory=source)
                            tasks.create_task(run_app(recorder, name, region, start, options, is_stopping))
                        for client in library_clients[:_LIBRARY_CLIENT_COUNT]:
                            tasks.create_task(client.run(is_stopping))
                        tasks.create_task(run_version_reader(recorder, is_stopping))
                        for index in range(WRITER_COUNT):
                            tasks.create_task(operators.run_catalog_writer(index, is_stopping))
                            tasks.create_task(operators.run_operator(is_stopping))
                        try:
                            await nemesis.run(random.sample(faults, len(faults)))
                            if not history.stalls:
                                await _wait_for_required_events(history, operators)
                        finally:
                            is_stopping.set()  # `wait_for` can swallow the cancellation after an error.
                        history.drain_time = time.time()
                        drain_timeout.reschedule(
                            asyncio.get_running_loop().time() + 2 * RECOVERY_TIMEOUT_SECONDS
                        )
                    await _read_final_state(recorder, token, library_clients)
            except TimeoutError:
                history.stalls.append("uploads were still unanswered or pending at the end of the drain")
    (directory / "history.pickle").write_bytes(pickle.dumps(history))
    return history


def report_failures(history):
    """Print each check's result. Return its first violations, or else the undetected planted ones."""
    gc.freeze()  # Otherwise each full collection traverses the millions of objects in `history`.
    evidence = Evidence(history)
    statuses = Counter(status for outcomes in evidence.outcomes.values() for status, _ in outcomes)
    acceptances = Counter(
        each.training_state.validation.accepted_by
        for version, each in evidence.manifests.items()
        if each.kind == "fold" and each.training_state.validation.validated_version == version
    )
    print(f"  upload answers: {dict(Counter(each.code for each in history.uploads).most_common())}")
    print(
        f"  {len(evidence.receipts)} acknowledged uploads: {statuses[wire.COUNTED]} counted, "
        f"{statuses[wire.STALE]} stale, {statuses[wire.LOST]} lost; "
        f"{sum(each.upload_count for each in history.erasures)} erased\n"
        f"  versions: {dict(Counter(each.kind for each in evidence.manifests.values()))}\n"
        f"  responses: {dict(history.response_counts)}; "
        f"packs: {dict(Counter(result for _, result in history.pack_downloads))}\n"
        f"  weights accepted by: {dict(acceptances)}\n"
        f"  suspended commands by exit status: {dict(Counter(history.suspensions))}\n"
        f"  {len(evidence.syncs)} syncs, {len(history.installs)} library states, "
        f"{len(history.catalog_writes)} catalog writes "
        f"({sum(not each.revision for each in history.catalog_writes)} unconfirmed), "
        f"{len(history.trainings)} trainings, "
        f"{len(history.displays)} rankings ({sum(each.is_offline for each in history.displays)} offline)"
    )
    failures = []
    for check in _CHECKS if evidence.manifests else [serving_checks.check_recovery]:
        violations = list(dict.fromkeys(check(evidence)))
        failures += [f"{check.__name__}: {each}" for each in violations[:3]]
        print(f"  {check.__name__}: {len(violations)} violations", *violations[:3], sep="\n    ")
    failures += [f"the history has no {name}" for name in list_missing_events(history)]
    if failures:
        return failures
    detections = detect_mutations(history)
    missed = [name for name, is_detected in detections.items() if not is_detected]
    print(
        f"  detected {sum(detections.values())} of {len(detections)} planted violations",
        *missed,
        sep="\n    ",
    )
    return [f"the planted violation {name!r} was not detected" for name in missed]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", choices=(1, 3, 5), default=(1, 3, 5))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", default="", help="inject only the faults whose name matches this pattern")
    parser.add_argument(
        "--release", type=Path, nargs="*", default=(), help="source of an earlier release's SDKs"
    )
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    failure_count, releases = 0, [each.resolve() for each in arguments.release]
    for node_count in arguments.nodes:
        directory = Path(tempfile.mkdtemp(prefix="splitrank-check-"))
        print(f"{node_count} nodes, seed {arguments.seed}, in {directory}", flush=True)
        history = asyncio.run(
            record_history(directory, node_count, arguments.seed, arguments.faults, releases=releases)
        )
        if not (failures := report_failures(history)):
            shutil.rmtree(directory)
        else:
            failure_count += 1
            print(f"  FAILED; the history and the nodes' logs are in {directory}", *failures, sep="\n    ")
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
