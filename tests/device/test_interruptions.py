"""Logouts, withdrawals, kills and a full disk at seeded commits, on SQLite and on an app's own storage."""

from contextlib import suppress
from random import Random

import pytest

from fixtures.scripted_gateway import VirtualPhone
from fixtures.seeds import list_seeds
from splitrank.device import MemoryStorage, SqliteStorage, StorageError
from splitrank.protocol.messages import UPLOADS_PATH, UploadRequest
from splitrank.protocol.wire import decode_request


class AppKilledError(Exception):
    pass


class FaultyApp:
    """It knows which uploads must be sent, and which uploads and hidden items must never return."""

    def __init__(self, storage, seed):
        self.random, self.phone = Random(seed), VirtualPhone(storage, seed)
        self.phone.gateway.group_count = 3
        self.phone.answer = self.answer_request
        self.commit, storage.commit = storage.commit, self.commit_with_faults
        self.has_consent = self.is_faulty = True
        self.remaining_failure_count = self.commit_count = 0
        self.erased_ids, self.excused_ids = set(), set()

    def commit_with_faults(self, changes):
        fault = self.random.randrange(30) if self.is_faulty else None
        if fault == 0:
            self.remaining_failure_count = self.random.randrange(1, 12)
        elif fault == 1:
            self.phone.clock.now += 600
        elif fault == 2:
            raise AppKilledError
        if self.is_faulty and self.remaining_failure_count:
            self.remaining_failure_count -= 1
            raise StorageError("the disk is full")
        self.commit(changes)
        self.commit_count += 1
        if fault == 3:
            raise AppKilledError

    def answer_request(self, path, body):
        if path == UPLOADS_PATH:
            assert self.has_consent and decode_request(body, UploadRequest).upload_id not in self.erased_ids
        return self.phone.gateway.answer(path, body)

    def restart(self):
        while True:
            with suppress(AppKilledError):
                return self.phone.restart(self.has_consent)

    def run_action(self, action):
        try:
            action()
        except AppKilledError:
            self.restart()

    def erase_data(self, is_logout):
        device, commit_count = self.phone.device, self.commit_count
        queued_ids = {each.upload_id for each in device.client.uploader.queue.queued}
        self.excused_ids |= queued_ids
        self.has_consent &= is_logout
        with suppress(AppKilledError):
            device.reset() if is_logout else device.set_consent(False)
        # An app's own storage can hold no marker without a commit.
        is_stored = isinstance(self.phone.storage, SqliteStorage) or self.commit_count > commit_count
        self.restart()
        if is_stored:
            self.erased_ids |= queued_ids
            assert not (is_logout and len(self.phone.device._feed.behaviour.history.interests))
            assert len(self.phone.device._learning.log.events) == 0

    def grant_consent(self):
        self.has_consent = True
        self.phone.device.set_consent(True)


@pytest.mark.parametrize("seed", list_seeds(60, regression_seeds=(92, 116, 221, 420)))
def test_consent_budget_and_queue_hold_and_the_device_converges(seed, tmp_path):
    app = FaultyApp(SqliteStorage(tmp_path / "feed.db") if seed % 3 == 0 else MemoryStorage(), seed)
    phone = app.phone
    actions = [
        *[lambda: phone.run_session(app.random.choice([1, 100]))] * 3,
        *[app.grant_consent] * 2,
        phone.upload_in_background,
        app.restart,
        lambda: app.erase_data(is_logout=True),
        lambda: app.erase_data(is_logout=False),
    ]
    for _ in range(16):
        app.run_action(app.random.choice(actions))
    app.is_faulty = False
    phone.gateway.publish()
    phone.device.request_sync()
    phone.run_for(200)
    created_ids = {upload.upload_id for upload, _ in phone.observer.trained}
    assert len(created_ids | phone.gateway.uploads.keys()) <= 2
    assert created_ids - app.excused_ids <= phone.gateway.uploads.keys()
    app.restart()
    assert (phone.device.model_version, phone.device.client.uploader.queue.queued) == (2, ())
    assert [tile.is_reranked for tile in phone.device.get_next_tiles(4)] == [True] * 4
