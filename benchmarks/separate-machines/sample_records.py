"""sample_records.py FOLDER ONE_IN OUT: every request of one job in so many, from the servers."""

import gzip
import sys
from pathlib import Path

folder, one_in, out = sys.argv[1:]
with gzip.open(out, "wb") as sample:
    for path in Path(folder).glob("servers-*.jsonl"):
        with path.open("rb") as lines:
            for line in lines:
                _, _, job = line.partition(b'"job":"')
                if line.endswith(b"\n") and int(job[:4], 16) % int(one_in) == 0:
                    sample.write(line)
