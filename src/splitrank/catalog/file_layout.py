"""What an imported file has shown about the shop's files. An update's file may be too small to show it."""

import msgspec


class FileLayout(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    other_price_columns: tuple[
        str, ...
    ] = ()  # Normalized synonyms of `price` that were not the selling price.
    has_parent_rows: bool = False  # Whether most values of `item_group_id` named a row of the file.
