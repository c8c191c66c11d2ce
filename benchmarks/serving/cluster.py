"""A local cluster with the synthetic catalog, pinned to cores, and the accounting of its resources."""

import contextlib
import os
import platform
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import Any

import psutil

from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.children import get_pinning_prefix
from splitrank.cluster.launcher import LocalCluster
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

REPOSITORY = Path(__file__).parents[2]
PEER_PYTHON = REPOSITORY / ".venv-peers" / "bin" / "python"
CLIENT_TLS_CONFIG = Path(__file__).with_name("client-openssl.cnf")
CATEGORY_COUNT = 3000
FIRST_ITEM_ID = 10_000_000  # Of the synthetic catalog.
ITEM_FIELDS = ("item_id", "title", "category", "brand", "price", "currency", "image", "url", "sales_rank")


@cache
def create_catalog(item_count: int) -> SyntheticCatalog:
    config = CatalogConfig(item_count=item_count, category_count=CATEGORY_COUNT)
    return SyntheticCatalog(config, 1, reserve_count=item_count // 100)


@cache
def create_items(item_count: int) -> list[CatalogItem]:
    return create_catalog(item_count).create_items()


def list_items_by_rank(item_count: int) -> list[CatalogItem]:
    return sorted(create_items(item_count), key=lambda item: item.sales_rank)


def describe_machine() -> str:
    model = next(line for line in Path("/proc/cpuinfo").read_text().splitlines() if "model name" in line)
    return f"{model.partition(': ')[2]}, {os.cpu_count()} cores, Python {platform.python_version()}"


def pin_command(command: Iterable[object], cores: Sequence[int]) -> list[str]:
    return [*get_pinning_prefix(cores), *map(str, command)]


def list_process_trees(roots: Iterable[psutil.Process]) -> list[psutil.Process]:
    return [process for root in roots for process in (root, *root.children(recursive=True))]


def get_cpu_seconds(roots: Iterable[psutil.Process]) -> float:
    """Return the user and system time of `roots` and all their descendants, finished ones included."""
    return sum(sum(process.cpu_times()[:4]) for process in list_process_trees(roots))


def get_memory_mib(roots: Iterable[psutil.Process]) -> int:
    """Return the proportional set size, in which a shared page counts once."""
    return sum(process.memory_full_info().pss for process in list_process_trees(roots)) >> 20


def get_supervisors(cluster: LocalCluster) -> list[psutil.Process]:
    return [node.list_processes()[0] for node in cluster.nodes if node.is_running]


@contextlib.asynccontextmanager
async def run_cluster(
    directory: Path,
    node_cores: Sequence[Sequence[int]],
    item_count: int,
    settings: Mapping[str, Any],
    *,
    hosts: Sequence[str] = (),
    command_prefix: Sequence[str] = (),
) -> AsyncIterator[LocalCluster]:
    """Run one node on each list of cores. A cluster that is already in `directory` is reused as it is."""
    is_new = not directory.exists()
    cluster = (
        LocalCluster.create(directory, node_count=len(node_cores), hosts=hosts, settings=settings)
        if is_new
        else LocalCluster(directory)
    )
    for node, cores in zip(cluster.nodes, node_cores, strict=True):
        node.cores, node.command_prefix = cores, command_prefix
    async with cluster:
        if is_new:
            async with open_operator(cluster.config) as operator:
                await operator.import_catalog(create_items(item_count))
        await cluster.wait_until_ready(timeout=600)
        yield cluster
