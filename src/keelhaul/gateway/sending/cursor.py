"""A place in the feed of ended jobs: an index in each shard of each partition, and its term.

A cursor is sealed for its tenant. For any other it would skip jobs, and its indexes would show how
much the others write.
"""

import base64
import hashlib
from typing import Annotated, NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from keelhaul.jobs.problem import Problem
from keelhaul.membership.generations import Generations
from keelhaul.membership.identity import ClusterLayout

_INDEX_BYTES, _TERM_BYTES = 6, 8
_Index = Annotated[int, msgspec.Meta(ge=0, lt=1 << 8 * _INDEX_BYTES)]
_decode_unsealed = msgspec.msgpack.Decoder(tuple[int, list[list[_Index]]]).decode


class Place(NamedTuple):
    """In one partition, by shard. Both are empty at first, and the terms if they are unknown."""

    positions: list[int]
    terms: list[int]


def write_cursor(layout: ClusterLayout, tenant: str | None, places: list[Place]) -> str:
    # Of one width, so that the cursor's length says nothing either.
    packed = [
        [
            (terms[shard].to_bytes(_TERM_BYTES) if terms else b"") + index.to_bytes(_INDEX_BYTES)
            for shard, index in enumerate(positions)
        ]
        for positions, terms in places
    ]
    sealed = _cipher(layout).encrypt(msgspec.msgpack.encode(packed), _purpose(tenant))
    return base64.urlsafe_b64encode(sealed).decode().rstrip("=")


def read_cursor(
    layout: ClusterLayout, known: Generations, tenant: str | None, cursor: str
) -> list[Place]:
    places = [Place([], [])]
    try:
        if cursor:
            places = _places(layout, tenant, base64.urlsafe_b64decode(f"{cursor}=="))
    except (ValueError, msgspec.DecodeError):
        places = []
    if (spread := known.spread(places, Place([], []))) is None:
        detail = "`cursor` is not one that this cluster made for this `tenant`."
        if layout.former_ids:
            detail += " The cluster has been recovered, so a reader from before must start again."
        raise Problem(400, "invalid_request", detail)
    return spread


def _places(layout: ClusterLayout, tenant: str | None, data: bytes) -> list[Place]:
    try:
        opened = _cipher(layout).decrypt(data, _purpose(tenant))
    except InvalidTag:
        # Readers keep their cursors, and those of 0.4.0 are not sealed. They name only the cluster.
        mark, positions = _decode_unsealed(data)
        is_own = mark == int.from_bytes(hashlib.blake2b(layout.id, digest_size=4).digest())
        return [Place(shards, [0] * len(shards)) for shards in positions] if is_own else []
    return [
        Place(
            [int.from_bytes(each[-_INDEX_BYTES:]) for each in shards],
            [int.from_bytes(term) for each in shards if (term := each[:-_INDEX_BYTES])],
        )
        for shards in msgspec.msgpack.decode(opened, type=list[list[bytes]])
    ]


def _cipher(layout: ClusterLayout) -> AESSIV:
    return AESSIV(hashlib.blake2b(b"feed cursor", digest_size=32, key=layout.id).digest())


def _purpose(tenant: str | None) -> list[bytes]:
    return [msgspec.msgpack.encode(tenant)]
