"""Running every check, and then every planted violation, on a history."""

import gc
from collections import Counter
from itertools import chain

from benchmarks.independent_check import (
    counter_checks,
    gate_checks,
    library_checks,
    rule_checks,
    serving_checks,
    transport_checks,
    upload_checks,
    wire,
)
from benchmarks.independent_check.evidence import Evidence
from benchmarks.independent_check.mutations import detect_mutations, list_missing_events

_CHECKS = [
    function
    for module in (
        upload_checks,
        counter_checks,
        serving_checks,
        library_checks,
        rule_checks,
        gate_checks,
        transport_checks,
    )
    for name, function in vars(module).items()
    if name.startswith("check_")
]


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
    converted_count = sum(
        tally[1]
        for each in evidence.manifests.values()
        for tally in each.tallies
        if wire.has_gate(each)
        and tally[0] >= each.min_base_version
        and any(evidence.models.get(tally[0], wire.Model()).dimensions)
    )
    restock_count = sum(
        any(each.restocked_end_block for each in install.response.offers) for install in history.installs
    )
    restart_codes = Counter(each.code for each in history.syncs if each.client in history.min_revisions)
    lost_answer_count = sum(each.code == "lost" for each in chain(*evidence.attempts.values()))
    print(f"  upload answers: {dict(Counter(each.code for each in history.uploads).most_common())}")
    print(
        f"  {len(evidence.receipts)} acknowledged uploads: {statuses[wire.COUNTED]} counted, "
        f"{statuses[wire.STALE]} stale, {statuses[wire.LOST]} lost; "
        f"{lost_answer_count} answers lost by a resume; "
        f"{sum(each.upload_count for each in history.erasures)} erased in {len(history.erasures)} erasures\n"
        f"  versions: {dict(Counter(each.kind for each in evidence.manifests.values()))}\n"
        f"  deltas on a grown model that this release folded: {converted_count}\n"
        f"  files on one node: { {kind: len(names) for kind, names in history.file_names.items()} }\n"
        f"  counters: {(history.counter_totals or Counter()).total()}; "
        f"personal tiles: {history.personal_tile_count}\n"
        f"  syncs at nodes that started in an outage: {dict(restart_codes)}\n"
        f"  restocked ranges: {restock_count}\n"
        f"  responses: {dict(history.response_counts)}; "
        f"packs: {dict(Counter(result for _, result in history.pack_downloads))}\n"
        f"  outcomes in apps: {dict(Counter(each[0] for each in history.app_outcomes))}\n"
        f"  weights accepted by: {dict(acceptances)}\n"
        f"  suspended commands by exit status: {dict(Counter(history.suspensions))}\n"
        f"  {len(evidence.syncs)} syncs, {len(history.installs)} library states, "
        f"{len(history.catalog_writes)} catalog writes "
        f"({sum(not each.revision for each in history.catalog_writes)} unconfirmed), "
        f"{history.order_import_count} imports of orders, {len(history.trainings)} trainings, "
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
