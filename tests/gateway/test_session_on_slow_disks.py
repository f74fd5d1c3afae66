"""Disks that are quick enough for a plain job should do for a session's first call."""

import time

import pytest
from support.job_calls import send
from support.machines import Machines
from support.sick_disk import THREE, SickDisk

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
STEPS = [{"output": "An answer."}]


def test_a_first_call_with_a_deadline_is_accepted_where_a_plain_job_is(tmp_path):
    with Machines(tmp_path) as m:
        file, disks = m.file(THREE), [SickDisk(m, node) for node in THREE]
        for node, disk in zip(THREE, disks, strict=True):
            m.start(node, file=file, env=disk.env)
        m.wait_ready(*THREE)
        for disk in disks:
            disk.set(sync_s=3)
        time.sleep(6)
        for node in THREE:
            assert send(m, STEPS, node=node)[0] == 202
            headers = {"Keelhaul-Session": node, "Keelhaul-Deadline": "600"}
            status, _ = send(m, STEPS, node=node, headers=headers)
            assert status == 202, f"the session's first call got {status}"
