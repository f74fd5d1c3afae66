"""The client for code without an event loop."""

import asyncio
import functools
import ssl
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator, Sequence
from concurrent.futures import Future
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from keelhaul.client._async import AsyncClient
from keelhaul.client._errors import KeelhaulError
from keelhaul.jobs.view import Draft, Job

P = ParamSpec("P")
T = TypeVar("T")


def _blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> "Callable[Concatenate[Client, P], T]":
    @functools.wraps(method)
    def call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._finish(method(self._client, *args, **kwargs))

    return call


class Client:
    """`AsyncClient` with blocking methods. Threads may share one; a forked process needs its own.

    Its loop has a thread of its own, so it also works where a loop already runs, as in a notebook.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        key: str | None = None,
        patience_s: float = 60.0,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self._client = AsyncClient(urls, key=key, patience_s=patience_s, tls=tls)
        # Held while work is handed to the loop, so that none arrives after it has wound down.
        self._lock = threading.Lock()
        self._is_closed = False
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="keelhaul", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls under way in other threads are cancelled. Their jobs go on."""
        if (winding_down := self._begin(self._wind_down(), is_last=True)) is not None:
            winding_down.result()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    run = _blocking(AsyncClient.run)
    submit = _blocking(AsyncClient.submit)
    append = _blocking(AsyncClient.append)
    post_results = _blocking(AsyncClient.post_results)
    get = _blocking(AsyncClient.get)
    timing = _blocking(AsyncClient.timing)
    wait = _blocking(AsyncClient.wait)
    cancel = _blocking(AsyncClient.cancel)
    feedback = _blocking(AsyncClient.feedback)
    delete = _blocking(AsyncClient.delete)
    jobs = _blocking(AsyncClient.jobs)
    cancel_tag = _blocking(AsyncClient.cancel_tag)
    delete_tag = _blocking(AsyncClient.delete_tag)
    ended = _blocking(AsyncClient.ended)
    report = _blocking(AsyncClient.report)
    usage = _blocking(AsyncClient.usage)
    plan = _blocking(AsyncClient.plan)
    status = _blocking(AsyncClient.status)
    reconfigure = _blocking(AsyncClient.reconfigure)
    repartition = _blocking(AsyncClient.repartition)
    finalize = _blocking(AsyncClient.finalize)
    adopt_bucket = _blocking(AsyncClient.adopt_bucket)
    mend_bucket = _blocking(AsyncClient.mend_bucket)
    apply = _blocking(AsyncClient.apply)
    create_key = _blocking(AsyncClient.create_key)
    list_keys = _blocking(AsyncClient.list_keys)
    delete_key = _blocking(AsyncClient.delete_key)
    nodes_change = _blocking(AsyncClient.nodes_change)

    def add_urls(self, urls: Iterable[str]) -> None:
        """More nodes to fall back on."""
        self._client.add_urls(urls)

    def events(self, job_id: str) -> Iterator[Job]:
        """The job now and after each change, up to its end. Versions rise and may be skipped."""
        return self._iterate(self._client.events(job_id))

    def watch(self, job_id: str) -> Iterator[Job | Draft]:
        """As `events`, with each step's provisional text as it comes."""
        return self._iterate(self._client.watch(job_id))

    def _iterate(self, stream: AsyncIterator[T]) -> Iterator[T]:
        # If the caller stops early, the loop closes the abandoned stream when it is collected.
        async def advance() -> T | None:
            return await anext(stream, None)

        while (event := self._finish(advance())) is not None:
            yield event

    def _finish(self, work: Coroutine[Any, Any, T]) -> T:
        if (future := self._begin(work)) is None:
            raise KeelhaulError("This client is closed, or was made before this process forked.")
        try:
            return future.result()
        finally:
            future.cancel()  # Matters only after Ctrl-C.

    def _begin(self, work: Coroutine[Any, Any, T], *, is_last: bool = False) -> Future[T] | None:
        # A forked process has no such thread, and its copy of the lock may be held for good.
        if self._thread.is_alive():
            with self._lock:
                if not self._is_closed:
                    self._is_closed = is_last
                    return asyncio.run_coroutine_threadsafe(work, self._loop)
        work.close()
        return None

    async def _wind_down(self) -> None:
        others = asyncio.all_tasks() - {asyncio.current_task()}
        for task in others:
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)
        await self._loop.shutdown_asyncgens()
        await self._client.close()
