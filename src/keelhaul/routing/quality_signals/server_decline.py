"""Takes a server out of service if its outputs are worse than those of its model's other servers.

Each server has a CUSUM: the log-likelihood ratio, since it was last 0, of "its odds of being right
have fallen" against "they have not". What its peers show too is the model's, and is left out.
"""

import heapq
import math

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server

# The fall in odds that is looked for, and the same as a margin.
FALL = 4.0
MARGIN_FALL = 0.8
# A large pool judges millions of outputs an hour, and those of one job share noise.
THRESHOLD = 15.0
OUT_S = 300.0
# A server's mean likelihood ratio follows about this share of each new one.
MEAN_RATE = 0.02


def note_score(server: Server, predicted: float, judged: float) -> None:
    """An output's chances of being right, before its score was seen and after."""
    ratio = (FALL - (FALL - 1) * judged) / (FALL - (FALL - 1) * predicted)
    note(server, math.log(ratio))


def note(server: Server, ratio: float) -> None:
    """`ratio` is the log-likelihood ratio of one output."""
    server.mean_ratio += MEAN_RATE * (math.exp(ratio) - server.mean_ratio)
    server.decline = total if (total := server.decline + ratio - server.excuse) > 0 else 0.0


def review(now: float, model: ModelState) -> bool:
    """Returns whether one server is beginning to stand out."""
    for server in model.servers:
        # Poor answers are better than none.
        if server.degraded_until and (now > server.degraded_until or not model.slots):
            server.degrade(None)
    servers = [server for server in model.servers if server.counted_slots]
    if len(servers) < 2:
        for server in servers:
            server.decline = 0.0
        return False
    total = sum([server.mean_ratio for server in servers])
    for server in servers:
        # A sound server's ratios average 1. If its peers' average more, so would its own.
        server.excuse = math.log(max((total - server.mean_ratio) / (len(servers) - 1), 1.0))
    worst, runner_up = heapq.nlargest(2, servers, key=lambda server: server.decline)
    stands_out = worst.decline > max(THRESHOLD / 2, 2 * runner_up.decline)
    if worst.decline > THRESHOLD:
        if stands_out:
            worst.degrade(now + OUT_S)
        for server in servers:
            server.decline = 0.0
    return stands_out
