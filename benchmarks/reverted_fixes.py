"""Reverts one fix at a time in a copy of the source, and prints the first seed that then fails.

Usage: python -m benchmarks.reverted_fixes [--processes N] [NAME ...]
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src"
# By defect: a file, text of the fix, and text that restores the defect.
REVERSIONS = {
    "recovery-reuses-versions": ("cluster/etcd/supervision.py", "= action is Action.RECOVER", "= False"),
    "restore-waits-for-replaced-node": (
        "cluster/etcd/decision_table.py",
        "(leaving_names if len(leaving_names) == 1 else set()):\n",
        "set():\n        return Decision(Action.WAIT, 'start every node')\n",
    ),
    "restore-revives-credentials": (
        "admin/backup.py",
        "await suspend_credentials(",
        "False and suspend_credentials(",
    ),
    "restore-drops-access-records": (
        "admin/backup.py",
        "        await records.merge_record(",
        "        if not (await records.read_record(name)).revision: await records.merge_record(",
    ),
    "import-overrides-changes": (
        "catalog/imported_files.py",
        "replay_operations(imported_item, operations.get(item_id, ()), item, rules)",
        "item if item != getattr(self.base.entries.get(item_id), 'item', None) else imported_item",
    ),
    "import-lifts-recall": (
        "catalog/imports.py",
        "rules = await self._builder.load_rules(base.head, may_raise_format=True)",
        "rules = ChangeRules(requires_description=True); "
        "self._builder.load_rules = lambda *_, **__: asyncio.sleep(0, rules)",
    ),
    "erasure-blocks-syncs": (
        "admin/operator.py",
        "revocations.record_erasures(",
        "revocations.revoke_devices(",
    ),
}


def find_failure(name: str, last_seed: int, process_count: int) -> str:
    file_name, fixed_text, reverted_text = REVERSIONS[name]
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree(SOURCE_DIRECTORY, directory, dirs_exist_ok=True)
        path = Path(directory, "splitrank", file_name)
        if fixed_text not in (source := path.read_text()):
            sys.exit(f"{file_name} no longer contains {fixed_text!r}")
        path.write_text(source.replace(fixed_text, reverted_text))
        command = [sys.executable, "-m", "splitrank", "simulate-seeds", "1", str(last_seed), "--fail-fast"]
        return subprocess.run(
            [*command, f"--processes={process_count}"],
            env=os.environ | {"PYTHONPATH": directory},
            stdout=subprocess.PIPE,
            text=True,
        ).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=REVERSIONS)
    parser.add_argument("--last-seed", type=int, default=200)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    for name in arguments.names:
        print(f"== {name}\n{find_failure(name, arguments.last_seed, arguments.processes)}", flush=True)


if __name__ == "__main__":
    main()
