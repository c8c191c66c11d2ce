"""Files on three nodes, with real etcd members, supervisors, TLS and disks."""

import asyncio
import random
import shutil
import ssl

import aiohttp
import pytest
import pytest_asyncio

from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.files.client import FileStore
from splitrank.files.entries import get_entry_range
from splitrank.files.format import PAGE_BYTES, DamagedFileError, read_local_file
from splitrank.files.holders import PART_BYTES, FileLostError, FileUnavailableError
from splitrank.membership.file_holders import FILES_PATH_PREFIX
from splitrank.membership.placement import get_files_directory, get_group_directory
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.interface import StoreUnavailableError

pytestmark = [pytest.mark.slow, pytest.mark.asyncio(loop_scope="module")]

CONTENT = random.Random(0).randbytes(5 * PART_BYTES + 123)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def shared_cluster(tmp_path_factory):
    settings = {"store": {"log_group_count": 1}}
    async with EtcdCluster(tmp_path_factory.mktemp("cluster"), settings=settings) as cluster:
        yield cluster


@pytest_asyncio.fixture(loop_scope="module")
async def cluster(shared_cluster):
    yield shared_cluster
    for store in shared_cluster.stores.groups:
        await store.commit(expected={}, puts={}, deleted_ranges=[get_entry_range()])
        assert await FileStore(store).purge_files()
    await wait_until(lambda: is_store_complete(shared_cluster))


def list_paths(cluster, entry, group_index=0):
    return [get_files_directory(config, group_index) / entry.name for config in cluster.configs]


def is_copy_valid(path):
    try:
        return read_local_file(path) == CONTENT
    except DamagedFileError:
        return False


def damage_page(path, page):
    with path.open("r+b") as file:
        file.seek(page * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))


async def is_store_complete(cluster):
    return all(status.is_voting for status in await fetch_member_statuses(cluster.configs[0]))


@pytest.mark.parametrize("group_index", [0, 1])
async def test_every_holder_has_a_file_until_it_is_deleted(cluster, group_index):
    files = FileStore(store := cluster.stores.groups[group_index])
    assert await files.is_writable()
    entry = await files.put_file("a", CONTENT, requires_all_holders=True)
    assert all(map(is_copy_valid, paths := list_paths(cluster, entry, group_index)))
    assert await files.read_file(entry) == CONTENT
    await store.commit(expected={}, puts={}, deleted_ranges=[get_entry_range()])
    assert await files.purge_files()
    assert not any(path.exists() for path in paths)
    with pytest.raises(FileLostError):
        await files.read_range(entry, 0, 1)


async def test_copies_that_are_all_damaged_are_combined_and_repaired(cluster):
    files = FileStore(cluster.stores.control)
    entry = await files.put_file("a", CONTENT, requires_all_holders=True)
    for page, path in enumerate(paths := list_paths(cluster, entry)):
        damage_page(path, page)

    async def is_repaired():
        """A holder ignores damage that is found before it has read the entry, so each call reads again."""
        for holder in cluster.stores.control.file_holders.list_known_holders(includes_leaving=False):
            await asyncio.gather(holder.read_range(entry, 0, PART_BYTES), return_exceptions=True)
        return all(map(is_copy_valid, paths))

    assert await files.read_file(entry) == CONTENT
    await wait_until(is_repaired)


async def test_node_with_an_empty_disk_is_incomplete_until_it_has_every_file(cluster, tmp_path):
    files = FileStore(cluster.stores.control)
    await cluster.kill(2)
    cluster.erase_disk(2)
    await write_value(cluster, "key")
    with pytest.raises(StoreUnavailableError, match="copies on 3 of 3 nodes"):
        await files.put_file("a", CONTENT, requires_all_holders=True)
    entry = await files.put_file("a", CONTENT)
    paths = list_paths(cluster, entry)
    shutil.copy(paths[0], tmp_path / "copy")
    for path in paths[:2]:
        path.unlink()
    with pytest.raises(FileUnavailableError, match="no reachable node"):
        await files.read_file(entry)
    cluster.start(2)

    async def is_lack_reported():
        statuses = await fetch_member_statuses(cluster.configs[0])
        return any(
            each.node_name == "node-3" and "lacks valid copies of 1 of 1" in each.state for each in statuses
        )

    await wait_until(is_lack_reported)
    shutil.copy(tmp_path / "copy", paths[1])
    await wait_until(lambda: is_store_complete(cluster))
    assert all(map(is_copy_valid, paths))


async def test_node_whose_member_is_rebuilt_verifies_its_files(cluster):
    """Its supervisor keeps running, and has verified the copy before."""
    entry = await FileStore(cluster.stores.control).put_file("a", CONTENT, requires_all_holders=True)
    await wait_until(lambda: is_store_complete(cluster))
    damage_page(path := list_paths(cluster, entry)[2], 1)
    shutil.rmtree(get_group_directory(cluster.configs[2], 0) / "member")
    for process in cluster.list_processes(2):
        process.kill()
    await wait_until(lambda: is_copy_valid(path))


async def test_holder_refuses_anonymous_and_malformed_requests(cluster):
    entry = await FileStore(cluster.stores.control).put_file("a", CONTENT, requires_all_holders=True)
    config = cluster.configs[0]
    secrets = SecretFiles(config.secrets_directory)
    url = f"https://{config.address.host}:{config.address.store_report_port}{FILES_PATH_PREFIX}0/"
    anonymous = ssl.create_default_context(cafile=secrets.ca_certificate)
    authenticated = create_mutual_tls_context(secrets, is_server=False)
    requests = [
        (anonymous, "GET", f"{entry.name}?offset=0&length=1", None, 403),
        (anonymous, "POST", f"{entry.name}?priority=1", b"x", 403),
        (anonymous, "POST", "purge", None, 403),
        (authenticated, "GET", f"{entry.name}?offset=0&length=1", None, 200),
        (authenticated, "GET", f"{entry.name}?offset={entry.size}&length=1", None, 400),
        (authenticated, "GET", f"{entry.name}?offset=0&length={PART_BYTES + 1}", None, 400),
        (authenticated, "GET", "..%2Fmembers.json?offset=0&length=1", None, 400),
        (authenticated, "POST", f"{entry.name}?priority=1", CONTENT[:100], 400),
        (authenticated, "POST", f"{entry.name}?priority=1", bytes(len(CONTENT)), 503),
    ]
    async with aiohttp.ClientSession() as session:
        for context, method, name, body, expected_status in requests:
            payload = body and generate_body(body)
            async with session.request(method, url + name, data=payload, ssl=context) as response:
                assert response.status == expected_status, name
    path = list_paths(cluster, entry)[0]
    assert list(path.parent.iterdir()) == [path] and is_copy_valid(path)


async def generate_body(content):
    yield content
