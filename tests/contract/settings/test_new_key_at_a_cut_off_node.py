"""A node that cannot hear of a new key must not call it unknown."""

from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import Cluster, Key

SETTINGS = {"cluster": Cluster("s" * 16), "keys": (Key("operator-token"),)}


def test_a_node_that_was_just_cut_off_does_not_say_401_to_a_key_just_issued(tmp_path):
    with machines_in(tmp_path, 3, relays=True, **SETTINGS) as machines:
        machines.token = "operator-token"
        node, leader = machines.follower(), machines.leader()

        def status_for(token, path="/v1/models"):
            headers = {"Authorization": f"Bearer {token}"}
            return machines.call(node, path, headers=headers)[0]

        machines.isolate(node)
        status, issued = machines.call(leader, "/v1/keys", {"tenant": "acme"})
        assert status == 201
        assert status_for(issued["token"]) == 503
        # Once its last confirmation runs out, the status is open to the last known keys.
        assert within(10, lambda: status_for(machines.token) == 503)
        assert status_for(machines.token, "/v1/cluster") == 200
        assert status_for(issued["token"], "/v1/cluster") == 503
        machines.mend()
        assert within(20, lambda: status_for(issued["token"]) == 200)
        assert within(20, lambda: status_for(issued["token"] + "x") == 401)
