"""Ended jobs on disk: an SQLite catalog that points into append-only files of rows."""

from keelhaul.storage.archive.archive import Archive, Listing
from keelhaul.storage.archive.extras import ShardSums
from keelhaul.storage.archive.reading import StandIns

__all__ = ["Archive", "Listing", "ShardSums", "StandIns"]
