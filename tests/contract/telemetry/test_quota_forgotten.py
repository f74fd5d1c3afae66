"""A node that leads within a second of becoming ready wipes every tenant's count of tokens.

Promise (docs/configuration.md, `[[tenants]]`): past `tokens_per_minute`, new jobs get 429
`quota_exceeded`. "The count outlasts a fail-over. It may lose the last 3 s of a process that dies
... It starts from zero if every node restarts."

Here one node runs throughout, and the tokens were used over 5 s before any fault.
"""

import time

import pytest
from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(600)]

QUOTA = Tenant("default", tokens_per_minute=1000)


def fail_overs(tmp_path, rest_s):
    with machines_in(tmp_path, 3, tenants=(QUOTA,)) as machines:
        used_at, restarted = time.monotonic(), set()
        assert machines.post("n3", "word " * 8000)[0] == 202  # Ten times the quota.
        assert within(10, lambda: machines.post("n3")[0] == 429)
        time.sleep(4)
        # The gap is up to a second long, so there are a few tries within the minute.
        while time.monotonic() < used_at + 38:
            leader = machines.leader("n3")
            follower = min(name for name in machines.founders if name != leader)
            restarted |= {leader, follower}
            if len(restarted) == 3:
                return
            machines.stop(follower)
            machines.start(follower)
            assert machines.post("n3")[0] == 429
            limit = time.monotonic() + 60
            while not machines.is_ready(follower) and time.monotonic() < limit:
                time.sleep(0.01)
            time.sleep(rest_s)
            machines.kill(leader)
            machines.start(leader)
            machines.wait_ready(*machines.founders)
            time.sleep(1.5)
            if machines.post("n3")[0] == 202:
                time.sleep(5)
                status, age_s = machines.post("n3")[0], time.monotonic() - used_at
                assert status == 429 or age_s > 58, (
                    f"expected 429 quota_exceeded {age_s:.0f} s after ten times the quota was "
                    f"used, but got {status}, over 6 s after the fail-over"
                )


def test_the_count_outlasts_a_fail_over_to_a_node_that_has_just_become_ready(tmp_path):
    for attempt in "abc":
        (tmp_path / attempt).mkdir()
        fail_overs(tmp_path / attempt, rest_s=0)


def test_control_it_does_if_that_node_has_been_ready_for_three_seconds(tmp_path):
    fail_overs(tmp_path, rest_s=3)
