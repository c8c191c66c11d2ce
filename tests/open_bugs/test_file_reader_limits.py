"""A null object beside one of its values, and a title that the output's encoding lacks."""

import os
import subprocess
import sys

import pytest

from fixtures.catalog_files import StoredCatalog


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a patch cannot both clear and set attributes")
def test_null_object_beside_one_of_its_values_clears_the_others(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,title,rating,attributes.color\na,A,4.5,red\n")
    catalog.update_file('{"id": "a", "rating": 4.8, "attributes": null}\n')
    assert dict(catalog["a"].attributes) == {"rating": "4.8"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="standard output encodes strictly")
def test_check_prints_a_title_that_the_output_encoding_lacks(tmp_path):
    (path := tmp_path / "catalog.csv").write_text("id,title,price\na,Café,5\n", encoding="utf-8")
    command = [sys.executable, "-m", "splitrank", "catalog", "check", path]
    result = subprocess.run(command, env=os.environ | {"PYTHONIOENCODING": "ascii"}, capture_output=True)
    assert b"UnicodeEncodeError" not in result.stderr
    result.check_returncode()
