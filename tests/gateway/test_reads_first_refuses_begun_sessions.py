"""A session that has begun goes on at a node that has the CPU to take new jobs."""

import itertools
from collections import Counter

import pytest
from support.floods import cluster, crowd, make_jobs, why
from support.site import ACME, ZETA, bearer
from support.waiting import repeating

pytestmark = [pytest.mark.heavy]
ITEMS = {"needs": [], "for_each": {"items": list(range(256))}}
CHAT = {"model": "auto", "messages": [{"role": "user", "content": "Hello"}]}


def check(folder, readers):
    with cluster(folder, 1) as m:
        (wide,) = make_jobs(m, 1, lambda: {"input": "Go.", "steps": [ITEMS] * 4, "deadline_s": 900})
        session = bearer(ACME) | {"Keelhaul-Session": "begun"}

        async def read(call, _):
            await call("GET", f"/v1/jobs/{wide}")

        def chat(headers):
            return why(*m.call("n1", "/v1/chat/completions", CHAT, headers=headers))

        def submit(headers):
            return why(*m.call("n1", "/v1/jobs", {"input": "Hi", "steps": [{}]}, headers=headers))

        assert chat(session) == chat(session) == "ok"
        with (
            repeating(lambda: submit(session), 1, 0.3) as calls,
            repeating(lambda: submit(bearer(ZETA)), 1, 0.3) as new_jobs,
        ):
            crowd(m, "n1", readers, read, itertools.count(), 10)
    begun, new = (Counter(reply for *_, reply in each) for each in (calls, new_jobs))
    print(">>", begun, new)
    assert begun["busy"] <= new["busy"]


def test_a_crowd_of_its_tenants_readers_ends_no_session(tmp_path):
    check(tmp_path, 600)


def test_control_a_few_readers(tmp_path):
    check(tmp_path, 4)
