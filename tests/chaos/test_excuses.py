"""The stories' checks excuse a refusal, a wait or an uneven trial only for a documented cause."""

import pytest

from keelhaul_chaos.stories import checks
from keelhaul_chaos.stories.record import Call, Life, Record, Request, Setting, Submission

QUEUE = {"detail": "The job would queue for about 1 s."}


def request(mark, start, end, server="a", model="large"):
    return Request(0, server, model, mark, 0, [], start, end, end)


def pool(running, drained):
    """Of a model's two servers of 32 slots, one runs so many requests at all times."""
    requests = [request("other", 0, 0.1, "b")]
    requests += [request("other", at, at + 1) for at in range(100) for _ in range(running)]
    settings = [Setting("unused", ["b"] * drained, 0)]
    return Record("reloads", 1, requests=requests, settings=settings, lives=[Life("n1", 0, 0)])


def add_job(record, start, end, session=None, trial=None):
    mark = f"J{len(record.submissions)}"
    view = {
        "id": mark, "version": 1, "status": "in_progress", "steps": [], "metadata": {"mark": mark},
        "priority": "normal", "tenant": "acme", "session": session, "trial": trial,
    }  # fmt: skip
    record.submissions[mark] = Submission(mark, "acme", None, {"steps": []})
    for op, at in ("submit", start), ("read", end):
        seen = {"job": mark, "sent": {"mark": mark}, "views": [(at, len(record.views))]}
        record.calls.append(Call(0, op, "n1", "acme", at, at, "answered", 200, **seen))
    record.views.append(view)
    return mark


@pytest.mark.parametrize(("status", "code"), [(503, "busy"), (422, "invalid")])
def test_a_busy_reply_to_a_call_without_a_job_needs_a_cause_too(status, code):
    """A node that wakes from a pause sheds keyless requests as `busy`, malformed ones too."""
    reply = {"detail": "Requests arrive faster than this node can serve them."}
    call = Call(0, "wrong", "n1", "acme", 1.0, 9.0, "answered", status, code, reply=reply)
    found = checks.violations(Record("outages", 1, calls=[call]), "busy_has_cause")
    assert bool(found) == (code == "busy")


@pytest.mark.parametrize(
    ("job", "running", "drained", "is_excused"),
    [
        ({"timeout_s": 3}, 24, True, True),
        ({"deadline_s": 30}, 24, True, True),
        ({"timeout_s": 3}, 23, True, False),
        ({"timeout_s": 3}, 32, False, False),
        ({"deadline_s": 31}, 32, True, False),
        ({}, 32, True, False),
        ({"timeout_s": 3, "priority": "background"}, 32, True, False),
    ],
)
def test_only_a_hurried_job_may_be_refused_for_a_full_model(job, running, drained, is_excused):
    record = pool(running, drained)
    record.submissions["J0"] = Submission("J0", "acme", None, job)
    refusal = {"status": 503, "code": "busy", "sent": {"mark": "J0"}, "reply": QUEUE}
    record.calls.append(Call(0, "submit", "n1", "acme", 50, 50.1, "answered", **refusal))
    assert (not checks.violations(record, "busy_has_cause")) == is_excused


@pytest.mark.parametrize("in_doubt", [True, False])
@pytest.mark.parametrize("priority", ["background", "normal"])
@pytest.mark.parametrize("crowded", [[50.0], []])
def test_a_call_in_doubt_may_get_504_in_place_of_busy(in_doubt, priority, crowded):
    record = Record("reloads", 1, lives=[Life("n1", 0, 0)], crowded=crowded)
    record.submissions["J0"] = Submission("J0", "acme", None, {"priority": priority})
    reply = {"status": 504, "code": "outcome_unknown", "sent": {"mark": "J0", "in_doubt": in_doubt}}
    reply["reply"] = {"detail": "This request may or may not have been saved."}
    record.calls.append(Call(0, "submit", "n1", "acme", 50, 50.5, "answered", **reply))
    is_excused = in_doubt and priority == "background" and bool(crowded)
    assert (not checks.violations(record, "majority_serves")) == is_excused


@pytest.mark.parametrize(
    ("wait_s", "model", "running", "is_excused"),
    [
        (29, "large", 24, True),
        (31, "large", 32, False),
        (13, "large", 23, False),
        (13, "small", 32, False),
    ],
)
def test_a_step_may_wait_only_for_a_model_that_is_full(wait_s, model, running, is_excused):
    record, sent_at = pool(running, drained=True), 20 + wait_s
    mark = add_job(record, 20, sent_at)
    record.requests.append(request(mark, sent_at, sent_at + 0.1, f"of {model}", model))
    record.settings[0].value.append("of large")
    assert (not checks.violations(record, "jobs_advance")) == is_excused


@pytest.mark.parametrize(
    ("priority", "chars", "outcome", "running", "is_excused"),
    [
        ("background", 2000, "closed", 24, True),
        ("background", 1999, "closed", 32, False),
        ("background", 2000, "whole", 32, False),
        ("background", 2000, "closed", 23, False),
        ("normal", 2000, "closed", 32, False),
    ],
)
def test_a_background_step_may_wait_for_the_full_model_whose_text_it_kept(
    priority, chars, outcome, running, is_excused
):
    record = pool(running, drained=True)
    mark = add_job(record, 10, 33)
    record.submissions[mark].job["priority"] = priority
    stopped = request(mark, 10, 20, "b")
    stopped.text, stopped.outcome = "x" * chars, outcome
    record.requests += [stopped, request(mark, 33, 33.1, "of small", "small")]
    assert (not checks.violations(record, "jobs_advance")) == is_excused


def test_a_background_step_with_a_format_keeps_no_text_to_wait_with():
    record = pool(32, drained=True)
    mark = add_job(record, 10, 33)
    record.submissions[mark].job["priority"] = "background"
    stopped = request(mark, 10, 20, "b")
    stopped.text, stopped.outcome = "x" * 2000, "closed"
    stopped.options = '{"response_format": {"type": "json_object"}}'
    record.requests += [stopped, request(mark, 33, 33.1, "of small", "small")]
    assert checks.violations(record, "jobs_advance")


def test_two_models_that_are_each_full_for_a_short_time_excuse_no_wait():
    record = pool(0, drained=True)
    mark = add_job(record, 10, 33)
    record.submissions[mark].job["priority"] = "background"
    stopped = request(mark, 10, 20, "b")
    stopped.text, stopped.outcome = "x" * 2000, "closed"
    record.requests += [stopped, request(mark, 33, 33.1, "of small", "small")]
    for at in range(20, 33):
        server, model = ("a", "large") if at % 2 else ("of small", "small")
        record.requests += [request("other", at, at + 0.5, server, model) for _ in range(200)]
    assert checks.violations(record, "jobs_advance")


def test_a_model_is_not_full_while_one_of_its_servers_is_never_sent_anything():
    record = pool(32, drained=False)
    del record.requests[0]
    record.requests.append(request(add_job(record, 20, 40), 40, 40.1))
    assert checks.violations(record, "jobs_advance")


@pytest.mark.parametrize(
    ("sessions", "trials", "is_fair"),
    [
        (["one"] * 200, ["fixed"] * 200, True),
        (["one"] * 200, ["fixed"] * 199 + [None], False),
        ([f"s{n}" for n in range(200)], ["fixed"] * 200, False),
        ([None] * 200, ["fixed"] * 200, False),
    ],
)
def test_a_session_is_one_draw_for_a_trial(sessions, trials, is_fair):
    record = Record("reloads", 1)
    for number in range(500):
        add_job(record, 1, 2, trial=None if number % 5 else "fixed")
    for session, trial in zip(sessions, trials, strict=True):
        add_job(record, 1, 2, session, trial)
    assert (not checks.violations(record, "trials")) == is_fair
