"""The promises about versions, slates and devices. Each check yields its violations."""

import hashlib
from collections import Counter, defaultdict
from itertools import pairwise

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import DAY_SECONDS


def check_versions(evidence):
    """A number has one content, stays retrievable, and the latest version never decreases."""
    history, manifests = evidence.history, evidence.manifests
    reads = [each for each in history.manifest_reads if each.response]
    models = [each.response.model for each in reads] + [
        each.response.message.model for each in evidence.syncs
    ]
    models_by_version = {}
    for model in filter(None, models):
        if models_by_version.setdefault(model.version, model) != model:
            yield f"version {model.version} has two contents"
        if hashlib.shake_128(model.weights).digest(16) != model.digest:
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
        if read.request == "latest" and read.response and read.response.model.version < highest_version:
            yield f"latest went back from {highest_version} to {read.response.model.version}"
        is_restoring = history.restore and read.end > history.restore.loss_time
        is_restoring = is_restoring and highest_version < history.restore.epoch
        is_published = read.request == "latest" or (
            read.request in manifests and read.request <= highest_version
        )
        if read.code == "not_found" and is_published and not is_restoring:
            yield f"version {read.request} was reported as not found"


def check_slates(evidence):
    """A response is never older than the device, and its model, tag and item features belong together."""
    vectors = {}
    for sync in evidence.syncs:
        request, (message, items, error) = sync.request, sync.response
        manifest = evidence.manifests.get(message.version)
        if error or (not items and message.feature_space != request.feature_space):
            yield f"{sync.client} got an unusable slate: {error}"
        if message.version < request.version or not request.revision <= message.revision < 2**53:
            yield f"{sync.client} at {request[1:4:2]} got {message.version, message.revision}"
        if manifest and manifest.model.feature_space != message.feature_space:
            yield f"{sync.client} got version {message.version} with a slate of another feature space"
        if not message.model and (message.version, message.feature_space) != request[1:3]:
            yield f"{sync.client} got no model for version {message.version}"
        for item in items:
            if vectors.setdefault((message.feature_space, item.item_id), item.vector) != item.vector:
                yield f"{item.item_id} has two vectors under the tag {message.feature_space.hex()}"


def _is_restored(revision):
    """A restore raises the revision far above the number of changes in a run."""
    return revision > 1_000_000


def check_catalog(evidence):
    """A confirmed removal is permanent, and reaches each pool that may hold the item."""
    item_numbers, first_revisions = defaultdict(dict), defaultdict(dict)  # By epoch.
    for revision, item_id in sorted(evidence.history.removals, reverse=True):
        first_revisions[_is_restored(revision)][item_id] = revision
    last_revisions = Counter()  # The highest revision at which each item was served.
    for sync in evidence.syncs:
        message, items, _ = sync.response
        epoch = _is_restored(message.revision)
        for item in items:
            last_revisions[epoch, item.item_id] = max(last_revisions[epoch, item.item_id], message.revision)
            if item_numbers[epoch].setdefault(item.item_number, item.item_id) != item.item_id:
                yield f"item number {item.item_number} names two items"
            if first_revisions[epoch].get(item.item_id, 2**64) <= message.revision:
                yield f"{item.item_id} is served at revision {message.revision}, after its removal"
    removed_numbers = {
        epoch: {number: item_id for number, item_id in numbers.items() if item_id in first_revisions[epoch]}
        for epoch, numbers in item_numbers.items()
    }
    for sync in evidence.syncs:
        message, epoch = sync.response.message, _is_restored(sync.response.message.revision)
        replace_pool, evicted, _ = message.changes
        if replace_pool or message.feature_space != sync.request.feature_space:
            continue
        if _is_restored(sync.request.revision) != epoch:
            yield f"{sync.client} kept a pool from before the restore"
        evicted_numbers = set(memoryview(evicted).cast("I"))
        for number, item_id in removed_numbers.get(epoch, {}).items():
            is_pooled = sync.request.revision <= last_revisions[epoch, item_id]
            if (
                is_pooled
                and first_revisions[epoch][item_id] <= message.revision
                and number not in evicted_numbers
            ):
                yield f"{sync.client} was not told to evict {item_id}"


def check_ranking(evidence):
    """A device's versions increase, it re-ranks only compatible inputs, and it does so offline too."""
    served = {
        (sync.client, sync.response.message.feature_space, item)
        for sync in evidence.syncs
        if sync.client.startswith("phone")
        for item in sync.response.items
    }
    versions = {}
    for display in evidence.history.displays:
        if display.version < versions.get((display.client, display.lineage), 0):
            yield f"{display.client} went back to version {display.version}"
        versions[display.client, display.lineage] = display.version
        manifest = evidence.manifests.get(display.version)
        if not display.is_reranked:
            yield f"{display.client} did not re-rank (offline: {display.is_offline})"
        elif (manifest and manifest.model.feature_space != display.feature_space) or any(
            (display.client, display.feature_space, item) not in served for item in display.items
        ):
            yield f"{display.client} ranked items that are incompatible with version {display.version}"


def check_device_requests(evidence):
    """Each request byte is an earlier response's or a queued upload's, and no queued upload is dropped."""
    history = evidence.history
    states = {(sync.client, *sync.response.message[:3]) for sync in evidence.syncs}
    slate_counts = Counter(sync.client for sync in evidence.syncs)
    receipts = {(each.client, each.response[1]) for each in history.uploads if each.response}
    trainings = {each.upload_id: each for each in history.trainings}
    for client, path, body in history.device_requests:
        fields = wire.decode_frame(body)[0]
        if body != wire.encode_frame(fields) or len(fields) != (6 if path == wire.SYNC_PATH else 5):
            is_explained = False
        elif path == wire.SYNC_PATH:
            request = wire.SyncRequest(*fields)
            state = (client, request.feature_space, request.revision, request.version)
            is_explained = (state in states or not any(state[1:])) and all(
                (client, receipt) in receipts for receipt in request.receipts
            )
            is_explained &= request.slate_counter <= slate_counts[client]
        else:
            upload = wire.Upload(*fields)
            training = trainings.get(upload.upload_id)
            is_explained = training and training[3:] == (upload.base_version, upload.payload)
            is_explained = is_explained and len(upload.payload) == 1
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
        if path != wire.SYNC_PATH:
            yield f"{client} sent a request to {path} without consent"


def check_recovery(evidence):
    """The cluster recovers from each fault unaided, and finally every gateway serves the latest release."""
    history = evidence.history
    yield from history.stalls
    version = evidence.get_highest_version(history.drain_time)
    revision = max((revision for revision, _ in history.removals), default=0)
    for sync in history.final_syncs:
        if (
            not sync.response
            or sync.response.message.version < version
            or sync.response.message.revision < revision
        ):
            yield f"{sync.client} does not serve version {version} and revision {revision}: {sync.code}"
