import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Fault, Task


@pytest.mark.parametrize(
    ("fault", "code"),
    [
        (Fault.REJECTED, "rejected"),
        (Fault.UNUSABLE, "unusable_output"),
        (Fault.BROKEN, "attempts_exhausted"),
        (Fault.DENIED, "server_denied"),
        (Fault.CONTEXT, "context_exceeded"),
    ],
)
@pytest.mark.parametrize("servers", [1, 3])
def test_a_job_that_nothing_can_run_fails_quickly_and_harms_no_server(fault, code, servers):
    pool = ScriptedPool(models(servers))
    pool.fault = lambda attempt: fault
    task = pool.submit()
    for _ in range(100):
        pool.run(0.1)
        assert {load.state for load in pool.router.server_loads(pool.now)} == {"up"}
    assert pool.failures == {task: code}
    controls = [attempt.server for attempt in pool.sent if attempt.is_control]
    assert len(pool.sent) - len(controls) <= 10
    # Only broken requests lead to control requests, and no server gets a second.
    assert len(controls) == len(set(controls)) and (fault is Fault.BROKEN or not controls)


@pytest.mark.parametrize("servers", [1, 4])
@pytest.mark.parametrize(("limit", "length"), [(4096, 100), (4000, 3000), (2048, 1500), (300, 100)])
def test_a_limit_that_is_never_named_is_found_and_remembered(servers, limit, length):
    pool = ScriptedPool(models(servers, names=("only",)))
    pool.fault = lambda attempt: Fault.REJECTED if attempt.max_tokens > limit else None
    pool.length = lambda attempt: length
    for _ in range(2):
        tasks = [pool.submit() for _ in range(6)]
        pool.run(400)
        assert [task.results[0].finish_reason for task in tasks] == ["stop"] * 6
        assert {load.state for load in pool.router.server_loads(pool.now)} == {"up"}
    assert [task.results[0].attempts for task in tasks] == [1] * 6


def test_an_answer_too_long_for_a_limit_that_is_never_named_fails_its_job():
    pool = ScriptedPool(models(2, names=("only",)))
    pool.fault = lambda attempt: Fault.REJECTED if attempt.max_tokens > 1100 else None
    pool.length = lambda attempt: 1500
    task = pool.submit()
    pool.run(400)
    assert pool.failures == {task: "context_exceeded"}


def test_many_bad_jobs_do_not_shut_out_a_good_one():
    pool = ScriptedPool()
    pool.fault = lambda attempt: Fault.BROKEN if attempt.task.request.input == "bad" else None
    bad = [task for _ in range(10) if (task := pool.submit(text="bad"))]
    pool.run(5)
    good = pool.submit()
    pool.run(10)
    assert good in pool.completed
    pool.run(60)
    assert set(pool.failures) == set(bad)


def test_the_budget_of_failures_survives_a_take_over():
    pool = ScriptedPool()
    pool.fault = lambda attempt: Fault.BROKEN
    task = Task("job", JobRequest("text", (StepRequest(),)), pool.now, inherited_failures=6)
    pool.router.advance(pool.now, task)
    pool.run(5)
    assert len(pool.sent) == pool.spent[task] == 2
    assert task in pool.failures


def test_a_huge_input_fails_without_being_sent():
    pool = ScriptedPool()
    task = pool.submit(text="x " * 2_000_000)
    assert pool.failures == {task: "context_exceeded"}
    assert not pool.sent


@pytest.mark.parametrize(
    ("own", "least", "most"), [(None, 31_000, 32_700), (50, 50, 50), (20_000, 20_000, 20_000)]
)
def test_max_tokens_is_the_steps_own_or_what_the_context_leaves(own, least, most):
    pool = ScriptedPool()
    pool.submit(step=StepRequest(max_tokens=own))
    assert least <= pool.sent[0].max_tokens <= most


@pytest.mark.parametrize("chars_per_token", [1.0, 2.5, 4.0, 8.0])
@pytest.mark.parametrize("prompt_tokens", [500, 3000, 3900])
def test_a_prompt_that_fits_runs_whatever_the_tokenizer(chars_per_token, prompt_tokens):
    pool = ScriptedPool(models(contexts=(4096, 4096)))
    for server in pool.servers.values():
        server.chars_per_token = chars_per_token
    task = pool.submit(text="x" * int(prompt_tokens * chars_per_token))
    pool.run(8)
    assert task.results[0].finish_reason == "stop"


def test_characters_per_token_are_learned_from_usage():
    pool = ScriptedPool(models(1, names=("only",), contexts=(4096,)))
    pool.servers["only-0"].chars_per_token = 2
    first = pool.submit(text="x" * 4000)
    pool.run(2)
    second = pool.submit(text="x" * 5000)
    pool.run(2)
    assert (first.results[0].attempts, second.results[0].attempts) == (3, 1)
    assert 1400 < pool.sent[-1].max_tokens <= 1586


def test_an_output_cut_to_fit_is_redone_where_there_is_more_room():
    pool = ScriptedPool(models(contexts=(8000, 1500)))
    pool.length = lambda attempt: 2000
    tasks = [pool.submit() for _ in range(12)]
    pool.run(100)
    assert any(attempt.model == "large" for attempt in pool.sent)
    assert {(t.results[0].model, t.results[0].finish_reason) for t in tasks} == {("small", "stop")}


def test_min_model_waits_for_its_model():
    pool = ScriptedPool()
    for url in ("large-0", "large-1"):
        pool.servers[url].dead = True
    task = pool.submit(step=StepRequest(min_model="large"))
    pool.run(20)
    assert not task.results
    pool.servers["large-1"].dead = False
    pool.run(8)
    assert task in pool.completed
    assert {attempt.model for attempt in pool.sent} == {"large"}


def test_a_late_job_runs_to_its_end():
    pool = ScriptedPool()
    task = pool.submit(steps=4, deadline_s=0.01)
    pool.run(10)
    assert task in pool.completed


def test_a_dropped_job_frees_its_slot_at_once():
    pool = ScriptedPool(models(1, 1, names=("only",)))
    first, second, third = pool.submit(), pool.submit(), pool.submit()
    for task in (second, first, first):
        pool.router.drop(pool.now, task)
    pool.run(2)
    assert pool.completed == [third]
    assert pool.is_idle()


def test_only_held_slots_are_used_and_a_server_that_leaves_finishes_its_work():
    pool = ScriptedPool()
    pool.router.hold(pool.now, pool.models, {"small-0": 2, "small-1": 0})
    tasks = [pool.submit() for _ in range(6)]
    assert [attempt.server for attempt in pool.sent] == ["small-0"] * 2
    pool.router.hold(pool.now, pool.models[1:], {"large-0": 4})
    assert pool.load("small-0").running == 2
    pool.run(5)
    assert set(pool.completed) == set(tasks)
    assert [load.url for load in pool.router.server_loads(pool.now)] == ["large-0"]


def test_a_closed_requests_slot_is_not_used_again_in_the_same_instant():
    pool = ScriptedPool(models(1, 1, names=("only",)))
    pool.router.drop(pool.now, pool.submit())
    pool.submit()
    assert len(pool.sent) == 1
    pool.run(0.1)
    assert len(pool.sent) == 2
