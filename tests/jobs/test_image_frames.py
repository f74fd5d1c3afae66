"""An image counts by the largest size that a decoder may find in it."""

import struct
import zlib

import pytest
from support.pictures import picture

from keelhaul.jobs.images import data_url


def gif(side):
    """Its frame is small, but far from the corner of its screen."""
    data = picture("GIF", (16, 16))
    return data.replace(b",\0\0\0\0", b"!\xfe\x01,\0," + struct.pack("<HH", side, side), 1)


def png(side):
    data = picture("PNG", (16, 16))
    header = b"IHDR" + struct.pack(">II", side, side) + data[24:29]
    return data[:33] + data[8:12] + header + struct.pack(">I", zlib.crc32(header)) + data[33:]


def jpeg(side):
    data = picture("JPEG", (16, 16))
    start = data.index(b"\xff\xc0")
    frame = data[start : start + 19]
    return data.replace(frame, frame + frame[:5] + struct.pack(">HH", side, side) + frame[9:])


@pytest.mark.parametrize("with_second_size", [gif, png, jpeg])
def test_a_later_size_counts_toward_the_limit_on_pixels(with_second_size):
    assert data_url(with_second_size(100))
    with pytest.raises(ValueError, match="pixels, and the limit"):
        data_url(with_second_size(13_000))


@pytest.mark.parametrize("extension", [b"!\x01\0", b"!\xff\x0bNETSCAPE2.0\0"])
def test_no_frame_hides_behind_an_extension_that_lacks_its_data(extension):
    with pytest.raises(ValueError, match="damaged header"):
        data_url(gif(13_000).replace(b"!\xfe\x01,\0", extension + b"\x01;\0"))
