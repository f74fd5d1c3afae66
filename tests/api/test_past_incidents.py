"""Late and wrong jobs can be listed, and a report can cover a past period."""

import json
import time

import pytest
from support.releases import release
from support.site import ACME, OPERATOR, ZETA, Site, bearer
from support.waiting import within

from keelhaul.client import Client
from keelhaul.config.schema import Cluster

PRIORITIES = "normal", "background"


def run(site, key=ACME, *, late=False, correct=None, **fields):
    text, deadline_s = ("Think 0.3 s.", 0.1) if late else ("Why?", 600)
    job = site.finish(text, key, wait_s=60, deadline_s=deadline_s, **fields)
    assert job["status"] == "completed"
    if correct is not None:
        path = f"/v1/jobs/{job['id']}/feedback"
        assert site.call("n1", path, {"correct": correct}, headers=bearer(key))[0] < 300
    return job["id"]


def listed(site, key=ACME, **filters):
    """Oldest first, from pages of two."""
    found, cursor = [], None
    with Client(site.url("n1"), key=key.token) as client:
        while True:
            page = client.jobs(limit=2, cursor=cursor, **filters)
            found += [job.id for job in page.jobs]
            if (cursor := page.next_cursor) is None:
                return found[::-1]


def test_late_and_wrong_jobs_are_listed_from_memory_and_from_the_archive(tmp_path):
    with Site(tmp_path, cluster=Cluster("s" * 16, workers=1, partitions=2)) as site:
        site.form(["n1"])
        late = run(site, late=True, priority="background")
        both = run(site, late=True, correct=False, tags=["t"])
        wrong = [run(site, correct=False, workflow=name) for name in "abab"]
        right, plain = run(site, correct=True, tags=["t"]), run(site, priority="background")
        others = run(site, ZETA, late=True, correct=False)
        assert site.call("n1", f"/v1/jobs/{wrong.pop()}", method="DELETE")[0] == 204

        def check():
            assert listed(site, late=True) == [late, both]
            assert listed(site, late=False) == [*wrong, right, plain]
            assert listed(site, correct=False) == [both, *wrong]
            assert listed(site, correct=True) == [right]
            assert listed(site, correct=False, late=True) == [both]
            assert listed(site, correct=False, tag="t") == [both]
            assert listed(site, correct=False, workflow="a") == wrong[::2]
            assert listed(site, correct=False, status="failed") == []
            assert listed(site, ZETA, correct=False) == listed(site, ZETA, late=True) == [others]
            assert listed(site, OPERATOR, correct=False) == [both, *wrong, others]
            assert listed(site) == [late, both, *wrong, right, plain]

        check()
        site.stop("n1")
        site.start("n1")
        site.wait_ready("n1")
        check()
        printed = site.run(
            "jobs", "--wrong", "--json", "--url", site.url("n1"), "--key", ZETA.token
        )
        assert [job["id"] for job in json.loads(printed.stdout)["jobs"]] == [others]

        def ended(**period):
            with Client(site.url("n1"), key=ZETA.token) as client:
                return sum(row.ended for row in client.report(**period).rows)

        now = time.time()
        assert ended(created_before=now + 20) == ended(created_since=now - 3000) == 1
        assert ended(created_before=now - 3000) == ended(created_since=now + 20) == 0
        assert ended(created_since=now + 20, created_before=now - 20) == 0


@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize("version", ["0.5.0", "0.7.0"])
def test_the_jobs_of_an_earlier_release_are_found_too(tmp_path, version):
    with Site(tmp_path) as site:
        site.nodes = ["n1"]
        site.start("n1", file=site.write("n1"), command=release(version))
        site.wait_ready("n1")
        old = [run(site, late=True, correct=False, priority=each) for each in PRIORITIES]
        run(site, priority="background")
        site.stop("n1")
        site.start("n1")
        site.wait_ready("n1")
        both = [*old, run(site, late=True, correct=False)]
        assert within(10, lambda: listed(site, late=True) == listed(site, correct=False) == both)
