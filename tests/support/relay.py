"""TCP relays that make bytes late, but never drop, change or reorder one."""

import asyncio
import math
import threading
import time
from contextlib import suppress

import uvloop

_POLL_S = 0.02


class Background:
    """An event loop on a thread of its own, for the servers of a test that blocks."""

    def __init__(self):
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self.run(self._cancel_all())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def run(self, work):
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    async def _cancel_all(self):
        while others := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in others:
                task.cancel()
            await asyncio.gather(*others, return_exceptions=True)


class Wire:
    """Capacity that one or more ways share."""

    def __init__(self, bytes_per_s):
        self.bytes_per_s = bytes_per_s
        self._free_at = 0.0

    async def carry(self, size):
        now = time.monotonic()
        self._free_at = max(self._free_at, now - 0.01) + size / self.bytes_per_s
        await asyncio.sleep(max(self._free_at - now, 0))


class Way:
    """One direction between two machines. Its settings may be changed from any thread."""

    def __init__(self):
        self.wire = None
        self._lag_s = self._from_s = self._set_at = self._growth = self._held_until = 0.0

    def lag(self, seconds, growth=1.0):
        """The delay grows by `growth` seconds each second, so the link never falls silent."""
        self._from_s, self._set_at = self._delay_s(), time.monotonic()
        self._lag_s, self._growth = seconds, growth

    def hold(self, seconds=math.inf):
        """Nothing arrives for this long, not even a hang-up, and then everything does."""
        self._held_until = time.monotonic() + seconds

    def mend(self):
        self.wire, self._lag_s, self._held_until = None, 0.0, 0.0

    async def opened(self):
        await self._due(0.0, 0.0)

    async def carry(self, reader, writer):
        queue = asyncio.Queue()

        async def take():
            with suppress(OSError):
                while data := await reader.read(self._piece_bytes()):
                    queue.put_nowait((time.monotonic(), self._delay_s(), data))
                    # A lagging way is a long queue. Any other pushes back on its sender.
                    while not self._lag_s and queue.qsize() > 4:
                        await asyncio.sleep(0.001)
            queue.put_nowait((time.monotonic(), self._delay_s(), b""))

        taking = asyncio.create_task(take())
        try:
            while True:
                sent_at, delay_s, data = await queue.get()
                await self._due(sent_at, delay_s)
                if wire := self.wire:
                    await wire.carry(len(data))
                if not data or writer.is_closing():
                    break
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        finally:
            taking.cancel()
            writer.close()

    def _delay_s(self):
        return min(self._lag_s, self._from_s + self._growth * (time.monotonic() - self._set_at))

    def _piece_bytes(self):
        return max(int(wire.bytes_per_s / 500), 8192) if (wire := self.wire) else 1 << 18

    async def _due(self, sent_at, delay_s):
        while True:
            due_at = max(sent_at + min(delay_s, self._lag_s), self._held_until)
            if (left_s := due_at - time.monotonic()) <= 0.001:
                return
            await asyncio.sleep(min(left_s, _POLL_S))


async def start_relay(at, target, there, back):
    """Listens `at` a (host, port), and carries each connection to `target` over two ways."""

    async def serve(reader, writer):
        try:
            await there.opened()
            far_reader, far_writer = await asyncio.open_connection(*target)
            await asyncio.gather(there.carry(reader, far_writer), back.carry(far_reader, writer))
        except (OSError, asyncio.CancelledError):
            pass
        finally:
            writer.close()

    return await asyncio.start_server(serve, *at, backlog=1024)
