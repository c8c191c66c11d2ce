"""Checks on the traces of idle and active devices in one scenario, and a planted violation for each."""

from collections import defaultdict
from itertools import chain, zip_longest

from benchmarks.independent_check import wire

_MAX_TIME_DIFFERENCE_SECONDS = 0.03
_MAX_SENT_BYTES = 24 << 20  # The response limit of 4 MiB, and the socket buffers of both sides.
_MAX_REQUEST_BYTES = 8192


def _mask_upload(body):
    upload = wire.decode_request(wire.UPLOADS_PATH, body)
    return upload._replace(upload_id=len(upload.upload_id), payload=len(upload.payload))


def _list_contents(trace):
    """A retry with the same bytes is omitted if the server had blocked the previous attempt."""
    for each in trace.rounds:
        yield each.request.head, each.request.body, each.feed["image_urls"]
    is_blocked_by_body = {}
    for each in trace.uploads:
        if not is_blocked_by_body.get(each.body):
            yield _mask_upload(each.body)
        is_blocked_by_body[each.body] = trace.is_blocked and each.is_queued


def _list_upload_attempts(trace):
    return [(each.head, _mask_upload(each.body)) for each in trace.uploads]


def _list_differences(sequences):
    for sequence in sequences[1:]:
        for expected, actual in zip_longest(sequences[0], sequence):
            if actual != expected:
                yield f"one device sent {actual!r:.900}, and another {expected!r:.900}"
                break


def check_content(scenario, traces):
    """Apart from upload identifiers and payloads, every device sends the same requests.

    Where the server has blocked a WebSocket, an upload may use POST, and a queued one may be repeated.
    """
    yield from _list_differences([list(_list_contents(each)) for each in traces])
    yield from _list_differences([_list_upload_attempts(each) for each in traces if not each.is_blocked])
    heads = defaultdict(list)
    for each in chain.from_iterable(trace.uploads for trace in traces):
        heads[type(each.channel), len(each.body)].append([each.head])
    for sequences in heads.values():
        yield from _list_differences(sequences)


def check_times(scenario, traces):
    """No measured time separates all active devices from all idle ones."""
    for name, get_seconds in (
        ("the next sync", lambda each: each.delays["sync"]),
        ("the sync after a session", lambda each: each.delays["retry"]),
        ("the next upload", lambda each: each.delays["upload"]),
        ("the request for a pack", lambda each: each.delays["pack"]),
        ("the reaction to a probe", lambda each: each.reaction_seconds),
        ("the longest call", lambda each: each.feed["longest_call_seconds"]),
    ):
        for index in range(len(traces[0].rounds)):
            idle, active = (
                sorted(
                    round(get_seconds(each.rounds[index]), 3)
                    for each in traces
                    if each.is_active == is_active
                )
                for is_active in (False, True)
            )
            gap = max(active[0] - idle[-1], idle[0] - active[-1])
            if gap > _MAX_TIME_DIFFERENCE_SECONDS + min(active[-1] - active[0], idle[-1] - idle[0]):
                yield f"step {index}: {name} takes {idle} s when idle and {active} s when active"


def check_installs(scenario, traces):
    """An invalid response is discarded unread, and only a usable model re-ranks."""
    for trace in traces:
        for index, each in enumerate(trace.rounds):
            if each.step.is_accepted not in (None, each.is_accepted):
                yield f"step {index}: accepted is {each.is_accepted}"
            if each.feed["is_reranked"] != [each.step.is_reranked] and each.step.is_accepted is not None:
                yield f"step {index}: is_reranked is {each.feed['is_reranked']}"
            if each.sent_bytes > _MAX_SENT_BYTES or len(each.request.body) > _MAX_REQUEST_BYTES:
                yield f"step {index}: read {each.sent_bytes} bytes, sent {len(each.request.body)}"
            min_seconds = 0.75 if each.is_accepted else 0.125 if each.step.status != 200 else 0
            has_packs = wire.decode_message("SyncRequest", each.request.body[8:]).downloaded_pack_count
            if each.delays["sync"] < min_seconds and not has_packs:  # A sync follows a download at once.
                yield f"step {index}: the next request followed after {each.delays['sync']:.3f} s"


def check_uploads(scenario, traces):
    """A device uploads only with consent, and within the app's limits."""
    max_count = scenario.has_consent * scenario.daily_epsilon // 4
    for trace in traces:
        uploads = {wire.decode_request(wire.UPLOADS_PATH, each.body) for each in trace.uploads}
        if not scenario.has_consent <= len(uploads) <= max_count:
            yield f"{len(uploads)} uploads, of at most {max_count}"
        for upload in uploads:
            if upload.base_version not in {each.step.upload_version for each in trace.rounds}:
                yield f"an upload of {len(upload.payload)} bytes on version {upload.base_version}"


def list_mutations(traces):
    """Yield a check, a name, and `traces` with one violation on the active devices."""

    def change_traces(change):
        return [change(each) if each.is_active else each for each in traces]

    def change_round(**fields):
        return change_traces(lambda each: each._replace(rounds=[first._replace(**fields), *each.rounds[1:]]))

    def add_uploads(count, version):
        uploads = (wire.UploadRequest(b"", bytes([index]), version, 0, b"\0") for index in range(count))
        requests = [first.request._replace(body=wire.encode_frame(each)) for each in uploads]
        return change_traces(lambda each: each._replace(uploads=each.uploads[1:] + requests))

    first = traces[0].rounds[0]
    yield check_content, "event in a header", change_round(request=first.request._replace(head=b"Seen: 1"))
    yield check_content, "image of a tile", change_round(feed=first.feed | {"image_urls": ["sku-1"]})
    if traces[0].uploads:
        upload = traces[0].uploads[-1]
        decoded = wire.decode_request(wire.UPLOADS_PATH, upload.body)
        other_body = wire.encode_frame(decoded._replace(payload=bytes(each ^ 1 for each in decoded.payload)))
        for name, is_blocked, is_queued, retry in (
            ("retry without a cause", False, True, upload),
            ("retry of an upload that was answered at once", True, False, upload),
            ("event in a retry's header", True, True, upload._replace(head=b"Seen: 1")),
            ("retry with another payload", True, True, upload._replace(body=other_body)),
        ):
            uploads = [*traces[0].uploads[:-1], upload._replace(is_queued=is_queued)]
            idle = traces[0]._replace(is_blocked=is_blocked, uploads=uploads)
            yield check_content, name, [idle, idle._replace(uploads=[*idle.uploads, retry])]
    yield check_times, "visible training time", change_round(reaction_seconds=10)
    yield check_installs, "wrong verdict", change_round(is_accepted=False)
    yield (
        check_installs,
        "wrong mode",
        change_round(feed=first.feed | {"is_reranked": [not first.step.is_reranked]}),
    )
    yield check_installs, "unbounded read", change_round(sent_bytes=64 << 20)
    yield check_installs, "flood of syncs", change_round(delays=first.delays | {"sync": 0.001})
    yield check_uploads, "upload outside the limits", add_uploads(1, 999)
    yield check_uploads, "budget exceeded", add_uploads(26, first.step.upload_version)
