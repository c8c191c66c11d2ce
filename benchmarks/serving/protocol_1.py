"""The messages of release 0.1.0, so that the same load generator can measure that release."""

import msgspec

from benchmarks.serving.verification import DeviceProtocol, WrongAnswerError, verify_response_fields
from splitrank.protocol.framing import create_frame, read_frame
from splitrank.protocol.messages import (
    GatewayAddress,
    Outcome,
    SyncRequest,
    SyncResponse,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.versions import Model


class _SyncResponse(msgspec.Struct, array_like=True):
    feature_space: bytes
    catalog_revision: int
    model_version: int
    model: Model | None
    changes: msgspec.Raw
    group_scores: bytes
    display_dictionary: msgspec.Raw
    outcomes: tuple[Outcome, ...]
    gateways: tuple[tuple[str, str], ...]
    next_sync_ms: int


class Protocol1(DeviceProtocol):
    path_prefix = "/v1/"

    def adapt_address(self, address: GatewayAddress) -> GatewayAddress:
        return GatewayAddress(address.url, address.first_slate_port)

    def encode_request(self, request: SyncRequest | UploadRequest) -> bytes:
        if isinstance(request, UploadRequest):
            return create_frame(msgspec.msgpack.encode(request))
        names = ("token", "model_version", "feature_space", "catalog_revision", "slate_counter", "receipts")
        return create_frame(msgspec.msgpack.encode([getattr(request, name) for name in names]))

    def read_acknowledgment(self, body: bytes) -> UploadResponse:
        return msgspec.msgpack.decode(read_frame(body)[0], type=UploadResponse)

    def read_sync_response(self, request: SyncRequest, body: bytes, *, checks_slate: bool) -> SyncResponse:
        """The slate's items are not decoded."""
        old = msgspec.msgpack.decode(read_frame(body)[0], type=_SyncResponse)
        if old.model is None and old.feature_space != request.feature_space:
            raise WrongAnswerError("the response lacks the model of its feature space")
        response = SyncResponse(
            model_version=old.model_version,
            model=old.model,
            catalog_revision=old.catalog_revision,
            group_scores=old.group_scores,
            outcomes=old.outcomes,
            gateways=tuple(GatewayAddress(url, int(other.rpartition(":")[2])) for url, other in old.gateways),
            next_sync_ms=old.next_sync_ms,
        )
        verify_response_fields(request, response)
        return response

    def order_gateways(
        self, listed: tuple[GatewayAddress, ...], saved: tuple[GatewayAddress, ...]
    ) -> tuple[GatewayAddress, ...]:
        """That release ranks nodes by another hash than the one with which the generator drew `saved`."""
        return tuple(gateway for gateway in saved if gateway in listed) or listed
