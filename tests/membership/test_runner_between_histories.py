"""A runner may reach both a restored cluster and the machines that the restore gave up."""

from unittest.mock import AsyncMock, Mock

import pytest
from support.machines import machines_in
from support.reconfiguring import change_to, statuses
from support.waiting import within

from keelhaul.config.schema import Config, Node
from keelhaul.leader.protocol import Profile
from keelhaul.membership.address_book import AddressBook
from keelhaul.membership.sides import strays
from keelhaul.runtime.guests import Guest, Members
from keelhaul.runtime.uplink import Uplink


def test_a_runner_answers_only_from_the_restored_side(tmp_path):
    with machines_in(tmp_path, 3) as m:
        m.start_runner("r1")
        m.wait_ready("r1")
        for name in "n1", "n2":
            backup = tmp_path / f"backup-{name}"
            assert m.run("backup", "--data", m.folder(name), "--to", backup).returncode == 0
            restoring = "--from", backup, "--data", tmp_path / f"restored-{name}"
            assert m.run("restore", *restoring).returncode == 0
        change_to(m, ["n3"], "n3")
        assert within(30, lambda: not m.alive("n1") and not m.alive("n2"))
        m.pause("n3")
        for name in "n1", "n2":
            m.start(name, data=tmp_path / f"restored-{name}", vouch=True)
        m.wait_ready("n1", "n2")
        jobs = m.completed("n1", 12)
        m.resume("n3")
        m.start_runner("r2")
        m.wait_ready("n3", "r1", "r2")
        for runner in "r1", "r2":
            assert not within(2, lambda r=runner: 404 in statuses(m, r, jobs))
            assert statuses(m, "n1", m.completed(runner, 6, runner)) == {200}

        m.kill("n1", "n2")
        assert m.call("r1", f"/v1/jobs/{jobs['job-0']['id']}")[0] == 503
        assert not m.is_ready("r1")
        assert "another history" in m.log("r1")


async def test_a_runner_looks_for_the_nodes_of_its_file_but_asks_no_removed_one():
    nodes = tuple(Node(name, f"{name}:7400", f"{name}:7500") for name in "abc")
    guest = Guest(Profile("r", 0, is_runner=True), 0, has_executor=False, layout=None)
    uplink = Uplink(guest, lambda: Config(nodes, ()), None, AsyncMock())
    uplink.mesh.outgoing = {number: Mock() for number in uplink._addresses()}
    shrunk = Members(AddressBook((0, 4), {"c": "c:7500"}), is_leaving=False, dispute="")
    uplink.hear("c", shrunk)
    assert len(uplink._addresses()) == 3
    assert not uplink._links(is_own=False), "the others may be about to answer"
    for name in "ab":
        uplink.hear(name, shrunk)
    assert list(uplink._links(is_own=False)) == [2]


def said(names, members, *epochs):
    book = AddressBook((max(epochs, default=0), 0), dict.fromkeys(members, ""), epochs=epochs)
    return dict.fromkeys(names, book)


RESTORED = said("ab", "abc", 5)


@pytest.mark.parametrize(
    ("books", "in_reach", "listed", "ignored"),
    [
        # The restore descends from the other side, so it prevails even while it is down.
        (RESTORED | said("c", "c"), "c", "c", "c"),
        (said("ab", "abc", 3, 5) | said("c", "c", 3), "c", "c", "c"),
        # One machine of an earlier restore, which drew a higher epoch.
        (RESTORED | said("c", "abc", 9), "abc", "abc", "c"),
        # The other side was vouched for after the backup, so the file decides.
        (RESTORED | said("c", "c", 9), "abc", "abc", "c"),
        (RESTORED | said("c", "c", 9), "c", "abc", "c"),
        (RESTORED | said("c", "c", 2), "abc", "c", "ab"),
        # The file has neither side's nodes.
        (RESTORED | said("cde", "cde", 9), "ab", "a", "cde"),
        (RESTORED | said("cde", "cde", 9), "abcde", "a", "abcde"),
        # The operator has emptied the restored nodes, and added them to the other side.
        (said("abc", "abc"), "abc", "abc", ""),
        (said("a", "abc", 5), "a", "abc", ""),
    ],
)
def test_which_nodes_a_runner_ignores(books, in_reach, listed, ignored):
    assert strays(books, in_reach, listed) == set(ignored)
