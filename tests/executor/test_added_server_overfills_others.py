"""P53, architecture.md: "A moved slot is used once its last holder's request has ended."

Adding servers moves other servers' slots between partitions.
"""

import time
import zlib
from collections import defaultdict

import pytest
from support.machines import machines_in
from support.model_servers import Gauge, many_servers

from keelhaul.config.schema import Cluster, Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(folder, *, partitions, servers, slots, added=0):
    gauges = defaultdict(Gauge)
    cluster = Cluster(workers=1, partitions=partitions)
    with machines_in(folder, 1, cluster=cluster) as m:
        url_of = many_servers(m, lambda name, body: gauges[name](body))

        # Slots are dealt in the order of the URLs' hashes. So that the port plays no part, the new
        # servers are those that come first in it.
        every = [url_of(f"s{n}") for n in range(servers + added)]
        every.sort(key=lambda url: -zlib.crc32(url.encode()))

        def apply(count):
            model = Model("only", tuple(every[:count]), slots=slots, side_requests=False)
            m.apply_file(m.file(["n1"], models=(model,)))

        apply(servers)
        time.sleep(4)
        for _ in range(2 * servers * slots + 20):
            m.submit("n1", "Take 60 s.", deadline_s=3000, timeout_s=3000)
        time.sleep(3)
        before = max(gauge.most for gauge in gauges.values())
        apply(servers + added)
        time.sleep(10)
        # These have been open together for seconds, so no closed request is among them.
        over = {name: gauge.now for name, gauge in gauges.items() if gauge.now > slots}
        assert before <= slots and not over, f"with {slots} slots each, servers have {over}"


def test_adding_servers_to_a_large_pool(tmp_path):
    story(tmp_path, partitions=2, servers=64, slots=4, added=4)


def test_adding_servers_to_a_small_pool(tmp_path):
    story(tmp_path, partitions=4, servers=7, slots=6, added=2)


def test_control_one_partition(tmp_path):
    story(tmp_path, partitions=1, servers=7, slots=6, added=2)


def test_control_no_change(tmp_path):
    story(tmp_path, partitions=4, servers=7, slots=6)
