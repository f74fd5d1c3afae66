"""After a `repartition`, "a session's new home takes its times from the old one"."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import accept
from support.machines import machines_in

pytestmark = pytest.mark.heavy


def after_256_calls(folder, partitions):
    def call(session, deadline_s):
        headers = {"Keelhaul-Session": str(session), "Keelhaul-Deadline": deadline_s}
        return accept(m, [{"output": "An answer."}], headers=headers)["deadline_s"]

    with machines_in(folder, 1) as m, ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda session: [call(session, "600") for _ in range(256)], range(8)))
        if partitions > 1:
            m.repartition(partitions, "n1")
        assert [call(session, "9000") for session in range(8)] == [9000] * 8


def test_a_session_that_has_made_its_256_calls_stays_over(tmp_path):
    after_256_calls(tmp_path, 4)


@pytest.mark.control
def test_control_with_no_repartition(tmp_path):
    after_256_calls(tmp_path, 1)
