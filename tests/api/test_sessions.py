"""Sessions on a real cluster of two partitions."""

import json
import re
import subprocess
import sys
import time
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

import pytest
from support.job_calls import partition
from support.mock_cluster import mock_cluster
from support.scripted_server import answering

from keelhaul.client import Client
from keelhaul.config.schema import Cluster, Workflow
from keelhaul.jobs.bodies import StepBody
from keelhaul.jobs.request import MAX_TIMEOUT_S

HELLO = [{"role": "user", "content": "Hello."}]
BODIES = {
    "jobs": {"input": "Hello.", "steps": [{"instruction": "Answer."}]},
    "chat/completions": {"model": "auto", "messages": HELLO},
    "responses": {"model": "auto", "input": "Hello."},
    "messages": {"model": "auto", "messages": HELLO, "max_tokens": 99},
}
REVIEW = Workflow("review", (StepBody("Read.", "read"), StepBody("Judge.", "judge")), deadline_s=77)
GUIDE = Path(__file__).parents[2] / "docs" / "sessions.md"


def start(folder):
    settings = {"workflows": (REVIEW,), "cluster": Cluster(partitions=2)}
    return mock_cluster(folder, lambda _: answering("Fine."), **settings)


@pytest.fixture(scope="module")
def urls(tmp_path_factory):
    with start(tmp_path_factory.mktemp("sessions")) as (cluster, _):
        yield cluster.urls


@pytest.fixture
def name():
    return uuid.uuid4().hex


def send(url, path, body=None, key=None, **headers):
    named = {f"Keelhaul-{name.title()}": str(value).encode() for name, value in headers.items()}
    named |= {"Idempotency-Key": key} if key else {}
    data = None if body is None else json.dumps(body).encode()
    try:
        reply = urllib.request.urlopen(urllib.request.Request(f"{url}/v1/{path}", data, named))
    except urllib.error.HTTPError as refusal:
        reply = refusal
    with reply:
        return reply.status, json.load(reply), reply.headers.get("Location", "")


def run(url, path="jobs", extra=None, **headers):
    """The ended job of one call."""
    status, reply, place = send(url, path, BODIES[path] | (extra or {}), **headers)
    assert status in (200, 202), reply
    return send(url, f"{place.removeprefix('/v1/')}?wait=20&include=request")[1]


def listed(url, **query):
    return [job["id"] for job in send(url, f"jobs?{urlencode(query)}")[1]["jobs"]]


@pytest.mark.parametrize("path", BODIES)
def test_the_headers_on_each_kind_of_call(urls, name, path):
    job = run(urls[0], path, session=name, deadline=30, workflow="review", step="plan")
    shown = job["session"], job["deadline_s"], job["workflow"], job["tags"], job["status"]
    assert shown == (name, 30, "review", [], "completed")
    # The label names a configured workflow, and is still only a label.
    assert [step["kind"] for step in job["steps"]] == ["plan"]
    assert listed(urls[1], session=name, workflow="review") == [job["id"]]

    alone = run(urls[0], path, deadline=12.5)
    assert (alone["session"], alone["deadline_s"]) == (None, 12.5)
    assert run(urls[0], path)["session"] is None


def test_a_reply_names_the_model_that_was_asked_for(urls):
    path = "chat/completions"
    assert send(urls[0], path, BODIES[path], workflow="label")[1]["model"] == "auto"


def test_a_label_gives_a_job_no_steps(urls):
    assert send(urls[0], "jobs", {"input": "Hello."}, workflow="review")[0] == 422


def test_the_body_wins(urls, name):
    headers = {"session": name, "deadline": 30, "workflow": "label", "step": "plan"}
    steps = [{"instruction": "A.", "kind": "step"}, {"instruction": "B."}]
    job = run(urls[0], "jobs", {"deadline_s": 5, "workflow": "own", "steps": steps}, **headers)
    assert (job["deadline_s"], job["workflow"]) == (5, "own")
    assert [step["kind"] for step in job["steps"]] == ["step", "plan"]
    assert run(urls[0], "chat/completions", {"deadline_s": 6}, **headers)["deadline_s"] == 6

    job = run(urls[0], "chat/completions", {"model": "review"}, **headers)
    assert [job["workflow"], *[step["kind"] for step in job["steps"]]] == [
        "review",
        "read",
        "judge",
    ]
    # A configured deadline is not the body's.
    assert 10 < job["deadline_s"] < 30


@pytest.mark.parametrize("path", BODIES)
@pytest.mark.parametrize("has_session", [True, False])
def test_a_key_is_scoped_to_its_session_and_a_repeat_compares_no_other_header(
    urls, name, path, has_session
):
    session = {"session": name} if has_session else {}
    first = run(urls[0], path, key=name, **session, deadline=30, workflow="a", step="b")
    assert run(urls[1], path, key=name, **session) == first
    assert run(urls[2], path, key=name, **session, deadline=1, step="c") == first
    other = BODIES[path] | {"temperature": 0, "tags": ["t"]}
    assert send(urls[0], path, other, key=name, **session)[0] >= 400
    elsewhere = run(urls[0], path, key=name, session="x" + name, deadline=50)
    assert (elsewhere["session"], elsewhere["deadline_s"]) == ("x" + name, 50)
    assert (run(urls[1], path, key=name) == first) != has_session


def test_the_deadline_counts_from_the_first_call_on_any_node(urls, name):
    first = run(urls[0], session=name, deadline=40)
    jobs = [run(urls[n % 3], key=f"{name}{n}", session=name, deadline=900) for n in range(16)]
    assert len({partition(job["id"], 2) for job in [first, *jobs]}) == 1
    for job in jobs:
        assert job["deadline_s"] < 40
        assert job["created_at"] + job["deadline_s"] == pytest.approx(
            first["created_at"] + 40, abs=1
        )
    assert listed(urls[2], session=name) == [job["id"] for job in reversed([first, *jobs])]
    assert run(urls[0], extra={"tenant": "other"}, session=name, deadline=9)["deadline_s"] == 9
    assert len(listed(urls[0], session=name, tenant="other")) == 1
    assert send(urls[1], f"jobs/{jobs[-1]['id']}/feedback", {"correct": 1})[0] == 422
    with Client(urls) as client:
        client.feedback(jobs[-1]["id"], correct=True)
        assert client.run("Hello.", [{"instruction": "Go on."}], session=name).deadline_s < 40


@pytest.mark.parametrize("is_proxied", [False, True])
def test_an_agents_turns_share_a_partition_with_no_header(urls, name, is_proxied):
    def turn(task, count):
        messages = [{"role": "user", "content": f"Task {task}."}]
        for number in range(count):
            function = {"name": "look", "arguments": "{}"}
            call = {"id": f"call_{number}", "type": "function", "function": function}
            messages.append({"role": "assistant", "tool_calls": [call]})
            messages.append({"role": "tool", "tool_call_id": call["id"], "content": "Seen."})
        headers = {"request-id": f"{name} {task} {count}"} if is_proxied else {}
        return run(urls[count % 3], "chat/completions", {"messages": messages}, **headers)["id"]

    homes = [{partition(turn(task, count), 2) for count in (1, 2, 3)} for task in range(24)]
    assert {*map(len, homes)} == {1} and set.union(*homes) == {0, 1}
    assert (turn(0, 4) == turn(0, 4)) == is_proxied


def test_a_late_call_runs_and_says_how_late(urls, name):
    run(urls[0], session=name, deadline=0.5)
    time.sleep(1.5)
    job = run(urls[1], "chat/completions", session=name)
    assert (job["status"], job["deadline_s"]) == ("completed", 0)
    assert job["late_s"] > 1 + job["duration_s"] - 0.01


def test_calls_may_overlap(urls, name):
    with ThreadPoolExecutor(12) as threads:
        jobs = list(
            threads.map(lambda n: run(urls[n % 3], session=name, deadline=30 + n), range(12))
        )
    assert {job["status"] for job in jobs} == {"completed"}
    dues = [job["created_at"] + job["deadline_s"] for job in jobs]
    assert max(dues) - min(dues) < 2


def test_a_list_by_session_and_tag_also_from_the_archive(urls):
    name = "Zoë's chat/7 " + uuid.uuid4().hex
    plain, tagged = run(urls[0], session=name), run(urls[0], extra={"tags": [name]}, session=name)
    only_tagged = run(urls[0], extra={"tags": [name]})
    assert (tagged["session"], tagged["tags"]) == (name, [name])
    for pause_s in 0, 6:
        time.sleep(pause_s)
        assert listed(urls[1], session=name) == [tagged["id"], plain["id"]]
        assert listed(urls[1], tag=name) == [only_tagged["id"], tagged["id"]]
        assert listed(urls[1], session=name, tag=name) == [tagged["id"]]


def test_a_session_goes_on_after_a_call_is_erased(urls, name):
    with Client(urls) as client:
        client.delete(run(urls[0], session=name, deadline=30)["id"])
    job = run(urls[0], session=name)
    assert job["deadline_s"] < 30
    assert listed(urls[0], session=name) == [job["id"]]


@pytest.mark.parametrize(
    "headers",
    [
        {"session": ""},
        {"session": "s" * 257},
        {"step": "s" * 257},
        {"workflow": ""},
        *[{"deadline": text} for text in ("0", "0.0", "-1", "nan", "1e99", "2592001", "30s", "")],
    ],
)
def test_a_bad_header_is_named(urls, headers):
    for path in "jobs", "chat/completions":
        status, reply, _ = send(urls[0], path, BODIES[path], **headers)
        assert status == 400
        assert f"Keelhaul-{next(iter(headers)).title()}" in json.dumps(reply)


@pytest.mark.parametrize("seconds", [0.001, 2_591_999.5, MAX_TIMEOUT_S])
def test_a_deadline_may_be_as_short_or_long_as_a_bodys(urls, seconds):
    assert run(urls[0], deadline=seconds)["deadline_s"] == seconds


def test_the_command_line(urls, name, tmp_path):
    def keelhaul(*arguments):
        command = [sys.executable, "-m", "keelhaul", *arguments, "--url", urls[0]]
        return subprocess.check_output(command, text=True)

    (path := tmp_path / "job.json").write_text(json.dumps(BODIES["jobs"]))
    keelhaul("submit", path, "--session", name, "--session-deadline", "45")
    (job,) = json.loads(keelhaul("jobs", "--session", name, "--json"))["jobs"]
    assert f"Session: {name}, with 45 s left" in keelhaul("explain", job["id"])


def test_the_guides_examples(urls, monkeypatch):
    monkeypatch.setenv("KEELHAUL_URL", urls[0])
    examples = re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.DOTALL)
    assert len(examples) == 3
    for example in examples:
        scope = {}
        exec(example.replace("http://127.0.0.1:7400", urls[0]), scope)
        with Client(urls) as client:
            jobs = [client.get(job.id) for job in client.jobs(session=scope["session"]).jobs]
        assert jobs
        assert all(job.status == "completed" and 0 < job.deadline_s <= 45 for job in jobs)


def test_a_lost_leader_costs_no_job(tmp_path):
    with start(tmp_path) as (cluster, _), Client(cluster.urls) as client:
        ids = []
        for node in cluster.names:
            ids.append(client.run("Hello.", [{"instruction": "Go."}], session="s").id)
            cluster.kill(node)
            ids.append(client.run("Hello.", [{"instruction": "Go."}], session="s").id)
            cluster.start(node)
            cluster.wait_ready()
        assert [job.id for job in client.jobs(session="s").jobs] == ids[::-1]


def test_an_overload_behind_a_runner_refuses_only_new_sessions(tmp_path):
    def slowly(_):
        return [1.0, *answering("Fine.")]

    models = {"small": {"slots": 2}}
    with mock_cluster(tmp_path, slowly, models=models, nodes=1) as (cluster, _):
        cluster.wait_ready(runner := cluster.start_runner())
        url = cluster.url(runner)
        run(url, session="begun", deadline=30)
        assert run(url, session="begun")["deadline_s"] < 30
        new, begun = [], []
        for number in range(150):
            new.append(send(url, "jobs", BODIES["jobs"], session=number, deadline=3)[0])
            if number % 5 == 0:
                begun.append(send(url, "jobs", BODIES["jobs"], session="begun")[0])
        assert new.count(503) > 30
        assert set(begun) == {202}
