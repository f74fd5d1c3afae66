"""With most disks nearly full "new jobs get `busy`", and "deleting, cancelling and lowering
retention work on full disks". Clients of the chart use its Service (docs/kubernetes.md).

Every node keeps every job on a volume of one size, so all three get nearly full together.
"""

from contextlib import ExitStack

import pytest
from support.chart import installed
from support.kubernetes import PROGRAMS
from support.small_disk import mounted, nearly_fill

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.idle,
    pytest.mark.skipif(PROGRAMS is None, reason="needs KEELHAUL_KUBERNETES"),
]
PODS = ["kh-0", "kh-1", "kh-2"]


def check(folder, full):
    with ExitStack() as stack:
        disks = {
            p: stack.enter_context(mounted(folder / p / "var/lib/keelhaul", 120)) for p in PODS
        }
        kh = stack.enter_context(installed(folder, prefixes={p: disks[p][0] for p in PODS}))
        path = f"/v1/jobs/{kh.submit('kh-0')[1]['id']}?wait=10"
        assert kh.ask("kh-0", path)[1]["status"] == "completed"
        for pod in full:
            nearly_fill(disks[pod][1])
        kh.until(20, lambda: False)
        assert [kh.ask(pod, path)[0] for pod in PODS] == [200] * 3
        assert kh.endpoints(), (
            "every pod serves reads when it is asked directly, but the Service has no endpoint, "
            "so no client can read, cancel or delete a job: "
            f"{kh.ask('kh-0', '/readyz')[1]['detail']}"
        )


def test_clients_can_read_and_delete_when_every_volume_is_nearly_full(tmp_path):
    check(tmp_path, PODS)


def test_control_with_one_volume_nearly_full(tmp_path):
    check(tmp_path, PODS[:1])
