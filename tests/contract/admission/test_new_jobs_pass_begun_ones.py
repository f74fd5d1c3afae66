"""docs/agent-jobs.md: "Jobs that have begun go before new ones"."""

import time
from collections import Counter

import pytest
from support.floods import cluster, make_jobs
from support.site import ACME, bearer

pytestmark = [pytest.mark.heavy]

OPEN = {"input": "Go.", "steps": [{"output": "Begun."}], "open": True}
LARGE = {"input": "word " * 1_400_000, "steps": [{"prompt": "Take 200 s."}], "deadline_s": 900}
LAST_STEP = {"after": 1, "steps": [{}], "close": True}


def check(folder, large_jobs):
    appends, new_jobs, acme = Counter(), Counter(), bearer(ACME)
    with cluster(folder, 1) as m:
        ids = make_jobs(m, 2200, lambda: OPEN, wait=False, callers=20)
        make_jobs(m, large_jobs, lambda: LARGE, wait=False, callers=1)
        for job_id in ids[-5:]:
            time.sleep(0.5)
            appends[m.call("n1", f"/v1/jobs/{job_id}/steps", LAST_STEP, headers=acme)[0]] += 1
            new_jobs[m.call("n1", "/v1/jobs", LARGE, headers=acme)[0]] += 1
    assert appends[200] >= new_jobs[202], (
        f"appends of 40 bytes that close begun jobs got {dict(appends)}, "
        f"and after each the same tenant's new jobs of 7 MB got {dict(new_jobs)}"
    )


def test_an_append_is_not_refused_for_memory_that_a_new_job_gets(tmp_path):
    check(tmp_path, 140)


def test_control_with_64_percent_of_the_memory_in_use(tmp_path):
    check(tmp_path, 122)
