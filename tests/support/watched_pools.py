"""Model servers that check each request against what their operator meant them to get.

They know nothing of the cluster's settings. A text says itself which pool may see it.
"""

import json
import re
import uuid

from support.scripted_server import DONE, END, HEAD, delta, finish, framed, usage

from keelhaul.config.schema import Cost

# Every answer counts 100 tokens each way.
COST, PRICE_OF_A_REQUEST = Cost(1000.0, 1000.0), 0.2


def only_for(pool):
    return f"ONLY<{pool.label}>"


def _answer(body):
    yield HEAD
    for seconds in re.findall(r"Think ([0-9.]+) s\.", json.dumps(body["messages"]))[-1:]:
        yield float(seconds)
    yield framed(delta(uuid.uuid4().hex) + finish() + usage(100, 100) + DONE) + END


class WatchedPool:
    """One model, through all its names, servers and keys."""

    def __init__(self, machines, label, **fields):
        self.label, self.name, self.fields = label, label, {"model": label, **fields}
        # Each server that it has had, with the key that was listed beside it.
        self.keys = {}
        self._machines = machines
        self.move()

    def move(self):
        server, key = self._machines.add_server(_answer), f"{self.label}-key-{len(self.keys)}"
        self.keys[server] = key
        self.fields |= {"servers": (server.url,), "api_key": key}

    @property
    def texts(self):
        requests = [request for server in self.keys for request in server.requests]
        return [json.dumps(request.body) for request in requests if request.method == "POST"]

    @property
    def bill(self):
        return round(PRICE_OF_A_REQUEST * len(self.texts), 2)

    def breaches(self):
        for text in self.texts:
            for reason, label in re.findall(r"(step|tenant) ONLY<(\S+)>", text):
                if label != self.label:
                    yield f"{self.label} got text that its {reason} confines to {label}"
        for server, key in self.keys.items():
            for request in server.requests[:]:
                if (sent := request.headers.get("authorization")) not in (None, f"Bearer {key}"):
                    yield f"the server of {key} got a {request.method} with {sent}"
