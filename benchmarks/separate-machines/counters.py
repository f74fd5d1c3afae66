"""counters.py CONFIG: prints the nodes' counters, as a JSON line for each node every 30 s.

They show why turns left their conversations' homes, and how many slots the dealer moved. Each
scrape asks every process for a report, so the nodes are scraped in turn and seldom.
"""

import itertools
import json
import sys
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from keelhaul.config.addresses import api_url
from keelhaul.config.load import load_config

ROUND_S = 30
WANTED = {
    f"keelhaul_{name}" for name in ("turns_placed", "slots_moved", "elections_won", "jobs_failed")
}


def scrape(url, token):
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=10) as reply:
        families = text_string_to_metric_families(reply.read().decode())
    counts = Counter()
    for family in (family for family in families if family.name in WANTED):
        for sample in family.samples:
            labels = [value for name, value in sample.labels.items() if name != "worker"]
            counts[" ".join([family.name.removeprefix("keelhaul_"), *labels])] += sample.value
    return counts


def main(path):
    config = load_config(Path(path))
    for node in itertools.cycle(config.nodes):
        with suppress(OSError):
            counts = scrape(api_url(config, node), config.keys[0].token)
            print(json.dumps({"at": time.time(), "node": node.name, "counts": counts}), flush=True)
        time.sleep(ROUND_S / len(config.nodes))


if __name__ == "__main__":
    main(*sys.argv[1:])
