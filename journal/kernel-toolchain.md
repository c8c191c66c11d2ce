# Compiling kernels in a separate process

**Problem.** The first compiled data plane used `numba.njit(cache=True)`. It compiled for about 60 CPU seconds, and Numba's
cache did not notice a changed callee or constant in another file, so a worker could run stale code on a new record layout.
That cache is pickles, without a checksum, a lock or a check of who can write them. Every worker also imported Numba.

**Design.** A subprocess lets Numba translate each kernel to LLVM IR, links the IR, and optimizes it once for each module with
entry points. The result is a plain object file. A worker loads it with llvmlite, and calls it through ctypes in Numba's calling
convention. The decorators only register functions, so the interpreted form is always at hand and works on the same memory.

The figures are CPU time on an oversubscribed AMD EPYC VM, whose runs varied by a third. The gateway has 167 kernels.

| For each worker | CPU | Resident memory | Of which private |
|---|--:|--:|--:|
| Importing Numba and filling its registries, before any cached kernel is loaded (one run) | 0.65 s | 109 MiB | 37 MiB |
| **Importing llvmlite, the fingerprints and the object files** (three runs) | 0.09 to 0.16 s | 53 MiB | 7 MiB |

The compiler takes 22 to 29 s and 270 MiB, once for each release and processor type. Half of that is LLVM, a seventh is
Numba's lowering, and a tenth its type inference. Optimization levels 2 and 1, and disabling the unrolling and vectorization,
took 5.4 to 8.6 s for the largest module against 6.1 at level 3, which is within the noise. So it stays at level 3.

The price is a dependency on Numba's internal interfaces in `compiler.py`, `lowering.py` and the layout of a raised exception.
`pyproject.toml` therefore allows one minor release, and `tests/compilation` runs each of them.

## The cache key

| Option | Result |
|---|---|
| A digest of all source files | Any edit costs a compilation. After `pip install` under a running node, the files differ from what its workers imported |
| **A digest of the objects in memory**: bytecode, global values and dtypes | Exact, and comments do not count. The compiler computes it again, and refuses if its own import differs |

A global variable of a type that the fingerprint cannot describe is an error, so nothing is silently left out.

## The first start

| Option | `splitrank demo --web` until it serves, one run each |
|---|--:|
| Compile during `make install` | Moves the 22 s there. A wheel has no such step, and the processor may differ |
| Wait for the compiler, while the cluster starts and imports | 25.2 s |
| **Interpret until a background compiler ends** | 5.4 s |
| With a filled cache | 5.2 s |

The whole demo passes with `NUMBA_DISABLE_JIT=1`, but a real load would overwhelm an interpreting worker and starve its compiler.
So only the demo serves meanwhile. Any other worker catches up with the store, sends devices elsewhere and fails `/readyz`.
The demo's own process compiles, because each compiler exits with its parent, and the demo starts several clusters.

## What went wrong

- Numba's `int(x)` keeps the width and signedness of `x`. The difference of two bytes wraps around, and mixing it with an int64
  gives a float. Kernels now see `int` as `np.int64`.
- `if (row := find_key(...)) >= 0` fails to type, because Numba's removal of temporaries assumes that each is used once. The error is
  loud, so kernels just avoid it.
- The first loader started a compiler for each module. Each would have translated the shared kernels again.
- The protobuf package decides whether a length may be padded beyond 5 bytes: 6.33 accepts that, and 7.37 refuses it, like the kernel.
