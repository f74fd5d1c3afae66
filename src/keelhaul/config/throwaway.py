"""`KEELHAUL_THROWAWAY=1`, for tests and demos whose data does not matter.

It stands for the mark of `keelhaul init` and for `cluster.plaintext`, and permits any secret.
That saves two steps of setting up. It is off because lost disks would then form an empty cluster,
and the API could go unencrypted. See journal/forming.md.
"""

import os

THROWAWAY = "KEELHAUL_THROWAWAY"


def is_throwaway() -> bool:
    return os.environ.get(THROWAWAY) == "1"
