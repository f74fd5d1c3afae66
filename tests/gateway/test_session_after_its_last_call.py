"""A session is over "after 256 calls. A call with its id then begins a new one" (P41)."""

from support.job_calls import accept
from support.machines import Machines


def check(folder, *, next_id="s"):
    def call(session, deadline_s):
        headers = {"Keelhaul-Session": session, "Keelhaul-Deadline": str(deadline_s)}
        return accept(m, [{"instruction": "Answer."}], headers=headers)["deadline_s"]

    with Machines(folder) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        for _ in range(256):
            call("s", 30)
        assert (left_s := call(next_id, 600)) == 600, f"a new session of 600 s was given {left_s} s"


def test_the_call_after_the_last_begins_a_new_session(tmp_path):
    check(tmp_path)


def test_control_another_id(tmp_path):
    check(tmp_path, next_id="t")
