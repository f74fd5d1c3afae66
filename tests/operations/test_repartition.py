"""A running cluster gets more partitions, and keeps its jobs, keys, cursors and tags."""

import shutil
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import Machines, machines_in
from support.reconfiguring import change_to
from support.recovering import back_up, recover, restore
from support.releases import release
from support.steady_load import steady_load
from support.stored_jobs import feed, statuses
from support.waiting import within

from keelhaul.config.schema import Cluster, Config, Node
from keelhaul.membership.data_folder import found_partitions, open_identity
from keelhaul.membership.identity import read_identity


def repartition(m, partitions, *asked):
    urls = ",".join(map(m.url, asked or ["n1"]))
    return m.run("repartition", "--url", urls, "--partitions", partitions)


def grow(m, partitions, *asked):
    done = repartition(m, partitions, *asked)
    assert (done.returncode, f"has {partitions} partitions" in done.stdout) == (0, True), (
        done.stderr
    )


def ids(jobs):
    return sorted(job["id"] for job in jobs.values())


def listed(m, machine, query=""):
    return sorted(job["id"] for job in m.call(machine, f"/v1/jobs?limit=1000&{query}")[1]["jobs"])


def test_what_clients_hold_from_before_a_growth_works_after_it(tmp_path):
    with machines_in(tmp_path, 2, cluster=Cluster(workers=2, partitions=1)) as m:
        m.start_runner("r1")
        jobs, tagged = m.completed("n1", 8), m.completed("n1", 4, "tagged", tags=["t"])
        cursor, erase = m.call("n1", "/v1/ended")[1]["cursor"], m.bounded("n1", "/v1/tags/t")
        running = m.submit("n1", "Take 3 s.", steps=2)
        follows, later = {}, {}
        for partitions in 2, 6:
            for key, job in m.completed("n1", 6, f"gone-{partitions}").items():
                assert m.call("n1", f"/v1/jobs/{job['id']}", method="DELETE")[0] == 204
                follows[key] = m.post("n1", key=key)[1]["follows"]
            grow(m, partitions)
            later |= m.completed("r1", 10, f"later-{partitions}", tags=["t"])
        grow(m, 6)
        assert m.call("r1", f"/v1/jobs/{running}?wait=14")[1]["status"] == "completed"

        for at in "n1", "n2", "r1":
            assert m.call(at, "/v1/cluster")[1]["partitions"] == 6
            assert m.completed(at, 8) == jobs
            assert m.completed(at, 10, "later-2", tags=["t"]).items() <= later.items()
            assert {m.post(at, "Another.", key)[1]["code"] for key in jobs} == {"key_reused"}
            assert {key: m.post(at, key=key)[1]["follows"] for key in follows} == follows
            assert sorted(feed(m, at, cursor)) == sorted([*ids(later), running])
            assert listed(m, at, "tag=t") == ids(tagged | later)
        assert m.call("r1", erase, method="DELETE")[1] == {"jobs": 4, "done": True}
        assert listed(m, "n1", "tag=t") == ids(later)
        for key, name in follows.items():
            body, headers = (
                {"input": "Again.", "steps": [{"instruction": "Go."}]},
                {"Keelhaul-Follows": name},
            )
            status, job = m.call("n2", "/v1/jobs", body, key=key, headers=headers)
            assert status == 202, job
            m.call("n1", f"/v1/jobs/{job['id']}?wait=10")
            assert m.call("n1", f"/v1/jobs/{job['id']}", method="DELETE")[0] == 204
            assert m.call("r1", "/v1/jobs", body, key=key, headers=headers)[0] == 412
        unknown = [f"job_{n:08x}{'0' * 24}{g}00000000" for n in (1, 40) for g in ("00", "06", "30")]
        assert {m.call("r1", f"/v1/jobs/{each}")[0] for each in unknown} == {404}


def test_a_growth_that_cannot_work_is_refused_and_changes_nothing(tmp_path):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=1, partitions=2)) as m:

        def refusal(partitions):
            body = {"partitions": partitions}
            status, reply = m.call("n1", "/v1/cluster/partitions", body, method="PUT")
            return f"{status} {reply.get('detail')}"

        assert refusal(49).startswith("422") and refusal(0).startswith("422")
        assert "multiple" in refusal(1) and "multiple" in refusal(3)
        with socket.create_server((m.host("n2"), 7503)):
            assert "n2 cannot listen on port 7503" in refusal(4)
        (m.folder("n3") / "worker-2").mkdir()
        assert "worker-2 is in the way" in refusal(4)
        m.stop("n3")
        assert (done := repartition(m, 4)).returncode == 1 and "Start n3" in done.stderr
        assert read_identity(m.folder("n1")).current.version == 0


def test_a_growth_ends_although_a_node_dies_for_good_as_it_begins(tmp_path):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=2, partitions=1)) as m:
        leader, dead = m.leader(), m.follower()
        while m.call(leader, "/v1/cluster/partitions", {"partitions": 4}, method="PUT")[1][
            "waiting_for"
        ]:
            pass
        m.kill(dead)
        grow(m, 4, leader)
        m.completed(leader, 10)
        change_to(m, sorted(set(m.founders) - {dead}), leader)


def test_nodes_change_and_backups_of_any_age_recover_after_a_growth(tmp_path):
    with machines_in(tmp_path, 1) as m:
        early = m.completed("n1", 5, "early")
        back_up(m, "n1")
        restore(m, "old", "n1")
        grow(m, 3)
        jobs = early | m.completed("n1", 10)
        change_to(m, ["n1", "n2"], "n1")
        grow(m, 6)
        jobs |= m.completed("n2", 10, "late")
        change_to(m, ["n2"], "n2")
        assert statuses(m, "n2", jobs) == {200}
        back_up(m, "n2")
        m.kill("n1", "n2")

        recover(m, "old", tmp_path / "backup-n2", name="n1")
        assert listed(m, "old") == ids(jobs)
        grow(m, 12, "old")
        again = (
            m.completed("old", 5, "early") | m.completed("old", 10) | m.completed("old", 10, "late")
        )
        assert again == jobs


def test_only_a_disk_that_is_as_it_was_at_the_order_founds_the_new_logs(tmp_path):
    with machines_in(tmp_path, 1) as m:
        back_up(m, "n1")
        restore(m, "restored", "n1")
    saved = read_identity(m.folder("n1"))
    ordered = saved.current.with_partitions(range(1, 2), [saved.disk_id])
    for machine in "n1", "restored":
        opened = open_identity(m.folder(machine), "n1", Config((Node("n1", "a:1", "a:2"),), ()))
        # The second time is after a crash.
        for _ in range(2):
            found_partitions(m.folder(machine), opened, opened.with_membership(ordered))
        assert (m.folder(machine) / "worker-1" / "log").exists() == (machine == "n1")


def test_a_recovery_drops_the_logs_of_a_growth_that_its_folder_never_saved(tmp_path):
    with machines_in(tmp_path, 1) as m:
        m.kill("n1")
        saved = read_identity(m.folder("n1"))
        ordered = saved.current.with_partitions(range(1, 3), [saved.disk_id])
        found_partitions(m.folder("n1"), saved, saved.with_membership(ordered))
        recover(m, "n1")
        back_up(m, "n1")
        grow(m, 2)


@pytest.mark.heavy
def test_growth_to_12_under_load_with_nodes_killed_fails_loses_and_doubles_no_job(tmp_path):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=2, partitions=1)) as m:
        m.start_runner("r1")
        m.wait_ready("r1")
        with steady_load(m, machines := [*m.founders, "r1"]), ThreadPoolExecutor() as threads:
            growing = threads.submit(grow, m, 12, *m.founders)
            assert within(30, (m.folder("n2") / "worker-1").exists)
            m.kill("n1", "n2")
            m.start("n1", "n2")
            assert within(90, lambda: read_identity(m.folder("n3")).current.generation)
            m.kill("n1")
            shutil.rmtree(m.folder("n1"))
            m.start("n1")
            growing.result()
            m.wait_ready(*machines)


@pytest.mark.heavy
def test_a_node_on_a_disk_from_before_the_growth_catches_up(tmp_path):
    with machines_in(tmp_path, 3) as m:
        back_up(m, "n2")
        m.stop("n3")
        shutil.copytree(m.folder("n3"), m.folder("snapshot"))
        m.start("n3")
        m.wait_ready("n3")
        grow(m, 4)
        jobs = m.completed("n1", 20)
        m.kill("n3")
        m.start("n3", data=m.folder("snapshot"))
        assert statuses(m, "n3", jobs) == {200}
        m.kill("n2")
        restore(m, "n2")
        m.start("n2", file=m.file(m.founders, "edited", cluster=Cluster(workers=1, partitions=4)))
        assert statuses(m, "n2", jobs) == {200}


@pytest.mark.heavy
def test_a_folder_that_0_5_split_keeps_its_cursors_also_if_that_was_cut_short(tmp_path):
    with Machines(tmp_path) as m:
        m.start("n1", file=m.file(["n1"]), command=(old := release("0.5.0")))
        jobs, data = m.completed("n1", 10), m.folder("n1")
        cursor = m.call("n1", "/v1/ended")[1]["cursor"]
        m.stop("n1")
        assert not m.run("repartition", "--data", data, "--partitions", 2, command=old).returncode
        (data / "split-2").mkdir()
        (data / "worker-1").rename(data / "split-2" / "worker-1")
        (data / "split-4" / "worker-0").mkdir(parents=True)
        m.start("n1")
        m.wait_ready("n1")
        grow(m, 4)
        later = m.completed("n1", 10, "later")
        assert ids(m.completed("n1", 10)) == ids(jobs)
        assert sorted(feed(m, "n1", cursor)) == ids(later)
        assert not list(data.glob("split-*"))
