"""`tokens_per_minute`."""

import random
from collections import Counter

import pytest
from support.machines import job, machines_in
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.waiting import within

from keelhaul.client import Busy, Client, Step
from keelhaul.config.schema import Cluster, Tenant
from keelhaul.telemetry.token_window import Reported, TokenWindow

# About 1,000 tokens, of a quota of 3,500.
TEXT = " ".join(f"{number:07}" for number in range(500))
SETTINGS = {
    "tenants": (Tenant("acme", tokens_per_minute=3500),),
    "cluster": Cluster("s" * 16, workers=2, partitions=2),
}


def answer(body):
    yield HEAD
    if "Go on." in str(body):
        yield framed(delta(" ".join(f"{number:07}" for number in range(2500))))
        for number in range(20):
            yield 0.5
            yield framed(delta(f" {number}"))
    yield framed(delta(TEXT) + finish() + DONE) + END


def is_refused(machines, machine):
    """The job that this tries uses no token."""
    probe = {"input": "x", "steps": [{"output": "y"}], "tenant": "acme"}
    status, reply = machines.call(machine, "/v1/jobs", probe)
    return (status, reply.get("code")) == (429, "quota_exceeded")


def test_a_quota_holds_over_the_whole_cluster_and_through_its_leaders_death(tmp_path):
    with machines_in(tmp_path, 3, answer=answer, **SETTINGS) as machines:
        waiting = machines.submit("n1", tenant="acme", open=True)
        for node in "n2", "n3":
            machines.completed(node, 1, node, tenant="acme")
        assert not within(4, lambda: is_refused(machines, "n1"))
        last = machines.completed("n1", 1, "last", tenant="acme")["last-0"]
        assert within(5, lambda: all(is_refused(machines, n) for n in machines.founders * 4))

        assert machines.post("n2", "last-0", "last-0", tenant="acme") == (200, last)
        assert machines.post("n2", tenant="birch")[0] == 202
        steps = f"/v1/jobs/{waiting}/steps"
        assert machines.call("n3", steps, {"after": 1, "steps": [{}]})[0] == 429
        assert machines.call("n3", steps, {"after": 1, "close": True})[1]["status"] == "completed"
        with Client(machines.url("n1"), patience_s=1) as client, pytest.raises(Busy) as refused:
            client.submit("x", [Step("Answer.")], tenant="acme")
        # Every Retry-After is spread over up to twice its time.
        assert 20 < refused.value.retry_after_s <= 120

        survivor = machines.follower()
        machines.kill(machines.leader())
        machines.completed(survivor, 4, "after", tenant="birch")
        assert not within(
            4, lambda: machines.call(survivor, "/v1/jobs", job(tenant="acme"))[0] == 202
        )


def test_tokens_count_while_they_stream_and_the_job_still_finishes(tmp_path):
    with machines_in(tmp_path, 1, answer=answer, **SETTINGS) as machines:
        path = f"/v1/jobs/{machines.submit('n1', 'Go on.', tenant='acme')}"
        assert within(8, lambda: is_refused(machines, "n1"))
        assert machines.call("n1", path)[1]["status"] == "accepted"
        ended = machines.call("n1", f"{path}?wait=30", timeout_s=40)[1]
        assert (ended["error"], ended["status"]) == (None, "completed")


def test_copies_follow_the_last_minute_from_one_leader_to_the_next():
    leader, copy = TokenWindow().fork(0.0, 1), TokenWindow()
    for now, tokens in (0.0, 60), (10.0, 30), (20.0, 30):
        leader.add(now, {"acme": tokens})
        # The copy's clock is 1,000 s ahead.
        copy.take(1000 + now, leader.news(now, copy.position))
    waits = [copy.wait_s(1025.0, "acme", quota) for quota in (121, 120, 60, 1)]
    assert waits == [0, 35, 45, 55] and copy.wait_s(1025.0, "birch", 1) == 0

    successor = copy.fork(1030.0, 2)
    successor.add(1030.0, {"acme": 5})
    copy.take(1030.0, successor.news(1030.0, copy.position))
    assert copy.wait_s(1031.0, "acme", 125) == 0, "other copies may still lack that batch"
    assert [copy.wait_s(1032.0, "acme", quota) for quota in (126, 125)] == [0, 28]
    assert copy.wait_s(1090.0, "acme", 1) == 0


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("least_gap_s", [0, 1.25])
def test_no_token_is_forgotten_however_the_lead_moves(seed, least_gap_s):
    rng = random.Random(seed)
    processes = [(Counter(), Reported(), TokenWindow()) for _ in range(4)]
    leader, moved_at = TokenWindow().fork(0.0, 1), 0.0
    for quarter in range(160):
        now, (used, reported, copy) = quarter / 4, processes[quarter % 4]
        if now < 30:
            used["acme"] += rng.choice([0, rng.randrange(1000)])
            if rng.random() < 0.2 and now - moved_at >= least_gap_s:
                leader, moved_at = rng.choice(processes)[2].fork(now, 2 + quarter), now
        report = used - reported.totals
        leader.add(now, report)
        news = leader.news(now, copy.position)
        reported.note(now, report, news)
        copy.take(now, news)
    total = sum(used["acme"] for used, _, _ in processes)
    for _, _, copy in processes:
        assert copy.wait_s(40.0, "acme", total) > 0
        # Some may count twice if the lead moves again before every process has heard of it.
        assert copy.wait_s(40.0, "acme", total + 1) == 0 or not least_gap_s
