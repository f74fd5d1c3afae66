"""Which edits of a model's servers and of a step's `models` a reload leaves to `apply`."""

from itertools import permutations, product

import pytest
from msgspec.structs import replace

from keelhaul.config.permitted import permitted_ranks
from keelhaul.config.rules import check_rules
from keelhaul.config.schema import Config, Model, Node, Tenant, Workflow
from keelhaul.jobs.bodies import StepBody, TrialBody
from keelhaul.settings import changes
from keelhaul.settings.schema import pack, unpack_settings
from keelhaul.settings.secrets import as_config, declared, in_force

FILE = Config((Node("a", "127.0.0.1:1", "127.0.0.1:2"),), ())


def at(hosts, name="m", **fields):
    return Model(name, tuple(f"http://{host}/v1" for host in hosts), **fields)


def file(*models, **sections):
    return declared(replace(FILE, models=models, **sections), b"")


def applied(first, *others):
    settings = changes.with_fingerprints_of(changes.first_settings(b"", b"", first), first)
    for each in others:
        settings = changes.applied(settings, each, shorten_retention=False)
    return unpack_settings(pack(settings))


def reload(settings, last, read):
    return changes.reloaded(settings, last, read, lambda e: check_rules(as_config(e, FILE)))


def assert_is_taken(settings, last, read):
    after = reload(settings, last, read)
    assert not after.left_out and not changes.differences(after.settings.entries, read)
    return after.settings


def assert_is_left_out(settings, last, read):
    after = reload(settings, last, read)
    assert after.settings is settings and "keelhaul apply" in str(after.left_out)


@pytest.mark.parametrize(
    "history",
    [
        [at("ab"), at("a")],
        [at("a"), at("b")],
        [at("ab", model="x"), at("a", "renamed", model="x")],
        [at("", servers_file="/rented"), at("a")],
        [at("a", model="x"), at("b", model="x"), at("b", model="y")],
        [at("a", model="x"), at("b", model="x"), at("b", "renamed", model="x")],
        [at("ab", model="x"), at("a", model="x"), at("a", model="y")],
    ],
)
def test_an_old_file_brings_back_no_server_that_its_model_has_left(history):
    files = [file(each) for each in history]
    assert_is_left_out(applied(*files), files[-1], files[0])
    assert not changes.differences(applied(*files, files[0]).entries, files[0])


def test_reloads_scale_a_pool_down_and_up_and_apply_lets_a_server_back():
    small, large = file(at("a")), file(at("ab"))
    settings = assert_is_taken(applied(large, small, large), large, small)
    assert_is_taken(settings, small, large)
    assert_is_taken(applied(large, small), small, file(at("ac"), at("b", "other")))


@pytest.mark.parametrize("place", range(3))
def test_a_model_whose_removal_is_left_out_keeps_its_place(place):
    models = [at("b"), at("c", "large")]
    models.insert(place, at("a", "split"))
    new = file(*models, tenants=(Tenant("acme", models=("m",)),))
    assert_is_left_out(applied(new), new, file(at("ab"), at("c", "large")))


@pytest.mark.parametrize("source", [{"servers_file": "/f"}, {"servers_dns": "http://pool:1/v1"}])
def test_a_recovery_uses_only_the_sources_that_the_machines_file_has(source):
    pool = at("", "pool", **source)
    for own, expected in ((at("a"),), [None]), ((at("a"), pool), [*source.values()]):
        settings = changes.recovered(applied(file(at("a"), pool)), b"new", file(*own))
        used = in_force(settings, replace(FILE, models=own)).models[1]
        assert [getattr(used, field) for field in source] == expected


def flow(steps):
    """In "x:ab y:", step x may use the models a and b, and step y names none."""
    parts = (each.split(":") for each in steps.split())
    made = tuple(StepBody(text, models=tuple(names) or None) for text, names in parts)
    models = at("a", "a"), at("b", "b"), at("v", "v", listed_only=True)
    return file(*models, workflows=(Workflow("review", made),))


@pytest.mark.parametrize(
    ("held", "asked"),
    [
        ("x:a", "x:ab"),
        ("x:a", "x:"),
        ("x:a", "y:b"),
        ("x:", "x:v"),
        ("x:a", "x:a y:"),
        ("x:a y:", "y:a x:"),
        ("x:a y:", "x:"),
        ("x:a x:", "x: x:"),
    ],
)
def test_a_reload_gives_no_step_of_a_workflow_more_models(held, asked):
    assert_is_left_out(applied(flow(held)), flow(held), flow(asked))


@pytest.mark.parametrize(
    ("held", "asked"),
    [
        ("x:ab", "x:a"),
        ("x:", "x:b"),
        ("x:v", "y:v"),
        ("x:a y:", "y: x:a"),
        ("x:a y:", "x:a z:b y:"),
    ],
)
def test_a_reload_takes_other_edits_of_a_workflow(held, asked):
    assert_is_taken(applied(flow(held)), flow(held), flow(asked))


def test_a_second_node_commits_no_move_of_servers_whose_owner_moves_too():
    limit = (Tenant("acme", models=("m",)),)
    last = file(at("a"), at("b", "hosted"), tenants=limit)
    assert_is_left_out(applied(last), last, file(at("ab"), at("c", "hosted"), tenants=limit))


def with_key(host):
    return file(at(host, api_key="key"))


def with_query(host):
    return file(Model("m", (f"http://{host}/v1?key=1",)))


@pytest.mark.parametrize("on", [with_key, with_query])
def test_a_reload_undoes_a_move_with_secrets_unless_apply_made_it(on):
    moved = reload(applied(on("a")), on("a"), on("b")).settings
    assert assert_is_taken(moved, on("b"), on("a")).version > moved.version
    assert_is_left_out(applied(on("a"), on("b")), on("b"), on("a"))


@pytest.mark.parametrize(
    ("old", "new"),
    [(with_query("a"), with_query("b")), (file(at("ab")), file(at("a")))],
)
def test_servers_that_apply_took_stay_away_through_a_reload(old, new):
    settings = changes.applied(changes.first_settings(b"", b"", old), new, shorten_retention=False)
    edited = replace(new, tenants=(Tenant("acme", tokens_per_minute=5),))
    settings = unpack_settings(pack(assert_is_taken(settings, new, edited)))
    assert_is_left_out(settings, edited, replace(old, tenants=edited.tenants))
    settings = changes.applied(settings, old, shorten_retention=False)
    assert not changes.differences(settings.entries, old)


def deployments(names, key=1):
    return file(Model("m", tuple(f"http://gateway/v1?deployment={n}&key={key}" for n in names)))


@pytest.mark.parametrize("kept", ["x", "xy", "xw"])
def test_a_server_that_differs_only_in_its_query_stays_away_too(kept):
    settings = applied(deployments("xyz"), deployments(kept))
    assert_is_left_out(settings, deployments(kept), deployments("xyz", key=2))
    grown = assert_is_taken(settings, deployments(kept), deployments(kept + "v"))
    assert_is_taken(grown, deployments(kept + "v"), deployments(kept))
    settings = applied(deployments("xyz"), deployments(kept), deployments("xyz"))
    settings = assert_is_taken(settings, deployments("xyz"), deployments("xy"))
    assert_is_taken(settings, deployments("xy"), deployments("xyz"))


def test_a_drain_begins_and_ends_while_a_return_is_left_out():
    whole, swapped = file(at("abc")), file(at("abc", draining=at("b").servers))
    after = reload(applied(whole, file(at("ab"))), file(at("ab")), swapped)
    (model,) = after.settings.entries.models
    assert (model.servers, model.draining) == (at("ab").servers, at("b").servers)
    (model,) = reload(after.settings, after.read, whole).settings.entries.models
    assert (model.servers, model.draining) == (at("ab").servers, ())


def test_the_last_server_is_not_drained_for_one_that_is_left_out():
    swapped = file(at("ab", draining=at("a").servers))
    assert_is_left_out(applied(file(at("ab")), file(at("a"))), file(at("a")), swapped)


@pytest.mark.parametrize(
    ("narrow", "wide"),
    [
        ({"min_model": "b"}, {}),
        ({"max_model": "b"}, {}),
        ({"min_model": "c"}, {"min_model": "b"}),
        ({"max_model": "a"}, {"models": ("a", "c")}),
        ({"max_model": "b", "models": ("a", "c")}, {"models": ("a", "c")}),
    ],
)
def test_a_reload_tightens_a_steps_bounds_and_lifts_none(narrow, wide):
    models = [at(name, name) for name in "abc"]
    narrow, wide = (
        file(*models, workflows=(Workflow("w", (StepBody(**each),)),)) for each in (narrow, wide)
    )
    free = file(*models, workflows=(Workflow("w", (StepBody(),)),))
    assert_is_left_out(assert_is_taken(applied(free), free, narrow), narrow, wide)


def bounded(order, *bounds):
    """A model for each letter of `order`, and a workflow for each bound."""
    workflows = (Workflow(f"w{n}", (StepBody(**each),)) for n, each in enumerate(bounds))
    return file(*(at(name, name) for name in order), workflows=tuple(workflows))


def seen_by(settings, workflow=0):
    models, (step,) = settings.entries.models, settings.entries.workflows[workflow].steps
    return {models[rank].name for rank in permitted_ranks(step, models)}


@pytest.mark.parametrize("bound", [{"max_model": "b"}, {"min_model": "c"}])
def test_a_reload_takes_just_those_orders_that_widen_no_bound(bound):
    last = bounded("abcd", bound)
    settings = applied(last)
    for order in permutations("abcd"):
        read = bounded(order, bound)
        is_sound = seen_by(applied(read)) <= seen_by(settings)
        (assert_is_taken if is_sound else assert_is_left_out)(settings, last, read)


def test_a_new_model_gets_only_the_steps_that_its_file_gives_it():
    bounds = {"max_model": "a"}, {"max_model": "b"}
    settings = applied(bounded("abc", *bounds))
    for last, order in product(("abc", "cba"), permutations("abcn")):
        read = bounded(order, *bounds)
        after = reload(settings, bounded(last, *bounds), read).settings
        for n in range(2):
            assert seen_by(after, n) <= seen_by(settings, n) | (seen_by(applied(read), n) & {"n"})
    assert_is_taken(settings, bounded("abc", *bounds), bounded("nabc", *bounds))


@pytest.mark.parametrize("moved", [at("c", "other", model="c"), at("cd", "other", model="c")])
def test_a_new_name_is_no_way_past_a_bound(moved):
    last = bounded("ac", {"max_model": "a"})
    read = file(moved, at("a", "a"), workflows=last.workflows)
    assert seen_by(reload(applied(last), last, read).settings) == {"a"}


def test_a_new_workflow_waits_if_the_clusters_order_would_widen_it():
    assert_is_left_out(applied(bounded("ba")), bounded("ab"), bounded("ab", {"max_model": "a"}))
    assert_is_taken(applied(bounded("ab")), bounded("ab"), bounded("ba", {"max_model": "b"}))


@pytest.mark.parametrize("limit", [{"max_model": "a"}, {"models": ("a",)}])
def test_servers_do_not_join_a_model_whose_steps_ruled_them_out(limit):
    flows = {"workflows": bounded("a", limit).workflows}
    last = file(at("ab", "a"), at("cd", "c"), **flows)
    assert_is_left_out(applied(last), last, file(at("abd", "a"), at("c", "c"), **flows))
    assert_is_taken(applied(last), last, file(at("a", "a"), at("bcd", "c"), **flows))


@pytest.mark.parametrize("order", ["abc", "cab", "bca", "ab"])
def test_a_recovery_leaves_a_step_what_both_its_log_and_its_file_permit(order):
    limits = [{}, {"max_model": "a"}, {"min_model": "b"}, {"models": ("b", "a")}]
    for logged, filed in product(limits, repeat=2):
        log, own = applied(bounded("abc", logged)), bounded(order, filed)
        after = changes.recovered(log, b"new", own)
        both = seen_by(log) & seen_by(applied(own))
        assert seen_by(after) == both if both else not after.entries.workflows
        assert changes.recovered(log, b"new", bounded("abc", logged)).entries == log.entries


def test_a_recovery_drains_as_its_file_says_and_keeps_a_workflow_that_this_lacks():
    flows, own = {"workflows": bounded("", {}).workflows}, at("ab", draining=at("a").servers)
    after = changes.recovered(applied(file(at("ab"), **flows)), b"", file(own))
    assert not changes.differences(after.entries, file(own, **flows))


def test_a_drain_that_was_left_out_is_made_once_there_is_another_server():
    drain = {"draining": at("a").servers}
    first = reload(applied(file(at("ab")), file(at("a"))), file(at("a")), file(at("ab")))
    second = reload(first.settings, first.read, file(at("ab", **drain)))
    assert second.settings is first.settings and "drain" in str(second.left_out)
    assert_is_taken(second.settings, second.read, file(at("ac", **drain)))


def trying(names, share=0.5):
    closed = (at(name, name, listed_only=True) for name in "uv")
    return file(at("a"), *closed, trials=(TrialBody("try", share, dict.fromkeys(names, 1.0)),))


def test_a_trial_goes_on_while_a_further_model_is_left_out():
    assert_is_left_out(applied(trying("mu")), trying("mu"), trying("muv"))
    assert_is_taken(applied(trying("mu")), trying("mu"), trying("mu", share=0.3))


def test_a_model_leaves_a_trial_though_its_successor_is_left_out():
    after = reload(applied(trying("mu")), trying("mu"), trying("mv"))
    assert after.left_out and after.settings.entries.trials == trying("m").trials


def test_an_old_file_resumes_no_trial_of_a_listed_only_model():
    stopped = trying("mu", share=0.0)
    after = reload(applied(trying("mu"), stopped), stopped, trying("mu"))
    assert after.left_out and after.settings.entries.trials == trying("m").trials


def test_an_old_file_shows_a_listed_only_model_no_more_jobs():
    small = trying("mu", share=0.01)
    assert_is_left_out(applied(small), small, trying("mu", share=1.0))
    after = reload(applied(small), small, trying("u", share=0.01))
    assert after.left_out and after.settings.entries.trials == trying("u", share=0.005).trials
    assert_is_taken(applied(small), small, trying("m", share=1.0))


def with_steps(*steps, closed="", **sections):
    models = (at(name, name, listed_only=name in closed) for name in "ab")
    workflow = Workflow("w", tuple(StepBody(**step) for step in steps))
    return file(*models, workflows=(workflow,), **sections)


@pytest.mark.parametrize("bound", [{"max_model": "a"}, {"min_model": "a"}])
def test_a_bound_stays_while_it_keeps_a_step_out_of_a_trial(bound):
    trial = TrialBody("try", 0.5, {"a": 1.0, "b": 1.0})
    for trials, check in ((trial,), assert_is_left_out), ((), assert_is_taken):
        last = with_steps(bound, closed="b", trials=trials)
        check(applied(last), last, with_steps({}, closed="b", trials=trials))


def test_a_recovery_reads_each_step_with_its_own_listed_only():
    for logged, filed in permutations([with_steps({"models": ("b",)}, closed="b"), with_steps({})]):
        assert seen_by(changes.recovered(applied(logged), b"new", filed)) == {"b"}


@pytest.mark.parametrize("field", ["prompt", "system"])
def test_a_step_with_no_name_is_known_by_its_words(field):
    def steps(models):
        return with_steps(*({field: f"Step {n}.", "models": (m,)} for n, m in enumerate(models)))

    assert_is_left_out(applied(steps("baa")), steps("baa"), steps("bb"))
    assert_is_taken(applied(steps("ba")), steps("ba"), steps("bab"))
