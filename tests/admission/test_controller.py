import random
from collections import Counter
from statistics import mean

import pytest

from keelhaul.admission.account import Account
from keelhaul.admission.controller import Controller, Demand, Storage
from keelhaul.admission.load import LoadSignal
from keelhaul.jobs.growth_order import Standing

TICK_S = 0.05
SOUND = Storage("", False, 0)


class Worker:
    """Jobs last about 10 s, and timers run later the more there are, by 30 ms at 500."""

    def __init__(self):
        random.seed(0)
        self.account, self.load = Account(), LoadSignal()
        self.controller, self.now = Controller(self.account), 0.0

    def tick(self, late_s, lag=0.0):
        self.load.observe(late_s, lag)
        self.now += TICK_S + late_s
        self.controller.observe(self.now, self.load.late_s, self.load.backlog_s)

    def hold(self, tenant, jobs):
        for _ in range(jobs):
            self.account.add(tenant, 1)

    def refuses(self, tenant):
        return self.controller.refusal(tenant, SOUND) is not None

    def run(self, seconds, offers, late_s=None):
        """Returns the share of each tenant's offers that was refused, and the jobs at each tick."""
        refused, counts, ticks = Counter(), [], round(seconds / TICK_S)
        for _ in range(ticks):
            self.tick(late_s or 0.03 * (self.account.total_jobs / 500) ** 2)
            for tenant in [
                t for t in self.account.jobs.elements() if random.random() < TICK_S / 10
            ]:
                self.account.remove(tenant, 1)
            for tenant in Counter(offers).elements():
                is_refused = self.refuses(tenant)
                refused[tenant] += is_refused
                self.hold(tenant, not is_refused)
            counts.append(self.account.total_jobs)
        return {tenant: refused[tenant] / (n * ticks) for tenant, n in offers.items()}, counts


def test_a_full_load_a_short_spell_or_a_long_pause_refuses_nothing():
    worker = Worker()
    assert worker.run(30, {"a": 2})[0] == {"a": 0}
    for seconds, late_s in (0.5, 0.06), (TICK_S, 28.0):
        assert worker.run(seconds, {"a": 2}, late_s)[0] == {"a": 0}
        assert worker.load.is_high
        assert worker.run(3, {"a": 2})[0] == {"a": 0}
        assert not worker.load.is_high


@pytest.mark.parametrize(("late_between_s", "is_refused"), [(0.002, False), (0.02, True)])
def test_spells_of_stolen_time_cost_jobs_only_if_the_worker_never_catches_up(
    late_between_s, is_refused
):
    worker = Worker()
    worker.run(30, {"a": 2})
    refused = []
    for _ in range(60):
        refused += worker.run(2 * TICK_S, {"a": 2}, late_s=0.1)[0].values()
        assert worker.load.is_high
        refused += worker.run(3 * TICK_S, {"a": 2}, late_between_s)[0].values()
    assert any(refused) == is_refused


@pytest.mark.parametrize("is_pause", [False, True])
def test_a_rush_refuses_nothing_of_a_steady_load_but_is_no_excuse_for_a_flood(is_pause):
    worker = Worker()
    worker.run(30, {"a": 2})
    if is_pause:
        worker.tick(15.0)
    else:
        worker.controller.expect_a_rush()
    # Ten turns of a quarter of a second, which bring the submissions that were held up.
    assert worker.run(10 * TICK_S, {"a": 8}, late_s=0.2)[0] == {"a": 0}
    for _ in range(40):
        worker.controller.expect_a_rush()
        refused, counts = worker.run(5 * TICK_S, {"a": 50}, late_s=0.2)
    assert refused["a"] > 0.9
    assert max(counts) < 400


def test_jobs_that_pile_up_while_a_lost_nodes_steps_start_again_get_none_refused():
    worker = Worker()
    worker.run(30, {"a": 2})
    worker.controller.expect_a_rush()
    for _ in range(12):
        # No job ends for these three seconds.
        worker.tick(0.2)
        worker.hold("a", 8)
        assert not worker.refuses("a")
    assert worker.run(10, {"a": 2}, late_s=0.02)[0] == {"a": 0}


def test_a_second_take_over_during_the_first_refuses_nothing():
    worker = Worker()
    worker.run(30, {"a": 2})
    for _ in range(2):
        worker.controller.expect_a_rush(inherited_jobs=400)
        worker.hold("a", 400)
        assert worker.run(5 * TICK_S, {"a": 8}, late_s=0.2)[0] == {"a": 0}


@pytest.mark.parametrize(("lag", "felt", "refused"), [(0.01, 0, 0), (0.1, 1, 0), (0.25, 1, 1)])
def test_steps_that_queue_for_the_worker_cost_second_drafts_first_and_then_jobs(lag, felt, refused):
    worker = Worker()
    worker.hold("a", 100)
    for _ in range(40):
        worker.tick(0.0, lag)
    worker.hold("a", 20)
    assert (worker.load.is_high, worker.refuses("a")) == (felt, refused)


def test_a_flood_is_held_steadily_to_what_the_worker_can_run_and_spares_other_tenants():
    worker, offers = Worker(), {"flood": 25, "calm": 1}
    worker.run(20, offers)
    refused, counts = worker.run(30, offers)
    assert refused["flood"] > 0.9
    assert refused["calm"] == 0
    assert 400 < min(counts) < max(counts) < 600
    assert worker.controller.offers_wanted == pytest.approx(1.5)
    assert worker.load.is_high, "second drafts stay off while jobs are refused"
    worker.run(5, {"calm": 1})
    assert worker.run(5, {"flood": 1, "calm": 1})[0] == {"flood": 0, "calm": 0}


def test_floods_share_the_limit_by_weight():
    worker = Worker()
    worker.account.weigh({"gold": 3})
    worker.run(60, {"gold": 10, "plain": 25})
    assert worker.account.jobs["gold"] / worker.account.total_jobs == pytest.approx(0.75, abs=0.03)


def test_a_spell_of_lateness_refuses_only_a_part_and_refusals_end_with_it():
    worker, offers = Worker(), {"a": 1, "b": 1}
    worker.run(40, offers)
    refused, _ = worker.run(20, offers, late_s=0.06)
    assert 0.05 < mean(refused.values()) < 0.4
    worker.run(1, offers, late_s=0.015)
    assert worker.run(10, offers, late_s=0.015)[0] == {"a": 0, "b": 0}


def test_lateness_that_no_refusal_can_mend_leaves_no_debt():
    worker, offers = Worker(), {"a": 1, "b": 1}
    worker.run(40, offers)
    worker.run(10, offers, late_s=0.2)
    worker.run(2, offers)
    assert worker.run(10, offers)[0] == {"a": 0, "b": 0}


def test_a_flood_of_small_tenants_is_held_too():
    worker, counts = Worker(), []
    for tick in range(600):
        counts += worker.run(TICK_S, {f"{tick} {n}": 1 for n in range(10)})[1]
    assert 350 < mean(counts[-200:]) < 650


def test_a_worker_that_is_late_whatever_it_does_still_runs_some_jobs():
    assert min(Worker().run(60, {"a": 5}, late_s=0.1)[1][-200:]) >= 8


def test_small_jobs_are_not_refused_for_lateness_that_they_do_not_cause():
    worker = Worker()
    worker.hold("steady", 50)
    worker.account.add("large", 8 << 20)
    for _ in range(200):
        worker.tick(0.2)
    assert (worker.refuses("steady"), worker.refuses("large")) == (False, False)
    for _ in range(4):
        worker.account.add("large", 8 << 20)
    assert (worker.refuses("steady"), worker.refuses("large")) == (False, True)


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_tenant_with_much_new_text_is_refused_before_anothers_small_jobs_are(is_alone):
    worker = Worker()
    worker.hold("large" if is_alone else "steady", 200)
    worker.account.add("large", 6 << 20)
    worker.account.remove("large", 6 << 20)
    assert not worker.refuses("large")
    for _ in range(5):
        worker.tick(0.03)
    assert (worker.refuses("steady"), worker.refuses("large")) == (False, not is_alone)
    for _ in range(20):
        worker.tick(0.03)
    assert not worker.refuses("large")


def test_tenants_whose_prompts_are_all_large_are_not_refused_for_their_text():
    worker = Worker()
    for _ in range(200):
        (tenant,) = random.choices("abcdefgh", [1 / rank for rank in range(1, 9)])
        assert not worker.refuses(tenant)
        for _ in range(5):
            worker.account.add(tenant, random.randrange(50_000, 400_000))
        worker.tick(0.02)


def test_text_that_grew_past_the_limit_leaves_some_room_for_tenants_that_hold_little():
    worker = Worker()
    worker.hold("grown", 100)
    worker.account.grow("grown", 2 << 30)
    assert (worker.refuses("grown"), worker.refuses("other")) == (True, False)
    for tenant in map(str, range(1000)):
        if not worker.refuses(tenant):
            worker.account.add(tenant, 8 << 20)
    assert 100 << 20 < worker.account.total_text_bytes - (2 << 30) < 150 << 20


def test_tiny_jobs_count_for_the_memory_that_they_take():
    worker = Worker()
    worker.hold("many", 600_000)
    assert (worker.refuses("many"), worker.refuses("other")) == (True, False)


def test_nobody_gives_way_to_a_tenant_whose_open_job_has_long_been_idle():
    def refuses_much_text():
        worker.account.add("large", 6 << 20)
        worker.account.remove("large", 6 << 20)
        for _ in range(5):
            worker.tick(0.03)
        return worker.refuses("large")

    worker = Worker()
    worker.hold("agent", 1)
    for _ in range(round(31 / TICK_S)):
        worker.tick(0.0)
    assert not refuses_much_text()
    worker.account.grow("agent", 100)
    assert refuses_much_text()


def test_a_shortage_of_cpu_refuses_new_sessions_first():
    worker = Worker()
    assert worker.run(30, {"a": 10})[0]["a"] > 0.3
    worker.hold("a", 20)
    begun = Demand(continues_a_session=True)
    assert worker.refuses("a")
    assert worker.controller.refusal("a", SOUND, begun) is None
    assert worker.controller.refusal("a", Storage("The disks are full.", False, 0), begun)


@pytest.mark.parametrize(("new_a_tick", "late_s"), [(1, 0.1), (2, 0.1), (1, 0.2)])
def test_a_limit_that_falls_faster_than_sessions_end_refuses_no_later_call(new_a_tick, late_s):
    worker, begun, refused = Worker(), Demand(continues_a_session=True), Counter()
    while (before := worker.now) < 150:
        worker.tick(0.0 if before < 30 else late_s)
        # A call takes about 5 s, and one in four is its session's last.
        chance = (worker.now - before) / 5
        for _ in range(sum(random.random() < chance for _ in range(worker.account.total_jobs))):
            worker.account.remove("a", 1)
            if random.random() < 0.75:
                is_refused = worker.controller.refusal("a", SOUND, begun) is not None
                refused["later"] += is_refused
                worker.hold("a", not is_refused)
        for _ in range(new_a_tick):
            refused["new"] += (is_refused := worker.refuses("a"))
            worker.hold("a", not is_refused)
    assert refused["new"] > 100 and not refused["later"]


def test_a_flood_of_sessions_later_calls_is_held_too():
    worker, begun = Worker(), Demand(continues_a_session=True)
    worker.run(30, {"a": 2})
    counts = []
    while worker.now < 150:
        counts += worker.run(TICK_S, {})[1]
        for _ in range(25):
            worker.hold("a", worker.controller.refusal("a", SOUND, begun) is None)
    assert max(counts) < 1400 and mean(counts[-200:]) < 700


def test_one_tenants_open_jobs_neither_pass_its_share_nor_shut_others_out():
    worker, limit = Worker(), 1280 << 20

    def admits(tenant, standing=None):
        return worker.controller.refusal(tenant, SOUND, Demand(True, standing)) is None

    worker.account.add("a")
    while admits("a", Standing(is_leading=True)):
        worker.account.grow("a", limit // 1000)
    assert worker.account.text_bytes["a"] / limit == pytest.approx(0.8, abs=0.002)
    while admits("b"):
        worker.account.add("b", limit // 1000)
    assert 0.1 < worker.account.text_bytes["b"] / limit < 0.2 and not admits("a")


@pytest.mark.parametrize("is_background", [False, True])
def test_new_jobs_leave_freed_memory_to_their_tenants_refused_appends(is_background):
    worker = Worker()
    controller, account = worker.controller, worker.account

    def admits(part, demand):
        if is_background:
            size = round(part * (1 << 30))
            return not controller.background_refusal(SOUND, size, size, demand, size, "a")
        account.add("a", size := round(part * (1280 << 20)))
        refusal = controller.refusal("a", SOUND, demand)
        assert not worker.refuses("b")
        account.remove("a", size)
        return not refusal

    new, append = Demand(), Demand(True, Standing())
    assert admits(0.75, new) and not admits(0.75, append)
    controller.note_refused_append("a", is_background=is_background)
    assert admits(0.65, append) and not admits(0.65, new) and admits(0.6, new)
    for _ in range(round(61 / TICK_S)):
        worker.tick(0.0)
    assert admits(0.75, new)


def test_long_jobs_that_fill_the_limit_leave_a_few_places_to_new_ones():
    worker, accepted_at = Worker(), [0.0] * 1000
    worker.controller = Controller(worker.account, lambda: reversed(accepted_at))
    worker.hold("a", 1000)
    while worker.now < 60:
        worker.tick(0.08)
    assert worker.controller.is_refusing
    while not worker.refuses("a"):
        worker.hold("a", 1)
        accepted_at.append(worker.now)
    assert len(accepted_at) == 1065
    del accepted_at[1000:]
    assert not worker.refuses("a")
    for _ in range(10):
        worker.tick(0.15)
    assert worker.refuses("a")
