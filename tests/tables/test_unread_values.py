"""Each reader names the columns and the rows that it does not use."""

import math

import pytest

from splitrank.tables.delimited import TableError
from splitrank.tables.devices import read_devices
from splitrank.tables.events import VIEW_EVENTS, EventOptions, read_views
from splitrank.tables.orders import OrderOptions, read_purchases, read_revenues
from splitrank.tables.related_items import read_related_items


def read_all_revenues(path, options):
    return read_revenues(path, 0, math.inf, options)


def list_warnings(directory, read_file, text, **options):
    (path := directory / "file.csv").write_text(text)
    warnings = []
    options_type = EventOptions if read_file is read_views else OrderOptions
    read_file(path, options_type(report_warning=warnings.append, **options))
    return [each.removeprefix(f"{path}: ") for each in warnings]


@pytest.mark.parametrize(
    ("read_file", "header", "row"),
    [
        (read_purchases, "user_id,item_id,status,order_status", "1,a,paid,paid"),
        (read_all_revenues, "experiment_unit,device_id,revenue,date,time", "1,2,5,2027-01-01,10:00"),
        (read_views, "session_id,item_id,date,time", "1,a,2027-01-01,10:00"),
        (read_related_items, "item_id,related_item_id", "a,b"),
        (read_devices, "device,arm,experiment", "1,test,checkout"),
    ],
)
def test_unread_column_with_a_value_is_named(tmp_path, read_file, header, row):
    text = f"{header},region,empty\n{row},DE,\n"
    assert list_warnings(tmp_path, read_file, text) == ["ignored the columns 'region'; see --column."]
    assert list_warnings(tmp_path, read_file, text, columns={"ignore": "region"}) == []


def test_skipped_rows_are_counted(tmp_path):
    text = "user_id,item_id,status\n1,a,paid\n1,,paid\n2,b,cancelled\n"
    assert list_warnings(tmp_path, read_purchases, text) == [
        "ignored 1 rows that are cancelled, failed or refunded.",
        "ignored 1 rows that have no item_id.",
    ]
    text = "session_id,item_id,event\n1,a,view\n,b,view\n1,,view\n1,c,cart\n1,c,purchase\n"
    assert list_warnings(tmp_path, read_views, text, tap_events=VIEW_EVENTS) == [
        "ignored 2 rows that are other events.",
        "ignored 1 rows that have no session.",
        "ignored 1 rows that have no item_id.",
    ]


@pytest.mark.parametrize("name", ["variant", "Variant Name", "variation", "experiment_variant", "treatment"])
def test_variant_column_names_the_arm(tmp_path, name):
    (path := tmp_path / "devices.csv").write_text(f"device,{name}\na,control\nb,Test\nc,\n")
    assert read_devices(path, OrderOptions(), "checkout") == {"a": "control", "b": "test", "c": ""}


@pytest.mark.parametrize("value", ["Control", "one-page", "checkout/one-page"])
def test_unrecognized_column_with_the_name_of_an_arm_is_refused(tmp_path, value):
    (path := tmp_path / "devices.csv").write_text(f"device,cell\na,{value}\nb,\n")
    with pytest.raises(TableError, match=r"'cell' may hold .* --column arm=NAME"):
        read_devices(path, OrderOptions(), "checkout", arm_names=["one-page"])
    options = OrderOptions(columns={"ignore": "cell"})
    assert read_devices(path, options, "checkout", arm_names=["one-page"]) == {"a": "", "b": ""}
