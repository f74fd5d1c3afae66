"""One broken server must not fail a sound job that the other servers are answering.

docs/guarantees.md: faults "may cost time, but never a right answer". docs/routing.md, Attempts:
after a 5xx a step goes to "another server at once". A server that fails every request is `failing`,
and gets only a test step every few seconds.
"""

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import taking
from support.scripted_server import reply

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

ITEMS = [f"file {number}" for number in range(200)]


def sound(_):
    return taking(4.0)


def broken(_):
    return reply(500, {"error": {"message": "The engine is dead."}})


def pool(last):
    return {"only": ([sound, sound, sound, last], {"slots": 4})}


def run(machines, bodies):
    jobs = [
        ended(machines, job_id, wait_s=150)
        for job_id in [machines.submit("n1", **each) for each in bodies]
    ]
    sent = [sum(r.method == "POST" for r in server.requests) for server in machines.pool["only"]]
    states = [server["state"] for server in machines.call("n1", "/v1/pool")[1]["servers"]]
    ends = [(j["status"], j["duration_s"], j["error"]) for j in jobs if j["status"] != "completed"]
    print(f"requests by server: {sent}, states: {states}")
    assert not ends, (
        f"Three of four servers answered every request, so every job should complete. Got {ends}. "
        f"Requests by server: {sent}. Their states: {states}."
    )


def wide_job():
    step = {"for_each": {"items": ITEMS}, "prompt": "Review {{item}}."}
    return {"input": "A change.", "deadline_s": 600, "steps": [step]}


def test_a_job_with_many_items_completes_beside_one_broken_server(tmp_path):
    with machines_in(tmp_path, 3, pool=pool(broken)) as machines:
        run(machines, [wide_job()])


def test_control_the_same_work_as_separate_jobs(tmp_path):
    with machines_in(tmp_path, 3, pool=pool(broken)) as machines:
        steps = [{"prompt": "Review {{input}}."}]
        run(machines, [{"input": item, "deadline_s": 600, "steps": steps} for item in ITEMS])
