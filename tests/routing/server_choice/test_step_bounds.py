"""A step runs only on the models that it was accepted for, whatever becomes of the settings."""

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition
from support.scripted_pool import ScriptedPool, models

from keelhaul.config.permitted import model_list, models_named_by
from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.records import Appended
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.trials import Trial
from keelhaul.leader.drafts import Addressee, Subscriber
from keelhaul.leader.protocol import Watch
from keelhaul.routing.interface import Completion, Failure, Fault
from keelhaul.settings.changes import applied, first_settings
from keelhaul.settings.schema import Entries

NAMES = ("small", "medium", "large")
PRIORITIES = pytest.mark.parametrize("priority", ["normal", "background"])
# Jobs of 0.5.0 have their models' names, and the ids that those are asked for by.
RELEASES = pytest.mark.parametrize("release", ["this", "0.5.0"])


def reload(pool, configured):
    pool.router.hold(pool.now, configured, dict.fromkeys(pool.servers, 1))
    pool.perform()


def named(pool, *entries):
    """The pool's models as "name=id", weakest first. An id is also the name that one began with."""
    first = {model.name: model for model in pool.models}
    pairs = [entry.split("=") for entry in entries]
    return [replace(first[id], name=name, model=id) for name, id in pairs]


class Committed(ScriptedPool):
    """A router whose models are a cluster's, with their permanent ids."""

    def __init__(self, configured):
        super().__init__(configured)
        self.settings = first_settings(b"", b"", Entries(tuple(configured), 1.0))
        self.first = self.settings.entries.models
        reload(self, self.first)

    def commit(self, configured):
        entries = Entries(tuple(configured), 1.0)
        self.settings = applied(self.settings, entries, shorten_retention=False)
        reload(self, self.settings.entries.models)

    def accepted(self, step, then=None, release="this", **fields):
        """A job that was accepted with these models, or else with the first."""
        then = then or self.first
        listed = model_list(then if release == "this" else [replace(m, id=0) for m in then])
        return self.submit(step=step, model_lists=((0, listed),), **fields)

    def used(self):
        """The models that got requests, by the names that their servers began with."""
        return {attempt.server.partition("-")[0] for attempt in self.sent}


@PRIORITIES
@RELEASES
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
def test_a_removed_bound_leaves_only_what_it_allowed(bounds, removed, outcome, release, priority):
    pool = Committed(models(1, 1, NAMES))
    pool.commit([model for model in pool.models if model.name != removed])
    task = pool.accepted(StepRequest(**bounds), release=release, priority=priority)
    pool.run(295)
    assert not pool.failures
    pool.run(10)
    assert (pool.failures.get(task) or task.results[0].model) == outcome


@PRIORITIES
@pytest.mark.parametrize("need", ["bound", "context"])
@pytest.mark.parametrize("is_undone", [True, False])
def test_a_removal_that_is_undone_within_five_minutes_costs_no_job(is_undone, need, priority):
    small, large = every = models(1, 1, contexts=(1024, 131_072))
    pool = Committed(every)
    step = StepRequest(min_model="large" if need == "bound" else None)
    text = "A word. " * (1 if need == "bound" else 9000)
    task = pool.accepted(step, text=text, steps=3, priority=priority, deadline_s=900)
    pool.commit([small])
    pool.run(290)
    assert not pool.ended_at and "removed" in task.obstacle
    pool.commit([small, large][: 1 + is_undone])
    pool.run(30)
    assert (task in pool.completed, task in pool.failures) == (is_undone, not is_undone)
    assert pool.used() == {"large"}


def test_a_new_job_that_is_too_long_does_not_wait_for_a_removed_model():
    pool = Committed(models(1, 1, contexts=(1024, 131_072)))
    pool.commit(pool.models[:1])
    pool.run(1)
    task = pool.submit(text="A word. " * 9000)
    assert pool.failures == {task: "context_exceeded"}


@PRIORITIES
def test_a_step_waits_for_a_model_that_this_router_has_yet_to_hear_of(priority):
    pool = Committed(models(1, 1))
    reload(pool, pool.first[:1])
    pool.run(1000)
    task = pool.accepted(StepRequest(min_model="large"), priority=priority)
    pool.run(5)
    reload(pool, pool.first)
    pool.run(5)
    assert task.results[0].model == "large"


@RELEASES
@pytest.mark.parametrize(
    ("files", "used"),
    [
        ([["small=small", "mid=medium", "large=large"]], {"medium"}),
        ([["old=medium"], ["old=medium", "medium=large"]], {"medium"}),
        ([["old=medium"], ["medium=small", "old=medium"]], {"medium"}),
        ([["large=large", "medium=medium", "small=small"]], {"medium"}),
        ([["small=small"], ["small=small", "back=medium"]], {"medium"}),
        ([["small=small", "medium=large"]], set()),
        ([["small=small"], ["small=small", "medium=large"]], set()),
    ],
)
def test_a_step_keeps_to_its_model_whatever_that_is_called(files, used, release):
    pool = Committed(models(1, 4, NAMES))
    for file in files:
        pool.commit(named(pool, *file))
    for _ in range(12):
        pool.accepted(StepRequest(min_model="medium", max_model="medium"), release=release)
    pool.run(20)
    assert pool.used() == used and len(pool.completed) == 12 * len(used)


@pytest.mark.parametrize(
    ("file", "outcome"),
    [
        (["medium=small", "small=medium"], "small"),
        (["small=medium", "medium=large"], "small"),
        (["medium=small", "large=medium"], "large"),
    ],
)
def test_a_step_follows_its_model_when_two_exchange_their_names(file, outcome):
    pool = Committed(models(1, 4, NAMES))
    pool.commit(named(pool, *file))
    task = pool.accepted(StepRequest(min_model="medium", max_model="medium"))
    pool.run(5)
    assert task.results[0].model == outcome and pool.used() == {"medium"}


@RELEASES
def test_a_step_whose_model_is_gone_does_not_run_on_one_that_it_had_ruled_out(release):
    pool = Committed(models(1, 4, NAMES))
    pool.commit(named(pool, "small=medium", "medium=large"))
    task = pool.accepted(StepRequest(max_model="small"), release=release)
    pool.run(5)
    assert not pool.sent and "other models" in task.obstacle


@RELEASES
def test_a_model_that_is_upgraded_in_place_keeps_its_steps(release):
    small, large = models(1, 1)
    pool = Committed([small, large])
    pool.commit([small, replace(large, model="large-2")])
    task = pool.accepted(StepRequest(min_model="large"), release=release)
    pool.run(5)
    assert task.results[0].model == "large"


@RELEASES
@pytest.mark.parametrize("bound", ["min_model", "max_model"])
def test_a_model_that_came_later_gets_no_step_with_a_bound(bound, release):
    small, medium, large = models(1, 4, NAMES)
    pool = Committed([small, medium, large])
    pool.commit([medium])
    then = pool.settings.entries.models
    pool.commit([small, medium, large])
    for _ in range(20):
        pool.accepted(StepRequest(**{bound: "medium"}), then, release)
    pool.run(30)
    assert pool.used() == {"medium"} and len(pool.completed) == 20


@pytest.mark.parametrize("listed_only", [True, False])
def test_a_jobs_trial_follows_its_model_and_not_the_name(listed_only):
    small, *others = models(1, 4, NAMES)
    pool = Committed([small, *(replace(each, listed_only=listed_only) for each in others)])
    pool.commit(named(pool, "small=small", "tried=medium", "medium=large"))
    task = pool.accepted(StepRequest(), trial=Trial("try", 1.0, {"medium": 1.0}))
    pool.run(5)
    assert task.results[0].model == "tried" and pool.used() == {"medium"}


def test_an_appended_step_has_the_models_of_its_own_time():
    old, new = (replace(model, id=id) for id, model in enumerate(models(1, 4), 1))
    partition = ScriptedPartition([old])
    node = partition.add_executor(is_runner=False)
    listed = ((0, model_list([old])),)
    record = replace(partition.record(open=True, model_lists=listed), open_steps=1)
    job = partition.leader.offer(partition.now, 0, record, 0)
    partition.run(2, answering=True)
    partition.models = [replace(old, name="old"), replace(new, name=old.name)]
    partition.leader.executors.configure(partition.models)
    node.configure(partition.now, partition.models)
    step = StepRequest(min_model=old.name)
    body, listed = pack_steps((step,)), models_named_by([step], partition.models)
    more = Appended(record.key_hash, record.nonce, 1, 1, True, body, models=listed)
    assert partition.leader.append(partition.now, job, more)
    partition.run(10, answering=True)
    assert partition.state(job).status == "completed"
    assert [attempt.server for attempt in partition.sent] == ["small-0", "large-0"]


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


@pytest.mark.parametrize("has_streamed", [False, True])
def test_a_request_outlasts_a_reload_that_gives_its_models_name_to_another(has_streamed):
    old, other = models(1, 4)
    partition = ScriptedPartition([old])
    node = partition.add_executor(is_runner=False)
    job = partition.submit(live=True)
    (attempt,) = node.attempts
    attempt.model_id = old.name
    node.receive(
        partition.now,
        "node",
        [Watch(job.record.key_hash, job.nonce, [Subscriber(Addressee("n", 0, "n"), 1)])],
    )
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
