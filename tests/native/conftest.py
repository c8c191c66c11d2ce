import functools
import os

import pytest

from fixtures.native_app import run_app


@pytest.fixture
def start_app(tmp_path):
    """A function that starts the app, always on the directory `tmp_path / "app"`."""
    if "NATIVE_HOST" not in os.environ:
        pytest.skip("run `make test-android` or `make test-ios`")
    return functools.partial(run_app, os.environ["NATIVE_HOST"], tmp_path / "app")


@pytest.fixture(params=["default", "URLSession"] if os.environ.get("NATIVE_HOST") == "ios" else ["default"])
def each_http_client(request, monkeypatch):
    """Swift uses libcurl on Linux, and URLSession on Apple's platforms."""
    monkeypatch.setenv("USES_URL_SESSION", str(int(request.param == "URLSession")))
