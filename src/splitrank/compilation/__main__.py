"""Fills the cache with the kernels that a module imports: python -m splitrank.compilation MODULE"""

import importlib
import sys

from splitrank.compilation.entry_points import load_kernels

importlib.import_module(sys.argv[1])
load_kernels()
