"""Which models see a step's text, judged by what the servers of a real cluster received."""

import json
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from support.machines import Machines
from support.pictures import part, picture, url_of, user
from support.scripted_server import DONE, END, HEAD, delta, finish, framed, reply
from support.waiting import within

from keelhaul.config.load import ConfigError, load_config
from keelhaul.config.schema import Cluster, Key, Model, Tenant, Workflow
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.trials import Trial

NODES = ["n1", "n2", "n3"]
MODELS = {"small": {"slots": 4}, "new": {"listed_only": True}, "large": {}}
ADAPTERS = Model("legal", base="small"), Model("medical", model="med-lora", base="small")
TENANTS = (Tenant("acme", models=("small", "medical")),)
AS_ACME = {"Authorization": "Bearer acme-token"}


class Site(Machines):
    """Its servers give random scores and answers, so that steps get further requests."""

    def __init__(self, folder):
        keys = Key("operator-token"), Key("acme-token", "acme")
        cluster = Cluster("a-secret-of-enough-length", workers=1)
        super().__init__(
            folder, answer=self.answer, models=MODELS, cluster=cluster, keys=keys, tenants=TENANTS
        )
        self.token, self.rng, self.open = "operator-token", random.Random(1), threading.Event()
        self.running = self.most_running = 0
        self.open.set()

    def answer(self, body):
        is_small = body["model"] not in ("new", "large")
        if "flaky" in json.dumps(body) and self.rng.random() < 0.1:
            yield from reply(500, {"error": "No."})
            return
        self.running += is_small
        self.most_running = max(self.most_running, self.running)
        try:
            yield HEAD
            while not self.open.is_set():
                yield 0.01
            yield 0.02 * ("slow" in json.dumps(body))
        finally:
            self.running -= is_small
        text = delta(f"So the answer is {self.rng.randrange(2)}.")
        yield (
            framed(text + finish(quality_score=self.rng.random(), model=body["model"]) + DONE) + END
        )

    def write(self, nodes, **settings):
        return self.file(nodes, **{"models": (*self.models, *ADAPTERS), **settings})

    def form(self, nodes, **settings):
        self.start(*nodes, file=self.write(nodes, **settings))
        self.wait_ready(*nodes)

    def accept(self, text, steps, **fields):
        status, job = self.call("n1", "/v1/jobs", {"input": text, "steps": steps, **fields})
        assert status == 202, job
        return job["id"]

    def ended(self, job_id):
        return self.call("n1", f"/v1/jobs/{job_id}?wait=60", timeout_s=70)[1]

    def received(self):
        chats = [r.body for s in self.servers.values() for r in s.requests if r.method == "POST"]
        return [(body["model"], json.dumps(body["messages"])) for body in chats]

    def saw(self, text):
        return {model for model, messages in self.received() if text in messages}


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path) as started:
        yield started


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("node")) as started:
        shadow = Workflow("large", (StepRequest("As a workflow.", models=("small",)),))
        started.form(["n1"], workflows=(shadow,))
        yield started


def step(*models, **fields):
    return {"instruction": "Do it.", **({"models": models} if models else {}), **fields}


def test_every_kind_of_request_keeps_to_the_permitted_models(site):
    site.form(NODES, trials=(Trial("t", 0.3, {"new": 1.0, "legal": 1.0}),))
    items = {"for_each": {"items": [1, 2, 3]}}
    rounds = {"name": "a", "repeat": {"from": "a", "until": {"contains": "never"}, "max": 3}}
    cases = {
        "case-named": ([step("new")] * 2, {}, {"new"}),
        "case-base": ([step("small", **items)], {}, {"small"}),
        "case-adapter": ([step("legal", **rounds)], {}, {"legal"}),
        "case-bound": ([step(min_model="small")] * 2, {}, {"small", "large"}),
        "case-both": ([step("small", "new", "large", min_model="large")], {}, {"large"}),
        "case-tenant": ([step(**items), step()], {"tenant": "acme"}, {"small"}),
        "case-later": ([step()], {"tenant": "acme", "priority": "background"}, {"small"}),
        "case-meet": ([step("medical", "legal", "large")], {"tenant": "acme"}, {"med-lora"}),
        "case-open": ([step("new")], {"open": True}, {"new"}),
    }
    ids = []
    for text, (steps, fields, _) in list(cases.items()) * 12:
        ids.append(site.accept(f"{text} flaky slow", steps, deadline_s=300, **fields))
        if "open" in fields:
            more = {"after": 1, "steps": [step("new")], "close": True}
            assert site.call("n2", f"/v1/jobs/{ids[-1]}/steps", more)[0] == 200
    jobs = [site.ended(job_id) for job_id in ids]
    assert {job["status"] for job in jobs} == {"completed"}
    for text, (_, _, permitted) in cases.items():
        assert site.saw(text) and site.saw(text) <= permitted, text
    assert "retry" in {d["reason"] for j in jobs for s in j["steps"] for d in s["routing"]}
    assert {job["steps"][0]["model"] for job in jobs[7::9]} == {"medical"}
    assert site.most_running <= 4


def test_a_trial_of_one_percent_touches_one_percent_of_jobs(site):
    site.form(["n1"], trials=(Trial("t", 0.01, {"new": 1.0}),))
    with ThreadPoolExecutor(12) as threads:
        jobs = list(threads.map(lambda n: site.ended(site.accept(f"<{n}>", [step()])), range(1500)))
    in_trial = {str(n) for n, job in enumerate(jobs) if job.get("trial")}
    seen = {text.split("<")[1].split(">")[0] for model, text in site.received() if model == "new"}
    assert seen == in_trial and 1 <= len(seen) <= 40


def test_a_tenants_new_list_binds_the_requests_that_have_yet_to_start(site):
    site.form(NODES)
    site.open.clear()
    bound = [site.accept("bound", [step("small")] * 2, tenant="acme") for _ in range(4)]
    assert within(10, lambda: len(site.received()) == 4)
    free = [site.accept("free", [step()], tenant="acme") for _ in range(4)]
    file = site.write(NODES, tenants=(Tenant("acme", models=("large",)),))
    applied = site.run("apply", "--config", file, "--url", site.url("n1"), "--key", site.token)
    assert applied.returncode == 0
    assert within(10, lambda: site.saw("free") == {"large"})
    site.open.set()
    assert {site.ended(job_id)["error"]["code"] for job_id in bound} == {"rejected"}
    assert {site.ended(job_id)["status"] for job_id in free} == {"completed"}
    assert Counter(model for model, _ in site.received())["small"] == 4


def test_adapters_and_their_base_fill_its_slots_and_no_more(node):
    names = ["small", "legal", "medical"] * 20
    node.open.clear()
    try:
        ids = [node.accept("slow", [step(name)], deadline_s=300) for name in names]
        assert within(30, lambda: node.running >= 4)
    finally:
        node.open.set()
    assert [node.ended(job_id)["steps"][0]["model"] for job_id in ids] == names
    assert node.most_running == 4
    assert not [warning for warning in node.warnings("n1") if "legal" in warning]


@pytest.mark.parametrize(
    ("asked", "tenant", "field"),
    [
        (step("smal"), None, "models[0]"),
        (step() | {"models": []}, None, "models"),
        (step("small", min_model="large"), None, "models"),
        (step("new", min_model="small"), None, "models"),
        (step(max_model="new"), None, "max_model"),
        (step(min_model="legal"), None, "min_model"),
        (step("legal"), "acme", "models"),
        (step(min_model="large"), "acme", "models"),
    ],
)
def test_an_unknown_name_or_an_empty_result_is_refused(node, asked, tenant, field):
    opened = node.accept("Hello.", [step()], tenant=tenant, open=True)
    for path, body in [
        ("/v1/jobs", {"input": "Hello.", "tenant": tenant}),
        (f"/v1/jobs/{opened}/steps", {"after": 1}),
    ]:
        for headers in {}, AS_ACME if tenant else {}:
            status, problem = node.call("n1", path, {**body, "steps": [asked]}, headers=headers)
            assert status == 422 and f"`steps[0].{field}`" in problem["detail"]


def test_a_chat_may_name_a_model_and_a_workflow_of_that_name_wins(node):
    def chat(model, **how):
        body = {"model": model, "messages": [{"role": "user", "content": f"To {model}."}]}
        return node.call("n1", "/v1/chat/completions", body, **how)

    for name, asked_for in ("new", "new"), ("medical", "med-lora"), ("large", "small"):
        assert chat(name)[1]["model"] == name and node.saw(f"To {name}.") == {asked_for}
    assert (chat("legal", headers=AS_ACME)[0], chat("unknown")[0]) == (422, 404)
    assert (chat("new", key="once")[0], chat("small", key="once")[1]["code"]) == (200, "key_reused")
    everyones, acmes = (node.call("n1", "/v1/models", headers=h)[1]["data"] for h in ({}, AS_ACME))
    assert [m["id"] for m in everyones] == ["large", "auto", "small", "new", "legal", "medical"]
    assert [m["id"] for m in acmes] == ["large", "auto", "small", "medical"]


@pytest.mark.parametrize(
    ("adapter", "settings", "key"),
    [
        ({"base": "smal"}, {}, "models[5].base"),
        ({"base": "legal"}, {}, "models[5].base"),
        ({"slots": 2}, {}, "models[5].slots"),
        ({"model": "small"}, {}, "models[5].model"),
        ({}, {"tenants": (Tenant("acme", models=("smal",)),)}, "tenants[0].models[0]"),
        ({}, {"workflows": (Workflow("w", (StepRequest(models=("smal",)),)),)}, "models[0]"),
    ],
)
def test_a_mistake_in_the_file_is_named(site, adapter, settings, key):
    every = *site.models, *ADAPTERS, replace(Model("third", base="small"), **adapter)
    with pytest.raises(ConfigError) as raised:
        load_config(site.write(["n1"], models=every, **settings))
    assert f"{key}:" in str(raised.value)


def test_an_adapter_cannot_be_opened_to_every_step(site):
    file = site.write(["n1"])
    file.write_text(file.read_text().replace('"med-lora"', '"med-lora"\nlisted_only = false'))
    with pytest.raises(ConfigError, match="always true for an adapter"):
        load_config(file)


def test_an_adapter_has_its_bases_key_and_inputs_and_outlasts_a_renaming(site):
    small, *others = site.models
    small = replace(small, api_key="small-key", inputs=("text", "image"))
    site.form(
        ["n1"], models=(small, *others, *ADAPTERS), tenants=(Tenant("acme", models=("large",)),)
    )
    chat = {"model": "legal", "messages": [user(part(url_of(picture())))], "stream": True}
    assert "So the answer is" in site.call("n1", "/v1/chat/completions", chat)[1]
    assert (
        site.call("n1", "/v1/chat/completions", chat | {"model": "auto"}, headers=AS_ACME)[0] == 422
    )
    site.open.clear()
    job_id = site.accept("Renamed.", [step("medical")] * 2)
    assert within(10, lambda: site.saw("Renamed."))
    renamed = ADAPTERS[0], replace(ADAPTERS[1], name="clinical")
    file = site.write(["n1"], models=(small, *others, *renamed), tenants=())
    applied = site.run("apply", "--config", file, "--url", site.url("n1"), "--key", site.token)
    assert applied.returncode == 0
    assert within(5, lambda: site.call("n1", "/v1/models/clinical")[0] == 200)
    site.open.set()
    assert site.ended(job_id)["steps"][1]["model"] == "clinical"
    assert {r.headers["authorization"] for r in site.servers["small"].requests} == {
        "Bearer small-key"
    }


def test_check_tries_each_adapter_on_its_bases_servers(site):
    found = json.loads(site.run("check", "--config", site.write(["n1"]), "--json").stdout)[
        "servers"
    ]
    assert {each["model"] for each in found} == {*MODELS, "legal", "medical"}
    assert site.saw("Hello.") == {*MODELS, "legal", "med-lora"}


def test_an_empty_list_leaves_a_tenant_no_model(site):
    site.form(["n1"], tenants=(Tenant("default", models=()),))
    assert site.post("n1")[0] == 422
