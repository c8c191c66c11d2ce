"""A node with another receipt key would call the cluster's receipts invalid, which is a final outcome."""

import contextlib
import itertools
from pathlib import Path

import pytest

from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.cluster.joining import _JoinResponse, _select_receipt_key, format_join_credential, join_cluster
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import NodeAddress, load_node_config
from splitrank.gateway.receipt_key import ReceiptKeyChecker
from splitrank.membership.probes import NodeState
from splitrank.membership.topology import get_topology
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import StoreUnavailableError


@pytest.mark.parametrize(
    ("corrupt_key", "is_corrupt"),
    [
        (lambda key: key[:-1] + bytes([key[-1] ^ 1]), True),
        (lambda key: key + b"\n", True),
        (lambda key: key[:5], True),
        (lambda _: bytes(32), True),
        (lambda key: key[::-1], False),  # Another cluster's, as before a restore.
    ],
)
def test_corrupt_key_is_told_from_a_replaced_one(tmp_path: Path, corrupt_key, is_corrupt: bool) -> None:
    key = bytes(range(32))
    errors = [ReceiptKeyChecker(tmp_path, each).error for each in (key, *[corrupt_key(key)] * 2, key)]
    assert list(map(bool, errors)) == [False, is_corrupt, is_corrupt, False]


@pytest.mark.slow
@pytest.mark.parametrize("node_count", [1, 3])
async def test_node_with_a_corrupt_receipt_key_serves_no_device_until_it_is_repaired(
    tmp_path: Path, node_count: int
) -> None:
    async with run_cluster(tmp_path, node_count=node_count) as (cluster, operator):
        node = cluster.store_nodes[-1]

        async def has_states(expected: NodeState) -> bool:
            states = {each.name: each.state for each in (await operator.get_status()).nodes}
            state = states.pop(node.config.name)
            return state is expected and list(states.values()) == [NodeState.READY] * (node_count - 1)

        key = (path := SecretFiles(node.config.secrets_directory).receipt_key).read_bytes()
        for content, expected in [(bytes([key[0] ^ 1]) + key[1:], NodeState.FAILING), (key, NodeState.READY)]:
            await node.kill()
            write_atomically(path, content)
            await node.start()
            await wait_until(lambda expected=expected: has_states(expected))


@pytest.mark.slow
async def test_gateway_node_takes_and_keeps_the_key_of_most_store_nodes(tmp_path: Path) -> None:
    async with run_cluster(tmp_path, node_count=3) as (cluster, operator):
        _, stopped_node, corrupt_node = cluster.store_nodes
        key = (path := SecretFiles(corrupt_node.config.secrets_directory).receipt_key).read_bytes()
        await corrupt_node.kill()
        write_atomically(path, bytes([key[0] ^ 1]) + key[1:])
        await corrupt_node.start()

        async def has_state(name: str, expected: NodeState) -> bool:
            return any(
                (each.name, each.state) == (name, expected) for each in (await operator.get_status()).nodes
            )

        async def is_every_member_voting() -> bool:
            return all(status.is_voting for status in await fetch_member_statuses(cluster.config))

        await wait_until(lambda: has_state(corrupt_node.config.name, NodeState.FAILING))
        await wait_until(is_every_member_voting)  # Otherwise two of the three members would be down.
        await stopped_node.kill()
        names = (f"joined-{index}" for index in itertools.count())

        async def join_node() -> Path | None:
            """The votes are read from the store, so a join is refused while that elects a leader."""
            name = next(names)
            with contextlib.suppress(StoreUnavailableError):
                return await join_cluster(
                    tmp_path / name,
                    [node.config.address for node in cluster.store_nodes],
                    format_join_credential(cluster.secret_files),
                    NodeAddress(name, "127.0.0.1"),
                    core_count=1,
                    settings={},
                )
            return None

        for _ in range(6):  # The order of the two answers is random.
            config_path = await wait_until(join_node)
            assert (
                SecretFiles(load_node_config(config_path).secrets_directory).receipt_key.read_bytes() == key
            )

        gateway_node = await cluster.add_gateway_node()
        gateway_path = SecretFiles(gateway_node.config.secrets_directory).receipt_key
        write_atomically(gateway_path, path.read_bytes())  # As if only `corrupt_node` had answered.
        await gateway_node.start()
        await wait_until(lambda: has_state(gateway_node.config.name, NodeState.READY))
        assert gateway_path.read_bytes() == key


@pytest.mark.parametrize(
    ("answers", "current_key", "expected"),
    [
        ([(b"corrupt", 1), (b"valid", 2)], None, b"valid"),
        ([(b"valid", 2), (b"corrupt", 1)], None, b"valid"),
        ([(b"corrupt", 0), (b"valid", 0)], None, None),
        ([(b"corrupt", 0), (b"valid", 0)], b"valid", b"valid"),
        ([(b"corrupt", 1)], b"valid", b"valid"),
        ([(b"valid", 2)], b"corrupt", b"valid"),
        ([(b"valid", 0), (b"valid", 0)], b"corrupt", b"valid"),
        ([(b"valid", 0)], None, b"valid"),
    ],
)
def test_one_of_three_store_nodes_never_decides_a_disputed_key(tmp_path, answers, current_key, expected):
    topology = get_topology(LocalCluster.create(tmp_path, node_count=3).config)
    responses = [
        _JoinResponse({}, 1, topology, {"receipt.key": key}, vote_count) for key, vote_count in answers
    ]
    if expected is None:
        with pytest.raises(StoreUnavailableError, match=r"differ in receipt\.key"):
            _select_receipt_key(responses, "receipt.key", current_key)
    else:
        assert _select_receipt_key(responses, "receipt.key", current_key) == expected
