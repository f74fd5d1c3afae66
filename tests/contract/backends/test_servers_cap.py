"""An output "cut by anything but the step's own `max_tokens` or `stop`" is no answer."""

from support.job_calls import one_job
from support.scripted_server import DONE, delta, finish, streamed, usage


def check(folder, *, has_usage):
    """The first reply stops at the server's own 1,024 tokens. The step allows 1,500."""
    tokens = [delta(f" {number}") for number in range(1200)]
    capped = [streamed(*tokens[:1024], finish("length"), *[usage(1024, 9)] * has_usage, DONE)]
    whole = streamed(*tokens, finish(), *[usage(1200, 9)] * has_usage, DONE)
    job = one_job(folder, lambda _: capped.pop() if capped else whole, {"max_tokens": 1500})
    words = len((job["output"] or "").split())
    assert words != 1024, f"the capped output was committed, with truncated={job['truncated']}"


def test_a_servers_own_cap_is_no_answer_without_usage(tmp_path):
    check(tmp_path, has_usage=False)


def test_control_with_usage(tmp_path):
    check(tmp_path, has_usage=True)
