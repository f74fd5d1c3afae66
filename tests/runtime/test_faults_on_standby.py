"""Faults that strike five idle nodes while followers are quiet and most links are on standby."""

import time

import pytest
from support.job_calls import ended, job_in
from support.machines import machines_in
from support.steady_load import steady_load
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
# No reply shows when links have gone on standby. That takes 10 s after their last use.
_IDLE_S = 12


def test_a_runner_serves_through_the_loss_of_a_minority_and_knows_when_it_is_cut_off(tmp_path):
    cluster = Cluster(workers=2, partitions=2)
    with machines_in(tmp_path, 5, runners=1, relays=True, cluster=cluster) as m:
        time.sleep(_IDLE_S)
        # The second partition's home, and the node that would lead it next.
        m.isolate("n2"), m.isolate("n4")
        with steady_load(m, ["r1"]):
            pass
        job = job_in(m, 1, 2, [{"instruction": "Answer."}], node="r1")
        output = ended(m, job, "r1")["output"]
        m.mend()
        m.wait_ready(*m.founders)

        time.sleep(_IDLE_S)
        m.isolate("r1")
        assert m.call("r1", f"/v1/jobs/{job}", timeout_s=15)[0] == 503
        assert within(10, lambda: not m.call("n3", "/v1/status")[1]["runners"])
        m.mend()
        assert ended(m, job, "r1")["output"] == output
