"""Where the jobs of real nodes are on their disks, and reads that wait out a refusal."""

import glob
import os
import time
from contextlib import closing, suppress

from support.waiting import within

from keelhaul.consensus.limits import Limits
from keelhaul.storage.archive import Archive


def archive_of(machines, node):
    return machines.folder(node) / "worker-0" / "archive"


def files_holding(folder, text):
    """Ids and tags are stored uncompressed beside their job's text, so they show where that is."""
    found = []
    # A running node removes folders, at which `Path.glob` raises.
    for name in glob.glob("**/*.rows", root_dir=folder, recursive=True):
        path = folder / name
        with suppress(FileNotFoundError):
            if text.encode() in path.read_bytes():
                found.append(path)
    return found


def place_of(machines, node, job_id):
    """The file and offset of a job's row, once the node has archived it."""
    (path,) = within(30, lambda: files_holding(machines.folder(node), job_id))
    return path, path.read_bytes().index(job_id.encode())


def only_archived(machines, nodes, count, prefix="job", **fields):
    """Jobs by key that have ended, and that the nodes no longer answer for from memory."""
    jobs = machines.completed(nodes[0], count, prefix, **fields)
    ended_at = time.monotonic()
    for node in nodes:
        for job in jobs.values():
            place_of(machines, node, job["id"])
    # No reply shows when the log's tail has let go of them.
    time.sleep(max(0, ended_at + Limits().tail_s + 3 - time.monotonic()))
    return jobs


def seal(machines, nodes, **options):
    """Restarts the nodes, with all that they have archived in sealed segments."""
    machines.kill(*nodes)
    for node in nodes:
        with closing(Archive(archive_of(machines, node))) as archive:
            archive.seal()
    machines.start(*nodes, **options)
    machines.wait_ready(*nodes)


def compact_logs(machines, nodes):
    """Afterwards the jobs that were archived are in no log."""
    old = [path for node in nodes for path in machines.folder(node).glob("*/log/*.segment")]
    for number in range(200):
        if not any(path.exists() and path.stat().st_size for path in old):
            return
        job = machines.submit(nodes[0], os.urandom(1 << 19).hex(), steps=1)
        machines.call(nodes[0], f"/v1/jobs/{job}?wait=10")
        time.sleep(0.2 * (number > 5))
    raise AssertionError("the logs were not compacted")


def patiently(machines, node, path, body=None, *, seconds=20, **options):
    """The first reply that is no refusal, or else the last."""
    replies = []

    def is_answered():
        replies.append(machines.call(node, path, body, **options))
        return replies[-1][0] not in (0, 429, 503, 504)

    within(seconds, is_answered)
    return replies[-1]


def statuses(machines, node, jobs):
    return {patiently(machines, node, f"/v1/jobs/{job['id']}")[0] for job in jobs.values()}


def feed(machines, node, cursor=""):
    """The ids of all its jobs from there on."""
    ids = []
    while True:
        status, page = patiently(machines, node, f"/v1/ended?cursor={cursor}")
        assert status == 200, page
        ids, cursor = ids + [job["id"] for job in page["jobs"]], page["cursor"]
        if not page["more"]:
            return ids
