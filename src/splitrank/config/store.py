"""The `[store]` table."""

from typing import Literal

from splitrank.config.section import Section


class StoreConfig(Section, frozen=True):
    backend: Literal["sqlite", "etcd"] = "sqlite"
