"""A dealer with no log or jobs, whose executors exist only as their messages."""

from keelhaul.leader.executors import Executors
from keelhaul.leader.protocol import Attach, Profile, Status
from keelhaul.telemetry.counters import Counters

SOUND = Status(reaches_servers=True)


def runners(count):
    return [Profile(f"r{number}", 0, is_runner=True) for number in range(count)]


def dealing(models, profiles, status=lambda profile: SOUND, *, partitions=1, first_connection=1):
    """Returns once the slots are dealt. Connection 0 is the dealer's own process."""
    executors = Executors(0, partitions, Counters(), lambda executor: None)
    executors.configure(models)
    executors.lead(0.0, 1)
    for number, profile in enumerate(profiles, first_connection):
        executors.connected(-number)
        attach = Attach(1, profile, status(profile), {}, [], False, process=number)
        executors.attach(0.0, -number, attach)
    executors.hear_roster(0.0, executors.review(0.0))
    executors.review(0.0)
    return executors
