"""Carries the links between machines, and holds back the bytes of those that are cut.

    python relays.py ROUTES CUTS

ROUTES lists `[source, target, partition, host, port, target_port]`. CUTS lists `[sender, receiver]`
or `[sender, receiver, partition]`, and is read at each SIGHUP.
"""

import asyncio
import contextlib
import functools
import json
import signal
import sys
from pathlib import Path

cuts = []


async def carry(reader, writer, direction):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while True:
            data = await reader.read(1 << 18)
            while direction in cuts or direction[:2] in cuts:
                await asyncio.sleep(0.05)
            if not data:
                return
            writer.write(data)
            await writer.drain()


async def relay(source, target, partition, host, port, reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        far_reader, far_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(
            carry(reader, far_writer, [source, target, partition]),
            carry(far_reader, writer, [target, source, partition]),
        )


async def main(routes_file, cuts_file):
    def read_cuts():
        cuts[:] = json.loads(cuts_file.read_text())

    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, read_cuts)
    for *link, host, port, target_port in json.loads(routes_file.read_text()):
        handler = functools.partial(relay, *link, host, target_port)
        await asyncio.start_server(handler, host, port)
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*map(Path, sys.argv[1:])))
