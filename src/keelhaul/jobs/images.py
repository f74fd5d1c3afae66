"""Inline images: which are accepted, and what each weighs. Only headers are read, never pixels."""

import io
import math
import re
from collections.abc import Sequence

import imagesize  # type: ignore[import-untyped]
import pybase64

from keelhaul.jobs.image_frames import frame_sizes
from keelhaul.jobs.problem import Problem, invalid

MAX_IMAGES = 500
# A few bytes can claim more pixels than a model server has memory for.
MAX_PIXELS = 100_000_000
# Models spend about a token on each square of this side, and scale an image to fit their range.
_PATCH_PIXELS, _LEAST_TOKENS, _MOST_TOKENS = 28, 64, 4096
_DATA_URL = re.compile(r"data:image/(?:png|jpe?g|gif|webp);base64,", re.ASCII | re.IGNORECASE)
_SIGNATURE = re.compile(
    rb"(?P<png>\x89PNG\r\n\x1a\n)|(?P<jpeg>\xff\xd8\xff)|(?P<gif>GIF8[79]a)|(?P<webp>RIFF.{4}WEBP)",
    re.DOTALL,
)
_FORMATS = "PNG, JPEG, GIF or WebP"


class _Header(io.BytesIO):
    """Ends early if it is read in too many pieces, as a JPEG of endless empty segments would be."""

    def __init__(self, data: bytes) -> None:
        super().__init__(data)
        # A segment takes three reads, and cameras write dozens, of up to 64 KiB.
        self._reads_left = 200 + len(data) // 4096

    def read(self, size: int | None = -1, /) -> bytes:
        self._reads_left -= 1
        return super().read(size) if self._reads_left >= 0 else b""


def data_url(data: bytes) -> str:
    """Raises ValueError unless `data` is an image that a cluster accepts."""
    _dimensions(data)
    return f"data:image/{_format(data)};base64,{pybase64.b64encode_as_string(data)}"


def check_images(urls: Sequence[tuple[str, str]]) -> None:
    """For all the images of a request, each with the field that holds it."""
    if len(urls) > MAX_IMAGES:
        raise invalid(f"`{urls[MAX_IMAGES][0]}` passes the limit of {MAX_IMAGES} images in a job.")
    for field, url in urls:
        try:
            _dimensions(_decode(url))
        except ValueError as error:
            raise invalid(f"`{field}` {error}.") from None


def no_model_for_images(index: int) -> Problem:
    return invalid(
        f"`steps[{index}]` would be sent an image from `messages`, but no model that it may use "
        'has `inputs = ["text", "image"]`.'
    )


def image_tokens(url: str) -> int:
    """An estimate, since each model has a rule of its own."""
    try:
        width, height = _dimensions(_decode(url))
    except ValueError:
        # A stored job must still run after a rule is tightened.
        return _MOST_TOKENS
    patches = math.ceil(width / _PATCH_PIXELS) * math.ceil(height / _PATCH_PIXELS)
    return min(max(patches, _LEAST_TOKENS), _MOST_TOKENS)


def _decode(url: str) -> bytes:
    if (start := _DATA_URL.match(url)) is None:
        raise ValueError(
            f"must be an inline {_FORMATS} image, such as data:image/png;base64,... "
            "Nothing is fetched"
        )
    try:
        return pybase64.b64decode(url[start.end() :], validate=True)
    except ValueError:
        raise ValueError("must be standard base64, padded and with no line breaks") from None


def _format(data: bytes) -> str | None:
    signature = _SIGNATURE.match(data)
    return signature.lastgroup if signature else None


def _dimensions(data: bytes) -> tuple[int, int]:
    if (image_format := _format(data)) is None:
        raise ValueError(f"is not a {_FORMATS} image")
    width, height = imagesize.get(_Header(data), exif_rotation=False)
    if width < 1 or height < 1:
        raise ValueError("has a damaged header, which gives no width and height")
    width, height = max([(width, height), *frame_sizes(image_format, data)], key=math.prod)
    if width * height > MAX_PIXELS:
        raise ValueError(f"has {width} by {height} pixels, and the limit is {MAX_PIXELS:,} in all")
    return width, height
