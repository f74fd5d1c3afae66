"""An image as a part of a user's message."""

import os
from pathlib import Path

from keelhaul.jobs.bodies import ImagePartBody, ImageUrlBody
from keelhaul.jobs.images import data_url


def image(source: bytes | str | os.PathLike[str]) -> ImagePartBody:
    """From a file's path or its bytes. Raises ValueError unless it is a PNG, JPEG, GIF or WebP."""
    data = source if isinstance(source, bytes) else Path(source).read_bytes()
    try:
        return ImagePartBody(ImageUrlBody(data_url(data)))
    except ValueError as error:
        raise ValueError(f"{'The data' if isinstance(source, bytes) else source} {error}") from None
