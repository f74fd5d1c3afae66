"""What a job knows of its session: the calls that an agent says are one piece of work.

It is all stored with the job, so any router can run it and learn from its feedback.
`session_table.py` follows a session from one call to the next.
"""

import hashlib
from collections.abc import Sequence

import msgspec

from keelhaul.jobs.result import StepResult

# A session is over after this many calls, this long after its deadline, or after this long idle.
MAX_CALLS, AFTER_DEADLINE_S, IDLE_S = 256, 60.0, 300.0
# A call carries at most this many of the steps before it.
MAX_EARLIER_STEPS = 32
_TAG_PREFIX = "\0"


class EarlierStep(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a step of an earlier call went. It holds none of that call's text."""

    kind: str
    depth: int
    output_tokens: int
    # Each output's model, score and `Decision.answer`. The one that was committed is last.
    outputs: tuple[tuple[str, float | None, int], ...]


_decode_earlier = msgspec.msgpack.Decoder(tuple[EarlierStep, ...]).decode


class SessionCall(msgspec.Struct, frozen=True, omit_defaults=True):
    """As routing sees it. A stored request has only what the client's headers said.

    The rest comes from `records.Call`, except in the jobs of releases up to 0.7.0.
    """

    id: str
    # For the whole session, and the time since its first call.
    deadline_s: float | None = None
    elapsed_s: float = 0.0
    # Whether the job's own `deadline_s` is what is left of that. It is negative for a late call.
    shares_deadline: bool = False
    # Whether an earlier call was accepted.
    has_begun: bool = False
    # How many calls ran one after another before it, the last one's kind, and the time since then.
    depth: int = 0
    follows_kind: str = ""
    pause_s: float = 0.0
    # Whether it came while another call was under way.
    overlaps: bool = False
    earlier: tuple[EarlierStep, ...] = ()


class BeforeHeaders(msgspec.Struct, frozen=True, array_like=True):
    """The fields that headers may set, as they were without them."""

    workflow: str | None
    deadline_s: float | None
    # By index, for the steps that were relabelled. None stands for the default.
    kinds: dict[int, str | None]
    # How many of its tags are the body's. None stands for all.
    own_tags: int | None = None


def earlier_step(kind: str, depth: int, step: StepResult) -> EarlierStep:
    """Of a step that a model ran."""
    drafts = [each for each in step.routing if each.outcome == "outscored"]
    answer = next((each.answer for each in step.routing if each.outcome == "committed"), 0)
    outputs = [(each.model, each.quality_score, each.answer) for each in drafts]
    outputs.append((step.model, step.quality_score, answer))
    return EarlierStep(kind, depth, step.output_tokens, tuple(outputs))


def pack_step(kind: str, depth: int, step: StepResult) -> bytes:
    """A leader passes it on to later calls unread."""
    return msgspec.msgpack.encode(earlier_step(kind, depth, step))


def join_steps(steps: Sequence[bytes]) -> bytes:
    return msgspec.msgpack.encode(list(map(msgspec.Raw, steps))) if steps else b""


def unpack_earlier(joined: bytes) -> tuple[EarlierStep, ...]:
    return _decode_earlier(joined) if joined else ()


def session_key(tenant: str, session: str) -> bytes:
    """What logs know a session by, so it must never change."""
    return hashlib.blake2b(msgspec.msgpack.encode((tenant, session)), digest_size=16).digest()


def session_tag(session: str, tag: str | None = None) -> str:
    """A hidden tag, by which lists find a session's jobs, or those of them that have `tag`.

    Archives hold it, so it must never change.
    """
    digest = hashlib.blake2b(msgspec.msgpack.encode((session, tag)), digest_size=16).hexdigest()
    return _TAG_PREFIX + digest


def is_session_tag(tag: str) -> bool:
    return tag.startswith(_TAG_PREFIX)
