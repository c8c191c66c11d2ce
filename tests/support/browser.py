import contextlib
import shutil

import pytest
from playwright.async_api import async_playwright

_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


@contextlib.asynccontextmanager
async def launch_chromium():
    """Yield a headless browser, or skip the test if none is installed."""
    executable_path = shutil.which("chromium") or shutil.which("google-chrome")
    if executable_path is None:
        pytest.skip("neither chromium nor google-chrome is on PATH")
    async with (
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=executable_path, args=_ARGUMENTS) as browser,
    ):
        yield browser
