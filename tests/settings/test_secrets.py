"""No secret is committed, and a machine sends its own only where its own file says."""

import msgspec
import pytest
from msgspec.structs import replace

from keelhaul.config.schema import Config, Key, Model
from keelhaul.settings.changes import applied, first_settings
from keelhaul.settings.keys import digest_of
from keelhaul.settings.secrets import (
    declared,
    in_force,
    models_lacking_secrets,
    own_entries,
    usable,
)

A, B = "http://a/v1", "http://b/v1"


def committed_from(first, *later):
    """The settings after these lists of models."""
    entries = declared(Config((), first), b"salt")
    settings = first_settings(b"", b"salt", entries)
    for models in later:
        settings = applied(settings, declared(Config((), models), b"salt"), shorten_retention=False)
    return settings


def machine(committed, own):
    """The model as a machine with its `own` file may use it, and whether it is named."""
    settings = committed_from((committed,))
    config = in_force(settings, Config((), (own,)))
    return usable(config.models[0]), bool(models_lacking_secrets(settings.entries, config))


def test_what_is_committed_holds_no_secret():
    model = Model(
        "m",
        (f"{A}?key=SECRET", f"{B}?at=SECRET1", f"{B}?at=SECRET2"),
        draining=(f"{B}?at=SECRET2",),
        api_key="SECRET",
        quality_url="http://scorer/?SECRET",
        servers_dns="http://pool/v1?SECRET",
    )
    file = Config((), (model,), keys=(Key("SECRET"),))
    assert b"SECRET" not in msgspec.json.encode(declared(file, b"salt"))
    (own,) = in_force(committed_from((model,)), file).models
    assert "SECRET" not in str(own.servers) and not own.locked
    for urls, wanted in (own.servers, model.servers), (own.draining, model.draining):
        assert tuple(map(own.address, urls)) == wanted
    assert replace(own, servers=model.servers, draining=model.draining, queries={}, id=0) == model


def test_a_keys_digest_depends_on_the_salt():
    assert digest_of("token", b"one") != digest_of("token", b"two")


def test_each_machine_uses_its_own_key_also_after_a_rename():
    own = Model("old", (A,), model="id", api_key="mine")
    model, is_named = machine(replace(own, name="new", api_key="theirs"), own)
    assert (model.api_key, model.servers, is_named) == ("mine", (A,), False)


@pytest.mark.parametrize(
    ("committed", "own"),
    [
        (Model("m", (A,), api_key="k"), Model("m", (A,))),
        (Model("m", (A,), api_key="k"), Model("other", (A,), api_key="k")),
        (Model("m", (f"{A}?k",)), Model("m", (A,))),
        (Model("m", (f"{A}?large",)), Model("small", (f"{A}?small",))),
        (Model("m", (A,), quality_url=f"{B}?k"), Model("m", (A,))),
        (Model("m", servers_file="/list", api_key="k"), Model("m", (A,), api_key="k")),
        (Model("m", servers_dns=B, api_key="k"), Model("m", (A,), api_key="k")),
        (Model("m", servers_dns=B, api_key="k"), Model("m", servers_dns=B)),
        (Model("m", servers_dns=f"{B}?k"), Model("m", (A,))),
    ],
)
def test_a_machine_that_lacks_a_secret_leaves_the_model_alone(committed, own):
    model, is_named = machine(committed, own)
    assert is_named and not (model.servers or model.servers_file or model.servers_dns)


def test_a_key_goes_to_no_server_that_the_machines_own_file_does_not_give():
    own = Model("m", (A,), api_key="mine")
    model, is_named = machine(Model("m", (A, B), api_key="theirs"), own)
    assert (model.servers, model.api_key, is_named) == ((A,), "mine", True)
    for committed in Model("m", (A, B)), Model("m", (A,), servers_dns=B):
        assert machine(committed, own)[0].api_key is None


def test_where_servers_are_discovered_is_the_machines_own_business():
    committed = Model("m", servers_file="/theirs")
    assert machine(committed, Model("m", servers_file="/mine"))[0].servers_file == "/mine"
    assert machine(committed, Model("other", (A,)))[0].servers_file == "/theirs"
    assert machine(Model("m", (A,)), committed)[0].servers_file is None


@pytest.mark.parametrize("own_path", ["/shared", "/mine"])
@pytest.mark.parametrize(("old_name", "new_name"), [("shared", "private"), ("old", "shared")])
def test_a_new_pool_takes_nothing_from_anothers_entry(old_name, new_name, own_path):
    shared = Model("shared", model="llama", servers_file="/shared")
    new = Model(new_name, model="llama", servers_file="/private")
    settings = committed_from((shared,), (new, replace(shared, name=old_name)))
    config = in_force(settings, Config((), (replace(shared, servers_file=own_path),)))
    assert [model.servers_file for model in config.models] == ["/private", own_path]


def deployments(names, key="theirs"):
    return Model("m", tuple(f"{A}?deployment={name}&key={key}" for name in names))


@pytest.mark.parametrize(
    ("own", "wanted", "used"),
    [
        ("abc", "bc", "bc"),
        ("ab", "b", "b"),
        ("ab", "cb", "b"),
        ("a", "ba", "a"),
        ("ab", "ba", "ba"),
    ],
)
def test_servers_that_differ_in_their_queries_are_found_in_an_older_file(own, wanted, used):
    settings = committed_from((deployments(own),), (deployments(wanted),))
    model = usable(in_force(settings, Config((), (deployments(own, "mine"),))).models[0])
    assert tuple(map(model.address, model.servers)) == deployments(used, "mine").servers


def test_with_no_fingerprints_a_list_of_another_length_is_not_used():
    settings = first_settings(b"", b"salt", declared(Config((), (deployments("bc"),)), b"salt"))
    # As release 0.6.0 stored it.
    (model,) = settings.entries.models
    model = replace(model, queries=dict.fromkeys(model.queries, ""))
    settings = replace(settings, entries=replace(settings.entries, models=(model,)))
    for own, count in ("abc", 0), ("bc", 2):
        (model,) = in_force(settings, Config((), (deployments(own),))).models
        assert len(usable(model).servers) == count


def after_reading(settings, *entries):
    own = {}
    for entry in entries:
        own = own_entries(settings, file := Config((), (entry,)), own)
    model = usable(in_force(settings, file, own).models[0])
    return [(model.address(url), model.api_key) for url in model.servers]


@pytest.mark.parametrize("old", [Model("m", (A,)), Model("m", (A,), api_key="old")])
@pytest.mark.parametrize("new", [Model("m", (B,), api_key="new"), Model("m", (f"{B}?key=new",))])
def test_a_file_from_before_a_move_leaves_a_machine_the_new_servers_secrets(old, new):
    settings = committed_from((old,), (new,))
    assert after_reading(settings, new, old, old) == [(new.servers[0], new.api_key)]
    assert after_reading(settings, old) == []


def test_any_other_file_still_changes_or_withdraws_a_key():
    new = Model("m", (B,), api_key="new")
    settings = committed_from((replace(new, servers=(A, B)),), (new,))
    assert after_reading(settings, new, Model("m", (A, B), api_key="newer")) == [(B, "newer")]
    assert after_reading(settings, new, Model("m", (B,))) == []
    assert after_reading(settings, new, Model("other", ("http://c/v1",))) == []
