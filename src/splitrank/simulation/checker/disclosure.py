"""What requests reveal: the closed schema, fields that follow from responses, and privacy pairs."""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
from scipy import stats

from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import (
    CONTENT_TYPE,
    PACKS_PATH,
    SYNC_PATH,
    UPLOADS_PATH,
    SyncRequest,
    SyncResponse,
    UploadRequest,
)
from splitrank.protocol.token_format import TOKEN_SIZE
from splitrank.protocol.wire import decode_request, encode_message
from splitrank.simulation.checker.devices import Cursor, DeviceState
from splitrank.simulation.checker.findings import Check, Findings
from splitrank.simulation.checker.records import Exchange, Origin

MIN_PAIR_COUNT = 5

_REQUEST_TYPES: dict[str, type[SyncRequest | UploadRequest]] = {
    SYNC_PATH: SyncRequest,
    UPLOADS_PATH: UploadRequest,
}
_REQUEST_HEAD = re.compile(
    rf"POST (?:{SYNC_PATH}|{UPLOADS_PATH})(?:\?(?:datagrams=1|probe=1|datagrams=1&probe=1))?"
    r" HTTP/1\.1\r\nHost: [\w.:\[\]-]+\r\n"
    rf"Content-Type: {CONTENT_TYPE}\r\nContent-Length: [0-9]+(?:\r\n\r\n)?".encode()
)
_PACK_REQUEST_HEAD = re.compile(
    rb"GET (\S+) HTTP/1\.1\r\nHost: [\w.:\[\]-]+(?:\r\nRange: bytes=[0-9]+-)?(?:\r\n\r\n)?"
)
_REQUEST_FIELD_COUNT = Cursor._fields.index("detail_lag")
_MAX_PACK_BYTES = 4 << 20
_RIDGE = 0.1


def read_request(exchange: Exchange, findings: Findings) -> SyncRequest | UploadRequest | None:
    """Decode the request, and check that a device's own has no byte outside the schema."""
    try:
        request = decode_request(exchange.request, _REQUEST_TYPES[exchange.path])
    except (KeyError, ProtocolError):
        request = None
    if exchange.origin == Origin.DEVICE:
        findings.expect(
            Check.P1,
            request is not None
            and len(request.token) == TOKEN_SIZE
            and encode_message(request) == exchange.request
            and (not exchange.request_head or _REQUEST_HEAD.fullmatch(exchange.request_head)),
            "device %d sent bytes outside the schema to %s",
            *(exchange.device, exchange.path),
        )
    return request


def _list_digests(paths: Iterable[str]) -> list[str]:
    """A response may list a downloaded pack under a new name, so only the digest identifies it."""
    return [path.rpartition("/")[2] for path in paths]


def check_pack_request(device: DeviceState, exchange: Exchange, findings: Findings) -> None:
    """Check that the GET has no token, and names a listed pack whose predecessors have all arrived."""
    head = _PACK_REQUEST_HEAD.fullmatch(exchange.request_head)
    findings.expect(
        Check.P1,
        not exchange.request and (not exchange.request_head or (head and head[1].decode() == exchange.path)),
        "device %d sent bytes outside the schema to %s",
        *(exchange.device, exchange.path),
    )
    path_lists = [cursor.pack_paths for cursor in device.cursors]
    if path_lists and None not in path_lists and exchange.intended_time >= device.replacement_time:
        findings.expect(
            Check.P2,
            any(
                set(_list_digests(paths[: paths.index(exchange.path)])) <= device.downloaded_digests
                for paths in path_lists
                if paths and exchange.path in paths
            ),
            "device %d requested %s, which is not its next listed pack",
            *(exchange.device, exchange.path),
        )
    if exchange.status in (200, 206):
        listed_digests = _list_digests(path for paths in path_lists for path in paths or ())
        kept_digests = device.downloaded_digests.intersection(listed_digests)
        device.downloaded_digests = kept_digests.union(_list_digests([exchange.path]))


def _is_cursor_sent(cursor: Cursor, known: Cursor) -> bool:
    return cursor[:_REQUEST_FIELD_COUNT] == known[:_REQUEST_FIELD_COUNT]


def _is_cursor_reset(cursor: Cursor, known: Cursor) -> bool:
    """A device that cannot read its stored model or slate reports no tag, and may reset other fields."""
    return not cursor.feature_space and all(
        not value or value == each for value, each in zip(cursor, known, strict=True)
    )


def allow_dropped_blocks(device: DeviceState, slate_counter: int, block_count: int) -> None:
    """Accept the cursor of an install that dropped corrupt blocks, or those that exceed the app's cap."""
    device.cursors += tuple(
        {
            known._replace(
                block_count=block_count, vector_block_count=min(known.vector_block_count, block_count)
            )
            for known in device.cursors
            if known.slate_counter == slate_counter and known.block_count > block_count
        }.difference(device.cursors)
    )


def check_sync_fields(
    device: DeviceState, request: SyncRequest, response: SyncResponse | None, findings: Findings
) -> None:
    """Check that the cursor is that of the previous request or of a response to it.

    The capabilities may change only after a response or a restart.
    """
    cursor = Cursor(*(getattr(request, name) for name in Cursor._fields[:_REQUEST_FIELD_COUNT]))
    capabilities = request.max_block_count, request.max_feature_schema
    matches = [known for known in device.cursors if _is_cursor_sent(cursor, known)]
    cursor = matches[-1] if matches else cursor
    if request.max_pack_bytes or request.downloaded_pack_count:
        claimed_digests = _list_digests((cursor.pack_paths or ())[: request.downloaded_pack_count])
        findings.expect(
            Check.P2,
            request.max_pack_bytes <= _MAX_PACK_BYTES
            and (
                cursor.pack_paths is None
                or sum(each in device.downloaded_digests for each in claimed_digests)
                == request.downloaded_pack_count
            ),
            "device %d sent downloaded_pack_count %d and max_pack_bytes %d, which follow from no download",
            *(device.registration.device, request.downloaded_pack_count, request.max_pack_bytes),
        )
    if device.cursors:
        findings.expect(
            Check.P2,
            (matches or any(_is_cursor_reset(cursor, known) for known in device.cursors))
            and (device.capabilities in (capabilities, None) or device.cursors != (cursor,)),
            "device %d sent %s and the capabilities %s, which follow from no earlier response",
            *(device.registration.device, cursor, capabilities),
        )
    device.capabilities = capabilities
    if device.cursors[:1] != (cursor,):
        device.cursors = (cursor,)
    if response is not None:
        feature_space = (response.model or request).feature_space
        rules = (request.rules_digest, request.rules_revision)
        if response.rules:
            rules = response.rules.digest, response.rules.revision
        elif not response.kept_block_count or feature_space != request.feature_space:
            rules = b"", 0
        next_cursor = Cursor(
            response.model_version,
            feature_space,
            request.slate_counter + 1,
            *(
                response.library_id,
                response.catalog_revision,
                response.block_count,
                response.vector_block_count,
            ),
            *rules,
            response.continuation,
            response.detail_lag,
            tuple(f"{PACKS_PATH}{pack.name}/{pack.digest.hex()}" for pack in response.packs),
        )
        device.cursors = (cursor, *device.cursors[1:][-2:], next_cursor)


class PairTraffic:
    """The count, size and timing of the requests of each privacy pair member."""

    def __init__(self) -> None:
        self._attempts: dict[int, list[tuple[bool, float, float, int]]] = defaultdict(list)

    def add_attempt(self, member: int, device: DeviceState, exchange: Exchange) -> None:
        session_seconds = exchange.intended_time - (device.session_start_time or exchange.intended_time)
        attempt = (
            exchange.path == UPLOADS_PATH,
            exchange.intended_time,
            session_seconds,
            len(exchange.request),
        )
        self._attempts[member].append(attempt)

    def compute_features(self) -> list[tuple[int, list[float]]]:
        members = []
        for member, attempts in self._attempts.items():
            features = []
            for is_upload in (False, True):
                rows = np.array([attempt[1:] for attempt in attempts if attempt[0] == is_upload]).reshape(
                    -1, 3
                )
                times, session_seconds, sizes = rows.T
                features.append(float(len(rows)))
                for values in (np.diff(times), session_seconds, sizes):
                    features += [float(values.mean()), float(values.std())] if len(values) else [0.0, 0.0]
            members.append((member, features))
        return members


def compute_pair_auc(pair_features: Sequence[tuple[int, list[float]]]) -> float | None:
    """Return the AUC with which a ridge classifier, trained on the other pairs, tells the members apart."""
    features = dict(pair_features)
    pairs = sorted({member // 2 for member in features})
    if len(pairs) < MIN_PAIR_COUNT:
        return None
    silence = [0.0] * len(pair_features[0][1])
    table = np.array([[features.get(2 * pair + side, silence) for side in (0, 1)] for pair in pairs])
    table = (table - table.mean(axis=(0, 1))) / (table.std(axis=(0, 1)) + 1e-9)
    scores = np.empty((len(pairs), 2))
    folds = np.arange(len(pairs)) % MIN_PAIR_COUNT
    for fold in range(MIN_PAIR_COUNT):
        differences = table[folds != fold, 1] - table[folds != fold, 0]
        moments = differences.T @ differences / len(differences) + _RIDGE * np.eye(table.shape[2])
        scores[folds == fold] = table[folds == fold] @ np.linalg.solve(moments, differences.mean(axis=0))
    rank_sum = stats.rankdata(scores.T.ravel())[len(pairs) :].sum()
    return float((rank_sum - len(pairs) * (len(pairs) + 1) / 2) / len(pairs) ** 2)
