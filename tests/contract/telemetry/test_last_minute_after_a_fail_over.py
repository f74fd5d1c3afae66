"""The status pages for "2% failing alike". "Shares and counts are of the last minute."
(docs/operations.md) A fresh dashboard shows `recent` over `recent_s` as the rate.
"""

import itertools
import time

import pytest
from support.machines import job, machines_in
from support.monitoring import alerts, status, traffic
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def after_40_s_of_traffic(folder, *, kill):
    numbers = itertools.count()

    def body():
        # A fifth of the first 200 jobs time out.
        fails = (number := next(numbers)) < 200 and number % 5 == 0
        return job("Take 30 s.", timeout_s=1, deadline_s=1) if fails else job()

    with (
        machines_in(folder, 3, pool={"only": (1, {"slots": 64})}) as m,
        traffic(m, 10, body) as replies,
    ):
        time.sleep(35)
        leader, asked = m.leader(), m.follower()
        assert ("jobs_failing", "page") in alerts(m, asked)
        m.kill(
            leader if kill == "leader" else next(n for n in m.founders if n not in (leader, asked))
        )
        time.sleep(5)
        assert within(10, lambda: m.is_ready(asked))
        shown, now = status(m, asked), time.monotonic()
        real = sum(code == 202 and at > now - shown["recent_s"] for at, code, _ in replies)
        counted = shown["recent"]["jobs_accepted"]
        kinds = [alert["kind"] for alert in shown["alerts"]]
        assert counted >= 0.8 * real, (
            f"{real} jobs were accepted in the last {shown['recent_s']:.0f} s, but the status "
            f"counts {counted}. 40 timed out, and it counts {shown['recent']['jobs_failed']}. "
            f"Its alerts are {kinds}"
        )
        assert counted <= 1.2 * real
        assert shown["recent"]["jobs_failed"] == {"timed_out": 40} and "jobs_failing" in kinds
        assert shown["recent_lacks"] == [name for name in m.founders if not m.alive(name)]


def test_the_last_minute_is_right_after_the_leader_dies(tmp_path):
    after_40_s_of_traffic(tmp_path, kill="leader")


def test_control_after_a_follower_dies(tmp_path):
    after_40_s_of_traffic(tmp_path, kill="follower")


def after_seven_elections(folder, *, by_crashing):
    with machines_in(folder, 3, pool={"only": (1, {})}) as m:
        began = time.monotonic()
        for _ in range(7):
            leader, other = m.leader(), m.follower()
            m.kill(leader) if by_crashing else m.pause(leader)
            assert within(20, lambda leader=leader, other=other: m.leader(other) != leader)
            m.start(leader) if by_crashing else m.resume(leader)
            m.wait_ready(*m.founders)
            time.sleep(1)
        took_s, shown = time.monotonic() - began, status(m, "n1")
        assert took_s < 80
        assert "leaders_changing" in [alert["kind"] for alert in shown["alerts"]], (
            f"the leader changed 7 times in {took_s:.0f} s, but the status counts "
            f"{shown['recent']['elections_won']}, and its warnings are {shown['warnings']}"
        )


def test_leaders_that_crash_in_turn_raise_an_alert(tmp_path):
    after_seven_elections(tmp_path, by_crashing=True)


def test_control_leaders_that_are_paused_in_turn(tmp_path):
    after_seven_elections(tmp_path, by_crashing=False)
