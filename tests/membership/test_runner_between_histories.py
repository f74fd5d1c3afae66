"""A runner may reach both a restored cluster and the machines that the restore gave up."""

import pytest
from support.machines import machines_in
from support.reconfiguring import change_to, statuses
from support.waiting import within

from keelhaul.membership.address_book import AddressBook, prevailing_epoch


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


@pytest.mark.parametrize(
    ("told", "epoch"),
    [
        ({"a": (5, "abc"), "b": (5, "abc"), "c": (0, "c")}, 5),
        # One machine of an earlier restore, which drew a higher epoch.
        ({"a": (5, "abc"), "b": (5, "abc"), "c": (9, "abc")}, 5),
        # The operator has emptied the restored nodes, and added them to the other side.
        ({"a": (0, "abc"), "b": (0, "abc"), "c": (0, "abc")}, 0),
        ({"a": (5, "abc")}, None),
    ],
)
def test_the_latest_epoch_with_a_majority_prevails(told, epoch):
    books = {
        name: AddressBook((said, 0), dict.fromkeys(members, ""))
        for name, (said, members) in told.items()
    }
    assert prevailing_epoch(books) == epoch
