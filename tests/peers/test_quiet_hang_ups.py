"""A peer that stops in the middle of a handshake is no cause for a warning."""

import asyncio
import gc
import socket
import ssl
from itertools import product
from unittest.mock import Mock

import pytest
import uvloop

from keelhaul.eventloop.lookups import connect_to_any
from keelhaul.peers.link import FORMAT, framed
from keelhaul.peers.mesh import Mesh, Security
from keelhaul.runtime.bugs import handle_loop_error


def test_a_tls_dial_that_is_reset_as_it_is_cancelled_logs_nothing(caplog):
    tls, handler = ssl.create_default_context(), Mock(wraps=handle_loop_error)

    async def dial(reset_turn, cancel_turn):
        listening = socket.create_server(("127.0.0.1", 0))
        host, port = listening.getsockname()
        task = asyncio.create_task(
            connect_to_any(asyncio.Protocol, [host], port, host=host, tls=tls)
        )
        for turn in range(6):
            if turn == reset_turn:
                listening.close()
            if turn == cancel_turn:
                task.cancel()
            await asyncio.sleep(0)
        await asyncio.gather(task, return_exceptions=True)

    async def in_every_order():
        asyncio.get_running_loop().set_exception_handler(handler)
        for turns in product(range(6), repeat=2):
            await dial(*turns)
        gc.collect()

    uvloop.run(in_every_order())
    assert handler.called and not caplog.records


@pytest.mark.parametrize("hang_ups", [1, 2])
async def test_only_a_second_hang_up_on_the_proof_casts_doubt_on_the_secret(caplog, hang_ups):
    calls, is_over = [], asyncio.Event()

    async def hang_up(reader, writer):
        calls.append(writer)
        if len(calls) <= hang_ups:
            writer.write(nonce := framed(FORMAT + b"n" * 32))
            await reader.readexactly(len(nonce) + 1)
        else:
            is_over.set()
        writer.close()

    async with await asyncio.start_server(hang_up, "127.0.0.1", 0) as server:
        addresses = {1: (server.sockets[0].getsockname(),)}
        mesh = Mesh(lambda: addresses, bytes, Security(lambda: [b"secret"]), Mock())
        dialling = asyncio.create_task(mesh.dial())
        await asyncio.wait_for(is_over.wait(), 20)
        dialling.cancel()
        await asyncio.gather(dialling, return_exceptions=True)
    assert ["secrets" in record.cause for record in caplog.records] == [True] * (hang_ups - 1)
