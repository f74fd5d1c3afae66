"""Says which cluster a partition's folder is of, for when it has outlived its node's identity."""

from contextlib import suppress
from pathlib import Path

from keelhaul.storage import files
from keelhaul.storage.errors import Damaged

_LABEL_FILE = "cluster"


def label(worker: Path, cluster_id: bytes) -> None:
    # A node must start on a full disk too.
    with suppress(OSError):
        if labelled_cluster(worker) != cluster_id:
            # No label is better than that of the cluster before a recovery.
            (worker / _LABEL_FILE).unlink(missing_ok=True)
            files.write_atomically(worker / _LABEL_FILE, cluster_id)


def labelled_cluster(worker: Path) -> bytes | None:
    try:
        return files.read_checked(worker / _LABEL_FILE)
    except (OSError, Damaged):
        return None
