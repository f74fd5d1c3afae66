"""A job fails only for a reason that is true of it."""

import pytest
from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.interface import Failure, Fault, Probe

BUSY = Failure(Fault.OVERLOADED, "HTTP 503", 503)


def one_model(servers, slots=16, seed=1):
    return ScriptedPool(models(servers, slots, ("only",)), seed)


class GatewayPool(ScriptedPool):
    """While it is out, a gateway answers 502 for every server."""

    is_out, probe_s = False, 0.0

    def _perform(self, action):
        if self.is_out and isinstance(action, Probe):
            self._probes_due.append((self.now + self.probe_s, action.server, False))
        else:
            super()._perform(action)


@pytest.mark.parametrize("probe_s", [0.0, 2.0])
@pytest.mark.parametrize("outage_s", [3, 20])
@pytest.mark.parametrize(("servers", "jobs"), [(6, 1), (24, 4), (60, 10)])
def test_servers_that_were_out_already_were_not_crashed_by_a_step(servers, jobs, outage_s, probe_s):
    pool = GatewayPool(models(servers, 16, ("only",)))
    pool.length = lambda attempt: 300
    tasks = [pool.submit() for _ in range(jobs)]
    pool.run(1)
    pool.is_out, pool.probe_s = True, probe_s
    pool.fault = lambda attempt: Fault.BROKEN if pool.is_out else None
    for attempt in pool.sent[:]:
        pool.break_off(attempt)
    pool.run(outage_s)
    pool.is_out = False
    pool.run(15)
    assert set(pool.completed) == set(tasks)


@pytest.mark.parametrize(
    "refusals", [[BUSY], [BUSY] * 5, [Failure(Fault.OVERLOADED, "HTTP 429", retry_after_s=20)]]
)
@pytest.mark.parametrize("seed", range(6))
def test_a_server_that_was_only_busy_is_asked_again(seed, refusals):
    pool, left = one_model(2, seed=seed), list(refusals)
    pool.servers["only-0"].fault = Fault.UNUSABLE
    pool.fault = lambda attempt: left.pop() if left else None
    task = pool.submit()
    pool.run(30)
    assert task in pool.completed
    assert sum(attempt.server == "only-0" for attempt in pool.sent) <= 1


@pytest.mark.parametrize("tokens_per_s", [100, 0.4])
def test_live_steps_finish_on_a_server_that_is_shutting_down(tokens_per_s):
    pool = one_model(2)
    pool.length = lambda attempt: int(12 * tokens_per_s) if attempt.task.is_live else 5
    for server in pool.servers.values():
        server.tokens_per_s = tokens_per_s
    chats = [pool.submit(live=True) for _ in range(8)]
    pool.run(3)
    pool.servers["only-0"].closing = True
    pool.run(10, 1)
    pool.run(40)
    assert not pool.failures
    assert [chat.results[0].attempts for chat in chats] == [1] * 8


@pytest.mark.parametrize("side_requests", [True, False])
def test_a_server_that_breaks_its_streams_is_not_tested_with_live_steps(side_requests):
    pool = ScriptedPool([replace(models(4, 16, ("only",))[0], side_requests=side_requests)])

    def run(seconds, *, is_broken=True):
        for _ in range(10 * seconds):
            pool.run(0.1)
            for attempt in list(pool.servers["only-0"].streams) if is_broken else ():
                if attempt.streamed_chars:
                    pool.break_off(attempt)

    for _ in range(40):
        pool.submit()
    run(5)
    for _ in range(10):
        assert pool.load("only-0").state == "failing"
        pool.submit(live=True)
        run(4)
    assert (len(pool.completed), pool.failures) == (50, {})
    for _ in range(2):
        pool.submit(live=True)
        run(4, is_broken=False)
    assert pool.load("only-0").state == "up"


@pytest.mark.parametrize("steps", [1, 3])
def test_an_answer_in_hand_is_committed_before_the_time_out(steps):
    pool = one_model(4)
    policy = pool.router.policy
    policy.is_content = lambda step: step.index > 0
    policy.try_again = lambda now, step, choices: choices[0]
    pool.length = lambda attempt: 5000 if len(pool.sent) == 2 else 100
    task = pool.submit(steps=steps, timeout_s=15)
    pool.run(15)
    assert task in pool.completed and task.results[0].attempts == 2
    assert pool.is_idle()


@pytest.mark.parametrize("fault", [Fault.CONTEXT, Fault.REJECTED])
def test_refusals_count_toward_a_steps_eight_attempts(fault):
    pool = ScriptedPool(models(3, names=("a", "b", "c", "d")))
    pool.fault = lambda attempt: fault
    task = pool.submit()
    pool.run(30)
    assert task in pool.failures
    assert len(pool.sent) == pool.spent[task] <= 8


def test_a_refused_side_request_is_one_of_a_steps_eight_attempts():
    pools = [ScriptedPool(models(3, 16, ("a", "b", "c", "d")), seed) for seed in range(60)]
    for pool in pools:
        pool.fault = lambda attempt: Fault.CONTEXT
        pool.submit()
        pool.run(1)
    assert any(attempt.is_side for pool in pools for attempt in pool.sent)
    assert {len(pool.sent) for pool in pools} == {8}
