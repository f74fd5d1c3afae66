"""`tokens_per_minute`."""

import asyncio
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from unittest.mock import Mock

import pytest
from support.machines import job, machines_in
from support.open_bugs import open_bug
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.waiting import within

from keelhaul.client import Busy, Client, Step
from keelhaul.config.schema import Cluster, Tenant
from keelhaul.consensus.messages import Reboot
from keelhaul.money.quotas import WINDOW_S, Meter, Minute, Notice, Reading
from keelhaul.runtime.document_log import DocumentLog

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
    """The job that this tries uses no token, since its model's step is skipped."""
    skipped = {"skip_if": {"step": "given", "starts_with": "y", "use": "given"}}
    probe = {"input": "x", "steps": [{"name": "given", "output": "y"}, skipped], "tenant": "acme"}
    status, reply = machines.call(machine, "/v1/jobs", probe)
    assert status != 422, reply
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


@pytest.mark.heavy
@pytest.mark.idle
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


@pytest.mark.parametrize(("down_s", "counted"), [(0, 111), (20, 110), (61, 100), (-100, 111)])
async def test_a_count_ages_while_every_machine_is_off(down_s, counted):
    """The log's clock stood at 1000 meanwhile, and has run for 5 s since."""
    now = asyncio.get_running_loop().time()
    shard = Mock(clock=lambda at: 1005 + at - now, reboot=Reboot(now - 5, 1000 + down_s))
    documents = DocumentLog(Mock(shards=[shard]), None, condition=None, confirm=None, pump=None)
    minute = Minute({"acme": {955: 1, 995: 10, 1003: 100}})
    minute.forget(documents.clock_s_before(WINDOW_S))
    assert sum(minute.used["acme"].values()) == counted


def wait_s(minute, now_s, quota, tenant="acme"):
    minute.forget(now_s - WINDOW_S)
    return Notice(now_s, minute.excesses({tenant: quota})).wait_s(0, tenant, quota)


def test_a_tenant_waits_until_enough_of_its_tokens_are_a_minute_old():
    minute = Minute()
    for number, (now_s, tokens) in enumerate([(0, 60), (10, 30), (20, 30)], 1):
        minute.take(now_s, 1, [Reading(number, 0, {"acme": tokens})])
    assert [wait_s(minute, 25, quota) for quota in (121, 120, 60, 1)] == [0, 35, 45, 55]
    assert wait_s(minute, 25, 1, "birch") == wait_s(minute, 80, 1) == 0
    assert minute == Minute()


def test_a_refusal_ends_by_itself_or_as_the_quota_is_raised():
    notice = Notice(10, Minute({"acme": {0: 100}}).excesses({"acme": 100}))
    assert [notice.wait_s(20, "acme", quota) for quota in (50, 100, 101)] == [30, 30, 0]
    assert notice.wait_s(50, "acme", 100) <= 0


def test_tokens_that_are_reported_late_count_from_their_use():
    meter, minute = Meter(), Minute()
    meter.read(1001.0, Counter(acme=9), {"acme"})
    minute.take(41.0, 1, meter.unconfirmed(1041.0))
    assert wait_s(minute, 41.0, 9) == 20


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("lost", [0, 0.3])
def test_each_token_counts_once_however_the_lead_moves(seed, lost):
    rng, meters, totals = random.Random(seed), [Meter() for _ in range(4)], [0] * 4
    minute, committed, sent = Minute(), b"", []
    for quarter in range(160):
        now, meter = quarter / 4, meters[process := quarter % 4]
        if is_stormy := now < 30:
            totals[process] += rng.choice([0, rng.randrange(1000)])
            meter.read(now, Counter(acme=totals[process]), {"acme"})
            if rng.random() < 0.2:
                minute = Minute.unpack(committed)
        sent.append((process, meter.unconfirmed(now)))
        if not is_stormy or rng.random() >= lost:
            minute.take(now, *sent[-1])
        minute.take(now, *rng.choice(sent))
        if not is_stormy or rng.random() < 0.3:
            committed = minute.pack()
        if not is_stormy or rng.random() >= lost:
            meter.note_committed(Minute.unpack(committed).numbers().get(process, 0))
    assert sum(Minute.unpack(committed).used["acme"].values()) == sum(totals)
    assert not any(meter.unconfirmed(40.0) for meter in meters)
