"""A radix tree of the prompts that one model's servers have lately read.

A prompt is known by a hash for each of its blocks, which also depends on all the text before that
block. That finds a job's earlier steps, a conversation's earlier turns and a system prompt that
many jobs share, all in the same way. `memory` keeps track of which servers hold each part.
"""

from __future__ import annotations

from bisect import bisect_left
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from keelhaul.jobs.affinity import SHORTEST_PREFIX_CHARS

if TYPE_CHECKING:
    from keelhaul.routing.pool.memory import Holding
    from keelhaul.routing.pool.server import Server

# A short template can expand to a prompt that no model could take. That is never built here.
LONGEST_PROMPT_CHARS = 16 << 20


def _block_edges() -> list[int]:
    """Short prompts have few blocks, so that they cost little. Long ones are matched closely."""
    edges = [0, SHORTEST_PREFIX_CHARS]
    while (edge := edges[-1]) <= LONGEST_PROMPT_CHARS:
        edges.append(edge + min(edge // 4, max(4096, edge // 64)))
    return edges


# Block n is the text from `EDGES[n]` to `EDGES[n + 1]`.
EDGES = _block_edges()


@dataclass(slots=True, eq=False)
class Segment:
    """Consecutive blocks, within which no known prompt branches off."""

    parent: Segment | None
    first_block: int
    keys: list[int]
    children: int = 0
    # The servers that hold some of it, the latest to use it last.
    holders: dict[Server, Holding] = field(default_factory=dict)
    # The requests that are using it, on all servers.
    running: int = 0

    @property
    def start(self) -> int:
        """The characters before it."""
        return EDGES[self.first_block]

    @property
    def end_block(self) -> int:
        return self.first_block + len(self.keys)


# The segments that a prompt begins with, in order, and how many characters of each it has.
Path = list[tuple[Segment, int]]


class PrefixTree:
    def __init__(self) -> None:
        # By the key of the first block, which no other segment can share.
        self._segments: dict[int, Segment] = {}

    def __len__(self) -> int:
        return len(self._segments)

    def find(self, keys: list[int]) -> Path:
        path, block = [], 0
        while block < len(keys) and (segment := self._segments.get(keys[block])) is not None:
            end = _end_of_match(segment, keys)
            path.append((segment, EDGES[end] - EDGES[block]))
            block = end
        return path

    def add(self, keys: list[int]) -> Segment:
        """Returns the segment in which the prompt ends. There must be at least one key."""
        last, block = None, 0
        while block < len(keys) and (segment := self._segments.get(keys[block])) is not None:
            block = _end_of_match(segment, keys)
            last = segment if block == segment.end_block else self._split(segment, block)
        if last is not None and (block == len(keys) or not last.children):
            # A conversation that only grows stays one segment.
            last.keys += keys[block:]
            return last
        if last is not None:
            last.children += 1
        self._segments[keys[block]] = leaf = Segment(last, block, keys[block:])
        return leaf

    def prune(self, segment: Segment | None) -> None:
        """Call when a segment has lost a holder."""
        while segment is not None and not (segment.holders or segment.children):
            del self._segments[segment.keys[0]]
            if (segment := segment.parent) is not None:
                segment.children -= 1

    def _split(self, tail: Segment, block: int) -> Segment:
        """Returns the new head. Requests point at their last segment, so the tail stays itself."""
        count = block - tail.first_block
        head = Segment(tail.parent, tail.first_block, tail.keys[:count], 1, running=tail.running)
        tail.parent, tail.first_block, tail.keys = head, block, tail.keys[count:]
        self._segments[head.keys[0]], self._segments[tail.keys[0]] = head, tail
        for server, holding in list(tail.holders.items()):
            server.memory.split(holding, head, EDGES[block] - EDGES[head.first_block])
        return head


def _end_of_match(segment: Segment, keys: list[int]) -> int:
    """The first block at which the segment or the prompt ends, or the two differ."""
    first, own = segment.first_block, segment.keys
    count = min(len(own), len(keys) - first)
    if own[count - 1] != keys[first + count - 1]:
        count = bisect_left(range(count), True, key=lambda n: own[n] != keys[first + n])
    return first + count
