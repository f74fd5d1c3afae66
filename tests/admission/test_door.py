import random

from keelhaul.admission.door import Door
from keelhaul.jobs.problem import busy


def offer(door, start_s, tenant, room):
    """Offers 1,000 jobs in a second to leaders with room for some. Returns how many they saw."""
    seen, credit = 0, 0.0
    for number in range(1000):
        credit = min(credit + room / 1000, 3)
        if door.refusal(start_s + number / 1000, tenant) is None:
            seen += 1
            if credit >= 1:
                credit -= 1
                door.admitted(tenant)
            else:
                door.refused(tenant, busy("Full.", 2.0))
    return seen


def test_leaders_see_only_part_of_a_flood_and_all_offers_once_they_have_room():
    random.seed(0)
    door = Door()
    assert offer(door, 0, "a", room=400) == 1000
    offer(door, 1, "a", room=50)
    assert 120 < offer(door, 2, "a", room=50) < 230
    assert door.refusal(3, "b") is None
    offer(door, 3, "a", room=1000)
    assert offer(door, 4, "a", room=1000) == 1000
