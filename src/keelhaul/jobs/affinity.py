"""Which jobs are likely to share the start of their prompts, and so a prefix cache."""

from zlib import crc32

from keelhaul.jobs.request import JobRequest

# A shorter prefix is too quick to read for a cache to matter.
SHORTEST_PREFIX_CHARS = 1024


def affinity(request: JobRequest) -> int:
    """A number that the turns of one tenant's conversation share, or 0 if it does not matter."""
    if request.input_chars < SHORTEST_PREFIX_CHARS:
        return 0
    if request.prompt_cache_key is not None:
        parts = [request.prompt_cache_key]
    elif request.messages is None:
        parts = [request.input[:SHORTEST_PREFIX_CHARS]]
    else:
        parts = []
        for message in request.messages:
            parts.append(message.identity)
            if message.role == "user":
                break
    # A part that has been packed keeps its UTF-8, which a joined text would have to make again.
    encoded = [part.encode(errors="replace") for part in (request.tenant or "", *parts)]
    return 1 + crc32(b"\0".join(encoded))
