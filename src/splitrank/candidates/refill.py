"""After a change of the feature space, each response has the vectors of a few more blocks.

Further datagrams cost a gateway less than a TLS connection for a pack. See journal/connection-cpu.md.
"""

import numpy as np

from splitrank.candidates.compact import add_frame
from splitrank.candidates.frames import Change, deflate_vectors
from splitrank.candidates.layout import Fragment, Library, Request, Workspace
from splitrank.candidates.steps import LibraryStep
from splitrank.compilation import kernel
from splitrank.compilation.fragments import FragmentTable, require_fragment
from splitrank.protocol.messages import BLOCK_SIZE

_BLOCK_BYTES = 1600  # About those of one block's vectors.
_MIN_DETAIL_BYTES = 1200  # They are left for the details, which have about as many a minute.


class RefillFrames:
    """A block's frame also has the vectors of hidden items, so it lasts until an item is replaced."""

    def __init__(self, step: LibraryStep) -> None:
        self.table = FragmentTable()
        self._step = step

    def follow_step(self, step: LibraryStep) -> None:
        previous, self._step = self._step, step
        old_revisions, revisions = (each.slot_revisions[Change.WHOLE_ITEM] for each in (previous, step))
        old_numbers, numbers = (each.encoder.plan.item_numbers for each in (previous, step))
        if step.encoder.feature_space != previous.encoder.feature_space or len(numbers) != len(old_numbers):
            self.table.clear_fragments()
        elif revisions is not old_revisions or numbers is not old_numbers:
            changed_slots = np.flatnonzero((revisions != old_revisions) | (numbers != old_numbers))
            for block_index in set((changed_slots // BLOCK_SIZE).tolist()):
                self.table.discard_fragment((Fragment.REFILL, block_index, 0, 0))

    def add_frame(self, block_index: int) -> None:
        encoder, start = self._step.encoder, block_index * BLOCK_SIZE
        frames = encoder.encode_slot_vectors(
            np.arange(start, min(start + BLOCK_SIZE, len(encoder.plan.item_numbers)))
        )
        self.table.add_fragment((Fragment.REFILL, block_index, 0, 0), deflate_vectors(frames.content))


@kernel
def add_refill_frames(work: Workspace, library: Library, request: Request, max_bytes: int) -> int:
    """Return their size. The device's offers must be current, because they empty its reassigned slots."""
    update, byte_count = work.update, 0
    # An app that limits its downloads would not get the pack either.
    if work.policy.is_overloaded or request.max_pack_bytes < update.block_count * _BLOCK_BYTES:
        return 0
    block_count = (
        min(work.policy.refill_block_count, 1) if work.policy.is_busy else work.policy.refill_block_count
    )
    for index in range(update.vector_count, min(update.vector_count + block_count, update.block_count)):
        frame = require_fragment(work.miss, library.refill_frames, Fragment.REFILL, index, 0, 0)
        if byte_count + frame.length > max_bytes - _MIN_DETAIL_BYTES:
            break
        add_frame(update, frame)
        update.vector_count, byte_count = index + 1, byte_count + frame.length
    return byte_count
