"""What kernels need from the machine. Checking it imports neither Numba nor LLVM."""

import importlib.util
import platform
import sys

from splitrank.compilation.crypto import check_algorithms
from splitrank.compilation.errors import CompilationError
from splitrank.compilation.native import NATIVE_FUNCTIONS


def check_platform() -> None:
    if sys.platform != "linux" or sys.maxsize < 2**32 or sys.byteorder != "little":
        raise CompilationError(
            f"the gateway needs 64-bit little-endian Linux, got {platform.system()} on {platform.machine()}"
        )
    for name in ("numba", "llvmlite"):
        if importlib.util.find_spec(name) is None:
            raise CompilationError(f"the gateway needs the package {name}; install it for {sys.executable}")
    for function in NATIVE_FUNCTIONS:
        _ = function.address
    check_algorithms()
