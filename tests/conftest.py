import gc
import os

# Tests of forming and of `cluster.plaintext` set it to "" for their own processes.
os.environ["KEELHAUL_THROWAWAY"] = "1"

pytest_plugins = ["support.kinds"]


def pytest_collection_finish():
    # A node freezes what it has imported too. Otherwise one full collection, through all the
    # libraries that the tests import, can use up the CPU time that some check is allowed.
    gc.freeze()
