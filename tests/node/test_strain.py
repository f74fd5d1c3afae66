from collections import Counter

from keelhaul.node.serving.strain import Strain


def run(strain, start_s, seconds, late_s, offers):
    """Returns the share of each tenant's offers that was refused."""
    refused, ticks = Counter(), int(seconds / 0.05)
    for tick in range(ticks):
        strain.observe(start_s + tick * 0.05, late_s)
        for tenant, count in offers.items():
            refused[tenant] += sum(strain.refusal(tenant) is not None for _ in range(count))
    return {tenant: refused[tenant] / (count * ticks) for tenant, count in offers.items()}


def test_a_short_spell_or_a_long_pause_refuses_nothing():
    strain = Strain()
    assert run(strain, 0, 0.9, 0.2, {"a": 50}) == {"a": 0}
    assert run(strain, 0.9, 1, 0.0, {"a": 50}) == {"a": 0}
    strain.observe(30, 28.0)
    assert run(strain, 30, 1, 0.0, {"a": 50}) == {"a": 0}


def test_lasting_lateness_refuses_the_busiest_tenant_until_the_flood_ends():
    strain, offers = Strain(), {"flood": 100, "calm": 1}
    run(strain, 0, 2, 0.2, offers)
    refused = run(strain, 2, 0.5, 0.0, offers)
    assert refused["flood"] > 0.5
    assert refused["calm"] == 0
    assert run(strain, 2.5, 1, 0.0, {"flood": 2, "calm": 1}) == {"flood": 0, "calm": 0}
