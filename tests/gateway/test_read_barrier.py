import asyncio

from simulation.script import Script

from keelhaul.gateway.read_barrier import ReadBarrier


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
