"""A step with tools never goes to a server that would leave them out of the prompt."""

import json
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from support.model_servers import PAID, chats, model
from support.probed_servers import GET_MARK, Engine
from support.site import Site

pytestmark = pytest.mark.xdist_group("models_without_tools")
BLIND = "small", "declared", "mixed_blind", "paid"


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("site")) as site:
        servers = {name: Engine(sees_tools=False).serve(site) for name in BLIND}
        servers |= {name: Engine().serve(site) for name in ("large", "mixed_able")}
        of = SimpleNamespace(site=site, **servers)
        models = (
            model("small", of.small),
            model("declared", of.declared, tools=False),
            model("large", of.large, slots=2),
            model("mixed", of.mixed_blind, of.mixed_able, listed_only=True, slots=2),
            model("paid", of.paid, listed_only=True, **PAID),
        )
        site.form(["n1"], models=models)
        yield of


@pytest.mark.parametrize("stream", [False, True], ids=["whole", "streamed"])
@pytest.mark.parametrize("name", ["auto", "mixed"])
def test_under_load_every_chat_reaches_a_server_that_sees_its_tools(pool, name, stream):
    def ask(number):
        return pool.site.chat(name, f"Look up mark {number}.", tools=[GET_MARK], stream=stream)

    with ThreadPoolExecutor(8) as threads:
        replies = list(threads.map(ask, range(32)))
    assert all(status == 200 and "get_mark" in json.dumps(reply) for status, reply in replies)
    assert not any(chats(getattr(pool, server), "get_mark") for server in BLIND)


@pytest.mark.parametrize(("name", "status"), [("small", 400), ("declared", 422)])
def test_a_step_with_no_other_model_is_told_why_but_runs_without_tools(pool, name, status):
    for _ in range(2):
        refusal = pool.site.chat(name, tools=[GET_MARK])
        assert refusal[0] == status and "tools" in json.dumps(refusal[1]), refusal
    assert pool.site.chat(name)[0] == 200
    unused = GET_MARK | {"function": {"name": "unused"}}
    assert pool.site.chat(name, tools=[unused], tool_choice="none")[0] == 200


def test_neither_a_paid_model_nor_a_declared_one_is_probed(pool):
    tool = GET_MARK | {"function": {"name": "other"}}
    assert pool.site.chat("paid", tools=[tool], max_tokens=10)[0] == 200
    assert not pool.paid.probes and not any("tools" in each.body for each in pool.declared.probes)


def test_check_warns_of_the_servers_that_drop_tools(pool):
    done = pool.site.run("check", "--json", "--config", pool.site.root / "n1.toml")
    findings = json.loads(done.stdout)["servers"]
    warned = {each["url"] for each in findings if "tools" in " ".join(each["warnings"])}
    assert warned == {pool.small.url, pool.mixed_blind.url} and not pool.paid.probes
