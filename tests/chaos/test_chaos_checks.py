"""A sound record passes every check, and each check fails on a record that breaks its promise."""

import pytest
from msgspec.structs import replace

from keelhaul_chaos import report
from keelhaul_chaos.checks import PROMISES, balance, check, targets
from keelhaul_chaos.checks.history import History
from keelhaul_chaos.record import (
    FORMAT,
    UNANSWERED,
    UNSENT,
    Attempt,
    Call,
    ClusterSample,
    Fault,
    FeedPage,
    Footprint,
    Grade,
    Listed,
    Listing,
    Offer,
    PoolSample,
    Probe,
    Run,
    Server,
    View,
    Writer,
)

NODES = ["a", "b", "c"]


def view(*outputs, status=None, error=None, **changes):
    status = status or (
        "failed" if error else ["accepted", "in_progress", "completed"][len(outputs)]
    )
    version = 1 + len(outputs) + bool(error)
    shown = View(
        id="job_1",
        tenant="acme",
        status=status,
        version=version,
        outputs=list(outputs),
        step_checksums=[0] * len(outputs),
        in_order=True,
        output=outputs[-1] if status == "completed" else None,
        error_code=error,
        has_reason=bool(error),
        checksum=version,
        created_at=100,
    )
    return replace(shown, **changes)


def call(operation, sent, shown=None, *, status=200, node="a", took=0.01, job="j", **more):
    return Call(job, operation, node, sent, sent + took, status, view=shown, **more)


def page(sent, *jobs, tenant="acme", status=200, **more):
    """Each job is a status of job_1, or the creation time of a job from outside the record."""
    listed = [
        Listed("job_1", job, "acme", 100)
        if isinstance(job, str)
        else Listed(f"job_at_{job}", "completed", "acme", job)
        for job in jobs
    ]
    return Listing(tenant, "c", sent, sent + 0.01, status, listed, **more)


def sound():
    """A job of two steps, whose first step was tried twice. Keyed, so that cases can edit it."""
    return {
        "run": Run(FORMAT, NODES, retention_s=1000, start=0, load_s=200),
        "offer": Offer("j", "poll", "acme", 100, steps=2, deadline_s=30, timeout_s=900),
        "submit": call("submit", 100, view(), status=202),
        "loser": Attempt("j", "s2", 100.1, 101.2, [], "x'"),
        "first": Attempt("j", "s1", 100.1, 101, [], "x"),
        "poll": call("read", 101.5, view("x")),
        "second": Attempt("j", "s1", 101.1, 103, ["x"], "y"),
        "end": call("read", 104, view("x", "y"), node="b"),
        "audit": call("audit", 300, view("x", "y")),
        "grade": Grade("j", right=True),
        "sample": PoolSample("a", 102, 102.1, 200, busy={"s1": (1, 80)}),
        **{f"final {n}": PoolSample(n, 310, 310.1, 200, final=True) for n in NODES},
        **{f"ready {n}": Probe(n, 161, 161.1, 200) for n in NODES},
    }


def other_job(*calls, timeout_s=900):
    """A second job, with whatever else is given."""
    return [Offer("k", "wait", "acme", 100, 2, 30, timeout_s), *calls]


def failing_job(error, at, *more, timeout_s=900):
    ended = view(error=error, id="job_2")
    return other_job(
        call("submit", 100, view(id="job_2"), job="k", status=202),
        call("read", at, ended, job="k"),
        call("audit", 300, ended, job="k"),
        *more,
        timeout_s=timeout_s,
    )


def broken(changes, extra=()):
    edits, added = (changes, []) if isinstance(changes, dict) else ({}, changes)
    entries = [entry for entry in (sound() | edits).values() if entry] + added
    return {name for name, violations in check(History(entries), extra).items() if violations}


CUT_OFF = Fault("partition", 90, 160, isolated=["a"])
BUSY = {"status": 503, "code": "busy"}
UNAVAILABLE = {"status": 503, "code": "unavailable"}
LATE = call("read", 113, view(id="job_2"), job="k")

DELETED_UNSEEN = other_job(
    call("submit", 100, view(id="job_2"), job="k", status=202),
    call("delete", 104, job="k", status=204),
    call("read", 105, job="k", status=404),
)


def cancelled_with_request(start, end, held_since=None):
    cancel = call("cancel", 101, view(error="cancelled", id="job_2"), job="k")
    attempt = Attempt("k", "s1", start, end, [], held_since=held_since)
    return failing_job("cancelled", 105, cancel, attempt)


GIVEN_UP = failing_job(
    "cancelled", 261, call("give_up", 260, view(error="cancelled", id="job_2"), job="k")
)

BREACHES = [
    ("never_lost", [*GIVEN_UP, Attempt("k", "s1", 101, 250, [])]),
    ("never_lost", [*GIVEN_UP, *(Attempt("k", "s1", t, t + 4, []) for t in range(220, 260, 4))]),
    ("never_lost", DELETED_UNSEEN),
    ("did_work", dict.fromkeys(("end", "audit", "grade"))),
    ("never_lost", other_job(call("submit", 100, view(id="job_2"), job="k", status=202))),
    ("never_lost", {"audit": call("audit", 300, **UNAVAILABLE)}),
    ("never_lost", {"audit": None}),
    ("never_lost", {"end": call("read", 104, view("x", error="oops", has_reason=False))}),
    ("never_lost", failing_job("internal_error", 105)),
    (
        "busy_has_cause",
        [Server("s1", "small", 8), *other_job(call("submit", 102, job="k", **BUSY))],
    ),
    (
        "cancelling_ends",
        [*cancelled_with_request(100.1, 120), Fault("kill", 100.5, 160, stopped=["c"])],
    ),
    (
        "cancelling_ends",
        [*cancelled_with_request(100.1, 120), Fault("pause", 100, 110, stopped=["c"])],
    ),
    (
        "sees_only_committed",
        [
            call("submit", 90, status=504, code="outcome_unknown"),
            call("delete", 105, status=204),
            Attempt("j", "s1", 160, 161, ["z"]),
        ],
    ),
    (
        "retention_ends",
        {"audit": call("audit", 1250, view("x", "y")), "": replace(CUT_OFF, start=110)},
    ),
    ("tenants_apart", [call("foreign_read", 102, status=500, code="internal")]),
    (
        "events_rise",
        [
            call("event", 101, view("x", "y"), took=3),
            call("stream_end", 100.5, node="b"),
            Fault("kill", 100, 160, stopped=["c"]),
        ],
    ),
    (
        "time_outs_on_time",
        failing_job(
            "timed_out",
            200,
            call("read", 195, view(id="job_2"), job="k"),
            Fault("kill", 105, 160, stopped=["b", "c"]),
            timeout_s=70,
        ),
    ),
    (
        "majority_serves",
        [call("read", 158, node="c", **UNAVAILABLE), Fault("kill", 110, 111, stopped=["c"])],
    ),
    ("released_in_time", [PoolSample("a", 102, 102.1, 200, busy={"s1": (3, 80)})]),
    ("released_in_time", [PoolSample("a", 102, 102.1, 200, busy={"s1": (0, 80)})]),
    ("needs_majority", [CUT_OFF]),
    ("needs_majority", [Fault("full-disk", 90, 160, no_durable_majority=True)]),
    (
        "refusal_creates_nothing",
        other_job(call("submit", 100, job="k", **BUSY), Attempt("k", "s1", 130, 131, [])),
    ),
    (
        "refusal_creates_nothing",
        [call("submit", 98, **UNAVAILABLE), Attempt("j", "s1", 98.5, 99, [])],
    ),
    ("one_job_a_key", [call("submit", 100, view(id="job_9"), node="b", status=202)]),
    ("refusal_creates_nothing", {"submit": call("submit", 100, view(), status=200)}),
    ("one_job_a_key", [call("submit", 102, **BUSY)]),
    ("one_job_a_key", [call("submit", 102, status=422, code="key_reused")]),
    ("one_job_a_key", [call("submit_other_body", 102, view("x"))]),
    ("one_job_a_key", other_job(call("submit", 100, view(), job="k"))),
    ("cancelling_ends", [call("cancel", 102, view("x"))]),
    ("cancelling_ends", failing_job("cancelled", 105)),
    ("cancelling_ends", failing_job("cancelled", 105, call("cancel", 101, job="k", **UNAVAILABLE))),
    ("cancelling_ends", cancelled_with_request(100.1, 120)),
    ("cancelling_ends", cancelled_with_request(112, 112.03)),
    ("cancelling_ends", cancelled_with_request(112, 112.03, held_since=111)),
    ("cancelling_ends", cancelled_with_request(112, 120, held_since=100.1)),
    ("committed_once", {"poll": call("read", 101.5, view("x'"))}),
    ("committed_once", {"poll": call("read", 101.5, view("x", step_checksums=[7]))}),
    ("committed_once", {"second": Attempt("j", "s1", 101.1, 103, ["x"], None)}),
    ("sees_only_committed", [Attempt("j", "s2", 101.3, 102, ["x'"])]),
    ("sees_only_committed", failing_job("oops", 105, Attempt("k", "s1", 101, 102, ["z"]))),
    ("sees_only_committed", {"grade": Grade("j", False, "step 1 saw another instruction")}),
    ("never_backward", [call("read", 101.52, view(), node="c")]),
    ("never_backward", [call("submit", 105, view("x"), node="c")]),
    ("coherent", [call("read", 102, view("x", status="accepted"))]),
    ("coherent", [call("read", 102, view("x", checksum=99))]),
    ("coherent", [call("read", 105, view("x", "y", version=9))]),
    ("no_false_404", [call("read", 100.02, status=404, node="b")]),
    ("no_false_404", {"audit": call("audit", 1090, status=404)}),
    (
        "no_false_404",
        {
            "end": None,
            "audit": call("audit", 1110, status=404),
            "": Fault("kill", 102, 160, isolated=NODES),
        },
    ),
    ("retention_ends", {"audit": call("audit", 1202, view("x", "y"))}),
    ("one_job_a_key", [call("submit_again", 150, view(id="job_9"), status=202)]),
    ("one_job_a_key", [call("submit_again", 150, status=422, code="key_reused")]),
    ("one_job_a_key", [call("submit_again", 150, **BUSY)]),
    ("lists_are_whole", [page(120, 110, 90)]),
    ("lists_are_whole", [page(120, 90)]),
    ("lists_are_whole", [page(120, 110, is_last=True)]),
    ("lists_are_whole", [page(120, "completed", 110)]),
    ("lists_are_whole", [page(120, "completed", "completed")]),
    ("feedback_is_kept", [call("feedback", 105, status=204)]),
    ("feedback_is_kept", {"audit": call("audit", 300, view("x", "y", correct=False))}),
    (
        "feedback_is_kept",
        [call("feedback", 299, status=204), call("read", 301, view("x", "y", correct=True))],
    ),
    ("tags_cover_their_jobs", [call("cancel", 101, code="done")]),
    ("feed_is_exact", [FeedPage("acme", "c", 120, 120.1, [], more=False)]),
    ("feed_is_exact", [FeedPage("acme", n, 120, 120.1, ["job_1"], more=True) for n in "bc"]),
    ("lists_are_current", [page(120, "in_progress")]),
    ("lists_are_current", [page(101, "completed")]),
    ("lists_are_current", [page(120, "completed", tenant="rival")]),
    ("lists_are_current", [page(120, "completed"), call("delete", 110, status=204)]),
    ("always_answered", [page(120, status=UNANSWERED)]),
    ("majority_serves", [page(120, status=503)]),
    ("deletion_holds", [call("delete", 110, status=204)]),
    ("deletion_holds", [call("delete", 110, status=409, code="not_ended")]),
    (
        "deletion_holds",
        {"audit": call("audit", 300, status=404), "": call("delete", 101, status=204)},
    ),
    ("tenants_apart", [call("foreign_read", 102, view("x"))]),
    ("tenants_apart", [call("foreign_cancel", 102, status=403)]),
    ("events_rise", [call("event", 101, view("x"), took=0.3, last_event_id=2)]),
    ("events_rise", [call("event", 101, view("x", "y"), took=3), call("stream_end", 100.5)]),
    ("events_rise", [call("stream_end", 101, code="TimeoutError", took=1)]),
    ("always_answered", [call("read", 120, view("x", "y"), took=10.2)]),
    ("always_answered", [call("read", 120, status=UNANSWERED), replace(CUT_OFF, start=110)]),
    ("always_answered", [call("read", 120, status=UNSENT)]),
    ("always_answered", [call("read", 101.2, view("x"), wait_s=5)]),
    ("always_answered", [PoolSample("a", 120, 132, UNANSWERED)]),
    ("documented_replies", [call("read", 120, status=500, code="internal")]),
    ("documented_replies", [call("submit", 120, status=412, code="key_ended")]),
    ("documented_replies", [call("submit", 99, flaw="has no Retry-After", **BUSY)]),
    ("time_outs_on_time", failing_job("timed_out", 101.9, timeout_s=2)),
    ("time_outs_on_time", failing_job("timed_out", 115, LATE, timeout_s=2)),
    ("majority_serves", [call("read", 120, **UNAVAILABLE)]),
    ("majority_serves", [call("read", 130, node="b", **UNAVAILABLE), replace(CUT_OFF, start=110)]),
    ("recovers_unaided", [Fault("kill", 110, 120, stopped=["c"])]),
    ("recovers_unaided", [Fault("kill", 170, 180, stopped=["c"])]),
    ("recovers_unaided", [replace(CUT_OFF, start=110), Probe("a", 120, 120.1, 200)]),
    (
        "recovers_unaided",
        [
            Fault("kill", 110, 160, stopped=["b"]),
            Fault("restart", 120, 121, stopped=["c"], recovers_regardless=True),
        ],
    ),
    ("exits_cleanly", [Fault("restart", 150, 160, stopped=["c"], exit_codes=[-9])]),
    ("released_in_time", [PoolSample("a", 110, 110.1, 200, busy={"s1": (1, 80)})]),
    ("released_in_time", [PoolSample("a", 102, 102.1, 200, busy={"s1": (1, -3)})]),
    ("released_in_time", [Fault("dead", 96, 110, silent_servers=["s1"])]),
    ("pool_is_honest", [CUT_OFF]),
    ("pool_is_honest", [replace(CUT_OFF, isolated=["c"])]),
    ("nothing_left", {"final a": PoolSample("a", 310, 311, 200, {"s1": (1, 0)}, final=True)}),
    ("nothing_left", {"final a": None}),
    ("nodes_shown_truly", [ClusterSample("b", 120, 121, {"a": "down"})]),
    ("nodes_shown_truly", [ClusterSample("b", 120, 121, {"a": "up"}), CUT_OFF]),
]

ALLOWED = {
    "nothing": [],
    "a request that a cut held past its cancel": cancelled_with_request(112, 112.03, 100.1),
    "a slow read that began before a newer one ended": [call("read", 101, view(), took=2)],
    "a refused job that never ran": [
        Server("s1", "small", 2),
        *other_job(call("submit", 102, job="k", **BUSY)),
    ],
    "a refusal for lack of CPU": other_job(
        call("submit", 100, job="k", detail="The scheduler has no CPU.", **BUSY)
    ),
    "a request that a paused node held past its cancel": [
        *cancelled_with_request(100.1, 160),
        Fault("pause", 100.5, 160, stopped=["c"]),
    ],
    "a job that an unanswered submit created": [
        call("submit", 98, status=UNANSWERED, node="c"),
        call("submit", 99, **BUSY),
        Attempt("j", "s1", 98.5, 99, []),
        Fault("kill", 98, 160, stopped=["c"]),
    ],
    "a job kept a little past its retention": {"audit": call("audit", 1190, view("x", "y"))},
    "pages before, with and after the job": [
        page(120, 110, 105),
        page(121, 102, "completed", 90, below=105),
        page(122, 80, below=90, is_last=True),
    ],
    "a list from before the job": [page(99, 90, is_last=True)],
    "404 after retention": {"audit": call("audit", 1110, status=404)},
    "404 after deletion": {
        "audit": call("audit", 300, status=404),
        "": call("delete", 110, status=204),
    },
    "a held-up submit that starts a deleted job afresh": {
        "audit": call("audit", 300, status=404),
        "delete": call("delete", 105, status=204),
        "held up": call("submit", 100, view(id="job_2"), status=202, took=8),
        "again": Attempt("j", "s1", 109, 110, ["z"]),
    },
    "a deletion that beat the last read": [
        *DELETED_UNSEEN,
        Attempt("k", "s1", 102, 103, ["p"], "q"),
    ],
    "a job that outlasts the run": [*GIVEN_UP, Attempt("k", "s1", 101, 260, [])],
    "a time-out on time": failing_job("timed_out", 102.1, timeout_s=2),
    "a time-out held up by an outage": failing_job(
        "timed_out", 170, LATE, Fault("kill", 105, 160, stopped=["b", "c"]), timeout_s=2
    ),
    "a refusal during fail-over": [
        call("read", 112, **UNAVAILABLE),
        Fault("kill", 110, 160, stopped=["c"]),
    ],
    "a reservation 4 s after a death": [Fault("dead", 98, 110, silent_servers=["s1"])],
    "a server behind a proxy": [
        Server("s1", "small", 8, "p1"),
        PoolSample("a", 102, 103, 200, {"p1": (1, 9)}),
    ],
}


def footprints(growth):
    return [
        Footprint(n, t, 100 + growth * t, 9 + growth * t, 9, 9) for n in NODES for t in range(12)
    ]


def requests(at, *counts):
    servers = [Server(f"p{n}", "small", 20) for n in range(4)]
    made = (Attempt("", f"p{n}", at, at + 1, []) for n, c in enumerate(counts) for _ in range(c))
    return [*servers, *made]


def reserved(first, others):
    busy = {f"p{n}": (1, others if n else first) for n in range(4)}
    return [*requests(0), PoolSample("a", 45, 45.1, 200, busy)]


def copying(*times):
    return [ClusterSample("a", at, at + 0.1, {"b": "up"}, ["b"]) for at in times]


SICK = Fault("500", 10, 40, faulty_servers=["p0"])
SLOW_SUBMIT = {"submit": call("submit", 100, view(), status=202, took=1.6)}
KILL = Fault("kill", 100, 160, stopped=["c"])
STORM = Fault("503", 105, 110, faulty_servers=["s1"])
MISSED_TARGETS = [
    (targets.quick_fail_over, {"": KILL}, SLOW_SUBMIT | {"": KILL}),
    (targets.few_extra_misses, {"": KILL}, {"": KILL, "grade": Grade("j", right=False)}),
    (targets.none_failed, [], failing_job("oops", 105)),
    (targets.none_refused, [], other_job(call("submit", 100, job="k", **BUSY))),
    (targets.served_while_copying, copying(20, 31), copying(20, 22)),
    (targets.no_retry_storm, [STORM], [STORM, *[Attempt("j", "s1", 106, 107, [])] * 10]),
    (targets.healthy_servers_stay_up, [], [PoolSample("a", 110, 111, 200, down=["s1"])]),
    (targets.levels_off, footprints(0), footprints(10)),
    (targets.descriptors_return, footprints(0), footprints(10)),
    (balance.no_herd, requests(100, 6, 6, 6, 6), requests(100, 30, 2, 2, 2)),
    (balance.only_trials, [SICK, *requests(20, 1, 9, 9, 9)], [SICK, *requests(20, 8, 9, 9, 9)]),
    (
        balance.regains_its_share,
        [SICK, *requests(190, 8, 9, 9, 9)],
        [SICK, *requests(190, 1, 9, 9, 9)],
    ),
    (balance.fills_no_further, [SICK, *reserved(150, 100)], [SICK, *reserved(250, 100)]),
]


@pytest.mark.parametrize(("promise", "changes"), BREACHES)
def test_a_breach_is_caught(promise, changes):
    assert promise in broken(changes)


def test_every_promise_has_a_breach():
    assert {promise for promise, _ in BREACHES} == {promise.__name__ for promise in PROMISES}


@pytest.mark.parametrize("case", ALLOWED)
def test_what_the_contract_allows_passes(case):
    assert broken(ALLOWED[case]) == set()


@pytest.mark.parametrize(("target", "met", "missed"), MISSED_TARGETS)
def test_a_target_tells_met_from_missed(target, met, missed):
    assert target.__name__ not in broken(met, (target,))
    assert target.__name__ in broken(missed, (target,))


def test_a_record_is_judged_from_several_folders(tmp_path):
    parts = {"clients": (sound() | SLOW_SUBMIT).values(), "faults": [KILL, CUT_OFF]}
    for name, entries in parts.items():
        writer = Writer(tmp_path / name / "part.jsonl")
        for entry in entries:
            writer.write(entry)
        writer.close()
    verdict = report.judge(tmp_path.iterdir())
    assert verdict.faults[1].stall_s == pytest.approx(1.6)
    assert [minute.offered for minute in verdict.minutes] == [0, 1, 0, 0]
    assert "BROKEN needs_majority, 1 times" in report.lines(verdict)


def test_a_damaged_record_is_named(tmp_path):
    (tmp_path / "faults.jsonl").write_text('\n{"type": "Fault", "start": 1}\n')
    with pytest.raises(ValueError, match=r"faults.jsonl, line 2.*kind"):
        report.judge([tmp_path])
