"""A line of an order that is no product, such as a gift card, says nothing about the order's products."""

import pytest

from splitrank.tables.delimited import TableError
from splitrank.tables.orders import OrderOptions, read_purchases

AMOUNTS = "order_id,sku,name,quantity,amount\n1,shoe,Shoe,1,50.00\n"
REFUNDS = "order_id,sku,name,total,refund\n"


def list_items(directory, text, **options):
    (path := directory / "orders.csv").write_text(
        text + "9,other" + "," * (text.partition("\n")[0].count(",") - 1)
    )
    return [item_id for _, item_id in read_purchases(path, OrderOptions(**options)) if item_id != "other"]


@pytest.mark.parametrize(
    "text",
    [
        pytest.param(AMOUNTS + "1,GC-77,,1,-50.00\n", id="payment with a SKU"),
        pytest.param(AMOUNTS + "1,GC-77,,1,-60.00\n", id="payment that includes shipping"),
        pytest.param(AMOUNTS + "1,,Gift card,1,-50.00\n", id="payment without a SKU"),
        pytest.param(AMOUNTS + "1,,Geschenkgutschein 50,-1,50.00\n", id="negative quantity"),
        pytest.param(AMOUNTS + "1,,Coupon WELCOME,1,-20.00\n1,,Store credit,1,-30.00\n", id="two payments"),
        pytest.param(AMOUNTS + "1,,E-Gift,1,-50.00\n", id="electronic gift card"),
        pytest.param(AMOUNTS + "1,,Reward points,1,-50.00\n", id="points"),
        pytest.param(AMOUNTS + "1,boot,Boot,-1,-50.00\n", id="exchange"),
        pytest.param(AMOUNTS + "1,,Gift card,-1,\n", id="returned gift card"),
        pytest.param(
            "order_id,sku,line_type,amount\n1,shoe,product,50\n1,,gift_card,-50\n", id="type column"
        ),
        pytest.param("order_id,sku,gift_card,amount\n1,shoe,no,50\n1,,yes,-50\n", id="flag column"),
        pytest.param("order_id,sku,name,amount\n1,shoe,,50\n1,,Gift card,-50\n", id="item without a name"),
        pytest.param("order_id,sku,note,amount\n1,,Voucher,-50\n1,shoe,,50\n", id="note"),
        pytest.param("order_id,sku,gift_card,amount\n1,shoe,,50\n1,,yes,-50\n", id="flag of the line alone"),
        pytest.param("order_id,sku,coupon_code,amount\n1,shoe,,50\n1,,WELCOME,-50\n", id="code column"),
        pytest.param(REFUNDS + "1,shoe,,50,\n1,,Gift card,100,100\n", id="refunded beside no name"),
        pytest.param(REFUNDS + "1,shoe,Shoe,50,\n1,,Gift card,100,100\n", id="refunded gift card"),
        pytest.param(REFUNDS + "1,shoe,,50,\n1,,,25,25\n", id="refunded line without a name"),
        pytest.param(
            "order_id,sku,name,status\n1,shoe,Shoe,paid\n1,,Gift card,refunded\n", id="void gift card"
        ),
    ],
)
def test_other_line_leaves_the_purchase(tmp_path, text):
    assert list_items(tmp_path, text) == ["shoe"]


@pytest.mark.parametrize(
    "text",
    [
        pytest.param(AMOUNTS + "1,,,1,-50.00\n", id="negative amount"),
        pytest.param(AMOUNTS + "1,,Refund to gift card,1,-50.00\n", id="refund by name"),
        pytest.param(AMOUNTS + "1,REFUND,,1,-50.00\n", id="refund by SKU"),
        pytest.param(AMOUNTS + "1,shoe,Shoe,-1,-50.00\n", id="return"),
        pytest.param("order_id,sku,tender,amount\n1,shoe,gift card,50\n1,,gift card,-50\n", id="same tender"),
        pytest.param(
            "order_id,sku,tender,event,amount\n1,shoe,Visa,sale,50\n1,,gift card,refund,-50\n", id="event"
        ),
        pytest.param("order_id,sku,refund_to,amount\n1,shoe,,50\n1,,gift card,-50\n", id="refund's column"),
        pytest.param("order_id,sku,reason,amount\n1,shoe,,50\n1,,Wrong coupon,-50\n", id="reason"),
        pytest.param("order_id,sku,name,amount\n1,shoe,,50\n1,,Refund to gift card,-50\n", id="only name"),
        pytest.param("order_id,sku,discount,amount\n1,shoe,,50\n1,,0.00,-50\n", id="amount of a discount"),
        pytest.param(REFUNDS + "1,shoe,Shoe,50,\n1,,Total,55,55\n", id="row of the order"),
        pytest.param(REFUNDS + "1,,Gift card,75,75\n1,shoe,Shoe,,\n", id="total in the first line"),
        pytest.param("order_id,sku,name,status\n1,,Gift card,refunded\n1,shoe,Shoe,\n", id="order's status"),
    ],
)
def test_refund_of_the_order_voids_the_purchase(tmp_path, text):
    assert list_items(tmp_path, text) == []


@pytest.mark.parametrize("name", ["tender", "payment_method"])
def test_gift_card_as_the_only_tender_of_an_order_is_ambiguous(tmp_path, name):
    text = f"order_id,sku,{name},amount\n1,shoe,,50\n1,,gift card,-50\n"
    with pytest.raises(TableError, match=f"line 3: 'gift card' in the column '{name}' may be a payment or a"):
        list_items(tmp_path, text)
    assert list_items(tmp_path, text, columns={"ignore": name}) == []
    assert list_items(tmp_path, text.replace("1,,", "1,GC,")) == ["shoe"]


def test_column_that_describes_a_gift_card_is_not_reported_as_ignored(tmp_path):
    warnings = []
    list_items(tmp_path, AMOUNTS + "1,,Gift card,1,-50.00\n", report_warning=warnings.append)
    assert not any("'name'" in each for each in warnings)


def test_word_for_no_refunded_quantity_leaves_the_purchase(tmp_path):
    text = "order_id,sku,quantity,qty_refunded\n1,shoe,1,no\n1,hat,1,1\n1,cap,1,0.0\n"
    assert list_items(tmp_path, text) == ["shoe", "cap"]
