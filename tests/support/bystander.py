"""Nodes with default settings and a cap on memory, as a caller with small requests finds them."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psutil
from support.machines import Machines
from support.scripted_server import DONE, delta, finish, streamed, usage
from support.waiting import repeating, within

from keelhaul.config.schema import Cluster

CAP_MIB = 2500


class CappedMachines(Machines):
    def __init__(self, folder, answer):
        def script(body):
            text = answer(sent := json.dumps(body))
            return streamed(delta(text), finish(), usage(len(text) // 4 + 1, len(sent) // 4), DONE)

        models = {"small": {"inputs": ("text", "image")}}
        super().__init__(folder, answer=script, models=models, cluster=Cluster())
        self.peak_mib, self.capped = 0, []

    def enforce_the_cap(self):
        """Kills a node that has passed it, as a container's limit would."""
        for node in self.founders:
            with suppress(psutil.NoSuchProcess):
                first = psutil.Process(self.children[node].pid)
                mib = sum(each.memory_info().rss for each in [first, *first.children(True)]) >> 20
                self.peak_mib = max(self.peak_mib, mib)
                if mib > CAP_MIB:
                    self.capped.append(node)
                    self.kill(node)

    def small_chat(self, node="n1"):
        body = {"model": "auto", "messages": [{"role": "user", "content": "Hello"}]}
        return self.call(node, "/v1/chat/completions", body, timeout_s=12)[0]

    def survey(self, seconds):
        """For each node: its longest silence at /healthz, and the statuses of its failed chats."""

        def watch(node):
            with (
                repeating(lambda: self.call(node, "/healthz", timeout_s=seconds), 1, 0.2) as probes,
                repeating(lambda: self.small_chat(node), 1, 0.2) as chats,
            ):
                time.sleep(seconds)
            silence_s = max(round(end - start, 2) for start, end, _ in probes)
            return silence_s, [status for *_, status in chats if status != 200]

        with ThreadPoolExecutor(len(self.founders)) as threads:
            return tuple(zip(*threads.map(watch, self.founders), strict=True))


@contextmanager
def capped_machines(folder, nodes=1, answer=lambda _: "OK."):
    """`answer` turns a chat's JSON into the model's text."""
    with CappedMachines(folder, answer) as m:
        m.founders = [f"n{number + 1}" for number in range(nodes)]
        m.start(*m.founders, file=m.file(m.founders))
        m.wait_ready(*m.founders)
        assert within(40, lambda: all(m.small_chat(node) == 200 for node in m.founders))
        with repeating(m.enforce_the_cap, pause_s=0.05):
            yield m
