"""`store status` on SQLite, which opens the node's own database."""

import os
import shutil

import pytest
from typer.testing import CliRunner

from splitrank.cli.store import app
from splitrank.cluster.launcher import LocalCluster


@pytest.mark.parametrize("is_other_user", [False, True])
def test_status_creates_no_store_that_the_node_could_not_open(tmp_path, monkeypatch, is_other_user):
    node = LocalCluster.create(tmp_path, node_count=1).nodes[0]
    assert node.config.store.backend == "sqlite"
    shutil.rmtree(node.config.data_directory)
    if is_other_user:
        node.config.data_directory.mkdir()
        monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    result = CliRunner().invoke(app, ["store", "status", "--config", str(node.config_path)])
    assert not list(node.config.data_directory.rglob("*"))
    assert "is absent or belongs to another user" in str(result.exception)
