"""`requests_refused` pages when "over 1% of jobs were refused", and the manual then says to add
capacity (docs/operations.md). A planned stop that refuses no job must not page.
"""

import signal
import threading
import time

import pytest
from support.machines import job, machines_in
from support.monitoring import status, traffic

from keelhaul.client import Client
from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, waiters):
    settings = Cluster(workers=1, drain_s=600)
    with machines_in(folder, 3, pool={"only": (1, {"slots": 64})}, cluster=settings) as m:
        stopping = m.leader()
        others = [name for name in m.founders if name != stopping]
        ids = [m.submit(others[0], "Take 40 s.", deadline_s=120) for _ in range(10)]
        ended = []

        def wait_for(job_id):
            with Client([m.url(name) for name in m.founders]) as client:
                ended.append(client.wait(job_id).status)

        threads = [threading.Thread(target=wait_for, args=(ids[n % 10],)) for n in range(waiters)]
        pages = set()
        with traffic(m, 5, job, at=others) as replies:
            for thread in threads:
                thread.start()
            time.sleep(3)
            m.children[stopping].signal(signal.SIGTERM)
            for _ in range(33):
                time.sleep(1)
                shown = status(m, others[0])["alerts"]
                pages |= {each["message"] for each in shown if each["kind"] == "requests_refused"}
        for thread in threads:
            thread.join()
        assert {code for _, code, _ in replies} == {202} and ended == ["completed"] * waiters
        assert not pages, f"all {len(replies)} jobs were accepted, but it paged: {min(pages)}"


def test_a_planned_stop_with_waiting_clients_pages_nobody(tmp_path):
    check(tmp_path, waiters=40)


def test_control_with_no_waiting_client(tmp_path):
    check(tmp_path, waiters=0)
