import math

import pytest

from keelhaul.sim.load.ledger import Event, Ledger, read_rows
from keelhaul_bench.cluster.clients import admitted, notices
from keelhaul_bench.cluster.limit import next_rate
from keelhaul_bench.cluster.steady import across_clocks
from keelhaul_bench.cluster.surge import surge_figures


@pytest.fixture
def ledger(tmp_path):
    return Ledger(tmp_path, 0)


def test_the_wait_since_the_commit_is_bounded_from_both_sides(ledger, tmp_path):
    for job, after_s in (1, 4.25), (1, 4.5), (1, 5), (2, 9):
        ledger.add(Event.NOTIFIED, 10, after_s, job=job)
    ledger.flush()
    figures = notices(read_rows(tmp_path), {1: 14})
    assert figures["last_token_to_client_p50_ms"] == 500
    assert figures["first_answer_to_client_p50_ms"] == 250


def test_a_lone_waiter_shows_nothing_about_the_commit(ledger, tmp_path):
    ledger.add(Event.NOTIFIED, 10, 5, job=1)
    ledger.flush()
    assert "first_answer_to_client_p50_ms" not in notices(read_rows(tmp_path), {1: 14})


def test_times_from_a_token_to_a_client_are_withheld_if_the_wall_clock_stepped():
    figures = {"chat_first_token_to_client_p50_ms": -1538, "chat_first_text_p50_ms": 400}
    assert across_clocks(figures, 0.001) == figures
    assert across_clocks(figures, 1.55) == {
        "chat_first_token_to_client_p50_ms": None,
        "chat_first_text_p50_ms": 400,
        "wall_clock_stepped_by_s": 1.55,
    }


def test_admitted_jobs_are_judged_only_if_their_deadlines_fell_under_load(ledger, tmp_path):
    for due_s, deadline_s, end, right, on_time in [
        (20, 30, Event.COMPLETED, True, True),
        (20, 30, Event.COMPLETED, False, True),
        (20, 30, Event.COMPLETED, True, False),
        (20, 30, Event.FAILED, False, True),
        (20, 30, Event.UNFINISHED, False, False),
        (5, 30, Event.COMPLETED, True, True),
        (20, 41, Event.COMPLETED, True, True),
    ]:
        ledger.add(Event.ACKNOWLEDGED, due_s, 0, deadline_s=deadline_s)
        ledger.add(end, due_s, 1, right=right, on_time=on_time, deadline_s=deadline_s)
    ledger.add(Event.BUSY, 20, 0, deadline_s=30)
    ledger.flush()
    assert admitted(read_rows(tmp_path), 10, 60) == {
        "admitted_jobs_judged": 5,
        "admitted_on_time": 0.4,
        "admitted_on_time_and_right": 0.2,
    }


@pytest.mark.parametrize(
    ("held", "failed", "rate"),
    [(100, math.inf, 200), (0, 100, 50), (100, 400, 200), (100, 110, None), (0, 1, None)],
)
def test_the_search_for_the_limit_widens_then_narrows_then_ends(held, failed, rate):
    assert next_rate(held, failed) == rate


def test_a_surge_is_judged_by_the_jobs_that_complete_during_it(tmp_path):
    ledger = Ledger(tmp_path, 0)
    for due_s in range(34):
        ledger.add(Event.OFFERED, due_s, 0.0)
        if due_s >= 20 and due_s % 2:
            ledger.add(Event.BUSY, due_s, 0.1)
        else:
            ledger.add(Event.COMPLETED, due_s, 0.5)
    ledger.flush()
    figures = surge_figures(read_rows(tmp_path), peak=1.0, surge_s=30)
    assert (figures["share_of_peak"], figures["share_of_peak_in_worst_interval"]) == (0.75, 0.5)
    assert figures["refusals_outlast_surge_by_s"] == 3
