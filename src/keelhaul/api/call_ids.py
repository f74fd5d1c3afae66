"""The id under which a chat's caller gets a call that its job waits for.

Servers reuse their own ids, so this one names the job too. The caller's next request then finds
the job at any node, with no index. It has 40 characters, which is the most that OpenAI takes.
"""

import base64
import hashlib
import re

_OWN_ID = re.compile(r"call_([A-Za-z0-9_-]{35})")
_ID_CHARS = 40
_JOB_PREFIX = "job_"
# A job's id has 20 bytes, or 21 if it names a generation. The first generation, 0, is never named.
_KEY_HASH_BYTES, _JOB_BYTES, _CALL_BYTES = 16, 21, 5


def own_call_id(job_id: str, stored_id: str) -> str:
    job = bytes.fromhex(job_id.removeprefix(_JOB_PREFIX))
    padding = bytes(_JOB_BYTES - len(job))
    # It comes last, since some chat templates keep only the end of an id.
    call = hashlib.blake2b(stored_id.encode(), digest_size=_CALL_BYTES, key=job).digest()
    packed = job[:_KEY_HASH_BYTES] + padding + job[_KEY_HASH_BYTES:] + call
    return "call_" + base64.urlsafe_b64encode(packed).decode().rstrip("=")


def job_named_by(call_id: str) -> str | None:
    """Another's id may have the same form, so the job may not exist."""
    if (match := _OWN_ID.fullmatch(call_id)) is None:
        return None
    job = base64.urlsafe_b64decode(match[1] + "=")[:_JOB_BYTES]
    return _JOB_PREFIX + (job[:_KEY_HASH_BYTES] + job[_KEY_HASH_BYTES:].removeprefix(b"\0")).hex()


def may_name_a_job(body: bytes) -> bool:
    """Whether the last call id in a request that has yet to be decoded has this form."""
    start = body.rfind(b'"call_') + 1
    found = body[start : start + _ID_CHARS + 1].decode("latin-1")
    return start > 0 and found.endswith('"') and _OWN_ID.fullmatch(found[:-1]) is not None
