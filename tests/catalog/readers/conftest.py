import pytest

from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.readers.options import CatalogOptions


@pytest.fixture
def read_text(tmp_path):
    def read(content, name="catalog.csv", **options):
        path = tmp_path / name
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return read_catalog(path, CatalogOptions(**options))

    return read
