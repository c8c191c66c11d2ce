"""Fills the cache with the kernels that modules import: python -m splitrank.compilation MODULE..."""

import importlib
import sys

from splitrank.compilation.entry_points import load_kernels

for module_name in sys.argv[1:]:
    importlib.import_module(module_name)
load_kernels()
