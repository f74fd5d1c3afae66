"""The sizes that an image's file gives after its first, by which a decoder may go instead.

Each walk takes at most `steps` blocks, so that a file of endless tiny ones costs little.
"""

import re
import struct
from collections.abc import Iterator

Size = tuple[int, int]

# Decoders pass over stray bytes between blocks.
_GIF_BLOCK = re.compile(rb"[!,;]")
# Decoders differ on where such an extension ends, and so on which frames follow.
_SHORT_GIF_EXTENSION = re.compile(
    rb"![^\xfe]\0|!\xff(?!\x0bNETSCAPE2\.0[^\0]).NETSCAPE2\.0", re.DOTALL
)
_JPEG_SEGMENT = re.compile(rb"\xff[\xc0-\xc7\xc9-\xcf\xda-\xef\xfe]")
_JPEG_FRAMES = {*range(0xC0, 0xD0), 0xDE} - {0xC4, 0xC8, 0xCC}
_JPEG_SCAN = 0xDA
_ENDLESS = "has a damaged header, with too many blocks before its pixels"


def frame_sizes(image_format: str, data: bytes) -> list[Size]:
    """Raises ValueError. Decoders of WebP refuse a frame that is larger than the first size."""
    walks = {"gif": _gif_sizes, "png": _png_sizes, "jpeg": _jpeg_sizes}
    sizes = []
    if image_format in walks:
        try:
            for size in walks[image_format](data, 200 + len(data) // 64):
                sizes.append(size)
        except (IndexError, struct.error):
            pass  # The file is cut, so a decoder finds no further size either.
    return sizes


def _gif_sizes(data: bytes, steps: int) -> Iterator[Size]:
    """A frame that reaches past the screen makes the whole image that large."""
    at, is_in_block, has_frame = 13 + _palette_bytes(data[10]), False, False
    width, height = struct.unpack_from("<HH", data, 6)
    for _ in range(steps):
        if is_in_block:
            is_in_block = data[at] > 0
            at += 1 + data[at]
        elif (block := _GIF_BLOCK.search(data, at)) is None or block[0] == b";":
            return
        elif block[0] == b"!":
            if _SHORT_GIF_EXTENSION.match(data, block.start()):
                raise ValueError("has a damaged header, with an extension that lacks its data")
            at, is_in_block = block.end() + 1, True
        else:
            left, top, wide, high, flags = struct.unpack_from("<HHHHB", data, block.end())
            width, height = max(width, left + wide), max(height, top + high)
            yield width, height
            at, is_in_block, has_frame = block.end() + 10 + _palette_bytes(flags), True, True
    if not has_frame:
        raise ValueError(_ENDLESS)


def _palette_bytes(flags: int) -> int:
    return 6 << (flags & 0x07) if flags & 0x80 else 0


def _png_sizes(data: bytes, steps: int) -> Iterator[Size]:
    at = 8
    for _ in range(steps):
        length, kind = struct.unpack_from(">I4s", data, at)
        if kind == b"IDAT":
            return
        if kind == b"IHDR":
            yield struct.unpack_from(">II", data, at + 8)
        at += length + 12
    raise ValueError(_ENDLESS)


def _jpeg_sizes(data: bytes, steps: int) -> Iterator[Size]:
    at = 2
    for _ in range(steps):
        if (segment := _JPEG_SEGMENT.search(data, at)) is None or segment[0][1] == _JPEG_SCAN:
            return
        if segment[0][1] in _JPEG_FRAMES:
            height, width = struct.unpack_from(">HH", data, segment.end() + 3)
            yield width, height
        at = segment.end() + struct.unpack_from(">H", data, segment.end())[0]
    raise ValueError(_ENDLESS)
