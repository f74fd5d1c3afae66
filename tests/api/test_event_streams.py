import json

from support.scripted_api import assert_problem, until

from keelhaul.api import limits
from keelhaul.jobs.problem import unavailable


def events_in(body):
    found = []
    for block in body.decode().split("\n\n"):
        fields = dict(line.split(": ", 1) for line in block.splitlines() if line[0] != ":")
        if fields:
            job = json.loads(fields["data"])
            assert int(fields["id"]) == job["version"]
            found.append((job["version"], job["status"]))
    return found


async def test_each_version_arrives_and_a_failover_is_ridden_out(api):
    job_id = await api.submit()
    async with api.http.get(f"{api.url}/v1/jobs/{job_id}/events") as response:
        assert response.content_type == "text/event-stream"
        await until(lambda: api.service.waiters)
        api.service.refusals = [unavailable("Electing.")]
        api.service.commit_step(job_id)
        await until(lambda: not api.service.refusals)
        api.service.commit_step(job_id)
        body = await response.read()
    assert events_in(body) == [(1, "accepted"), (2, "in_progress"), (3, "completed")]


async def test_resuming_skips_only_what_was_seen(api):
    api.service.automatic = True
    path = f"/v1/jobs/{await api.submit()}/events"
    for seen, rest in (("2", [(3, "completed")]), ("3", [])):
        assert events_in((await api.ask("GET", path, headers={"Last-Event-ID": seen})).data) == rest
    wrong = await api.ask("GET", path, headers={"Last-Event-ID": "x"})
    assert_problem(wrong, 400, "invalid_request", "Last-Event-ID")


async def test_a_quiet_stream_has_heartbeats_and_ends_when_the_node_stops(api, monkeypatch):
    monkeypatch.setattr(limits, "HEARTBEAT_S", 0.01)
    async with api.http.get(f"{api.url}/v1/jobs/{await api.submit()}/events") as response:
        await response.content.readuntil(b": waiting\n\n")
        await api.server.stop()
        assert events_in(await response.read()) == []
