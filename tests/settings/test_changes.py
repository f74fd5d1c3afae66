"""What `apply`, a reload and a recovery make of the settings."""

import msgspec
import pytest
from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.rules import check_rules
from keelhaul.config.schema import Cluster, Config, Cost, Key, Model, Node, Tenant, Workflow
from keelhaul.jobs.compression import decompress
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.trials import Trial
from keelhaul.settings import changes
from keelhaul.settings.keys import Keyring, hashed_keys
from keelhaul.settings.schema import pack, unpack_settings
from keelhaul.settings.secrets import as_config, declared

SALT = b"sixteen bytes..."
OPERATOR, ACME, BOLT = Key("operator"), Key("acme-key", "acme"), Key("bolt-key", "bolt")


def model(name, **fields):
    return Model(name, **{"servers": (f"http://{name}/v1",), **fields})


def file(retention_s=100, **sections):
    cluster = Cluster(secret="s" * 16, retention_s=retention_s)
    usual = {"models": (model("small"), model("large")), "keys": (OPERATOR, ACME)}
    return Config((Node("a", "127.0.0.1:1", "127.0.0.1:2"),), cluster=cluster, **usual | sections)


def first(config):
    return changes.first_settings(b"id", SALT, declared(config, SALT))


def apply(settings, config, shorten=False):
    return changes.applied(settings, declared(config, SALT), shorten_retention=shorten)


def reload(settings, last, read):
    def check(entries):
        check_rules(as_config(entries, read))

    return changes.reloaded(settings, declared(last, SALT), declared(read, SALT), check)


def holders(settings):
    keyring = Keyring(settings.entries.keys, SALT)
    return [key for key in (OPERATOR, ACME, BOLT) if keyring.find(key.token)]


def names(settings):
    return [each.name for each in settings.entries.models]


CHANGES = {
    "keys": (OPERATOR, BOLT),
    "models": (model("small", slots=3), model("large")),
    "workflows": (Workflow("review", (StepRequest("Review."),)),),
    "tenants": (Tenant("acme", 3.0),),
    "trials": (Trial("old", 0.5, {"small": 1.0}),),
    "retention_s": 200,
}


@pytest.mark.parametrize("section", CHANGES)
def test_each_section_is_committed_and_raises_the_version_once(section):
    before, after = file(), file(**{section: CHANGES[section]})
    for settings in apply(first(before), after), reload(first(before), before, after).settings:
        settings = unpack_settings(pack(settings))
        assert settings.version == 2
        assert changes.differences(settings.entries, declared(before, SALT)) == [section]
        assert not changes.differences(settings.entries, declared(after, SALT))
        assert apply(settings, after) is reload(settings, before, after).settings is settings


@pytest.mark.parametrize("applied", CHANGES)
@pytest.mark.parametrize("edited", CHANGES)
def test_a_stale_file_commits_only_what_was_edited_in_it(applied, edited):
    settings = apply(first(file()), file(**{applied: CHANGES[applied]}))
    assert reload(settings, file(), file()).settings is settings
    settings = reload(settings, file(), file(**{edited: CHANGES[edited]})).settings
    both = file(**{applied: CHANGES[applied], edited: CHANGES[edited]})
    assert not changes.differences(settings.entries, declared(both, SALT))


def test_entries_of_one_section_are_apart_too():
    small, large = file().models
    settings = apply(first(file()), file(models=(small, model("medium"), replace(large, slots=2))))
    edited = file(models=(replace(small, slots=3), large, model("huge")))
    settings = reload(settings, file(), edited).settings
    slots = [(each.name, each.slots) for each in settings.entries.models]
    assert slots == [("small", 3), ("medium", 16), ("large", 2), ("huge", 16)]


def test_a_change_of_order_is_committed_and_an_unchanged_one_is_not():
    a, b, c = map(model, "abc")
    settings = reload(first(file(models=(a, b, c))), file(models=(a, c)), file(models=(c, a)))[0]
    assert names(settings) == ["c", "b", "a"]
    edited = file(models=(replace(a, slots=1), b, c))
    assert names(reload(settings, file(models=(a, b, c)), edited).settings) == ["c", "b", "a"]


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ({"keys": (OPERATOR, ACME)}, {"keys": (ACME, OPERATOR)}),
        ({}, {"models": (model("small", quality_timeout_s=float("2")), model("large"))}),
        ({"retention_s": 100}, {"retention_s": 100.0}),
        *[
            ({"models": (model("m", **{field: one}),)}, {"models": (model("m", **{field: two}),)})
            for field, one, two in [
                ("api_key", "old", "new"),
                ("servers", ("http://m/v1?key=old",), ("http://m/v1?key=new",)),
                ("servers_file", "/one", "/two"),
                ("servers_dns", "http://one/v1", "http://two/v1"),
            ]
        ],
    ],
)
def test_these_differences_are_a_machines_own(before, after):
    settings, before, after = first(file(**before)), file(**before), file(**after)
    assert reload(settings, before, after).settings is apply(settings, after) is settings
    assert changes.digests(declared(before, SALT)) == changes.digests(declared(after, SALT))


def test_a_setting_that_is_left_at_its_default_is_not_stored():
    stored = decompress(pack(first(file(models=(model("m", context_tokens=int("32768")),)))))
    assert b"context_tokens" not in stored


def test_only_apply_brings_a_removed_key_back():
    without, both = file(keys=(OPERATOR,)), file(keys=(OPERATOR, ACME, BOLT))
    settings = reload(first(file()), file(), without).settings
    settings, _, left_out = reload(unpack_settings(pack(settings)), without, both)
    assert holders(settings) == [OPERATOR, BOLT] and "keelhaul apply" in left_out[0]
    moved = file(keys=(OPERATOR, replace(ACME, tenant=None)))
    assert ACME not in holders(reload(settings, file(), moved).settings)
    assert holders(apply(settings, both)) == [OPERATOR, ACME, BOLT]


@pytest.mark.parametrize("former", [None, "bolt"])
def test_only_apply_gives_a_key_back_what_it_has_lost(former):
    without, between = file(keys=(OPERATOR,)), file(keys=(OPERATOR, replace(ACME, tenant=former)))
    settings = unpack_settings(pack(apply(apply(first(without), between), file())))
    reloaded, _, left_out = reload(settings, without, between)
    assert reloaded is settings and "keelhaul apply" in left_out[0]
    recovered = changes.recovered(settings, b"new id", declared(between, SALT))
    assert holders(recovered) == [OPERATOR]
    assert apply(settings, between).entries.keys == hashed_keys(between.keys, SALT)


def test_only_apply_with_its_flag_lowers_the_retention():
    shorter = file(retention_s=5, keys=(OPERATOR,))
    settings, _, left_out = reload(first(file()), file(), shorter)
    assert (settings.entries.retention_s, holders(settings)) == (100, [OPERATOR])
    assert "--shorten-retention" in left_out[0]
    with pytest.raises(ConfigError, match="--shorten-retention"):
        apply(settings, shorter)
    assert apply(settings, shorter, shorten=True).entries.retention_s == 5


def test_a_stale_files_raise_does_not_lower_the_retention():
    settings = apply(first(file()), file(retention_s=900))
    assert reload(settings, file(), file(retention_s=200)).settings is settings


@pytest.mark.parametrize(
    ("keys", "kept"),
    [
        ((), [OPERATOR, ACME]),
        ((BOLT,), [OPERATOR, BOLT]),
        ((replace(OPERATOR, tenant="acme"),), [OPERATOR]),
    ],
)
def test_nothing_removes_the_last_operators_key(keys, kept):
    with pytest.raises(ConfigError, match="last operator"):
        apply(first(file()), file(keys=keys))
    settings, _, left_out = reload(first(file()), file(), file(keys=keys))
    assert holders(settings) == kept and "last operator" in left_out[0]
    assert Keyring(settings.entries.keys, SALT).find(OPERATOR.token).tenant is None


def test_two_nodes_cannot_each_remove_one_of_two_operators():
    other = Key("other")
    both = file(keys=(OPERATOR, other))
    settings = reload(first(both), both, file(keys=(OPERATOR,))).settings
    assert reload(settings, both, file(keys=(other,))).settings is settings


def test_a_cluster_with_only_tenants_keys_is_not_opened_to_all():
    settings = first(file(keys=(ACME,)))
    assert reload(settings, file(keys=(ACME,)), file(keys=())).settings is settings


def test_a_key_is_removed_though_the_rest_clashes_and_the_rest_is_tried_again():
    workflow = Workflow("w", (StepRequest(min_model="large"),))
    settings = apply(first(file()), file(workflows=(workflow,)))
    edited = file(models=(model("small"),), keys=(OPERATOR,))
    settings, read, left_out = reload(settings, file(), edited)
    assert (names(settings), holders(settings)) == (["small", "large"], [OPERATOR])
    assert "min_model" in left_out[0]
    assert changes.differences(read, declared(edited, SALT)) == ["models"]


def test_a_recovered_cluster_keeps_its_settings_and_takes_its_keys_from_the_file():
    settings = apply(first(file(keys=(OPERATOR, BOLT))), file(retention_s=900))
    own = declared(file(keys=(new := Key("new"), BOLT)), SALT)
    after = changes.recovered(settings, b"new id", own)
    assert (after.cluster, after.version, after.entries.retention_s) == (b"new id", 3, 900)
    assert after.entries.keys == hashed_keys([new], SALT)
    with pytest.raises(ConfigError, match="operator's key"):
        changes.recovered(settings, b"new id", declared(file(keys=()), SALT))


@pytest.mark.parametrize("listed", [(), (Tenant("acme"),)])
def test_an_edit_in_a_stale_file_lifts_no_limit_of_the_same_entry(listed):
    acme, large = Tenant("acme", models=("small",), tokens_per_minute=9), model("large")
    limited = file(models=(model("small"), replace(large, listed_only=True)), tenants=(acme,))
    edited = file(
        models=(model("small"), replace(large, slots=3)), tenants=(Tenant("acme", weight=2.0),)
    )
    entries = reload(first(limited), file(tenants=listed), edited).settings.entries
    assert entries.tenants == (replace(acme, weight=2.0),)
    assert (entries.models[1].slots, entries.models[1].listed_only) == (3, True)


def test_a_file_may_remove_a_server_that_only_the_cluster_knows_to_be_draining():
    both = model("large", servers=("http://large/v1", "http://old/v1"))
    settings = first(file(models=(replace(both, draining=both.servers[1:]),)))
    after = reload(settings, file(models=(both,)), file(models=(model("large"),))).settings
    assert [(m.servers, m.draining) for m in after.entries.models] == [(both.servers[:1], ())]


def priced(budget, price=3.0, name="large", **fields):
    paid = model("large", cost=Cost(price, 15.0), budget_per_day=budget, model="id", **fields)
    return file(models=(model("small"), replace(paid, name=name)))


@pytest.mark.parametrize(
    ("name", "is_edited"), [("large", False), ("its old name", False), ("large", True)]
)
def test_a_stale_file_neither_raises_a_budget_nor_lowers_a_price(name, is_edited):
    old, new = priced(50.0, 1.0, name), priced(5.0)
    settings = apply(first(old), new)
    reloaded = reload(settings, old if is_edited else new, priced(50.0, 1.0, name, slots=3))
    kept = reloaded.settings.entries.models[1]
    assert (kept.slots, kept.cost, kept.budget_per_day) == (3, Cost(3.0, 15.0), 5.0)
    assert len(reloaded.left_out) == (0 if is_edited else 2)
    assert apply(settings, old).entries.models[1].budget_per_day == 50.0


def test_a_reload_only_lowers_a_budget_and_funds_no_removed_model():
    settings, last = first(priced(5.0)), 5.0
    for asked, taken in (50.0, 5.0), (4.0, 4.0), (5.0, 4.0), (60.0, 4.0):
        settings, last = reload(settings, priced(last), priced(asked)).settings, asked
        assert settings.entries.models[1].budget_per_day == taken
    without = file(models=(model("small"),))
    for older in priced(60.0), file(models=(model("small"), model("large", model="id"))):
        back = reload(apply(settings, without), without, older)
        assert names(back.settings) == ["small"] and "`keelhaul apply`" in back.left_out[0]


@pytest.mark.parametrize("name", ["large", "its old name"])
def test_only_apply_makes_a_paid_model_free(name):
    paid = file(models=(model("large", model="id", cost=Cost(3.0, 15.0), budget_per_day=5.0),))
    older = file(models=(replace(model("large", model="id", slots=3), name=name),))
    reloaded = reload(first(paid), paid, older)
    (kept,) = reloaded.settings.entries.models
    assert (kept.slots, kept.cost, kept.budget_per_day) == (3, Cost(3.0, 15.0), 5.0)
    assert "`keelhaul apply`" in reloaded.left_out[0]
    assert apply(first(paid), older).entries.models[0].cost is None


@pytest.mark.parametrize(
    "change", [{"model": "id-2"}, {"model": None}, {"model": "id-2", "servers": ("http://b/v1",)}]
)
def test_no_paid_model_takes_the_place_of_another_in_one_change(change):
    small, paid = priced(5.0).models
    before, newer = first(priced(5.0)), file(models=(small, replace(paid, name="newer", **change)))
    with pytest.raises(ConfigError, match="newer takes the place of large"):
        apply(before, newer)
    reloaded = reload(before, priced(5.0), newer)
    assert reloaded.settings is before and "newer takes the place of large" in reloaded.left_out[0]


def test_an_older_file_with_a_paid_model_under_another_id_and_no_cost_brings_no_new_money():
    paid, older = priced(5.0), file(models=(model("small"), replace(model("large"), name="old")))
    reloaded = reload(before := first(paid), paid, older)
    assert reloaded.settings is before and reloaded.left_out


@pytest.mark.parametrize("is_reloaded", [False, True])
@pytest.mark.parametrize("keeps_spending", [False, True])
def test_a_paid_model_is_replaced_in_two_changes(keeps_spending, is_reloaded):
    small, paid = (last := priced(5.0)).models
    newer, settings = replace(paid, name="newer", model="id-2"), first(last)
    old_id = settings.entries.models[1].id
    for models in (replace(paid, model="id-2"),) if keeps_spending else (), (newer,):
        read = file(models=(small, *models))
        settings = reload(settings, last, read).settings if is_reloaded else apply(settings, read)
        last = read
    _, kept = settings.entries.models
    assert (kept.name, kept.budget_per_day, kept.id == old_id) == ("newer", 5.0, keeps_spending)


@pytest.mark.parametrize("tenants", [(), (Tenant("acme", weight=2.0),)])
def test_only_apply_lifts_a_tenants_limits(tenants):
    limited = file(tenants=(Tenant("acme", 3.0, models=("small",), tokens_per_minute=9),))
    after = reload(first(limited), limited, file(tenants=tenants))
    weight = 2.0 if tenants else 1.0
    assert after.settings.entries.tenants == (replace(limited.tenants[0], weight=weight),)
    assert ["`keelhaul apply`" in each for each in after.left_out] == [True, True]
    assert apply(first(limited), file(tenants=tenants)).entries.tenants == tenants


def test_only_apply_brings_a_removed_model_back():
    small, large = file().models
    settings = apply(first(file()), file(models=(small,)))
    edited = file(models=(replace(small, slots=3), replace(large, slots=3), model("new")))
    after = reload(settings, file(), edited)
    assert [(m.name, m.slots) for m in after.settings.entries.models] == [("small", 3), ("new", 16)]
    assert "removed model large" in after.left_out[0]
    assert apply(settings, edited).entries.models[1].id == first(file()).entries.models[1].id


@pytest.mark.parametrize("asked_for", ["id", None])
def test_a_rename_in_a_stale_file_keeps_listed_only(asked_for):
    small, large = model("small"), model("large", model=asked_for)
    stale = file(models=(small, large))
    settings = apply(first(stale), file(models=(small, replace(large, listed_only=True))))
    after = reload(settings, stale, file(models=(small, replace(large, name="big")))).settings
    assert [(m.name, m.listed_only) for m in after.entries.models][1:] == [("big", True)]


def test_what_only_the_cluster_has_follows_a_model_that_a_stale_file_renames():
    small, large = model("small", model="s"), model("large", model="l")
    stale, trial = file(models=(small, large)), Trial("t", 0.5, {"small": 1.0})
    workflow = Workflow("w", (StepRequest(models=("small",)),))
    more = {"tenants": (Tenant("acme", models=("small",)),), "trials": (trial,)}
    settings = apply(first(stale), replace(stale, workflows=(workflow,), **more))
    edited = file(models=(replace(small, name="tiny"), replace(large, name="small")))
    entries = reload(settings, stale, edited).settings.entries
    assert entries.tenants[0].models == entries.workflows[0].steps[0].models == ("tiny",)
    assert entries.trials[0].split == {"tiny": 1.0}


def test_a_removal_of_a_key_that_was_left_out_is_made_once_it_can_be():
    a, b, c = (file(keys=(Key(token),)) for token in "abc")
    settings, last = first(a), declared(a, SALT)
    for read in b, a, c:
        settings, last, _ = changes.reloaded(settings, last, declared(read, SALT), lambda _: None)
    assert settings.entries.keys == hashed_keys(c.keys, SALT)


@pytest.mark.parametrize(("listed", "is_taken"), [("small", True), ("newer", False)])
def test_a_new_key_never_comes_without_its_tenants_limit(listed, is_taken):
    small, paid = priced(5.0).models
    models, bolt = (small, replace(paid, name="newer", model="id-2")), Tenant("bolt", 1, (listed,))
    edited = file(models=models, keys=(OPERATOR, ACME, BOLT), tenants=(bolt,))
    settings, read, _ = reload(first(priced(5.0)), priced(5.0), edited)
    assert (BOLT in holders(settings), bolt in settings.entries.tenants) == (is_taken, is_taken)
    assert ("keys" in changes.differences(read, declared(edited, SALT))) != is_taken


def test_a_lower_budget_does_not_wait_for_an_edit_that_clashes():
    workflow = Workflow("w", (StepRequest(min_model="small"),))
    settings = apply(first(priced(5.0)), replace(priced(5.0), workflows=(workflow,)))
    after = reload(settings, priced(5.0), file(models=priced(1.0).models[1:]))
    assert [m.budget_per_day for m in after.settings.entries.models] == [None, 1.0]


def test_a_recovery_takes_the_files_keys_with_their_tenants_limits_and_lifts_none():
    acme, bolt = Tenant("acme", models=("small",)), Tenant("bolt", 1.0, ("large", "later"), 9)
    models = *file().models, model("later")
    own = declared(file(models=models, keys=(OPERATOR, ACME, BOLT), tenants=(bolt,)), SALT)
    after = changes.recovered(first(file(tenants=(acme,))), b"new id", own)
    assert holders(after) == [OPERATOR, ACME, BOLT]
    assert after.entries.tenants == (acme, replace(bolt, models=("large",)))


def test_a_cluster_that_was_recovered_without_settings_spends_nothing_until_apply():
    entries = declared(priced(5.0), SALT)
    settings = changes.first_settings(b"id", SALT, entries, was_recovered=True)
    assert reload(settings, priced(5.0), priced(4.0)).settings.is_spending_suspended
    assert not apply(settings, priced(5.0)).is_spending_suspended


def test_a_recovery_takes_the_files_longer_retention():
    after = changes.recovered(first(file()), b"new id", declared(file(retention_s=900), SALT))
    assert after.entries.retention_s == 900


def test_an_edit_of_model_in_a_stale_file_brings_its_prices():
    small, dear = (stale := priced(5.0, 30.0)).models
    cheap = replace(dear, model="cheap", cost=Cost(1.0, 1.0))
    settings = apply(first(stale), file(models=(small, cheap)))
    after = reload(settings, stale, file(models=(small, replace(dear, model="id-2")))).settings
    assert (after.entries.models[1].model, after.entries.models[1].cost) == ("id-2", dear.cost)


def test_only_apply_begins_a_trial_of_a_model_that_is_already_listed_only():
    closed = file(models=(model("small"), model("large", listed_only=True)))
    tried = replace(closed, trials=(Trial("try", 0.5, {"large": 1.0}),))
    after = reload(settings := first(closed), closed, tried)
    assert after.settings is settings and "`keelhaul apply`" in after.left_out[0]
    without = file(models=(model("small"),))
    assert reload(first(without), without, tried).settings.entries.trials == tried.trials


def test_a_tenants_only_model_stays_until_apply_gives_it_the_next():
    def with_own(name):
        return file(models=(model("small"), model(name)), tenants=(Tenant("acme", 1.0, (name,)),))

    after = reload(settings := first(with_own("old")), with_own("old"), with_own("new"))
    assert after.settings is settings and "`keelhaul apply`" in after.left_out[0]


def test_what_0_7_0_stored_as_amounts_before_finalize_is_read_as_fields():
    settings = first(file(models=(model("small"), model("large"))))
    its_id = settings.entries.models[1].id
    stored = msgspec.json.decode(decompress(pack(settings)))
    del stored["is_past_0_6"]
    stored["last_model_id"] = 2
    stored["former_amounts"] = [
        [its_id, "server http://rented", 0.0],
        [its_id, "budget_per_day", 50.0],
        [its_id, "vouched for changing_ids", 0.0],
    ]
    read = unpack_settings(pack(stored))
    assert [each.vouched_for for each in read.entries.models] == [(), ("changing_ids",)]
    assert read.removed_servers == {(its_id, "http://rented")} and not read.has_fingerprints
    assert unpack_settings(pack(read)) == read
