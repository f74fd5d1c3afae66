"""deploy/nginx.conf in front of a cluster, for a client that never tries twice."""

import json
import shutil
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from support.local_cluster import eventually, running_cluster

from keelhaul.local.fetch import fetch
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import Child

EXAMPLE = Path(__file__).parents[2] / "deploy/nginx.conf"
NGINX = shutil.which("nginx")
JOB = json.dumps({"input": "Hello", "steps": [{"max_tokens": 20}] * 2}).encode()

pytestmark = pytest.mark.skipif(NGINX is None, reason="needs nginx on the PATH")


@contextmanager
def proxy(folder, cluster):
    port, text = free_ports(1).start, EXAMPLE.read_text()
    for number, node in enumerate(cluster.config.nodes):
        text = text.replace(f"127.0.0.1:{7400 + number} ", f"{node.api} ")
    text = text.replace("listen 8080", f"listen 127.0.0.1:{port}")
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{kind}_temp_path {folder};" for kind in kinds)
    settings = f"daemon off; master_process off; pid {folder}/pid; "
    settings += "events { worker_connections 32768; }"
    (folder / "nginx.conf").write_text(f"{settings} http {{ access_log off; {paths}\n{text} }}")
    nginx = Child([NGINX, "-e", "stderr", "-c", folder / "nginx.conf"], log=folder / "nginx.log")
    url = f"http://127.0.0.1:{port}"
    try:
        nginx.wait_until(lambda: fetch(f"{url}/healthz")[0] == 200, "nginx", time.monotonic() + 30)
        yield url
    finally:
        nginx.kill()


def test_a_rolling_restart_fails_no_request(tmp_path):
    outcomes, stop = [], threading.Event()

    def keep_asking(url):
        while not stop.is_set():
            status, body = fetch(f"{url}/v1/jobs", JOB, timeout_s=30)
            if status in (200, 202):
                status, body = fetch(
                    f"{url}/v1/jobs/{json.loads(body)['id']}?wait=120", timeout_s=130
                )
            outcomes.append(json.loads(body)["status"] if status == 200 else (status, body))

    with running_cluster(tmp_path) as (cluster, _), proxy(tmp_path, cluster) as url:
        clients = [threading.Thread(target=keep_asking, args=(url,)) for _ in range(6)]
        for client in clients:
            client.start()
        try:
            for name in cluster.names:
                eventually(lambda seen=len(outcomes): len(outcomes) > seen + 20)  # noqa: B008
                assert cluster.stop(name) == [0]
                cluster.start(name)
                cluster.wait_ready()
        finally:
            stop.set()
            for client in clients:
                client.join()
    assert set(outcomes) == {"completed"}
