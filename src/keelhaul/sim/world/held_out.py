"""The worlds that are run only to report. Whoever tunes a router should not read on."""

from keelhaul.sim.world.spec import World

HELD_OUT: tuple[World, ...] = ()
