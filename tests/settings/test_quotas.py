"""`tokens_per_minute`."""

import asyncio
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

import pytest
from support.machines import job, machines_in
from support.open_bugs import open_bug
from support.scripted_server import DONE, END, HEAD, delta, finish, framed, until
from support.waiting import within

from keelhaul.client import Busy, Client, Step
from keelhaul.config.schema import Cluster, Tenant
from keelhaul.runtime.saved_tokens import SavedTokens
from keelhaul.telemetry.token_window import LeadersWindow, Meter, TokenWindow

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


@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize(("nodes", "ending"), [(1, "stop"), (3, "kill")])
def test_a_quota_outlasts_a_restart_of_every_node(tmp_path, nodes, ending):
    with machines_in(tmp_path, nodes, answer=answer, **SETTINGS) as machines:
        machines.completed("n1", 4, tenant="acme")
        assert within(8, lambda: is_refused(machines, "n1"))
        for node in machines.founders:
            getattr(machines, ending)(node)
        for node in machines.founders:
            machines.start(node)
        machines.wait_ready(*machines.founders)
        assert within(5, lambda: is_refused(machines, "n1")), "the count began again"
        assert within(5, lambda: all(is_refused(machines, n) for n in machines.founders * 4))


def replies_after_a_start(machines):
    """By status, from the first moment."""

    def knock(_):
        statuses, until = [], time.monotonic() + 30
        while statuses.count(429) < 30 and time.monotonic() < until:
            statuses.append(machines.post("n1", tenant="acme")[0])
            time.sleep(0.05)
        return statuses

    machines.start(*machines.founders)
    with ThreadPoolExecutor(4) as pool:
        return Counter(chain.from_iterable(pool.map(knock, range(4))))


def spend_and_stop(machines, *nodes):
    machines.completed("n1", 8, tenant="acme")
    assert within(8, lambda: is_refused(machines, "n1"))
    time.sleep(5)
    machines.stop(*nodes)


@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_spent_quota_holds_at_every_worker_from_the_first_moment_of_a_restart(tmp_path, nodes):
    with machines_in(tmp_path, nodes, answer=answer, **SETTINGS) as machines:
        spend_and_stop(machines, *machines.founders)
        replies = replies_after_a_start(machines)
        assert (replies[202], replies[429]) == (0, 120), replies


# Not strict, since n3 may hear of the count before it leads.
@pytest.mark.heavy
@pytest.mark.idle
@open_bug("B179", "were admitted", always=False)
def test_so_it_does_at_a_node_that_was_off_while_it_was_spent(tmp_path):
    settings = SETTINGS | {"cluster": Cluster("s" * 16, workers=2, partitions=6)}
    with machines_in(tmp_path, 3, answer=answer, **settings) as machines:
        machines.stop("n3")
        machines.wait_ready("n1", "n2")
        spend_and_stop(machines, "n1", "n2")
        replies = replies_after_a_start(machines)
        assert not replies[202], f"some were admitted: {replies}"


# Not strict, since a reading may be saved between the job's end and the kill.
@pytest.mark.heavy
@pytest.mark.idle
@open_bug("K41", "the tokens were forgotten", always=False)
def test_a_quota_counts_the_last_tokens_of_a_process_that_dies(tmp_path):
    with machines_in(tmp_path, 1, answer=answer, **SETTINGS) as machines:
        machines.completed("n1", 1, tenant="acme", steps=4)
        machines.kill("n1")
        machines.start("n1")
        machines.wait_ready("n1")
        assert within(5, lambda: is_refused(machines, "n1")), "the tokens were forgotten"


@pytest.mark.parametrize(
    ("down_s", "is_damaged", "wait_s"),
    [(20, False, 30), (61, False, 0), (-100, False, 0), (20, True, 0)],
)
async def test_a_saved_count_ages_while_its_node_is_down(
    tmp_path, monkeypatch, down_s, is_damaged, wait_s
):
    path, before, after = tmp_path / "tokens", TokenWindow(), TokenWindow()
    saved = SavedTokens(path, before)
    saving = asyncio.create_task(saved.keep_saved())
    before.add(time.monotonic() - 10, {"acme": 5000})
    saved.note_change()
    await until(path.exists)
    saving.cancel()
    if is_damaged:
        path.write_bytes(path.read_bytes()[:-1])
    started_at = time.time() + down_s
    monkeypatch.setattr(time, "time", lambda: started_at)
    loaded_at = time.monotonic()
    await SavedTokens(path, after).load()
    assert after.wait_s(loaded_at, "acme", 3500) == pytest.approx(wait_s, abs=5)
    assert after.position == (before.position if wait_s else (0, 0))


def exchange(now, meter, leader, *, ahead_s=0.0, is_answered=True):
    """The meter's clock is `ahead_s` ahead of the leader's."""
    sent = meter.report(now + ahead_s)
    news = leader.hear(now, meter.copy.position, sent)
    if is_answered:
        meter.hear(now + ahead_s, sent, news)


def has_counted(now, meter, total):
    return meter.copy.wait_s(now, "acme", total) > 0 == meter.copy.wait_s(now, "acme", total + 1)


def test_copies_follow_the_last_minute_from_one_leader_to_the_next():
    copy = (meter := Meter(1)).copy
    exchange(0.0, meter, leader := LeadersWindow(0.0, 1, copy), ahead_s=1000)
    for now, tokens in (0.0, 60), (10.0, 30), (20.0, 30):
        meter.note(1000 + now, {"acme": tokens})
        exchange(now, meter, leader, ahead_s=1000)
    waits = [copy.wait_s(1025.0, "acme", quota) for quota in (121, 120, 60, 1)]
    assert waits == [0, 35, 45, 55] and copy.wait_s(1025.0, "birch", 1) == 0

    exchange(1030.0, meter, successor := LeadersWindow(1030.0, 100, copy))
    meter.note(1030.0, {"acme": 5})
    exchange(1030.0, meter, successor)
    assert copy.wait_s(1031.0, "acme", 125) == 0, "other copies may still lack that batch"
    assert [copy.wait_s(1032.0, "acme", quota) for quota in (126, 125)] == [0, 28]
    assert copy.wait_s(1090.0, "acme", 1) == 0


def test_tokens_that_are_reported_late_count_from_their_use():
    meter = Meter(1)
    exchange(0.0, meter, leader := LeadersWindow(0.0, 1, meter.copy))
    meter.note(1.0, {"acme": 9})
    exchange(41.0, meter, leader)
    assert meter.copy.wait_s(41.0, "acme", 9) == 20


def test_a_leader_with_an_empty_copy_learns_what_a_dead_process_used():
    dead, survivor, fresh = Meter(1), Meter(2), Meter(3)
    leader = LeadersWindow(0.0, 1, dead.copy)
    dead.note(0.0, {"acme": 9})
    for meter in dead, dead, survivor:
        exchange(0.0, meter, leader)
    leader = LeadersWindow(20.0, 100, fresh.copy)
    fresh.note(20.0, {"acme": 1})
    for now, meter in enumerate([fresh, fresh, survivor] * 5, 20):
        exchange(float(now), meter, leader)
    assert has_counted(40.0, fresh, 10) and has_counted(40.0, survivor, 10)


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("lost_replies", [0, 0.3])
def test_each_token_counts_once_however_the_lead_moves(seed, lost_replies):
    rng, meters, total = random.Random(seed), [Meter(number) for number in range(4)], 0
    leader = LeadersWindow(0.0, 1, meters[0].copy)
    for quarter in range(160):
        now, meter = quarter / 4, meters[quarter % 4]
        if now < 30:
            total += (tokens := rng.choice([0, rng.randrange(1000)]))
            meter.note(now, {"acme": tokens})
            if rng.random() < 0.2:
                leader = LeadersWindow(now, 1000 * (1 + quarter), rng.choice(meters).copy)
        exchange(now, meter, leader, is_answered=now >= 30 or rng.random() >= lost_replies)
    assert all(has_counted(40.0, meter, total) for meter in meters)
