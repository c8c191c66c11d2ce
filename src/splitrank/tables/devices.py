"""The list of devices for an experiment's report."""

from pathlib import Path

from splitrank.tables.columns import ColumnNames, Row
from splitrank.tables.delimited import TableError
from splitrank.tables.orders import DEVICE_NAMES
from splitrank.tables.rows import TableOptions, clean_cell, open_fields, parse_user_id

DEVICE_COLUMNS: ColumnNames = {"device": DEVICE_NAMES, "arm": ("experiment_arm", "arm_name")}


def read_devices(path: Path, options: TableOptions) -> dict[str, str]:
    """Return each device's arm, which is empty unless the file names it."""
    arms: dict[str, str] = {}

    def convert_row(_line_number: int, row: Row) -> tuple[str, str] | None:
        device, arm = parse_user_id("device", row[0]), clean_cell(row[1]).casefold()
        if arms.get(device, arm) != arm:
            raise TableError(f"device {device[:60]!r} is in two arms")
        return (device, arm) if device else None

    with open_fields(path, DEVICE_COLUMNS, [["device"]], options) as fields:
        arms.update(fields.convert_rows(convert_row))
    return arms
