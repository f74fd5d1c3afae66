"""Clients that keep submitting to `Machines` while a test does its worst."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count

from support.stored_jobs import feed
from support.waiting import within

_CLIENTS = 8


class SteadyLoad:
    def __init__(self, m, machines):
        # By idempotency key: the ids that it was acknowledged with.
        self.ids = {}
        self.stop = threading.Event()
        self._m, self._machines, self._numbers = m, machines, count()

    def client(self):
        """Each key is sent by two clients at about the same time, to different machines."""
        while not self.stop.wait(0.1):
            first, until = next(self._numbers), time.monotonic() + 90
            key = f"key-{first // 2}"
            for turn in count(first):
                machine = self._machines[turn % len(self._machines)]
                status, reply = self._m.post(machine, "Take 0.2 s.", key, steps=2)
                if status in (200, 202):
                    break
                assert status in (0, 503, 504) and time.monotonic() < until, reply
                time.sleep(0.05)
            self.ids.setdefault(key, set()).add(reply["id"])

    def go_on(self, jobs=30):
        goal = len(self.ids) + jobs
        assert within(60, lambda: len(self.ids) >= goal)

    def check(self, machine):
        m = self._m
        assert {len(found) for found in self.ids.values()} == {1}
        within(60, lambda: len(feed(m, machine)) >= len(self.ids))
        assert sorted(feed(m, machine)) == sorted(set().union(*self.ids.values()))
        assert m.call(machine, "/v1/jobs?status=failed")[1]["jobs"] == []
        for key in list(self.ids)[::10]:
            assert {m.submit(machine, "Take 0.2 s.", key, steps=2)} == self.ids[key]


@contextmanager
def steady_load(m, machines):
    """Afterwards, checks that no job failed, was lost or has two ids."""
    load = SteadyLoad(m, machines)
    with ThreadPoolExecutor(_CLIENTS) as threads:
        clients = [threads.submit(load.client) for _ in range(_CLIENTS)]
        try:
            load.go_on()
            yield load
            load.go_on(100)
        finally:
            load.stop.set()
        for client in clients:
            client.result()
    load.check(machines[0])
