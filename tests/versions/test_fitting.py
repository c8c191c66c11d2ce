import pytest

from fixtures.validation import ITEMS, create_sequences
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.model.shapes import decode_manifest_weights
from splitrank.model.weights import FEATURE_INDEXES, LOWER_BOUNDS
from splitrank.versions.manifests import require_manifest


@pytest.mark.slow
async def test_import_of_views_publishes_fitted_weights_only_if_they_rank_better(tmp_path):
    rows = [(session, ITEMS[index].item_id) for session, index in zip(*create_sequences(1000), strict=True)]
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(ITEMS)
        assert (await operator.import_orders(rows)).fitted_version is None
        assert (await operator.import_views(rows)).fitted_version == 2
        assert (await operator.import_views(rows)).fitted_version is None
        weights = decode_manifest_weights(await require_manifest(operator.stores.control, 2))
    assert weights[FEATURE_INDEXES["following_32"]] > 0.2 and (weights >= LOWER_BOUNDS).all()
