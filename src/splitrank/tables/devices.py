"""The list of devices for an experiment's report."""

from collections.abc import Collection
from pathlib import Path

from splitrank.tables.columns import ColumnNames, Row
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.order_columns import DEVICE_NAMES, check_device_column
from splitrank.tables.rows import TableOptions, clean_cell, open_fields, parse_user_id
from splitrank.tables.stored_table import StoredTable

DEVICE_COLUMNS: ColumnNames = {
    "device": DEVICE_NAMES,
    "arm": (
        *("experiment_arm", "arm_name", "experiment_variant", "variant", "variant_name"),
        *("variation", "variation_name", "treatment"),
    ),
    "experiment": ("experiment_name", "experiment_id", "experiment_key"),
}


def _has_one_experiment(table: StoredTable, other_names: Collection[str]) -> bool:
    """The shop may have its own key for it. The report checks the arms' names, but all have a `control`."""
    arm_names = table.read_values(table.indexes["arm"]) if "arm" in table.indexes else set()
    has_own_arm = bool(set(map(str.casefold, arm_names)) - {"control"})
    names = set(map(normalize_name, table.read_values(table.indexes["experiment"])))
    return has_own_arm and len(names) == 1 and names.isdisjoint(map(normalize_name, other_names))


def _check_arm_columns(table: StoredTable, arm_names: Collection[str]) -> None:
    """Without an `arm` column, the report would hash a device whose token named another arm."""
    names = {"control", *map(str.casefold, arm_names)}
    for index in table.list_unused_indexes() if table.is_field_free("arm") else ():
        if any(value.casefold().rpartition("/")[2] in names for value in table.read_values(index)):
            raise table.create_column_error(index, "arm", "the arm of each device")


def read_devices(
    path: Path,
    options: TableOptions,
    experiment_name: str = "",
    other_names: Collection[str] = (),
    arm_names: Collection[str] = (),
) -> dict[str, str]:
    """Return each device's arm, which is empty unless the file names one of `experiment_name`."""
    arms: dict[str, str] = {}
    other_devices: dict[str, str] = {}  # Those with an arm of another experiment.

    def convert_row(_line_number: int, row: Row) -> tuple[str, str] | None:
        device, arm = parse_user_id("device", row[0]), clean_cell(row[1]).casefold()
        if arm and "/" not in arm and (experiment := clean_cell(row[2]).casefold()):
            arm = f"{experiment}/{arm}"
        if experiment_name and "/" in (arm := arm.removeprefix(f"{experiment_name}/")):
            other_devices.update({device: ""} if device else {})
            return None
        if arms.get(device, arm) != arm:
            raise TableError(f"device {device[:60]!r} is in two arms")
        return (device, arm) if device else None

    with open_fields(path, DEVICE_COLUMNS, [["device"]], options) as fields:
        check_device_column(table := StoredTable(fields, options))
        _check_arm_columns(table, arm_names)
        if "experiment" in table.indexes and _has_one_experiment(table, other_names):
            table.merged_indexes.add(table.indexes.pop("experiment"))
        arms.update(table.convert_rows(convert_row))
        if "experiment" in table.indexes and other_devices and not any(arms.values()):
            raise TableError(
                f"the column {table.header[table.indexes['experiment']][:60]!r} never names"
                f" {experiment_name!r}; pass --column experiment= if every arm is one of that experiment,"
                " or --column arm= if none is"
            )
        table.report_unread_columns()
    return other_devices | arms
