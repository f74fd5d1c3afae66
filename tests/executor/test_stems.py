"""A live step that has moved goes on from the longest text that its watchers report to it."""

from types import SimpleNamespace

import pytest

from keelhaul.executor.audience import Audience, DraftOutbox
from keelhaul.executor.stems import REPORTS_WITHIN_S, SOLE_READER_S, StemGate
from keelhaul.jobs.records import Entry, Unattended
from keelhaul.jobs.request import JobRequest
from keelhaul.leader.drafts import Addressee, Held, Subscriber
from keelhaul.routing.interface import Stem

HERE = Addressee("n1", 0, "n1")
HANDOUT = 5


class Moved:
    """A step with two watchers, which the gate has just held back."""

    is_live, has_awaited_stem, stem, step = True, False, None, 0

    def __init__(self, *, attended=False, records=()):
        self.outbox, self.gate = DraftOutbox(), StemGate()
        audience = Audience(self.outbox, has_moved=True)
        self.run = SimpleNamespace(handout=HANDOUT, audience=audience, spotlight=self, stems={})
        self.run.request = JobRequest(attended=attended)
        self.run.history = [Entry(0, 0.0, record) for record in records]
        audience.renumber(HANDOUT)
        for number in 1, 2:
            self.report(number, None)
        assert not self.gate.admits(0.0, self)

    def report(self, number, held, to=HERE):
        self.run.audience.subscribe(0.0, Subscriber(to, number, held=held))
        self.outbox.pop()
        return self.gate.take_if_told(0.0, self.run)


def test_it_waits_for_every_watcher():
    step = Moved()
    assert step.report(1, Held(HANDOUT, "small", "So far")) is None
    assert step.report(2, Held(HANDOUT - 1, "small", "A report to an earlier executor")) is None
    assert step.report(2, Held(HANDOUT, "small", "So")) is step
    assert step.gate.admits(0.1, step) and step.stem == Stem("So far", "small")


def test_a_silent_watcher_is_asked_again_and_then_left_out():
    step = Moved()
    step.report(1, Held(HANDOUT, "small", "So far"))
    assert step.gate.take_overdue(0.1) == []
    assert [piece[0] for piece in step.outbox.pop().pieces] == [[2]]
    assert step.gate.take_overdue(REPORTS_WITHIN_S) == [step]
    assert step.gate.admits(REPORTS_WITHIN_S, step) and step.stem.text == "So far"


def test_a_keyless_chat_waits_for_its_paused_reader():
    step = Moved(attended=True)
    assert step.gate.take_overdue(SOLE_READER_S) == []
    step.report(1, Held(HANDOUT, "small", "So far"))
    assert step.gate.take_overdue(SOLE_READER_S) == [step]
    assert step.gate.admits(SOLE_READER_S, step) and step.stem.text == "So far"


@pytest.mark.parametrize(("records", "more_s"), [((), SOLE_READER_S), ([Unattended(b"", "")], 0)])
def test_but_not_for_ever_nor_if_it_was_told_to_go_on(records, more_s):
    step = Moved(attended=True, records=records)
    assert step.gate.take_overdue(REPORTS_WITHIN_S + more_s) == [step]


def test_under_a_new_leader_it_waits_for_a_watcher_that_has_text():
    step = Moved()
    step.gate.note_new_leader(0.0)
    assert step.report(1, Held(HANDOUT)) is step.report(2, Held(HANDOUT)) is None
    assert step.report(3, Held(HANDOUT, "small", "So far")) is step


@pytest.mark.parametrize(
    ("copy_for", "is_resumable", "waits"),
    [("n2", True, False), ("n2", False, True), ("n3", True, True), ("", True, True)],
)
def test_it_waits_for_no_client_whose_text_passed_through_a_copy(copy_for, is_resumable, waits):
    step = Moved()
    step.report(3, None, Addressee("n2", 0, "n2", needs_copy=is_resumable))
    step.report(1, Held(HANDOUT, "small", "So far"))
    assert (step.report(2, Held(HANDOUT, "small", "So far", copy_for)) is None) is waits
