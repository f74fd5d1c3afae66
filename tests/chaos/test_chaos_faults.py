"""The means of breaking things really break them."""

import asyncio
import errno
import os
import random
import subprocess
import sys
import time
from contextlib import closing

import aiohttp
import pytest

from keelhaul.config.rules import check_rules
from keelhaul.config.schema import Model, split_address
from keelhaul.local.layout import lay_out
from keelhaul.local.ports import free_ports
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul_chaos.faults.machine import Machine
from keelhaul_chaos.faults.network import SERVERS, Network
from keelhaul_chaos.record import read_folders


@pytest.fixture
def machine(tmp_path):
    (tmp_path / "data").mkdir()
    return Machine(tmp_path / "data", tmp_path / "rig")


def run_on(machine, tmp_path, code):
    opening = "import os, time; log = os.open('data/log', os.O_RDWR | os.O_CREAT)\n"
    argv, env = [sys.executable, "-c", opening + code], os.environ | machine.environment
    return subprocess.run(argv, cwd=tmp_path, env=env, capture_output=True, text=True)


def test_the_wall_clock_steps(machine, tmp_path):
    machine.set(clock_s=-3600)
    shown = float(run_on(machine, tmp_path, "print(time.time())").stdout)
    assert 3600 <= time.time() - shown < 3700


def test_a_full_disk_takes_half_a_write(machine, tmp_path):
    machine.set(write_error=errno.ENOSPC)
    assert "No space left" in run_on(machine, tmp_path, "os.pwritev(log, [b'abcd'], 0)").stderr
    assert (tmp_path / "data/log").read_bytes() == b"ab"


def test_a_power_loss_takes_only_unsynced_writes(machine, tmp_path):
    code = "os.pwritev(log, [b'saved'], 0); os.fsync(log); os.pwritev(log, [b'x' * 99999], 5)"
    run_on(machine, tmp_path, code)
    machine.lose_unsynced_writes(random.Random(1))
    content = (tmp_path / "data/log").read_bytes()
    assert content.startswith(b"saved")
    assert 0 < content.count(b"x") < 50_000


@pytest.mark.parametrize("damage", [Machine.tear, Machine.flip_bits])
def test_damage_hits_the_used_part_of_a_file(machine, tmp_path, damage):
    used = b"x" * 50_000
    (tmp_path / "data/log").write_bytes(used + bytes(1 << 20))
    damage(machine, random.Random(1))
    assert not (tmp_path / "data/log").read_bytes().startswith(used)


async def echo(reader, writer):
    with closing(writer):
        while data := await reader.read(100):
            writer.write(data)


async def echoes(connection):
    try:
        return bool(await asyncio.wait_for(connection[0].read(100), 0.3))
    except (TimeoutError, ConnectionError):
        return False


@pytest.mark.parametrize("reset", [False, True])
@pytest.mark.parametrize("target", ["n3", SERVERS])
async def test_a_cut_holds_one_link_and_no_other(target, reset):
    server_port = free_ports(1).start
    config = lay_out(3, [Model(name="m", servers=(f"http://127.0.0.1:{server_port}/v1",))])
    port = server_port if target == SERVERS else split_address(config.nodes[2].peer)[1]
    listener = await asyncio.start_server(echo, "127.0.0.1", port)
    with closing(Network(config)) as network, closing(listener):
        await network.intercept_peers()
        await network.intercept_servers()
        network.cut([("n1", target)])
        connections = {}
        for name in "n1", "n2":
            own = network.config_for(name)
            check_rules(own)
            server = own.models[0].servers[0].split("/")[2]
            address = split_address(server if target == SERVERS else own.nodes[2].peer)
            connections[name] = await asyncio.open_connection(*address)
            connections[name][1].write(f"Bearer {own.models[0].api_key}\r\n\r\n".encode())
        assert await connections["n2"][0].read(100)
        assert not await echoes(connections["n1"])
        network.mend([("n1", target)], reset=reset)
        assert await echoes(connections["n1"]) != reset
        for _, writer in connections.values():
            writer.close()


@pytest.mark.parametrize("reused", [False, True])
async def test_a_request_that_a_cut_delivers_late_is_recorded_as_held(tmp_path, reused):
    """Its sender gave it up during the cut, and the server sees it all the same."""
    spec, links = PoolSpec.sized(3, speed=50, record_dir=tmp_path), [("n1", SERVERS)]
    chat = {"messages": [{"role": "user", "content": "a\n\nb"}], "stream": True, "max_tokens": 5}
    with LocalPool(spec), closing(Network(lay_out(1, spec.models()))) as network:
        await network.intercept_servers()
        url = network.config_for("n1").models[0].servers[0] + "/chat/completions"
        async with aiohttp.ClientSession(headers={"Authorization": "Bearer n1"}) as session:
            if reused:
                await (await session.post(url, json=chat)).read()
            network.cut(links)
            cut_at = time.time()
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(session.post(url, json=chat), 1)
        mended_at = time.time()
        network.mend(links, reset=False)
        while len(seen := list(read_folders([tmp_path]))) <= reused:
            await asyncio.sleep(0.02)
    *earlier, held = sorted(seen, key=lambda attempt: attempt.start)
    assert [attempt.held_since for attempt in earlier] == [None] * reused
    assert cut_at <= held.held_since <= mended_at <= held.start


def test_a_write_that_syncs_itself_meets_the_disks_error(machine, tmp_path):
    machine.set(write_error=errno.EIO)
    code = "os.pwritev(os.open('data/log', os.O_RDWR | os.O_DSYNC), [b'abcd'], 0)"
    assert "Input/output error" in run_on(machine, tmp_path, code).stderr


async def test_a_slow_link_delivers_everything_in_order_and_ever_later():
    config = lay_out(2, [Model(name="m", servers=("http://127.0.0.1:1/v1",))])
    listener = await asyncio.start_server(echo, *split_address(config.nodes[1].peer))
    with closing(Network(config)) as network, closing(listener):
        await network.intercept_peers()
        address = split_address(network.config_for("n1").nodes[1].peer)
        reader, writer = await asyncio.open_connection(*address)
        network.lag([("n1", "n2")], most_s=60)
        await asyncio.sleep(0.2)
        sent_at = time.monotonic()
        writer.write(b"a")
        assert await reader.read(1) == b"a"
        assert time.monotonic() - sent_at >= 0.6
        writer.write(b"b")
        assert not await echoes((reader, writer))
        network.mend([("n1", "n2")], reset=False)
        assert await reader.read(1) == b"b"
        writer.close()
