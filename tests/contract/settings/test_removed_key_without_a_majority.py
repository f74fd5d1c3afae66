"""No machine honours a key 5 s after its removal (docs/guarantees.md)."""

import time

from support.open_bugs import open_bug
from support.site import KEYS, Site, bearer

from keelhaul.config.schema import Key

FORMER = Key("a-former-operators-token")


@open_bug("K21", "the removed key read the status")
def test_a_node_that_is_cut_off_refuses_a_removed_operators_key(tmp_path):
    with Site(tmp_path, relays=True) as site:
        site.form(keys=(*KEYS, FORMER))
        leader = site.leader()
        far = next(node for node in site.nodes if node != leader)
        site.isolate(far)
        site.apply(at=leader, keys=KEYS)
        time.sleep(6)
        status, _ = site.call(far, "/v1/status", headers=bearer(FORMER))
        assert status != 200, "the removed key read the status"
