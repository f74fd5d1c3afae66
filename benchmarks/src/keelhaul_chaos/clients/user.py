"""One job's client. Its role says what it does with the job besides waiting for it."""

import asyncio
import time
from itertools import cycle
from typing import Any

import msgspec

from keelhaul.jobs.request import Append, JobRequest
from keelhaul_chaos.checks.history import refused
from keelhaul_chaos.checks.reads import DELETION_S, FEEDBACK_S, verdict_on
from keelhaul_chaos.clients.caller import Reply, Request
from keelhaul_chaos.clients.fleet import Fleet
from keelhaul_chaos.clients.replies import Document
from keelhaul_chaos.record import Offer, Operation

_WAIT_S = 5.0
_POLL_GAP_S = 0.1
# No fault holds up a request for this long.
_HELD_UP_S = 120.0


class User:
    def __init__(
        self, fleet: Fleet, offer: Offer, job: JobRequest, key: str, tokens: tuple[str, str | None]
    ) -> None:
        """`tokens` are this tenant's and, if there is one, another tenant's."""
        self._fleet = fleet
        self._offer = offer
        self._job = job
        # Such a job is submitted open, and is given the rest of its steps one by one.
        self._later_steps = job.steps[1:] if offer.role == "append" else ()
        if self._later_steps:
            self._job = msgspec.structs.replace(job, steps=job.steps[:1], open=True)
        self._key = key
        self._token, self._foreign_token = tokens
        self._path = ""

    async def run(self) -> Document | None:
        """Returns the ended job, if it was accepted and seen to end."""
        keyless = self._offer.role == "keyless"
        accepted = await (self._submit_without_key() if keyless else self._submit())
        if not accepted or not accepted.job:
            return None
        self._path = f"/v1/jobs/{accepted.job['id']}"
        role = self._offer.role
        if role != "wait":
            self._read_elsewhere(accepted)
        if role in ("repeat", "reuse", "snoop", "cancel", "delete"):
            self._fleet.begin(self._meddle())
        if role == "tag":
            fleet = self._fleet
            await asyncio.sleep(fleet.rng.uniform(0, 1))
            await fleet.insist(self._of_tag("cancel", "POST", "/cancel"), _is_done)
        await self._append_steps()
        if role in ("poll", "time_out"):
            ended = await self._poll(_POLL_GAP_S if role == "poll" else 5 * _POLL_GAP_S)
        elif role == "stream":
            ended = await self._follow()
        else:
            ended = await self._fleet.insist(self._request("read", wait_s=_WAIT_S), _is_last)
        if not ended:
            giving_up = self._request("give_up", "POST", "/cancel")
            ended = await self._fleet.caller.send(self._fleet.pick(), giving_up)
        if not ended.job:
            return None
        if role != "wait":
            self._read_elsewhere(ended)
        if role == "repeat":
            self._fleet.begin(self._meddle())
        if role in ("delete", "tag"):
            self._fleet.begin(self._delete())
        if role == "label":
            self._fleet.begin(self._label())
        return ended.job

    async def revisit(self, retention_s: float) -> None:
        """Come back to the ended job, at any node, whether that is ready or not."""
        fleet, offer = self._fleet, self._offer
        requests = [self._request("read")] * 3
        # A submit that came after deletion or retention would start the job again.
        if offer.role == "wait" and int(offer.marker, 16) % 4 == 0:
            requests.append(self._request("delete", "DELETE"))
        elif offer.role not in ("keyless", "delete", "tag") and (
            time.time() + _HELD_UP_S < offer.at + retention_s
        ):
            requests += [self._submission()._replace(operation="submit_again")] * 2
            requests.append(self._other_submission())
        await fleet.caller.send(fleet.rng.choice(fleet.nodes), fleet.rng.choice(requests))

    def audit_request(self) -> Request | None:
        """The last read of an accepted job."""
        return self._request("audit") if self._path else None

    async def _submit(self) -> Reply | None:
        """A refusal is final only while no other submit may have created the job."""
        role = self._offer.role

        def settled(reply: Reply, others: list[Reply | None]) -> bool:
            call = reply.call
            if reply.job or (400 <= call.status < 500 and call.code != "busy"):
                return True
            final = call.code == "busy" or (role == "once" and call.code == "unavailable")
            return final and all(other and refused(other.call) for other in others)

        at_once = 3 if role == "repeat" else 1
        # A job that is acknowledged after its client gave up must be audited too.
        return await self._fleet.insist(self._submission(), settled, at_once=at_once, hear_out=True)

    async def _submit_without_key(self) -> Reply | None:
        """Without a key, a request may be repeated only if it surely did nothing."""
        fleet, request = self._fleet, self._submission()
        del request.headers["Idempotency-Key"]
        while fleet.patient:
            reply = await fleet.caller.send(fleet.pick(), request)
            if reply.call.code == "busy" or not refused(reply.call):
                return reply
            await asyncio.sleep(fleet.rng.uniform(0.1, 1))
        return None

    async def _append_steps(self) -> None:
        """Some while the last step still runs and some once the job waits, each sent twice."""
        fleet = self._fleet
        for after, step in enumerate(self._later_steps, 1):
            if fleet.rng.random() < 0.5:
                await fleet.insist(self._request("read", wait_s=_WAIT_S), _is_waiting)
            request = self._request("append", "POST", "/steps")._replace(
                body=msgspec.json.encode(Append(after, (step,), after == len(self._later_steps)))
            )
            reply = await fleet.insist(request, _is_settled, at_once=2)
            if not reply or not reply.job:
                return
            self._read_elsewhere(reply)

    async def _meddle(self) -> None:
        fleet, role = self._fleet, self._offer.role
        await asyncio.sleep(fleet.rng.uniform(0, self._offer.deadline_s / 8))
        if role == "repeat":
            # The same body once parsed, though not the same bytes.
            request = self._submission(indent=2)
        elif role == "reuse":
            request = self._other_submission()
        elif role == "cancel":
            request = self._request("cancel", "POST", "/cancel")
        elif role == "delete":
            request = self._request("delete", "DELETE")
        elif self._foreign_token:
            foreign = {"Authorization": f"Bearer {self._foreign_token}"}
            request = fleet.rng.choice(
                [self._request("foreign_read"), self._request("foreign_cancel", "POST", "/cancel")]
            )._replace(headers=foreign)
        else:
            return
        # Once only: a submit that came after the end of retention would start the job again.
        await fleet.caller.send(fleet.rng.choice(fleet.nodes), request)

    async def _poll(self, gap_s: float) -> Reply | None:
        """Two nodes back to back, so that one which lags the other has no time to catch up."""
        fleet = self._fleet
        calls: dict[str, asyncio.Task[Reply]] = {}
        turns = cycle(fleet.rng.sample(fleet.nodes, len(fleet.nodes)))
        while fleet.patient:
            for node in next(turns), next(turns):
                if node not in calls:
                    calls[node] = fleet.begin(fleet.caller.send(node, self._request("read")))
                    await asyncio.wait([calls[node]], timeout=0.2)
            for node in [node for node, task in calls.items() if task.done()]:
                if _is_last(reply := calls.pop(node).result()):
                    return reply
            await asyncio.sleep(gap_s)
        return None

    async def _follow(self) -> Reply | None:
        """Stream events, and every few seconds resume at another node as well."""
        fleet = self._fleet
        ended: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        version: int | None = None

        async def listen(node: str) -> None:
            nonlocal version
            request = self._request("stream_end", suffix="/events")
            async for reply in fleet.caller.events(node, request, version):
                if _is_last(reply) and not ended.done():
                    ended.set_result(reply)
                elif reply.call.view and not reply.call.view.ended:
                    version = max(version or 0, reply.call.view.version)
                    self._read_elsewhere(reply)

        node = None
        while fleet.patient and not ended.done():
            node = fleet.pick(node)
            stream = fleet.begin(listen(node))
            patience_s = fleet.rng.uniform(1, 2 * _WAIT_S)
            either: list[asyncio.Future[Any]] = [stream, ended]
            await asyncio.wait(either, timeout=patience_s, return_when="FIRST_COMPLETED")
            if stream.done() and not ended.done():
                await asyncio.sleep(0.2)
        return ended.result() if ended.done() else None

    async def _delete(self) -> None:
        fleet = self._fleet
        if self._offer.role == "tag":
            await fleet.insist(self._of_tag("delete", "DELETE"), _is_done)
        else:
            await fleet.insist(self._request("delete", "DELETE"), is_definite)
        await self._read_everywhere_after(DELETION_S)

    async def _label(self) -> None:
        def feedback(operation: Operation, correct: bool) -> Request:
            request = self._request(operation, "POST", "/feedback")
            return request._replace(body=msgspec.json.encode({"correct": correct}))

        fleet, verdict = self._fleet, verdict_on(self._offer)
        if await fleet.insist(feedback("feedback", verdict), is_definite):
            fleet.begin(fleet.caller.send(fleet.pick(), feedback("contrary_feedback", not verdict)))
            await self._read_everywhere_after(FEEDBACK_S)

    async def _read_everywhere_after(self, seconds: float) -> None:
        fleet = self._fleet
        await asyncio.sleep(seconds + 0.05)
        for node in fleet.nodes:
            fleet.begin(fleet.caller.send(node, self._request("read")))

    def _read_elsewhere(self, seen: Reply) -> None:
        fleet = self._fleet
        others = [node for node in fleet.nodes if node != seen.call.node] or fleet.nodes
        fleet.begin(fleet.caller.send(fleet.rng.choice(others), self._request("read")))

    def _submission(self, indent: int = 0) -> Request:
        request = self._request("submit", "POST")
        headers = {"Idempotency-Key": self._key, "Content-Type": "application/json"}
        body = msgspec.json.format(msgspec.json.encode(self._job), indent=indent)
        return request._replace(path="/v1/jobs", headers=request.headers | headers, body=body)

    def _other_submission(self) -> Request:
        other = msgspec.json.encode(msgspec.structs.replace(self._job, metadata={"other": True}))
        return self._submission()._replace(operation="submit_other_body", body=other)

    def _of_tag(self, operation: Operation, method: str, suffix: str = "") -> Request:
        path = f"/v1/tags/{self._job.tags[0]}{suffix}?tenant={self._offer.tenant}"
        # No later job has this tag, so any bound past the run's end will do.
        path += "&created_before=1e10"
        return self._request(operation, method)._replace(path=path)

    def _request(
        self, operation: Operation, method: str = "GET", suffix: str = "", wait_s: float = 0
    ) -> Request:
        headers = {"Authorization": f"Bearer {self._token}"}
        path = self._path + suffix
        return Request(self._offer.marker, operation, method, path, headers, wait_s=wait_s)


def _is_done(reply: Reply, *_: object) -> bool:
    return reply.call.code == "done"


def is_definite(reply: Reply, *_: object) -> bool:
    return 200 <= reply.call.status < 500


def _is_settled(reply: Reply, *_: object) -> bool:
    return is_definite(reply) and reply.call.code != "busy"


def _is_waiting(reply: Reply, *_: object) -> bool:
    return _is_last(reply) or bool(reply.call.view and reply.call.view.waiting)


def _is_last(reply: Reply, *_: object) -> bool:
    return reply.call.status == 404 or bool(reply.call.view and reply.call.view.ended)
