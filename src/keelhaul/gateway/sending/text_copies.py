"""Second copies of live text whose client and executor are both on one other machine.

Such text passes through this node on its way to the client, so no client has more than the copy. If
that machine dies, the copy is reported as any watcher's is, and the client can resume elsewhere.
"""

import asyncio
from contextlib import closing, suppress

from keelhaul.gateway.sending.draft_feed import DraftFeed, Watcher
from keelhaul.leader.drafts import Drafts
from keelhaul.peers.requests import Read

# The job's end looks like silence. This is long enough for an election and a new hand-out.
_SILENT_S = 20.0
# The event loop holds a task only weakly.
_keeping = set[asyncio.Task[None]]()


def keep_copies(feed: DraftFeed, drafts: Drafts) -> None:
    for *_, offset, text, source in drafts.pieces:
        if source in drafts.jobs and source not in feed.shown:
            watcher = feed.watch(Read(*drafts.jobs[source], None))
            watcher.follows(drafts.handout)
            watcher.begin(source, drafts.writers[source])
            _keeping.add(task := asyncio.create_task(_keep(watcher)))
            task.add_done_callback(_keeping.remove)
        if (shown := feed.shown.get(source)) is not None:
            shown.add(offset, text)
            shown.copy_for = drafts.to.machine


async def _keep(watcher: Watcher) -> None:
    with closing(watcher), suppress(TimeoutError):
        while True:
            async with asyncio.timeout(_SILENT_S):
                await watcher.next()
