"""What an operator sees of `Machines`, and even traffic to see it by."""

import itertools
import re
import threading
import time
from contextlib import contextmanager


@contextmanager
def traffic(m, per_s, body, at=None):
    """Submits `body()` evenly, to whichever nodes are alive. Yields the (time, status, reply)s."""
    replies, stop, began = [], threading.Event(), time.monotonic()

    def send(number):
        alive = [name for name in at or m.founders if m.alive(name)]
        status, reply = m.call(alive[number % len(alive)], "/v1/jobs", body())
        replies.append((time.monotonic(), status, reply))

    def pace():
        for number in itertools.count():
            if stop.wait(max(began + number / per_s - time.monotonic(), 0)):
                return
            threading.Thread(target=send, args=(number,), daemon=True).start()

    (thread := threading.Thread(target=pace, daemon=True)).start()
    try:
        yield replies
    finally:
        stop.set()
        thread.join()


def status(m, machine):
    code, reply = m.call(machine, "/v1/status")
    assert code == 200, reply
    return reply


def alerts(m, machine, severity=None):
    """As (kind, severity), without the notices."""
    found = {(each["kind"], each["severity"]) for each in status(m, machine)["alerts"]}
    return sorted(each for each in found if each[1] != "notice" and severity in (None, each[1]))


def metric(m, machines, name, model, combine=max):
    """One model's series, over the machines that are alive."""
    pattern = rf'^{name}{{model="{model}"}} (\S+)$'
    texts = [str(m.call(each, "/metrics")[1]) for each in machines if m.alive(each)]
    found = [float(value) for text in texts for value in re.findall(pattern, text, re.M)]
    return combine(found) if found else None


def wanted(m, model):
    """What the chart's autoscaler is given."""
    return metric(m, m.founders, "keelhaul_model_servers_wanted", model)


def steady_job(**step):
    """One step of 4 s. Its limit keeps a new router's forecast near the truth."""
    return {"input": "Take 4 s.", "steps": [{"max_tokens": 46, **step}]}


def busiest(machines, at="n1"):
    """The machine that runs the most jobs."""
    loads = machines.loads(at)
    name = max(loads, key=lambda each: loads[each].get("jobs_in_flight", 0))
    return next(each for each in machines.children if name in (each, machines.api(each)))
