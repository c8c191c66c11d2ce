import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fixtures.catalog import create_item, create_items
from fixtures.seeds import get_seed_count
from splitrank.catalog.encoder import deserialize_encoder, encode_catalog, fit_encoder, serialize_encoder
from splitrank.catalog.item import CatalogItem
from splitrank.protocol.items import PRICE_BUCKETS_PER_DOUBLING, unpack_vectors


def compute_similarities(records):
    vectors = unpack_vectors(records["vector"])
    return vectors @ vectors.T


def test_title_vectors_tell_style_and_not_category():
    items = [
        create_item(index, title=f"{create_item(index).title} Category {index % 20}") for index in range(800)
    ]
    similarities = compute_similarities(encode_catalog(items))
    styles, categories = np.arange(800) // 20 % 4, np.arange(800) % 20
    is_same_style, is_same_category = styles == styles[:, None], categories == categories[:, None]
    assert similarities[is_same_style & ~is_same_category].mean() > 0.8
    assert similarities[~is_same_style & is_same_category].mean() < 0.1


@pytest.mark.parametrize("dimension", [8, 256])
def test_shop_vectors_replace_titles(dimension):
    rng = np.random.default_rng(1)
    clusters = rng.integers(6, size=600)
    vectors = 5 + rng.standard_normal((6, dimension))[clusters] + 0.1 * rng.standard_normal((600, dimension))
    items = [
        create_item(index, vector=vector.astype("<f4").tobytes()) for index, vector in enumerate(vectors)
    ]
    similarities = compute_similarities(encode_catalog(items))
    assert similarities[clusters == clusters[:, None]].mean() > 0.8
    assert similarities[clusters != clusters[:, None]].mean() < 0.1


def test_item_with_a_vector_of_another_dimension_is_encoded_like_one_without():
    encoder = fit_encoder([CatalogItem("a", vector=np.ones(4, "<f4").tobytes())], b"")
    vectors = encoder.encode_vectors(
        [CatalogItem("b", vector=np.ones(size, "<f4").tobytes()) for size in (0, 3, 4)]
    )
    assert vectors[0].tolist() == vectors[1].tolist() != vectors[2].tolist()


def test_items_with_only_an_identifier_are_unknown_and_dissimilar():
    records = encode_catalog([CatalogItem(str(index)) for index in range(200)])
    for field in ("category", "department", "brand", "price_bucket"):
        assert not records[field].any()
    assert abs(compute_similarities(records)[~np.eye(200, dtype=bool)].mean()) < 0.02


def test_later_item_of_a_new_brand_and_category_encodes_into_the_same_space():
    encoder = deserialize_encoder(serialize_encoder(fit_encoder(create_items(400), b"seed")))
    later_item = CatalogItem("new", "Classic Heritage Lamp", "Home > Lamps", "Unseen", "20.00")
    records = encoder.encode_items([later_item, create_item(0), create_item(20)])
    assert records["brand"][0] and records["category"][0]
    assert compute_similarities(records)[0, 1] > 0.7 > compute_similarities(records)[0, 2]
    assert int(records["price_bucket"][0]) - int(records["price_bucket"][1]) == PRICE_BUCKETS_PER_DOUBLING


def test_another_seed_changes_vectors_only():
    first, second = (encode_catalog(create_items(200), seed) for seed in (b"first", b"second"))
    assert (first["vector"] != second["vector"]).any(axis=1).all()
    stable_fields = [name for name in first.dtype.names if name != "vector"]
    assert (first[stable_fields] == second[stable_fields]).all()


def test_items_are_numbered_in_natural_order():
    records = encode_catalog([CatalogItem("A10"), CatalogItem("B1"), CatalogItem("A2")])
    assert records["item_number"].tolist() == [1, 2, 0]


@settings(max_examples=get_seed_count(40))
@pytest.mark.filterwarnings("error")
@given(
    st.lists(
        st.builds(
            CatalogItem,
            item_id=st.text(min_size=1, max_size=5),
            title=st.text(max_size=12) | st.sampled_from(["red wool", "red", "雨衣 红色"]),
            category=st.sampled_from(["", "A", "A > B"]),
            price=st.sampled_from(["", "0", "0.000001", "999999999999.99"]),
            sales_rank=st.none() | st.integers(1, 2**31 - 1),
            vector=st.sampled_from([b"", bytes(8), np.array([3e38, -3e38], "<f4").tobytes()]),
        ),
        min_size=1,
        max_size=12,
    )
)
@pytest.mark.slow
def test_record_does_not_depend_on_the_other_items_of_its_batch(items):
    encoder = fit_encoder(items, b"")
    assert encoder.encode_items(items)[-1:].tobytes() == encoder.encode_items(items[-1:]).tobytes()
