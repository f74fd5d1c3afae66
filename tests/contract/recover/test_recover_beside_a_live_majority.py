"""An older `--from` backup makes `recover` overlook a majority that still serves.

The promise: without `--force`, `recover` refuses while most old nodes answer.
"""

import time

import pytest
from support.machines import machines_in
from support.recovering import back_up, try_to_recover

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, *sources):
    with machines_in(tmp_path, 3) as m:
        m.completed("n1", 3)
        back_up(m, "n3")
        # Runbook 05: n2 is replaced by a machine at another address.
        m.kill("n2")
        file = m.file({"n1": "n1", "n2": "spare", "n3": "n3"})
        m.reload("n1", "n3")
        m.start("spare", name="n2", file=file)
        m.wait_ready("n1", "spare", "n3")
        time.sleep(1)
        m.stop("n1")
        m.completed("n3", 3, "later")
        done = try_to_recover(m, "n1", *[tmp_path / each for each in sources])
        assert done.returncode == 1 and "still answers" in done.stderr, done.stdout


def test_recover_refuses_beside_a_live_majority(tmp_path):
    story(tmp_path, "backup-n3")


def test_control_with_no_backup(tmp_path):
    story(tmp_path)
