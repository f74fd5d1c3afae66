import pytest
from msgspec.structs import replace
from support.traced_traffic import part, traffic

from keelhaul.planning.forecast import make_plan
from keelhaul.planning.plan import PlanError
from keelhaul.planning.sample import whole_jobs
from keelhaul.planning.traces import PoolModel, StepTrace
from keelhaul.planning.workload import Workload
from keelhaul.sim.world import QUILLMARK
from keelhaul_bench.planning import Setting

pytestmark = pytest.mark.simulation


def plan(recent, load=1.0, **servers):
    return make_plan(recent, servers, load, steps=400)


def test_with_no_change_the_plan_is_what_happened():
    made = plan(traffic(label=lambda number: number % 4 != 0))
    assert made.planned == made.now
    assert made.now.miss_rate == pytest.approx(0.25, abs=0.03)
    assert (made.now.mean_s, made.now.jobs_per_s, made.labelled) == (2, 1, 100)


@pytest.mark.parametrize(("load", "servers"), [(4, 4), (1, 1)])
def test_a_pool_that_can_do_half_of_the_jobs_misses_the_other_half(load, servers):
    made = plan(traffic(), load, small=servers)
    assert made.now.miss_rate < 0.01 and made.rightness_is_estimate
    assert made.planned.miss_rate == pytest.approx(0.5, abs=0.1)
    assert made.planned.refused_share > 0.2


def test_refused_jobs_count_as_misses_and_as_load():
    recent = traffic(servers={"small": 2}, refused=200)
    assert plan(recent).now.refused_share == pytest.approx(2 / 3, abs=0.001)
    assert plan(recent, small=4).planned.miss_rate == pytest.approx(1 / 3, abs=0.1)
    assert plan(recent, small=16).planned.miss_rate < 0.02


def test_refusals_that_the_replay_lacks_end_in_a_larger_pool_only_if_this_one_was_full():
    steps = [StepTrace("step", [], [part(seconds=1.8)])]
    full, idle = (traffic(steps, {"small": n}, deadline_s=60.0, refused=15) for n in (2, 6))
    assert plan(full, small=12).planned.refused_share < 0.01
    assert plan(idle, small=12).planned.refused_share == pytest.approx(15 / 115, abs=0.001)


def test_the_next_server_goes_to_the_model_that_an_adapters_steps_are_short_of():
    recent = traffic([StepTrace("step", [], [part({"tuned": 0.999})])], {"small": 3, "large": 3})
    recent.models[0].adapters = ["tuned"]
    made = plan(recent, 3, large=30)
    assert made.planned.miss_rate > 0.4
    assert made.next_server["small"] > 400 and made.next_server["large"] == 0


def test_in_an_overload_one_more_server_saves_the_jobs_that_it_can_run():
    made = make_plan(traffic(servers={"small": 8}), {}, 6, steps=2000)
    # It runs 1,800 an hour, and a shorter queue also makes fewer late.
    assert 1200 < made.next_server["small"] < 3600


def test_more_of_a_stronger_model_makes_fewer_jobs_wrong():
    steps = [StepTrace("step", [], [part({"small": 0.5, "large": 0.99})])]
    made = plan(traffic(steps, {"small": 8, "large": 1}), 2)
    assert made.next_server["large"] > 3 * made.next_server["small"]
    assert made.planned.wrong_share > 0.2
    assert plan(traffic(steps, {"small": 8, "large": 1}), 2, large=10).planned.wrong_share < 0.08


def test_items_run_side_by_side_if_there_are_slots():
    steps = [StepTrace("item", [], [part()] * 4), StepTrace("aside", [], [part()])]
    recent = traffic(steps, {"small": 100}, deadline_s=5.0)
    assert plan(recent, small=60).planned.miss_rate < 0.05
    assert plan(recent, small=5).planned.miss_rate > 0.45


def test_a_clients_pause_takes_the_deadlines_time_but_no_slot():
    steps = [StepTrace("first", [], [part()]), StepTrace("second", [0], [part()], pause_s=20.0)]
    recent = traffic(steps, {"small": 40}, deadline_s=50.0)
    assert plan(recent, small=10).planned.miss_rate < 0.05


def test_steps_on_a_model_outside_the_pool_take_none_of_its_slots():
    steps = [StepTrace("own", [], [part()]), StepTrace("paid", [0], [part({"hosted": 0.9}, 5.0)])]
    made = plan(traffic(steps, {"small": 20}, deadline_s=40.0), small=4).planned
    assert made.refused_share + made.late_share < 0.02


def test_a_pool_that_was_resized_meanwhile_is_planned_as_it_is_now():
    recent = traffic()
    recent.models[0].servers = 1
    made = plan(recent)
    assert (made.now.servers, made.planned.servers) == ({"small": 4}, {"small": 1})
    assert made.planned.miss_rate > 0.4


@pytest.mark.parametrize(("load", "servers"), [(100, 1), (0.01, 1_000_000), (100, 1_000_000)])
def test_the_extremes_give_a_plan(load, servers):
    assert (plan(traffic(), load, small=servers).planned.miss_rate > 0.9) == (servers == 1)


def test_an_outage_in_the_sample_gives_a_warning_and_an_overload_does_not():
    recent = traffic()
    assert not plan(recent).warnings
    assert not plan(traffic(servers={"small": 2}, refused=200)).warnings
    stalled = [replace(job, outcome="late") for job in recent.jobs[:20]]
    (warning,) = plan(replace(recent, jobs=stalled + recent.jobs[20:])).warnings
    assert warning.startswith("20% of the recent jobs were late")
    sooner = [replace(job, created_at=job.created_at - 60) for job in recent.jobs[:50]]
    recent = replace(recent, began_at=-60, seconds=160, jobs=sooner + recent.jobs[50:])
    (warning,) = plan(recent).warnings
    assert warning.startswith("No job was accepted for about 61 s")


def test_long_jobs_count_in_full_though_few_of_them_have_labels_yet():
    recent, long = traffic(label=lambda number: True), replace(part(), output_tokens=150)
    recent.jobs += [
        replace(job, steps=[StepTrace("step", [], [long])], correct=None if n >= 30 else False)
        for n, job in enumerate(recent.jobs)
    ]
    # Of the labels, 23% say wrong.
    assert plan(recent).now.wrong_share == pytest.approx(0.5, abs=0.05)


def test_a_job_that_runs_past_its_deadline_is_late_unless_it_waits_for_its_client():
    recent = traffic()
    for job in recent.jobs[:20]:
        job.outcome, job.duration_s = "running", None
    assert plan(recent).now.late_share == 0
    for job in recent.jobs[:20]:
        job.steps = [StepTrace("step", [], [])]
    assert plan(recent).now.late_share == 0.2


def test_labels_show_whether_a_later_step_mends_a_wrong_one():
    shaky, sure = ([part({"small": chance})] for chance in (0.5, 0.999))
    first, last = (
        [StepTrace("a", [], one), StepTrace("b", [0], other)]
        for one, other in ((shaky, sure), (sure, shaky))
    )
    recent = traffic(last, label=lambda number: number % 2 == 0)
    recent.jobs += traffic(first, label=lambda number: True).jobs
    assert Workload(recent, whole_jobs(recent)).rightness.stakes.repair > 0.6


def test_what_cannot_be_planned_says_why():
    recent = traffic()
    down = replace(recent, models=[*recent.models, PoolModel("large", 1, False, 0, 0)])
    assert plan(down).next_server["large"] == 0
    with pytest.raises(PlanError, match="its speed is unknown"):
        plan(down, large=2)
    with pytest.raises(PlanError, match="that the present models have served"):
        plan(replace(recent, jobs=[replace(job, outcome="failed") for job in recent.jobs]))
    with pytest.raises(PlanError, match="a server that is up"):
        plan(traffic(servers={"small": 0}))


def test_a_long_job_that_is_unfinished_gets_long_steps():
    recent = traffic([StepTrace("a", [], [part()]), StepTrace("b", [0], [part()])])
    recent.jobs[0].steps = [
        StepTrace("a", [], [replace(part(), output_tokens=1000)]),
        StepTrace("b", [0], []),
    ]
    assert 500 < whole_jobs(recent)[0].steps[1].parts[0].output_tokens < 1000


def test_a_lightly_loaded_pool_shows_how_fast_its_servers_would_be_when_full():
    recent = Setting("quillmark", [2, 1, 1], 2.0).traffic(100, lead_in_s=0)
    speeds = Workload(recent, whole_jobs(recent)).speeds
    for model in QUILLMARK.models:
        full_s = speeds[model.name].token_s + speeds[model.name].crowding_s
        assert full_s == pytest.approx(model.token_s(model.slots), rel=0.1)


@pytest.mark.parametrize("dead", [0, 3])
def test_one_server_gets_no_credit_for_the_work_of_those_that_have_gone(dead):
    made = plan(replace(traffic(), models=[PoolModel("small", 1, False, 1, 1, [], dead)]))
    assert made.now.servers == {"small": 4 if dead else 2}
    assert made.planned.refused_share + made.planned.late_share > 0.3
    assert "ran on more servers" in made.warnings[0]


def test_a_batch_that_ran_on_after_its_last_job_came_shows_no_lost_servers():
    recent = traffic(servers={"small": 1}, deadline_s=200.0)
    for job in recent.jobs:
        job.timeout_s, job.duration_s = 400.0, job.created_at + 2
    assert plan(recent).now.servers == {"small": 1}
