"""A place in the feed of ended jobs: an index in each shard of each partition.

A cursor is sealed for its tenant. For any other it would skip jobs, and its indexes would show how
much the others write.
"""

import base64
import hashlib
from typing import Annotated

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from keelhaul.jobs.problem import Problem
from keelhaul.membership.identity import ClusterLayout

_INDEX_BYTES = 6
_Index = Annotated[int, msgspec.Meta(ge=0, lt=1 << 8 * _INDEX_BYTES)]
_decode_unsealed = msgspec.msgpack.Decoder(tuple[int, list[list[_Index]]]).decode


def write_cursor(layout: ClusterLayout, tenant: str | None, positions: list[list[int]]) -> str:
    # Of one width, so that the cursor's length says nothing either.
    indexes = [[index.to_bytes(_INDEX_BYTES) for index in shards] for shards in positions]
    sealed = _cipher(layout).encrypt(msgspec.msgpack.encode(indexes), _purpose(tenant))
    return base64.urlsafe_b64encode(sealed).decode().rstrip("=")


def read_cursor(layout: ClusterLayout, tenant: str | None, cursor: str) -> list[list[int]]:
    if not cursor:
        return [[] for _ in range(layout.partitions)]
    try:
        positions = _positions(layout, tenant, base64.urlsafe_b64decode(f"{cursor}=="))
    except (ValueError, msgspec.DecodeError):
        positions = []
    if not positions or layout.partitions % len(positions):
        detail = "`cursor` is not one that this cluster made for this `tenant`."
        raise Problem(400, "invalid_request", detail)
    # A partition that was split since has passed its indexes on to each of its parts.
    return positions * (layout.partitions // len(positions))


def _positions(layout: ClusterLayout, tenant: str | None, data: bytes) -> list[list[int]]:
    try:
        opened = _cipher(layout).decrypt(data, _purpose(tenant))
    except InvalidTag:
        # Readers keep their cursors, and those of 0.4.0 are not sealed. They name only the cluster.
        mark, positions = _decode_unsealed(data)
        is_own = mark == int.from_bytes(hashlib.blake2b(layout.id, digest_size=4).digest())
        return positions if is_own else []
    indexes = msgspec.msgpack.decode(opened, type=list[list[bytes]])
    return [[int.from_bytes(index) for index in shards] for shards in indexes]


def _cipher(layout: ClusterLayout) -> AESSIV:
    return AESSIV(hashlib.blake2b(b"feed cursor", digest_size=32, key=layout.id).digest())


def _purpose(tenant: str | None) -> list[bytes]:
    return [msgspec.msgpack.encode(tenant)]
