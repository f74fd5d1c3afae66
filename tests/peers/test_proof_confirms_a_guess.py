"""Without the secret, the other end of a peer's connection learns nothing (docs/guarantees.md).

The manual promises that of callers. This asks the same of a listener at an address that is dialled.
"""

import socket

from support.open_bugs import open_bug
from support.site import CLUSTER, Site

from keelhaul.config.schema import split_address
from keelhaul.peers.link import FORMAT, framed
from keelhaul.peers.sealing import OneTimeKey, Seal


def read_frame(stream):
    return stream.read(int.from_bytes(stream.read(4)))


@open_bug("K22", "one handshake tells the right guess from a wrong one")
def test_a_listener_without_the_secret_cannot_check_guesses_at_it(tmp_path):
    key = OneTimeKey()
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
    assert not fits(CLUSTER.secret), "one handshake tells the right guess from a wrong one"
