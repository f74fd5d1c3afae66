import resource
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
from support.machines import machines_in


def test_a_node_outlives_a_spell_with_no_descriptor_to_spare(tmp_path):
    with machines_in(tmp_path, 1) as m, ThreadPoolExecutor() as pool:
        jobs, node = m.completed("n1", 3), psutil.Process(m.children["n1"].pid)
        running = m.submit("n1", "Take 1 s.", steps=3)
        limits = node.rlimit(resource.RLIMIT_NOFILE)
        node.rlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        m.reload("n1")
        chat = {"model": "auto", "messages": [{"role": "user", "content": "Why?"}]}
        waiting = pool.submit(m.call, "n1", "/v1/chat/completions", chat, timeout_s=60)
        # Long enough for several rounds of all its housekeeping.
        time.sleep(7)
        assert m.alive("n1")

        node.rlimit(resource.RLIMIT_NOFILE, limits)
        m.wait_ready("n1")
        assert waiting.result()[0] in (200, 503)
        for job_id in running, *(job["id"] for job in jobs.values()):
            job = m.call("n1", f"/v1/jobs/{job_id}?wait=60", timeout_s=75)[1]
            assert job["status"] == "completed", job
        assert not list(m.folder("n1").rglob("*.damaged-*"))
