"""`python -m keelhaul.sim.servers SPEC_AS_JSON`, which is how `LocalPool` starts a pool."""

import sys

import msgspec

from keelhaul.sim.servers.control import ControlError
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.servers.supervisor import supervise

try:
    supervise(msgspec.json.decode(sys.argv[1], type=PoolSpec))
except (ControlError, OSError) as error:
    sys.exit(str(error))
