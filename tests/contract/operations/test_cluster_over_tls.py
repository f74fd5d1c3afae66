"""The API and the traffic between nodes, with each kind of certificate."""

import socket
import ssl

from support.certificates import self_signed, signed_by
from support.local_cluster import eventually, running_cluster

from keelhaul.client import Client
from keelhaul.config.schema import Tls, split_address
from keelhaul.local.fetch import fetch

STEPS = [{"instruction": "Answer.", "max_tokens": 20}] * 2


def run_everywhere(cluster, trusted):
    context = ssl.create_default_context(cafile=trusted)
    for url in cluster.urls:
        with Client(url, tls=context) as client:
            assert client.wait(client.submit("Question", STEPS).id).status == "completed"


def peer_port_says(cluster, trusted):
    """What a caller with no certificate of its own hears first."""
    host, port = split_address(cluster.config.nodes[0].peer)
    context = ssl.create_default_context(cafile=trusted)
    with context.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as peer:
        try:
            return peer.recv(100)
        except OSError:
            return b""


def test_one_self_signed_certificate_serves_every_node(tmp_path):
    certificate, _ = self_signed(tmp_path)
    with running_cluster(
        tmp_path, settings={"tls": Tls(certificate="node.pem", private_key="node.key")}
    ) as (cluster, _):
        run_everywhere(cluster, certificate)
        assert b"keelhaul" in peer_port_says(cluster, certificate)
        assert fetch(cluster.urls[0].replace("https", "http") + "/healthz")[0] == 0


def test_an_authority_admits_only_the_nodes_that_it_signed(tmp_path):
    authority = self_signed(tmp_path, "authority")
    signed_by(authority, tmp_path)
    tls = Tls(certificate="node.pem", private_key="node.key", authority="authority.pem")
    with running_cluster(tmp_path, settings={"tls": tls}) as (cluster, _):
        run_everywhere(cluster, authority[0])
        assert peer_port_says(cluster, authority[0]) == b""

        cluster.stop("n3")
        signed_by(authority, tmp_path)  # a renewal, on one node
        cluster.start("n3")
        cluster.wait_ready()
        run_everywhere(cluster, authority[0])


def served_certificates(cluster):
    addresses = [address for node in cluster.config.nodes for address in (node.api, node.peer)]
    return {ssl.get_server_certificate(split_address(address)) for address in addresses}


def test_a_reload_renews_the_certificate_unless_it_is_half_written(tmp_path):
    certificate, key = self_signed(tmp_path)
    old = certificate.read_text()
    tls = Tls(certificate="node.pem", private_key="node.key")
    with running_cluster(tmp_path, settings={"tls": tls}) as (cluster, _):
        new_certificate, new_key = self_signed(tmp_path, "renewed")
        certificate.write_text(new_certificate.read_text())
        cluster.reload()
        eventually(lambda: all("are refused" in cluster.log(n).read_text() for n in cluster.names))
        assert served_certificates(cluster) == {old}

        key.write_text(new_key.read_text())
        cluster.reload()
        eventually(lambda: served_certificates(cluster) == {certificate.read_text()})
        # The others dial a restarted node, which trusts only the new certificate.
        cluster.restart("n3")
        cluster.wait_ready()
        run_everywhere(cluster, certificate)
