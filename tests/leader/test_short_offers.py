"""An executor in another process is sent only what is new in a turn, if it had the one before."""

import base64
from random import Random

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.executor.parsed_turns import ParsedTurns
from keelhaul.jobs.messages import Message
from keelhaul.jobs.packing import pack_with_turns
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.leader.protocol import Offer


class Talk:
    def __init__(self):
        models = [replace(model, context_tokens=1_000_000) for model in pool((4, 4))]
        self.partition, self.random = ScriptedPartition(models), Random(1)
        self.executor = self.partition.add_executor()
        self.partition.run(2)
        self.messages, self.offers = (Message("user", self.text(100_000)),), []
        receive = self.executor.receive

        def note_and_receive(now, node, orders):
            self.offers += [each.record.body for each in orders if isinstance(each, Offer)]
            receive(now, node, orders)

        self.executor.receive = note_and_receive

    def text(self, size):
        return base64.b85encode(self.random.randbytes(size)).decode()

    def submit(self, messages=None):
        self.messages = messages or (*self.messages, Message("assistant", "An answer."))
        self.messages += (Message("user", self.text(2000)),)
        request = JobRequest(steps=(StepRequest(),), messages=self.messages, tenant="tenant")
        body, turns = pack_with_turns(request)
        partition, self.offers = self.partition, []
        job = partition.leader.offer(
            partition.now, 0, replace(partition.record(), body=body), turns=turns
        )
        partition.run(0.1)
        return job

    def finish(self, job):
        """Returns whether each of its offers was short."""
        assert self.executor.runs[job.record.key_hash].request.messages == self.messages
        self.partition.run(0.5, answering=True)
        assert self.partition.state(job).status == "completed" and not self.partition.bugs
        return [len(body) < 10_000 for body in self.offers]


@pytest.fixture
def talk():
    talk = Talk()
    assert talk.finish(talk.submit()) == [False]
    return talk


def test_later_turns_are_sent_without_the_earlier_ones(talk):
    assert [talk.finish(talk.submit()) for _ in range(3)] == [[True]] * 3


def test_a_turn_is_sent_again_whole_if_another_has_gone_on_from_the_same_one(talk):
    first = (*talk.messages, Message("assistant", "An answer."))
    assert talk.finish(talk.submit(first)) == [True]
    assert talk.finish(talk.submit(first)) == [True, False]


def test_a_turn_that_is_sent_again_keeps_its_watchers(talk):
    partition, talk.executor._turns = talk.partition, ParsedTurns()
    partition.stall_notices(talk.executor)
    partition.watch(job := talk.submit())
    partition.pump()
    partition.deliver_notices(talk.executor)
    assert talk.executor.runs[job.record.key_hash].audience is not None
    assert talk.finish(job) == [True, False]


def test_one_that_was_cancelled_meanwhile_is_not_sent_again(talk):
    partition, talk.executor._turns = talk.partition, ParsedTurns()
    partition.stall_notices(talk.executor)
    partition.leader.fail(partition.now, talk.submit(), "cancelled", "The job was cancelled.")
    partition.deliver_notices(talk.executor)
    assert len(talk.offers) == 1 and not talk.executor.runs
