"""A step runs only on the models that it allows, whatever becomes of the configured ones."""

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition
from support.scripted_pool import ScriptedPool, models

from keelhaul.config.permitted import model_list, models_named_by
from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.records import Appended
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.leader.protocol import Watch
from keelhaul.routing.interface import Completion, Failure, Fault, Task

NAMES = ("small", "medium", "large")
PRIORITIES = pytest.mark.parametrize("priority", ["normal", "background"])


def reload(pool, configured):
    pool.router.hold(pool.now, configured, dict.fromkeys(pool.servers, 1))
    pool.perform()


@PRIORITIES
@pytest.mark.parametrize("bound", ["min_model", "max_model"])
def test_a_step_waits_for_a_bound_that_this_machine_has_not_heard_of(bound, priority):
    small, _, large = every = models(1, 1, NAMES)
    pool = ScriptedPool(every)
    pool.router = ScriptedPool([small, large]).router
    task = pool.submit(step=StepRequest(**{bound: "medium"}), priority=priority)
    pool.run(60)
    assert not pool.sent
    assert f"`{bound}` is 'medium', but the models are: small, large" in task.obstacle
    reload(pool, every)
    pool.run(5)
    assert task.results[0].model in ("medium", "large" if bound == "min_model" else "small")


@PRIORITIES
@pytest.mark.parametrize(
    ("bounds", "removed", "outcome"),
    [
        ({"min_model": "medium"}, "medium", "large"),
        ({"max_model": "medium"}, "medium", "small"),
        ({"min_model": "medium", "max_model": "medium"}, "medium", "rejected"),
        ({"min_model": "large"}, "large", "rejected"),
        ({"max_model": "small"}, "small", "rejected"),
    ],
)
def test_a_removed_bound_leaves_only_what_it_surely_allowed(bounds, removed, outcome, priority):
    pool = ScriptedPool(models(1, 1, NAMES))
    reload(pool, [model for model in pool.models if model.name != removed])
    task = pool.submit(step=StepRequest(**bounds), priority=priority)
    pool.run(5)
    assert (pool.failures.get(task) or task.results[0].model) == outcome


def test_a_model_that_is_only_renamed_keeps_its_steps():
    small, large = models(1, 1)
    pool = ScriptedPool([small, large])
    tasks = [pool.submit(step=StepRequest(min_model="large")) for _ in range(3)]
    reload(pool, [small, replace(large, name="big", model="large")])
    pool.run(5)
    assert [task.results[0].model for task in tasks] == ["large", "big", "big"]


@pytest.mark.parametrize("change", ["option", "order"])
def test_a_waiting_step_obeys_the_new_file(change):
    small, medium, large = models(1, 1, NAMES)
    listing = replace(medium, extra_sampling=("top_a",))
    pinned = StepRequest(min_model="medium", max_model="medium")
    pool = ScriptedPool([small, listing, large])
    pool.run(20, 0.5, step=pinned)
    pool.run(5)
    pool.submit(step=pinned)
    task = pool.submit(step=StepRequest(min_model="small", sampling={"top_a": 1}))
    pool.submit(step=pinned, deadline_s=600)
    weaker = [small, medium] if change == "option" else [listing, small]
    reload(pool, [*weaker, replace(large, extra_sampling=("top_a",))])
    pool.run(10)
    assert task.results[0].model == "large"


@pytest.mark.parametrize(
    "ending",
    [
        Completion("Done.", "stop", 3, model_id="another"),
        Failure(Fault.CONTEXT, "full", 500, cache_was_full=True),
    ],
)
@pytest.mark.parametrize("change", ["renamed", "moved"])
def test_a_request_may_outlast_its_model(change, ending):
    small, large = models(1, 4)
    pool = ScriptedPool([small, large])
    for _ in range(3):
        pool.submit(step=StepRequest(max_model="small"))
    first, second, _ = pool.sent
    pool.router.finished(pool.now, first, Completion("Done.", "stop", 3, model_id="first"))
    changed = {
        "renamed": [replace(small, name="tiny"), large],
        "moved": [replace(small, servers=()), replace(large, servers=("small-0", "large-0"))],
    }
    pool.router.hold(pool.now, changed[change], dict.fromkeys(pool.servers, 4))
    (pool.router.failed if isinstance(ending, Failure) else pool.router.finished)(
        pool.now, second, ending
    )
    assert pool.load("small-0").running >= 1


@pytest.mark.parametrize("stale", ["lacks the model", "lacks its server", "has it as another's"])
def test_a_runner_with_an_older_file_leaves_the_work_to_a_node(stale):
    small, large = models(1, 8)
    partition = ScriptedPartition([small, large])
    node, runner = partition.add_executor(is_runner=False), partition.add_executor()
    older = {
        "lacks the model": [small],
        "lacks its server": [small, replace(large, servers=("large-old",))],
        "has it as another's": [
            replace(small, servers=large.servers),
            replace(large, servers=small.servers),
        ],
    }
    runner.configure(partition.now, older[stale])
    partition.run(3)
    assert runner.assignment.hold.slots, "a reload that is only a little late moves nothing"
    partition.run(5)
    assert not runner.assignment.hold.slots
    assert node.assignment.hold.slots == {"small-0": 8, "large-0": 8}
    runner.configure(partition.now, [small, large])
    partition.run(2)
    assert runner.assignment.hold.slots == {"small-0": 8, "large-0": 8}


def test_a_step_waits_for_an_option_that_this_machine_has_not_heard_of():
    small, large = models(1, 1)
    pool = ScriptedPool([small, large])
    task = pool.submit(step=StepRequest(sampling={"top_a": 1}))
    pool.run(10)
    assert not pool.sent and "`sampling.top_a`" in task.obstacle
    reload(pool, [replace(small, extra_sampling=("top_a",)), large])
    pool.run(5)
    assert task.results[0].model == "small"


def test_an_id_that_two_models_share_does_not_tell_their_new_names():
    small, large = (replace(model, model="any") for model in models(1, 1))
    pool = ScriptedPool([small, large])
    reload(pool, [replace(small, name="small-v2"), replace(large, name="large-v2")])
    task = pool.submit(step=StepRequest(min_model="large"))
    assert pool.failures == {task: "rejected"}


def started_later(configured, source):
    """A router with these models, in a cluster that had "small" and "large"."""
    earlier, pool = ScriptedPool(models(1, 1)), ScriptedPool(configured)
    if source != "its own disk":
        reload(earlier, configured)
    if source == "another router":
        pool.router.absorb(pool.now, earlier.router.share(earlier.now))
    else:
        assert pool.router.restore(earlier.router.save(), source != "its leader")
    return pool


@PRIORITIES
@pytest.mark.parametrize(
    "source", ["its own disk", "its own disk, after a reload", "its leader", "another router"]
)
@pytest.mark.parametrize("outcome", ["big", "rejected"])
def test_a_router_that_starts_after_a_rename_ends_the_steps_that_use_the_old_name(
    outcome, source, priority
):
    small, large = models(1, 1)
    renamed = [replace(large, name="big", model="large")] if outcome == "big" else []
    pool = started_later([small, *renamed], source)
    task = pool.submit(step=StepRequest(min_model="large"), priority=priority)
    pool.run(5)
    assert (pool.failures.get(task) or task.results[0].model) == outcome


def test_a_model_that_only_the_leader_has_was_not_removed():
    pool = ScriptedPool(models(1, 1)[:1])
    assert pool.router.restore(ScriptedPool(models(1, 1)).router.save(), False)
    pool.submit(step=StepRequest(min_model="large"))
    pool.run(5)
    assert not pool.ended_at


def test_a_removal_from_before_the_start_does_not_fail_jobs_when_the_name_comes_back():
    pool = started_later(models(1, 1)[:1], "its own disk")
    pool.now += 7200
    pool.submit(step=StepRequest(min_model="large"))
    pool.run(5)
    assert not pool.ended_at


def test_a_runner_that_starts_after_a_rename_runs_the_jobs_that_use_the_old_name():
    small, large = models(1, 8)
    partition = ScriptedPartition([small, large])
    node = partition.add_executor(is_runner=False)
    partition.models = [small, replace(large, name="big", model="large")]
    partition.leader.executors.configure(partition.models)
    node.configure(partition.now, partition.models)
    runner = partition.add_executor()
    job = partition.submit(step=StepRequest(min_model="large"))
    partition.run(3)
    partition.answer(runner)
    assert partition.state(job).progress.results[0].model == "big"


def without_the_first_large(history, seconds=60):
    small, large = models(1, 1)
    first = (
        [replace(small, name="large", model="small")] if history == "renamed" else [small, large]
    )
    pool, other = ScriptedPool([small, large]), ScriptedPool(first)
    pool.router = ScriptedPool(first).router
    for each in pool, other:
        reload(each, [small])
    pool.run(seconds)
    return pool, other


@pytest.mark.parametrize("history", ["renamed", "removed"])
@pytest.mark.parametrize("sign", ["another router has it", "hours have passed"])
def test_a_name_that_comes_back_on_another_machine_is_not_taken_for_the_old_one(history, sign):
    pool, other = without_the_first_large(history, 5)
    small, large = pool.models
    reload(other, [small, large])
    if sign == "hours have passed":
        pool.now += 7200
    else:
        pool.router.absorb(pool.now, other.router.share(other.now) or b"")
    task = pool.submit(step=StepRequest(min_model="large"))
    pool.run(3)
    assert not pool.sent and not pool.failures
    reload(pool, [small, large])
    pool.run(5)
    assert task.results[0].model == "large"


def test_a_machine_that_missed_a_rename_does_not_strand_the_jobs_that_it_accepts():
    small, large = models(1, 1)
    pool, stale = ScriptedPool([small, large]), ScriptedPool([small, large])
    reload(pool, [small, replace(large, name="big", model="large")])
    stale.router.absorb(stale.now, pool.router.share(pool.now))
    pool.run(1)
    pool.router.absorb(pool.now, stale.router.share(stale.now))
    task = pool.submit(step=StepRequest(min_model="large"))
    pool.run(3)
    assert task in pool.completed and task.results[0].model == "big"


def accepted_with(configured, pool, step, **fields):
    """A job from a machine that has these models."""
    return pool.submit(step=step, model_lists=((0, model_list(configured)),), **fields)


@PRIORITIES
@pytest.mark.parametrize("history", ["renamed", "removed"])
@pytest.mark.parametrize("how", ["submitted", "appended to an older job"])
def test_a_name_that_has_only_just_come_back_is_not_taken_for_the_old_one(how, history, priority):
    pool, other = without_the_first_large(history)
    reload(other, pool.models)
    earlier = [] if how == "submitted" else [StepResult("Done.", "small", None, 2, "stop", 1)]
    request = JobRequest(
        "Add.",
        (*[StepRequest()] * len(earlier), StepRequest(min_model="large")),
        priority=priority,
        model_lists=((len(earlier), model_list(pool.models)),),
    )
    age_s = 120 * len(earlier)
    task = Task(
        "job", request, pool.now - age_s, JobProgress(request, earlier), appended_after_s=age_s
    )
    pool.router.advance(pool.now, task)
    for _ in range(10):
        pool.run(1)
        pool.router.absorb(pool.now, other.router.share(other.now))
    assert not pool.sent and not pool.failures
    reload(pool, pool.models)
    pool.run(5)
    assert task.results[-1].model == "large"


def test_a_job_from_a_machine_that_missed_a_removal_fails_once_no_other_has_the_name():
    pool, _ = without_the_first_large("removed")
    task = accepted_with(pool.models, pool, StepRequest(min_model="large"))
    pool.run(4)
    assert pool.failures == {task: "rejected"}


@pytest.mark.parametrize(
    ("bounds", "configured", "outcome"),
    [
        ({"min_model": "medium"}, ["small", "large=weaker"], set()),
        ({"max_model": "medium"}, ["small=stronger", "large"], set()),
        ({"min_model": "medium", "max_model": "medium"}, ["small", "mid=medium", "large"], {"mid"}),
        ({"min_model": "large"}, ["small", "medium", "unheard"], set()),
        ({"min_model": "large"}, ["small", "medium=large"], set()),
    ],
)
def test_only_the_same_model_stands_in_for_one_that_was_not_seen_to_go(bounds, configured, outcome):
    names, _, ids = zip(*[each.partition("=") for each in configured], strict=True)
    own = [replace(m, model=id or None) for m, id in zip(models(1, 4, names), ids, strict=True)]
    pool = ScriptedPool(own)
    for _ in range(12):
        accepted_with(models(1, 1, NAMES), pool, StepRequest(**bounds))
    pool.run(10)
    assert {attempt.model for attempt in pool.sent} == outcome
    assert len(pool.completed) == 12 * len(outcome) and not pool.failures


def test_a_long_step_waits_for_the_roomy_model_that_a_reload_is_adding():
    small, _, large = every = models(1, 1, NAMES, contexts=(1024, 131_072, 1024))
    pool = ScriptedPool(every)
    pool.router = ScriptedPool([small, large]).router
    task = accepted_with(every, pool, StepRequest(max_model="medium"), text="A word. " * 9000)
    pool.run(10)
    reload(pool, every)
    pool.run(5)
    assert not pool.failures and task.results[0].model == "medium"


@pytest.mark.parametrize("is_older", [True, False])
@pytest.mark.parametrize(("bound", "outcome"), [("min_model", "big"), ("max_model", "small")])
def test_a_neighbour_stands_in_for_a_model_that_was_seen_to_go(bound, outcome, is_older):
    small, _, large = every = models(1, 1, NAMES)
    pool = ScriptedPool(every)
    pool.run(10)
    reload(pool, [small, replace(large, name="big", model="large")])
    pool.run(0 if is_older else 1)
    task = accepted_with(every, pool, StepRequest(**{bound: "medium"}))
    assert bool(pool.sent) == is_older
    pool.run(5)
    assert task.results[0].model == outcome


@pytest.mark.parametrize(("bound", "old"), [("min_model", "small"), ("max_model", "large")])
def test_a_step_goes_to_a_model_that_was_added_before_its_own_was_removed(bound, old):
    pool = ScriptedPool(models(1, 1))
    (first,) = [model for model in pool.models if model.name == old]
    (new,) = [model for model in pool.models if model is not first]
    reload(pool, [first])
    task = accepted_with([first], pool, StepRequest(**{bound: old}), steps=2)
    reload(pool, pool.models)
    reload(pool, [new])
    pool.run(10)
    assert [result.model for result in task.results] == [old, new.name]


def named(pool, *entries):
    """The pool's models as "name=id", weakest first. An id is also the name that one began with."""
    first = {model.name: model for model in pool.models}
    pairs = [entry.split("=") for entry in entries]
    return [replace(first[id], name=name, model=id) for name, id in pairs]


@PRIORITIES
@pytest.mark.parametrize("has_seen", ["each reload", "only the last"])
@pytest.mark.parametrize(
    ("bound", "files"),
    [
        ("max_model", [["old=medium"], ["old=medium", "medium=large"]]),
        ("min_model", [["old=medium"], ["medium=small", "old=medium"]]),
    ],
)
def test_a_step_follows_its_model_though_another_takes_the_name(bound, files, has_seen, priority):
    pool = ScriptedPool(models(1, 4, NAMES))
    first = named(pool, "medium=medium")
    pool.router = ScriptedPool(first).router
    for file in files if has_seen == "each reload" else files[-1:]:
        reload(pool, named(pool, *file))
    for _ in range(12):
        accepted_with(first, pool, StepRequest(**{bound: "medium"}), priority=priority)
    pool.run(20)
    assert len(pool.completed) == 12 and {attempt.model for attempt in pool.sent} == {"old"}


@pytest.mark.parametrize(
    ("file", "outcome"),
    [
        (["tiny=small", "small=medium", "medium=large"], "small"),
        # With no new name, nothing was renamed: the ids have been changed, or put right.
        (["small=small", "medium=large"], "medium"),
        (["small=medium", "medium=small"], "medium"),
    ],
)
def test_a_name_that_is_still_there_moves_only_in_a_rename(file, outcome):
    pool = ScriptedPool(models(1, 4, NAMES))
    reload(pool, named(pool, *file))
    pinned = StepRequest(min_model="medium", max_model="medium")
    task = accepted_with(pool.models[:2], pool, pinned)
    pool.run(5)
    assert task.results[0].model == outcome


@pytest.mark.xfail(strict=True, reason="it looks just like two swapped ids that were put right")
def test_a_step_follows_its_model_when_two_exchange_their_names():
    pool = ScriptedPool(models(1, 4, NAMES))
    reload(pool, named(pool, "medium=small", "small=medium"))
    task = accepted_with(pool.models[:2], pool, StepRequest(min_model="medium", max_model="medium"))
    pool.run(5)
    assert task.results[0].model == "small"


def test_a_step_that_only_its_renamed_model_rules_out_is_told_why():
    pool = ScriptedPool(models(1, 4))
    old, new = named(pool, "old=small", "small=large")
    first = replace(pool.models[0], extra_sampling=("top_a",))
    reload(pool, [old, replace(new, extra_sampling=("top_a",))])
    task = accepted_with([first], pool, StepRequest(max_model="small", sampling={"top_a": 1}))
    pool.run(5)
    assert not pool.sent and "top_a" in task.obstacle


def test_a_removed_models_successor_is_followed_though_another_takes_its_name():
    pool = ScriptedPool(models(1, 4, NAMES))
    reload(pool, named(pool, "small=small", "medium=medium"))
    reload(pool, named(pool, "medium=medium"))
    reload(pool, named(pool, "medium=large", "old=medium"))
    for _ in range(12):
        pool.submit(step=StepRequest(min_model="small"), prefer="speed")
    pool.run(20)
    assert len(pool.completed) == 12 and {attempt.model for attempt in pool.sent} == {"old"}


@pytest.mark.parametrize("is_appended_again", [False, True])
def test_an_appended_step_goes_to_its_models_successor(is_appended_again):
    old, new = models(1, 4)
    partition = ScriptedPartition([old])
    node = partition.add_executor(is_runner=False)
    record = replace(partition.record(open=True), open_steps=1)
    job = partition.leader.offer(partition.now, 0, record, 0)

    def append(after, step, *, close):
        body, listed = pack_steps((step,)), models_named_by([step], partition.models)
        more = Appended(record.key_hash, record.nonce, after, 1, close, body, models=listed)
        assert partition.leader.append(partition.now, job, more)
        partition.run(1)

    partition.run(1)
    append(1, StepRequest(min_model=old.name), close=not is_appended_again)
    for partition.models in [old, new], [new]:
        partition.leader.executors.configure(partition.models)
        node.configure(partition.now, partition.models)
        partition.run(1)
    if is_appended_again:
        append(2, StepRequest(), close=True)
    partition.run(10, answering=True)
    state = partition.state(job)
    assert state.status == "completed" and state.progress.results[1].model == new.name


@pytest.mark.parametrize(
    ("file", "outcome"),
    [(["small=medium", "medium=large"], "small"), (["medium=small", "large=medium"], "large")],
)
def test_a_step_follows_its_model_to_the_name_of_one_that_was_retired(file, outcome):
    pool = ScriptedPool(models(1, 4, NAMES))
    reload(pool, named(pool, *file))
    task = accepted_with(pool.models, pool, StepRequest(min_model="medium", max_model="medium"))
    pool.run(5)
    assert task.results[0].model == outcome


@pytest.mark.parametrize("newcomer", ["small", "large"])
def test_a_step_stays_with_its_model_when_the_one_that_took_its_name_is_renamed(newcomer):
    pool = ScriptedPool(models(1, 4, NAMES))
    first = named(pool, "medium=medium")
    pool.router = ScriptedPool(first).router
    reload(pool, first)
    step = StepRequest(min_model="medium", max_model="medium")
    task = accepted_with(first, pool, step, steps=2)
    for name in "medium", "new":
        entries = ["old=medium", f"{name}={newcomer}"]
        reload(pool, named(pool, *(entries if newcomer == "large" else entries[::-1])))
    pool.run(10)
    assert task.results[1].model == "old"


@pytest.mark.parametrize("has_streamed", [False, True])
def test_a_request_outlasts_a_reload_that_gives_its_models_name_to_another(has_streamed):
    old, other = models(1, 4)
    partition = ScriptedPartition([old])
    node = partition.add_executor(is_runner=False)
    job = partition.submit(live=True)
    (attempt,) = node.attempts
    attempt.model_id = old.name
    node.receive(partition.now, "node", [Watch(job.record.key_hash, job.nonce, True)])
    if has_streamed:
        node.drafted(attempt, 0, "Be")
    renamed = replace(old, name="old", model=old.name)
    partition.models = [renamed, replace(other, name=old.name, model=other.name)]
    partition.leader.executors.configure(partition.models)
    node.configure(partition.now, partition.models)
    partition.run(0.5)
    if not has_streamed:
        node.drafted(attempt, 0, "Be")
    assert attempt.task.streaming is attempt
    node.finished(partition.now, attempt, Completion("Because.", "stop", 3, model_id=old.name))
    partition.run(0.5)
    assert partition.state(job).status == "completed" and partition.sent == [attempt]


def test_a_model_that_was_too_small_for_a_step_does_not_rule_out_the_next_of_its_name():
    pool = ScriptedPool(models(1, 1, contexts=(1000, 30_000)))
    full = Failure(Fault.CONTEXT, "full", 400, context_tokens=1000, prompt_tokens=1200)
    pool.servers["small-0"].fault = full
    pool.length = lambda attempt: 500
    pool.submit(step=StepRequest(min_model="large"))
    task = pool.submit(text="1" * 1200, step=StepRequest(max_tokens=20), deadline_s=2)
    pool.run(1)
    assert "small-0" in [attempt.server for attempt in pool.sent] and not pool.ended_at
    reload(pool, named(pool, "tiny=small", "small=large"))
    pool.run(20)
    assert task in pool.completed


def test_a_name_that_a_rename_has_taken_does_not_stand_in_for_its_former_neighbour():
    pool = ScriptedPool(models(1, 4, (*NAMES, "huge")))
    reload(pool, named(pool, "small=large", "large=huge"))
    task = accepted_with(pool.models[:3], pool, StepRequest(max_model="medium"))
    pool.run(5)
    assert pool.failures == {task: "rejected"}


@pytest.mark.xfail(strict=True, reason="J52: it looks like an upgrade in place")
def test_a_step_whose_model_is_gone_does_not_run_on_one_that_it_had_ruled_out():
    pool = ScriptedPool(models(1, 4, NAMES))
    reload(pool, named(pool, "small=medium", "medium=large"))
    accepted_with(pool.models, pool, StepRequest(max_model="small"))
    pool.run(5)
    assert not pool.sent
