"""sample_records.py FOLDER OUT: every request of the sampled jobs, from the servers."""

import gzip
import sys
from pathlib import Path

from offer import is_sampled

folder, out = sys.argv[1:]
with gzip.open(out, "wb") as sample:
    for path in Path(folder).glob("servers-*.jsonl"):
        with path.open("rb") as lines:
            for line in lines:
                _, _, job = line.partition(b'"job":"')
                if line.endswith(b"\n") and is_sampled(int(job[:16], 16)):
                    sample.write(line)
