"""Browsers and Node must be able to reach a local cluster."""

from splitrank.cluster.ports import _RESERVABLE_BASE_PORTS


def test_no_reserved_block_has_a_port_that_fetch_refuses() -> None:
    assert min(_RESERVABLE_BASE_PORTS) > 10080  # The highest of the Fetch standard's bad ports.
