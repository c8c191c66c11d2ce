import contextlib

from splitrank.catalog.item import CatalogItem
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.operator import open_operator


def create_items(item_count=400):
    return [
        CatalogItem(f"item-{index}", f"Product {index}", f"Shop > Category {index % 20}", price="10.00")
        for index in range(item_count)
    ]


@contextlib.asynccontextmanager
async def run_cluster(directory, items=None, **options):
    """Yield a ready LocalCluster and its Operator."""
    async with (
        LocalCluster.create(directory, **options) as cluster,
        open_operator(cluster.config) as operator,
    ):
        await operator.import_catalog(items or create_items())
        await cluster.wait_until_ready()
        yield cluster, operator
