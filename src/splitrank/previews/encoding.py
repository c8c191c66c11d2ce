"""Turning a photo into a preview."""

import io

from PIL import Image, ImageOps

from splitrank.errors import SplitRankError

MAX_PREVIEW_BYTES = 600
# Pixels on the longer side, and WebP quality. The first that fits MAX_PREVIEW_BYTES is used.
_ENCODINGS = ((96, 30), (96, 12), (80, 10), (64, 10), (48, 10), (32, 10), (16, 10))
_FORMATS = ("JPEG", "PNG", "WEBP", "GIF", "AVIF")


class ImageError(SplitRankError):
    """An image cannot have a preview. The message is the same for all images with this cause."""


def _read_thumbnail(content: bytes, max_pixel_count: int, side: int) -> Image.Image:
    try:
        with Image.open(io.BytesIO(content), formats=_FORMATS) as image:
            if image.width * image.height > max_pixel_count:
                raise Image.DecompressionBombError
            image.draft("RGB", (2 * side, 2 * side))  # A JPEG is then decoded at up to an eighth of its size.
            thumbnail = ImageOps.exif_transpose(image).convert("RGBA")
    except Image.DecompressionBombError:
        raise ImageError(f"more than {max_pixel_count} pixels") from None
    except (OSError, ValueError, SyntaxError):
        raise ImageError(f"not an intact image in one of {', '.join(_FORMATS)}") from None
    thumbnail.thumbnail((side, side))
    return Image.alpha_composite(Image.new("RGBA", thumbnail.size, "white"), thumbnail).convert("RGB")


def encode_preview(content: bytes, max_pixel_count: int) -> bytes:
    image = _read_thumbnail(content, max_pixel_count, _ENCODINGS[0][0])
    for side, quality in _ENCODINGS:
        image.thumbnail((side, side))
        image.save(output := io.BytesIO(), "WEBP", quality=quality, method=6)
        if output.tell() <= MAX_PREVIEW_BYTES:
            break
    return output.getvalue()
