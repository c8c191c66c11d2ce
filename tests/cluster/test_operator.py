from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.operator import open_operator
from tests.support.cluster import create_items


async def test_rollback_keeps_its_feature_space_from_delayed_maintenance(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items())
        second = await operator.reencode_catalog()
        await operator.catalog.record_served_space(second.model.feature_space)
        third = await operator.reencode_catalog()
        rollback = await operator.roll_back(1)
        # Maintenance read the served model before the rollback, and commits after it.
        await operator.catalog.record_served_space(third.model.feature_space)
        assert rollback.model.feature_space in (await operator.catalog.get_summary()).feature_spaces
