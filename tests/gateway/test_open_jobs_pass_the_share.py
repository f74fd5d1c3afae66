"""Of a partition's 1.25 GiB for unfinished jobs, "one tenant can use up to 80%".

Each case needs about 2 GB of disk and a few of memory.
"""

import base64
import os
import shutil
import time
from itertools import takewhile

import pytest
from support.job_calls import accept, send
from support.machines import machines_in

pytestmark = [pytest.mark.heavy]

LIMIT = 1280 << 20
# No compression can make a piece smaller than this.
PIECE = 750_000


def pieces(count):
    return [{"output": base64.b64encode(os.urandom(PIECE)).decode()} for _ in range(count)]


def is_taken(request):
    """False only after ten refusals for memory, since those for CPU or a slow log pass."""
    refusals = 0
    for _ in range(90):
        status, reply = request()
        if status in (200, 202):
            return True
        refusals += "Too much text" in reply.get("detail", "")
        if refusals == 10:
            return False
        time.sleep(1)
    raise AssertionError(reply)


def check(folder, *, appends):
    def new_job(tenant, steps):
        key = os.urandom(8).hex()
        return is_taken(lambda: send(m, steps, key=key, open=True, tenant=tenant))

    def append(job_id, after):
        more = {"after": after, "steps": pieces(4)}
        return is_taken(lambda: m.call("n1", f"/v1/jobs/{job_id}/steps", more))

    try:
        with machines_in(folder, 1) as m:
            ids = [accept(m, [{"output": "Hi."}], open=True, tenant="a")["id"] for _ in range(410)]
            if appends:
                grown = list(takewhile(lambda each: append(each, 1), ids))
                grown += list(takewhile(lambda each: append(each, 5), grown[::-1]))
            else:
                grown = list(takewhile(lambda _: new_job("a", pieces(4)), ids))
            # A client's text is stored twice: as its step, and as that step's output.
            held = 2 * 4 * PIECE * len(grown)
            others = len(list(takewhile(lambda _: new_job("b", pieces(1)), range(40))))
    finally:
        shutil.rmtree(folder / "data-n1")
    assert held <= 0.8 * LIMIT, (
        f"one tenant holds {held / LIMIT:.0%}; another then got {others} of 40 open jobs in"
    )
    assert others == 40


def test_a_tenants_open_jobs_cannot_grow_past_its_share(tmp_path):
    check(tmp_path, appends=True)


def test_control_the_same_text_as_new_jobs(tmp_path):
    check(tmp_path, appends=False)
