"""Under overload, "new jobs are refused with an explicit busy reply", and "a connected majority
serves every request". Text beyond what the leader's links carry gets "a wait, then `busy`"
(docs/architecture.md).

After any `repartition`, that limit refuses nothing, so journal/bugs/C74 is back. The control is a
cluster that began with as many partitions.
"""

import base64
import os
import time
import uuid
from collections import Counter
from itertools import cycle

import pytest
from support.machines import machines_in
from support.relay import Wire
from support.waiting import repeating

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy]


def flood(tmp_path, first):
    """The replies to 300 callers of 100 KB jobs on links of 8 Mbit/s, and the changes of leader."""
    with machines_in(
        tmp_path, 3, relays=True, later_partitions=8, cluster=Cluster(workers=1, partitions=first)
    ) as m:
        m.repartition(2, "n1")
        m.wait_ready(*m.founders)
        time.sleep(8)
        for source in m.founders:
            wire = Wire(1_000_000)
            for target in set(m.founders) - {source}:
                m.way(source, target).wire = wire
        # The callers' text reaches the leaders over fast links, and only copying it is slow.
        m.start_runner("r1")
        m.wait_ready("r1")
        nodes = cycle(["r1"])

        def submit():
            body = {"input": base64.b64encode(os.urandom(75_000)).decode()}
            body["steps"] = [{"output": "Done."}]
            status, reply = m.call(next(nodes), "/v1/jobs", body, key=uuid.uuid4().hex)
            return reply.get("code", status)

        def elections():
            return sum(m.log(node).count("took over a shard") for node in m.founders)

        before = elections()
        with repeating(submit, 300, 1.0) as replies:
            time.sleep(30)
        outcome = Counter(reply for _, _, reply in replies), elections() - before
        print(outcome)
        return outcome


def assert_only_busy(replies, elections):
    others = replies.total() - replies[202] - replies["busy"]
    assert others < replies.total() / 50, (
        f"expected 202 or `busy`, got {dict(replies)} and {elections} changes of leader"
    )


def test_a_flood_of_text_gets_busy_after_a_growth(tmp_path):
    assert_only_busy(*flood(tmp_path, first=1))


def test_control_a_flood_of_text_gets_busy_with_no_growth(tmp_path):
    assert_only_busy(*flood(tmp_path, first=2))
