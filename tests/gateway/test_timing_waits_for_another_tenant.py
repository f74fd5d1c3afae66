"""A tenant that is held back for its reads holds up no other tenant's."""

import itertools
from collections import Counter

import pytest
from support.floods import cluster, crowd, make_jobs, why
from support.site import ZETA, bearer
from support.waiting import repeating

pytestmark = [pytest.mark.heavy]
ITEMS = {"needs": [], "for_each": {"items": list(range(256))}}


def check(folder, suffix):
    """Acme's 600 callers read a wide job, one time in ten with the suffix."""
    with cluster(folder, 1) as m:
        (wide,) = make_jobs(m, 1, lambda: {"input": "Go.", "steps": [ITEMS] * 8, "deadline_s": 900})
        small = m.submit("n1", tenant="zeta")
        m.call("n1", f"/v1/jobs/{small}?wait=10")

        async def read(call, number):
            await call("GET", f"/v1/jobs/{wide}{'' if number % 10 else suffix}")

        def timing():
            return why(*m.call("n1", f"/v1/jobs/{small}/timing", headers=bearer(ZETA)))

        with repeating(timing, 4, 0.2) as calls:
            flood = crowd(m, "n1", 600, read, itertools.count(), 14)
    replies, slowest_s = Counter(r for *_, r in calls), max(b - a for a, b, _ in calls)
    print(">>", suffix, replies, f"{slowest_s:.1f} s", flood)
    assert set(replies) == {"ok"}


def test_a_crowd_that_also_reads_timing(tmp_path):
    check(tmp_path, "/timing")


def test_control_a_crowd_that_reads_only_the_job(tmp_path):
    check(tmp_path, "")
