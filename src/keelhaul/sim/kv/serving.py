"""What a client can see of a server with KV memory, beyond its timing."""

from dataclasses import dataclass

from keelhaul.sim.kv.scheduler import Hardware

# How long a stream may be silent before a server that sends keep-alives sends one.
KEEP_ALIVE_S = 2.0


@dataclass(frozen=True, kw_only=True)
class Serving:
    hardware: Hardware
    # Whether it sends no tokens while the model reasons.
    hides_reasoning: bool = False
    # Whether it sends comments while it has nothing else to send.
    sends_keep_alives: bool = False
    # Whether it has gauges.
    publishes: bool = True
    adapters: tuple[str, ...] = ()
