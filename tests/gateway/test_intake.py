"""A process's submissions, on their way to a leader whose pace the test sets."""

import asyncio
import random
from collections import Counter
from contextlib import suppress
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from keelhaul.admission.door import likeness
from keelhaul.config.schema import Config
from keelhaul.eventloop.request_context import RequestContext
from keelhaul.gateway.sending import intake
from keelhaul.gateway.sending.service import NodeService
from keelhaul.jobs.problem import Problem, busy
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.sessions import SessionCall
from keelhaul.jobs.trials import Trial, draw_trial

pytestmark = pytest.mark.simulation


class Leader:
    """Each turn reads all that has arrived, and then confirms the reads that were waiting."""

    def __init__(self, room=10**9, commit_turns=1, turn_s=0.001):
        self.intake, self.room, self.commit_turns = intake.Intake(), room, commit_turns
        self.now, self.turn_s = 0.0, turn_s
        self.intake._now = lambda: self.now
        self.arrived, self.most_a_turn, self.turned = 0, 0, asyncio.Event()

    async def submit(self, tenant="a", *, repeat=False, **options):
        async def send():
            self.arrived += 1
            self.room -= not repeat
            is_refused = self.room < 0 and not repeat
            for _ in range(1 if is_refused else self.commit_turns):
                await self.turned.wait()
            if is_refused:
                raise busy("Full.", 1, offers_wanted=1.5)
            return "job"

        async def is_taken():
            await self.turned.wait()
            return repeat

        try:
            return await self.intake.submit(0, tenant, send, is_taken, keyed=True, **options)
        except Problem as problem:
            return problem.code

    async def serve(self, submissions):
        """Returns the outcomes, and for each the turn in which it came."""
        tasks, turns = [asyncio.create_task(each) for each in submissions], {}
        for turn in range(1000):
            await asyncio.sleep(0)
            self.most_a_turn, self.arrived = max(self.most_a_turn, self.arrived), 0
            turns |= {task: turn for task in tasks if task.done() and task not in turns}
            if len(turns) == len(tasks):
                break
            self.now += self.turn_s
            turned, self.turned = self.turned, asyncio.Event()
            turned.set()
        return [task.result() for task in tasks], [turns[task] for task in tasks]


async def test_a_burst_is_paced_but_not_refused_nor_held_up_by_slow_commits():
    leader = Leader(commit_turns=100)
    outcomes, turns = await leader.serve(leader.submit() for _ in range(500))
    assert set(outcomes) == {"job"} and leader.most_a_turn <= 64 and max(turns) < 115


async def test_a_flood_is_refused_in_a_few_turns_and_spares_repeats_and_other_tenants():
    leader = Leader(room=100)
    flood = [leader.submit() for _ in range(3000)]
    outcomes, turns = await leader.serve([*flood, leader.submit("b"), leader.submit(repeat=True)])
    assert Counter(outcomes[:-2]) == {"job": 99, "busy": 2901}
    assert outcomes[-2:] == ["job", "job"] and turns[-2] == 1
    assert leader.most_a_turn <= 65 and max(turns) < 12


async def test_jobs_that_back_up_for_long_are_refused(monkeypatch):
    monkeypatch.setattr(intake, "_MOST_WAIT_S", 0)
    leader = Leader()
    outcomes, turns = await leader.serve(leader.submit() for _ in range(3000))
    assert 400 < outcomes.count("job") < 600 and max(turns) < 12
    assert set(outcomes) == {"job", "busy"}


async def test_new_sessions_that_back_up_get_no_later_call_refused(monkeypatch):
    monkeypatch.setattr(intake, "_MOST_WAIT_S", 0)
    leader, calls = Leader(), [SessionCall("new")] * 3000 + [SessionCall("a", has_begun=True)] * 5
    senders = [intake.sender_of(JobRequest("Why?", (), session=call)) for call in calls]
    outcomes, _ = await leader.serve(map(leader.submit, senders))
    assert outcomes.count("busy") > 2000 and outcomes[-5:] == ["job"] * 5


@pytest.mark.parametrize(("left_s", "most_sent"), [(9, 16), (3, 0)])
async def test_a_starved_process_sends_few_jobs_and_none_that_would_run_out_of_time(
    left_s, most_sent
):
    leader = Leader(commit_turns=20, turn_s=0.2)
    leader.intake._turn_s = lambda: leader.turn_s
    outcomes, _ = await leader.serve(leader.submit(left_s=left_s) for _ in range(100))
    assert most_sent / 2 <= outcomes.count("job") == 100 - outcomes.count("busy") <= most_sent


@pytest.mark.parametrize(("lull_s", "keeps_pace"), [(0, True), (3, False)])
async def test_a_full_process_sends_as_many_jobs_as_it_has_just_had_accepted(lull_s, keeps_pace):
    leader = Leader(commit_turns=5, turn_s=0.02)
    leader.intake._turn_s = lambda: leader.turn_s
    await leader.serve(leader.submit(left_s=9) for _ in range(100))
    leader.now, leader.turn_s = leader.now + lull_s, 0.12
    outcomes, turns = await leader.serve(leader.submit(left_s=9) for _ in range(70))
    assert (set(outcomes) == {"job"} and max(turns) <= 6) == keeps_pace


async def test_a_starved_process_refuses_new_sessions_before_calls_of_begun_ones():
    leader = Leader(commit_turns=5, turn_s=0.2)
    leader.intake._turn_s = lambda: leader.turn_s
    calls = [SessionCall(f"s{number}", has_begun=number < 100) for number in range(200)]
    senders = [intake.sender_of(JobRequest("Why?", (), session=call)) for call in calls]
    outcomes, _ = await leader.serve(leader.submit(sender, left_s=9) for sender in senders)
    refused, admitted = outcomes[:100].count("busy"), outcomes[100:].count("job")
    assert not (refused and admitted), (
        f"{admitted} new sessions got in, and {refused} calls of begun ones that came first did not"
    )


async def test_begun_sessions_hold_up_only_their_own_tenants_new_work_and_not_for_long():
    leader = Leader(commit_turns=5, turn_s=0.2)
    leader.intake._turn_s = lambda: leader.turn_s
    call = JobRequest("Why?", (), tenant="a", session=SessionCall("s", has_begun=True))
    crowd = [leader.submit(intake.sender_of(call), left_s=9) for _ in range(100)]
    others = [leader.submit("a"), leader.submit("b"), leader.submit("a", repeat=True)]
    assert (await leader.serve(crowd + others))[0][100:] == ["busy", "job", "job"]
    leader.now += 3
    assert (await leader.serve([leader.submit("a")]))[0] == ["job"]


@pytest.mark.parametrize(
    ("round_s", "left_s", "is_large", "refused"),
    [(2, 6.5, True, 49), (4, 9, True, 49), (2, 9, True, 0), (4, 9, False, 0), (0.5, 5, True, 0)],
)
async def test_a_large_job_is_not_sent_into_a_long_queue_with_too_little_time(
    round_s, left_s, is_large, refused
):
    leader, options = Leader(turn_s=round_s), {"left_s": left_s, "is_large": lambda: is_large}
    jobs = [leader.submit(repeat=number == 100, **options) for number in range(101)]
    outcomes, _ = await leader.serve(jobs)
    assert outcomes == ["job"] * (100 - refused) + ["busy"] * refused + ["job"]


@pytest.mark.parametrize(("size", "is_large"), [(100, False), (1 << 18, True)])
async def test_the_intake_is_told_which_jobs_are_large(size, is_large):
    service = NodeService("r1", Config((), ()), Mock(committed=None), is_runner=True)
    service.worker, service._intake = Mock(generations=Mock(partitions=1)), AsyncMock()
    service.worker.load.turn_s = 0
    request = JobRequest(random.Random(0).randbytes(size).hex(), (StepRequest(),))
    await service.submit(request, None, 0, RequestContext(60))
    assert service._intake.submit.call_args.kwargs["is_large"]() == is_large


async def test_a_distant_leader_gets_as_many_jobs_a_second_as_a_near_one():
    leader = Leader(turn_s=0.28)
    outcomes, _ = await leader.serve(leader.submit() for _ in range(3000))
    assert set(outcomes) == {"job"}


async def test_a_leader_that_is_slow_under_its_load_does_not_pass_for_a_distant_one():
    leader = Leader(room=100)
    await leader.serve(leader.submit() for _ in range(200))
    leader.turn_s = 0.5
    while leader.now < 200:
        leader.room = 300
        await leader.serve(leader.submit() for _ in range(1000))
    assert leader.most_a_turn <= 65


async def test_a_trial_takes_only_its_share_of_a_flood():
    random.seed(1)
    leader, trials, offered = Leader(), [Trial("t", 0.2, {"m": 1})], []

    async def offer(request):
        offered.append(request.trial)
        if len(offered) % 8:
            raise busy("Full.", 1, offers_wanted=1.5)

    for _ in range(60_000):
        leader.now += 0.002
        request = JobRequest("Why?", (StepRequest(),), trial=draw_trial(trials))
        with suppress(Problem):
            send, kind = partial(offer, request), likeness(request)
            await leader.intake.submit(0, "a", send, None, keyed=False, likeness=kind)
    assert 1 - offered.count(None) / len(offered) == pytest.approx(0.2, abs=0.04)
