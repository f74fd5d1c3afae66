"""Who watches a job, and the text that a newcomer has missed. See `leader/drafts.py`."""

from collections.abc import Callable

from msgspec.structs import replace

from keelhaul.jobs.view import Draft
from keelhaul.leader.drafts import (
    MOST_CHARS_A_PIECE,
    Addressee,
    Drafts,
    Held,
    Piece,
    Subscriber,
    Subscriptions,
)


class DraftOutbox:
    def __init__(self) -> None:
        self._drafts: dict[tuple[Addressee, int | None], Drafts] = {}
        # Called when there is a new message to send.
        self.wake: Callable[[], None] = lambda: None

    def __bool__(self) -> bool:
        return bool(self._drafts)

    def add(
        self,
        to: Addressee,
        handout: int | None,
        piece: Piece,
        writer: str = "",
        job: tuple[bytes, str] = (b"", ""),
    ) -> None:
        if to.needs_copy and not writer:
            to = replace(to, needs_copy=False)  # Nothing could go on from the copy.
        if (drafts := self._drafts.get((to, handout))) is None:
            drafts = self._drafts[to, handout] = Drafts(to, [], handout)
            self.wake()
        drafts.pieces.append(piece)
        if writer and not piece[3]:
            drafts.writers[source := piece[5]] = writer
            if to.needs_copy:
                drafts.jobs[source] = job

    def pop(self) -> Drafts:
        return self._drafts.popitem()[1]


class Audience:
    __slots__ = (
        "_asked",
        "_chars",
        "_handout",
        "_has_moved",
        "_job",
        "_numbers",
        "_outbox",
        "_pieces",
        "_subscriptions",
        "_unreported",
        "_writer",
        "has_any_report",
        "latest",
        "longest",
        "sole_source",
    )

    def __init__(
        self, outbox: DraftOutbox, job: tuple[bytes, str] = (b"", ""), *, has_moved: bool
    ) -> None:
        """`job` is its key hash and its id."""
        self._job = job
        # Names the latest attempt at the step that is shown. Its text is joined only when wanted.
        self.latest: Draft | None = None
        # Its source while only one watcher reads it, and else 0. See `eventloop/listeners.py`.
        self.sole_source = 0
        self._pieces: list[str] = []
        self._chars, self._writer = 0, ""
        # For a job that has moved: the watchers that have yet to report, and the longest report.
        self._asked: set[int] = set()
        self._unreported: dict[int, Addressee] = {}
        self.longest: Held | None = None
        self.has_any_report = False
        self._outbox, self._has_moved = outbox, has_moved
        self._handout: int | None = None
        self._subscriptions = Subscriptions()
        # The subscribers' numbers by process, or None if that must be worked out again.
        self._numbers: dict[Addressee, list[int]] | None = None

    def renumber(self, handout: int | None) -> None:
        """An unsettled leader may give a lower number than watchers have seen, so it is ignored."""
        if handout is None or self._handout is None or handout > self._handout:
            self._handout = handout

    def subscribe(self, now: float, subscriber: Subscriber) -> None:
        self._subscriptions.renew(now, subscriber)
        self._numbers = None
        if subscriber.held is not None and subscriber.held.handout == self._handout:
            self.has_any_report = True
        if subscriber.to.needs_copy or not self._subscriptions.has_only_one:
            self.sole_source = 0
        if (held := self.latest) is not None:
            start = subscriber.offset if held.source == subscriber.source else 0
            if start < self._chars:
                self._pieces = ["".join(self._pieces)]
                text = self._pieces[0][start : start + MOST_CHARS_A_PIECE]
                piece = [subscriber.number], held.step, held.attempt, start, text, held.source
                self._outbox.add(subscriber.to, self._handout, piece, self._writer, self._job)
        elif self._has_moved:
            self._announce(subscriber)
            self._note_report(subscriber)

    def ask_again(self) -> None:
        """An announcement is lost if the way to its watcher is down just then."""
        for subscriber in self._subscriptions.current():
            if subscriber.number in self._unreported:
                self._announce(subscriber)

    def _announce(self, subscriber: Subscriber) -> None:
        """An earlier executor may wake and speak before this one has any text of its own."""
        empty = [subscriber.number], 0, 0, 0, "", subscriber.source
        self._outbox.add(subscriber.to, self._handout, empty)

    def _note_report(self, subscriber: Subscriber) -> None:
        if subscriber.number not in self._asked:
            self._asked.add(subscriber.number)
            self._unreported[subscriber.number] = subscriber.to
        # A leader keeps subscriptions, so this may be a report to an earlier executor.
        if (held := subscriber.held) is None or held.handout != self._handout:
            return
        self._unreported.pop(subscriber.number, None)
        longest = self.longest or Held(0)
        if held.text and (len(held.text), held.copy_for) > (len(longest.text), longest.copy_for):
            self.longest = held

    @property
    def awaits_reports(self) -> bool:
        """A copy answers for the clients behind it, which have probably died with the executor."""
        copied = self.longest.copy_for if self.longest else ""
        return any(not (to.needs_copy and to.machine == copied) for to in self._unreported.values())

    def is_on(self, machine: str) -> bool:
        return any(to.machine == machine for to in self._group())

    def has_left(self, now: float) -> bool:
        if self._subscriptions.lapse(now):
            self._numbers = None
        return not self._subscriptions.has_any

    def add(self, attempt: Draft, offset: int, text: str, writer: str = "") -> None:
        """`attempt` names the text's source. `writer` is its model, if it could be continued."""
        if offset == 0:
            self.latest, self._pieces, self._chars, self._writer = attempt, [], 0, writer
            self.longest = None
        elif self.latest is None or self.latest.source != attempt.source:
            return
        # Its start may have come by `relay`.
        if 0 <= (seen := self._chars - offset) <= len(text):
            self.sole_source = attempt.source if self._subscriptions.has_only_one else 0
            if seen < len(text) or not seen:
                self.relay(self._chars, text[seen:])

    def relay(self, offset: int, text: str) -> bool:
        """Sends more of the latest attempt's text. False if that would leave a gap."""
        if offset != self._chars or (latest := self.latest) is None:
            return False
        self._pieces.append(text)
        self._chars += len(text)
        text, writer = text[:MOST_CHARS_A_PIECE], self._writer
        for to, numbers in (self._numbers or self._group()).items():
            piece = numbers, latest.step, latest.attempt, offset, text, latest.source
            self._outbox.add(to, self._handout, piece, writer, self._job)
            if writer and to.needs_copy:
                self.sole_source = 0
        return True

    def _group(self) -> dict[Addressee, list[int]]:
        self._numbers = numbers = dict[Addressee, list[int]]()
        for subscriber in self._subscriptions.current():
            numbers.setdefault(subscriber.to, []).append(subscriber.number)
        return numbers
