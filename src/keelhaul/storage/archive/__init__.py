"""Ended jobs on disk: an SQLite catalog that points into append-only files of rows."""

from keelhaul.storage.archive.archive import Archive, Listing

__all__ = ["Archive", "Listing"]
