"""Without the secret, the other end of a peer's connection learns nothing (docs/guarantees.md).

The manual promises that of callers. This asks the same of a listener at an address that is dialled.
"""

import asyncio
import socket
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest
from support.scripted_server import until
from support.site import CLUSTER, Site

from keelhaul.config.schema import split_address
from keelhaul.peers.link import EARLIER_FORMAT, FORMAT, framed
from keelhaul.peers.mesh import Mesh, Security
from keelhaul.peers.protocol import FULL_STOP
from keelhaul.peers.sealing import OneTimeKey, Seal, point_for


def read_frame(stream):
    return stream.read(int.from_bytes(stream.read(4)))


@pytest.mark.parametrize("staked", ["another-secret-of-enough-length", CLUSTER.secret])
def test_a_listener_can_check_only_the_guess_that_it_staked_its_key_on(tmp_path, staked):
    key = OneTimeKey(staked.encode())
    with Site(tmp_path) as site, socket.create_server(split_address(site.peer("n2"))) as listener:
        listener.settimeout(60)
        site.start("n1", file=site.file(["n1", "n2"]))
        proof = b""
        # A node hangs up on a listener that answers late, and dials again.
        while not proof:
            with listener.accept()[0] as link, link.makefile("rb") as stream:
                try:
                    link.sendall(framed(FORMAT + key.public))
                    opening, proof = read_frame(stream), read_frame(stream)
                except ConnectionError:
                    continue
    agreement = key.agree(opening.removeprefix(FORMAT), dialled=False)

    def fits(guess):
        seal = Seal(guess.encode(), agreement, FORMAT + b"dialler")
        return seal.open(memoryview(proof), ()) is not None

    assert not fits("another-secret-of-enough-length")
    assert fits(CLUSTER.secret) == (staked == CLUSTER.secret)


def test_the_base_point_is_that_of_rfc_9380_and_never_on_the_twist():
    # The first vector of curve25519_XMD:SHA-512_ELL2_NU_.
    number = 0x608D892B641F0328523802A6603427C26E55E6F27E71A91A478148D45B5093CD
    assert point_for(number) == 0x51125222DA5E763D97F3C10FCC92EA6860B9CCBBD2EB1285728F566721C1E65B
    prime = 2**255 - 19
    for x in map(point_for, range(1, 50)):
        assert pow(x**3 + 486662 * x**2 + x, (prime - 1) // 2, prime) == 1


@pytest.mark.parametrize("is_strong", [False, True])
async def test_a_listener_that_claims_an_earlier_release_gets_its_proof_only_if_allowed(is_strong):
    openings = []

    async def answer(reader, writer):
        with closing(writer), suppress(ConnectionError, asyncio.IncompleteReadError):
            writer.write(framed(EARLIER_FORMAT + OneTimeKey(None).public))
            openings.append((await reader.readexactly(4 + len(FORMAT)))[4:])

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
        address = server.sockets[0].getsockname()
        mesh = Mesh(lambda: {1: (address,)}, bytes, Security(lambda: [b"secret"]), Mock())
        mesh.may_warn_earlier_release = lambda: is_strong
        dialling = asyncio.create_task(mesh.dial())
        await until(lambda: len(openings) >= 3 and 1 in mesh.refusals)
        dialling.cancel()
    assert (EARLIER_FORMAT in openings) == is_strong and mesh.refusals[1] == FULL_STOP
