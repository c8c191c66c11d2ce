"""Answers health checks, and recognizes their connections before the handshake."""

import contextlib
import socket
import zlib
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path

from splitrank.environment import get_monotonic_time
from splitrank.gateway.https.listener import QueuedSocket
from splitrank.gateway.https.messages import Response, format_head, format_refusal
from splitrank.protocol.refusals import Refusal, RefusalCode
from splitrank.runtime.progress import get_progress_time, record_progress

HEALTH_CHECK_PATHS = ("/healthz", "/readyz")
_OK = Response(format_head(HTTPStatus.OK, "Content-Type: text/plain", "Cache-Control: no-store"), b"ok\n")
_TLS_HANDSHAKE_TYPE = b"\x16"
_SESSION_ID_OFFSET = 43  # Of its length, in the record of a ClientHello.
_REQUEST_PREFIX_BYTES = len("GET /readyz")
_PEEK_BYTES = 512
_PEEK_FLAGS = int(socket.MSG_PEEK | socket.MSG_DONTWAIT)
_MAX_SIGNATURE_COUNT = 1024  # Further ones are ignored, so that no client can evict a load balancer's.
_SIGNATURE_LIFETIME_SECONDS = 3600.0


def answer_health_check(path: str, get_unready_reason: Callable[[], str]) -> Response:
    """A failed check is no refused device, so no metric counts it."""
    reason = get_unready_reason() if path == "/readyz" else ""
    return format_refusal(Refusal(RefusalCode.RETRY_ELSEWHERE, reason)) if reason else _OK


def compute_signature(source_host: str, first_bytes: bytes) -> int:
    """Hash the source with the cipher suites of a ClientHello, or with the start of a plaintext request.

    A balancer that preserves addresses differs from devices in the source, and a proxy in its TLS library.
    """
    start, end = 0, _REQUEST_PREFIX_BYTES
    if first_bytes[:1] == _TLS_HANDSHAKE_TYPE and len(first_bytes) > _SESSION_ID_OFFSET:
        start = _SESSION_ID_OFFSET + 1 + first_bytes[_SESSION_ID_OFFSET]
        end = min(start + 2 + int.from_bytes(first_bytes[start : start + 2]), _PEEK_BYTES)
    return zlib.crc32(source_host.encode() + first_bytes[start:end])


class CheckSignatures(set[int]):
    """The signatures of the connections that have recently sent a health check to any worker of the node.

    Each is also a file in `directory`, because one of many workers rarely gets a check.
    """

    def __init__(self, directory: Path | None = None) -> None:
        self._directory = directory
        self._unsaved_signatures: set[int] = set()

    def record_signature(self, signature: int) -> None:
        if signature in self or len(self) < _MAX_SIGNATURE_COUNT:
            self.add(signature)
            self._unsaved_signatures.add(signature)

    def match_socket(self, queued: QueuedSocket) -> bool:
        try:
            return compute_signature(queued.source_host, queued.socket.recv(_PEEK_BYTES, _PEEK_FLAGS)) in self
        except OSError:
            return False

    def synchronize_files(self) -> None:
        """Save this worker's signatures, load those of the others, and delete the expired ones."""
        if self._directory is None:
            return
        with contextlib.suppress(OSError):  # This worker then keeps the signatures that it has.
            self._directory.mkdir(exist_ok=True)
            while self._unsaved_signatures:
                record_progress(self._directory / str(self._unsaved_signatures.pop()))
            min_time = get_monotonic_time() - _SIGNATURE_LIFETIME_SECONDS
            signatures = set()
            for path in self._directory.iterdir():
                if get_progress_time(path) < min_time:
                    path.unlink(missing_ok=True)
                else:
                    signatures.add(int(path.name))
            self.clear()
            self.update(signatures)
