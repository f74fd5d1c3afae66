"""Reducing a reply to what the checks need."""

from typing import Any
from zlib import crc32

import aiohttp
import msgspec

from keelhaul.sim.servers.record import digest
from keelhaul_chaos.record import View

Document = dict[str, Any]
# What a reply of the wrong shape raises here.
MALFORMED = (msgspec.DecodeError, KeyError, TypeError, AttributeError)


def view_of(job: Document) -> View:
    done = [step for step in job["steps"] if step["status"] == "completed"]
    settled = [step for step in job["steps"] if step["status"] in ("completed", "skipped")]
    error = job["error"] or {}
    return View(
        id=job["id"],
        tenant=job["tenant"],
        status=job["status"],
        version=job["version"],
        outputs=[digest(step["output"]) for step in done],
        step_checksums=[_checksum(step) for step in done],
        in_order=settled == job["steps"][: len(settled)],
        output=None if job["output"] is None else digest(job["output"]),
        error_code=error.get("code"),
        has_reason=bool(error.get("code") and error.get("message")),
        checksum=_checksum(job | {"correct": None}),
        created_at=job["created_at"],
        waiting=job.get("waiting", False),
        correct=job.get("correct"),
        skipped=len(settled) - len(done),
    )


def problem_of(reply: aiohttp.ClientResponse, body: bytes) -> tuple[str, str]:
    """The problem's code, and what is wrong with its form."""
    code = msgspec.json.decode(body)["code"]
    if reply.content_type != "application/problem+json":
        return code, f"came as {reply.content_type}"
    if code == "busy" and not reply.headers.get("Retry-After", "").isdigit():
        return code, "has no Retry-After in seconds"
    return code, ""


def _checksum(value: Document) -> int:
    return crc32(msgspec.json.encode(value, order="sorted"))
