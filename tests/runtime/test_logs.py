import json
import subprocess
import sys

PROGRAM = """
import uvloop
from splitrank.runtime.logs import configure_logging

configure_logging(node_name="node-1", role="control")
loop = uvloop.new_event_loop()
for text in ("unable to perform operation on <TCPTransport>; the handler is closed", "another defect"):
    loop.call_exception_handler({"message": "Fatal error on SSL protocol", "exception": RuntimeError(text)})
"""


def test_write_to_a_closed_tls_connection_is_not_logged_as_an_error():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, check=True)
    [entry] = map(json.loads, result.stderr.splitlines())
    assert entry["level"] == "error" and entry["traceback"].endswith("another defect")
