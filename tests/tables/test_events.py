import gzip

import pytest

from splitrank.catalog.item import CatalogItem
from splitrank.errors import SplitRankError
from splitrank.evaluation.event_log import read_event_log
from splitrank.tables.events import EventOptions

HEADER = "user_id,session_id,timestamp,item_id,event,dwell_ms\n"
ITEM_IDS = ["A", "B", "007"]


def read_text(tmp_path, text, **options):
    path = tmp_path / "events.csv.gz"
    path.write_bytes(gzip.compress(text.encode()))
    return read_event_log(path, list(map(CatalogItem, ITEM_IDS)), EventOptions(**options))


def read_timestamps(tmp_path, timestamps, **options):
    rows = (
        f',1,"{timestamp}",{item_id},tap,\n' for timestamp, item_id in zip(timestamps, ITEM_IDS, strict=True)
    )
    return read_text(tmp_path, HEADER + "".join(rows), **options).item_indexes.tolist()


def test_taps_are_ordered_by_time_then_row_and_other_rows_are_counted(tmp_path):
    rows = ",s,20,A,tap,\n,t,10,B,Tap ,\n,t,10,007.0,click,\n,t,,A,tap,\n"
    rows += ",s,5,A,impression,\n,NULL,5,A,tap,\n,s,5,7,tap,"
    log = read_text(tmp_path, HEADER + rows)
    assert log.item_indexes.tolist() == [1, 2, 0, 0]
    assert (log.session_indexes == log.session_indexes[0]).tolist() == [True, True, True, False]
    assert log.ignored_counts == {"no_session_id": 1, "item_not_in_catalog": 1}


def test_impressions_keep_their_dwell_and_their_order_among_the_taps(tmp_path):
    activity = read_text(tmp_path, HEADER + ",s,2,A,tap,x\n,s,1,A,Impression,1500.0\n,s,3,B,skip,\n").activity
    assert activity[["dwell_ms", "is_tap", "event_count"]].tolist() == [(1500, 0, 0), (0, 1, 0), (0, 0, 1)]
    text = "session;item;event;dwell_ms\ns;A;dwell;1.500\ns;A;tap;\n"
    assert read_text(tmp_path, text).activity["dwell_ms"][0] == 1500
    with pytest.raises(SplitRankError, match="line 2: dwell_ms"):
        read_text(tmp_path, HEADER + ",s,1,A,impression,-5\n")


@pytest.mark.parametrize("timestamp", ["2026-01-01", "1767225600", "1767225600000", "1767225600000000"])
def test_times_are_in_seconds_whatever_their_unit(tmp_path, timestamp):
    assert read_text(tmp_path, HEADER + f",s,{timestamp},A,tap,").activity["time"] == pytest.approx(
        [1767225600]
    )


def test_a_buyer_is_the_user_or_else_the_session_or_else_the_row(tmp_path):
    rows = "u,s,1,A,tap,\nu,,2,A,Purchase,\n,t,3,A,paid,\n,t,4,B,paid,\n,,5,A,order,\n,,6,B,order,\n"
    log = read_text(tmp_path, HEADER + rows, purchase_events=["paid"])
    users = log.user_indexes.tolist()
    assert log.is_purchase.tolist() == [False] + [True] * 5
    assert [users.index(user) for user in users] == [0, 0, 2, 2, 4, 5]


@pytest.mark.parametrize(
    "text",
    [
        "user_pseudo_id,ga_session_id,item_id\n1.1,7,A\n2.2,7,A\n1.1,7,B\n",
        "user_id,user_pseudo_id,ga_session_id,item_id\n,1.1,7,A\n,2.2,7,A\nada,1.1,7,B\n",
        "user_id,session_id,item_id\n,7,A\n,8,A\nada,7,B\n",
        "distinct_id,session_id,item_id\n1,7,A\n2,7,A\n1,7,B\n",
        "visitor_id,item_id\nada,A\nbob,A\nada,B\n",
    ],
)
def test_a_session_belongs_to_one_visitor_and_survives_a_sign_in(tmp_path, text):
    first, second, third = read_text(tmp_path, text).session_indexes
    assert first == third != second


def test_without_a_session_column_half_an_hour_ends_a_session(tmp_path):
    text = "user_id,item_id,time\nu,A,2026-01-01 10:00\nu,B,2026-01-01 10:29\nu,A,2026-01-01 11:00\n"
    first, second, third = read_text(tmp_path, text).session_indexes
    assert first == second != third


def test_spreadsheet_export_with_other_names_and_no_event_column(tmp_path):
    log = read_text(
        tmp_path,
        "\ufeffClicks in May\r\n\r\nVisit;Product ID\r\n1; B \r\n;\r\n1;A\r\n",
        columns={"session_id": "Visit"},
    )
    assert log.item_indexes.tolist() == [1, 0]


@pytest.mark.parametrize(
    "timestamps",
    [
        ("1000", "999.5", "99"),
        ("2026-03-01T10:00:00Z", "2026-03-01T11:30:00+02:00", "2026-03-01 09:00"),
        ("2026-03-01 10:00:00 UTC", "2026-03-01 9:00:00 UTC", "2026-02-28 11:00:00 UTC"),
        ("1/2/2026", "13/1/2026", "2/1/2026"),
        ("2/1/2026 1:00 PM", "2/1/2026 11:00 AM", "1/13/2026 11:00 PM"),
        ("01.03.2026", "02.02.2026", "03.01.2026"),
        ("2026/3/1", "2026/2/2", "2026/1/3"),
        ("2026-03-01 04:00Z", "Sun Mar 01 2026 12:00:00 GMT+0900 (Japan Standard Time)", "2026-03-01 02:00Z"),
        ("1 Mar 2026", "Feb 2, 2026", "03-Jan-2026"),
    ],
)
def test_timestamp_forms_are_ordered_by_their_meaning(tmp_path, timestamps):
    assert read_timestamps(tmp_path, timestamps) == [2, 1, 0]


def test_ambiguous_dates_need_a_format(tmp_path):
    timestamps = ("01/03/2026", "02/02/2026", "03/01/2026")
    with pytest.raises(SplitRankError, match=r"line 2: .*day or the month first; pass --timestamp-format"):
        read_timestamps(tmp_path, timestamps)
    assert read_timestamps(tmp_path, timestamps, timestamp_format="%m/%d/%Y") == [0, 1, 2]


@pytest.mark.parametrize(
    "timestamp", ["yesterday", "10:30", "1.7E+12", "2026-02-30", "17", "May 5", "2026-01-01 10:00 PST"]
)
def test_unreadable_timestamp_names_its_line(tmp_path, timestamp):
    with pytest.raises(SplitRankError, match="line 3: cannot read timestamp"):
        read_timestamps(tmp_path, ("2026-01-01", timestamp, "2026-01-02"))


def test_unknown_event_value_needs_an_option(tmp_path):
    text = HEADER + ",1,1,A,view,\n,1,2,B,wishlist,\n"
    with pytest.raises(SplitRankError, match=r"line 2: .*'view'.*--tap-event"):
        read_text(tmp_path, text)
    assert read_text(tmp_path, text, tap_events=["view"]).item_indexes.tolist() == [0]


@pytest.mark.parametrize(
    ("text", "options", "cause"),
    [
        ("", {}, "empty"),
        ("time,item_id\n1,A\n", {}, "a column for item_id and for session_id"),
        (HEADER + ",1,1,Z,tap,\n", {}, "item_not_in_catalog"),
        (HEADER + ",1.2E+17,1,A,tap,\n", {}, "line 2: session_id .* rounded"),
        (HEADER, {"columns": {"timestamp": "when"}}, "when: the header has no such column"),
        (HEADER, {"columns": {"colour": "x"}}, "the fields are"),
    ],
)
def test_unusable_log_names_the_cause(tmp_path, text, options, cause):
    with pytest.raises(SplitRankError, match=cause):
        read_text(tmp_path, text, **options)
