def join(data: bytearray, before: bytes, after: bytes, /) -> tuple[int, int, bytes]:
    """Of the events that begin `data`: their size, their count, and their text as a JSON string."""
