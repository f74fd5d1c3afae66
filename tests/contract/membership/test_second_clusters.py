"""Nothing forms or leads a second cluster beside the one that has the jobs."""

import re
import shutil
import time

import pytest
from support.machines import Machines, machines_in
from support.open_bugs import open_bug
from support.reconfiguring import change_to, reconfigure, statuses, why_unready
from support.recovering import recover
from support.waiting import repeating, within

from keelhaul.config.schema import Cluster

NODES = ["n1", "n2", "n3"]


def lose_disk(m, *machines):
    m.kill(*machines)
    for machine in machines:
        shutil.rmtree(m.folder(machine))


def test_an_emptied_first_node_with_its_old_file_joins_its_cluster(tmp_path):
    with machines_in(tmp_path, 1) as m:
        change_to(m, NODES, "n1")
        jobs = m.completed("n2", 10)
        lose_disk(m, "n1")
        m.start("n1")
        m.wait_ready("n1")
        assert statuses(m, "n1", jobs) == {200}
        assert m.submit("n1", "job-0", "job-0") == jobs["job-0"]["id"]


def test_founders_hear_the_cluster_that_one_of_them_belonged_to(tmp_path):
    with machines_in(tmp_path, 3) as m:
        jobs = m.completed("n1", 5)
        lose_disk(m, "n3")
        new = m.file(["a", "b", "n3"], "new")
        m.start("a", "b", file=new)
        assert within(60, lambda: "for n3, to form" in why_unready(m, "a"))
        m.start("n3", file=new)
        m.wait_ready("n3")
        assert statuses(m, "n3", jobs) == {200}
        assert not m.is_ready("a") and not m.is_ready("b")


def test_a_disk_from_before_growth_waits_for_the_nodes_of_its_file(tmp_path):
    with machines_in(tmp_path, 1) as m:
        m.stop("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "older")
        m.start("n1")
        m.wait_ready("n1")
        grown = change_to(m, NODES, "n1")
        jobs = m.completed("n2", 1)

        lose_disk(m, "n1")
        (tmp_path / "older").rename(m.folder("n1"))
        m.pause("n2", "n3")
        m.start("n1", file=grown)
        with repeating(lambda: statuses(m, "n1", jobs) | {m.post("n1")[0]}, pause_s=0.1) as asked:
            assert within(60, lambda: "n2, n3 to say who votes" in why_unready(m, "n1"))
            time.sleep(8)
        assert set().union(*(seen for *_, seen in asked)) <= {0, 503}

        m.resume("n2", "n3")
        m.wait_ready(*NODES)
        assert statuses(m, "n1", jobs) == {200}


@pytest.mark.heavy
@pytest.mark.parametrize("founders", [1, 2])
def test_an_emptied_node_of_five_does_not_free_a_disk_from_before_growth(tmp_path, founders):
    five = *NODES, "n4", "n5"
    with machines_in(tmp_path, founders) as m:
        m.pause("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "older")
        m.resume("n1")
        grown = change_to(m, five, "n1")
        jobs = m.completed("n2", 3)
        m.kill(*five)
        for machine in "n1", "n2":
            shutil.rmtree(m.folder(machine))
        (tmp_path / "older").rename(m.folder("n1"))
        m.start("n1", "n2", file=grown)
        assert not within(8, lambda: m.is_ready("n1"))
        assert "to say who votes" in why_unready(m, "n1")
        m.start(*five[2:], file=grown)
        m.wait_ready(*five)
        assert statuses(m, "n1", jobs) == statuses(m, "n2", jobs) == {200}


@pytest.mark.heavy
@pytest.mark.parametrize("founders", [3, 5])
def test_an_emptied_node_does_not_join_an_old_disk_and_a_peer_that_missed_the_growth(
    tmp_path, founders
):
    five = *NODES, "n4", "n5"
    with machines_in(tmp_path, founders) as m:
        if founders > 3:
            change_to(m, NODES, "n1")
        for machine in m.founders[3:]:
            assert within(30, lambda machine=machine: not m.alive(machine))
            shutil.rmtree(m.folder(machine))
        m.kill("n2")
        m.completed("n1", 1, "earlier")
        m.pause("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "older")
        m.resume("n1")
        m.start("n4", "n5", file=(grown := m.file(five, "grown")))
        assert reconfigure(m, grown, "n1").returncode == 0
        jobs = m.completed("n4", 3)
        m.kill(*five)
        for machine in "n1", "n3":
            shutil.rmtree(m.folder(machine))
        (tmp_path / "older").rename(m.folder("n1"))
        m.start(*NODES, file=grown)
        assert not within(10, lambda: m.is_ready("n1"))
        assert "n4, n5 to say who votes" in why_unready(m, "n3")
        m.start("n4", "n5")
        m.wait_ready(*five)
        assert statuses(m, "n1", jobs) == statuses(m, "n3", jobs) == {200}


@pytest.mark.parametrize(
    ("members", "waiting"),
    [pytest.param(NODES, ["n4", "n5"], marks=pytest.mark.heavy), (NODES[:2], ["n3"])],
)
def test_nodes_that_wait_to_be_added_do_not_free_a_disk_from_before_growth(
    tmp_path, members, waiting
):
    with machines_in(tmp_path, 1) as m:
        m.pause("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "older")
        m.resume("n1")
        change_to(m, members, "n1")
        jobs = m.completed("n2", 3)
        m.kill(*members)
        shutil.rmtree(m.folder("n1"))
        (tmp_path / "older").rename(m.folder("n1"))
        m.start("n1", *waiting, file=m.file([*members, *waiting], "next"))
        assert not within(10, lambda: m.is_ready("n1"))
        m.start(*members[1:])
        m.wait_ready(*members)
        assert statuses(m, "n1", jobs) == {200}


@pytest.mark.heavy
@pytest.mark.parametrize("was_recovered", [False, True])
def test_no_later_partition_leads_alone_after_a_growth_that_it_lacks(tmp_path, was_recovered):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=1, partitions=2)) as m:
        if was_recovered:
            m.stop("n1")
            recover(m, "n1")
        m.completed("n1", 4)
        m.pause("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "older")
        m.resume("n1")
        grown = change_to(m, NODES, "n1")
        jobs = m.completed("n2", 20, "later")
        lose_disk(m, "n1")
        m.kill("n2", "n3")
        (tmp_path / "older").rename(m.folder("n1"))
        seen = len(m.log("n1"))
        m.start("n1", file=grown)
        assert within(20, lambda: "to say who votes" in m.log("n1")[seen:])
        # Only the first partition's membership is asked for, so that is all that n2 tells.
        m.start("n2")
        assert within(20, lambda: "membership changed" in m.log("n1")[seen:])
        m.kill("n2")
        assert not within(4, lambda: "took over" in m.log("n1")[seen:])
        assert statuses(m, "n1", jobs) == {503}
        m.start("n2", "n3")
        m.wait_ready(*NODES)
        assert statuses(m, "n1", jobs) == {200}


# To the founder it is just like a restart before the growth.
nobody_knows = open_bug("L53", "a job was denied")


@pytest.mark.heavy
@pytest.mark.parametrize("founders", [1, 2])
@pytest.mark.parametrize("others_run", [True, pytest.param(False, marks=nobody_knows)])
def test_a_disk_and_a_file_from_before_growth_deny_no_job(tmp_path, founders, others_run):
    """A second founder comes back empty, with the old file too."""
    five = *NODES, "n4", "n5"
    with machines_in(tmp_path, founders) as m:
        m.pause("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "older")
        m.resume("n1")
        change_to(m, five, "n1")
        jobs = m.completed("n3", 3)
        m.kill(*(m.founders if others_run else five))
        for machine in m.founders:
            shutil.rmtree(m.folder(machine))
        (tmp_path / "older").rename(m.folder("n1"))
        with repeating(lambda: statuses(m, "n1", jobs), pause_s=0.05) as reads:
            m.start(*m.founders, file=m.root / "keelhaul.toml")
            within(20, lambda: m.is_ready("n1"))
        found = statuses(m, "n1", jobs).union(*(seen for *_, seen in reads))
        assert found <= {0, 200, 503}, "a job was denied"


def test_a_sole_voter_goes_on_once_every_node_of_its_file_has_answered(tmp_path):
    with machines_in(tmp_path, 1) as m:
        jobs = m.completed("n1", 1)
        m.stop("n1")
        m.start("n1", "n2", file=(grown := m.file(NODES, "grown")))
        assert within(60, lambda: "for n3 to say who votes" in why_unready(m, "n1"))
        m.start("n3", file=grown)
        m.wait_ready("n1")
        assert statuses(m, "n1", jobs) == {200}


def test_with_every_mount_missing_a_cluster_id_forbids_forming(tmp_path):
    with machines_in(tmp_path, 3) as m:
        jobs = m.completed("n1", 3)
        (cluster_id,) = set(re.findall(r'formed a new cluster.*"([0-9a-f]{32})"', m.log("n2")))
        assert m.stop(*NODES) == [0, 0, 0]
        m.file(NODES, cluster=Cluster(workers=1, id=cluster_id))
        for node in NODES:
            m.start(node, data=tmp_path / f"mount-point-{node}")
        assert within(60, lambda: all("cluster.id" in why_unready(m, node) for node in NODES))
        time.sleep(2)
        assert statuses(m, "n1", jobs) == {503}

        m.kill("n1", "n2")
        m.start("n1", "n2")
        m.kill("n3")
        m.start("n3")
        m.wait_ready(*NODES)
        assert statuses(m, "n1", jobs) == {200}
        m.kill("n3")
        m.start("n3", file=m.file(NODES, "other", cluster=Cluster(workers=1, id="0" * 32)))
        assert m.children["n3"].wait(60) == 1
        assert f"belongs to {cluster_id}" in m.log("n3")


@pytest.mark.parametrize("count", [1, 3])
def test_no_cluster_forms_on_folders_that_hold_something(tmp_path, count):
    with machines_in(tmp_path, count) as m:
        m.kill(*m.founders)
        for node in m.founders:
            moved = m.folder(node).rename(tmp_path / "old-disk")
            m.folder(node).mkdir()
            moved.rename(m.folder(node) / "old-disk")
        m.start(*m.founders)
        for node in m.founders:
            assert m.children[node].wait(60) == 1
            assert "it holds old-disk" in m.log(node)
            assert [path.name for path in m.folder(node).iterdir()] == ["old-disk"]


@pytest.mark.parametrize("place", [".", "old/n1"])
def test_up_forms_no_cluster_beside_a_misplaced_folder(tmp_path, place):
    with Machines(tmp_path) as m:
        (tmp_path / "data" / place).mkdir(parents=True)
        (tmp_path / "data" / place / "identity").touch()
        refused = m.run("up", "--config", m.file(["n1"]), "--data", tmp_path / "data")
        assert (refused.returncode, "is a node's folder" in refused.stderr) == (1, True)


def test_a_new_mount_counts_as_empty_and_a_start_deletes_nothing_of_others(tmp_path):
    with Machines(tmp_path) as m:
        (m.folder("n1") / "lost+found").mkdir(parents=True)
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        m.kill("n1")
        (m.folder("n1") / "split-2").mkdir()
        theirs = [m.folder("n1") / name for name in ("split-train.jsonl", "split-1", "split-2/a")]
        for path in theirs:
            path.write_text("A user's own.")
        m.start("n1")
        m.wait_ready("n1")
        assert all(path.exists() for path in theirs)
