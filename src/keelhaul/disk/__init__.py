"""Drives a partition's log and archive on disk, and looks after the space that they take."""
