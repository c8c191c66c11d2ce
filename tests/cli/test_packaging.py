import ast
import json
import re
import sys
import tomllib
from importlib import metadata
from pathlib import Path

import pytest
from typer.testing import CliRunner

from splitrank.cli.main import app

ROOT = Path(__file__).parents[2]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]


def test_command_sdk_and_changelog_have_the_project_version():
    version = PROJECT["version"]
    assert CliRunner().invoke(app, ["--version"]).output == f"splitrank {version}\n"
    assert json.loads((ROOT / "sdk/typescript/package.json").read_text())["version"] == version
    newest, *earlier = re.findall(r"^## (.*)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert newest == version and version not in earlier


@pytest.mark.slow
def test_every_imported_package_is_declared_with_a_lower_bound():
    declared = dict(requirement.split(">=") for requirement in PROJECT["dependencies"])
    paths = [*ROOT.glob("src/**/*.py"), *ROOT.glob("sdk/python/splitrank/**/*.py")]
    nodes = [node for path in paths for node in ast.walk(ast.parse(path.read_text()))]
    modules = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
    modules += [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
    packages = {module.partition(".")[0] for module in modules} - sys.stdlib_module_names - {"splitrank"}
    distributions = metadata.packages_distributions()
    for package in packages:
        assert {name.replace("_", "-") for name in distributions[package]} & declared.keys(), package
