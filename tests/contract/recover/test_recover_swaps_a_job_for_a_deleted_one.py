"""`recover` drops an acknowledged job that its log holds, and revives the key's deleted job.

The promise: `recover` takes each partition's newest log, and only jobs and deletions
that are newer than the folders are lost or undone.
"""

import time

import pytest
from support.machines import job, machines_in
from support.recovering import recover
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(600)]


def story(tmp_path, *, is_cut):
    with machines_in(tmp_path, 3, relays=True) as m:
        time.sleep(4)
        lead, last = m.leader(), m.follower()
        first = m.submit(lead, "Secret.", "key", open=True)
        assert m.call(last, f"/v1/jobs/{first}?wait=10")[1]["waiting"]
        if is_cut:
            m.isolate(last)
            time.sleep(4)
        assert m.call(lead, f"/v1/jobs/{first}/cancel", method="POST")[0] == 200
        assert m.call(lead, f"/v1/jobs/{first}", method="DELETE")[0] == 204
        body = job("Corrected.", open=True)
        follows = {"Keelhaul-Follows": str(m.call(lead, "/v1/jobs", body, key="key")[1]["follows"])}
        status, second = m.call(lead, "/v1/jobs", body, key="key", headers=follows)
        assert status == 202
        assert m.call(lead, f"/v1/jobs/{second['id']}?wait=10")[1]["waiting"]

        def archived():
            return sum(p.stat().st_size for p in m.folder(last).rglob("*.journal"))

        def seen():
            return [m.call(last, f"/v1/jobs/{id}")[0] for id in (first, second["id"])]

        before = archived()
        m.mend()
        assert within(20, lambda: seen() == [404, 200])
        # The other disks are lost just after this node has caught up, and archived the deletion.
        within(2, lambda: archived() > before)
        m.kill(*m.founders)
        printed = recover(m, last)
        assert seen() == [404, 200], f"(the deleted job, the later one)\n{printed}"


def test_recover_keeps_what_the_last_node_had_served(tmp_path):
    """The node's next write to its log closes the window, so this tries up to six times."""
    for number in range(6):
        (folder := tmp_path / str(number)).mkdir()
        story(folder, is_cut=True)


def test_control_with_no_cut(tmp_path):
    story(tmp_path, is_cut=False)
