import ast
import json
import re
import subprocess
import sys
import tarfile
import tomllib
import zipfile
from importlib import metadata
from pathlib import Path

import pytest
from typer.testing import CliRunner

from splitrank.cli.main import app

ROOT = Path(__file__).parents[2]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
SDK_PROJECT = tomllib.loads((ROOT / "sdk/python/pyproject.toml").read_text())["project"]


def test_command_sdk_and_changelog_have_the_project_version():
    version = PROJECT["version"]
    assert CliRunner().invoke(app, ["--version"]).output == f"splitrank {version}\n"
    assert json.loads((ROOT / "sdk/typescript/package.json").read_text())["version"] == version
    assert SDK_PROJECT["version"] == version
    newest, *earlier = re.findall(r"^## (.*)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert newest == version and version not in earlier


def list_imports(directory):
    paths = (ROOT / directory / "splitrank").rglob("*.py")
    nodes = [node for path in paths for node in ast.walk(ast.parse(path.read_text()))]
    modules = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
    return modules + [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]


@pytest.mark.parametrize(("project", "directory"), [(PROJECT, "src"), (SDK_PROJECT, "sdk/python")])
@pytest.mark.slow
def test_every_imported_package_is_declared_with_a_lower_bound(project, directory):
    declared = dict(requirement.split(">=") for requirement in project["dependencies"])
    modules = list_imports(directory)
    packages = {module.partition(".")[0] for module in modules} - sys.stdlib_module_names - {"splitrank"}
    distributions = metadata.packages_distributions()
    for package in packages:
        assert {name.replace("_", "-") for name in distributions[package]} & declared.keys(), package


def build_distribution(target, source_directory, output_directory):
    command = [
        sys.executable,
        "-m",
        "hatchling",
        "build",
        "--target",
        target,
        "--directory",
        output_directory,
    ]
    subprocess.run(command, cwd=source_directory, check=True)
    return next(output_directory.iterdir())


def list_package_files(*directories):
    return {
        path.relative_to(ROOT / directory).as_posix()
        for directory in directories
        for path in (ROOT / directory / "splitrank").rglob("*")
        if path.is_file() and "__pycache__" not in path.parts
    }


def list_wheel_files(wheel_path):
    with zipfile.ZipFile(wheel_path) as wheel:
        return {name for name in wheel.namelist() if ".dist-info/" not in name}


@pytest.mark.slow
def test_wheel_from_the_source_distribution_holds_the_server_and_the_sdk(tmp_path):
    with tarfile.open(build_distribution("sdist", ROOT, tmp_path / "sdist")) as archive:
        archive.extractall(tmp_path / "source", filter="data")
    wheel_path = build_distribution("wheel", next((tmp_path / "source").iterdir()), tmp_path / "wheel")
    assert list_wheel_files(wheel_path) == list_package_files("src", "sdk/python")


@pytest.mark.slow
def test_sdk_wheel_holds_everything_that_it_imports_or_declares_it(tmp_path):
    files = list_wheel_files(build_distribution("wheel", ROOT / "sdk/python", tmp_path))
    assert files == list_package_files("sdk/python")
    own_modules = {name.removesuffix(".py").removesuffix("/__init__").replace("/", ".") for name in files}
    assert {each for each in list_imports("sdk/python") if each.startswith("splitrank.")} <= own_modules
    assert set(SDK_PROJECT["dependencies"]) <= set(PROJECT["dependencies"])
