"""The C functions that kernels call."""

import ctypes
import functools
from collections.abc import Callable
from dataclasses import dataclass

from splitrank.compilation.errors import CompilationError

# A library that the interpreter has loaded is found by its name, wherever it is installed.
LIBC = "libc.so.6"
LIBCRYPTO = "libcrypto.so.3"
LIBZ = "libz.so.1"

_C_TYPES = {"p": ctypes.c_int64, "i": ctypes.c_int32}

NATIVE_FUNCTIONS: list["NativeFunction"] = []


@dataclass(frozen=True)
class NativeFunction:
    """Interpreted code calls it through ctypes. Machine code is linked with it when it is loaded."""

    library: str
    name: str
    signature: str

    @property
    def symbol(self) -> str:
        return f"splitrank.{self.name}"

    @functools.cached_property
    def address(self) -> int:
        try:
            return ctypes.cast(ctypes.CDLL(self.library)[self.name], ctypes.c_void_p).value or 0
        except (OSError, AttributeError) as error:
            raise CompilationError(
                f"the gateway needs {self.name} from the shared library {self.library}: {error}"
            ) from None

    @functools.cached_property
    def _function(self) -> Callable[..., int]:
        return ctypes.PYFUNCTYPE(*(_C_TYPES[code] for code in self.signature))(self.address)

    def __call__(self, *arguments: int) -> int:
        return self._function(*arguments)


def bind_function(library: str, name: str, signature: str) -> NativeFunction:
    """`signature` has the result and then each parameter: `p` for a pointer or size, and `i` for an int.

    A function without a result is declared with `i`.
    """
    NATIVE_FUNCTIONS.append(NativeFunction(library, name, signature))
    return NATIVE_FUNCTIONS[-1]


memmove = bind_function(LIBC, "memmove", "pppp")
