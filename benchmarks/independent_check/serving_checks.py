"""The promises about versions, slates and devices. Each check yields its violations."""

from bisect import bisect
from collections import Counter, defaultdict
from itertools import accumulate, pairwise

from benchmarks.independent_check import wire
from benchmarks.independent_check.counter_checks import list_counter_suffixes
from benchmarks.independent_check.history import DAY_SECONDS, NEW_DEVICE_PREFIX

_LEASE_SECONDS = 0.9  # From docs/contributor/freshness.md.


def check_versions(evidence):
    """A number has one content, stays retrievable, and the latest version never decreases."""
    history, manifests = evidence.history, evidence.manifests
    reads = [each for each in history.manifest_reads if each.response]
    models = [each.response.model for each in reads] + [each.response.model for each in evidence.syncs]
    models_by_version, references_by_version = {}, {}
    for model in filter(None, models):
        # Only the devices that are to send comparisons get the reference weights.
        reference = model.reference_weights, model.candidate_weights, model.cohort_seed
        is_sent = any(reference) or model.comparison_fraction
        has_other_reference = (
            is_sent and references_by_version.setdefault(model.version, reference) != reference
        )
        content = model._replace(
            reference_weights=b"", candidate_weights=b"", cohort_seed=b"", comparison_fraction=0
        )
        if models_by_version.setdefault(model.version, content) != content or has_other_reference:
            yield f"version {model.version} has two contents"
        if wire.compute_digest(model.weights) != model.weights_digest:
            yield f"version {model.version} does not match its digest"
    for version in {*models_by_version, *dict(history.releases)} - manifests.keys():
        if not history.is_version_lost(version):
            yield f"version {version} disappeared"
    for version, kind in history.releases:
        if version in manifests and manifests[version].kind != kind:
            yield f"version {version} was confirmed as {kind}, but is {manifests[version].kind}"
    for parent, version in pairwise([0, *sorted(manifests)]):
        manifest = manifests[version]
        if manifest.parent_version != parent or (version != parent + 1 and manifest.kind != "restore"):
            yield f"version {version} has parent {manifest.parent_version} instead of {parent}"
    for read in history.manifest_reads:
        highest_version = evidence.get_highest_version(read.start)
        if read.response and read.response != manifests.get(read.response.model.version, read.response):
            yield f"the manifest of version {read.response.model.version} changed"
        # Between a recovery and its epoch, the last surviving version is the latest.
        min_version = (
            history.restore.backup_version if history.is_version_lost(highest_version) else highest_version
        )
        if read.request == "latest" and read.response and read.response.model.version < min_version:
            yield f"latest went back from {highest_version} to {read.response.model.version}"
        is_restoring = history.restore and read.end > history.restore.loss_time
        is_restoring = is_restoring and highest_version < history.restore.epoch
        is_published = read.request == "latest" or (
            read.request in manifests and read.request <= highest_version
        )
        if read.code == "not_found" and is_published and not is_restoring:
            yield f"version {read.request} was reported as not found"


def check_responses(evidence):
    """A response is never older than the device, and brings the model that the device lacks."""
    for client, _, _, request, _, response in evidence.syncs:
        version, revision = response.model_version, response.catalog_revision
        if version < request.model_version or not request.catalog_revision <= revision < 2**53:
            yield f"{client} at {request.model_version, request.catalog_revision} got {version, revision}"
        model = response.model or wire.Model(request.model_version, request.feature_space)
        manifest = evidence.manifests.get(version)
        if model.version != version or (manifest and manifest.model.feature_space != model.feature_space):
            yield f"{client} got no model for version {version}"
        if response.kept_block_count > request.block_count or response.block_count > request.max_block_count:
            yield f"{client} got an impossible cursor at revision {revision}"


def check_freshness(evidence):
    """A sync has each removal that was confirmed a lease earlier, if any gateway then read the store."""
    history, restore = evidence.history, evidence.history.restore
    removals = sorted(
        (write.end, write.revision)
        for write in history.catalog_writes
        if write.revision
        and not write.is_import
        and not (restore and restore.backup_start < write.end and write.start < restore.loss_time)
        and evidence.catalog.removes_available_item(write)
    )
    revisions = [0, *accumulate((revision for _, revision in removals), max)]
    reads = [each for each in history.manifest_reads if each.request == "latest" and each.response]
    for client, start, end, _, _, response in evidence.syncs:
        revision = revisions[bisect(removals, (start - _LEASE_SECONDS,))]
        if (
            client.startswith(NEW_DEVICE_PREFIX)
            and response.catalog_revision < revision
            and any(start - _LEASE_SECONDS < each.start and each.end < end for each in reads)
        ):
            yield f"{client} got revision {response.catalog_revision} at {start:.1f}, expected {revision}"


def check_restarts(evidence):
    """A node that starts in an outage answers with no catalog or revocations from before it stopped."""
    for sync in evidence.syncs:
        if sync.response.catalog_revision < (expected := evidence.history.min_revisions.get(sync.client, 0)):
            yield f"{sync.client} got revision {sync.response.catalog_revision}, expected {expected}"


def check_ranking(evidence):
    """A device's versions increase, it re-ranks only compatible inputs, and it does so offline too."""
    versions = {}
    for display in evidence.history.displays:
        if display.version < versions.get((display.client, display.lineage), 0):
            yield f"{display.client} went back to version {display.version}"
        versions[display.client, display.lineage] = display.version
        manifest = evidence.manifests.get(display.version)
        if not display.is_reranked:
            yield f"{display.client} did not re-rank (offline: {display.is_offline})"
        elif manifest and display.feature_space not in (
            manifest.model.feature_space,
            wire.compute_digest(manifest.model.feature_space),  # On a TypeScript tile.
        ):
            yield f"{display.client} ranked items that are incompatible with version {display.version}"


def _get_cursor(message):
    return (
        message.model_version,
        message.library_id,
        message.catalog_revision,
        message.block_count,
        message.vector_block_count,
        message.continuation,
    )


def _list_cursors(response):
    """Return the cursors of a request after `response`, with and without its continuation."""
    rewound = response._replace(
        continuation=b"", catalog_revision=response.catalog_revision - response.detail_lag
    )
    return _get_cursor(response), _get_cursor(rewound)


def check_device_requests(evidence):
    """Each request byte is an earlier response's or a queued upload's, and no queued upload is dropped."""
    history = evidence.history
    states = {(sync.client, *cursor) for sync in evidence.syncs for cursor in _list_cursors(sync.response)}
    packs = {
        (each.client, wire.get_pack_path(pack)) for each in evidence.syncs for pack in each.response.packs
    }
    rules = {(each.client, *(each.response.rules or wire.FeedRules())[:2]) for each in evidence.syncs}
    rules_by_key = {
        (each.client, *each.response.rules[:2]): each.response.rules
        for each in evidence.syncs
        if each.response.rules
    }
    slate_counts = Counter(sync.client for sync in evidence.syncs)
    receipts = {(each.client, each.response[1]) for each in history.uploads if each.response}
    trainings = {each.upload_id: each for each in history.trainings}
    for client, path, body in history.device_requests:
        if path.startswith(wire.PACKS_PATH):
            is_explained = (client, path) in packs and not body
        elif (request := wire.decode_request(path, body)) is None:
            is_explained = False
        elif path == wire.SYNC_PATH:
            state = (client, *_get_cursor(request))
            is_explained = (state in states or not any(state[1:])) and all(
                (client, receipt) in receipts for receipt in request.receipts
            )
            is_explained &= (client, request.rules_digest, request.rules_revision) in rules or not (
                request.rules_digest or request.rules_revision
            )
            is_explained &= request.slate_counter <= slate_counts[client]
        else:
            training = trainings.get(request.upload_id)
            is_explained = training and training[3:5] == (request.base_version, request.payload)
            suffix = request.payload[1:]
            is_explained = is_explained and (
                suffix in list_counter_suffixes(training, rules_by_key, evidence.models)
                if request.kind == wire.COUNTER
                else not suffix
            )
        if not is_explained:
            yield f"{client} sent unexplained bytes to {path}"
    answered = {each.request.upload_id for each in history.uploads if each.code in ("ok", "stale", "expired")}
    for upload_id in trainings.keys() - answered - history.discarded_upload_ids:
        yield f"{trainings[upload_id].client} dropped the queued upload {upload_id.hex()}"


def check_budget(evidence):
    """No device randomizes more than two uploads within one real day, whatever its clock and backups."""
    times = defaultdict(list)
    for training in evidence.history.trainings:
        times[training.client].append(training.time)
    for client, values in times.items():
        if any(third - first < DAY_SECONDS for first, third in zip(values, values[2:], strict=False)):
            yield f"{client} exceeded its daily budget"


def check_consent(evidence):
    """A device without consent sends no upload, whatever it had queued, also after a kill or a restore."""
    for client, path in evidence.history.requests_without_consent:
        if path != wire.SYNC_PATH and not path.startswith(wire.PACKS_PATH):
            yield f"{client} sent a request to {path} without consent"


def check_recovery(evidence):
    """The cluster recovers from each fault unaided, and finally every gateway serves the latest release."""
    history = evidence.history
    yield from history.stalls
    version = evidence.get_highest_version(history.drain_time)
    for sync in history.final_syncs:
        revision = max(each.revision or 0 for each in history.catalog_writes if each.start < sync.start)
        if (
            not sync.response
            or sync.response.model_version < version
            or sync.response.catalog_revision < revision
        ):
            yield f"{sync.client} does not serve version {version} and revision {revision}: {sync.code}"
