"""Committed settings on real nodes, each with a file of its own."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from support.machines import Machines, job
from support.recovering import back_up, recover, restore
from support.releases import release
from support.waiting import within

from keelhaul.client import Client, NotFound
from keelhaul.config.schema import Cluster, Key, Model, Workflow
from keelhaul.jobs.request import StepRequest
from keelhaul.local.ports import free_ports

NODES = ["n1", "n2", "n3"]
CLUSTER = Cluster("a-secret-of-enough-length", workers=1)
OPERATOR, SECOND, ACME = Key("operator-token"), Key("second-token"), Key("acme-token", "acme")
KEYS = OPERATOR, SECOND, ACME
MODELS = {"small": {"slots": 64}, "large": {"slots": 64}}


class Site(Machines):
    nodes = NODES

    def write(self, *machines, **settings):
        return [self.file(self.nodes, machine, **settings) for machine in machines][-1]

    def launch(self, *machines, **settings):
        for machine in machines:
            self.start(machine, file=self.write(machine, **settings))

    def form(self, nodes=NODES, **settings):
        self.nodes = nodes
        self.launch(*nodes, **settings)
        self.wait_ready(*nodes)

    def edit(self, machine, **settings):
        """Returns once the machine has dealt with its new file."""
        reloads = self.log(machine).count("reloaded the settings")
        self.write(machine, **settings)
        self.reload(machine)
        assert within(10, lambda: self.log(machine).count("reloaded the settings") > reloads)

    def apply(self, *flags, at="n1", key=OPERATOR, **settings):
        words = "--config", self.write("applied", **settings), "--url", self.url(at)
        return self.run("apply", *words, "--key", key.token, *flags)

    def version(self, machine="n1"):
        return self.call(machine, "/v1/cluster")[1].get("settings_version")

    def status_for(self, key, machine, path="/v1/models"):
        return self.call(machine, path, headers={"Authorization": f"Bearer {key.token}"})[0]

    def workflows(self, machine):
        listed = {each["id"] for each in self.call(machine, "/v1/models")[1]["data"]}
        return listed - {"auto", *MODELS}

    def warns(self, *words):
        return any(all(word in each for word in words) for each in self.warnings("n1"))


def workflows(*names):
    return tuple(Workflow(name, (StepRequest("Do it."),)) for name in names)


@pytest.fixture
def site(tmp_path, request):
    relays = getattr(request, "param", False)
    with Site(tmp_path, cluster=CLUSTER, keys=KEYS, models=MODELS, relays=relays) as started:
        started.token = OPERATOR.token
        yield started


def test_apply_reaches_every_worker_of_every_machine_and_outlasts_restarts(site):
    two = replace(CLUSTER, workers=2, partitions=2)
    site.form(cluster=two)
    site.start_runner("r1", site.write("r1", cluster=two))
    site.wait_ready("r1")
    machines = [*NODES, "r1"]
    assert [site.version(machine) for machine in machines] == [1] * 4
    assert site.apply(key=ACME).returncode == 1 and site.apply().returncode == 0
    assert site.version() == 1

    applied = site.apply("--json", at="r1", keys=(OPERATOR,), workflows=workflows("new"))
    assert json.loads(applied.stdout) == {"settings_version": 2}

    def is_in_use():
        seen = [(site.workflows(m), site.status_for(ACME, m)) for m in machines for _ in range(8)]
        return seen == [({"new"}, 401)] * len(seen)

    assert within(5, is_in_use)
    assert not site.warns("differs")
    assert within(15, lambda: all(site.warns(m, "differs") for m in [*NODES, site.api("r1")]))
    site.kill(*NODES)
    site.start(*NODES)
    site.wait_ready(*machines)
    assert is_in_use() and site.version() == 2


def test_the_first_settings_are_a_majoritys_and_nodes_wait_for_one(site):
    for node in NODES:
        site.launch(node, workflows=workflows(node))
    assert within(30, lambda: all("no majority of the nodes' files" in site.log(n) for n in NODES))
    named = "from n2's in workflows; n3's in workflows. Mend the files"
    assert within(10, lambda: named in site.call("n1", "/readyz")[1]["detail"])
    assert (site.post("n1")[0], site.version()) == (503, 0)
    site.edit("n3", workflows=workflows("n2"))
    site.wait_ready(*NODES)
    assert [site.workflows(node) for node in NODES] == [{"n2"}] * 3 and site.version() == 1


def test_a_reload_or_start_commits_only_what_changed_in_that_nodes_file(site):
    site.form()
    site.edit("n1", workflows=workflows("one"))
    site.edit("n2")
    assert (site.workflows("n2"), site.version("n1")) == ({"one"}, 2)
    site.stop("n3")
    site.launch("n3", workflows=workflows("three"))
    site.wait_ready("n3")
    assert (site.workflows("n3"), site.version("n3")) == ({"one", "three"}, 3)

    back_up(site, "n3")
    site.stop("n3")
    restore(site, "n3")
    site.launch("n3", workflows=workflows("restored"))
    site.wait_ready("n3")
    site.start_runner("r1", site.write("r1", workflows=workflows("runner")))
    site.wait_ready("r1")
    site.edit("r1", workflows=workflows("reloaded"))
    site.stop("n2")
    shutil.rmtree(site.folder("n2"))
    site.launch("n2", workflows=workflows("empty"), keys=(OPERATOR,))
    site.wait_ready("n2")
    for machine in "r1", "n2", "n3":
        assert (site.workflows(machine), site.version(machine)) == ({"one", "three"}, 3)


def test_a_removed_key_and_a_shorter_retention_need_apply(site):
    site.form(["n1"])
    site.edit("n1", keys=(OPERATOR,))
    shorter = {"cluster": replace(CLUSTER, retention_s=1)}
    ended = site.completed("n1", 1)["job-0"]
    site.edit("n1", **shorter)
    assert within(5, lambda: site.warns("key that was removed") and site.warns("retention_s"))
    assert "left out" in site.log("n1")
    site.stop("n1")
    site.start("n1")
    site.wait_ready("n1")
    refused = site.apply(**shorter)
    assert refused.returncode == 1 and "--shorten-retention" in refused.stderr
    refused = site.apply(keys=(ACME,))
    assert refused.returncode == 1 and "last operator" in refused.stderr
    assert (site.status_for(ACME, "n1"), site.version()) == (401, 2)
    assert site.call("n1", f"/v1/jobs/{ended['id']}")[0] == 200

    assert site.apply("--shorten-retention", **shorter).returncode == 0
    assert site.status_for(ACME, "n1") == 200
    assert within(10, lambda: site.call("n1", f"/v1/jobs/{ended['id']}")[0] == 404)
    assert not site.warns("left out")


def test_a_late_apply_undoes_nothing(site):
    site.form(["n1"])
    now = site.call("n1", "/v1/settings")[1]
    site.edit("n1", workflows=workflows("later"))
    key = {"digest": "0" * 64}
    model = {"name": "m", "servers": ["http://127.0.0.1:1/v1"]}
    entries = {"models": [model], "retention_s": 86_400, "keys": [key]}
    for late in now, {"version": 2, "salt": "00"}, now | {"version": 3}:
        assert site.call("n1", "/v1/settings", late | {"entries": entries}, method="PUT")[0] == 409
    assert site.workflows("n1") == {"later"}


@pytest.mark.parametrize("workers", [1, 2])
def test_a_node_that_was_down_for_a_keys_removal_never_honours_it(site, workers):
    cluster = replace(CLUSTER, workers=workers)
    site.form(cluster=cluster)
    path = f"/v1/jobs/{site.completed('n1', 1, tenant='acme')['job-0']['id']}"
    assert site.status_for(ACME, "n3", path) == 200
    site.kill("n3")
    for node in "n1", "n2":
        site.edit(node, cluster=cluster, keys=(OPERATOR,))
    assert within(20, lambda: site.status_for(ACME, "n1") == 401)
    site.start("n3")
    seen, ready = set(), 0
    while ready < 20:
        ready += site.is_ready("n3")
        seen |= {site.status_for(ACME, "n3", path), site.status_for(SECOND, "n3", "/v1/status")}
    assert seen <= {0, 401, 503} and 401 in seen


@pytest.mark.parametrize("site", [True], indirect=True)
def test_a_machine_that_is_cut_off_honours_no_key_but_shows_operators_its_status(site):
    site.form()
    site.start_runner("r1", site.write("r1"))
    site.wait_ready("r1")
    path = f"/v1/jobs/{site.completed('n1', 1, tenant='acme')['job-0']['id']}"
    last = Key("last")
    assert site.apply(keys=(OPERATOR, ACME, last)).returncode == 0
    assert within(5, lambda: all(site.status_for(last, m) == 200 for m in ("n3", "r1")))
    site.cut(*[(far, near) for far in ("n3", "r1") for near in ("n1", "n2")])
    assert site.apply(keys=(OPERATOR,)).returncode == 0
    time.sleep(5)
    for machine in "n3", "r1":
        for asked in path, "/v1/models", "/v1/status":
            assert site.status_for(ACME, machine, asked) == 503
        assert site.status_for(last, machine, path) == 503
        for asked in "/v1/status", "/v1/cluster", "/metrics":
            statuses = [site.status_for(key, machine, asked) for key in (last, SECOND)]
            assert statuses == [200, 401]
    site.mend()
    assert within(20, lambda: all(site.status_for(last, m) == 401 for m in ("n3", "r1")))


def test_a_machine_that_wakes_from_a_pause_honours_no_removed_key_and_refuses_no_other(site):
    site.form()
    site.start_runner("r1", site.write("r1"))
    site.wait_ready("r1")
    site.pause("r1")
    assert site.apply(keys=(OPERATOR,)).returncode == 0
    time.sleep(5)
    site.resume("r1")
    assert [site.status_for(key, "r1") for key in (ACME, OPERATOR)] == [401, 200]


def test_jobs_outlast_a_reload_that_drops_their_model_and_is_undone(site):
    site.form()
    steps = [{"instruction": "Take 1 s.", "min_model": "large"}] * 3
    ids = [site.call("n1", "/v1/jobs", job() | {"steps": steps})[1]["id"] for _ in range(6)]
    loads = site.loads("n1")
    busiest = max(NODES, key=lambda node: loads[node]["jobs_in_flight"])
    site.edit(busiest, models=site.models[:1])
    time.sleep(2)
    assert [site.call("n3", f"/v1/jobs/{id}")[1]["error"] for id in ids] == [None] * 6
    assert site.call("n3", "/v1/jobs", job() | {"steps": steps})[0] == 422
    site.edit(busiest)
    assert within(5, lambda: site.warns("removed model large", "keelhaul apply --config /"))
    assert site.call("n3", "/v1/jobs", job() | {"steps": steps})[0] == 422
    assert site.apply().returncode == 0
    ended = [site.call("n3", f"/v1/jobs/{id}?wait=12")[1] for id in ids]
    assert {step.get("model") for each in ended for step in each["steps"]} == {"large"}


def test_secrets_stay_on_their_machines(site):
    first, second = site.servers["large"], site.add_server()
    large = Model("large", (f"{first.url}?sig=query-secret",), api_key="key-secret")
    site.form(NODES[:1], models=(large,))
    file = site.write("r1", models=(Model("large", (first.url,)),))
    words = "--config", file, "--api", site.api("r1"), "--peer", site.peer("r1")
    site.spawn("r1", ["runner", *words, "--watch-config"])
    site.wait_ready("r1")
    site.completed("r1", 5)
    assert within(5, lambda: site.warns(site.api("r1"), "api_key", "large"))
    site.write("r1", models=(large,))
    assert within(10, lambda: not site.warns("api_key"))

    moved = replace(large, servers=(*large.servers, second.url), api_key="another")
    assert site.apply(models=(moved,)).returncode == 0
    assert within(5, lambda: site.warns("n1", "api_key", "large"))
    site.completed("n1", 20, "more")
    assert not second.requests
    sent = {(r.path.partition("?")[2], r.headers.get("authorization")) for r in first.requests}
    assert sent == {("sig=query-secret", "Bearer key-secret")}
    assert "secret" not in json.dumps(site.call("r1", "/v1/pool")[1])
    site.stop("n1")
    stored = b"".join(p.read_bytes() for p in site.folder("n1").rglob("*") if p.is_file())
    assert not [word for word in (b"-secret", b"-token") if word in stored]


def test_a_job_is_refused_while_no_machine_has_its_models_key(site):
    small, large = (Model(name, (site.servers[name].url,)) for name in ("small", "large"))
    site.form(NODES[:1], models=(small,))
    models = small, replace(large, api_key="key-secret")
    assert site.apply(models=models).returncode == 0
    assert within(30, lambda: site.warns("n1", "large", "restart"))

    def submit(**fields):
        job = {"input": "Why?", "steps": [{"models": ["large"]}], **fields}
        return site.call("n1", "/v1/jobs", job)[1]

    assert within(30, lambda: "api_key" in submit().get("detail", ""))
    site.completed("n1", 1)
    assert within(30, lambda: "id" in submit(priority="background"))
    site.start_runner("r1", site.write("r1", models=models))
    assert within(60, lambda: "id" in submit())


def test_discovered_servers_commit_nothing(site, tmp_path):
    (listed := tmp_path / "servers.txt").write_text(site.servers["small"].url)
    site.form(["n1"], models=(Model("only", servers_file=str(listed)),))
    listed.write_text(url := site.servers["large"].url)
    assert within(
        15, lambda: [s["url"] for s in site.call("n1", "/v1/pool")[1]["servers"]] == [url]
    )
    assert site.version() == 1


def test_a_watched_file_and_its_secrets_are_reloaded_unasked(site, tmp_path):
    site.nodes = ["n1"]
    (token := tmp_path / "token").write_text("first-token")
    keys = OPERATOR, Key(f"file:{token}")
    words = "--config", site.write("n1", keys=keys), "--name", "n1", "--data", site.folder("n1")
    site.spawn("n1", ["node", *words, "--watch-config"])
    site.wait_ready("n1")
    site.write("n1", keys=keys, workflows=workflows("new"))
    assert within(10, lambda: site.workflows("n1") == {"new"})
    token.write_text("second-token")
    assert within(10, lambda: site.status_for(SECOND, "n1") == 200)
    assert site.status_for(Key("first-token"), "n1") == 401


def test_an_unwatched_file_is_not_reloaded_but_is_named_and_a_start_does_not_repeat_it(site):
    site.form(["n1"])
    site.write("n1", workflows=workflows("edited"))
    assert within(20, lambda: site.warns("n1", "differs", "workflows"))
    assert site.version() == 1
    assert site.apply(workflows=workflows("edited")).returncode == 0
    assert within(5, lambda: not site.warns("differs"))
    time.sleep(1.5)
    assert site.apply(workflows=workflows("later")).returncode == 0
    site.stop("n1")
    site.start("n1")
    site.wait_ready("n1")
    assert site.workflows("n1") == {"later"}


def test_a_cluster_without_keys_serves_nobody_at_an_address_beyond_loopback(site):
    site.form(["n1"], keys=())
    host, (port,) = site.host("r1"), free_ports(1, "0.0.0.0")
    words = "--config", site.write("r1"), "--api", f"0.0.0.0:{port}", "--peer", site.peer("r1")
    site.api = lambda machine, api=site.api: f"{host}:{port}" if machine == "r1" else api(machine)
    site.spawn("r1", ["runner", *words])
    assert within(30, lambda: "has no keys" in str(site.call("r1", "/readyz")))
    assert site.post("r1")[0] == 503
    assert site.apply().returncode == 0
    site.wait_ready("r1")
    assert site.post("r1")[0] == 202


def test_a_recovered_backup_keeps_its_settings_but_has_only_the_starting_files_keys(site):
    site.form(["n1"])
    assert site.apply(workflows=workflows("applied")).returncode == 0
    back_up(site, "n1")
    site.kill("n1")
    restore(site, "n1")
    recover(site, "n1", keys=(SECOND, new := Key("new", "acme")), workflows=workflows("filed"))
    assert [site.status_for(key, "n1") for key in (*KEYS, new)] == [401, 200, 401, 200]
    site.token = SECOND.token
    assert (site.workflows("n1"), site.version()) == ({"applied"}, 3)


@pytest.mark.heavy
def test_an_upgrade_takes_a_majoritys_files_and_keeps_stored_steps_within_their_bounds(site):
    small, large = (replace(model, model=f"{model.name}-id") for model in site.models)
    for node in NODES:
        site.start(node, file=site.write(node, models=(small, large)), command=release("0.5.0"))
    site.wait_ready(*NODES)
    steps = [{"instruction": "Take 3 s.", "min_model": "large"}, {"max_model": "small"}]
    ids = [site.call("n1", "/v1/jobs", job() | {"steps": steps})[1]["id"] for _ in range(6)]
    site.kill(*NODES)

    renamed = replace(small, name="tiny"), replace(large, name="big")
    site.launch("n1", models=(large, small), cluster=replace(CLUSTER, retention_s=1))
    site.launch("n2", "n3", models=renamed, keys=(OPERATOR,))
    site.wait_ready(*NODES)
    assert (site.version(), site.status_for(ACME, "n1")) == (1, 401)
    for id in ids:
        ended = site.call("n1", f"/v1/jobs/{id}?wait=12")[1]
        assert [step["model"] for step in ended["steps"]] == ["big", "tiny"]


def test_issued_keys_work_everywhere_at_once_until_they_are_deleted(site):
    site.form()

    def issue(number):
        tenant = f"tenant {number}"
        status, key = site.call(NODES[number % 3], "/v1/keys", {"tenant": tenant})
        assert (status, set(key), key["tenant"]) == (201, {"id", "token", "tenant"}, tenant)
        bearer = {"Authorization": f"Bearer {key['token']}"}
        made = site.call(NODES[(number + 1) % 3], "/v1/jobs", job(), headers=bearer)[1]
        assert made["tenant"] == tenant
        return key

    with ThreadPoolExecutor(30) as threads:
        keys = list(threads.map(issue, range(30)))
    listed = site.call("n2", "/v1/keys")[1]["keys"]
    assert sorted(map(str, listed)) == sorted(
        str({"id": k["id"], "tenant": k["tenant"]}) for k in keys
    )
    gone, kept = (Key(key["token"]) for key in keys[:2])
    assert site.status_for(kept, "n1", "/v1/keys") == 403
    for body in {}, {"tenant": None}, {"tenant": " "}, {"tenant": "a\nb"}, {"tenant": "a" * 999}:
        assert site.call("n1", "/v1/keys", body, method="POST")[0] == 422

    words = "--url", site.url("n3"), "--key", OPERATOR.token
    assert site.run("keys", "delete", keys[0]["id"], *words).returncode == 0
    assert site.call("n1", f"/v1/keys/{keys[0]['id']}", method="DELETE")[0] == 404
    assert within(5, lambda: {site.status_for(gone, node) for node in NODES} == {401})
    site.edit("n1", keys=(OPERATOR, SECOND))
    assert site.apply(keys=(OPERATOR,)).returncode == 0
    site.kill(*NODES)
    site.start(*NODES)
    site.wait_ready(*NODES)
    assert [site.status_for(key, node) for node in NODES for key in (gone, kept)] == [401, 200] * 3
    stored = [path.read_bytes() for path in site.root.rglob("*.log")]
    assert stored and not any(kept.token.encode() in content for content in stored)


def test_a_recovery_suspends_issued_keys_until_apply(site):
    site.form(["n1"])
    with Client(site.url("n1"), key=OPERATOR.token) as client:
        gone, kept = client.create_key("acme"), client.create_key("birch")
        back_up(site, "n1")
        client.delete_key(gone.id)
        with pytest.raises(NotFound):
            client.delete_key(gone.id)
        site.kill("n1")
        restore(site, "n1")
        recover(site, "n1")
        assert [(key.id, key.suspended) for key in client.list_keys()] == [
            (gone.id, True),
            (kept.id, True),
        ]
        assert [site.status_for(key, "n1") for key in (gone, kept)] == [401, 401]
        client.delete_key(gone.id)
    assert site.apply().returncode == 0
    assert [site.status_for(key, "n1") for key in (gone, kept)] == [401, 200]


def test_a_cluster_with_no_keys_issues_none(site):
    site.form(["n1"], keys=())
    status, problem = site.call("n1", "/v1/keys", {"tenant": "acme"})
    assert status == 409
    assert "`cluster.secret`" in problem["detail"] and "restart all nodes" in problem["detail"]
    assert site.call("n1", "/v1/keys")[0] == 409


def test_a_file_that_cannot_be_loaded_is_not_said_to_need_replacing(site):
    site.form(["n1"])
    site.write("n1", keys=(*KEYS, Key("env:A_NEW_VARIABLE")))
    assert site.apply(keys=(*KEYS, Key("its-value"))).returncode == 0
    assert within(20, lambda: site.warns("A_NEW_VARIABLE is not set", "restart"))
