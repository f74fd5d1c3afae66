import pytest

from keelhaul.routing.queueing.tenants import MAX_TENANTS, Tenants

CAPACITY = 100


def offer(tenants, seconds, **jobs_per_s):
    for _ in range(2 * seconds):
        for name, rate in jobs_per_s.items():
            for _ in range(rate // 2):
                tenants.count(name, 1.0)
        tenants.update(0.5, CAPACITY)


def test_what_one_tenant_leaves_unused_goes_to_the_others():
    tenants = Tenants()
    offer(tenants, 30, big=80, small=10)
    assert not tenants.is_over_part("big")
    offer(tenants, 30, big=80, small=10, other=40)
    assert [tenants.is_over_part(name) for name in ("big", "small", "other")] == [
        True,
        False,
        False,
    ]


def test_only_a_tenant_that_bursts_alone_counts_for_less():
    tenants = Tenants()
    offer(tenants, 200, a=30, b=30)
    offer(tenants, 15, a=120, b=120)
    assert tenants.least_weight == 1
    offer(tenants, 30, a=30, b=30)
    offer(tenants, 15, a=180, b=30)
    assert (tenants.weight("a"), tenants.weight("b")) == (pytest.approx(0.27, abs=0.05), 1)
    offer(tenants, 15, a=30, b=30)
    assert tenants.least_weight == 1


def test_a_flood_is_seen_after_more_tenants_than_are_kept():
    tenants = Tenants()
    for number in range(5 * MAX_TENANTS):
        tenants.count(f"tenant-{number}", 1.0)
    assert tenants.weight("unknown") == 1
    offer(tenants, 40, hog=300, light=10)
    assert tenants.is_over_part("hog")
    assert not tenants.is_over_part("light")


def test_being_one_of_many_small_tenants_does_not_exempt_a_long_job_from_shedding():
    tenants = Tenants()
    offer(tenants, 30, **{f"school-{number}": 6 for number in range(50)})
    assert not tenants.may_be_shed("school-0", 1.0)
    assert tenants.may_be_shed("school-0", 50.0)
