"""A model server that is limited by KV memory, as vLLM and SGLang are. No I/O and no clock.

The virtual clock and the simulated server processes both drive this one model.
"""

from keelhaul.sim.kv.memory import Segment
from keelhaul.sim.kv.scheduler import Hardware, Request, Scheduler
from keelhaul.sim.kv.serving import KEEP_ALIVE_S, Serving

__all__ = ["KEEP_ALIVE_S", "Hardware", "Request", "Scheduler", "Segment", "Serving"]
