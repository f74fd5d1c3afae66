"""A chat of any protocol can be erased by its tags, and one with `store: false` erases itself."""

import http.client
import json
import os

import pytest
from support.job_calls import send
from support.machines import Machines
from support.waiting import within

ESSAY = [{"role": "user", "content": "A private essay."}]
BODIES = {
    "jobs": {"messages": ESSAY, "steps": [{"instruction": "Answer."}]},
    "chat/completions": {"model": "auto", "messages": ESSAY},
    "responses": {"model": "auto", "input": ESSAY},
    "messages": {"model": "auto", "messages": ESSAY, "max_tokens": 99},
}
THREE, KEPT_S = ["n1", "n2", "n3"], 8


@pytest.fixture(scope="module")
def m(tmp_path_factory):
    """Its nodes keep an unstored job for seconds, in place of 15 minutes."""
    folder = tmp_path_factory.mktemp("erasing")
    (hook := folder / "hook").mkdir()
    program = f"from keelhaul.jobs import unstored\nunstored.KEPT_S = {KEPT_S}\n"
    (hook / "sitecustomize.py").write_text(program)
    paths = os.pathsep.join(filter(None, [str(hook), os.environ.get("PYTHONPATH")]))
    with Machines(folder) as machines:
        machines.env = {"PYTHONPATH": paths}
        machines.start(*THREE, file=machines.file(THREE), env=machines.env)
        machines.wait_ready(*THREE)
        yield machines


def post(m, path, *lines, key=None, **fields):
    """The status, and the job's id or else the reply. Each line is a header of tags."""
    link, body = http.client.HTTPConnection(m.api("n1")), json.dumps(BODIES[path] | fields)
    link.putrequest("POST", f"/v1/{path}")
    headers = [("Content-Length", len(body)), *[("Idempotency-Key", key)] * bool(key)]
    for name, value in *headers, *[("Keelhaul-Tags", line.encode()) for line in lines]:
        link.putheader(name, value)
    link.endheaders(body.encode())
    with link.getresponse() as reply:
        text, place = reply.read().decode(), reply.getheader("Location", "")
    link.close()
    return reply.status, place.rpartition("/")[2] if reply.status < 300 else text


def is_gone(m, job_id, node="n1"):
    return m.call(node, f"/v1/jobs/{job_id}")[0] == 404


def test_erasing_a_tag_erases_the_calls_of_every_protocol(m):
    gone = [post(m, path, "class-4, pupil-17")[1] for path in BODIES]
    kept = [post(m, path, "class-4,pupil-18")[1] for path in BODIES]
    reply = m.call("n1", m.bounded("n1", "/v1/tags/pupil-17"), method="DELETE")[1]
    assert reply == {"jobs": len(BODIES), "done": True}
    assert all(is_gone(m, job_id) for job_id in gone)
    assert [job["id"] for job in m.call("n1", "/v1/jobs?tag=class-4")[1]["jobs"]] == kept[::-1]


def test_the_headers_lines_add_to_the_bodys_tags_and_a_repeat_does_not_compare_them(m):
    _, job_id = post(m, "jobs", "b, élève 9", "a\t,b", key="tagged", tags=["a"])
    job = m.call("n1", f"/v1/jobs/{job_id}?include=request")[1]
    assert (job["tags"], job["request"]["tags"]) == (["a", "b", "élève 9"], ["a"])
    assert post(m, "jobs", key="tagged", tags=["a"]) == (200, job_id)
    assert post(m, "jobs", "b", key="tagged", tags=["c"])[0] == 422


@pytest.mark.parametrize("line", ["", "a,", "a,,b", "x" * 129, "a,b,c,d,e"])
@pytest.mark.parametrize("path", ["jobs", "messages"])
def test_no_tag_is_dropped(m, path, line):
    status, reply = post(m, path, line)
    assert status == 400 and "Keelhaul-Tags" in reply


def test_the_limit_counts_the_bodys_tags(m):
    headers = {"Keelhaul-Tags": "e"}
    assert send(m, [{}], tags=list("abcd"), headers=headers)[0] == 400


def test_an_unstored_call_is_deleted_by_whichever_node_leads_and_is_still_counted(m):
    def counted():
        return m.call("n1", "/v1/report?by=tenant&tenant=private")[1]["rows"][0]["ended"]

    paths = "chat/completions", "responses"
    kept = [
        post(m, path, tenant="private", **how)[1] for path in paths for how in ({}, {"store": True})
    ]
    ids = [post(m, path, key=path, tenant="private", store=False)[1] for path in paths]
    assert [post(m, path, key=path, tenant="private", store=False)[1] for path in paths] == ids
    assert m.call("n1", f"/v1/jobs/{ids[0]}/feedback", {"correct": True})[0] < 300
    m.kill(leader := m.leader())
    m.start(leader, env=m.env)
    m.wait_ready(*THREE)
    assert within(60, lambda: all(is_gone(m, job_id, node) for job_id in ids for node in THREE))
    assert [m.call("n1", f"/v1/jobs/{job_id}")[0] for job_id in kept] == [200] * 4
    assert post(m, paths[0], key=paths[0], tenant="private", store=False)[0] == 412
    assert counted() == 6
