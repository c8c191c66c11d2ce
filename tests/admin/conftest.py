from fixtures.aggregation import start_harness  # noqa: F401
