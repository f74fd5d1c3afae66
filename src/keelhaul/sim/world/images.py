"""Jobs with an image. A simulated server reads one as a checksum, so a grade covers its bytes."""

import math
import random
import struct
import zlib

from msgspec.structs import replace

from keelhaul.jobs.images import data_url
from keelhaul.jobs.messages import ImagePart, ImageUrl, Message, TextPart
from keelhaul.jobs.request import JobRequest


def with_image(request: JobRequest, rng: random.Random, size: int) -> JobRequest:
    """The same job, with an image of about this many bytes before its input."""
    image = ImagePart(ImageUrl(data_url(_noise(rng, math.isqrt(size)))))
    return replace(request, input="", messages=(Message("user", (image, TextPart(request.input))),))


def caption(url: str) -> str:
    return f"[image {zlib.crc32(url.encode()):08x}]"


def as_read(request: JobRequest) -> JobRequest:
    """With the input that a simulated server makes of its message, if it has one."""
    if request.messages is None or not isinstance(parts := request.messages[0].content, tuple):
        return request
    texts = [p.text if isinstance(p, TextPart) else caption(p.image_url.url) for p in parts]
    return replace(request, input="".join(texts), messages=None)


def _noise(rng: random.Random, side: int) -> bytes:
    """A square, grey PNG, which compresses no better than a photo."""
    rows = b"".join([b"\0" + rng.randbytes(side) for _ in range(side)])
    header = struct.pack(">4sII5B", b"IHDR", side, side, 8, 0, 0, 0, 0)
    chunks = header, b"IDAT" + zlib.compress(rows, 0), b"IEND"
    framed = [(len(each) - 4).to_bytes(4) + each + zlib.crc32(each).to_bytes(4) for each in chunks]
    return b"".join([b"\x89PNG\r\n\x1a\n", *framed])
