"""After an upgrade from 0.6.0, steps follow a model whose servers differ only in their queries."""

import pytest
from support.model_servers import chats, model
from support.releases import release
from support.site import OPERATOR, Site
from support.waiting import within

from keelhaul.config.schema import Model
from keelhaul.local.processes import KEELHAUL

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.idle,
    pytest.mark.parametrize("change", ["rename_by_reload", "removal_undone_by_apply"]),
]


def run(tmp_path, change, command):
    with Site(tmp_path) as m:
        gateway, small = m.add_server(), model("small", m.add_server())
        urls = tuple(f"{gateway.url}?replica={n}" for n in range(2))
        m.nodes = ["n1"]
        file = m.write("n1", models=(small, Model("large", urls, "llama")))
        m.start("n1", file=file, command=release("0.6.0"))
        m.wait_ready("n1")
        m.stop("n1")
        m.start("n1", command=command)
        m.wait_ready("n1")
        at = "--url", m.url("n1"), "--key", OPERATOR.token
        steps = [
            {"instruction": text, "models": ["large"]} for text in ("Think 7 s.", "Think 0 s.")
        ]
        job = m.submit("n1", steps=steps, timeout_s=25)
        assert within(10, lambda: chats(gateway))
        if change == "rename_by_reload":
            m.edit("n1", models=(small, Model("big", urls, "llama")))
        else:
            for each in m.write("without", models=(small,)), file:
                assert m.run("apply", "--config", each, *at, command=command).returncode == 0
        ended = m.call("n1", f"/v1/jobs/{job}?wait=40", timeout_s=50)[1]
        assert ended["status"] == "completed", ended["error"]


def test_steps_follow_a_rename(tmp_path, change):
    run(tmp_path, change, KEELHAUL)


def test_control_on_0_6_0(tmp_path, change):
    run(tmp_path, change, release("0.6.0"))
