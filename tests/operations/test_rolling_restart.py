"""A rolling restart of nodes and runners under load, as runbook 02 describes it.

It drops no request, breaks no chat, redoes no step and raises no false page. Clients call the
shipped nginx file, and repeat nothing themselves.
"""

import itertools
import json
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import openai
import pytest
from support.machines import job, machines_in
from support.model_servers import Gauge, chats, said, taking
from support.scripted_server import answering
from support.waiting import within

from keelhaul.config.schema import Cluster, Key, Tenant, Workflow
from keelhaul.jobs.bodies import ForEachBody, StepBody

pytestmark = [pytest.mark.heavy, pytest.mark.timeout(600)]

# The workflow's chats outlast the drain, though each of their steps fits in it.
STEP_S, DRAIN_S, SLOTS = 2.0, 7, 32
REVIEW = (
    *(StepBody(f"Step {number}.") for number in range(4)),
    StepBody("Step 4.", for_each=ForEachBody(items=("Item 0.", "Item 1."))),
    StepBody("Step 5."),
)
SETTINGS = {
    "workflows": (Workflow("review", REVIEW),),
    "keys": (Key("roomy", "roomy"), Key("tight", "tight"), Key("operator")),
    "tenants": (Tenant("roomy", tokens_per_minute=10**9), Tenant("tight", tokens_per_minute=300)),
}
ANSWER = "The answer is 4."


def answer(body):
    if body["max_tokens"] == 1:
        # A decoy has another number.
        return answering("No" if "The answer is 7." in said(body) else "Yes")
    return taking(STEP_S, ANSWER)


class Clients:
    """Each call takes a text that no other has, and returns how many steps it has had run."""

    def __init__(self, m):
        self.m = m
        self.refused_for_quota = 0

    def job(self, door, text, tenant="roomy"):
        key = {"Authorization": f"Bearer {tenant}"}
        status, reply = self.m.call(door, "/v1/jobs", job(text, steps=2), headers=key)
        if tenant == "tight" and (status, reply.get("code")) == (429, "quota_exceeded"):
            self.refused_for_quota += 1
            return 0
        assert status == 202, (status, reply)
        path = f"/v1/jobs/{reply['id']}?wait=60"
        status, reply = self.m.call(door, path, headers=key, timeout_s=75)
        assert (status, reply.get("status")) == (200, "completed"), (status, reply)
        return 2

    def job_under_a_tight_quota(self, door, text):
        return self.job(door, text, "tight")

    def chat(self, door, text, model="auto", stream=False):
        url, messages = f"{self.m.url(door)}/v1", [{"role": "user", "content": text}]
        with openai.OpenAI(base_url=url, api_key="roomy", max_retries=0, timeout=90) as client:
            made = client.chat.completions.create(model=model, messages=messages, stream=stream)
            if stream:
                choices = [choice for chunk in made for choice in chunk.choices]
                got = "".join(choice.delta.content or "" for choice in choices)
            else:
                choices, got = made.choices, made.choices[0].message.content
        assert choices[-1].finish_reason == "stop" and got.count(ANSWER) == 1, got
        return 1 if model == "auto" else 7

    def live_chat(self, door, text):
        return self.chat(door, text, stream=True)

    def workflow(self, door, text):
        return self.chat(door, text, "review")

    def streamed_workflow(self, door, text):
        return self.chat(door, text, "review", stream=True)


@contextmanager
def load(clients, doors):
    """Yields each call's future by its text. `doors` may grow meanwhile."""
    kinds = [clients.job, clients.chat, clients.live_chat, clients.job_under_a_tight_quota]
    kinds = [*kinds, clients.workflow, *kinds, clients.streamed_workflow]
    calls, stop = {}, threading.Event()

    def pace():
        for number in itertools.count():
            if stop.wait(0.2):
                return
            text, door = f"Call {number}.", doors[number // len(kinds) % len(doors)]
            calls[text] = threads.submit(kinds[number % len(kinds)], door, text)

    with ThreadPoolExecutor(200) as threads:
        pacing = threads.submit(pace)
        try:
            yield calls
        finally:
            stop.set()
            pacing.result()


class Pager:
    """Asks every machine for its pages, as a monitoring system would."""

    def __init__(self, m):
        self.m, self.false_pages = m, set()
        # While one of three nodes is away, the page for a bare majority is true.
        self.lacks_a_node = False

    def pages(self):
        found = set()
        for machine in [*self.m.founders, *self.m.runners]:
            status, reply = self.m.call(machine, "/v1/status")
            # One that is not ready is expected to say so.
            if status == 200 and reply["ready"]:
                found |= {
                    (each["kind"], f"{machine}: {each['message']}")
                    for each in reply["alerts"]
                    if each["severity"] == "page"
                }
        return found

    @contextmanager
    def watching(self):
        def watch():
            while not stop.wait(0.5):
                lacked_a_node, pages = self.lacks_a_node, self.pages()
                true = "bare_majority" if lacked_a_node or self.lacks_a_node else None
                self.false_pages |= {message for kind, message in pages if kind != true}

        stop = threading.Event()
        with ThreadPoolExecutor(1) as thread:
            watched = thread.submit(watch)
            try:
                yield
            finally:
                stop.set()
                watched.result()


def restart(m, pager, machine):
    pager.lacks_a_node = machine in m.founders
    assert m.stop(machine) == [0]
    assert "did not stop in time" not in m.log(machine)
    (m.start if machine in m.founders else m.start_runner)(machine)
    m.wait_ready(machine)
    assert within(10, lambda: all(kind != "bare_majority" for kind, _ in pager.pages()))
    pager.lacks_a_node = False
    time.sleep(3)


@pytest.mark.parametrize(("workers", "partitions"), [(1, 1), (2, 2)])
def test_a_rolling_restart_under_load_costs_nothing(tmp_path, workers, partitions):
    gauge, fields = Gauge(answer), {"quality": "judge", "side_requests": False, "slots": SLOTS}
    pool = {"small": ([gauge], fields), "large": ([answer], fields)}
    cluster = Cluster(workers=workers, partitions=partitions, drain_s=DRAIN_S, secret="s" * 32)
    with machines_in(tmp_path, 3, pool=pool, cluster=cluster, **SETTINGS) as m:
        m.token, clients, pager, doors = "operator", Clients(m), Pager(m), ["proxy"]
        m.start_nginx("proxy", m.founders)
        with pager.watching(), load(clients, doors) as calls:
            time.sleep(8)
            # Until there are runners, the nodes run the steps.
            for node in m.founders:
                restart(m, pager, node)
            for runner in "r1", "r2":
                m.start_runner(runner)
                m.wait_ready(runner)
                m.runners.append(runner)
            m.start_nginx("second-proxy", [*m.runners, "n1"])
            doors.append("second-proxy")
            time.sleep(8)
            for machine in [*m.founders, *m.runners]:
                restart(m, pager, machine)
        bodies = [each.body for server in m.servers.values() for each in chats(server)]

    broken = {text: repr(error) for text, call in calls.items() if (error := call.exception())}
    assert not broken, f"{len(broken)} of {len(calls)} calls broke: {broken}"
    steps = [body for body in bodies if body["max_tokens"] > 1]
    ran = Counter(re.search(r"Call \d+\.", json.dumps(body))[0] for body in steps)
    owed = +Counter({text: call.result() for text, call in calls.items()})
    assert ran == owed, f"Steps that were redone: {ran - owed}. That never ran: {owed - ran}."
    assert not pager.false_pages
    assert gauge.most <= SLOTS
    # The judge and the quota took part.
    assert len(bodies) - len(steps) > 30 and clients.refused_for_quota > 10
    print(f"{len(calls)} calls, {len(steps)} steps and {len(bodies) - len(steps)} grades")
