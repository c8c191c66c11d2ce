import math
from zoneinfo import ZoneInfo

import pytest
from hypothesis import given, settings, strategies

from fixtures.seeds import get_seed_count
from splitrank.tables.delimited import TableError
from splitrank.tables.orders import OrderOptions, read_purchases, read_revenues
from splitrank.tables.related_items import read_related_items

START_TIME = 1_800_000_000  # 2027-01-15 08:00 UTC
SHOPIFY_HEADER = "Name,Customer ID,Financial Status,Cancelled at,Total,Refunded Amount,Lineitem sku\n"
SHOPIFY_ROWS = [
    *("#1,5,partially_refunded,,30.00,10.00,a\n", "#1,,,,,,b\n"),
    *("#2,6,refunded,,9.00,9.00,c\n", "#2,6,,,,,d\n"),
    *("#3,7,paid,2027-01-20,9.00,0.00,e\n", "#3,7,,,,,f\n"),
    *("#4,,paid,,9.00,0.00,g\n", "#4,,,,,,h\n"),
]


def read_text(read_file, directory, text, *arguments, **options):
    (path := directory / "file.csv").write_text(text)
    return read_file(path, *arguments, OrderOptions(**options))


def sum_orders(directory, text, **options):
    return read_text(read_revenues, directory, text, START_TIME, math.inf, **options).by_device


def test_fees_returns_and_cancelled_orders_are_not_purchases(tmp_path):
    text = (
        "Email,SKU,Status,Quantity\nAda@x.test,a,paid,1\nada@x.test,b,wc-completed,2\nada@x.test,,paid,1\n"
        "ada@x.test,c,wc-cancelled,1\nada@x.test,d,paid,-1\nada@x.test,e,returned,1\nada@x.test,f,Storniert,1\n"
    )
    assert [*read_text(read_purchases, tmp_path, text)] == [
        ("user ada@x.test", "a"),
        ("user ada@x.test", "b"),
    ]


def test_guests_are_grouped_by_order_and_other_events_are_skipped(tmp_path):
    text = "May\nID;Order number;Customer ID;SKU;event\n1;7;0;a;\n2;8;0; b;\n\n3;9;5;a;Purchase\n4;9;5;c;tap"
    assert [*read_text(read_purchases, tmp_path, text)] == [
        ("order 7", "a"),
        ("order 8", "b"),
        ("user 5", "a"),
    ]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("user_id,item_id,event\n1,a,Kauf\n", "none of the 1 rows"),
        ("order,sku,qty\n1,a,#DIV/0!\n", "line 2: quantity"),
        ("sku,quantity\na,1\n", "user_id or order_id"),
    ],
)
def test_history_without_a_purchase_or_a_buyer_is_refused(tmp_path, text, cause):
    with pytest.raises(TableError, match=cause):
        read_text(read_purchases, tmp_path, text)


@settings(max_examples=get_seed_count(20))
@given(rows=strategies.permutations(SHOPIFY_ROWS))
def test_one_row_gives_its_order_a_status_and_a_buyer_in_any_row_order(tmp_path_factory, rows):
    directory, text = tmp_path_factory.mktemp("orders"), SHOPIFY_HEADER + "".join(rows)
    expected = [("order #4", "g"), ("order #4", "h"), ("user 5", "a"), ("user 5", "b")]
    assert sorted(read_text(read_purchases, directory, text)) == expected
    assert sum_orders(directory, text) == {"5": 20}


@pytest.mark.parametrize(
    "text",
    [
        "device,revenue\n1,1200.50\n2,4\n2,6\n,9\n3,\n",
        "Orders\n\nDate;Total;Customer ID\n16.01.2027;1.200,50 €;1\n17.01.2027;10,00 €;2.0\n14.01.2027;5;3\n",
        "customer_id,total,status\n1,1200.5,completed\n2,10,failed\n2,10,processing\n3,7,Cancelled\n",
        "customer_id,total,stage\n1,1200.5,paid\n2,10,paid\n3,7,canceled\n",
        "device,total,state\n1,1200.5,shipped\n2,10,new\n3,7,failed\n",
        "device,total,status,payment_state\n1,1200.5,complete,paid\n2,10,new,\n3,7,complete,refunded\n",
        "device,total,Payment Status,Fulfillment Status\n1,1200.5,Paid,partial\n2,10,,\n3,7,Paid,Canceled\n",
        "device,total,is_cancelled,test\n1,1200.5,false,no\n2,10,0,\n3,7,TRUE,no\n4,7,false,yes\n",
        "device,total,cancelled_at\n1,1200.5,NaT\n2,10,\n3,7,2027-02-01\n",
        "device,amount,Amount Refunded\n1,1200.5,0\n2,30,20\n",
        "device,total,date\n1,1200.5,2027-02-01\n2,10,2027-02-01\n3,7,2027-01-15 09:00 JST+9\n",
        "customer_id,total\n1,1200.5\n2,10\n0,7\nGuest,8\n",
        "customer_id,total,date_created\n1,1200.5,2027-02-01\n2,10,2027-02-01\n2,7,2025-02-01\n",
        "device,revenue,time\n1,1200.5,1800000000000\n2,10,1800000001000\n3,7,1799999999000\n",
        "device,revenue,date\n1,1200.5,46403\n2,10,46402.5\n3,7,46402.25\n",
        "device,revenue,date\n1,1200.5,2027-02-01\n2,10,Jan 15 2027 7:00 GMT-0200\n"
        "3,7,Jan 15 2027 9:00 GMT+0900\n",
    ],
)
def test_order_files_give_the_same_revenues(tmp_path, text):
    assert sum_orders(tmp_path, text) == {"1": 1200.5, "2": 10}


@pytest.mark.parametrize(
    ("text", "cause", "options"),
    [
        ("device,revenue,status\n1,2,gift\n", "line 2.*--valid-status", {"valid_statuses": ["Gift"]}),
        ("device,revenue,status\n1,2,paid\n2,2,closed\n", "--void-status", {"void_statuses": ["closed"]}),
        (
            "device,revenue,placed\n1,2,2027-02-01\n2,2,2020-01-01\n",
            "'placed'",
            {"columns": {"timestamp": "placed"}},
        ),
        (
            "device,revenue,paid\n1,2,1800000001\n2,2,1500000000\n",
            "'paid'",
            {"columns": {"timestamp": "paid"}},
        ),
        ("device,revenue,refunds\n1,5,3\n", "'refunds'", {"columns": {"refund": "refunds"}}),
        ("device,revenue,cancel\n1,2,\n2,2,x\n", "'cancel'", {"columns": {"cancelled_at": "cancel"}}),
        ("device,revenue,birthday\n1,2,1990-02-01\n", "'birthday'", {"columns": {"timestamp": ""}}),
        (
            "device,revenue,date\n1,2,2027-01-15 00:30 PST\n",
            "PST",
            {"time_zone": ZoneInfo("America/Los_Angeles")},
        ),
    ],
)
def test_an_option_resolves_what_the_reader_does_not_guess(tmp_path, text, cause, options):
    with pytest.raises(TableError, match=cause):
        sum_orders(tmp_path, text)
    assert sum_orders(tmp_path, text, **options) == {"1": 2}


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("device,price\n1,2\n", "--column"),
        ("device,revenue\n", "no order"),
        ("device,revenue\n1,1.200\n", "line 2.*ambiguous"),
        ("device,revenue\n1.2E+11,1\n", "line 2.*spreadsheet"),
        ("device,revenue\n1,CA$2\n2,$3\n", "one currency"),
        ("device,revenue\n1,2 EUR\n2,$3\n", "one currency"),
        ("device,revenue,currency\n1,2,EUR\n2,3,USD\n", "one currency"),
        ("device,revenue,order_currency\n1,2,USD\n2,300,JPY\n", "one currency"),
        ("device,revenue,paid_in\n1,2,USD\n2,300,jpy\n", "one currency"),
        ("device,revenue,date\n1,2,01/02/2028\n", "day or the month"),
        ("device,revenue,date\n1,2,464\n", "cannot read timestamp"),
        ("device,revenue,order_id\n1,2,a\n1,2,a\n", "line 3.*several rows"),
    ],
)
def test_ambiguous_order_file_is_refused(tmp_path, text, cause):
    with pytest.raises(TableError, match=cause):
        sum_orders(tmp_path, text)


@pytest.mark.parametrize(
    "text", ["item_id;related;score\na;b;9,5%\na;c;80%\nd;;\n", "item_id,related,rank\na,b,\na,c,1\n"]
)
def test_related_items_are_ordered_by_rank_or_score(tmp_path, text):
    assert read_text(read_related_items, tmp_path, text) == {"a": ["c", "b"]}


@pytest.mark.parametrize("score", ["nan", "high"])
def test_related_items_need_a_numeric_score(tmp_path, score):
    with pytest.raises(TableError, match=f"line 2.*'{score}'"):
        read_text(read_related_items, tmp_path, f"item_id,related,score\na,b,{score}\n")
