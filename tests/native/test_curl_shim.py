"""The libcurl options of the Swift host on Linux."""

import asyncio
import ctypes.util
import shutil
import subprocess
from pathlib import Path

import pytest

SHIM_PATH = Path(__file__).parents[2] / "sdk/ios/Linux/CCurl/shim.h"
PROGRAM = """#include <stdio.h>
static size_t print_bytes(char *bytes, size_t size, size_t count, void *context) {
  return fwrite(bytes, size, count, stdout);
}
static int ignore(void *context, int64_t a, int64_t b, int64_t c, int64_t d) { return 0; }
int main(int count, char **arguments) {
  void *handle = curl_easy_init();
  return perform_request(handle, arguments[1], 0, 0, -1, 0, 0, print_bytes, print_bytes, ignore);
}
"""


@pytest.mark.skipif(
    not (shutil.which("cc") and ctypes.util.find_library("curl")), reason="needs cc and libcurl"
)
async def test_response_of_a_proxy_is_not_taken_for_the_gateways(tmp_path):
    requests, program_path = [], tmp_path / "request"

    async def accept_tunnel(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
        writer.close()

    command = ["cc", "-include", SHIM_PATH, "-xc", "-", "-l:libcurl.so.4", "-o", program_path]
    await asyncio.to_thread(subprocess.run, command, input=PROGRAM, text=True, check=True)
    async with await asyncio.start_server(accept_tunnel, "127.0.0.1") as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        process = await asyncio.create_subprocess_exec(
            program_path, f"https://{address}", env={"https_proxy": address}, stdout=subprocess.PIPE
        )
        headers, _ = await process.communicate()
    assert requests[0].startswith(b"CONNECT") and not headers
