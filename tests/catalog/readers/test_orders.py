import pytest

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.relations import read_orders, read_related_items


def test_fees_returns_and_cancelled_orders_are_not_purchases(tmp_path):
    path = tmp_path / "orders.csv"
    path.write_text(
        "Email,SKU,Status,Quantity\nAda@x.test,a,paid,1\nada@x.test,b,wc-completed,2\nada@x.test,,paid,1\n"
        "ada@x.test,c,wc-cancelled,1\nada@x.test,d,paid,-1\n"
    )
    assert read_orders(path, {}) == [("user ada@x.test", "a"), ("user ada@x.test", "b")]


def test_history_without_a_purchase_is_refused(tmp_path):
    path = tmp_path / "orders.csv"
    path.write_text("user_id,item_id,event\n1,a,Kauf\n")
    with pytest.raises(CatalogError, match="none of the 1 rows is a purchase"):
        read_orders(path, {})


def test_related_items_need_an_ordered_score(tmp_path):
    path = tmp_path / "related.csv"
    path.write_text("item_id;related;score\na;b;9,5%\na;c;80%\nd;;\n")
    assert read_related_items(path, {}) == {"a": ["c", "b"]}
    path.write_text("item_id,related,score\na,b,nan\n")
    with pytest.raises(CatalogError, match=r"line 2.*'nan'"):
        read_related_items(path, {})
