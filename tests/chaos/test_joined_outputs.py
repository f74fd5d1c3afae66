"""`keelhaul chaos stories` takes a joined output only if each part is where it belongs."""

import pytest
from msgspec.structs import replace

from keelhaul_chaos.stories import checks
from keelhaul_chaos.stories.record import Call, Record, Request, Submission

STEM, REST = "<R0> w11 w22", " <C1> w33 end1."
FIRST = Request(0, "a", "small", "J1", 0, [], 1, 2, 2, text=STEM + " w99", outcome="died")
SECOND = replace(FIRST, n=1, stem=STEM, text=STEM + REST, finish="stop", outcome="whole")
LATER = replace(SECOND, start=3, last_sent=4, end=4)


def record_of(output=None, first=FIRST, second=SECOND, live=True):
    step = {"status": "completed", "finish_reason": "stop", "model": "small"}
    view = {"id": "job_1", "version": 1, "status": "completed", "truncated": False}
    view |= {"metadata": {"mark": "J1"}, "steps": [step | {"output": output or second.text}]}
    submit = Call(0, "submit", "n1", "a", 0, 9, "answered", 202, job="job_1")
    submit.sent, submit.views = {"mark": "J1"}, [(9, 0)]
    record = Record("servers", 1, calls=[submit], views=[view], requests=[first, second])
    record.submissions["J1"] = Submission("J1", "a", None, {"steps": [{}], "live": live})
    return record


def broken_checks(**case):
    record = record_of(**case)
    return [name for name in ("outputs_are_replies", "stems") if checks.violations(record, name)]


def given(stem):
    return replace(SECOND, stem=stem, text=stem + REST)


def test_a_stem_and_the_whole_reply_to_it_are_an_output():
    assert not broken_checks()


@pytest.mark.parametrize(
    "case",
    [
        pytest.param({"output": STEM}, id="only the stem"),
        pytest.param({"output": REST}, id="only the rest"),
        pytest.param({"output": STEM + REST[:-1]}, id="the rest is cut"),
        pytest.param({"output": "<R0> w11" + REST}, id="a gap"),
        pytest.param({"output": STEM + " w22" + REST}, id="a repeat"),
        pytest.param({"output": FIRST.text + REST}, id="the first request added to its stem"),
        pytest.param({"second": replace(SECOND, outcome="reset")}, id="the rest broke off"),
        pytest.param(
            {"output": STEM + "<R1> end1.", "second": replace(SECOND, stem="", text="<R1> end1.")},
            id="the second request started again",
        ),
    ],
)
def test_any_other_text_is_noticed(case):
    assert broken_checks(**case) == ["outputs_are_replies"]


@pytest.mark.parametrize(
    "case",
    [
        pytest.param({"live": False}, id="the job is not live"),
        pytest.param({"second": given("<R0> w22")}, id="it has a gap"),
        pytest.param({"second": given("w11 w22")}, id="it lacks its start"),
        pytest.param({"second": given("<R0> w11 w2")}, id="it ends inside a token"),
        pytest.param({"first": replace(FIRST, model="large")}, id="another model wrote it"),
        pytest.param({"first": replace(FIRST, mark="J2")}, id="it is another job's"),
        pytest.param({"first": replace(FIRST, step=1)}, id="it is another step's"),
        pytest.param({"first": replace(FIRST, messages=[{}])}, id="it is another prompt's"),
    ],
)
def test_so_is_any_other_stem(case):
    assert broken_checks(**case) == ["stems"]


@pytest.mark.parametrize("outcome", ["filtered", "loop"])
def test_so_is_a_stem_whose_sender_saw_it_spoiled(outcome):
    assert broken_checks(first=replace(FIRST, outcome=outcome), second=LATER) == ["stems"]
    assert not broken_checks(second=LATER)


def test_two_jobs_of_one_submission_may_not_share_a_stem():
    record = record_of()
    third = replace(SECOND, n=2, text=STEM + " <C2> end2.")
    view = record.views[0] | {"id": "job_2"}
    view["steps"] = [view["steps"][0] | {"output": third.text}]
    record.requests.append(third)
    record.views.append(view)
    record.calls.append(replace(record.calls[0], n=1, job="job_2", views=[(9, 1)]))
    assert "another job holds too" in str(checks.violations(record, "outputs_are_replies"))


@pytest.mark.parametrize("options", ["{}", '{"top_k": 5}'])
def test_the_writer_of_a_stem_needs_the_steps_options_too(options):
    first, second = replace(FIRST, options=options), replace(SECOND, options='{"top_k": 5}')
    record = record_of(first=first, second=second)
    record.submissions["J1"].job["steps"] = [{"sampling": {"top_k": 5}}]
    assert bool(checks.violations(record, "options_arrive")) == (options == "{}")
