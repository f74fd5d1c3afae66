"""The provisional text of the jobs that somebody is watching. None of it is replicated.

Each process that serves watchers has one feed, and polls it for the new text of all their jobs.
A subscription lapses unless it is renewed, and a renewal says how much its watcher has. So whatever
is lost on the way, or with a leader, is sent again.
"""

import math
from dataclasses import dataclass, field

from keelhaul.jobs.step_ids import StepId
from keelhaul.jobs.view import Draft

# A subscription is renewed well within this time. After it the executor is told to stop sending.
WATCHED_S = 10.0
# Bounds what one slow client holds in the node that serves it.
MOST_CHARS_A_PIECE = 16_384
_MOST_CHARS_A_POLL = 1 << 20

# A subscription's number, and then the fields of a `Draft`.
Piece = tuple[int, int, int, int, str, int]


@dataclass(slots=True, eq=False)
class Subscription:
    # The watcher has been sent `offset` code points of the attempt `source`.
    source: int
    offset: int
    lapses_at: float


@dataclass(slots=True, eq=False)
class Feed:
    used_at: float
    # How many polls were answered, by which a process learns that it missed an answer.
    answers: int = 0
    answered_at: float = -math.inf
    # Whether some of the changes start an attempt's text.
    is_urgent: bool = False
    # By number: the subscriptions that may have text to send.
    changed: dict[int, tuple[Subscription, "LatestDraft"]] = field(default_factory=dict)

    def answer(self, now: float) -> list[Piece]:
        """The pieces that start an attempt come first."""
        self.answers, self.answered_at, self.is_urgent = self.answers + 1, now, False
        firsts, others = list[Piece](), list[Piece]()
        chars, changed, self.changed = 0, self.changed, {}
        for number, (subscription, drafting) in changed.items():
            if chars > _MOST_CHARS_A_POLL:
                self.changed[number] = subscription, drafting
            elif (held := drafting.text) is not None:
                start = subscription.offset if held.source == subscription.source else 0
                if text := held.text[start : start + MOST_CHARS_A_PIECE]:
                    piece = number, held.step, held.attempt, start, text, held.source
                    (others if start else firsts).append(piece)
                    subscription.source, subscription.offset = held.source, start + len(text)
                    chars += len(text)
        return firsts + others


@dataclass(slots=True, eq=False)
class LatestDraft:
    """The latest attempt at one of a job's running steps, as far as it has got."""

    watched_until: float
    text: Draft | None = None
    # By feed and number, in the order in which they lapse.
    subscriptions: dict[tuple[Feed, int], Subscription] = field(default_factory=dict)

    def subscribe(self, now: float, feed: Feed, number: int, source: int, offset: int) -> None:
        subscriptions = self.subscriptions
        subscriptions.pop((feed, number), None)
        subscriptions[feed, number] = subscription = Subscription(source, offset, now + WATCHED_S)
        while subscriptions[oldest := next(iter(subscriptions))].lapses_at < now:
            del subscriptions[oldest]
        if self.text is not None:
            feed.changed[number] = subscription, self
            feed.is_urgent |= self.text.source != source

    def end(self, step: StepId) -> None:
        if self.text is not None and self.text.step == step:
            self.text = None

    def add(self, draft: Draft) -> None:
        held = self.text
        if draft.offset == 0:
            self.text = draft
        elif held is not None and held.source == draft.source and draft.offset == len(held.text):
            held.text += draft.text
        for (feed, number), subscription in self.subscriptions.items():
            feed.changed[number] = subscription, self
            if not draft.offset:
                feed.is_urgent = True
