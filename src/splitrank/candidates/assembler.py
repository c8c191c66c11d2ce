"""The interpreter's side of an answer: it owns the kernels' workspace, and builds the fragments they miss."""

from collections.abc import Callable
from typing import Any

import numpy as np

from splitrank.candidates.assembly import SINGLE_SYNC, answer_single_sync
from splitrank.candidates.index import CandidateIndex
from splitrank.candidates.layout import CLAIMS, POLICY, WORKSPACE, Fragment, Status
from splitrank.candidates.pack_listing import KIND_BITS, PackLister
from splitrank.candidates.region_variants import SingleVariant, VariantSource
from splitrank.candidates.samples import create_sample_cache
from splitrank.candidates.snapshot import ServingSnapshot
from splitrank.compilation.buffers import BufferFullError
from splitrank.compilation.crypto import create_shake
from splitrank.compilation.fragments import FragmentKey, FragmentTable, MissingFragmentError
from splitrank.compilation.memory import Record, locate_buffer
from splitrank.environment import get_monotonic_time
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SyncRequest
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.tokens import MAX_REGION_BYTES, TokenClaims
from splitrank.protocol.versions import Model
from splitrank.protocol.wire import encode_message

PLAIN_SYNC_MESSAGE = (
    "protocol_level must be positive, because gateways since 0.5.0 answer only compact syncs; "
    "upgrade this app's SplitRank SDK to 0.5.0 or later"
)
# A full batch of datagrams fits, because the page faults of a larger buffer would prolong a backlog.
_BUFFER_BYTES = 2 << 20
_MAX_REPEAT_COUNT = 16  # Of one miss in a row. More would be an endless loop.
_VARIANT_KINDS = {Fragment.VARIANT, Fragment.RULES, Fragment.PROMOTED_UPDATES, Fragment.PROMOTED_REFILL}
_SLATE_KINDS = {Fragment.PAGE_SELECTION, Fragment.PAGE, Fragment.PAGE_ASSIGNMENTS, Fragment.SUPPLEMENT}


def create_refusal(status: int, rules_revision: int) -> RefusalError:
    """Return the error for a Status of `write_answer`. `rules_revision` is the device's."""
    if status == Status.PLAIN_SYNC:
        return RefusalError(RefusalCode.MALFORMED, PLAIN_SYNC_MESSAGE)
    if status == Status.RULES_AHEAD:
        message = f"this gateway has an earlier rules revision than the device, which has {rules_revision}"
        return RefusalError(RefusalCode.RETRY_ELSEWHERE, message)
    return RefusalError(RefusalCode.MALFORMED, "invalid SyncRequest")


class SyncAssembler:
    """For one thread. `builders` may get functions that add other kinds of fragments."""

    snapshot: ServingSnapshot

    def __init__(self, lister: PackLister) -> None:
        self.lister = lister
        self.batch_fragments = FragmentTable()
        self.work = Record(WORKSPACE, batch_fragments=self.batch_fragments.record, shake=create_shake())
        self.builders: dict[int, Callable[[FragmentKey], None]] = {
            Fragment.REGION: lambda key: self.snapshot.add_region(key),
            Fragment.PACK_LIST: self._add_pack_list,
            Fragment.FILL_REVISION: self._add_fill_revision,
        }
        self._single_variant, self._samples = SingleVariant(), create_sample_cache()
        self._inputs: tuple[object, ...] = ()
        self._policy: dict[str, int | bytes] = {}
        self._miss, self._output_writer = self.work.fields["miss"], self.work.fields["output"]
        self._now_us = self.work.view_field("now_us")
        self._set_buffers(_BUFFER_BYTES, 0)

    def _set_buffers(self, size: int, kept_count: int) -> None:
        """The first `kept_count` bytes of the output are kept."""
        output, self._scratch = np.empty(size, np.uint8), np.empty(size, np.uint8)
        if kept_count:
            output[:kept_count] = self.output[:kept_count]
        self.output: memoryview = output.data
        self._output_writer["buffer"] = locate_buffer(output)
        self.work.fields["scratch"]["buffer"] = locate_buffer(self._scratch)

    def discard_output(self) -> None:
        """Free the buffers that a large batch has grown. Call it only before a batch's first output."""
        if len(self.output) > _BUFFER_BYTES:
            self._set_buffers(_BUFFER_BYTES, 0)

    def start_batch(self, index: CandidateIndex, model: Model, variants: VariantSource) -> None:
        """Until the caller yields to the event loop, kernels may then use `work`."""
        checkpoint_revision = self.lister.packs.revision
        # The snapshot keeps these objects alive, so their identities are unique.
        inputs = id(index), index.generation, id(model), id(variants), checkpoint_revision
        if inputs != self._inputs:
            self.snapshot, self._inputs = ServingSnapshot(index, model, variants, self._samples), inputs
            self.work.set_fields(snapshot=self.snapshot.record, checkpoint_revision=checkpoint_revision)
        policy = self.lister.get_policy()
        policy["is_encoding_limited"] = index.budget.is_exhausted
        if policy != self._policy:
            self._policy, self._policy_record = policy, Record(POLICY, **policy)
            self.work.fields["policy"] = self._policy_record.fields
        self.batch_fragments.clear_fragments()
        self._now_us[0] = int(get_monotonic_time() * 1e6)

    def run_kernel(self, entry_point: Callable[..., int], *arguments: Any) -> int:
        """Call it with `work` and `arguments` until nothing is missing, or raise EncodingPendingError."""
        last_key, repeat_count = None, 0
        while True:
            try:
                return entry_point(self.work, *arguments)
            except MissingFragmentError:
                key = self._miss.item()
            except BufferFullError:
                self._set_buffers(4 * len(self.output), int(self._output_writer["end"]))
                continue
            last_key, repeat_count = key, repeat_count + 1 if key == last_key else 0
            if repeat_count > _MAX_REPEAT_COUNT:
                raise RuntimeError(f"the fragment {key} is still missing after it was built")
            self._add_fragment(key)

    def _add_fragment(self, key: FragmentKey) -> None:
        if key[0] in self.builders:
            self.builders[key[0]](key)
            return
        region_index = self.work.fields["region_index"]
        library, slates = self.snapshot.regions[region_index]
        if key[0] in _VARIANT_KINDS:
            self.snapshot.region_variants[region_index].add_fragment(
                key, self.snapshot.variants, library.encoder
            )
        else:
            (slates if key[0] in _SLATE_KINDS else library).add_fragment(key)

    def _add_pack_list(self, key: FragmentKey) -> None:
        region_index, kind = divmod(key[1], 1 << KIND_BITS)
        pack_list = self.lister.create_pack_list(
            self.snapshot.regions[region_index].library.encoder, kind, *key[2:]
        )
        table = self.batch_fragments if pack_list.fields["is_pending"] else self.snapshot.fragments
        table.add_fragment(key, pack_list)

    def _add_fill_revision(self, key: FragmentKey) -> None:
        revision = self.snapshot.regions[key[1]].library.get_fill_revision()
        self.batch_fragments.add_fragment(key, np.array([revision], np.int64))

    def answer_sync(
        self,
        index: CandidateIndex,
        request: SyncRequest,
        claims: TokenClaims,
        model: Model,
        leading_fields: bytes = b"",
        server_time: int = 0,
        max_bytes: int = MAX_RESPONSE_BYTES,
        gateways_field: bytes = b"",
        is_personalized: bool = True,
        variants: VariantSource | None = None,
    ) -> bytes:
        """Return the body for one sync, without a gateway's checks. It may raise EncodingPendingError."""
        self.discard_output()
        self.start_batch(index, model, variants or self._single_variant)
        self.work.set_fields(
            leading_fields=leading_fields,
            gateways_field=gateways_field,
            server_time=server_time,
            unix_time=server_time,
            is_personalized=is_personalized,
        )
        arm_code = -1 if claims.arm_code is None else claims.arm_code
        region = claims.region.ljust(MAX_REGION_BYTES, b"\0")
        claims_record = Record(CLAIMS, **claims._asdict() | {"arm_code": arm_code, "region": region})
        sync = Record(
            SINGLE_SYNC, max_bytes=max_bytes, message=encode_message(request), claims=claims_record.fields
        )
        if (status := self.run_kernel(answer_single_sync, sync)) != Status.ANSWERED:
            raise create_refusal(status, request.rules_revision)
        return bytes(self.output[: self._output_writer["end"]])
