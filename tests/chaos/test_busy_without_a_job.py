"""A node that wakes from a pause sheds keyless requests as `busy`, malformed ones too."""

from keelhaul_chaos.stories import checks
from keelhaul_chaos.stories.record import Call, Record


def flags(status, code):
    reply = {"detail": "Requests arrive faster than this node can serve them."}
    call = Call(0, "wrong", "n1", "acme", 1.0, 9.0, "answered", status, code, reply=reply)
    return checks.violations(Record("outages", 1, calls=[call]), only="busy_has_cause")


def test_a_busy_reply_to_a_call_without_a_job_needs_a_cause_too():
    assert list(flags(503, "busy")) == ["busy_has_cause"]


def test_control_its_usual_refusal():
    assert flags(422, "invalid") == {}
