"""Turning a photo into a preview."""

import contextlib
import io
import threading

import numpy as np
from PIL import ExifTags, Image, ImageOps

from splitrank.errors import SplitRankError

MAX_PREVIEW_BYTES = 600
# Pixels on the longer side, and WebP quality. The first that fits MAX_PREVIEW_BYTES is used.
_ENCODINGS = ((96, 30), (96, 12), (80, 10), (64, 10), (48, 10), (32, 10), (16, 10))
_FORMATS = ("JPEG", "PNG", "WEBP", "GIF", "AVIF")
# A larger image is decoded while no other large one is, because each pixel takes up to 12 bytes.
_MAX_CONCURRENT_PIXEL_COUNT = 2_000_000

_large_image_lock = threading.Lock()


class ImageError(SplitRankError):
    """An image cannot have a preview. The message is the same for all images with this cause."""


def _fit_image(image: Image.Image, side: int) -> Image.Image:
    """`Image.thumbnail` can round the shorter side to 0, which the encoder refuses."""
    scale = min(side / max(image.size), 1)
    size = max(round(image.width * scale), 1), max(round(image.height * scale), 1)
    return image.resize(size, reducing_gap=2.0)


def _convert_to_rgba(image: Image.Image) -> Image.Image:
    """`Image.convert` clips 16-bit grey values at 255 instead of scaling them."""
    if not image.mode.startswith("I"):
        return image.convert("RGBA")
    values = np.asarray(image)
    result = Image.fromarray((values >> 8).astype(np.uint8)).convert("RGBA")
    if "transparency" in image.info:
        result.putalpha(Image.fromarray(values != image.info["transparency"]))
    return result


def _shrink_image(image: Image.Image, side: int) -> Image.Image:
    """Return an upright thumbnail on white, and free the pixels of `image`."""
    with contextlib.closing(image):
        thumbnail = _convert_to_rgba(image)
        orientation = image.getexif().get(ExifTags.Base.Orientation)
    thumbnail = _fit_image(thumbnail, side)
    upright = Image.alpha_composite(Image.new("RGBA", thumbnail.size, "white"), thumbnail).convert("RGB")
    # `exif_transpose` rewrites every EXIF field of its argument, and fails on one that has a wrong type.
    upright.getexif()[ExifTags.Base.Orientation] = orientation
    return ImageOps.exif_transpose(upright)


def _read_thumbnail(content: bytes, max_pixel_count: int, side: int) -> Image.Image:
    try:
        with Image.open(io.BytesIO(content), formats=_FORMATS) as image:
            if image.width * image.height > max_pixel_count:
                raise Image.DecompressionBombError
            image.draft("RGB", (2 * side, 2 * side))  # A JPEG is then decoded at up to an eighth of its size.
            is_large = image.width * image.height > _MAX_CONCURRENT_PIXEL_COUNT
            with _large_image_lock if is_large else contextlib.nullcontext():
                return _shrink_image(image, side)
    except Image.DecompressionBombError:
        raise ImageError(f"more than {max_pixel_count} pixels") from None
    except Exception:  # Pillow's decoders raise many types for corrupt input.
        raise ImageError(f"not an intact image in one of {', '.join(_FORMATS)}") from None


def encode_preview(content: bytes, max_pixel_count: int) -> bytes:
    image = _read_thumbnail(content, max_pixel_count, _ENCODINGS[0][0])
    for side, quality in _ENCODINGS:
        image = _fit_image(image, side)
        image.save(output := io.BytesIO(), "WEBP", quality=quality, method=6)
        if output.tell() <= MAX_PREVIEW_BYTES:
            break
    return output.getvalue()
