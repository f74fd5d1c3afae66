"""What each of the nodes' processes did with its time, from Linux's /proc."""

import json
import random
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from keelhaul.sim.stage import Stage
from keelhaul_bench.cluster import meter

_MEAN_SAMPLE_GAP_S = 0.02
_GONE = FileNotFoundError, ProcessLookupError
# A node's name, and the worker's number as the metrics give it.
Worker = tuple[str, str]


@dataclass(frozen=True)
class ProcessTime:
    """Shares of the time watched. Threads run side by side, so the sum may pass 1."""

    role: str
    # These three are the kernel's counts, summed over the threads.
    computing: float
    kernel: float
    waiting_for_core: float
    # These two are shares of samples: a thread was in uninterruptible sleep, or all were asleep.
    on_disk: float
    idle: float


def watch_nodes(stage: Stage, seconds: float) -> list[ProcessTime]:
    began = time.monotonic()
    workers, tokens_before = _workers(stage), _tokens_used(stage)
    # The roles are read afterwards, which takes about as long again.
    shares = watch(list(workers.values()), seconds - 3 * (time.monotonic() - began))
    tokens = _tokens_used(stage) - tokens_before
    return [
        ProcessTime(_role(stage, worker[0], process, worker in tokens), *shares[process])
        for worker, process in workers.items()
    ]


def watch(
    processes: list[psutil.Process], seconds: float
) -> dict[psutil.Process, tuple[float, float, float, float, float]]:
    """The shares of `ProcessTime`, in its order."""
    began, samples = time.monotonic(), 0
    before = {process: (process.cpu_times(), _waited_s(process)) for process in processes}
    on_disk, idle = Counter[psutil.Process](), Counter[psutil.Process]()
    while not samples or time.monotonic() < began + seconds:
        # Uneven gaps keep the samples out of step with the nodes' timers.
        time.sleep(random.uniform(0, 2 * _MEAN_SAMPLE_GAP_S))
        samples += 1
        for process in processes:
            states = {text.rpartition(")")[2][1] for text in _of_threads(process, "stat").values()}
            on_disk[process] += "D" in states
            idle[process] += states == {"S"}
    took_s, shares = time.monotonic() - began, {}
    for process, (cpu_before, waited_before) in before.items():
        cpu, waited = process.cpu_times(), _waited_s(process)
        shares[process] = (
            (cpu.user - cpu_before.user) / took_s,
            (cpu.system - cpu_before.system) / took_s,
            sum(each - waited_before.get(thread, 0) for thread, each in waited.items()) / took_s,
            on_disk[process] / samples,
            idle[process] / samples,
        )
    return shares


def _waited_s(process: psutil.Process) -> dict[str, float]:
    counts = _of_threads(process, "schedstat")
    return {thread: int(text.split()[1]) / 1e9 for thread, text in counts.items()}


def _of_threads(process: psutil.Process, name: str) -> dict[str, str]:
    texts = {}
    for thread in Path(f"/proc/{process.pid}/task").iterdir():
        with suppress(*_GONE):
            texts[thread.name] = (thread / name).read_text()
    return texts


def _workers(stage: Stage) -> dict[Worker, psutil.Process]:
    workers = {}
    for name, child in stage.cluster.children.items():
        node = psutil.Process(child.pid)
        workers[name, "0"] = node
        for process in node.children():
            if "--worker" in (words := process.cmdline()):
                workers[name, words[words.index("--worker") + 1]] = process
    return workers


def _tokens_used(stage: Stage) -> Counter[Worker]:
    used = Counter[Worker]()
    for name in stage.cluster.children:
        for sample in meter.samples(stage.cluster.url(name), "keelhaul_output_tokens_used") or ():
            used[name, sample.labels["worker"]] += int(sample.value)
    return used


def _role(stage: Stage, node: str, process: psutil.Process, has_run_steps: bool) -> str:
    """A process that keeps a log has files open in a subfolder of its node's folder."""
    folder, parts = stage.cluster.folder(node).resolve(), []
    if any(folder in Path(file.path).parent.parents for file in process.open_files()):
        parts.append("leader" if _leads(stage.cluster.log(node), process.pid) else "follower")
    return "+".join(parts + ["executor"] * has_run_steps) or "API only"


def _leads(log: Path, pid: int) -> bool:
    shards = 0
    for line in log.read_text().splitlines():
        change = ("took over a shard" in line) - ("gave up a shard" in line)
        if change and json.loads(line)["pid"] == pid:
            shards += change
    return shards > 0
