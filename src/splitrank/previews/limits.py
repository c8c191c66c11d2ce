"""What a build of previews may download. Image URLs can come from third parties, such as sellers."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True, kw_only=True)
class ImageLimits:
    # If empty, every host with a public address is allowed. A listed host may have any address.
    allowed_hosts: frozenset[str] = frozenset()
    max_image_bytes: int = 20_000_000
    max_pixel_count: int = 40_000_000
    connection_count: int = 16
    timeout_seconds: float = 30.0


DEFAULT_LIMITS = ImageLimits()
