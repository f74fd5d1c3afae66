import asyncio

import pytest
from simulation.script import Script

from keelhaul.gateway.serving.read_barrier import ReadBarrier


async def test_an_echo_confirms_the_reads_that_began_before_it_and_no_later_one():
    cluster = Script(3)
    read_barrier = ReadBarrier(cluster.replica(0), lambda: None, lambda: None)

    async def begin_read():
        read = asyncio.create_task(read_barrier.catch_up(0))
        await asyncio.sleep(0)
        return read

    early = [await begin_read(), await begin_read()]
    cluster.wait(0.2)
    for node in cluster.nodes[1:]:
        node.process.pause()
    cluster.wait(0.1)
    late = await begin_read()
    read_barrier.review()
    await asyncio.sleep(0)
    assert [read.done() for read in (*early, late)] == [True, True, False]
    late.cancel()


@pytest.mark.parametrize(("nodes", "is_confirmed"), [(3, True), (4, False)])
def test_one_heartbeat_confirms_a_read_only_if_two_nodes_are_a_majority(nodes, is_confirmed):
    cluster = Script(nodes)
    read_index = cluster.replica(0)._elections.led[0].read_index
    for node in cluster.nodes[2:]:
        node.process.pause()
    reader, now = cluster.replica(1), cluster.replica(0).stamp
    stamp = reader.begin_read(0)
    assert read_index.stamps[1] <= stamp
    cluster.replica(0).receive(now, 1, reader.keep_alive(stamp).heartbeat)
    assert (read_index.stamps[1] > stamp) == is_confirmed
