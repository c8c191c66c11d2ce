"""The promises about uploads. Each check yields its violations."""

from collections import Counter, defaultdict
from itertools import combinations

from benchmarks.independent_check import wire
from benchmarks.independent_check.arithmetic import compute_weights
from benchmarks.independent_check.history import DAY_SECONDS, MAX_UPLOADS_PER_VERSION

_INDETERMINATE_CODES = {"no_response", "unavailable"}


def _describe_upload(upload):
    return f"upload {upload.upload_id.hex()} on base {upload.base_version}"


def check_outcomes(evidence):
    """An acknowledged upload has one outcome: counted in a later version, or truly stale or lost."""
    restore = evidence.history.restore
    for upload, outcomes in evidence.outcomes.items():
        attempts, name = evidence.attempts[upload], _describe_upload(upload)
        if len(outcomes) != 1:
            yield f"{name} has the outcomes {outcomes}"
            continue
        [(status, version)] = outcomes
        first_send = min(each.start for each in attempts)
        first_acknowledgment = min(each.end for each in attempts if each.response)
        if status == wire.LOST:
            if not (
                restore and restore.backup_start < first_acknowledgment and first_send < restore.loss_time
            ):
                yield f"{name} is reported lost, but no restore explains that"
        elif status not in (wire.COUNTED, wire.STALE) or version not in evidence.manifests:
            yield f"{name} has status {status} in version {version}"
        elif restore and restore.backup_end < first_send and first_acknowledgment < restore.loss_time:
            yield f"{name} is not in the backup, but has an outcome in version {version}"
        elif version <= max(upload.base_version, evidence.get_highest_version(first_send)):
            yield f"{name} is attributed to version {version}, which precedes it"
        elif (status == wire.STALE) != (upload.base_version < evidence.manifests[version].min_base_version):
            yield f"{name} has status {status}, against the min_base_version of version {version}"


def check_retries(evidence):
    """Retries get the original's receipt, and an identifier is acknowledged with one content only."""
    for upload, receipts in evidence.receipts.items():
        identifiers = {each.response[0] for each in evidence.attempts[upload] if each.response}
        if len(receipts) > 1 or identifiers != {upload.upload_id}:
            yield f"{_describe_upload(upload)} got {len(receipts)} receipts, for {len(identifiers)} IDs"
    for key, count in Counter((upload.token, upload.upload_id) for upload in evidence.receipts).items():
        if count > 1:
            yield f"upload {key[1].hex()} was acknowledged with {count} contents"


def check_refusals(evidence):
    """A permanent refusal is truthful, and nothing that was refused as invalid is acknowledged."""
    history = evidence.history
    content_counts = Counter(upload.upload_id for upload in evidence.attempts)
    asked_devices = {
        (each.request.token, each.response.model_version)
        for each in evidence.syncs
        if each.response.model and each.response.model.comparison_fraction
    }
    published = sorted(evidence.manifests.items())
    for upload, attempts in evidence.attempts.items():
        base, name = evidence.manifests.get(upload.base_version), _describe_upload(upload)
        is_valid = upload.payload[0] < {1: 2, wire.COUNTER: 4}.get(upload.kind, 16)
        if is_valid and upload.kind == 1 and base and base.model.cohort_seed:
            is_valid = wire.is_in_cohort(upload.token, base.model)
        elif (
            is_valid and upload.kind == 1
        ):  # A restore has lost the version, or release 0.2.0 chose its cohort.
            is_valid = upload in evidence.receipts or (upload.token, upload.base_version) in asked_devices
        codes = {each.code: each.end for each in reversed(attempts)}  # The first time of each.
        if "ok" in codes and (not is_valid or codes.keys() & {"stale", "conflict", "malformed"}):
            yield f"{name} got the answers {sorted(codes)}"
        if "unknown_version" in codes or ("malformed" in codes and is_valid):
            yield f"{name} is valid, but got the answers {sorted(codes)}"
        if "conflict" in codes and content_counts[upload.upload_id] == 1:
            yield f"{name} got a conflict with nothing"
        for code in codes.keys() & {"stale", "expired"}:
            time = codes[code]
            if history.restore and history.restore.is_resume:
                if history.is_version_lost(upload.base_version):
                    continue
            elif history.restore and upload.base_version < history.restore.epoch:
                if time > history.restore.loss_time and code == "stale":
                    yield f"{name} precedes the restore, but was refused as stale instead of expired"
                if time > history.restore.backup_start:
                    continue  # The version that raised the floor may be lost.
            if not any(
                manifest.published_at + DAY_SECONDS <= time
                or (
                    code == "stale" and manifest.published_at <= time and manifest.min_base_version == version
                )
                for version, manifest in published
                if version > upload.base_version
            ):
                yield f"{name} was refused as {code} too early"


def check_erasures(evidence):
    """After a confirmed erasure, the store holds no identifier of the device or of its uploads."""
    restore = evidence.history.restore
    for erasure in evidence.history.erasures:
        # The operator must repeat a lost erasure, but cannot suspect one that was confirmed in the new epoch.
        is_lost = (
            restore
            and restore.backup_start < erasure.end
            and erasure.start < restore.loss_time < erasure.time
            and evidence.get_highest_version(erasure.end) < restore.epoch
        )
        if erasure.remaining_identifiers and not is_lost:
            yield f"the store holds {len(erasure.remaining_identifiers)} identifiers of {erasure.clients}"


def _count_uploads(uploads):
    return Counter((each.base_version, each.kind, each.kind == 1 and each.payload[0]) for each in uploads)


def _count_tallies(manifest):
    counts = Counter()
    for base, delta_count, comparison_count, win_count, training_count, counter_count in manifest.tallies:
        counts.update(
            {
                (base, 0, 0): delta_count - training_count,
                (base, 2, 0): training_count,
                (base, wire.COUNTER, 0): counter_count,
                (base, 1, 0): comparison_count - win_count,
            }
        )
        counts[base, 1, 1] += win_count
    return +counts


def check_weights(evidence):
    """Each version's tallies and weights follow, bit for bit, from what clients were told."""
    uploads_by_version = defaultdict(list)
    for upload, outcomes in evidence.outcomes.items():
        for _, version in outcomes:
            uploads_by_version[version].append(upload)
    # An upload that got no answer before it expired may be in one version.
    undecided = {
        upload
        for upload, attempts in evidence.attempts.items()
        if upload not in evidence.receipts
        and (codes := {each.code for each in attempts}) & _INDETERMINATE_CODES
        and not codes & {"stale", "conflict", "malformed"}
    }
    for version, manifest in sorted(evidence.manifests.items()):
        if not {manifest.parent_version, manifest.source_version} <= {0, *evidence.manifests}:
            continue  # Reported by check_versions.
        tallies, reported = _count_tallies(manifest), uploads_by_version[version]
        surplus = tallies - _count_uploads(reported)
        candidates = [upload for upload in undecided if _count_uploads([upload]) <= surplus]
        for extra in combinations(candidates, surplus.total()):
            uploads = [*reported, *extra]
            deltas = [
                each
                for each in uploads
                if each.kind in (0, 2) and each.base_version >= manifest.min_base_version
            ]
            published = manifest.training_state.weights, manifest.training_state.optimizer_state
            if _count_uploads(uploads) == tallies and published == compute_weights(
                manifest, evidence.manifests, deltas
            ):
                undecided.difference_update(extra)
                break
        else:
            yield f"version {version} does not follow from its {len(reported)} reported uploads"
        for token, count in Counter(upload.token for upload in reported).items():
            if count > MAX_UPLOADS_PER_VERSION:
                erasure_count = evidence.count_erasures(each for each in reported if each.token == token)
                if count > MAX_UPLOADS_PER_VERSION * (1 + erasure_count):
                    yield f"version {version} holds {count} uploads of one device"
