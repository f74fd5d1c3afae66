"""How provisional text finds its watchers. None of it is replicated.

A watcher subscribes at the leader, which passes that on to whichever executor has the job. The text
does not come back that way: every executor is connected to every node, so it sends the text to the
node that the watcher named, which is the watcher's own process or hands it there.

A subscription lapses unless it is renewed, and a renewal says how much its watcher has. So whatever
is lost on the way is sent again.

An executor that was paused or cut off may go on sending text for a job that has moved. So text
names its job's hand-out, and a watcher passes over any from an earlier one than it has seen.

A job's next executor first announces its hand-out, with an empty piece. A watcher then reports the
live text that it has, for the step to go on from. It has already stopped taking text of earlier
hand-outs, so an executor that wakes cannot add to what was reported.
"""

import msgspec

# A subscription is renewed well within this time.
WATCHED_S = 10.0
# Bounds what one slow client holds in the node that serves it.
MOST_CHARS_A_PIECE = 16_384

# The numbers of the watchers that it is for, and then the fields of a `Draft`.
Piece = tuple[list[int], int, int, int, str, int]


class Addressee(msgspec.Struct, frozen=True, array_like=True, gc=False, cache_hash=True):
    """A process that serves watchers, and the node through which it is reached."""

    machine: str
    worker: int
    node: str
    # Whether its client may resume elsewhere, so that text from its own machine needs a copy on
    # another. See `gateway/sending/text_copies.py`.
    needs_copy: bool = False


class Held(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A watcher's answer to the announcement of a hand-out."""

    handout: int
    # The text's model, and its transcript. Either is empty if there is nothing to continue.
    model: str = ""
    text: str = ""
    # Set if the text passed through here on its way to that machine's resumable clients.
    copy_for: str = ""


class Subscriber(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A watcher that has `offset` code points of the attempt `source`, or zeros at first."""

    to: Addressee
    # No other process uses it, not even a later one under the same name.
    number: int
    source: int = 0
    offset: int = 0
    held: Held | None = None


class Drafts(msgspec.Struct, array_like=True, gc=False, tag=35):
    to: Addressee
    pieces: list[Piece]
    # The highest in any `Watch` of these pieces' jobs.
    handout: int | None = None
    # By source: the model of each text that begins in these pieces and could be continued.
    writers: dict[int, str] = {}
    # If `to.needs_copy`: the key hash and the id of each such text's job.
    jobs: dict[int, tuple[bytes, str]] = {}
    # Set by an executor that wants these back, once the node has kept a copy.
    is_for_copy: bool = False


class Subscriptions:
    """One job's. The leader keeps them for the job's next executor."""

    def __init__(self) -> None:
        # By number, in the order in which they lapse.
        self._lapsing: dict[int, tuple[float, Subscriber]] = {}

    @property
    def has_any(self) -> bool:
        return bool(self._lapsing)

    @property
    def has_only_one(self) -> bool:
        return len(self._lapsing) == 1

    def renew(self, now: float, subscriber: Subscriber) -> None:
        self._lapsing.pop(subscriber.number, None)
        self._lapsing[subscriber.number] = now + WATCHED_S, subscriber
        self.lapse(now)

    def lapse(self, now: float) -> bool:
        """True if any did."""
        lapsing, before = self._lapsing, len(self._lapsing)
        while lapsing and lapsing[oldest := next(iter(lapsing))][0] < now:
            del lapsing[oldest]
        return len(lapsing) < before

    def current(self) -> list[Subscriber]:
        return [subscriber for _, subscriber in self._lapsing.values()]
