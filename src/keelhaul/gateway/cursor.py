"""A place in the feed of ended jobs: an index in each shard of each partition."""

import base64
import hashlib
from typing import Annotated

import msgspec

from keelhaul.jobs.problem import Problem
from keelhaul.membership.identity import ClusterLayout

_Index = Annotated[int, msgspec.Meta(ge=0, lt=1 << 48)]
_decode = msgspec.msgpack.Decoder(tuple[int, list[list[_Index]]]).decode


def write_cursor(layout: ClusterLayout, positions: list[list[int]]) -> str:
    encoded = msgspec.msgpack.encode((_mark(layout), positions))
    return base64.urlsafe_b64encode(encoded).decode().rstrip("=")


def read_cursor(layout: ClusterLayout, cursor: str) -> list[list[int]]:
    if not cursor:
        return [[] for _ in range(layout.partitions)]
    try:
        mark, positions = _decode(base64.urlsafe_b64decode(f"{cursor}=="))
    except (ValueError, msgspec.DecodeError):
        mark, positions = -1, []
    if mark != _mark(layout) or not positions or layout.partitions % len(positions):
        raise Problem(400, "invalid_request", "`cursor` is not one of this cluster's.")
    # A partition that was split since has passed its indexes on to each of its parts.
    return positions * (layout.partitions // len(positions))


def _mark(layout: ClusterLayout) -> int:
    """Tells clusters apart. The cluster's id is not used directly, since it keys the key hashes."""
    return int.from_bytes(hashlib.blake2b(layout.id, digest_size=4).digest())
