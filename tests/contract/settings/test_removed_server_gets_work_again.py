"""Promise (docs/guarantees.md): "Every ready machine uses new settings within 5 s." Runbook 09,
"Take a model server out": drain it, then remove it from both lists and apply again.

Three servers are behind one gateway, which tells them apart by a query.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support.model_servers import chats
from support.site import Site

from keelhaul.config.schema import Model


def take_a_server_out(tmp_path, separator):
    with Site(tmp_path) as site:
        gateway = site.add_server()
        urls = tuple(f"{gateway.url}{separator}{name}" for name in ("first", "second", "third"))
        site.form(models=(Model("small", urls, slots=2),))
        site.change(models=(Model("small", urls, slots=2, draining=urls[:1]),))
        site.apply(models=(Model("small", urls[1:], slots=2),))
        time.sleep(6)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(site.finish, ["Think 0.2 s."] * 40))
        sent = Counter(
            name for r in chats(gateway) for name in ("first", "second", "third") if name in r.path
        )
        assert not sent["first"], f"expected nothing at the removed first server, got {dict(sent)}"


def test_a_removed_server_with_a_query_gets_no_work(tmp_path):
    take_a_server_out(tmp_path, "?deployment=")


def test_control_with_servers_that_differ_in_their_paths(tmp_path):
    take_a_server_out(tmp_path, "/deployment/")
