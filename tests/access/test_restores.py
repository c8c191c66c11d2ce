"""A restore, an outdated copy or another cluster's copy undoes no change of the access records."""

import contextlib
import functools
import shutil
import struct
import time
from random import Random
from unittest.mock import Mock

import msgspec
import pytest
from aiohttp import test_utils

from fixtures.admin import create_headers, serve_api
from fixtures.aggregation import DAY_SECONDS, Harness, create_upload, erase_stores
from fixtures.clocks import override_clock
from fixtures.cluster import create_items
from fixtures.seeds import list_seeds
from splitrank.access import revocations
from splitrank.access.credentials import CredentialVerifier, Scope
from splitrank.access.formats import decode_listed_devices
from splitrank.access.records import AccessRecords, merge_records
from splitrank.admin.api import create_application
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.epochs import finish_recovery
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.runtime.secrets import SecretFiles
from splitrank.store import fencing
from splitrank.store.interface import get_prefix_range
from splitrank.store.records import encode_record
from splitrank.store.sqlite import SqliteStore

OLD_DEVICES, NEW_DEVICES = ([f"{prefix}-{index}" for index in range(20)] for prefix in ("old", "new"))


@pytest.fixture
async def operator(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(create_items(20))
        yield operator


@pytest.fixture
def files(operator):
    return SecretFiles(operator.config.secrets_directory)


def ignore_progress(*_):
    pass


async def read_revoked_ids(operator):
    follower = revocations.RevocationFollower(operator.stores.control)
    await follower.refresh()
    return follower.device_ids


async def list_accepted_names(operator, secrets):
    async with serve_api(operator) as client:
        return [
            name
            for name, secret in secrets.items()
            if (await client.get("/metrics", headers=create_headers(secret))).ok
        ]


async def test_changes_that_the_empty_store_accepted_are_merged_with_the_backup(operator, files, tmp_path):
    await operator.revoke_devices([*OLD_DEVICES, "found"])
    await operator.erase_devices(["found"])
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    await erase_stores(operator.stores)
    shutil.rmtree(files.access_directory, ignore_errors=True)
    await operator.revoke_devices(NEW_DEVICES)
    await operator.reinstate_devices(["found"])
    await restore_backup(operator, tmp_path / "backup", ignore_progress)
    assert await read_revoked_ids(operator) == revocations.compute_device_ids(OLD_DEVICES + NEW_DEVICES)
    records = operator.get_access_records(operator.stores)
    (found_id,) = revocations.compute_device_ids(["found"])
    assert not len(decode_listed_devices((await records.read_record(f"erased-{found_id[-1]}")).content))


@pytest.mark.parametrize("is_reinstated", [False, True])
async def test_restore_repeats_an_erasure_whose_refusal_has_ended(operator, tmp_path, is_reinstated):
    async def is_identified(device):
        (device_id,) = revocations.compute_device_ids([device])
        entries = await operator.stores.control.get_range(*get_prefix_range("shards/"), 100)
        return any(device_id in value for _, value in entries)

    async with contextlib.AsyncExitStack() as exit_stack:
        harness = Harness([operator.config], operator.stores, exit_stack)
        harness.start_aggregator()
        for device_id in revocations.compute_device_ids(["erased", "other"]):
            await harness.submit(create_upload(device_id=device_id))
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    await operator.erase_devices(["erased"], days=30 if is_reinstated else 1)
    await operator.reinstate_devices(["other", *["erased"] * is_reinstated])
    await erase_stores(operator.stores)
    with override_clock(get_unix_time=lambda: time.time() + 29 * DAY_SECONDS):
        await restore_backup(operator, tmp_path / "backup", ignore_progress)
    assert [await is_identified(device) for device in ("erased", "other")] == [False, True]


async def test_changes_acknowledged_just_before_the_loss_of_the_store_survive(operator, tmp_path):
    await operator.revoke_devices(["found"])
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    await operator.reinstate_devices(["found"])
    await operator.revoke_devices(["stolen"])
    await erase_stores(operator.stores)
    await restore_backup(operator, tmp_path / "backup", ignore_progress)
    assert await read_revoked_ids(operator) == revocations.compute_device_ids(["stolen"])


@pytest.mark.parametrize("copy_state", ["current", "absent", "corrupt", "outdated"])
async def test_no_credential_acts_from_the_loss_until_its_confirmation(operator, files, tmp_path, copy_state):
    secrets = {"admin": files.admin_credential.read_text()}
    for name in ("kept", "leaked"):
        secrets[name] = (await operator.create_credential(name, [Scope.METRICS, Scope.TOKENS])).secret
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    snapshot = (files.access_directory / "credentials").read_bytes()
    for name in ("admin", "leaked"):
        await operator.revoke_credential(name)
    await erase_stores(operator.stores)
    operator.config.credentials_marker_path.unlink()
    if copy_state == "absent":
        shutil.rmtree(files.access_directory, ignore_errors=True)
    elif copy_state != "current":
        (files.access_directory / "credentials").write_bytes(snapshot if copy_state == "outdated" else b"?")
    async with serve_api(operator) as client:

        async def request_tokens():
            return {
                (await client.post("/v1/tokens", json={"device": "a"}, headers=create_headers(each))).status
                for each in secrets.values()
            }

        assert await request_tokens() - {401} == {503}
        await restore_backup(operator, tmp_path / "backup", ignore_progress)
        assert await request_tokens() == {401}
    assert await list_accepted_names(operator, secrets) == []
    await operator.confirm_credentials(["kept"])
    assert await list_accepted_names(operator, secrets) == ["kept"]


async def test_copy_that_returns_after_a_restore_brings_only_suspended_credentials(operator, files, tmp_path):
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    secrets = {
        name: (await operator.create_credential(name, [Scope.METRICS])).secret for name in ("kept", "leaked")
    }
    offline_copy = (files.access_directory / "credentials").read_bytes()
    await operator.revoke_credential("leaked")
    await erase_stores(operator.stores)
    shutil.rmtree(files.access_directory)
    await restore_backup(operator, tmp_path / "backup", ignore_progress)
    secrets["new"] = (await operator.create_credential("new", [Scope.METRICS])).secret
    for expected_names in (["new"], ["kept", "new"]):
        (files.access_directory / "credentials").write_bytes(offline_copy)
        await operator.get_access_records(operator.stores).reconcile_copies()
        assert await list_accepted_names(operator, secrets) == expected_names
        await operator.confirm_credentials(["kept"])


async def test_credential_that_may_be_revoked_only_monitors_an_empty_cluster(operator, files):
    await operator.revoke_credential("admin")
    await erase_stores(operator.stores)
    operator.config.credentials_marker_path.unlink()
    shutil.rmtree(files.access_directory)
    await operator.feed.set_campaign("sale", item_ids=["item-1"])
    headers = create_headers((await operator.create_credential("new", list(Scope))).secret)
    async with serve_api(operator) as client:
        for path in ("credentials", "campaigns", "experiments", "changes", "catalog/items?item_id=item-1"):
            assert (await client.get(f"/v1/{path}")).status == 503, path
            assert (await client.get(f"/v1/{path}", headers=headers)).status == 503, path
        assert (await client.get("/metrics", headers=headers)).ok


async def test_revoked_initial_credential_cannot_monitor_an_empty_cluster(operator, files):
    await operator.revoke_credential("admin")
    await erase_stores(operator.stores)
    operator.config.credentials_marker_path.unlink()
    shutil.rmtree(files.access_directory)
    assert await list_accepted_names(operator, {"admin": files.admin_credential.read_text()}) == []


async def test_recovery_that_may_have_lost_a_revocation_suspends_the_credentials(operator, files):
    secrets = {"admin": files.admin_credential.read_text()}
    await operator.stores.control.commit(
        expected={}, puts={fencing.RESTORING_KEY: fencing._RECOVERY_REQUIRED}
    )
    await finish_recovery(operator)
    assert await list_accepted_names(operator, secrets) == []
    await operator.confirm_credentials(["admin"])
    assert await list_accepted_names(operator, secrets) == ["admin"]


async def test_copy_of_another_cluster_is_ignored(operator, files, tmp_path):
    await operator.revoke_devices(OLD_DEVICES)
    async with open_operator(LocalCluster.create(tmp_path / "other").config) as other:
        await other.revoke_devices(NEW_DEVICES)
        secret = (await other.create_credential("tester", [Scope.METRICS])).secret
        await other.get_access_records(other.stores).reconcile_copies()
    other_directory = SecretFiles(other.config.secrets_directory).access_directory
    shutil.copytree(other_directory, files.access_directory, dirs_exist_ok=True)
    await operator.get_access_records(operator.stores).reconcile_copies()
    assert await read_revoked_ids(operator) == revocations.compute_device_ids(OLD_DEVICES)
    assert await list_accepted_names(operator, {"tester": secret}) == []


async def test_records_of_format_1_are_migrated_and_their_earlier_revisions_revive_nothing(operator, files):
    def encode_records(revision, credential_names, device_ids):
        entries = {
            name: {"credential": {"name": name, "scopes": ["metrics"]}, "digest": name.encode()}
            for name in credential_names
        }
        contents = {
            "credentials": msgspec.msgpack.encode(entries),
            "devices-0": b"".join(struct.pack("<16sI?", each, 2**32 - 1, True) for each in device_ids),
        }
        contents["revisions"] = msgspec.msgpack.encode(dict.fromkeys(contents, revision))
        return {name: msgspec.msgpack.encode([1, revision, content]) for name, content in contents.items()}

    erased_id, reinstated_id = bytes([1] + 15 * [0]), bytes([2] + 15 * [0])
    puts = {f"access/{name}": value for name, value in encode_records(20, ["kept"], [erased_id]).items()}
    await operator.stores.control.commit(expected={}, puts=puts)
    await operator.create_credential("new", [Scope.METRICS])
    earlier_records = encode_records(10, ["kept", "leaked"], [erased_id, reinstated_id])
    for name in ("credentials", "devices-0"):
        (files.access_directory / name).write_bytes(encode_record(name, earlier_records[name]))
    await (records := operator.get_access_records(operator.stores)).reconcile_copies()
    assert [credential.name for credential in await operator.list_credentials()] == ["kept", "new"]
    assert (
        await read_revoked_ids(operator) == set(await revocations.list_erased_devices(records)) == {erased_id}
    )
    assert await operator.stores.control.get_value("access/devices-0") == puts["access/devices-0"]


@pytest.mark.parametrize("seed", list_seeds(5))
async def test_merge_with_earlier_states_in_any_order_gives_the_latest(tmp_path, seed):
    rng, device_ids, states = Random(seed), [bytes([index] + 15 * [0]) for index in range(4)], []
    async with SqliteStore(tmp_path / "store") as store:
        records = AccessRecords(store, SecretFiles(tmp_path))
        for _ in range(25):
            if rng.random() < 0.4:
                await revocations.reinstate_devices(records, rng.sample(device_ids, 2))
            else:
                await revocations.revoke_devices(
                    records, rng.sample(device_ids, 2), rng.choice([1, 90, None])
                )
            states.append(await records.read_record("devices-0"))
            merged = functools.reduce(
                functools.partial(merge_records, "devices-0"), rng.sample(states, len(states))
            )
            assert (
                decode_listed_devices(merged.content).tolist()
                == decode_listed_devices(states[-1].content).tolist()
            )


async def test_node_that_has_no_credential_list_yet_asks_for_a_retry(operator, files):
    headers = create_headers((await operator.create_credential("monitor", [Scope.METRICS])).secret)
    shutil.rmtree(files.access_directory)
    verifier = CredentialVerifier(operator.stores.control, files)
    server = test_utils.TestServer(create_application(operator, [], verifier))
    async with test_utils.TestClient(server) as client:
        assert (await client.get("/absent", headers=headers)).status == 503
        await verifier.refresh()
        assert (await client.get("/absent", headers=headers)).status == 404
        assert (await client.get("/absent", headers=create_headers("unknown"))).status == 401


async def test_credential_is_returned_although_the_copy_cannot_be_saved(operator, monkeypatch):
    monkeypatch.setattr("splitrank.access.records.write_atomically", Mock(side_effect=OSError("disk full")))
    assert (await operator.create_credential("backend", [Scope.TOKENS])).secret
    assert "backend" in [each.name for each in await operator.list_credentials()]
