"""HTTP calls to named nodes. Each is made once, and recorded however it ends."""

import time
from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager
from typing import NamedTuple
from urllib.parse import urlencode

import aiohttp
import msgspec

from keelhaul_chaos.checks.timing import ANSWER_S
from keelhaul_chaos.clients.replies import MALFORMED, Document, problem_of, view_of
from keelhaul_chaos.record import (
    UNANSWERED,
    UNSENT,
    Call,
    ClusterSample,
    FeedPage,
    Listed,
    Listing,
    Operation,
    PoolSample,
    Probe,
    Writer,
)

# Longer than a node may take, so that a late answer is seen as late.
_PATIENCE_S = ANSWER_S + 2
_LONGEST_STREAM_S = 45.0
_JOBS_A_PAGE = 200
_NO_REPLY = (aiohttp.ClientError, TimeoutError, OSError)


class Request(NamedTuple):
    marker: str
    operation: Operation
    method: str
    path: str
    headers: dict[str, str]
    body: bytes | None = None
    wait_s: float = 0


class Reply(NamedTuple):
    call: Call
    job: Document | None = None


class Bookmark(NamedTuple):
    """Where a walk through a tenant's jobs goes on. The default is its start."""

    cursor: str | None = None
    created_at: float | None = None


def new_session(patience_s: float | None) -> aiohttp.ClientSession:
    session = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=2),
        timeout=aiohttp.ClientTimeout(patience_s),
    )
    # aiohttp would resend a GET or a DELETE unrecorded, and has no public way to stop that.
    session._retry_connection = False
    return session


class Caller:
    def __init__(self, urls: dict[str, str], writer: Writer) -> None:
        self._urls = urls
        self._writer = writer
        self._session = new_session(_PATIENCE_S)

    async def close(self) -> None:
        await self._session.close()

    async def send(self, node: str, request: Request) -> Reply:
        job = None
        with self._recorded(node, request) as call:
            async with self._session.request(
                request.method,
                self._urls[node] + request.path,
                params={"wait": request.wait_s} if request.wait_s else None,
                headers=request.headers,
                data=request.body,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(_PATIENCE_S + request.wait_s),
            ) as reply:
                body = await reply.read()
                call.answered, call.status = time.time(), reply.status
            if reply.status == 200 and request.path.startswith("/v1/tags/"):
                if msgspec.json.decode(body)["done"]:
                    # A tag that is erased promises what a job's 204 does.
                    call.code, call.status = "done", 204 if request.method == "DELETE" else 200
            elif reply.status in (200, 202):
                job = msgspec.json.decode(body)
                call.view = view_of(job)
            elif reply.status != 204:
                call.code, call.flaw = problem_of(reply, body)
                call.detail = msgspec.json.decode(body)["detail"] if call.code == "busy" else ""
        return Reply(call, job if call.view else None)

    async def events(self, node: str, request: Request, after: int | None) -> AsyncIterator[Reply]:
        """Each event of one stream, and then how the stream ended."""
        headers = request.headers | ({} if after is None else {"Last-Event-ID": str(after)})
        timeout = aiohttp.ClientTimeout(_LONGEST_STREAM_S)
        with self._recorded(node, request) as end:
            url = self._urls[node] + request.path
            async with self._session.get(
                url, headers=headers, timeout=timeout, read_bufsize=1 << 22
            ) as reply:
                if reply.status != 200:
                    end.code, end.flaw = problem_of(reply, await reply.read())
                end.status = reply.status
                async for event_id, job in _jobs_in(reply.content):
                    view = view_of(job)
                    event = Call(end.marker, "event", node, end.sent, time.time(), 200, view=view)
                    event.last_event_id, after = after, view.version
                    event.flaw = "" if event_id == str(after) else f"has the id {event_id!r}"
                    self._writer.write(event)
                    yield Reply(event, job)
                    if view.ended:
                        end.code = "last_event"
                        break
        yield Reply(end)

    async def list_page(
        self, node: str, tenant: str, headers: dict[str, str], at: Bookmark
    ) -> Bookmark:
        query = {"tenant": tenant, "limit": _JOBS_A_PAGE}
        query |= {"cursor": at.cursor} if at.cursor else {}
        sent = time.time()
        status, body = await self._get(node, f"/v1/jobs?{urlencode(query)}", headers, _PATIENCE_S)
        listing = Listing(tenant, node, sent, time.time(), status, below=at.created_at)
        if status == 200:
            page = msgspec.json.decode(body)
            listing.jobs = msgspec.convert(page["jobs"], list[Listed])
            listing.is_last = page["next_cursor"] is None
            lowest = listing.jobs[-1].created_at if listing.jobs else at.created_at
            at = Bookmark() if listing.is_last else Bookmark(page["next_cursor"], lowest)
        self._writer.write(listing)
        return at

    async def feed_page(
        self, node: str, tenant: str, headers: dict[str, str], cursor: str
    ) -> tuple[str, bool]:
        """Returns the next cursor, and whether more is waiting."""
        sent, query = time.time(), urlencode({"tenant": tenant, "cursor": cursor})
        status, body = await self._get(node, f"/v1/ended?{query}", headers, _PATIENCE_S)
        if status != 200:
            return cursor, False
        page = msgspec.json.decode(body)
        ids = [job["id"] for job in page["jobs"]]
        self._writer.write(FeedPage(tenant, node, sent, time.time(), ids, page["more"]))
        return page["cursor"], page["more"]

    async def probe(self, node: str) -> bool:
        sent = time.time()
        status, _ = await self._get(node, "/readyz", {}, timeout_s=1)
        self._writer.write(Probe(node, sent, time.time(), status))
        return status == 200

    async def sample_pool(self, node: str, headers: dict[str, str], final: bool = False) -> bool:
        """Returns whether the pool is idle."""
        sent = time.time()
        status, body = await self._get(node, "/v1/pool", headers, _PATIENCE_S)
        sample = PoolSample(node, sent, time.time(), status, final=final)
        if status == 200:
            pool = msgspec.json.decode(body)
            sample.missing_nodes = pool["missing_nodes"]
            for server in pool["servers"]:
                if server["running"] or server["reserved_tokens"]:
                    sample.busy[server["url"]] = server["running"], server["reserved_tokens"]
                if server["state"] == "down":
                    sample.down.append(server["url"])
        self._writer.write(sample)
        return status == 200 and not sample.busy

    async def sample_cluster(self, node: str, headers: dict[str, str]) -> None:
        sent = time.time()
        status, body = await self._get(node, "/v1/cluster", headers, _PATIENCE_S)
        if status == 200:
            nodes = msgspec.json.decode(body)["nodes"]
            states = {each["name"]: each["state"] for each in nodes}
            copying = [each["name"] for each in nodes if "still copying" in str(each.get("detail"))]
            self._writer.write(ClusterSample(node, sent, time.time(), states, copying))

    async def _get(
        self, node: str, path: str, headers: dict[str, str], timeout_s: float
    ) -> tuple[int, bytes]:
        url, timeout = self._urls[node] + path, aiohttp.ClientTimeout(timeout_s)
        try:
            async with self._session.get(url, headers=headers, timeout=timeout) as reply:
                return reply.status, await reply.read()
        except _NO_REPLY:
            return UNANSWERED, b""

    @contextmanager
    def _recorded(self, node: str, request: Request) -> Iterator[Call]:
        call = Call(request.marker, request.operation, node, time.time(), 0, UNANSWERED)
        call.wait_s = request.wait_s
        try:
            yield call
        except aiohttp.ClientConnectorError as error:
            call.status, call.code = UNSENT, type(error.os_error).__name__
        except _NO_REPLY as error:
            call.code = type(error).__name__
        except MALFORMED as error:
            call.flaw = f"is malformed: {error!r}"
        finally:
            call.answered = call.answered or time.time()
            self._writer.write(call)


async def _jobs_in(stream: aiohttp.StreamReader) -> AsyncIterator[tuple[str, Document]]:
    fields: dict[str, str] = {}
    async for raw in stream:
        if line := raw.decode().rstrip("\r\n"):
            name, _, value = line.partition(":")
            fields[name] = value.removeprefix(" ")
            continue
        # An event without an id is the node's last word on why it cannot go on.
        if "id" in fields and "data" in fields:
            yield fields["id"], msgspec.json.decode(fields["data"])
        fields = {}
