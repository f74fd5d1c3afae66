"""Clusters that were restored, vouched for or gave jobs up under 0.5.0, and are then upgraded."""

import shutil

import pytest
from support.machines import Machines
from support.reconfiguring import why_unready
from support.recovering import back_up, recover, restore, try_to_recover
from support.releases import release
from support.stored_jobs import archive_of, compact_logs, feed, place_of, statuses
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = pytest.mark.heavy
THREE = ["n1", "n2", "n3"]


def start_old(m, *nodes, **how):
    m.start(*nodes, file=m.root / "keelhaul.toml", command=release("0.5.0"), **how)
    m.wait_ready(*nodes)


def upgrade_beside_n3(m):
    """n3 was left out, and stays so until it is emptied."""
    m.stop("n1", "n2")
    m.start("n3")
    m.start("n1", "n2", vouch=True)
    m.wait_ready("n1", "n2")
    assert within(20, lambda: "another history" in why_unready(m, "n3"))


def abandon_missing_jobs(m):
    m.stop("n2")
    words = ["node", "--config", m.root / "keelhaul.toml", "--name", "n2"]
    words += ["--data", m.folder("n2"), "--abandon-missing-jobs"]
    m.spawn("n2", words, command=release("0.5.0"))


def rejoin_n3(m):
    m.kill("n3")
    shutil.rmtree(m.folder("n3"))
    m.start("n3")
    m.wait_ready("n3")


@pytest.mark.parametrize("is_compacted", [False, True])
def test_a_machine_that_a_restore_left_out_stays_out(tmp_path, is_compacted):
    with Machines(tmp_path, cluster=Cluster(workers=1, partitions=2)) as m:
        m.file(THREE)
        start_old(m, *THREE)
        jobs = m.completed("n1", 5)
        back_up(m, "n1", "n2", command=release("0.5.0"))
        given_up = m.completed("n3", 20, "given-up")
        cursors = [m.call("n1", "/v1/ended")[1]["cursor"]]
        m.kill(*THREE)
        for node in "n1", "n2":
            restore(m, node, command=release("0.5.0"))
        start_old(m, "n1", "n2", vouch=True)
        unread = m.completed("n1", 25, "after")
        jobs |= unread
        if is_compacted:
            compact_logs(m, ["n1", "n2"])
        feed_now = feed(m, "n1")
        cursors.append(m.call("n1", "/v1/ended?limit=3")[1]["cursor"])

        upgrade_beside_n3(m)
        assert (statuses(m, "n1", jobs), statuses(m, "n2", given_up)) == ({200}, {404})
        from_before, from_after = (feed(m, "n1", cursor) for cursor in cursors)
        assert {job["id"] for job in unread.values()} <= set(from_before)
        assert len(from_after) == len(feed_now) - 3
        shutil.copytree(m.folder("n3"), m.folder("left-out"))
        rejoin_n3(m)
        assert statuses(m, "n3", jobs) == {200}

        m.kill(*THREE)
        refused = try_to_recover(m, "n1", "left-out")
        assert refused.returncode == 1 and "different histories" in refused.stderr


def test_jobs_that_were_abandoned_stay_gone_and_a_backup_from_before_that_is_no_obstacle(tmp_path):
    with Machines(tmp_path) as m:
        m.file(THREE)
        start_old(m, *THREE)
        abandoned = m.completed("n1", 2)
        for node in THREE:
            place_of(m, node, abandoned["job-1"]["id"])
        compact_logs(m, THREE)
        back_up(m, "n3", command=release("0.5.0"))
        m.kill(*THREE)
        for node in "n1", "n2":
            shutil.rmtree(archive_of(m, node))
        start_old(m, "n1", "n2", vouch=True)
        abandon_missing_jobs(m)
        assert statuses(m, "n1", abandoned) == statuses(m, "n2", abandoned) == {404}
        jobs = m.completed("n1", 3, "later")

        upgrade_beside_n3(m)
        rejoin_n3(m)
        assert (statuses(m, "n3", jobs), statuses(m, "n3", abandoned)) == ({200}, {404})
        m.kill(*THREE)
        restore(m, "n3")
        recover(m, "n3", "n1")
        assert statuses(m, "n3", jobs | abandoned) == {200}


def test_a_machine_with_abandoned_jobs_stays_out_though_it_took_part_in_the_last_vouch(tmp_path):
    with Machines(tmp_path) as m:
        m.file(four := [*THREE, "n4"])
        start_old(m, *four)
        back_up(m, *four, command=release("0.5.0"))
        m.kill(*four)
        for node in four:
            restore(m, node, command=release("0.5.0"))
        start_old(m, *four, vouch=True)
        abandoned = m.completed("n1", 2)
        for node in four:
            place_of(m, node, abandoned["job-1"]["id"])
        compact_logs(m, four)
        m.kill(*four)
        for node in THREE:
            shutil.rmtree(archive_of(m, node))
        # Three of four need no vouch.
        start_old(m, *THREE)
        abandon_missing_jobs(m)
        assert [statuses(m, node, abandoned) for node in THREE] == [{404}] * 3

        m.stop(*THREE)
        m.start(*four)
        m.wait_ready(*THREE)
        assert within(20, lambda: "another history" in why_unready(m, "n4")), statuses(
            m, "n4", abandoned
        )
        m.kill("n4")
        shutil.rmtree(m.folder("n4"))
        m.start("n4")
        m.wait_ready("n4")
        assert statuses(m, "n4", abandoned) == {404}
