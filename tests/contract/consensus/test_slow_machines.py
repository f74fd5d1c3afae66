"""Real nodes on narrow or lagging links, or short of CPU. A sound majority must go on."""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, islice

import pytest
from support.disk_faults import WornDisk
from support.machines import Machines, machines_in
from support.reconfiguring import change_to, reconfigure, voters
from support.relay import Wire
from support.waiting import repeating, within

from keelhaul.config.schema import Model

MEGABIT_100 = 12_500_000


def noise(chars):
    return base64.b64encode(os.urandom(chars * 3 // 4)).decode()


def narrow(m, sources, targets, bytes_per_s):
    wire = Wire(bytes_per_s)
    for source in sources:
        for target in set(targets) - {source}:
            m.way(source, target).wire = wire


def roles(m):
    leader = m.leader()
    return leader, *(name for name in m.founders if name != leader)


def steadily(act, rate, seconds):
    """The results of calling `act(number)` at that rate, however long each call takes."""
    with ThreadPoolExecutor(300) as threads:
        began, calls = time.monotonic(), []
        for number in range(rate * seconds):
            time.sleep(max(0, began + number / rate - time.monotonic()))
            calls.append(threads.submit(act, number))
        return [call.result() for call in calls]


@pytest.mark.heavy
def test_a_job_of_7_mb_is_accepted_by_seven_nodes_at_100_megabits(tmp_path):
    with machines_in(tmp_path, 7, relays=True) as m:
        for name in m.founders:
            narrow(m, [name], m.founders, MEGABIT_100)
        with repeating(lambda: m.post("n2"), 2, 0.1):
            time.sleep(3)
            assert m.post("n1", noise(7_000_000), key="large")[0] == 202


@pytest.mark.heavy
def test_a_paused_node_catches_up_beside_100_mb_of_unfinished_jobs(tmp_path):
    with machines_in(tmp_path, 5, relays=True) as m:
        leader, follower, other, *_ = roles(m)
        for _ in range(270):
            m.submit(leader, noise(500_000), open=True)
        narrow(m, m.founders, [follower], MEGABIT_100)

        def serves():
            return m.call(follower, "/v1/jobs?limit=1", timeout_s=1)[0] == 200

        assert within(20, serves)
        with repeating(lambda: m.post(other), pause_s=0.1):
            m.pause(follower)
            time.sleep(12)
            m.resume(follower)
            assert within(75, lambda: serves() and m.is_ready(follower))


@pytest.mark.heavy
def test_two_of_three_accept_jobs_while_one_copies_the_ended_ones(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        leader, absent, doomed = roles(m)
        m.isolate(absent)
        for _ in range(400):
            m.submit(leader, noise(200_000))
        time.sleep(15)
        m.kill(doomed)
        m.mend()
        narrow(m, m.founders, [absent], 2_000_000)
        time.sleep(10)
        assert set(steadily(lambda _: m.post(leader)[0], 5, 10)) == {202}


@pytest.mark.heavy
def test_a_follower_that_is_far_behind_is_not_ready(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        leader, follower, _ = roles(m)
        job_id = m.submit(leader)
        narrow(m, m.founders, [follower], 200_000)

        def refuses_while_ready(_):
            was_ready, status = m.is_ready(follower), m.call(follower, f"/v1/jobs/{job_id}")[0]
            return was_ready and m.is_ready(follower) and status != 200

        with repeating(lambda: m.post(leader, noise(20_000)), pause_s=0.04):
            time.sleep(25)
            assert not any(steadily(refuses_while_ready, 2, 15))


@pytest.mark.heavy
def test_a_leader_whose_links_lag_gives_way(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        leader, *sound = roles(m)
        narrow(m, [leader], sound, 200_000)
        statuses = steadily(lambda n: m.post(sound[n % 2], noise(20_000))[0], 20, 40)
        assert statuses[-300:].count(202) > 270


@pytest.mark.heavy
def test_a_leader_whose_links_are_narrow_both_ways_gives_way(tmp_path):
    """It is always receiving a long message, which excuses its old echoes."""
    with machines_in(tmp_path, 3, relays=True) as m:
        leader, *sound = roles(m)
        narrow(m, [leader], sound, 125_000)
        narrow(m, sound, [leader], 125_000)
        statuses = steadily(lambda n: m.post(sound[n % 2], noise(100_000))[0], 4, 30)
        assert set(statuses[80:]) == {202}


def narrow_all(m, bytes_per_s):
    for name in m.founders:
        narrow(m, [name], m.founders, bytes_per_s)


def flood(m, callers, seconds):
    """Each caller submits a job of 40 KB, and reads it. Returns the submits' statuses."""
    until, statuses = time.monotonic() + seconds, []

    def call(node):
        while time.monotonic() < until:
            status, job = m.post(node, os.urandom(20_000).hex())
            statuses.append(status)
            m.call(node, f"/v1/jobs/{job['id']}?wait=5") if status == 202 else time.sleep(1)

    with ThreadPoolExecutor(callers) as threads:
        list(threads.map(call, islice(cycle(m.founders), callers)))
    return statuses


def take_overs(m):
    return sum(m.log(machine).count("took over") for machine in m.founders)


@pytest.mark.heavy
def test_long_messages_from_both_followers_do_not_unseat_the_leader(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m, ThreadPoolExecutor() as threads:
        _, *followers = roles(m)
        for name in followers:
            narrow(m, [name], m.founders, 1_000_000)
        before = take_overs(m)
        statuses = list(threads.map(lambda name: m.post(name, noise(3_000_000))[0], followers))
        assert (statuses, take_overs(m)) == ([202, 202], before)


@pytest.mark.heavy
@pytest.mark.parametrize("callers", [100, 300])
def test_a_flood_that_fills_every_link_moves_nothing(tmp_path, callers):
    with machines_in(tmp_path, 3, relays=True) as m:
        m.completed("n1", 2)
        narrow_all(m, 1_250_000)
        before = take_overs(m)
        assert flood(m, callers, 30).count(202) > 300
        assert take_overs(m) == before


@pytest.mark.heavy
def test_a_sound_majority_serves_beside_a_leader_that_is_starved_of_cpu(tmp_path):
    with machines_in(tmp_path, 3) as m:
        leader, *sound = roles(m)

        def throttle():
            m.pause(leader)
            time.sleep(0.3)
            m.resume(leader)

        with repeating(throttle, pause_s=0.01):
            statuses = steadily(lambda n: m.post(sound[n % 2], key=str(n), steps=3)[0], 30, 35)
        assert statuses[-300:].count(202) > 285


@pytest.mark.heavy
def test_a_starved_leader_under_load_gives_way_within_ten_seconds(tmp_path):
    """With callers of its own and streaming steps, one turn of its loop spans several pauses."""
    with machines_in(tmp_path, 3) as m:
        leader, *sound = roles(m)

        def throttle():
            m.pause(leader)
            time.sleep(0.3)
            m.resume(leader)

        def take_overs():
            return sum(m.log(name).count("took over") for name in sound)

        callers, before = cycle(m.founders), take_overs()
        with repeating(lambda: m.post(next(callers), "Take 4 s." + noise(4000), steps=3), 60, 1):
            time.sleep(5)
            with repeating(throttle, 1, 0.01):
                assert within(10, lambda: take_overs() > before)


def test_jobs_run_though_the_leaders_own_file_lists_no_server(tmp_path):
    with Machines(tmp_path) as m:
        m.founders = "n1", "n2", "n3"
        for name in m.founders:
            (tmp_path / name).mkdir()
            (tmp_path / name / "servers.txt").write_text(m.servers["only"].url)
            models = (Model("only", servers_file="servers.txt"),)
            m.start(name, file=m.file(m.founders, f"{name}/keelhaul", models=models))
        m.wait_ready(*m.founders)
        leader, other, _ = roles(m)
        (tmp_path / leader / "servers.txt").write_text("")
        assert within(20, lambda: m.leader(other) != leader)
        m.completed(other, 3, timeout_s=25)


@pytest.mark.heavy
def test_a_change_to_nodes_that_cannot_meet_changes_nothing(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        leader, kept, _ = roles(m)
        file = m.file([kept, "n4"], "new")
        m.way("n4", kept).hold()
        m.start("n4", file=file)
        began = time.monotonic()
        assert reconfigure(m, file, leader).returncode == 1
        assert time.monotonic() - began < 60
        assert voters(m, kept) == m.founders
        m.completed(kept, 3)
        m.mend()
        change_to(m, [kept, "n4"], leader)


@pytest.mark.heavy
def test_a_change_that_needs_a_hung_disk_changes_nothing(tmp_path):
    with Machines(tmp_path) as m:
        disk, file = WornDisk(tmp_path), m.file(["n1", "n2", "n3"])
        m.start("n1", "n2", file=file)
        m.start("n3", file=file, env=disk.env)
        m.wait_ready("n1", "n2", "n3")
        disk.hang()
        steadily(lambda _: m.submit("n2"), 1, 6)
        assert (
            m.run(
                "reconfigure",
                "--config",
                m.file(["n2", "n3"], "new"),
                "--url",
                m.url("n2"),
                timeout_s=60,
            ).returncode
            == 1
        )
        assert [m.post(name)[0] for name in ("n1", "n2")] == [202, 202]
