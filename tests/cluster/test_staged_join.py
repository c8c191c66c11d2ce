"""A gateway node always has the complete files of one join."""

import asyncio
import contextlib
import errno
import itertools
import os
import ssl

import pytest

from fixtures.virtual_shop import open_shop
from splitrank.cluster.joining import format_join_credential, join_cluster
from splitrank.config.node import load_node_config
from splitrank.errors import SplitRankError

pytestmark = pytest.mark.virtual_time


class CrashError(BaseException):
    """No handler of the product catches it."""


@contextlib.asynccontextmanager
async def open_stopped_node(directory):
    """Yield the shop, and functions that run the gateway node's join and read its files."""
    async with open_shop(directory, gateway_node_count=1) as shop:
        node, store_nodes = shop.nodes[3], [each.config.address for each in shop.nodes[:3]]
        await node.kill()
        node_directory = node.config_path.parent

        async def join(credential=None, **settings):
            credential = credential or format_join_credential(shop.faults.cluster.secret_files)
            return await join_cluster(
                node_directory, store_nodes, credential, node.config.address, core_count=1, settings=settings
            )

        def read_files():
            paths = (node.config_path, *node.config.secrets_directory.iterdir())
            return {path.name: path.read_bytes() for path in paths}

        yield shop, join, read_files


async def test_node_beside_hung_store_nodes_keeps_its_files(tmp_path):
    async with open_stopped_node(tmp_path) as (shop, join, read_files):
        files = read_files()
        for node in shop.nodes[:3]:
            shop.get_process(node, "supervisor").suspend()
        async with asyncio.timeout(10):
            await join()
        assert read_files() == files


async def test_refused_join_keeps_the_files(tmp_path):
    async with open_stopped_node(tmp_path) as (shop, join, read_files):
        files = read_files()
        with pytest.raises(SplitRankError, match="join credential"):
            await join(format_join_credential(shop.faults.cluster.secret_files) + "x")
        assert read_files() == files


@pytest.mark.parametrize(
    ("error", "function_names"),
    [(OSError(errno.ENOSPC, "full"), ["mkdir", "fsync"]), (CrashError(), ["rename", "unlink", "rmdir"])],
    ids=["full_disk", "crash"],
)
async def test_interrupted_join_leaves_the_old_or_the_new_files(tmp_path, monkeypatch, error, function_names):
    async with open_stopped_node(tmp_path) as (shop, join, read_files):
        directory = shop.nodes[3].config.secrets_directory
        for failing_index in itertools.count():
            files, call_indexes = read_files(), itertools.count()
            is_interrupted = False

            def wrap_function(function, failing_index=failing_index, call_indexes=call_indexes):
                def call_or_fail(target, *arguments, **options):
                    nonlocal is_interrupted
                    path = os.readlink(f"/proc/self/fd/{target}") if isinstance(target, int) else str(target)
                    # A directory's fsync takes no space.
                    is_counted = path.startswith(f"{directory}/") and not (
                        isinstance(target, int) and os.path.isdir(path)
                    )
                    if is_counted and next(call_indexes) >= failing_index:
                        is_interrupted = True
                        raise error
                    return function(target, *arguments, **options)

                return call_or_fail

            with monkeypatch.context() as context, contextlib.suppress(CrashError):
                for name in function_names:
                    context.setattr(os, name, wrap_function(getattr(os, name)))
                await join(drain_seconds=failing_index + 1)
            for process in (processes := [shop.get_process(each, "supervisor") for each in shop.nodes[:3]]):
                process.suspend()
            is_new = load_node_config(await join()).drain_seconds == failing_index + 1
            for process in processes:
                process.resume()
            assert read_files().keys() == files.keys() and (read_files() == files) != is_new
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(
                directory / "node.crt", directory / "node.key"
            )
            if not is_interrupted:
                break
        assert is_new and failing_index > 5
