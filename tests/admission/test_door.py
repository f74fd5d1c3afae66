import random

from keelhaul.admission.door import Door
from keelhaul.jobs.problem import busy


def offer(door, start_s, tenant, room, wanted=3):
    """Offers 1,000 jobs in a second to leaders with room for some. Returns how many they saw."""
    seen, credit = 0, 0.0
    for number in range(1000):
        credit = min(credit + room / 1000, 3)
        if door.refusal(now := start_s + number / 1000, tenant) is None:
            seen += 1
            if credit >= 1:
                credit -= 1
                door.admitted(tenant)
            else:
                door.refused(now, tenant, busy("Full.", 2.0, offers_wanted=wanted))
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


def test_a_leader_that_is_short_of_cpu_sees_few_offers_and_still_fills_its_room():
    random.seed(0)
    door = Door()
    seen = [offer(door, second, "a", room=200, wanted=1.5) for second in range(5)]
    assert 200 < min(seen[2:]) <= max(seen[2:]) < 350
    assert [offer(door, second, "a", room=1000, wanted=1.5) for second in range(5, 10)][-1] == 1000


def test_a_sparing_door_lets_through_little_more_than_is_admitted_and_still_finds_new_room():
    random.seed(0)
    door = Door(is_sparing=True)
    for second in range(3):
        offer(door, second, "a", room=100)
    seen = sum(offer(door, second, "a", room=100) for second in range(3, 13))
    assert 1000 < seen < 1300
    for second in range(13, 17):
        offer(door, second, "a", room=2000)
    assert offer(door, 17, "a", room=2000) == 1000
