"""An output "cut by anything but the step's own `max_tokens` or `stop`" is no answer."""

import pytest
from support.job_calls import one_job
from support.scripted_server import DONE, answering, delta, finish, streamed

WHOLE = "The proof begins by assuming the opposite."


def check(folder, reason):
    scripts = [streamed(delta("The proof begins by"), finish(reason), DONE)]
    job = one_job(folder, lambda _: scripts.pop() if scripts else answering(WHOLE), {})
    assert job["output"] == WHOLE, f"expected a retry; got truncated={job['truncated']}"


@pytest.mark.parametrize("reason", ["OTHER", "LANGUAGE", "unknown", "terminated"])
def test_a_cut_with_an_unlisted_name_is_no_answer(tmp_path, reason):
    check(tmp_path, reason)


def test_control_a_listed_name(tmp_path):
    check(tmp_path, "abort")
