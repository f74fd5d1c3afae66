"""A router takes a session's calls for the steps of one job."""

from random import Random

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.admission.door import likeness
from keelhaul.jobs.messages import FunctionCall, Message, ToolCall
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.sessions import EarlierStep, SessionCall
from keelhaul.routing.interface import Task
from keelhaul.routing.prediction import calls_left
from keelhaul.routing.prediction.calls_left import CallsLeft
from keelhaul.routing.sessions import with_earlier_calls
from keelhaul.sim.world import WORLDS
from keelhaul_bench.routing import agents
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.summary import run_and_summarise
from keelhaul_bench.routing.trial import Pool, Trial


def request(kind, depth, follows="", tenant=None, **call):
    session = SessionCall("s", depth=depth, follows_kind=follows, **call)
    return JobRequest("", (StepRequest(kind=kind),), tenant=tenant, session=session)


def expected(learned, *place, **call):
    return sum(each.chance for each in learned.ahead(0, request(*place, **call)))


def continuing(deadline_s=60, elapsed_s=0, **call):
    session = SessionCall("s", deadline_s, elapsed_s, shares_deadline=True, has_begun=True, **call)
    return {"session": session, "deadline_s": deadline_s - elapsed_s}


def earlier(tokens=100, score=None, model="small"):
    return tuple(EarlierStep("plan", depth, tokens, ((model, score, 0),)) for depth in range(3))


def test_calls_left_are_learned_from_a_sample_of_the_calls():
    learned, rng = CallsLeft(), Random(1)
    for _ in range(4000):
        kinds = rng.choice([["plan", "solve", "check", "fix", "check"], ["plan", "answer"]])
        for depth, kind in enumerate(kinds):
            if rng.random() < 0.25:
                learned.observe(0, request(kind, depth, kinds[depth - 1], pause_s=2))
                learned.observe(0, request(kind, depth, kinds[depth - 1], overlaps=True))
                learned.note_end(0, request(kind, depth))
                learned.note_end(0, request(kind, depth, overlaps=True))
    assert expected(learned, "plan", 0) == pytest.approx(2.5, abs=0.3)
    assert expected(learned, "solve", 1) == pytest.approx(3, abs=0.3)
    assert expected(learned, "answer", 1) == expected(learned, "check", 4) == 0
    ahead = learned.ahead(0, request("solve", 1))
    assert [(each.kind, round(each.pause_s)) for each in ahead] == [
        ("check", 2),
        ("fix", 2),
        ("check", 2),
    ]
    assert expected(learned, "solve", 1, tenant="other") == expected(CallsLeft(), "solve", 1)


def test_labels_without_end_take_bounded_memory(monkeypatch):
    monkeypatch.setattr(calls_left, "MOST_PLACES", 50)
    learned = CallsLeft()
    for number in range(1000):
        learned.observe(0, request(str(number), 1, "plan"))
        learned.note_end(0, request(str(number), 1))
    assert len(learned._places) == 50
    assert (
        max(len(each.followers) for each in learned._places.values()) == calls_left.MOST_FOLLOWERS
    )


def routed(pool, **job):
    return pool.router.state.backlog.jobs[pool.submit(**job)]


def test_a_call_is_due_with_its_session_and_counts_the_work_after_it():
    pool = ScriptedPool()
    alone, call = routed(pool), routed(pool, **continuing(30, 20))
    assert (call.began_at, call.due_at) == (pool.now - 20, pool.now + 10)
    assert call.remaining_tokens > 2 * alone.remaining_tokens
    own = routed(pool, deadline_s=5, session=SessionCall("s", 30, 20))
    assert (own.due_at, len(own.step_tokens)) == (pool.now + 5, 1)


def test_time_is_kept_for_the_agents_pauses():
    pool = ScriptedPool()
    for _ in range(50):
        pool.submit(**continuing())
        pool.submit(**continuing(depth=1, follows_kind="step", pause_s=10))
        pool.run(0.5)
    assert routed(pool, **continuing(60)).due_at - pool.now == pytest.approx(50, abs=1)


def test_a_queue_of_first_calls_is_not_taken_for_short_sessions():
    pool = ScriptedPool()
    before = routed(pool, **continuing()).forecast.later
    for _ in range(100):
        pool.submit(**continuing())
    pool.now += 2
    assert routed(pool, **continuing()).forecast.later == before != ()
    pool.run(30)
    assert routed(pool, **continuing()).forecast.later == ()


def test_earlier_calls_show_how_long_a_session_is():
    pool = ScriptedPool()
    short, long = (routed(pool, **continuing(earlier=earlier(tokens))) for tokens in (10, 1000))
    assert long.step_tokens[0] > 5 * short.step_tokens[0]


@pytest.mark.parametrize(
    "step",
    [StepRequest("Do it."), StepRequest("Do it.", min_model="large"), StepRequest(needs=())],
)
def test_a_call_of_several_steps_runs_even_late_and_after_a_model_has_gone(step):
    pool = ScriptedPool()
    steps = 1 if step.needs is not None else 3
    task = pool.submit(steps, step=step, **continuing(10, 30, earlier=earlier(model="gone")))
    pool.run(10)
    assert pool.completed == [task]
    assert not pool.router.state.backlog.jobs


def test_feedback_teaches_about_the_earlier_calls():
    def confidence(blamed):
        """In the small model's plans, after sessions went wrong whenever `blamed` had planned."""
        pool = ScriptedPool()
        for number in range(120):
            model = ("small", "large")[number % 2]
            task = pool.submit(**continuing(earlier=earlier(model=model), depth=3))
            pool.run(1.5)
            pool.router.feedback(pool.now, task, model != blamed)
        task = pool.submit(step=StepRequest(kind="plan"), **continuing())
        pool.run(2)
        return task.results[0].routing[0].options[0].confidence

    assert confidence("small") < confidence("large") - 0.1


def test_feedback_takes_a_call_whose_job_used_a_tool_between_its_steps():
    call = ToolCall("a", "function", FunctionCall("look", "{}"))
    steps = StepRequest(), StepRequest(output="Seen.", tool_call_id="a"), StepRequest()
    task = Task("job", JobRequest("Go.", steps, **continuing(earlier=earlier())), 0.0)
    for calls in (call,), None, None:
        task.commit(StepResult("Text.", "small", None, 1, "stop", 1, tool_calls=calls))
    assert with_earlier_calls(task).progress.is_complete


def test_overload_refuses_new_sessions_and_no_call_of_one_that_has_begun():
    pool = ScriptedPool(models(servers=1, slots=2))
    new = {"session": SessionCall("s", 10, shares_deadline=True), "deadline_s": 10}
    for _ in range(60):
        pool.run(0.5, 20, **new)
        assert pool.submit(**continuing(10, 9.5))
    assert len(pool.refusals) > 300
    # A refusal is repeated at the door for the jobs that are like it.
    alike = [likeness(JobRequest(**fields)) for fields in (new, continuing(10))]
    assert alike[0] != alike[1]


def test_a_session_takes_no_more_than_its_tenants_share():
    pool = ScriptedPool(models(servers=1, slots=4))
    quiet = []
    for _ in range(40):
        quiet.append(pool.submit(tenant="quiet", deadline_s=10))
        pool.run(1, 40, tenant="greedy", **continuing(10, overlaps=True))
    assert all(task and pool.ended_at[task] - task.accepted_at < 10 for task in quiet[:30])
    assert pool.refusals
    assert all(refusal.over_share for _, refusal in pool.refusals)


def test_sessions_are_on_time_like_whole_jobs_and_unlike_bare_chats():
    trial = Trial(Pool(Ground(WORLDS["quillmark"]), 1 / 60), Case(measured_s=50, load=1.1))
    whole, session, bare = (
        run_and_summarise(agents.set_up(trial, agents.STYLES[style]))
        for style in ("whole", "session", "bare")
    )
    assert session.late + session.refused < whole.late + whole.refused + 0.02 < bare.late


def chat(turns, **fields):
    earlier = (Message("user", "Go on."), Message("assistant", "Done.")) * turns
    return {"text": "", "messages": (*earlier, Message("user", "Go on.")), **fields}


def test_the_calls_of_a_conversation_with_no_headers_are_hurried():
    pool = ScriptedPool()
    for _ in range(10):
        for turns in range(3):
            pool.submit(**chat(turns, tenant="agent"))
        pool.submit(**chat(0, tenant="single"))
        pool.submit(**chat(2, tenant="examples"))
        pool.run(2)
    assert all(routed(pool, **chat(turns, tenant="agent")).deadline_s < 15 for turns in range(4))
    unhurried = [
        chat(0, tenant="single"),
        chat(2, tenant="examples"),
        chat(1, tenant="agent", deadline_s=60),
        chat(1, tenant="agent", prefer="quality"),
        {"tenant": "agent"},
    ]
    assert [routed(pool, **job).deadline_s for job in unhurried] == [60] * 5
