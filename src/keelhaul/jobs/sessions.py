"""What a job knows of its session: the calls that an agent says are one piece of work.

It is all stored with the job, so any router can run it and learn from its feedback.
`leader/sessions.py` keeps it from one call to the next.
"""

import hashlib

import msgspec

MAX_CALLS = 256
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


class SessionCall(msgspec.Struct, frozen=True, omit_defaults=True):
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


def session_tag(session: str, tag: str | None = None) -> str:
    """A hidden tag, by which lists find a session's jobs, or those of them that have `tag`.

    Archives hold it, so it must never change.
    """
    digest = hashlib.blake2b(msgspec.msgpack.encode((session, tag)), digest_size=16).hexdigest()
    return _TAG_PREFIX + digest


def is_session_tag(tag: str) -> bool:
    return tag.startswith(_TAG_PREFIX)
