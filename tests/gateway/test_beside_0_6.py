"""Requests whose messages have gained fields work through either release during an upgrade."""

import pytest
from support.machines import Machines, job
from support.releases import release

NODES = ["n1", "n2", "n3"]


def use(m, door, other, name):
    session = {"Keelhaul-Session": name, "Keelhaul-Deadline": "60"}
    body = job(open=True, tags=[name])
    status, made = m.call(door, "/v1/jobs", body, key=name, headers=session)
    assert status == 202, made
    path, more = f"/v1/jobs/{made['id']}", {"after": 1, "steps": [{}], "close": True}
    for node in door, other:
        assert m.call(node, "/v1/jobs", body, key=name, headers=session)[1]["id"] == made["id"]
        assert m.call(node, f"{path}/steps", more)[0] in (200, 202)
        ended = m.call(node, f"{path}?wait=30", timeout_s=45)[1]
        assert [step["status"] for step in ended["steps"]] == ["completed"] * 2
    chat = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": "Take 1 s."}]}
    events = m.call(door, "/v1/chat/completions", chat)[1]
    assert events.count('"content"') > 2 and '"stop"' in events, events
    erase = m.bounded(door, f"/v1/tags/{name}")
    assert m.call(other, erase, method="DELETE")[1] == {"jobs": 1, "done": True}


@pytest.mark.heavy
def test_appends_sessions_live_text_and_tags_work_in_a_mixed_cluster(tmp_path):
    with Machines(tmp_path) as m:
        m.start(*NODES, file=m.file(NODES), command=release("0.6.0"))
        m.wait_ready(*NODES)
        old = sorted(NODES, key=m.leader().__eq__)
        # A follower goes first, so that a leader of 0.6.0 is sure to get the new messages.
        for upgraded in old[0], old[2]:
            m.stop(upgraded)
            m.start(upgraded)
            m.wait_ready(*NODES)
            use(m, upgraded, old[1], f"new-{upgraded}")
            use(m, old[1], upgraded, f"old-{upgraded}")
