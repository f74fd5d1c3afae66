"""Jobs that can run do so, whatever has happened to other jobs, models and machines."""

import asyncio
import json
import threading
import time

import aiohttp
import pytest
from msgspec.structs import replace
from support.machines import Machines, job, machines_in, unique_answer
from support.scripted_server import DONE, END, HANG, HEAD, delta, finish, framed
from support.waiting import repeating, within

from keelhaul.config.schema import Cluster


def chats(server):
    return [request for request in server.requests if request.method == "POST"]


def add_working_runner(machines):
    def has_worked():
        machines.post("n1")
        counters = machines.loads("n1").get(machines.api("r1"), {}).get("counters", {})
        return counters.get("output_tokens_used")

    machines.start_runner("r1")
    machines.wait_ready("r1")
    assert within(30, has_worked)


def test_jobs_for_an_idle_model_are_taken_while_those_for_a_full_one_are_refused(tmp_path):
    large = {"input": "Take 3 s.", "steps": [{"min_model": "large"}], "deadline_s": 20}
    small = {"input": "Easy.", "steps": [{"max_model": "small"}]}
    with machines_in(tmp_path, 1, models={"small": {"slots": 64}, "large": {"slots": 2}}) as m:
        codes = []
        with repeating(
            lambda: codes.append(m.call("n1", "/v1/jobs", large)[1].get("code")), 2, 0.02
        ):
            assert within(30, lambda: codes.count("busy") > 200)
            assert {m.call("n1", "/v1/jobs", small)[0] for _ in range(60)} == {202}


def test_a_runners_step_outlives_a_restart_of_the_only_node(tmp_path):
    may_end = threading.Event()

    def answer(body):
        yield from [HEAD] if "Long" in str(body) else unique_answer(body)
        if "Long" in str(body):
            for number in range(600):
                yield from () if may_end.is_set() else (framed(delta(f"w{number} ")), 0.1)
            yield framed(finish() + DONE) + END

    with machines_in(tmp_path, 1, answer=answer) as m:
        add_working_runner(m)
        job_id, server = m.submit("n1", "Long"), m.servers["only"]
        assert within(10, lambda: any("Long" in str(each.body) for each in chats(server)))
        assert m.stop("n1") == [0]
        m.start("n1")
        m.wait_ready("n1")
        m.completed("n1", 1)
        may_end.set()
        assert m.call("n1", f"/v1/jobs/{job_id}?wait=10")[1]["status"] == "completed"
        assert sum("Long" in str(each.body) for each in chats(server)) == 1


def test_a_runner_that_outlives_a_restore_commits_nothing_from_before_it(tmp_path):
    def answer(body):
        asked = body["messages"][-1]["content"]
        yield HEAD
        for number in range(100 if "cats" in asked else 0):
            yield from (framed(delta(f"w{number} ")), 0.1)
        yield framed(delta(f"About {asked[-5:]}") + finish() + DONE) + END

    def append(path, topic, **fields):
        body = {"after": 1, "steps": [{"instruction": f"Tell of {topic}."}], **fields}
        assert within(30, lambda: m.call("n1", f"{path}/steps", body)[0] == 200)

    with machines_in(tmp_path, 1, answer=answer) as m:
        add_working_runner(m)
        paths = [f"/v1/jobs/{m.submit('n1', open=True)}" for _ in range(12)]
        assert all(m.call("n1", f"{path}?wait=10")[1]["waiting"] for path in paths)
        backup, folder = tmp_path / "backup", tmp_path / "restored"
        assert m.run("backup", "--data", m.folder("n1"), "--to", backup).returncode == 0
        for path in paths:
            append(path, "cats")
        assert within(
            10, lambda: sum("cats" in str(c.body) for c in chats(m.servers["only"])) == 12
        )
        m.kill("n1")
        assert m.run("restore", "--from", backup, "--data", folder).returncode == 0
        assert m.run("recover", "--data", folder).returncode == 0
        m.start("n1", data=folder)
        m.wait_ready("n1")
        for path in paths:
            append(path, "dogs", close=True)
        assert {m.call("n1", f"{path}?wait=14")[1]["output"] for path in paths} == {"About dogs."}


@pytest.mark.parametrize(("nodes", "workers"), [(1, 1), (3, 1), (1, 4)])
def test_a_model_with_fewer_slots_than_there_are_partitions_is_not_overfilled(
    tmp_path, nodes, workers
):
    spans = []

    def answer(body):
        began_at = time.monotonic()
        yield from (HEAD, framed(delta("Well")), 0.3)
        spans.append((began_at, time.monotonic()))
        yield framed(finish() + DONE) + END

    options = {"models": {"only": {"slots": 2}}, "cluster": Cluster(workers=workers, partitions=8)}
    with machines_in(tmp_path, nodes, answer=answer, **options) as m:
        # Until every machine has probed the server, the leaders may choose different ones.
        m.completed("n1", 8, "first", deadline_s=600)
        spans.clear()
        m.completed("n1", 32, deadline_s=600)
    assert len(spans) == 32
    assert max(sum(began <= at < ended for began, ended in spans) for at, _ in spans) == 2


def test_partitions_take_turns_at_the_only_server_that_is_left_of_a_small_model(tmp_path):
    spans = []

    def answer(body):
        began_at = time.monotonic()
        yield from (HEAD, framed(delta("Well")), 0.1)
        spans.append((began_at, time.monotonic()))
        yield framed(finish() + DONE) + END

    cluster = Cluster(workers=2, partitions=4)
    with Machines(tmp_path, answer=answer, models={"only": {"slots": 1}}, cluster=cluster) as m:
        # No server listens at these addresses.
        dead = [f"http://{m.host('away')}:{port}/v1" for port in range(7601, 7603)]
        (model,) = m.models
        m.start(
            "n1", file=m.file(["n1"], models=(replace(model, servers=(*model.servers, *dead)),))
        )
        m.wait_ready("n1")
        m.completed("n1", 8, "first", timeout_s=20)
        spans.clear()
        m.completed("n1", 24, timeout_s=20)
    assert max(sum(began <= at < ended for began, ended in spans) for at, _ in spans) == 1


@pytest.mark.heavy
@pytest.mark.timeout(600)
async def test_the_largest_batch_times_out_within_ten_seconds_of_its_one_cut_off(tmp_path):
    async def submit(session, numbers):
        for _ in numbers:
            while (left_s := cut_off_at - time.monotonic()) > 1:
                body = job(priority="background", timeout_s=left_s)
                async with session.post(f"{m.url('n1')}/v1/jobs", json=body) as reply:
                    if reply.status == 202:
                        break
                await asyncio.sleep(0.1)

    with machines_in(tmp_path, 1, answer=lambda _: [HANG], models={"only": {"slots": 1}}) as m:
        cut_off_at, numbers = time.monotonic() + 120, iter(range(200_000))
        async with aiohttp.ClientSession() as session:
            await asyncio.gather(*(submit(session, numbers) for _ in range(48)))
        # A submission's way to the leader is allowed half a second.
        await asyncio.sleep(cut_off_at + 10.5 - time.monotonic())
        assert m.call("n1", "/v1/jobs?status=accepted&limit=1")[1]["jobs"] == [], (
            "time-outs are late"
        )


@pytest.mark.parametrize(("padding", "words"), [(166_000, 1), (0, 145_000)])
def test_one_tenants_slow_schema_checks_do_not_keep_a_server_from_another(tmp_path, padding, words):
    schema = {"type": "object"}
    for _ in range(26):
        schema = {"allOf": [schema], "unevaluatedProperties": True}
    schema["description"] = "Some words. " * padding
    form = {"type": "json_schema", "json_schema": {"name": "slow", "schema": schema}}
    step = {"response_format": form, "max_tokens": 500_000}
    slow = {"input": "Long.", "steps": [step], "tenant": "acme"}

    def answer(body):
        count = words if "Long." in str(body["messages"]) else 1
        text = json.dumps({"answer": " ".join(map(str, range(count)))})
        pieces = [framed(delta(text[at : at + 8000])) for at in range(0, len(text), 8000)]
        return [HEAD, 0.05, *pieces, framed(finish() + DONE) + END]

    models = {"only": {"slots": 16, "context_tokens": 1_000_000}}
    with machines_in(tmp_path, 1, answer=answer, models=models) as m:
        for _ in range(16):
            assert within(30, lambda: m.call("n1", "/v1/jobs", slow)[0] == 202)
        assert within(10, lambda: len(chats(m.servers["only"])) >= 16)
        m.completed("n1", 1, tenant="birch", timeout_s=12)


def test_a_normal_job_takes_a_slot_that_another_partitions_background_job_fills(tmp_path):
    options = {"models": {"only": {"slots": 2}}, "cluster": Cluster(workers=1, partitions=4)}
    with machines_in(tmp_path, 1, **options) as m:
        for _ in range(16):
            m.submit("n1", "Take 60 s.", priority="background")
        assert within(10, lambda: len(chats(m.servers["only"])) >= 2)
        m.completed("n1", 6, timeout_s=15)


def test_a_job_follows_its_model_through_a_crash_and_a_rename(tmp_path):
    with machines_in(tmp_path, 1, models={"small": {}, "large": {}}) as m:
        steps = [{"min_model": "large"}] * 2
        job_id = m.call("n1", "/v1/jobs", {"input": "Take 2 s.", "steps": steps})[1]["id"]
        assert within(10, lambda: len(chats(m.servers["large"])) == 2)
        m.kill("n1")
        small, large = m.models
        m.file(m.founders, models=(small, replace(large, name="big", model="large")))
        m.start("n1")
        m.wait_ready("n1")
        assert m.call("n1", f"/v1/jobs/{job_id}?wait=10")[1]["steps"][1].get("model") == "big"
