"""Planted violations: each changes a passing history in one way, and names the check that must then fail."""

import math
from collections import Counter
from dataclasses import replace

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
from benchmarks.independent_check.history import (
    NEW_DEVICE_PREFIX,
    PROBE_ITEM_IDS,
    CatalogWrite,
    DatagramExchange,
    Erasure,
    Restore,
    SettingsWrite,
)

_MIN_OVERLAY_ROW_COUNT = 100  # One row may repeat a value, or be that of an unavailable item.


def _is_overlay(table, column):
    return column in table.rows[0] and "attributes" not in table.rows[0]


def _has_frozen_model(sync):
    return sync.response and sync.response.rules and sync.response.rules.frozen_model


def _has_candidate(sync):
    return sync.response and sync.response.model and sync.response.model.candidate_weights


def _has_vectors_of_new_tag(install):
    request, response = install.request, install.response
    row_count = sum(len(table.rows) for table in install.updates if _is_overlay(table, "vector"))
    has_new_tag = response.kept_block_count and not wire.may_keep_rules(request, response)
    return has_new_tag and row_count >= _MIN_OVERLAY_ROW_COUNT


def _find_counted_upload(evidence):
    """Return the last counted delta that was sent once, after any restore, or None."""
    restore = evidence.history.restore
    for upload, outcomes in reversed(evidence.outcomes.items()):
        attempt, *retries = evidence.attempts[upload]
        is_counted = any(status == wire.COUNTED for status, _ in outcomes)
        if is_counted and not (upload.kind or retries or (restore and attempt.start < restore.loss_time)):
            return upload
    return None


def list_missing_events(history):
    """Return the kinds of record that a planted violation needs, and that `history` lacks."""
    tables = [table for install in history.installs for table in install.updates]
    evidence = Evidence(history)
    events = {
        "counted uploads": _find_counted_upload(evidence),
        "frozen weights": any(map(_has_frozen_model, history.syncs)),
        "trainings": history.trainings,
        "counted counters": any(
            upload.kind == wire.COUNTER and any(status == wire.COUNTED for status, _ in outcomes)
            for upload, outcomes in evidence.outcomes.items()
        ),
        "rankings": history.displays,
        "undisturbed erasures": any(each.is_undisturbed and each.upload_count for each in history.erasures),
        "outcomes in apps": history.app_outcomes,
        "candidates": any(map(_has_candidate, history.syncs)),
        "applied packs": any(each.response.applied_pack_count for each in history.installs),
        "compact offers": sum(bool(each.response.offers) for each in history.installs) >= 10,
        "vector overlays": any(map(_has_vectors_of_new_tag, history.installs)),
        **{f"{kind}s": names for kind, names in history.file_names.items()},
        **{f"{name} responses": history.response_counts[name] for name in ("datagram", "WebSocket")},
    }
    for column in ("price", "is_available"):
        row_count = sum(len(table.rows) for table in tables if _is_overlay(table, column))
        events[f"{column} overlays"] = row_count >= _MIN_OVERLAY_ROW_COUNT
    return [name for name, is_present in events.items() if not is_present]


def _change_field(record, path, change):
    """Return `record` with `change` applied to the field at the dotted `path`."""
    if not path:
        return change(record)
    name, _, rest = path.partition(".")
    return record._replace(**{name: _change_field(getattr(record, name), rest, change)})


def _change_records(history, name, path, change, predicate=bool, only_last=True):
    records = list(getattr(history, name))
    indexes = [index for index, record in enumerate(records) if predicate(record)]
    for index in indexes[-1:] if only_last else indexes:
        records[index] = _change_field(records[index], path, change)
    return replace(history, **{name: records})


def _flip_bit(value):
    return bytes([value[0] ^ 1]) + value[1:]


def _change_installs(history, path, change):
    return _change_records(history, "installs", path, change, only_last=False)


def _drop_overlays(history, column):
    return _change_installs(
        history, "updates", lambda tables: [each for each in tables if not _is_overlay(each, column)]
    )


def list_offer_mutations(history):
    """Each of these shows only on an item whose offer is certain, so probes.py records such changes."""
    check = library_checks.check_libraries
    yield check, "no price overlays", _drop_overlays(history, "price")
    yield check, "no availability overlays", _drop_overlays(history, "is_available")
    yield check, "another region's offers", _change_installs(history, "region", lambda _: "DE")


def _list_library_mutations(history):
    def add_write(item_ids, values):
        """Add a write that a further sync lacks. The empty one before it ends every unconfirmed import."""
        revision, block_count = last.response.catalog_revision + 2, last.response.block_count
        writes = [
            CatalogWrite(math.inf, math.inf, False, revision - 1, {}),
            CatalogWrite(math.inf, math.inf, False, revision, dict.fromkeys(item_ids, values)),
        ]
        response = last.response._replace(catalog_revision=revision, kept_block_count=block_count, model=None)
        installs = [*last_installs, last._replace(response=response, updates=[])]
        return replace(history, catalog_writes=history.catalog_writes + writes, installs=installs)

    last = history.installs[-1]  # It ends the fill of a probe, so it has no detail lag.
    last_installs = [each for each in history.installs if each.client == last.client]
    first = _change_field(last_installs[0], "response.detail_lag", lambda _: 0)
    held_ids = PROBE_ITEM_IDS[:1]
    retagged = _change_field(first._replace(client="other"), "response.model.feature_space", _flip_bit)
    tag = retagged.response.model.feature_space
    relabelled = retagged._replace(
        updates=[each._replace(feature_space=tag) for each in first.updates], groups=[], promoted_updates=[]
    )
    check_libraries, check_vectors = library_checks.check_libraries, library_checks.check_vectors
    yield check_libraries, "lost removal", add_write(held_ids, {"is_present": False})
    yield check_libraries, "lost title change", add_write(held_ids, {"title": "Other"})
    yield from list_offer_mutations(history)
    lagging = _change_field(first, "response.detail_lag", lambda _: 1)
    yield (
        library_checks.check_detail_lag,
        "endless detail lag",
        replace(history, installs=[lagging] * (library_checks.MAX_LAGGING_SYNC_COUNT + 1)),
    )
    emptied = lagging._replace(updates=[], groups=[], promoted_updates=[])
    yield check_libraries, "empty slate with a detail lag", replace(history, installs=[emptied], displays=[])
    yield library_checks.check_convergence, "lost new item", add_write(["new"], {"is_present": True})
    yield (
        library_checks.check_convergence,
        "missing block",
        replace(history, installs=[first, first._replace(client="other", updates=first.updates[1:])]),
    )
    yield check_vectors, "no vectors after a new tag", _drop_overlays(history, "vector")
    yield check_vectors, "table of another tag", replace(history, installs=[retagged], displays=[])
    yield check_vectors, "old vectors under a new tag", replace(history, installs=[first, relabelled])


def _list_mutations(history):
    evidence = Evidence(history)
    [(_, version)] = evidence.outcomes[upload := _find_counted_upload(evidence)]
    [attempt], manifest = evidence.attempts[upload], evidence.manifests[version]
    key = (upload.token, attempt.response[1])
    sync = history.final_syncs[-1]

    def add_records(name, *records):
        return replace(history, **{name: [*getattr(history, name), *records]})

    def change_outcome(outcome):
        def rewrite(each):
            pairs = zip(each.request.receipts, each.response.outcomes, strict=True)
            outcomes = [outcome if (each.request.token, receipt) == key else old for receipt, old in pairs]
            return _change_field(each, "response.outcomes", lambda _: outcomes)

        return _change_records(history, "syncs", "", rewrite, lambda each: each.response, False)

    def change_manifest(path, change):
        return _change_records(
            history, "manifest_reads", path, change, lambda each: each.response == manifest, False
        )

    def change_sync(path, change):
        return _change_records(history, "syncs", path, change, lambda each: each is sync)

    def change_frozen_arm(path, change):
        *_, frozen_sync = filter(_has_frozen_model, history.syncs)
        return add_records("syncs", _change_field(frozen_sync, f"response.rules.{path}", change))

    def change_content(content):
        return _change_records(history, "uploads", "request", lambda _: content, lambda each: each is attempt)

    other_payload = upload._replace(payload=_flip_bit(upload.payload))
    early_refusal = attempt._replace(
        request=upload._replace(upload_id=bytes(16)), code="stale", response=None
    )
    old_read = next(
        each for each in history.manifest_reads if each.response and each.response.model.version < version
    )
    training = history.trainings[-1]
    yield upload_checks.check_outcomes, "pending forever", change_outcome([wire.PENDING, 0])
    yield upload_checks.check_outcomes, "falsely stale", change_outcome([wire.STALE, version])
    yield upload_checks.check_outcomes, "falsely lost", change_outcome([wire.LOST, 0])
    yield (
        upload_checks.check_outcomes,
        "counted too early",
        change_outcome([wire.COUNTED, upload.base_version]),
    )
    yield (
        upload_checks.check_outcomes,
        "another outcome in an app",
        add_records("app_outcomes", ("app", *key, wire.STALE, version)),
    )
    yield (
        upload_checks.check_retries,
        "two receipts",
        add_records("uploads", attempt._replace(response=(upload[1], b"x"))),
    )
    yield (
        upload_checks.check_retries,
        "two payloads",
        add_records("uploads", attempt._replace(request=other_payload)),
    )
    yield (
        upload_checks.check_refusals,
        "counted and stale",
        add_records("uploads", early_refusal._replace(request=upload)),
    )
    yield (
        upload_checks.check_refusals,
        "refused too early",
        add_records("uploads", early_refusal._replace(end=0)),
    )
    yield (
        upload_checks.check_weights,
        "another version",
        change_outcome([wire.COUNTED, manifest.parent_version]),
    )
    yield upload_checks.check_weights, "another payload", change_content(other_payload)
    yield (
        upload_checks.check_weights,
        "one weight bit",
        change_manifest("response.training_state.weights", _flip_bit),
    )
    check_validated_weights = gate_checks.check_validated_weights
    yield check_validated_weights, "one validated bit", change_manifest("response.model.weights", _flip_bit)
    yield (
        check_validated_weights,
        "other training weights",
        change_manifest("response.model.training_weights", lambda _: bytes(342)),
    )
    for source in ("orders", "comparisons"):
        validation = manifest.training_state.validation._replace(
            validated_version=version, accepted_by=source, gain=0
        )
        accepting = _change_field(manifest, "training_state.validation", lambda _, new=validation: new)
        accepting = _change_field(accepting, "model.weights", _flip_bit if source == "comparisons" else bytes)
        yield (
            check_validated_weights,
            f"unjustified by {source}",
            change_manifest("response", lambda _, new=accepting: new),
        )
    *_, cohort_sync = (
        each
        for each in history.syncs
        if _has_candidate(each) and each.response.model_version in evidence.manifests
    )
    yield (
        gate_checks.check_cohorts,
        "withheld candidate",
        add_records("syncs", _change_field(cohort_sync, "response.model.candidate_weights", lambda _: b"")),
    )
    comparison = upload._replace(kind=1, base_version=cohort_sync.response.model_version)
    comparisons = [attempt._replace(request=comparison._replace(upload_id=each)) for each in (b"a", b"b")]
    yield (
        gate_checks.check_cohorts,
        "second comparison",
        replace(add_records("uploads", *comparisons), reinstatements=[]),
    )
    for name, exchange in {
        "amplification": DatagramExchange(False, [300], [(901, 1, b"", 0)]),
        "oversized datagram": DatagramExchange(True, [400], [(1201, 1, b"", 0)]),
        "reused nonce": DatagramExchange(True, [400], [(100, 2, b"", 0), (100, 2, b"", 1)]),
    }.items():
        yield transport_checks.check_datagrams, name, add_records("datagram_exchanges", exchange)
    yield transport_checks.check_datagrams, "reused ticket", add_records("tickets", history.tickets[0])
    yield transport_checks.check_packs, "corrupt pack", add_records("pack_downloads", ("pack", "corrupt"))
    for field, value in (
        ("packs", [wire.PackReference(size=1)]),
        ("applied_pack_count", 1),
    ):
        yield (
            transport_checks.check_packs,
            f"unrequested {field}",
            change_sync(f"response.{field}", lambda _, new=value: new),
        )
    yield (
        transport_checks.check_packs,
        "answered plain sync",
        change_sync("request.protocol_level", lambda _: 0),
    )
    yield (
        transport_checks.check_credentials,
        "revived credential",
        add_records("forbidden_requests", ("leaked", 200)),
    )
    yield (
        serving_checks.check_device_requests,
        "unlisted pack",
        add_records("device_requests", ("phone-0", f"{wire.PACKS_PATH}sku-7/00", b"")),
    )
    yield (
        upload_checks.check_weights,
        "tallied twice",
        change_manifest("response.tallies", lambda tallies: tallies * 2),
    )
    yield (
        upload_checks.check_erasures,
        "remaining identifier",
        add_records("erasures", Erasure(0, 0, 0, [], 1, ["00"], True)),
    )
    erasure = Erasure(0, math.inf, math.inf, [], 1, ["00"], False)
    yield (
        upload_checks.check_erasures,
        "incomplete erasure across an epoch",
        replace(history, erasures=[erasure], restore=Restore(0, 0, 0, 1, 1)),
    )
    for name, totals in {
        "counter added twice": history.counter_totals + Counter([("", 0)]),
        "counters under another source": Counter({("other", 0): history.counter_totals.total()}),
    }.items():
        yield counter_checks.check_counters, name, replace(history, counter_totals=totals)
    yield serving_checks.check_versions, "missing version", change_manifest("response", lambda _: None)
    yield (
        serving_checks.check_versions,
        "two contents",
        change_sync("response.model.feature_space", _flip_bit),
    )
    yield (
        serving_checks.check_versions,
        "old latest",
        add_records("manifest_reads", old_read._replace(start=sync.end, request="latest")),
    )
    yield (
        serving_checks.check_responses,
        "older version",
        change_sync("request.model_version", lambda _: 2**32),
    )
    yield serving_checks.check_responses, "no model", change_sync("response.model", lambda _: None)
    yield from _list_library_mutations(history)
    yield (
        rule_checks.check_arms,
        "another arm",
        change_frozen_arm("arms", lambda _: (wire.ArmAssignment("a", "b"),)),
    )
    yield rule_checks.check_arms, "other frozen weights", change_frozen_arm("frozen_model.weights", _flip_bit)
    yield (
        rule_checks.check_arms,
        "frozen weights of another tag",
        change_frozen_arm("frozen_model.feature_space", _flip_bit),
    )
    yield (
        rule_checks.check_campaigns,
        "lost campaign",
        add_records("settings_writes", SettingsWrite(0, True, 0, "Lost")),
    )
    yield (
        serving_checks.check_ranking,
        "version decreases",
        add_records("displays", history.displays[-1]._replace(version=0)),
    )
    yield (
        serving_checks.check_ranking,
        "incompatible pair",
        _change_records(history, "displays", "feature_space", _flip_bit),
    )
    yield (
        serving_checks.check_ranking,
        "no re-ranking",
        _change_records(history, "displays", "is_reranked", lambda _: False),
    )
    yield (
        serving_checks.check_device_requests,
        "appended event",
        _change_records(
            history, "device_requests", "", lambda request: (*request[:2], request[2] + b"sku-7")
        ),
    )
    yield (
        serving_checks.check_device_requests,
        "dropped upload",
        add_records("trainings", training._replace(upload_id=bytes(16))),
    )
    read = [each for each in history.manifest_reads if each.request == "latest" and each.response][-1]
    sync = _change_field(history.final_syncs[-1], "response.catalog_revision", lambda _: 1)
    sync = sync._replace(client=NEW_DEVICE_PREFIX, start=read.start, end=math.inf)
    yield serving_checks.check_freshness, "missed removal", add_records("syncs", sync)
    yield (
        serving_checks.check_restarts,
        "revived device",
        replace(history, min_revisions={"auditor": math.inf}),
    )
    yield serving_checks.check_budget, "third upload", add_records("trainings", training, training)
    yield (
        serving_checks.check_consent,
        "upload without consent",
        add_records("requests_without_consent", ("phone-0", wire.UPLOADS_PATH)),
    )
    yield (
        serving_checks.check_recovery,
        "lagging gateway",
        _change_records(history, "final_syncs", "response.model_version", lambda _: 1),
    )


def detect_mutations(history):
    """Return, by name, whether each planted violation was detected."""
    return {name: any(check(Evidence(mutated))) for check, name, mutated in _list_mutations(history)}
