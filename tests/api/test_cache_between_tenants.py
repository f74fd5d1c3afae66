"""No count tells a tenant what another has sent."""

import json
import re
import uuid
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support.model_servers import PAID, chats, model
from support.probed_servers import Engine
from support.site import ACME, NODES, OPERATOR, ZETA, Site, bearer

from keelhaul.api.privacy import for_operator, for_tenant
from keelhaul.config.schema import Config, Key, Model
from keelhaul.jobs.view import Rendered
from keelhaul.settings.changes import first_settings
from keelhaul.settings.schema import IssuedKey
from keelhaul.settings.secrets import declared, in_force

pytestmark = pytest.mark.xdist_group("cache_between_tenants")
KINDS = {
    "heeds": ({}, {}),
    "ignores": ({"salts": "ignores"}, {}),
    "refuses": ({"salts": "refuses"}, {}),
    "low": ({"salts": "ignores", "counts_only_new_tokens": True}, {}),
    "paid": ({"salts": "refuses"}, PAID),
    "shared": ({}, {"shared_cache": True}),
}


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("site")) as site:
        engines = {name: Engine(**habits) for name, (habits, _) in KINDS.items()}
        servers = {name: engine.serve(site) for name, engine in engines.items()}
        fields = {name: {"side_requests": False, **own} for name, (_, own) in KINDS.items()}
        site.form(models=tuple(model(name, servers[name], **fields[name]) for name in KINDS))
        yield SimpleNamespace(site=site, engines=engines, servers=servers)


def record():
    return f"{uuid.uuid4().hex} " + "Pupil record 17. Mark in algebra: 43. " * 20


def send(pool, name, text, key, at="n1", **fields):
    body = {"model": name, "messages": [{"role": "user", "content": text}], "max_tokens": 10}
    status, reply = pool.site.call(at, "/v1/chat/completions", body | fields, headers=bearer(key))
    assert status == 200, reply
    return reply


def cached(reply):
    return reply["usage"].get("prompt_tokens_details", {}).get("cached_tokens", 0)


def step_of(pool, reply, key):
    return pool.site.call("n2", f"/v1/jobs/{reply['id']}", headers=bearer(key))[1]["steps"][0]


def test_a_server_that_heeds_salts_serves_each_tenant_only_its_own_text_from_any_node(pool):
    text = record()
    assert [cached(send(pool, "heeds", text, ACME, at)) > 150 for at in NODES] == [
        False,
        True,
        True,
    ]
    assert cached(send(pool, "heeds", text, ZETA)) == 0 == pool.engines["heeds"].hits[-1]
    salts = [each.body["cache_salt"] for each in chats(pool.servers["heeds"], text)]
    assert len(set(salts[:3])) == 1 and salts[3] != salts[0]


@pytest.mark.parametrize("name", ["ignores", "refuses", "paid", "low"])
def test_elsewhere_a_hit_and_a_miss_look_alike_to_a_tenant(pool, name):
    text = record()
    for _ in range(2):
        send(pool, name, text, ACME)
    hit, miss = send(pool, name, text, ZETA), send(pool, name, record(), ZETA)
    assert pool.engines[name].hits[-2] > 150 > pool.engines[name].hits[-1]
    assert hit["usage"] == miss["usage"]
    counts = [
        [step_of(pool, reply, ZETA).get(count) for count in ("prompt_tokens", "cached_tokens")]
        for reply in (hit, miss)
    ]
    assert counts[0] == counts[1]
    assert step_of(pool, hit, OPERATOR) | {"routing": 0} != step_of(pool, miss, OPERATOR) | {
        "routing": 0
    }


def test_no_other_reply_has_the_count_either(pool):
    text, site, keyed = record(), pool.site, bearer(ZETA)
    job_id = [send(pool, "ignores", text, key) for key in (ACME, ZETA)][1]["id"]
    message = {"messages": [{"role": "user", "content": text}], "max_tokens": 10}
    asked = {"model": "ignores", "stream": True}
    replies = [
        send(pool, "ignores", text, ZETA, stream=True, stream_options={"include_usage": True}),
        site.call("n1", "/v1/messages", asked | message, headers=keyed),
        site.call("n1", "/v1/responses", asked | {"input": text}, headers=keyed),
        site.call("n1", f"/v1/jobs/{job_id}/events", headers=keyed),
        site.call("n1", f"/v1/jobs/{job_id}/cancel", method="POST", headers=keyed),
        site.call("n1", "/v1/ended", headers=keyed),
    ]
    assert pool.engines["ignores"].hits[-1] > 150
    for reply in map(json.dumps, replies):
        assert "The mark is 75." in reply and "hidden" not in reply
        assert not re.search(r"cache\w*_tokens\W+[1-9]", reply)


def test_a_server_that_refuses_salts_is_sent_no_more_and_a_paid_one_never_any(pool):
    for name in "refuses", "paid":
        send(pool, name, record(), ACME)
    send(pool, "refuses", text := record(), ZETA, stream=True)
    assert ["cache_salt" in each.body for each in chats(pool.servers["refuses"], text)] == [False]
    paid = pool.servers["paid"]
    assert not paid.probes and not chats(paid, "cache_salt")


def test_an_operator_may_let_tenants_share_a_models_cache(pool):
    send(pool, "shared", text := record(), ACME)
    assert cached(send(pool, "shared", text, ZETA)) > 150


def test_check_says_where_timing_can_still_tell(pool):
    done = pool.site.run("check", "--json", "--config", pool.site.root / "n1.toml")
    findings = json.loads(done.stdout)["servers"]
    warned = {each["model"] for each in findings if "timing" in " ".join(each["warnings"])}
    assert warned == {"ignores", "refuses", "low", "paid"}


def test_a_clients_own_text_is_not_taken_for_a_hidden_count():
    own = {"a": 1, "hidden cached_tokens": 7}
    job = {"steps": [{"output": json.dumps(own), "hidden cached_tokens": 5}], "error": None}
    stored = json.dumps(job | {"metadata": own}, separators=(",", ":")).encode()
    for show, count in (for_tenant, None), (for_operator, 5):
        shown = json.loads(show(Rendered("job", 1, True, stored)).json)
        assert shown["metadata"] == own == json.loads(shown["steps"][0]["output"])
        assert shown["steps"][0].get("cached_tokens") == count


def test_salts_begin_with_the_first_key_of_a_tenants_and_differ_between_clusters():
    def secret(salt, *issued):
        file = Config((), (Model("small", ("http://a/v1",)),), keys=(Key("operator"),))
        settings = first_settings(b"cluster", salt, declared(file, salt))
        settings = replace(settings, issued_keys=issued)
        return in_force(settings, file).models[0].cache_secret

    key = IssuedKey("key_1", "0" * 64, "acme")
    assert secret(b"one") is None
    assert secret(b"one", key) == secret(b"one", key) != secret(b"two", key)
