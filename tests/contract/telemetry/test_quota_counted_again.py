"""While a machine's replies are late, each repeat of its report counts the same tokens again.

Promise (docs/configuration.md, `[[tenants]]`): a tenant gets `quota_exceeded` on "reaching the
quota". Tokens count twice only "if the lead moves twice in a second". Here it never moves.
"""

import time

import pytest
from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

QUOTA = 10_000


def use_over_half(tmp_path, fault):
    tenants = (Tenant("default", tokens_per_minute=QUOTA),)
    with machines_in(tmp_path, 3, relays=True, runners=1, tenants=tenants) as machines:
        time.sleep(5)  # The slots move to the runner.
        leader = machines.leader()
        time.sleep(1.1 - time.time() % 1)  # Reports go out at whole seconds.
        job = machines.submit(leader, "word " * 4500)
        assert machines.call(leader, f"/v1/jobs/{job}?wait=10")[1]["status"] == "completed"
        fault(machines)
        time.sleep(10)

        runner = machines.api("r1")
        counters = within(20, lambda: machines.loads(leader).get(runner, {}).get("counters"))
        kinds = "prompt_tokens_used", "output_tokens_used"
        used = sum(count for kind in kinds for count in counters[kind].values())
        assert QUOTA / 2 < used < 0.7 * QUOTA and machines.leader() == leader
        status, reply = machines.post(leader)
        assert status == 202, (
            f"expected 202 after {used} of {QUOTA} tokens, but got {status}: {reply['detail']}"
        )


def test_a_tenant_within_its_quota_is_served_after_a_runner_was_deaf_for_a_while(tmp_path):
    def deafen(machines):
        for node in machines.founders:
            machines.way(node, "r1").hold(5)

    use_over_half(tmp_path, deafen)


def test_control_it_is_served_with_no_fault(tmp_path):
    use_over_half(tmp_path, lambda machines: None)
