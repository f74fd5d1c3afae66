"""top_functions.py FILE...: where the samples of some profiles fell, taken together."""

import sys
from collections import Counter
from pathlib import Path

SHOWN = 40

own, within, packages = Counter(), Counter(), Counter()
for line in (line for name in sys.argv[1:] for line in Path(name).read_text().splitlines()):
    stack, _, count = line.rpartition(" ")
    frames = stack.split(";")
    own[frames[-1]] += int(count)
    within.update(dict.fromkeys(frames, int(count)))
    ours = [frame.partition("(keelhaul/")[2] for frame in frames if "(keelhaul/" in frame]
    packages[ours[-1].partition("/")[0] if ours else "other"] += int(count)

print(f"{own.total()} samples")
for title, counts in ("innermost package", packages), ("itself", own), ("with callees", within):
    print(title)
    for name, count in counts.most_common(SHOWN):
        print(f"  {count / own.total():6.1%} {name}")
