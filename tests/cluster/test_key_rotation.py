import contextlib
import time
import uuid

import aiohttp
import msgspec
import pytest

from fixtures.clocks import override_clock
from fixtures.cluster import run_cluster
from fixtures.kernels import verify_token
from fixtures.waiting import wait_until
from splitrank.candidates.layout import Status
from splitrank.cluster.deployment import create_node_configs
from splitrank.cluster.joining import _JoinResponse, _select_key_file, _select_response
from splitrank.cluster.key_rotation import activate_key, add_key, retire_keys
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import NodeAddress
from splitrank.gateway.worker import GatewayWorker
from splitrank.membership.heartbeats import MembershipFollower, send_heartbeat
from splitrank.membership.probes import NodeState
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, issue_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles, compute_token_key_digests
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores


@pytest.mark.parametrize("step_count", range(4))
def test_rotation_leaves_no_key_that_leaked_during_an_earlier_one(step_count):
    leaked_keys = TokenKeys(1, {1: bytes(32)})
    for step in (add_key, activate_key, retire_keys)[:step_count]:
        leaked_keys = step(leaked_keys)
    token_keys = retire_keys(activate_key(add_key(leaked_keys)))
    assert not set(token_keys.keys.values()) & set(leaked_keys.keys.values())


@pytest.mark.parametrize(
    ("candidates", "history", "expected"),
    [
        ([b"old", b"new", b"new"], [], b"new"),
        ([b"old", b"new", b"new"], [b"new"], b"new"),
        ([b"old", b"new"], [b"old", b"new"], b"new"),
        ([b"old"], [b"old", b"new"], b"new"),
        ([b"old", b"new"], [b"new"], b"new"),
        ([b"new"], [b"old"], b"new"),
        ([b"old", b"old"], [b"old", b"new"], b"old"),  # The operator has undone a step.
    ],
)
def test_one_of_three_store_nodes_brings_no_key_file_back(candidates, history, expected):
    assert _select_key_file(candidates, 3, history) == expected


@pytest.mark.parametrize("name", ["receipt.key", "node.crt", "gateway.crt"])
@pytest.mark.parametrize("faulty_index", range(3))
def test_gateway_node_takes_no_file_from_one_store_node_that_differs(name, faulty_index):
    expected = dict.fromkeys(["ca.crt", "receipt.key", "node.crt", "gateway.crt"], b"valid")
    responses = [
        _JoinResponse(
            settings={},
            weight_per_core=1,
            topology=None,
            secret_files=expected | {name: b"invalid"} if index == faulty_index else expected,
        )
        for index in range(3)
    ]
    assert _select_response(responses).secret_files == expected


async def test_stopped_store_node_counts_against_a_key_only_with_a_live_one(tmp_path):
    config = create_node_configs([NodeAddress(name, host=name) for name in "abc"], {})[0]
    async with SqliteStore(tmp_path / "store") as store:
        follower = MembershipFollower(config, store)
        await send_heartbeat(store, "c", is_ready=True, token_key_digests=(b"new",))
        for _ in range(5):
            await send_heartbeat(store, "b", is_ready=True, token_key_digests=(b"new",))
            await follower.poll_store()
        assert not follower.is_alive("c") and follower.is_token_key_rejected(b"old")
        for _ in range(5):
            await follower.poll_store()
    assert not follower.is_token_key_rejected(b"newer") and not follower.lacks_active_token_key([b"newer"])


class KeyComparison:
    """A worker of the first of three store nodes. It is cut off whenever it does not poll."""

    def __init__(self, directory, store, key_id):
        config = LocalCluster.create(directory, node_count=3).config
        self._store, self._path = store, SecretFiles(config.secrets_directory).token_keys
        self._other_names = [node.name for node in config.nodes[1:]]
        self.old_keys = TokenKeys(key_id, {key_id: bytes(32)})
        write_atomically(self._path, msgspec.json.encode(self.old_keys))
        self.new_keys = retire_keys(activate_key(add_key(self.old_keys)))
        self.worker = GatewayWorker(config, Stores((store,)))

    async def poll_store(self, other_nodes_keys):
        digests = tuple(compute_token_key_digests(other_nodes_keys).values())
        for name in self._other_names:
            await send_heartbeat(
                self._store,
                name,
                is_ready=True,
                token_key_digests=digests,
                active_key_id=other_nodes_keys.active_key_id,
            )
        await self.worker._membership.poll_store()

    def copy_keys(self, token_keys):
        write_atomically(self._path, msgspec.json.encode(token_keys))
        self.worker._reload_token_keys()

    def is_accepted_a_day_later(self, token_keys):
        with override_clock(get_monotonic_time=lambda: time.monotonic() + 86400):
            self.worker._update_staleness()
        token = parse_token(issue_token(token_keys, "phone"))
        status, _ = verify_token(self.worker.authenticator, token, time.time())
        return status is Status.ADMITTED and not self.worker.service.key_error


@pytest.fixture(params=[1, 255], ids=["first_key", "last_key"])
async def comparison(tmp_path, request):
    async with SqliteStore(tmp_path / "store") as store:
        yield KeyComparison(tmp_path / "cluster", store, request.param)


@pytest.mark.parametrize("has_activated_key", [False, True])
async def test_retired_key_does_not_return_when_its_node_is_cut_off(comparison, has_activated_key):
    if has_activated_key:
        keys = comparison.new_keys.keys | comparison.old_keys.keys
        comparison.copy_keys(TokenKeys(comparison.new_keys.active_key_id, keys))
    await comparison.poll_store(comparison.new_keys)
    assert not comparison.is_accepted_a_day_later(comparison.old_keys)
    assert comparison.is_accepted_a_day_later(comparison.new_keys) == has_activated_key
    comparison.copy_keys(comparison.new_keys)
    assert comparison.is_accepted_a_day_later(comparison.new_keys)


@pytest.mark.parametrize("is_copied_before_the_last_poll", [False, True])
async def test_keys_can_be_rotated_while_the_store_fails(comparison, is_copied_before_the_last_poll):
    await comparison.poll_store(comparison.old_keys)
    with override_clock(get_monotonic_time=lambda: time.monotonic() - 60 * is_copied_before_the_last_poll):
        comparison.copy_keys(comparison.new_keys)
    if is_copied_before_the_last_poll:  # The other nodes get the file only during the outage.
        await comparison.poll_store(comparison.old_keys)
    assert comparison.is_accepted_a_day_later(comparison.new_keys)


# Writes to the secrets fail while `path` exists.
FULL_DISK = """
import os, sys
def refuse_rename(event, arguments):
    if event == "os.rename" and "/secrets/" in str(arguments[1]) and os.path.exists({path!r}):
        raise OSError(28, "No space left on device")
sys.addaudithook(refuse_rename)
"""


@pytest.mark.slow
async def test_retired_key_is_refused_by_nodes_that_could_not_get_or_save_the_new_file(tmp_path):
    async with (
        run_cluster(tmp_path / "cluster", node_count=3) as (cluster, operator),
        aiohttp.ClientSession() as session,
    ):
        outdated_node, *other_nodes = cluster.store_nodes
        gateway_node = await cluster.add_gateway_node()
        (full_path := tmp_path / "full").touch()
        (tmp_path / "sitecustomize.py").write_text(FULL_DISK.format(path=str(full_path)))
        gateway_node.environment = {"PYTHONPATH": str(tmp_path)}
        await gateway_node.start()
        old_keys = msgspec.json.decode(cluster.secret_files.token_keys.read_bytes(), type=TokenKeys)
        new_keys = retire_keys(activated_keys := activate_key(add_key(old_keys)))

        def copy_keys(node, token_keys):
            write_atomically(
                SecretFiles(node.config.secrets_directory).token_keys, msgspec.json.encode(token_keys)
            )

        async def get_status(node, token_keys):
            request = SyncRequest(token=parse_token(issue_token(token_keys, str(uuid.uuid4()))))
            url = f"http://127.0.0.1:{node.config.address.gateway_port}{SYNC_PATH}"
            with contextlib.suppress(aiohttp.ClientError):
                async with session.post(url, data=encode_message(request)) as response:
                    return response.status

        async def has_state(node, expected_state, *expected_statuses):
            states = {each.name: each.state for each in (await operator.get_status()).nodes}
            statuses = await get_status(node, old_keys), await get_status(node, new_keys)
            return states.get(node.config.name) is expected_state and statuses == expected_statuses

        for node in other_nodes:
            copy_keys(node, activated_keys)
        await wait_until(lambda: has_state(outdated_node, NodeState.FAILING, 503, 503))
        for node in other_nodes:
            copy_keys(node, new_keys)
        await wait_until(lambda: has_state(gateway_node, NodeState.DEGRADED, 401, 200))
        await wait_until(lambda: has_state(outdated_node, NodeState.FAILING, 503, 503))
        await (follower := MembershipFollower(outdated_node.config, operator.stores.control)).poll_store()
        assert [follower._heartbeats[node.config.name].active_key_id for node in other_nodes] == [2, 2]
        copy_keys(outdated_node, activated_keys)
        full_path.unlink()
        await wait_until(lambda: has_state(outdated_node, NodeState.READY, 401, 200))
        await wait_until(lambda: has_state(gateway_node, NodeState.READY, 401, 200))
