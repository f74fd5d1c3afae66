"""Makes a node do every few seconds what it does every few minutes, so that faults strike there."""

from importlib import import_module

CONSTANTS: dict[str, dict[str, object]] = {
    "keelhaul.storage.archive.segment": {"SPAN_S": 2.0},
    "keelhaul.storage.archive.upkeep": {"_MOST_ERASED": 1},
    "keelhaul.storage.archive.rollups": {"_PERIOD_TICKS": (2, 4, 8)},
    "keelhaul.disk.archiver": {"_STORE_EVERY_S": 1.0},
    "keelhaul.disk.checkpoints": {"_SEGMENT_S": 3.0},
}

if __name__ == "sitecustomize":
    for module, values in CONSTANTS.items():
        vars(import_module(module)).update(values)
