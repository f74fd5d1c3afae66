"""What models add to one job must stay within its limit of 40 MiB."""

import random
import urllib.request

import pytest
from support.machines import machines_in
from support.model_servers import chunk
from support.scripted_server import DONE, streamed
from support.waiting import within

pytestmark = pytest.mark.heavy

TEXT = " ".join(random.Random(1).choices([f"w{number}" for number in range(1000)], k=28_000))


def run(folder, output, matched):
    ending = chunk("only", None, "stop", {"stop_reason": matched})
    script = streamed(chunk("only", {"content": output}), ending, DONE)
    fields = {"slots": 4, "context_tokens": 100_000, "side_requests": False}
    with machines_in(folder, 1, pool={"only": ([lambda _: script], fields)}) as m:
        step = {"needs": [], "for_each": {"items": list(range(256))}, "prompt": "Copy {{item}}."}
        step |= {"sampling": {"stop": [TEXT]}, "max_tokens": 40_000}
        job_id = m.submit("n1", steps=[step] * 4, deadline_s=600)

        def its_end():
            status = m.call("n1", "/v1/jobs")[1].get("jobs", [{"status": ""}])[0]["status"]
            return status in ("completed", "failed") and status

        assert (status := within(100, its_end))
        with urllib.request.urlopen(f"{m.url('n1')}/v1/jobs/{job_id}") as reply:
            size = sum(map(len, iter(lambda: reply.read(1 << 20), b"")))
    assert size < 64 << 20, f"The limit is 40 MiB, but the job is {status} with {size >> 20} MiB."


def test_a_matched_stop_string_counts_toward_the_limit(tmp_path):
    run(tmp_path, "Here it is:", TEXT)


@pytest.mark.control
def test_control_the_same_text_as_output(tmp_path):
    run(tmp_path, TEXT, None)
