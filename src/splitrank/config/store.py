"""The `[store]` table."""

from typing import Annotated, Literal

import msgspec

from splitrank.config.section import PositiveFloat, PositiveInt, Section

MAX_LOG_GROUP_COUNT = 6  # Each group takes two of a node's ports.
DEFAULT_QUOTA_BYTES = 8 << 30


class StoreConfig(Section, frozen=True):
    backend: Literal["sqlite", "etcd"] = "sqlite"
    quota_bytes: PositiveInt = DEFAULT_QUOTA_BYTES  # Of each group.
    # The next two are fixed when the cluster is created.
    # Copies in each group. Default: up to 5, but 3 in a new cluster of four nodes.
    member_count: Literal[3, 5] | None = None
    # etcd groups for upload logs, besides the control group. With 0, the control group holds the logs too.
    log_group_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_LOG_GROUP_COUNT)] = 0
    # A member stopped for this long leaves its group, so that the others can restart without it.
    absent_member_timeout_seconds: PositiveFloat = 20.0
    integrity_check_interval_seconds: PositiveFloat = 3600.0  # Between comparisons of the members' copies.
    # Client URLs of an existing etcd, used instead of supervised members.
    external_endpoints: tuple[Annotated[str, msgspec.Meta(pattern=r"^https?://[^/]+:\d+$")], ...] = ()
    # A directory with ca.crt, node.crt and node.key for those URLs. Default: the node's secrets directory.
    external_tls_directory: str = ""

    def __post_init__(self) -> None:
        if self.external_endpoints and (self.backend != "etcd" or self.log_group_count):
            raise ValueError('external_endpoints requires backend = "etcd" and log_group_count = 0')
