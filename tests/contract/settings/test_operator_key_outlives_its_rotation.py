"""A key that is replaced in the Secret stops working within seconds.

The chart has one `operator-token`, which nodes watch. It goes from A to B, back to A (a revert,
which is left out with a warning), and then to a fresh C. Only C is in any file.
"""

import time

import pytest
from support.machines import Machines
from support.waiting import within

from keelhaul.config.schema import Cluster, Key

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NODES = ["n1", "n2", "n3"]


def check(folder, tokens):
    (secret := folder / "operator-token").write_text("A")
    settings = {"keys": (Key(f"file:{secret}"),), "cluster": Cluster(workers=1, secret="s" * 16)}
    with Machines(folder, **settings) as m:
        file = m.file(NODES)
        for name in NODES:
            words = ["--config", file, "--watch-config", "--name", name, "--data", m.folder(name)]
            m.spawn(name, ["node", *words])
        m.wait_ready(*NODES)
        for token in tokens:
            secret.write_text(token)
            time.sleep(10)

        def works(token):
            m.token = token
            return m.call("n1", "/v1/jobs")[0] == 200

        assert within(10, lambda: works("C"))
        working = [token for token in "ABC" if works(token)]
        assert working == ["C"], (
            f"every file has only C, but {working} are operators' keys. Warnings: "
            f"{m.warnings('n1')}"
        )


def test_a_replaced_key_stops_working_after_a_revert(tmp_path):
    check(tmp_path, "BAC")


def test_control_with_no_revert(tmp_path):
    check(tmp_path, "BC")
