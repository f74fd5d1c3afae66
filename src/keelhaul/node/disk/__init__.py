"""A worker's disk, kept off the event loop."""
