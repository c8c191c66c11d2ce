"""The kernel resolves receipts like a linear search of the versions with the SDK's `receipts` module."""

from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from fixtures.kernels import ReceiptResolver
from fixtures.seeds import list_seeds
from splitrank.aggregation.final_batches import FinalBatch, is_batch_replaced
from splitrank.aggregation.version_records import PAGE_LENGTH
from splitrank.protocol import receipts
from splitrank.protocol.messages import Outcome, OutcomeStatus
from splitrank.protocol.receipts import LogPosition

KEY, OTHER_KEY = bytes(32), bytes([1]) * 32
DEVICE_IDS = bytes(16), bytes([255]) * 16
HISTORY_IDS = b"", bytes(4), b"\xff" * 4
UPLOAD_TAGS = b"", b"kept", b"lost"
SHARD_COUNT = 3


class History:
    """Stands in for a VersionFollower whose records are all cached."""

    def __init__(self, rng):
        self.versions, self.records = [], self
        self.history_id, self.unverified_epoch, self.final_batches = rng.choice(HISTORY_IDS), -1, {}
        self.latest_record, self.latest_version = None, 0

    def publish_version(self, rng):
        parent = self.latest_record or SimpleNamespace(version=0, epoch=0, log_ends=(0,) * SHARD_COUNT)
        version, epoch = parent.version + 1, parent.epoch
        if parent.version and rng.random() < 0.01:  # A restore.
            version = epoch = version + rng.choice((1, 100, 3 * PAGE_LENGTH))
            self.unverified_epoch = rng.choice((self.unverified_epoch, parent.epoch))
            for shard, end in enumerate(parent.log_ends):
                self.final_batches[parent.epoch, shard, end] = FinalBatch(upload_tags=frozenset({b"kept"}))
        self.latest_version, self.latest_record = (
            version,
            SimpleNamespace(
                version=version,
                epoch=epoch,
                range_epoch=parent.epoch,
                min_base_version=version - rng.randrange(1, 6),
                log_ends=tuple(end + rng.choice((0, 0, 1, 2)) for end in parent.log_ends),
                aged_version=max(version - 300, 0),
            ),
        )
        self.versions.append(self.latest_record)

    def get_cached_page(self, version):
        first_version = version - version % PAGE_LENGTH
        return [each for each in self.versions if each.version >= first_version][:PAGE_LENGTH]

    def find_expected_outcome(self, device_id, receipt):
        position, history_id = (
            receipts.parse_receipt(receipt),
            receipts.verify_history_id(KEY, device_id, receipt),
        )
        if position is None or (history_id is None and position.epoch > self.unverified_epoch):
            return OutcomeStatus.INVALID_RECEIPT, 0
        if (receipts.parse_history_id(receipt) if history_id is None else history_id) != self.history_id:
            is_established = self.latest_record.epoch or self.latest_record.aged_version
            return OutcomeStatus.LOST if is_established else OutcomeStatus.PENDING, 0
        upload_tag = receipts.parse_upload_tag(receipt)
        if is_replaced := is_batch_replaced(self.final_batches, position, device_id, upload_tag):
            return OutcomeStatus.LOST, 0
        for record in (each for each in self.versions if each.version > position.base_version):
            if position.shard >= SHARD_COUNT:
                return OutcomeStatus.INVALID_RECEIPT, 0
            if record.log_ends[position.shard] >= position.batch_sequence:
                if record.range_epoch != position.epoch:
                    return OutcomeStatus.LOST, 0
                if is_replaced is None:
                    break
                is_stale = position.base_version < record.min_base_version
                return OutcomeStatus.STALE if is_stale else OutcomeStatus.COUNTED, record.version
            if record.epoch > position.epoch:
                return OutcomeStatus.LOST, 0
        return OutcomeStatus.PENDING, 0


def draw_receipt(rng, history):
    """An upload is logged after its base version is published, so its batch follows that version's."""
    base, shard = rng.choice(history.versions[-rng.choice((3, 9999)) :]), rng.randrange(SHARD_COUNT)
    sequence = rng.choice([base.log_ends[shard] + rng.randint(1, 6)] * 20 + [2**63 - 1, 2**63, 2**64 - 1])
    position = LogPosition(base.epoch, shard if rng.random() < 0.97 else 0xFFFF, sequence, base.version)
    receipt = receipts.sign_receipt(
        KEY if rng.random() < 0.9 else OTHER_KEY,
        DEVICE_IDS[rng.random() < 0.05],
        position,
        history.history_id if rng.random() < 0.9 else rng.choice(HISTORY_IDS),
        rng.choice(UPLOAD_TAGS),
    )
    if rng.random() < 0.1:
        index = rng.randrange(receipts.POSITION.size, len(receipt))
        receipt = receipt[:index] + rng.randbytes(rng.choice((0, 1, 1, 1, 2))) + receipt[index + 1 :]
    return receipt


@pytest.mark.parametrize("seed", list_seeds(4))
def test_outcomes_equal_those_of_a_linear_search(seed):
    rng, statuses = Random(seed), Counter()
    resolver = ReceiptResolver(history := History(rng), KEY)
    for _ in range(3 * PAGE_LENGTH):
        history.publish_version(rng)
        for receipt in (draw_receipt(rng, history) for _ in range(3)):
            expected = Outcome(*history.find_expected_outcome(DEVICE_IDS[0], receipt))
            assert resolver.resolve_receipt(DEVICE_IDS[0], receipt) == expected, receipts.parse_receipt(
                receipt
            )
            statuses[expected.status] += 1
    assert statuses.keys() == set(OutcomeStatus)
