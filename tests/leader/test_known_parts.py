"""A turn's way from the process that took it, through its leader, to its executor."""

import base64
import itertools
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from keelhaul.executor.parsed_turns import ParsedTurns
from keelhaul.jobs.blanking import BLANK
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.messages import Message
from keelhaul.jobs.packing import (
    expanded_bytes,
    join_request,
    pack_request,
    pack_with_turns,
    unpack_frames,
    unpack_request,
)
from keelhaul.jobs.records import Accepted, Checked, Deleted, Entry, Expired, Part
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.shared_text import MOST_DEPTH, child_of, path_to
from keelhaul.leader.shared_text import KnownParts

STEPS = (StepRequest(tools=({"type": "function", "function": {"name": "f"}},)),)


class Way:
    def __init__(self):
        self.executor, self.ledger, self.parts = ParsedTurns(), Ledger(), {}
        self.random, self.term, self.indexes = Random(1), 0, itertools.count(1)
        self.elect()

    def elect(self, *, commits=True):
        self.leader, self.term = KnownParts(), self.term + 1
        self.leader.inherit = partial(self.ledger.inherit_part, term=self.term)
        self.leader.tick(0.0, 1e9)
        if commits:
            self.commit(None)

    def commit(self, *records):
        for record in records:
            self.ledger.apply(next(self.indexes), Entry(self.term, 0.0, record))

    def turn(self, messages, size=3000):
        text = base64.b85encode(self.random.randbytes(size)).decode() + ' é"]]'
        return *messages, Message("assistant", "An answer."), Message("user", text)

    def send(self, messages, clock_s=0.0, **fields):
        """Returns the job's place, and how many bytes went to the leader."""
        request = JobRequest(steps=STEPS, messages=messages)
        body, turns = pack_with_turns(request, may_omit=True)
        job_id = f"job_{len(self.parts)}"
        job = replace(Accepted(job_id.encode(), job_id, "tenant", 0.0, body), **fields)
        sent = len(body)
        if not turns[0].frames and (completed := self.leader.complete(job, turns)):
            job, turns = completed
        elif not turns[0].frames:
            body, turns = pack_with_turns(request)
            job, sent = replace(job, body=body), sent + len(body)
        assert expanded_bytes(job.body) == expanded_bytes(pack_request(request))
        self.parsed = self.executor.unpack(clock_s, job)
        part, stored = self.leader.split(clock_s, job, turns)
        self.commit(part, stored)
        self.parts[part.place] = unpack_frames(part.body)
        frames = [frame for place in path_to(stored.place) for frame in self.parts[place]]
        assert self.parsed == request == unpack_request(join_request(stored.body, frames))
        return stored.place, sent


@pytest.fixture
def begun():
    way = Way()
    way.send(messages := way.turn([Message("user", "A task.")], 100_000))
    return way, way.turn(messages)


def test_a_turn_is_sent_and_parsed_without_the_earlier_ones(begun):
    way, messages = begun
    first = way.parsed.messages[0]
    for depth in range(1, MOST_DEPTH):
        place, sent = way.send(messages)
        assert (len(place.path), way.parsed.messages[0] is first) == (depth, True) and sent < 32_000
        messages = way.turn(messages)
    assert way.send(messages)[0].path == b""


@pytest.mark.parametrize("fields", [{"tenant": "another"}, {"is_unstored": True}])
def test_it_shares_nothing_with_another_tenant_or_between_stored_and_unstored(begun, fields):
    way, messages = begun
    assert way.send(messages, **fields)[0].path == b""
    assert way.send(messages)[0].path == b"\0"


def test_an_executor_takes_nothing_from_another_tenant(begun):
    way, messages = begun
    first = way.parsed.messages[0]
    way.send(messages, tenant="another")
    assert way.parsed.messages[0] is not first


@pytest.mark.parametrize(("retention_s", "shares"), [(41, True), (39, False)])
def test_a_tree_takes_turns_for_a_quarter_of_the_retention(begun, retention_s, shares):
    way, messages = begun
    way.leader.tick(10.0, retention_s)
    way.leader.tick(10.0, 1e9)
    assert bool(way.send(messages, 10.0)[0].path) == shares


@pytest.mark.parametrize("seed", range(3))
def test_any_fork_repeat_or_edit_keeps_its_text(begun, seed):
    (way, messages), random = begun, Random(seed)
    histories, places = [messages], []
    for count in range(120):
        messages = random.choice(histories[-random.choice([1, 1, 3, 50]) :])
        if random.random() < 0.1:
            messages = messages[: random.randint(3, len(messages))]
        for _ in range(random.choice([0, 1, 1, 1, 3])):
            messages = way.turn(messages, random.choice([1, 3000, 3000, 70_000]))
        histories.append(messages)
        places.append(way.send(messages, 20.0 * count)[0])
        way.leader.tick(20.0 * count, 1e9)
        if random.random() < 0.1:
            way.leader.forget(random.choice(places))
    assert len(set(places)) == len(places) and any(any(place.path) for place in places)


@pytest.mark.parametrize("leaders", [1, 2, 3])
def test_each_of_the_next_two_leaders_adds_to_a_conversation_at_a_place_of_its_own(begun, leaders):
    way, messages = begun
    for _ in range(leaders):
        way.elect()
    place, _ = way.send(messages)
    assert place.path == {1: b"\x08", 2: b"\x09", 3: b""}[leaders]
    # The place is used once, and the new leader then goes on as if the tree were its own.
    assert way.send(way.turn(messages[:-2]))[0].path == b""
    assert way.send(way.turn(messages))[0].path == place.path + b"\0"


@pytest.mark.parametrize(
    "since",
    [
        lambda place: [Deleted(b"job", place=place)],
        lambda place: [Deleted(b"job", place=place), Checked((place,))],
        lambda place: [Expired(place.began_s)],
        lambda place: [Part(b"", child_of(place, 0), BLANK, "job", 0.0, False)],
    ],
    ids=["let go of", "checked", "expired", "has a child"],
)
def test_a_new_leader_adds_to_no_part_that_may_be_gone_or_has_a_child(begun, since):
    way, messages = begun
    way.commit(*since(*way.parts))
    way.elect()
    assert way.send(messages)[0].path == b""


def test_nor_before_an_entry_of_its_own_is_committed(begun):
    way, messages = begun
    way.elect(commits=False)
    assert way.send(messages)[0].path == b""


@pytest.mark.parametrize("fields", [{"tenant": "another"}, {"is_unstored": True}])
def test_nor_for_another_tenant_or_between_stored_and_unstored(begun, fields):
    way, messages = begun
    way.elect()
    assert way.send(messages, **fields)[0].path == b""
