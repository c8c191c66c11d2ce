"""Device faults. Whatever happens, versions rise, pairs match and no session is counted twice."""

import multiprocessing
import shutil
from random import Random

import numpy as np
import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from fixtures.scripted_gateway import QuotaStorage, VirtualPhone, create_vectors
from fixtures.seeds import get_seed_count
from splitrank.device import MemoryStorage, SqliteStorage
from splitrank.device.records import FORMAT_KEY, _FormatRecord
from splitrank.device.storage import BUDGET_KEY, StorageError
from splitrank.protocol.framing import encode_frame
from splitrank.protocol.messages import UPLOADS_PATH, OutcomeStatus


class AppKilledError(Exception):
    pass


class FaultyStorage(MemoryStorage):
    """Raises `error` at the commit numbered `failing_index`, before or after applying it."""

    def __init__(self, failing_index=-1, is_applied=False, error=AppKilledError):
        super().__init__()
        self.failing_index, self.is_applied, self.error = failing_index, is_applied, error
        self.commit_count = 0

    def commit(self, changes):
        is_failing = self.commit_count == self.failing_index
        self.commit_count += 1
        if not is_failing or self.is_applied:
            super().commit(changes)
        if is_failing:
            raise self.error()


def check_rankings(phone):
    """Every ranking used a version no lower than the last, with vectors made for the model's space."""
    versions = [ranking.cache.model_version for ranking in phone.observer.rankings]
    assert versions == sorted(versions)
    for ranking in phone.observer.rankings:
        if ranking.is_reranked:
            model = ranking.cache.model
            assert model == phone.gateway.models[model.version]
            assert ranking.history_feature_space == model.feature_space
            for items in (ranking.result.candidates.items, ranking.history.interests["item"]):
                expected = create_vectors(model.feature_space, items["item_number"].astype(np.int64))
                assert (items["vector"] == expected)[items["vector"].any(axis=1)].all()


def run_two_sessions_and_drain(phone):
    steps = [
        phone.run_session,
        lambda: phone.gateway.publish(feature_space=b"B" * 16),
        lambda: phone.run_session(100),
        phone.upload_in_background,
        phone.upload_in_background,
        phone.gateway.publish,
        *[lambda: (phone.device.request_sync(), phone.run_for(100))] * 2,
    ]
    for step in steps:
        try:
            step()
        except AppKilledError:
            phone.restart()
        phone.device.get_next_tiles(1)


def count_commits():
    phone = VirtualPhone(FaultyStorage())
    run_two_sessions_and_drain(phone)
    return phone.storage.commit_count


@pytest.mark.parametrize(
    ("error", "is_applied"), [(AppKilledError, False), (AppKilledError, True), (StorageError, False)]
)
@pytest.mark.slow
def test_kill_or_full_disk_at_any_write_loses_and_doubles_nothing(error, is_applied):
    commit_count = count_commits()
    assert commit_count >= 10
    for failing_index in range(commit_count):
        storage = FaultyStorage(failing_index, is_applied, error)
        try:
            phone = VirtualPhone(storage)
        except AppKilledError:  # The first commits are those of the start-up.
            phone = VirtualPhone(storage)
        run_two_sessions_and_drain(phone)
        check_rankings(phone)
        uploader = phone.device.client.uploader
        assert uploader.queue.queued == uploader.queue.receipts == ()
        assert {upload.upload_id for upload, _ in phone.observer.trained} <= phone.gateway.uploads.keys()
        assert 1 <= len(phone.gateway.uploads) == len(uploader.budget.debits) <= 2
        assert phone.device.model_version == 3


@pytest.mark.slow
def test_any_corrupt_record_costs_at_most_one_sync():
    original = VirtualPhone()
    original.gateway.publish()
    original.run_session(100)
    original.run_session()
    random = Random(0)
    for key, value in original.storage.records.items():
        index = random.randrange(len(value))
        for corrupt in (b"", value[:index], value[:index] + bytes([value[index] ^ 4]) + value[index + 1 :]):
            phone = VirtualPhone(MemoryStorage(original.storage.records | {key: corrupt}))
            phone.device.get_next_tiles(4)
            phone.open_feed()  # This gateway still serves version 1.
            assert phone.device.model_version == 2, key
            phone.gateway.publish()
            phone.run_session(100)
            assert phone.device.get_next_tiles(1)[0].is_reranked, key
            assert phone.observer.trained == [], key  # The original spent the budget.
            check_rankings(phone)


@pytest.mark.parametrize(
    ("key", "min_tile_count"), [("slate", 512), ("model", 512), ("vectors/1", 256), ("state", 0)]
)
def test_stored_record_of_another_feature_space_is_never_combined_with_the_others(key, min_tile_count):
    phone = VirtualPhone()
    phone.open_feed()
    old_record = phone.storage.records[key]
    phone.gateway.publish(feature_space=b"B" * 16)
    phone.sync_again()
    phone.storage.records[key] = old_record
    phone.restart()
    assert len(phone.device.get_next_tiles(1000)) >= min_tile_count
    check_rankings(phone)
    assert phone.device.model_version == 2


def test_restart_before_the_first_sync_keeps_the_whole_budget():
    phone = VirtualPhone()
    phone.restart()
    phone.run_session()
    assert len(phone.observer.trained) == 1


def test_backup_from_before_the_first_sync_does_not_refill_the_budget():
    phone = VirtualPhone(MemoryStorage(VirtualPhone().storage.create_backup()))
    phone.run_session()
    assert phone.observer.trained == []


def test_model_with_an_empty_tag_never_reranks():
    phone = VirtualPhone()
    phone.open_feed()
    phone.storage.records["model"] = b""
    phone.restart()
    phone.gateway.group_count = 0
    phone.gateway.publish(feature_space=b"")
    phone.open_feed()
    assert [tile.is_reranked for tile in phone.device.get_next_tiles(1)] == [False]


def test_restored_backup_resends_the_same_upload_and_cannot_spend_the_budget_again():
    phone = VirtualPhone()
    phone.run_session()
    backup = phone.storage.create_backup()
    phone.run_session(100)
    phone.upload_in_background()
    phone.storage = MemoryStorage(backup)
    for _ in range(2):
        phone.restart()
        phone.run_session(100)
    assert len(phone.get_requests(UPLOADS_PATH)) == 3 and len(phone.gateway.uploads) == 2
    assert len(phone.observer.trained) == 2
    phone.run_for(86500)
    phone.run_session()
    assert len(phone.observer.trained) == 3


def test_offline_across_two_feature_space_changes_and_a_rollback():
    phone = VirtualPhone()
    phone.run_session()
    phone.go_offline()
    for feature_space in (b"B" * 16, b"C" * 16, b"B" * 16):
        phone.gateway.publish(feature_space=feature_space)
        phone.restart()
        phone.run_session(100)
    assert all(ranking.is_reranked for ranking in phone.observer.rankings)
    phone.go_online()
    phone.run_session(100)
    [tile] = phone.device.get_next_tiles(1)
    assert (tile.is_reranked, tile.model_version, tile.feature_space) == (True, 4, b"B" * 16)
    assert [upload.base_version for upload in phone.gateway.uploads.values()] == [1, 1]
    check_rankings(phone)


def test_unknown_storage_format_is_an_error_and_changes_nothing():
    records = {FORMAT_KEY: encode_frame(_FormatRecord(99))}
    storage = MemoryStorage(records)
    with pytest.raises(StorageError, match="format 99"):
        VirtualPhone(storage)
    assert storage.records == records


def test_sqlite_restore_in_place_keeps_the_current_budget(tmp_path):
    path = tmp_path / "device.db"
    phone = VirtualPhone(SqliteStorage(path))
    phone.open_feed()
    backup = path.read_bytes()
    phone.run_session()
    phone.run_session()
    path.write_bytes(backup)
    phone.restart()
    phone.run_session()
    assert len(phone.observer.trained) == 2 and phone.observer.rankings[-1].is_reranked
    assert path.stat().st_mode & 0o077 == 0


@pytest.mark.slow
def test_corrupt_sqlite_file_never_stops_the_feed_or_refills_the_budget(tmp_path):
    paths = [tmp_path / "device.db", tmp_path / "device.db.budget"]
    phone = VirtualPhone(SqliteStorage(paths[0]))
    phone.gateway.group_count = 2
    phone.run_session()
    phone.run_session()
    contents = [path.read_bytes() for path in paths]
    random = Random(0)
    for _ in range(40):
        for path, content in zip(paths, contents, strict=True):
            start = random.choice(
                [random.randrange(120), random.randrange(1, 4) * 4096 - random.randrange(150)]
            )
            path.write_bytes(
                content[:start] + random.randbytes(8) + content[start + 8 :] * random.randrange(2)
            )
        phone.restart()
        phone.run_session()
        assert phone.device.get_next_tiles(1)[0].is_reranked
        assert len(phone.observer.trained) == 2


def test_unusable_sqlite_path_is_a_clear_error(tmp_path):
    with pytest.raises(StorageError, match="cannot use the device storage"):
        SqliteStorage(tmp_path).load()


def commit_forever(path, committed_count):
    storage = SqliteStorage(path)
    storage.load()
    while True:
        value = (committed_count.value + 1).to_bytes(4, "little") * 5000
        storage.commit({"first": value, BUDGET_KEY: value, "last": value})
        committed_count.value += 1


def test_sigkill_leaves_both_sqlite_files_at_one_commit(tmp_path):
    committed_count = multiprocessing.Value("i", 0, lock=False)
    for round_index in range(8):
        process = multiprocessing.get_context("fork").Process(
            target=commit_forever, args=(tmp_path / "device.db", committed_count)
        )
        target_count = committed_count.value + 2
        process.start()
        while committed_count.value < target_count and process.is_alive():
            process.join(0.001 * (round_index + 1))
        process.kill()
        process.join()
        records = SqliteStorage(tmp_path / "device.db").load()
        assert records["first"] == records[BUDGET_KEY] == records["last"]
        assert int.from_bytes(records["first"][:4], "little") >= committed_count.value >= target_count


class DeviceUnderFaults(RuleBasedStateMachine):
    """Random interleavings of sessions, releases, kills, clock changes and a faulty network."""

    def __init__(self):
        super().__init__()
        self.phone = VirtualPhone(FaultyStorage())
        self.phone.gateway.group_count = 3
        self.past_answers = []
        self.visible_tiles = []

    def run(self, action):
        try:
            action()
        except AppKilledError:
            self.phone.restart()

    @rule(seconds=st.sampled_from([1, 80, 200]), seed=st.integers(0, 1000))
    def pass_time(self, seconds, seed):
        random = Random(seed)

        def answer(path, body):
            status, response = self.phone.gateway.answer(path, body)
            self.past_answers.append(response)
            index = random.randrange(len(response))
            flipped = response[:index] + bytes([response[index] ^ 1]) + response[index + 1 :]
            delivered = random.choice(
                [response, response, None, response[:index], flipped, *random.sample(self.past_answers, 1)]
            )
            return None if delivered is None else (status, delivered)

        self.phone.answer = answer
        self.run(lambda: self.phone.run_for(seconds))

    @rule()
    def scroll(self):
        self.phone.device.start_session()
        for tile in self.visible_tiles:
            self.phone.device.record_tap(tile)
        self.visible_tiles = self.phone.device.get_next_tiles(2)

    @rule()
    def close_feed(self):
        self.run(self.phone.device.end_session)
        self.run(self.phone.device.allow_background_upload)

    @rule(space=st.sampled_from(b"AABC"))
    def publish(self, space):
        self.phone.gateway.publish(feature_space=bytes([space]) * 16)

    @rule(commit_offset=st.integers(0, 2), is_applied=st.booleans())
    def schedule_kill(self, commit_offset, is_applied):
        storage = self.phone.storage
        storage.failing_index, storage.is_applied = storage.commit_count + commit_offset, is_applied

    @rule(offset_days=st.integers(-400, 400))
    def change_clock(self, offset_days):
        self.phone.clock.unix_offset += offset_days * 86400

    @precondition(lambda self: self.phone.observer.rankings)
    @invariant()
    def check_promises(self):
        check_rankings(self.phone)
        del self.phone.observer.rankings[:-1]
        assert self.phone.observer.rankings[-1].is_reranked
        assert len(self.phone.gateway.uploads) <= 2

    def teardown(self):
        phone = self.phone
        phone.storage.failing_index = -1
        phone.go_online()
        for _ in range(2):
            phone.device.request_sync()
            phone.run_for(100)
            phone.gateway.publish()
        assert {upload.upload_id for upload, _ in phone.observer.trained} <= phone.gateway.uploads.keys()
        assert all(outcome.status == OutcomeStatus.COUNTED for outcome in phone.observer.outcomes.values())
        assert phone.device.client.uploader.queue.queued == ()


TestDeviceUnderFaults = DeviceUnderFaults.TestCase
TestDeviceUnderFaults.settings = settings(max_examples=get_seed_count(60), stateful_step_count=40)


def test_stale_gateway_is_avoided_after_a_restart():
    phone = VirtualPhone()
    phone.open_feed()
    phone.gateway.response_overrides = {"catalog_age_seconds": 31}
    for _ in range(2):
        phone.restart()
        phone.open_feed()
    assert len({request.gateways[0].url for _, request in phone.sent[-2:]}) == 2


def test_removal_reaches_the_screen_although_no_commit_succeeds():
    phone = VirtualPhone(QuotaStorage(1 << 30))
    phone.open_feed()
    tile = next(each for each in phone.device.get_next_tiles(20) if each.is_in_library)
    phone.storage.quota_bytes = 0
    phone.gateway.publish()
    phone.gateway.set_availability([tile.item_number], 0)
    phone.sync_again()
    assert (phone.device.refresh_tile(tile), phone.device.model_version) == (None, 1)


def test_stale_gateway_is_left_although_no_commit_succeeds():
    phone = VirtualPhone(QuotaStorage(1 << 30))
    phone.open_feed()
    stale_url = phone.device.client.gateways.ordered[0].url
    phone.storage.quota_bytes = 0
    phone.gateway.response_overrides = {"catalog_age_seconds": 31}
    phone.sync_again()
    assert phone.device.client.gateways.ordered[-1].url == stale_url


def test_one_failed_commit_in_the_first_install_leaves_a_library():
    phone = VirtualPhone(FaultyStorage(error=StorageError))
    phone.storage.failing_index = phone.storage.commit_count
    phone.open_feed()
    phone.run_for(30)
    assert phone.device.client.cache.library.block_count > 0


@pytest.mark.parametrize("file_name", ["feed.db", "feed.db.budget"])
@pytest.mark.parametrize("content", [None, b"", b"corrupt" * 1000], ids=["deleted", "truncated", "corrupt"])
def test_file_that_is_lost_while_the_app_runs_is_written_again(tmp_path, file_name, content):
    phone, path = VirtualPhone(SqliteStorage(tmp_path / "feed.db")), tmp_path / file_name
    phone.run_session()
    phone.open_feed()
    path.unlink() if content is None else path.write_bytes(content)
    phone.gateway.publish()
    phone.sync_again()
    phone.restart()
    client = phone.device.client
    assert (client.cache.model_version, client.cache.library.block_count) == (2, 2)
    assert [debit.epsilon for debit in client.uploader.budget.debits] == [4]


def test_directory_that_is_deleted_while_the_app_runs_is_written_again(tmp_path):
    phone = VirtualPhone(SqliteStorage(tmp_path / "feed" / "feed.db"))
    phone.run_session()
    phone.open_feed()
    shutil.rmtree(tmp_path / "feed")
    phone.sync_again()
    phone.restart()
    client = phone.device.client
    assert (client.cache.library.block_count, len(client.uploader.budget.debits)) == (2, 1)
