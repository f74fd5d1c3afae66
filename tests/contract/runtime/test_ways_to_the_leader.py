"""A process that keeps no partition gets its submits through, and its live text back."""

import json
from http.client import HTTPConnection

from support.machines import machines_in
from support.scripted_server import HEAD, delta, framed

from keelhaul.config.schema import Cluster

CHAT = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": "Hello"}]}


def never_ending(body):
    return [HEAD, framed(delta("First")), 0.1, framed(delta("Second")), 600.0]


def streams_live(machines, machine):
    link = HTTPConnection(machines.api(machine), timeout=9)
    try:
        link.request("POST", "/v1/chat/completions", json.dumps(CHAT))
        return any(b"Second" in line for line in link.getresponse())
    finally:
        link.close()


def test_at_any_worker_past_a_paused_leader_and_with_no_link_to_the_next(tmp_path):
    cluster = Cluster(workers=2, partitions=1)
    with machines_in(tmp_path, 3, relays=True, answer=never_ending, cluster=cluster) as m:
        m.start_runner("r1")
        m.wait_ready("r1")
        assert all(streams_live(m, machine) for machine in [*m.founders, "r1"] * 3)
        leader, follower = m.leader(), m.follower()
        m.pause(leader)
        assert m.post("r1")[0] == 202
        m.resume(leader)
        m.wait_ready(leader)
        m.cut(("r1", m.leader(follower)))
        assert m.post("r1")[0] == 202
        assert streams_live(m, "r1")
