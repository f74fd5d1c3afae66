"""Sound parallel steps run side by side on an idle pool (P6, P20)."""

import re
import time

import pytest
from support.job_calls import accept, ended
from support.machines import Machines
from support.scripted_server import answering

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
PIPELINES = [
    *[{"name": f"d{n}", "instruction": "Draft.", "needs": []} for n in range(15)],
    *[{"instruction": "Think 4 s.", "needs": [f"d{n}"]} for n in range(15)],
    {"instruction": "Sum up."},
]
ITEMS = [{"instruction": "Think 11 s.", "for_each": {"items": list(range(8))}}]


def answer(body):
    """As a model that reads a long prompt, or whose reasoning is not streamed."""
    yield float(max(re.findall(r"Think (\d+) s", str(body["messages"][-1]))[-1:] or [0])) * (
        "Sum up" not in str(body["messages"])
    )
    yield from answering("OK")


def check(folder, steps, *, servers=8):
    with Machines(folder, answer=answer, pool={"only": (servers, {"slots": 16})}) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        time.sleep(1)
        job = ended(m, accept(m, steps, timeout_s=20)["id"], wait_s=35)
        print("RESULT", folder.name, job["status"], job["duration_s"])
        assert job["status"] == "completed", job["error"]


both = pytest.mark.parametrize("steps", [PIPELINES, ITEMS], ids=["pipelines", "items"])


@both
def test_a_sound_wide_job_ends_in_time(tmp_path, steps):
    check(tmp_path, steps)


@both
def test_control_half_as_many_servers(tmp_path, steps):
    check(tmp_path, steps, servers=4)
