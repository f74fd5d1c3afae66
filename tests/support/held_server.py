"""A model server whose answers wait until a test lets them go, and a cluster that uses it."""

import json
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.scripted_server import DONE, delta, finish

from keelhaul.config.schema import Model
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config


class HeldServer(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/v1"
        # The text of every request's last message.
        self.prompts = []
        self.released = threading.Event()


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self._begin("application/json")
        self.wfile.write(b'{"data": []}')

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.prompts.append(body["messages"][-1]["content"])
        self._begin("text/event-stream")
        with suppress(OSError):
            words = 0
            while not self.server.released.wait(0.2):
                self.wfile.write(delta(f"word{(words := words + 1)} "))
            self.wfile.write(delta("Done.") + finish() + DONE)

    def _begin(self, content_type):
        self.send_response(200)
        self.send_header("Content-Type", content_type)
        self.end_headers()

    def log_message(self, *_):
        pass


@contextmanager
def held_cluster(folder, nodes, *, slots=16, command=None, **settings):
    """Yields a ready (cluster, server)."""
    with HeldServer() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        layout = lay_out(nodes, [Model("only", (server.url,), slots=slots)], **settings)
        config = write_config(folder / "keelhaul.toml", layout)
        with LocalCluster(config, folder / "data", command=command) as cluster:
            try:
                cluster.start()
                cluster.wait_ready()
                yield cluster, server
            finally:
                server.released.set()
                server.shutdown()
                for name, child in cluster.children.items():
                    print(f"--- {name}{child.last_output()}")
