"""A key and its body still find their job after the workflow that they name has changed."""

import aiohttp
import pytest
from msgspec.structs import replace
from support.local_cluster import eventually, running_cluster
from support.machines import Machines, machines_in
from support.releases import release
from support.scripted_api import JOB, Api, assert_problem

from keelhaul.config.schema import Workflow
from keelhaul.jobs.packing import pack_request, unpack_request
from keelhaul.jobs.repeated_requests import digest_overrides, is_repeat
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import write_config
from keelhaul.local.processes import KEELHAUL

BEFORE = Workflow("review", (StepRequest("Go on.", max_tokens=20),) * 2, deadline_s=50)
AFTER = Workflow("review", (StepRequest("Be brief.", max_tokens=10),), timeout_s=600)
NAMED = {"workflow": "review", "input": "Why?"}
CHAT = {"model": "review", "messages": [{"role": "user", "content": "Why?"}]}
# Each path's bodies all differ from one another, under both forms of the workflow.
BODIES = {
    "/v1/jobs": [
        NAMED,
        NAMED | {"input": "How?"},
        NAMED | {"deadline_s": 40},
        NAMED | {"timeout_s": 500},
        NAMED | {"prefer": "speed"},
        NAMED | {"metadata": {"a": 1}},
        NAMED | {"steps": [{"max_tokens": 5}]},
    ],
    "/v1/chat/completions": [
        CHAT,
        CHAT | {"max_tokens": 7},
        CHAT | {"temperature": 0},
        CHAT | {"top_k": 2},
        CHAT | {"deadline_s": 40},
    ],
}


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(tmp_path, speed=40, settings={"workflows": (BEFORE,)}) as (running, _):
        yield running


async def test_only_the_same_body_gets_the_same_job_after_an_edit(cluster):
    async with aiohttp.ClientSession() as http:
        nodes = [Api(None, None, http, int(url.rpartition(":")[2])) for url in cluster.urls]

        async def send(node, path, body, key):
            return await node.ask("POST", path, json=body, headers={"Idempotency-Key": key})

        ids = {
            (path, number): (await send(nodes[0], path, body, f"{path}{number}")).data["id"]
            for path, bodies in BODIES.items()
            for number, body in enumerate(bodies)
        }
        edited = (AFTER, replace(AFTER, name="reloaded"))
        write_config(cluster.config_path, replace(cluster.config, workflows=edited))
        cluster.reload()
        eventually(lambda: all(fetch(f"{u}/v1/models/reloaded")[0] == 200 for u in cluster.urls))

        for (path, first), job_id in ids.items():
            for number, body in enumerate(BODIES[path]):
                reply = await send(nodes[number % len(nodes)], path, body, f"{path}{first}")
                if number == first:
                    assert (reply.status, reply.data.get("id")) == (200, job_id)
                else:
                    assert_problem(reply, 422, "key_reused")
        assert len((await send(nodes[0], "/v1/jobs", NAMED, "new")).data["steps"]) == 1


def test_a_repeat_finds_its_job_after_what_it_names_is_removed(tmp_path):
    tool = {"type": "function", "function": {"name": "pay"}}
    workflows = (BEFORE, Workflow("billing", (StepRequest(tools=(tool,)),)))
    models = {"small": {}, "large": {"extra_sampling": ("grammar",)}}
    bodies = [
        ("/v1/jobs", NAMED | {"timeout_s": 500}),
        ("/v1/jobs", {"input": "Why?", "steps": [{"min_model": "large"}]}),
        ("/v1/chat/completions", CHAT | {"top_k": 2}),
        ("/v1/chat/completions", CHAT | {"model": "auto", "grammar": "root ::= x"}),
        ("/v1/chat/completions", CHAT | {"model": "billing", "tool_choice": "required"}),
        ("/v1/chat/completions", CHAT | {"model": "billing", "tool_choice": "auto"}),
        ("/v1/responses", NAMED | {"workflow": None, "model": "review"}),
    ]
    with machines_in(tmp_path, 1, models=models, workflows=workflows) as machines:

        def send(prefix):
            return [
                machines.call("n1", path, body, key=f"{prefix}{number}")
                for number, (path, body) in enumerate(bodies)
            ]

        ids = [reply["id"] for _, reply in send("first")]
        billing = CHAT | {"model": "billing"}
        for body, status in (billing, 200), (billing | {"tool_choice": "none"}, 422):
            assert machines.call("n1", "/v1/chat/completions", body, key="plain")[0] == status
        without_tools = (Workflow("billing", (StepRequest(),)),)
        machines.file(["n1"], workflows=without_tools, models=machines.models[:1])
        machines.reload("n1")
        eventually(lambda: machines.call("n1", "/v1/models/review")[0] == 404)

        assert [(status, reply["id"]) for status, reply in send("first")] == [
            (200, id) for id in ids
        ]
        assert [status for status, _ in send("new")] == [422, 422, 404, 422, 422, 200, 404]
        assert len(machines.call("n1", "/v1/jobs")[1]["jobs"]) == len(bodies) + 2
        machines.start_runner("runner")
        machines.wait_ready("runner")
        no_name = CHAT | {"model": "x" * 257}
        assert machines.call("runner", "/v1/chat/completions", no_name, key="k")[0] == 404


@pytest.mark.heavy
def test_a_repeat_finds_the_job_that_0_4_0_made_of_its_body(tmp_path):
    tool = {"type": "function", "function": {"name": "pay"}}
    history = [
        {"role": "assistant", "content": "Let me see."},
        {"type": "function_call", "call_id": "c", "name": "pay", "arguments": "{}"},
        {"role": "assistant", "content": "Paying."},
        {"type": "function_call_output", "call_id": "c", "output": "Paid."},
    ]
    bodies = {
        "/v1/chat/completions": CHAT | {"model": "billing", "parallel_tool_calls": False},
        "/v1/responses": {"model": "auto", "input": history},
    }
    with Machines(tmp_path, workflows=(Workflow("billing", (StepRequest(tools=(tool,)),)),)) as m:
        ids = []
        for command in release("0.4.0"), KEELHAUL:
            m.start("n1", file=m.file(["n1"]), command=command)
            m.wait_ready("n1")
            ids.append(
                [m.call("n1", path, body, key=path)[1]["id"] for path, body in bodies.items()]
            )
            m.stop("n1")
    assert ids[0] == ids[1]


async def test_null_keeps_a_workflows_times(api):
    reply = await api.ask("POST", "/v1/jobs", json=NAMED | {"deadline_s": None, "timeout_s": None})
    assert reply.data["deadline_s"] == 9


def test_requests_with_and_without_a_digest_are_stored_and_compared():
    old = JobRequest("Why?", BEFORE.steps, "review")
    new = replace(old, overrides_digest=digest_overrides({}))
    assert [unpack_request(pack_request(each)) for each in (old, new)] == [old, new]
    assert is_repeat(old, new) and is_repeat(new, old)
    assert not is_repeat(old, replace(new, steps=AFTER.steps))


async def test_a_client_cannot_send_the_digest(api):
    reply = await api.ask("POST", "/v1/jobs", json=JOB | {"overrides_digest": "AAAA"})
    assert_problem(reply, 422, "invalid_request", "not a known field")
    assert "overrides_digest" not in str((await api.ask("GET", "/openapi.json")).data)


def test_a_repeated_append_gets_its_job_after_what_it_names_is_removed(tmp_path):
    def append(after):
        body = {"after": after, "steps": [{"min_model": "large"}]}
        return machines.call("n1", f"/v1/jobs/{job_id}/steps", body)[0]

    with machines_in(tmp_path, 1, models={"small": {}, "large": {}}) as machines:
        job_id = machines.submit("n1", open=True)
        assert append(1) == 200
        machines.file(["n1"], models=machines.models[:1])
        machines.reload("n1")
        eventually(lambda: machines.call("n1", "/v1/status")[1]["models"][-1]["name"] == "small")
        assert [append(1), append(2), append(0)] == [200, 422, 409]
        assert len(machines.call("n1", f"/v1/jobs/{job_id}")[1]["steps"]) == 2
