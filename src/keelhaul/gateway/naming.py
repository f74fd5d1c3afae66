"""Job ids, and the key hash that ties an idempotency key to its job and its shard.

An id is a key hash plus a nonce, so one index finds a job by key or by id, and a key that is used
again after its job is gone still gets a new id. Once partitions have been added, the generation
stands between the two, so that the id says which partition has the job.
"""

import hashlib
import os
import re
from typing import NamedTuple

import msgspec

from keelhaul.jobs.records import Accepted
from keelhaul.jobs.row import Row

_KEY_HASH_BYTES = 16
_NONCE_BYTES = 4
_DELETION_BYTES = 6
_JOB_ID = re.compile(r"job_([0-9a-f]{32})(?:[0-9a-f]{2})?[0-9a-f]{8}")


class Named(NamedTuple):
    """The job that a key hash has."""

    job_id: str
    created_at: float
    # If the job's deadline is what its session had left: that time.
    left_s: float | None = None

    @classmethod
    def of(cls, job: Accepted) -> "Named":
        return cls(job.job_id, job.created_at, job.session_left_s)


def hash_key(cluster_id: bytes, tenant: str, key: str) -> bytes:
    """Keyed by the cluster's id, so that no client can aim its jobs at one shard."""
    scoped = msgspec.msgpack.encode((tenant, key.encode(errors="surrogateescape")))
    return hashlib.blake2b(scoped, digest_size=_KEY_HASH_BYTES, key=cluster_id).digest()


def hash_call(cluster_id: bytes, tenant: str, session: str, key: str | None, shards: int) -> bytes:
    """The key hash of a session's call. It names the session's partition, and its first shard."""
    own = random_key_hash()
    if key is not None:
        scoped = msgspec.msgpack.encode((tenant, key.encode(errors="surrogateescape"), session))
        own = hashlib.blake2b(scoped, digest_size=_KEY_HASH_BYTES, key=cluster_id).digest()
    in_first_shard = int.from_bytes(own[4:8]) - shard_of(own, shards)
    return hash_key(cluster_id, tenant, session)[:4] + in_first_shard.to_bytes(4) + own[8:]


def in_conversation(key_hash: bytes, cluster_id: bytes, tenant: str, conversation: bytes) -> bytes:
    """The key hash, changed to name the partition of the conversation's other turns."""
    scoped = msgspec.msgpack.encode((tenant, conversation))
    return hashlib.blake2b(scoped, digest_size=4, key=cluster_id).digest() + key_hash[4:]


def random_key_hash() -> bytes:
    return os.urandom(_KEY_HASH_BYTES)


def verdict_key_hash(key_hash: bytes, job_id: str) -> bytes:
    """The key hash of a job's verdict, which falls in the job's own partition and shard."""
    return key_hash[:8] + hashlib.blake2b(job_id.encode(), digest_size=_KEY_HASH_BYTES - 8).digest()


def deletion_name(row: Row) -> int:
    """A positive number for a deletion. Its index would tell a tenant how busy the others are."""
    place = msgspec.msgpack.encode((row.index, float(row.ended_s)))
    return 1 + int.from_bytes(hashlib.blake2b(place, digest_size=_DELETION_BYTES).digest())


def new_job_id(key_hash: bytes, generation: int = 0) -> str:
    named = f"{generation:02x}" if generation else ""
    return f"job_{key_hash.hex()}{named}{os.urandom(_NONCE_BYTES).hex()}"


def key_hash_of_id(job_id: str) -> bytes | None:
    match = _JOB_ID.fullmatch(job_id)
    return bytes.fromhex(match[1]) if match else None


def shard_of(key_hash: bytes, shards: int) -> int:
    return int.from_bytes(key_hash[4:8]) % shards
