"""Deleted text leaves the bucket after a fail-over, however each node reaches its peers."""

import time

import pytest
from support.faulty_bucket import NEEDS_WEED, alerts, ids_of, objects, only_in_the_bucket
from support.machines import Machines
from support.relay import Way, start_relay
from support.stored_jobs import patiently
from support.waiting import within

from keelhaul.config.schema import split_address
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
NODES = ["n1", "n2", "n3"]


def file_with_proxies(m, node):
    """Each peer is at a host that no other node's file names."""
    file = m.file(NODES, node)
    for peer in set(NODES) - {node}:
        proxy = m.peer(f"{node}-to-{peer}")
        ends = split_address(proxy), split_address(m.peer(peer))
        m.background.run(start_relay(*ends, Way(), Way()))
        file.write_text(file.read_text().replace(m.peer(peer), proxy))
    return file


def test_a_new_leader_does_not_take_the_last_ones_claim_for_a_clones(tmp_path):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings())
        with Machines(tmp_path, archive=settings) as m:
            m.founders = NODES
            for node in NODES:
                m.start(node, file=file_with_proxies(m, node))
            m.wait_ready(*NODES)
            only_in_the_bucket(m, NODES, ids := ids_of(m.completed("n1", 5)))
            leader, other, before = m.leader(), m.follower(), objects(bucket)
            m.kill(leader)
            assert patiently(m, other, f"/v1/jobs/{ids[0]}", method="DELETE")[0] == 204
            assert within(60, lambda: time.sleep(1) or objects(bucket) != before), alerts(m, other)
