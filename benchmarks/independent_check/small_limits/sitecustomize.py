"""Lowers the limits that have no setting, in each Python process with this directory in PYTHONPATH.

With the product's limits, a history of minutes would have no catalog file and no scrub of a copy.
"""

import sys
from importlib.machinery import PathFinder
from operator import attrgetter

_LIMITS_BY_MODULE = {
    "splitrank.catalog.blobs": ("BlobStore.min_file_bytes", 8 << 10),
    "splitrank.aggregation.shard": ("_REWRITES_INTERVAL_SECONDS", 1.0),
    "splitrank.files.maintenance": ("FileHolder.max_scrub_cycle_seconds", 10.0),
}


class _LimitFinder:
    @staticmethod
    def find_spec(name, path, target=None):
        if name not in _LIMITS_BY_MODULE:
            return None
        spec = PathFinder.find_spec(name, path, target)
        execute_module = spec.loader.exec_module

        def execute_with_limit(module):
            execute_module(module)
            attribute_path, value = _LIMITS_BY_MODULE[name]
            attrgetter(attribute_path)(module)  # Raises if the limit was renamed.
            owner_name, _, attribute = attribute_path.rpartition(".")
            setattr(getattr(module, owner_name) if owner_name else module, attribute, value)

        spec.loader.exec_module = execute_with_limit
        return spec


sys.meta_path.insert(0, _LimitFinder)
