"""What models add to one job must stay within its size limit.

docs/api.md limits a job's outputs to "40 MiB of JSON. Past that the job fails as `rejected`." A job
is stored, handed out and read as one piece, so nothing else bounds what it costs each node.
"""

import random
import urllib.request

from support.machines import machines_in
from support.scripted_server import DONE, delta, finish, streamed
from support.waiting import within

TOOLS = [{"type": "function", "function": {"name": "record", "parameters": {"type": "object"}}}]
CALL = {"index": 0, "type": "function", "function": {"name": "record", "arguments": "{}"}}
# About 30,000 tokens for each of 1,024 items.
TEXT = " ".join(random.Random(1).choices([f"w{number}" for number in range(1000)], k=28_000))


def run(folder, field):
    call = streamed(delta(**{field: TEXT}), delta(tool_calls=[CALL]), finish("tool_calls"), DONE)
    fields = {"slots": 4, "context_tokens": 100_000, "side_requests": False}
    with machines_in(folder, 3, pool={"only": ([lambda _: call], fields)}) as machines:
        step = {"needs": [], "for_each": {"items": list(range(256))}, "prompt": "Grade {{item}}."}
        step |= {"tools": TOOLS, "max_tokens": 40_000}
        job_id = machines.submit("n1", input="Essays.", steps=[step] * 4, deadline_s=600)

        def its_end():
            jobs = machines.call("n1", "/v1/jobs")[1].get("jobs") or [{"status": ""}]
            return jobs[0]["status"] in ("completed", "failed") and jobs[0]["status"]

        assert (status := within(100, its_end))
        with urllib.request.urlopen(f"{machines.url('n1')}/v1/jobs/{job_id}") as reply:
            size = sum(map(len, iter(lambda: reply.read(1 << 20), b"")))
        assert size < 64 << 20, (
            f"The limit is 40 MiB, but the job is {status} with {size >> 20} MiB."
        )


def test_reasoning_beside_tool_calls_counts_toward_the_limit(tmp_path):
    run(tmp_path, "reasoning_content")


def test_control_the_same_text_as_output(tmp_path):
    run(tmp_path, "content")
