"""Real nodes in front of scripted model servers, one for each model."""

import asyncio
import contextlib
import json
import threading
import urllib.error
import urllib.request

from support.scripted_server import ScriptedServer, reply

from keelhaul.config.schema import Model
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config


@contextlib.contextmanager
def mock_cluster(folder, answer, *, models=None, nodes=3, command=None, **settings):
    """Yields (cluster, servers by model). `answer` turns a chat's body into a script.

    `models` maps each name to further fields of `Model`, and `settings` go to `Config`.
    """

    def script(request):
        return answer(request.body) if request.method == "POST" else reply(200, {"data": []})

    models = models or {"small": {}}
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()

    def run(work):
        return asyncio.run_coroutine_threadsafe(work, loop).result()

    servers = {name: run(ScriptedServer(script).__aenter__()) for name in models}
    try:
        pool = [Model(name, (servers[name].url,), **fields) for name, fields in models.items()]
        path = write_config(folder / "keelhaul.toml", lay_out(nodes, pool, **settings))
        with LocalCluster(path, folder / "data", command=command) as cluster:
            cluster.start()
            cluster.wait_ready()
            yield cluster, servers
    finally:
        for server in servers.values():
            run(server.__aexit__())
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


def ask(url, body=None, *, token=None, key=None, tls=None):
    """The status and the text of a GET, or of a POST if there is a body."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    headers |= {"Idempotency-Key": key} if key else {}
    data = None if body is None else json.dumps(body).encode()
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, data, headers), context=tls)
    except urllib.error.HTTPError as refusal:
        response = refusal
    with response:
        return response.status, response.read().decode()
