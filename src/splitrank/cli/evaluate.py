"""`splitrank evaluate`: try SplitRank on a shop's own event log."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from splitrank.cli.common import JsonOption, console, print_json, print_table, show_progress
from splitrank.errors import SplitRankError
