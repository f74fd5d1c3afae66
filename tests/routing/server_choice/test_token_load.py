"""The choice of model follows predicted tokens. Each pair of cases has the same counts of steps."""

from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Task
from keelhaul.routing.queueing.prices import Prices

LENGTHS = {"brief": 40, "usual": 200, "long": 3000}
SLOTS = 4


def step(kind, **fields):
    return StepRequest(f"Be {kind}.", kind, **fields)


def taught_pool(large_tokens_per_s=100, deadline_s=600):
    """It has learned how long each kind of step is."""
    pool = ScriptedPool(models(1, 64, ("small",)) + models(1, SLOTS, ("large",)))
    pool.servers["large-0"].tokens_per_s = large_tokens_per_s
    pool.length = lambda attempt: LENGTHS[attempt.step.request.kind]
    for _ in range(30):
        pool.submit(step=step("long", max_model="small"), deadline_s=600)
        pool.submit(step=step("brief"), deadline_s=deadline_s)
        pool.run(6, 1, step=step("usual"), deadline_s=deadline_s)
    pool.run(40)
    return pool


def load_large(pool, kind, count):
    for _ in range(count):
        pool.submit(step=step(kind, min_model="large"), deadline_s=600)
    return pool


def large(pool):
    """Its steps, the price that its present load alone gives it, and the wait for a slot."""
    model = pool.router.state.models[1]
    return (model.running, len(model.waiting)), Prices().quote(model), model.wait_s()


def model_chosen(pool, **job):
    task = pool.submit(step=step("usual"), **job)
    model = pool.router.state.models[1]
    if any(waiting.job.task is task for waiting in model.waiting):
        return "large"
    return next(attempt.model for attempt in pool.sent if attempt.task is task)


def test_a_step_waits_for_a_model_full_of_brief_requests_but_not_of_long_ones():
    brief, long = (load_large(taught_pool(), kind, SLOTS) for kind in ("brief", "long"))
    (steps, price, wait_s), (long_steps, long_price, long_wait_s) = large(brief), large(long)
    assert steps == long_steps == (SLOTS, 0)
    assert long_price > 1.3 * price
    assert long_wait_s > 8 * wait_s
    assert [model_chosen(pool, deadline_s=10) for pool in (brief, long)] == ["large", "small"]


def test_the_tokens_of_waiting_steps_count_too():
    brief, long = (
        load_large(load_large(taught_pool(), "usual", SLOTS), kind, 2 * SLOTS)
        for kind in ("brief", "long")
    )
    (steps, price, wait_s), (long_steps, long_price, long_wait_s) = large(brief), large(long)
    assert steps == long_steps == (SLOTS, 2 * SLOTS)
    assert long_price > 1.3 * price
    assert long_wait_s > 5 * wait_s


def test_requests_that_stream_past_their_prediction_make_their_model_dearer():
    pool = taught_pool()
    pool.length = lambda attempt: 8000
    steps, price, wait_s = large(load_large(pool, "brief", SLOTS))
    pool.run(30)
    later_steps, later_price, later_wait_s = large(pool)
    assert steps == later_steps
    assert later_price > 1.3 * price
    assert later_wait_s > 3 * wait_s


def test_one_endless_request_does_not_delay_the_other_slots():
    usual = load_large(taught_pool(), "usual", SLOTS)
    mixed = load_large(load_large(taught_pool(), "usual", SLOTS - 1), "long", 1)
    assert 1 < large(mixed)[2] / large(usual)[2] < 1.8


def test_a_silent_request_reserves_nothing_but_its_slot_is_not_taken_to_be_free():
    pool = load_large(taught_pool(), "usual", SLOTS)
    pool.servers["large-0"].stuck = True
    pool.run(4)
    assert pool.load("large-0").reserved_tokens == 0
    assert large(pool)[2] > 0.5 * LENGTHS["usual"] / 100 / SLOTS


def test_a_job_with_much_still_to_write_gets_the_faster_model():
    pool, chosen = taught_pool(large_tokens_per_s=40, deadline_s=None), []
    for later in "brief", "long":
        request = JobRequest("Go.", (step("usual"), step(later), step(later)), deadline_s=40)
        task = Task(f"job_{later}", request, pool.now)
        pool.router.advance(pool.now, task)
        pool.run(60)
        chosen.append(task.results[0].model)
    assert chosen == ["large", "small"]


def test_requests_on_slots_that_have_moved_away_do_not_make_a_model_look_full():
    pool = ScriptedPool(models(8, 32))
    pool.run(20, 20)
    pool.length = lambda attempt: 3000
    for _ in range(7 * 32):
        pool.submit(step=StepRequest(max_model="small"), deadline_s=600)
    pool.length = lambda attempt: 100
    for stream in pool.servers["small-0"].streams.values():
        stream.tokens = 100
    pool.run(1.5)
    pool.router.hold(pool.now, pool.models, {"small-0": 32, "large-0": 32})
    for _ in range(2000):
        pool.submit(deadline_s=600)
    pool.run(10)
    assert max(len(model.waiting) for model in pool.router.state.models) <= 32
    assert pool.load("small-0").running == pool.load("large-0").running == 32
