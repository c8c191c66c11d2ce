"""Every row and every column of an order file or a log is either used or refused."""

import math
from zoneinfo import ZoneInfo

import pytest
from hypothesis import given, settings, strategies

from fixtures.seeds import get_seed_count
from splitrank.tables.delimited import TableError
from splitrank.tables.devices import read_devices
from splitrank.tables.events import EventOptions, read_events
from splitrank.tables.orders import OrderOptions, read_purchases, read_revenues
from splitrank.tables.related_items import read_related_items

START_TIME = 1_800_000_000  # 2027-01-15 08:00 UTC


@pytest.fixture(scope="module")
def write_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("tables") / "file.csv"

    def write_text(text):
        path.write_text(text)
        return path

    return write_text


def sum_orders(path, **options):
    return read_revenues(path, START_TIME, math.inf, OrderOptions(**options)).by_device


@settings(max_examples=get_seed_count(60), derandomize=True)
@given(
    row_count=strategies.integers(1, 1100),
    case=strategies.sampled_from(
        [
            ("state", "complete", "canceled"),
            ("refund_total", "0.00", "500.00"),
            ("cancel_reason", "", "customer"),
            ("return_status", "", "returned"),
            ("refund_status", "", "completed"),
            ("type", "sale", "refund"),
            ("note", "call first", "Cancelled"),
            ("is_refunded", "false", "true"),
            ("deleted_at", "", "2027-02-01"),
            ("review_status", "approved", "Cancelled by staff"),
        ]
    ),
    has_status=strategies.booleans(),
)
def test_void_order_in_any_row_is_excluded_or_names_its_column(write_file, row_count, case, has_status):
    column, usual_value, void_value = case
    header, status = (",status", ",paid") if has_status else ("", "")
    rows = "".join(f"{number},a,x,1,{usual_value}{status}\n" for number in range(1, row_count + 1))
    path = write_file(
        f"order_id,customer_id,sku,total,{column}{header}\n{rows}x,b,y,500,{void_value}{status}\n"
    )
    options = OrderOptions(columns={"timestamp": ""})
    for read_buyers in (
        lambda: set(read_revenues(path, 0, math.inf, options).by_device),
        lambda: {buyer.removeprefix("user ") for buyer, _ in read_purchases(path, OrderOptions())},
    ):
        try:
            outcome = read_buyers()
        except TableError as error:
            outcome = str(error)
        assert outcome == {"a"} or repr(column) in outcome


@pytest.mark.parametrize(
    "text",
    [
        "order_id,device,revenue,refund\n1,a,100,\n1,a,,40\n",
        "order_id,device,revenue,refund\n1,a,100,40\n1,,,40\n",
        "order_id,device,revenue,status\n1,a,100,paid\n1,a,-40,refunded\n1,a,-5,failed\n",
        "event_name,user_id,transaction_id,value\npurchase,a,1,100\nrefund,a,1,40\nrefund,a,older,9\n",
        "event_name,user_id,transaction_id,value\npurchase,a,1,60\npurchase,b,2,7\nrefund,b,2,\n",
        "invoice_no,customer_id,quantity,amount\n1,a,5,100.00\nC3,a,-2,-40.00\n",
        "order_id,parent_id,customer_id,total\n1,0,a,$100\n2,1,0,($40)\n",
        "device,total,date\na,9,2027-01-01\na,-9,2027-01-20\na,100,2027-01-21\na,-40,2027-01-22\n",
        "order_id,device,total,status\n1,a,60,paid\n2,b,7,paid\n2,b,7.00,refunded\n",
        "order_id,device,total,status\n1,a,60,failed\n1,a,60,paid\n2,b,7,pending\n2,b,7,failed\n",
        "order_id,device,total,quantity\n1,a,60,0\n1,a,,2\n",
        "order_id,original_order_id,device,total\n1,,a,60\nR7,900,a,-40\n",
        "order_id,device,status,total\n2,a,paid,60\n3,a,refunded,100\nC3,a,,-100\n",
        "order_id,device,total,refunded_amount\n2,a,90,30\nC2,a,-30,0\n",
        "order_id,device,type,status,amount\n2,a,charge,succeeded,60\n2,a,refund,canceled,60\n",
        "order_id,device,total\n1,a,95\nC9,a,-30\n1,a,-5\n",
        "device,total,cancelled_at\na,30,0001-01-01T00:00:00Z\na,30,1970-01-01 00:00:00\nb,7,1 Feb 2027\n",
        "device,total,cancelled\na,30,not cancelled\na,30,Non\nb,7,Oui\n",
        "device,total,refund\na,60,0\nb,7,7\n",
        "device,total,status,order_status\na,60,active,completed\nb,7,active,cancelled\n",
        "device,total,payment_state,state\na,60,paid,complete\nb,7,paid,canceled\n",
        "device,total,state,returning_customer,return_reason\na,30,OK,yes,\na,30,CA,yes,not returned\n",
        "device,total,date,time\na,60,2027-01-15,09:00\nb,7,2027-01-15,07:00\n",
        "device,total,order_date,ordered_at\na,60,2027-01-15,2027-01-15 09:00\n",
        "device,total,currency\na,$20,USD\na,20,US$\na,$20,\n",
        "id,device,total\n1,a,30\n2,a,30\n",
        "device,total,status,fulfillment_status\na,60,paid,incomplete\nb,7,incomplete,\n",
        'device,total,refund,currency\na,"12,800","12,740",JPY\n',
        "device,order_id,parent_id,total\na,1,,100\na,3,1.0,-40\n",
    ],
)
def test_order_files_give_the_net_revenue(write_file, text):
    assert sum_orders(write_file(text)) == {"a": 60}


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("device,revenue\na,$1\nb,NT$30\n", "one currency"),
        ("device,revenue,event\na,9,purchase\na,9,refund_issued\n", "'refund_issued' in the column 'event'"),
        ("device,id,order_number,parent_id,total\na,501,1001,0,100\na,503,,501,-30\n", "column 'id'"),
        ("device,revenue,refund\na,100,1.0\nb,50,0.0\n", "a flag or an amount"),
        ("device,revenue,fulfillment_status\na,100,Returned to sender\n", "column 'fulfillment_status'"),
        ("device,revenue\na,C$1\nb,S$30\n", "one currency"),
        ("device,revenue,currency\na,1,$\nb,2,CA$\n", "one currency"),
        ("device,revenue,currency\na,1,USD\nb,NT$2,\n", "one currency"),
        ("device,revenue,paid_in\n" + "a,1,\n" * 200 + "a,1,USD\nb,2,JPY\n", "one currency"),
        ("device,revenue,placed\n" + "a,1,\n" * 200 + "b,2,2020-01-01\n", "'placed'"),
        ("device,total,lifecycle_status\na,1,complete\nb,2,closed\n", "'lifecycle_status' is unknown"),
        ("device,total,phase\na,1,paid\nb,2,closed\n", "'phase' is unknown"),
        ("order_id,device,event,total\n1002,a,purchase,50\n900,a,refund,40\n", "'900' in the column"),
        ("device,total,test\na,1,\nb,2,checkout\n", "'test'"),
        ("device,total,return_reason\na,1,\nb,2,not as described\n", "'return_reason'"),
        ("id,customer_id,total\n2,a,100\n2,a,100\n", "'id'"),
        ("customer_id,order_total,sku\na,100,x\na,100,y\n", "'order_total'"),
        ("transaction_id,user_id,value\n1,a,5\n1,b,5\n", "several rows"),
        ("order_id,device,total,status\n1,a,100,paid\n1,a,40,refunded\n", "several rows"),
        ("device,customer_id,total\nmobile,a,5\n", "types of device"),
        ("device,experiment_unit,total\nphone-1,a,5\n", "'experiment_unit'"),
        ("device,total,date,placed\na,1,2027-01-15,2027-01-15 09:00\n", "'placed'"),
        ("device,total,date,timezone\na,1,2027-01-16 09:00,PST\n", "'timezone'"),
    ],
)
def test_column_that_bears_on_the_result_is_refused(write_file, text, cause):
    with pytest.raises(TableError, match=cause):
        sum_orders(write_file(text))


def test_ignored_columns_are_not_refused(write_file):
    path = write_file("device,total,email_status,cancel_token\na,60,failed,x\n")
    with pytest.raises(TableError, match=r"'email_status'.*ignore="):
        sum_orders(path)
    assert sum_orders(path, columns={"ignore": "email_status,cancel_token"}) == {"a": 60}


def test_refund_column_of_zeros_and_ones_needs_an_option(write_file):
    path = write_file("device,total,refund\na,60,0\nb,7,1\n")
    with pytest.raises(TableError, match="'refund' may hold a flag"):
        sum_orders(path)
    assert sum_orders(path, columns={"cancelled_at": "refund"}) == {"a": 60}
    assert sum_orders(path, columns={"refund": "refund"}) == {"a": 60, "b": 6}


def test_time_zone_does_not_shift_a_utc_column(write_file):
    path = write_file("device,total,date_created_gmt\na,60,2027-01-15 09:00\nb,7,2027-01-15 07:00\n")
    assert sum_orders(path, time_zone=ZoneInfo("America/Los_Angeles")) == {"a": 60}
    assert not any("zone" in each for each in read_revenues(path, 0, math.inf, OrderOptions()).warnings)


@pytest.mark.parametrize(
    "text",
    [
        "user_id,order_id,sku,qty,status\na,1,x,1,paid\na,2,x,1,refunded\na,2,x,-1,refunded\n",
        "user_id,order_id,sku,total\na,1,x,10\na,1,x,-2\na,1,y,5\na,1,y,-5\n",
        "user_id,sku,quantity\na,x,5\na,x,-2\na,y,1\na,y,-1\n",
        "user_id,order_id,sku,status\na,1,x,paid\na,1,y,paid\na,1,y,returned\n",
        "user_id,order_id,sku,event\na,1,x,purchase\na,2,y,purchase\na,2,,refund\n",
        "user_id,order_id,sku,total,refund\na,1,x,9,2\na,2,y,9,9.00\na,2,z,,\n",
        "user_id,order_id,sku,amount\na,1,x,5\na,2,y,10\na,2,z,20\na,2,,-25\na,2,,-5\n",
        "user_id,order_id,sku,amount\na,1,x,90\na,1,,5\na,1,,-5\n",
        'user_id,order_id,sku,amount\na,1,x,5\na,2,y,"1,200"\na,2,,"-1,200"\n',
        "user_id,order_id,sku,event,amount,refund\na,1,x,sale,9,\na,1,y,sale,10,\na,1,y,refund,,10\n",
        "user_id,sku,event\na,x,purchase\na,y,purchase\na,y,item_returned\n",
        "user_id,order_id,sku,total,refund\na,1,x,9,\na,2,y,30.0000,30.00\na,3,z,9.5,9.5000\n",
        "user_id,order_id,sku,amount\na,1,x,49.9\na,1,,19.95\na,1,,-6.985\n",
        "user_id,order_id,sku,qty,amount\na,1,x,1,10\na,1,y,1,20\na,1,coupon,1,-3\na,2,y,-1,-20\n",
        "user_id,order_id,sku,event_name\na,1,x,purchase\na,1,y,purchase\na,R-1,y,return\n",
        "user_id,order_id,sku,total\na,1,x,5\na,2,y,30\na,2,z,30\na,2,,-30\na,2,,-4\n",
        "user_id,sku,event\na,x,purchase\na,x,view_return_policy\n",
        "user_id,order_id,sku,amount\na,1,x,5\na,2,y,Free\na,2,z,20\na,2,,-20\n",
        "user_id,order_id,sku,event_name\na,7,x,refund\na,8,x,purchase\n",
    ],
)
def test_returned_item_is_no_purchase(write_file, text):
    assert [*read_purchases(write_file(text), OrderOptions())] == [("user a", "x")]


def test_arm_of_another_experiment_is_ignored(write_file):
    path = write_file("device,arm\na,other/test\na,checkout/control\nb,other/test\n")
    assert read_devices(path, OrderOptions(), "checkout") == {"a": "control", "b": ""}


@pytest.mark.parametrize(
    ("columns", "cells"),
    [
        ("timestamp", ["1800000000", "0", "1800009000"]),
        ("timestamp", ["1800000000", "1800000001000", "1800009000"]),
        ("date", ["20270115", "20270115", "20270116"]),
        ("date,time", ["2027-01-15,09:00", "2027-01-15,09:01", "2027-01-15,11:00"]),
    ],
)
def test_event_log_keeps_its_times(write_file, columns, cells):
    path = write_file(f"user_id,item_id,{columns}\n" + "".join(f"a,x,{each}\n" for each in cells))
    assert read_events(path, EventOptions()).sessions.tolist() == [0, 0, 1]


def test_event_log_with_an_unrecognized_time_column_is_refused(write_file):
    path = write_file(
        "user_id,item_id,ip,occurred_at\n" + "a,x,10.1.12.3,\n" * 200 + "a,y,,2027-01-15T09:00\n"
    )
    with pytest.raises(TableError, match="'occurred_at'"):
        read_events(path, EventOptions())


@pytest.mark.parametrize(
    "text", ['item_id,related,weight\na,b,950\na,c,"1,200"\n', "item_id;related;weight\na;b;950\na;c;1.200\n"]
)
def test_score_may_have_a_thousands_separator(write_file, text):
    assert read_related_items(write_file(text), OrderOptions()) == {"a": ["c", "b"]}


@pytest.mark.parametrize(
    ("column", "sale_value", "other_value"),
    [
        ("action", "purchase", "add_to_cart"),
        ("behavior_type", "buy", "pv"),
        ("is_fraud", "0", "1"),
        ("payment_failed", "no", "yes"),
        ("is_draft", "false", "true"),
        ("success", "true", "false"),
    ],
)
def test_column_that_shows_a_row_to_be_no_sale_is_refused(write_file, column, sale_value, other_value):
    text = f"customer_id,sku,total,{column}\na,x,10,{sale_value}\n"
    assert sum_orders(write_file(text)) == {"a": 10}
    path = write_file(f"{text}b,y,20,{other_value}\n")
    with pytest.raises(TableError, match=repr(column)):
        sum_orders(path)
    with pytest.raises(TableError, match=repr(column)):
        read_purchases(path, OrderOptions())
    assert sum_orders(path, columns={"ignore": column}) == {"a": 10, "b": 20}


@pytest.mark.parametrize(
    ("columns", "first_cells", "second_cells"),
    [
        ("interaction", "impression", "click"),
        ("event_action", "view_item_list", "view_item"),
        ("is_click", "0", "1"),
        ("event,clicked", "impression,0", "impression,1"),
        ("event,dwell_seconds", "impression,5", "tap,"),
        ("session_key", "1", "2"),
    ],
)
def test_event_log_refuses_an_unused_column_that_changes_its_events(
    write_file, columns, first_cells, second_cells
):
    path, column = (
        write_file(f"user_id,item_id,{columns}\nu,x,{first_cells}\nu,y,{second_cells}\n"),
        columns.split(",")[-1],
    )
    with pytest.raises(TableError, match=repr(column)):
        read_events(path, EventOptions())
    assert len(read_events(path, EventOptions(columns={"ignore": column})).kinds) == 2


def test_device_file_may_name_the_experiment_in_its_own_column(write_file):
    path = write_file("device,experiment,arm\na,checkout,test\na,other,control\nb,other,control\nc,,\n")
    assert read_devices(path, OrderOptions(), "checkout") == {"a": "test", "b": "", "c": ""}
    with pytest.raises(TableError, match="'experiment' never names 'holdout'"):
        read_devices(path, OrderOptions(), "holdout")


def test_columns_that_change_nothing_are_not_refused(write_file):
    path = write_file("device,experiment_id,arm\na,4711,test\nb,4711,control\nc,,\n")
    assert read_devices(path, OrderOptions(), "checkout") == {"a": "test", "b": "control", "c": ""}
    assert sum_orders(write_file("device,total,ad_event\na,1,click\na,2,view\n")) == {"a": 3}
    path = write_file("user_id,item_id,attribution_type,checkout_session_id\nu,x,click,\nu,y,view,cs_1\n")
    assert len(read_events(path, EventOptions()).kinds) == 2


@pytest.mark.parametrize("name", ["new-banner", "New Banner"])
def test_arms_of_another_experiment_are_refused(write_file, name):
    path = write_file(f"device,experiment,arm\na,{name},test\nb,{name},control\n")
    with pytest.raises(TableError, match="never names 'checkout'"):
        read_devices(path, OrderOptions(), "checkout", ["new-banner"])
    assert read_devices(path, OrderOptions(), "new-banner", ["checkout"]) == {"a": "test", "b": "control"}


@pytest.mark.parametrize(
    ("column", "valid", "void"),
    [("status", "delivered", "returned"), ("delivery_status", "delivered", "returned"), ("cancelled", 0, 1)],
)
def test_void_item_leaves_the_items_with_their_own_status(write_file, column, valid, void):
    text = f"order_id,user_id,sku,total,{column}\n1,a,x,70,{{}}\n1,a,y,30,{void}\n2,b,z,5,{valid}\n"
    path = write_file(text.format(valid))
    assert [item_id for _, item_id in read_purchases(path, OrderOptions())] == ["x", "z"]
    with pytest.raises(TableError, match="revenue in several rows"):
        sum_orders(path)
    assert sum_orders(write_file(text.format(""))) == {"b": 5}


def test_status_of_an_order_voids_items_with_another_kind_of_status(write_file):
    text = "order_id,user_id,sku,status,delivery_status\n1,a,x,cancelled,open\n1,a,y,,open\n2,b,z,paid,open\n"
    assert [item_id for _, item_id in read_purchases(write_file(text), OrderOptions())] == ["z"]


@pytest.mark.parametrize("item_count", [2, 3, 5])
def test_refund_that_each_item_repeats_counts_once(write_file, item_count):
    rows = "".join(f"1,a,x{index},{'' if index else 100},50\n" for index in range(item_count))
    path = write_file("order_id,user_id,sku,total,total_refunded\n" + rows)
    assert sum_orders(path) == {"a": 50}
    assert len([*read_purchases(path, OrderOptions())]) == item_count
    if item_count > 2:
        with pytest.raises(TableError, match="'refund_amount' may repeat"):
            sum_orders(write_file("order_id,user_id,sku,total,refund_amount\n" + rows))


def test_device_without_an_experiment_unit_is_its_own(write_file):
    path = write_file("user_id,device_id,experiment_unit,total\nu,a,unit,1\nu,b,unit,2\nv,c,,4\n,,,8\n")
    assert sum_orders(path) == {"unit": 3, "c": 4}
    assert read_devices(path, OrderOptions()).keys() == {"unit", "c"}


@pytest.mark.parametrize(
    ("columns", "rows", "expected"),
    [
        ("total_refunded,status", "1,a,100,10,partially_refunded\n1,a,,10,refunded", {"a": 90}),
        ("experiment_unit,status", "1,a,100,u,paid\n1,a,,,cancelled\n2,a,5,,paid", {"a": 5}),
        ("experiment_unit", "1,a,100,\n1,a,,u\n,a,1,u\n,a,5,", {"u": 101, "a": 5}),
    ],
)
def test_rows_of_one_order_are_read_together(write_file, columns, rows, expected):
    assert sum_orders(write_file(f"order_id,device_id,total,{columns}\n{rows}\n")) == expected


@pytest.mark.parametrize(
    ("column", "rows"),
    [
        ("total_refunded", "1,a,x,100,105\n1,a,y,,105"),
        ("total_refunded", "1,a,x,100,105\n1,a,y,,"),
        ("cancelled_at", "1,a,x,100,2027-01-16\n1,a,y,,NaT"),
        ("cancelled_at", "1,a,x,100,2027-01-16\n1,a,y,,0000-00-00"),
        ("test", "1,a,x,100,true\n1,a,y,,false"),
        ("is_cancelled", "1,a,,100,1\n1,a,y,,0"),
    ],
)
def test_items_of_a_void_order_are_no_purchases(write_file, column, rows):
    path = write_file(f"order_id,user_id,sku,total,{column}\n{rows}\n2,b,z,5,\n")
    assert [item_id for _, item_id in read_purchases(path, OrderOptions())] == ["z"]


@pytest.mark.parametrize("column", ["status", "delivery_status"])
@pytest.mark.parametrize("statuses", [("delivered", "returned"), ("returned", "delivered")])
def test_partly_returned_order_without_a_refund_is_refused(write_file, column, statuses):
    text = "order_id,device,sku,total,{},refund\n1,a,x,100,{},\n1,a,y,,{},\n".format(column, *statuses)
    with pytest.raises(TableError, match="only some items of order '1'"):
        sum_orders(write_file(text))
    if statuses[0] == "delivered":
        assert sum_orders(write_file(text.replace("delivered,", "delivered,30"))) == {"a": 70}


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("2,a,x,-1,-50\n2,a,z,1,12\n", 12),
        ("2,a,z,1,80\n2,a,x,-1,-50\n", 80),
        ("2,a,x,-1,-50\n2,a,x,1,12\n", 12),
        ("2,a,z,1,12\n2,a,discount,1,-20\n", 50),
        ("2,a,z,1,12\n2,a,z,-1,-17\n", 50),
        (",a,y,1,30\n2,a,y,-1,-30\n2,a,z,1,12\n", 62),
        ("1,a,y,1,\n2,a,y,-1,-30\n2,a,z,1,12\n", 32),
    ],
)
def test_exchange_refunds_the_earlier_order_of_its_item(write_file, rows, expected):
    path = write_file(f"order_id,customer_id,item_id,quantity,revenue\n1,a,x,1,50\n{rows}")
    assert sum_orders(path) == {"a": expected}


@pytest.mark.parametrize(
    "placeholder", ["undefined", "Unknown", "-1", "-1.0", "00000000-0000-0000-0000-000000000000"]
)
def test_placeholder_session_joins_no_events(write_file, placeholder):
    path = write_file(f"session_id,item_id\n0,a\n{placeholder},x\n0,b\n{placeholder},y\n")
    sessions = read_events(path, EventOptions()).sessions.tolist()
    assert len(sessions) == 2 and sessions[0] == sessions[1]


def test_refund_of_an_item_without_an_amount_reduces_its_own_order(write_file):
    before, during = START_TIME - 100, START_TIME + 100
    rows = f"1,a,x,1,100,{before}\n1,a,y,1,,{before}\n2,a,y,1,30,{during}\n1,a,y,-1,-30,{during}\n"
    path = write_file(f"order_id,customer_id,item_id,quantity,revenue,timestamp\n{rows}")
    assert sum_orders(path) == {"a": 30}


def list_purchased_items(path, **options):
    return [item_id for _, item_id in read_purchases(path, OrderOptions(**options))]


@pytest.mark.parametrize(
    "text",
    [
        "Order number,SKU,Qty,Quantity refunded,Payment status\n"
        "1,hat,1,1,Partially refunded\n1,cap,2,1,Partially refunded\n",
        "order_id,sku,qty,qty_refunded,total,refunded_amount\n1,hat,2,2.0000,90,20\n1,cap,1,0.0000,90,20\n",
        "order_id,sku,qty,returned_quantity\n1,hat,1,-1\n1,cap,2,1\n1,cap,-1,\n",
    ],
    ids=["status", "amount", "repeated by a return"],
)
def test_item_whose_whole_quantity_was_refunded_is_no_purchase(write_file, text):
    assert list_purchased_items(write_file(text)) == ["cap"]


@pytest.mark.parametrize(
    ("numbers", "options", "expected"),
    [
        ((1, 2, 1), {}, ["hat", "cap", "cap"]),
        ((501, 502, 503), {}, ["hat", "cap", "cap"]),
        ((501, 502, 502), {}, ["501", "502", "502"]),
        ((1, 2, 1), {"columns": {"item_id": "Item No"}}, ["1", "2", "1"]),
    ],
)
def test_sku_outranks_an_item_number_that_counts_lines(write_file, numbers, options, expected):
    path = write_file("order_id,Item No,SKU\n7,{},hat\n7,{},cap\n8,{},cap\n".format(*numbers))
    assert list_purchased_items(path, **options) == expected


@pytest.mark.parametrize(("other_id", "expected"), [("0002", ["cap"]), ("1", ["hat"])])
def test_parent_without_leading_zeros_names_its_order(write_file, other_id, expected):
    path = write_file(f"order_id,parent_id,sku,total\n0001,,hat,50\n{other_id},,cap,50\n0003,1,,-50\n")
    assert list_purchased_items(path) == expected


@pytest.mark.parametrize(
    ("name", "expected"),
    [("item_id", False), ("Product ID", False), ("SKU", True), ("Artikelnummer", True), ("variant_id", True)],
)
def test_name_of_the_item_column_tells_whether_it_has_skus(write_file, name, expected):
    path = write_file(f"order_id,{name}\n1,101\n")
    assert read_purchases(path, OrderOptions(columns={"item_id": name})).names_skus is expected


def test_refunded_quantity_without_the_ordered_one_voids_no_purchase(write_file):
    path = write_file("order_id,sku,qty_ordered,qty_refunded\n1,hat,3,1\n1,cap,1,0\n")
    with pytest.raises(TableError, match="'qty_refunded' may hold"):
        list_purchased_items(path)
    assert list_purchased_items(path, columns={"quantity": "qty_ordered"}) == ["hat", "cap"]


def test_shopify_terminal_is_no_device(write_file):
    content = "Name,Financial Status,Total,Location,Device ID,{}\n#1,paid,5,,,a\n#2,paid,7,Shop,3,b\n"
    for name in ("customer_id", "experiment_unit"):
        assert sum_orders(write_file(content.format(name))) == {"a": 5, "b": 7}
    assert sum_orders(write_file(content.replace("paid,7,Shop,3,b", "paid,7,Shop,3,").format(name))) == {
        "a": 5
    }
    with pytest.raises(TableError, match="point-of-sale terminal"):
        sum_orders(write_file(content.format("Email")))
    assert sum_orders(write_file(content.format("Email")), columns={"device": "Device ID"}) == {"3": 7}
