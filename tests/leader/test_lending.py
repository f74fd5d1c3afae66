"""Slots go to the partition or executor that needs them, and none is ever used twice."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace
from support.machines import Machines, machines_in
from support.scripted_partition import pool
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.leader.executors import Executors
from keelhaul.leader.lending import Growth
from keelhaul.leader.protocol import Attach, Hold, Profile, Status, Steps
from keelhaul.leader.slots import partition_slots

TICK_S = 0.1


class Runner:
    """Keeps as many requests open as its steps and its slots allow."""

    def __init__(self):
        self.hold, self.running = Hold(0, {}, {}), Counter()
        self.jobs = self.width = self.finished = self.background = self.other_jobs = 0
        self.steps = None
        # The servers that it has seen fail, until it sends one a request.
        self.failing = set()

    def status(self, now, dead):
        down = sorted((dead | self.failing) & self.hold.slots.keys())
        overstays = dict(self.running - Counter(self.hold.slots))
        status = Status(self.hold.version, down, overstays, True, echo=now, width=self.width)
        return replace(status, steps=self.steps, failing=sorted(self.failing))

    def work(self, rng, dead):
        ended = Counter(url for url in self.running.elements() if url in dead or rng.random() < 0.2)
        self.running -= ended
        self.finished += ended.total()
        free = Counter(self.hold.slots) - Counter(self.hold.occupied) - self.running
        usable = [url for url in free.elements() if url not in dead]
        self.running.update(
            usable[: max(self.jobs + self.width + self.background - self.running.total(), 0)]
        )
        self.failing -= self.running.keys()


class Partitions:
    def __init__(self, servers, slots, count, runners=1, seed=1, draining=0):
        (model,) = pool((servers, slots))
        self.model = replace(model, draining=model.servers[:draining])
        self.now, self.rng, self.dead, self.cut_off = 0.0, Random(seed), set(), set()
        self.leaders, self.runners = [], []
        # By borrower and lender: a plea that is on its way, or its answer.
        self._calls = {}
        for _ in range(count):
            self.add(count, runners)

    def add(self, count, runners=1):
        number = len(self.leaders)
        self.leaders.append(leader := Executors(number, count, lambda _: None))
        self.runners.append([Runner() for _ in range(runners)])
        leader.configure([self.model])
        for place in range(runners):
            leader.connected(-1 - place)
        self.elect(number, 1)

    def elect(self, number, term):
        self._calls = {pair: call for pair, call in self._calls.items() if number not in pair}
        leader = self.leaders[number]
        leader.resign()
        leader.lead(self.now, term)
        for place, runner in enumerate(self.runners[number]):
            profile, hold = Profile(f"r{place}", 0, True), runner.hold
            status = runner.status(self.now, self.dead)
            attach = Attach(term, profile, status, dict(hold.slots), [], False, hold.occupied)
            leader.attach(self.now, -1 - place, attach)

    def own(self, number):
        return partition_slots([self.model], number, len(self.leaders))[0]

    def running(self):
        return [sum(runner.running.total() for runner in each) for each in self.runners]

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            for number in self.rng.sample(range(len(self.leaders)), len(self.leaders)):
                self._tick(number)
                used = sum((runner.running for each in self.runners for runner in each), Counter())
                assert max(used.values(), default=0) <= self.model.slots
            for pair in [pair for pair in self._calls if self.rng.random() < 0.7]:
                self._deliver(*pair)

    def _tick(self, number):
        leader = self.leaders[number]
        leader.tick(self.now)
        leader.review(self.now)
        for place, runner in enumerate(self.runners[number]):
            for order in leader.outbox.pop(-1 - place, ()):
                runner.hold = order if isinstance(order, Hold) else runner.hold
            runner.work(self.rng, self.dead)
            attached = leader.attached[-1 - place]
            attached.heard_at = self.now
            attached.jobs = dict.fromkeys(range(runner.jobs + runner.other_jobs))
            attached.background_jobs = dict.fromkeys(range(runner.background))
            leader.hear(attached, runner.status(self.now, self.dead))
        leader.review(self.now)
        for lender, plea in leader.dealer.pleas().items():
            self._calls.setdefault((number, lender), ("plea", plea))

    def _deliver(self, borrower, lender):
        kind, message = self._calls.pop((borrower, lender))
        if self.cut_off & {borrower, lender}:
            return
        if kind == "plea":
            self.leaders[lender].dealer.hear_plea(message)
            self.leaders[lender].review(self.now)
            self._calls[borrower, lender] = "grant", self.leaders[lender].dealer.grant(borrower)
        elif self.rng.random() < 0.9:
            self.leaders[borrower].dealer.borrow(lender, message)


def starved(servers, slots, count, seed=1):
    """Every partition has more jobs than slots, and the first one's servers are dead."""
    partitions = Partitions(servers, slots, count, seed=seed)
    for (runner,) in partitions.runners:
        runner.jobs = servers * slots
    partitions.run(1)
    partitions.dead = set(partitions.own(0))
    partitions.run(5)
    return partitions


@pytest.mark.parametrize(("servers", "slots", "count"), [(8, 1, 2), (16, 1, 4), (64, 4, 2)])
def test_a_partition_whose_servers_are_dead_gets_its_part_of_the_rest(servers, slots, count):
    partitions, each = starved(servers, slots, count), servers * slots // count
    assert partitions.running() == [each * (count - 1) // count] * count
    partitions.dead = set()
    partitions.run(6)
    assert partitions.running() == [each] * count
    assert not any(leader.dealer.pleas() for leader in partitions.leaders)


def test_slots_are_lent_also_while_added_partitions_wait_for_older_jobs():
    partitions = Partitions(16, 1, 4)
    partitions.leaders[0].dealer.growth = Growth(range(2, 4, 2), 1.0)
    partitions.dead = {*partitions.own(0), *list(partitions.own(2))[1:]}
    partitions.runners[0][0].jobs = 5
    partitions.run(5)
    assert partitions.running()[0]


@pytest.mark.parametrize("slots", [1, 5, 32])
@pytest.mark.parametrize("parents", [1, 3])
def test_loans_deal_every_slot_once_and_leave_each_partition_some(slots, parents):
    partitions, held = Partitions(25, slots, 12, draining=1), []
    for (runner,) in partitions.runners:
        runner.jobs = 24 * slots
    for share in 1, 0.5, 0.25, 0:
        for number in range(parents):
            partitions.leaders[number].dealer.growth = Growth(
                range(number + parents, 12, parents), share
            )
        partitions.run(5)
        parts = [runner.running.copy() for (runner,) in partitions.runners]
        assert sum(parts, Counter()) == dict.fromkeys(partitions.model.servers[1:], slots)
        assert all(partitions.running())
        held.append(parts[0])
    assert held[0] >= held[1] >= held[2] >= held[3] != held[0]


@pytest.mark.parametrize(("steps", "kept"), [(0, 16), (8, 16), (14, 12), (80, 1)])
def test_an_added_partition_lends_only_what_earlier_jobs_can_use(steps, kept):
    partitions = Partitions(4, 16, 4)
    partitions.leaders[0].dealer.growth = Growth(range(1, 4), 1.0)
    (parent,), (heir,) = partitions.runners[:2]
    parent.jobs, heir.jobs = 80, 16
    parent.steps = Steps({"m0": 80}, {"m0": 80}, earlier={"m0": steps, "other": 80 - steps})
    partitions.run(5)
    assert heir.running.total() == kept


def test_background_jobs_take_turns_at_the_last_slot_until_a_normal_job_comes():
    partitions = Partitions(4, 1, 4)
    partitions.dead = set(partitions.model.servers) - set(partitions.own(0))
    runners = [runner for (runner,) in partitions.runners]
    for runner in runners:
        runner.background = 5
    for _ in range(200):
        partitions.run(TICK_S)
        assert not any(runner.hold.give_way for runner in runners)
    assert all(runner.finished for runner in runners)
    runners[0].jobs = 1
    partitions.run(4)
    for _ in range(80):
        partitions.run(TICK_S)
        assert partitions.running() == [1, 0, 0, 0]


def one_slot_left():
    partitions = Partitions(2, 1, 2)
    partitions.dead = set(partitions.own(1))
    return partitions, partitions.runners[0][0], partitions.runners[1][0]


def on_another_model(partitions, number, steps):
    """The partition has a normal job that is none of this model's business."""
    (runner,) = partitions.runners[number]
    runner.steps, runner.other_jobs = replace(steps, normal={"other": 1}), 1


@pytest.mark.parametrize("other", [0, 1])
@pytest.mark.parametrize("number", [0, 1])
def test_a_job_on_another_model_keeps_no_background_step_from_the_last_slot(number, other):
    partitions, *runners = one_slot_left()
    runners[number].background = 1
    on_another_model(partitions, other, Steps(background={"m0": 1} if other == number else {}))
    for _ in range(60):
        partitions.run(TICK_S)
        assert not any(runner.hold.give_way for runner in runners)
    assert runners[number].finished


def test_background_steps_leave_the_last_slot_to_normal_steps_that_have_a_choice():
    partitions, lender, borrower = one_slot_left()
    borrower.background = 1
    partitions.run(3)
    assert borrower.finished
    lender.steps = Steps(optional=["m0"])
    partitions.run(3)
    for _ in range(60):
        partitions.run(TICK_S)
        assert lender.hold.slots == partitions.own(0)


def test_a_background_step_on_the_last_slot_gives_way_to_steps_that_have_a_choice():
    partitions, lender, borrower = one_slot_left()
    borrower.background = 1
    partitions.run(3)
    assert borrower.running
    borrower.work = lambda *_: None
    lender.steps = Steps(optional=["m0"])
    partitions.run(3)
    assert borrower.hold.give_way


def test_steps_that_have_a_choice_get_their_partitions_turns_at_the_last_slot():
    partitions, *runners = one_slot_left()
    for number in 0, 1:
        on_another_model(partitions, number, Steps(optional=["m0"]))
    (url,), held = partitions.own(0), Counter()
    for _ in range(120):
        partitions.run(TICK_S)
        held.update(runner for runner in runners if runner.hold.slots.get(url))
    assert all(held[runner] > 30 for runner in runners)


@pytest.mark.parametrize("saw_it_fail", [0, 1])
def test_a_server_that_has_recovered_goes_to_the_partition_that_has_steps(saw_it_fail):
    partitions, *runners = one_slot_left()
    runners[saw_it_fail].jobs = 1
    partitions.run(3)
    runners[saw_it_fail].jobs, runners[saw_it_fail].failing = 0, set(partitions.own(0))
    # The leader hears of the failure before it hears that the job has gone.
    runners[saw_it_fail].steps = Steps({"m0": 1})
    partitions.run(1)
    runners[saw_it_fail].steps = None
    runners[1 - saw_it_fail].jobs = 1
    partitions.run(5)
    assert runners[1 - saw_it_fail].finished


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("servers", "slots", "count"), [(7, 6, 4), (9, 1, 3), (64, 4, 2)])
@pytest.mark.parametrize("change", [2, 3, -1])
def test_no_slot_is_used_twice_when_servers_come_or_go(servers, slots, count, change, seed):
    partitions = Partitions(servers, slots, count, seed=seed)
    for (runner,) in partitions.runners:
        runner.jobs = 2 * servers * slots
    partitions.run(2)
    (partitions.model,) = pool((servers + change, slots))
    for leader in partitions.rng.sample(partitions.leaders, count):
        leader.configure([partitions.model])
        partitions.run(partitions.rng.choice([0, 0.1, 0.5]))
    partitions.run(4)
    assert partitions.running() == [sum(partitions.own(n).values()) for n in range(count)]
    assert not any(leader.dealer.pleas() for leader in partitions.leaders)


@pytest.mark.parametrize("seed", range(3))
def test_a_slot_that_all_took_turns_at_is_used_once_its_last_request_has_ended(seed):
    """B171. The partition that fills the slot is the first to hear of a second server."""
    partitions = Partitions(1, 1, 2, seed=seed)
    (url,) = partitions.model.servers
    (partitions.model,) = pool((2, 1))
    loser, keeper = sorted(range(2), key=lambda number: url in partitions.own(number))
    (busy,), (waiting,) = partitions.runners[loser], partitions.runners[keeper]
    busy.running[url], busy.work = 1, lambda *_: None
    for number in loser, keeper:
        partitions.run(2)
        partitions.leaders[number].configure([partitions.model])
    waiting.jobs = 1
    partitions.run(3)
    assert not waiting.running
    busy.running.clear()
    partitions.run(2)
    assert waiting.running == {url: 1}


def test_partitions_take_turns_at_the_last_slot():
    partitions = starved(8, 1, 4)
    partitions.dead = set(partitions.model.servers[1:])
    partitions.run(1)
    before = [runner.finished for (runner,) in partitions.runners]
    partitions.run(20)
    assert all(r.finished > n for (r,), n in zip(partitions.runners, before, strict=True))


@pytest.mark.parametrize(("count", "runners", "least"), [(1, 2, 30), (4, 1, 26), (2, 2, 26)])
def test_a_wide_job_gets_the_slots_that_stand_idle_elsewhere(count, runners, least):
    partitions = Partitions(2, 16, count, runners)
    wide, other = partitions.runners[0][0], partitions.runners[-1][-1]
    partitions.run(1)
    wide.jobs, wide.width = 1, 29
    partitions.run(2)
    assert wide.running.total() >= least
    other.jobs = 32
    partitions.run(4)
    assert other.running.total() >= 32 // (count * runners) - 1


def test_requests_on_recalled_slots_do_not_count_against_a_partition_that_lent_none():
    """J170."""
    partitions = Partitions(1, 16, 4)
    wide, *lenders, bystander = (runner for (runner,) in partitions.runners)
    bystander.jobs = 2
    partitions.run(2)
    wide.jobs, wide.width = 1, 39
    partitions.run(3)
    assert wide.running.total() == 10
    wide.work = lambda *_: None
    for lender in lenders:
        lender.jobs = 2
    partitions.run(3)
    bystander.jobs = 4
    partitions.run(3)
    assert partitions.running() == [10, 1, 1, 4]


def test_a_borrowers_next_leader_gives_the_slots_back_without_overfilling_them():
    partitions = starved(16, 1, 2)
    partitions.dead = set()
    partitions.elect(0, 2)
    partitions.run(4)
    assert partitions.running() == [8, 8]


def test_a_lenders_next_leader_learns_of_the_loan():
    partitions = starved(16, 1, 2)
    partitions.elect(1, 2)
    partitions.run(6)
    assert partitions.running() == [4, 4]


@pytest.mark.parametrize("elected", [[1], [0, 1], [0, 1, 2, 3]])
@pytest.mark.parametrize("seed", range(4))
def test_no_slot_is_used_twice_when_lenders_get_new_leaders(elected, seed):
    partitions = starved(16, 1, 4, seed)
    for term in 2, 3:
        for number in elected:
            partitions.elect(number, term)
        partitions.run(0.2 * seed)
    partitions.run(6)
    assert partitions.running() == [3] * 4


@pytest.mark.parametrize(("cut_off", "wait_s"), [(set(), 1.0), ({0}, 3.5)])
def test_a_lost_holders_slots_wait_only_until_the_others_answer_or_stay_silent(cut_off, wait_s):
    partitions = Partitions(16, 1, 2)
    partitions.run(2)
    partitions.cut_off, partitions.runners[1] = cut_off, [runner := Runner()]
    runner.jobs = 8
    partitions.elect(1, 2)
    partitions.run(0.1)
    assert partitions.running() == [0, 0]
    partitions.run(wait_s)
    assert partitions.running() == [0, 8]


def test_a_loan_ends_when_the_leaders_cannot_reach_each_other():
    partitions = starved(16, 1, 2)
    partitions.cut_off = {0}
    partitions.run(10)
    assert partitions.running() == [0, 8]


@pytest.mark.parametrize("seed", range(6))
def test_no_slot_is_used_twice_however_needs_change(seed):
    rng = Random(seed)
    partitions = Partitions(*rng.choice([(9, 1, 3), (8, 2, 4), (3, 8, 3)]), 1 + seed % 2, seed)
    for _ in range(40):
        runner = rng.choice(rng.choice(partitions.runners))
        runner.jobs, runner.width = rng.choice([(0, 0), (0, 0), (1, 20), (20, 0)])
        if rng.random() < 0.3:
            partitions.dead = {url for url in partitions.model.servers if rng.random() < 0.5}
        partitions.run(rng.choice([0.1, 0.3, 1.5]))


def founded(servers, slots, parents, count, seed=1):
    """The earlier partitions are full, and the others have just been founded."""
    partitions = Partitions(servers, slots, parents, seed=seed)
    for (runner,) in partitions.runners:
        runner.jobs = servers * slots
    partitions.run(2)
    for number in range(parents, count):
        partitions.add(parents)
        partitions.leaders[number].dealer.recount(count, parents=parents, is_founding=True)
        partitions.runners[number][0].jobs = servers * slots
    return partitions


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("servers", "slots"), [(2, 16), (5, 3), (12, 1)])
@pytest.mark.parametrize(("parents", "count"), [(1, 4), (2, 4), (3, 6)])
def test_no_slot_is_used_twice_in_a_growth(servers, slots, parents, count, seed):
    partitions = founded(servers, slots, parents, count, seed)
    for leader in partitions.rng.sample(partitions.leaders, count):
        leader.dealer.recount(count, parents=parents)
        partitions.run(partitions.rng.choice([0, 0.1, 0.5]))
    partitions.run(4)
    assert partitions.running() == [sum(partitions.own(n).values()) for n in range(count)]
    assert not any(leader.dealer.pleas() for leader in partitions.leaders)


def test_a_new_partition_does_not_wait_for_ever_to_hear_from_an_earlier_one():
    partitions = founded(2, 16, 1, 2)
    partitions.cut_off = {0}
    for leader in partitions.leaders:
        leader.dealer.recount(2, parents=1)
    partitions.run(10)
    assert partitions.running() == [16, 16]


def test_real_partitions_finish_their_jobs_on_the_only_server_that_is_left(tmp_path):
    cluster = Cluster(workers=1, partitions=2)
    with Machines(tmp_path, models={"only": {"slots": 1}}, cluster=cluster) as m:
        (model,) = m.models
        # No server listens at this address.
        model = replace(model, servers=(*model.servers, f"http://{m.host('away')}:7601/v1"))
        m.start("n1", file=m.file(["n1"], models=(model,)))
        m.wait_ready("n1")
        m.completed("n1", 16, timeout_s=60)


def test_a_real_wide_job_runs_on_most_slots_of_four_partitions(tmp_path):
    options = {"models": {"only": {"slots": 32}}, "cluster": Cluster(workers=1, partitions=4)}
    body = {"input": "Review.", "steps": [{"for_each": {"items": ["Take 90 s."] * 30}}]}
    with machines_in(tmp_path, 1, **options) as m:
        assert within(30, lambda: m.call("n1", "/v1/jobs", body)[0] == 202)
        requests = m.servers["only"].requests
        assert within(60, lambda: sum(each.method == "POST" for each in requests) >= 26)
