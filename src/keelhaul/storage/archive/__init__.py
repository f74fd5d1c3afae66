"""Ended jobs on disk: segments of text, each with an index, and a directory that finds them."""

from keelhaul.storage.archive.archive import Archive
from keelhaul.storage.archive.listing import Listing
from keelhaul.storage.archive.reader import NO_STAND_INS, ShardSums, StandIns

__all__ = ["NO_STAND_INS", "Archive", "Listing", "ShardSums", "StandIns"]
