from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.node.running.demand import Demand
from keelhaul.node.running.holding import Gossip, Holding
from keelhaul.node.running.shares import Deal, default_workers
from keelhaul.routing import create_router
from keelhaul.routing.interface import ServerLoad, Task


def pool(*sizes):
    return [
        Model(f"m{m}", tuple(f"http://m{m}-{s}" for s in range(servers)), slots=slots)
        for m, (servers, slots) in enumerate(sizes)
    ]


def holding_of(router, models):
    holding = Holding(0.0, router, 2, 0, 1)
    holding.configure(models)
    return holding


QUILLMARK = pool((360, 24), (180, 32), (60, 32))
sizes = st.lists(st.tuples(st.integers(1, 40), st.integers(1, 64)), min_size=1, max_size=3)


@settings(derandomize=True, max_examples=150, deadline=None)
@given(sizes, st.integers(1, 12), st.randoms(use_true_random=False), st.floats(0, 1))
def test_every_cell_holds_every_live_model_and_no_slot_twice(sizes, shards, random, death_rate):
    models = pool(*sizes)
    down = {url for model in models for url in model.servers if random.random() < death_rate}
    deal = Deal(models, shards, 0, 1)
    shares = [deal.slots({cell}, down) for cell in range(deal.cells)]
    held = sum(map(Counter, shares), Counter())
    for model in models:
        live = set(model.servers) - down
        assert not live or all(any(share.get(url) for url in live) for share in shares)
        if len(live) * model.slots >= 2 * deal.cells:
            assert all(held[url] == model.slots for url in model.servers)


def test_a_small_pool_is_one_queue_and_a_large_one_is_spread_over_every_node():
    assert Deal(pool((1, 1), (1, 1), (1, 1)), 3, 0, 1).cells == 1
    deal = Deal(QUILLMARK, 12, 0, 1)
    assert [len(deal.slots({cell}, ())) for cell in range(deal.cells)] == [50] * 12


def test_a_cell_that_loses_its_large_servers_is_made_up_by_the_others():
    deal = Deal(QUILLMARK, 12, 0, 1)
    large = set(QUILLMARK[2].servers)
    down = deal.slots({0}, ()).keys() & large
    slots = [sum(deal.slots({c}, down).get(url, 0) for url in large - down) for c in range(12)]
    assert min(slots) >= 0.88 * 55 * 32 / 12


def test_lanes_divide_the_pool_and_a_draining_server_gets_no_slots():
    model = Model("m", tuple(f"http://s{n}" for n in range(9)), draining=("http://s0",))
    held = Counter()
    for lane in range(4):
        deal = Deal([model], 3, lane, 4)
        held.update(deal.slots(range(deal.cells), ()))
    assert dict(held) == {url: 0 if url in model.draining else 16 for url in model.servers}


def test_workers_grow_with_the_pool_as_far_as_the_cores_go():
    assert default_workers(QUILLMARK, 12, 8) == 2
    assert default_workers(pool((600, 8), (2, 4)), 12, 8) == 1
    ten_times = pool((3600, 24), (1800, 32), (600, 32))
    assert [default_workers(ten_times, 12, cores) for cores in (0, 2, 8)] == [1, 2, 8]


def test_a_small_pool_gets_more_cells_while_its_load_is_high():
    demand, cells = Demand(), {}
    for second in range(700):
        demand.observe(second, 700 * min(second, 20), 200 * (second <= 20))
        cells[second] = Deal(pool((60, 8), (2, 4)), 12, 0, 1, demand.cells).cells
    assert [cells[second] for second in (0, 10, 600, 699)] == [1, 4, 4, 1]


def test_no_cell_depends_on_a_single_server():
    deal = Deal(pool((3, 16)), 3, 0, 1)
    assert [len(deal.slots({cell}, ())) for cell in range(deal.cells)] == [3, 3, 3]


def test_slots_of_a_failing_server_are_made_up_once_their_holder_has_left_them():
    (model,) = models = pool((12, 8))
    router = create_router(0)
    holding = holding_of(router, models)
    own = set(holding.deal.slots({0}, ()))
    others = set(model.servers) - own

    def started_after(running):
        holding.hear(0.0, 1, Gossip(sorted(own), dict.fromkeys(others, running), "", 0, 1, None))
        holding.update(0.0, {0}, [1])
        router.tick(0.0)
        return router.model_loads(0.0)[0].running - 6 * 8

    holding.update(0.0, {0}, [1])
    for number in range(100):
        router.advance(0.0, Task(str(number), JobRequest("Why?", (StepRequest(),)), 0.0))
    assert started_after(running=8) == 0
    # Admission counts on them already, since they will be free in a step's time.
    assert router.model_loads(0.0)[0].slots == 9 * 8
    assert started_after(running=5) == 3 * 3
    assert started_after(running=0) == 3 * 8


class Reporter:
    """A router that only holds slots, and finds fault with the servers that it is told to."""

    def __init__(self):
        self.slots, self.failing = {}, set()

    def hold(self, now, models, slots):
        self.slots = slots

    def occupy(self, slots):
        pass

    def server_loads(self, now):
        states = {url: "failing" if url in self.failing else "up" for url in self.slots}
        return [ServerLoad(url, "m0", state, 0, 0) for url, state in states.items()]

    def share(self, now):
        return None

    def working_slots(self, dead):
        return sum(count for url, count in self.slots.items() if url not in dead | self.failing)


def test_a_borrowed_server_that_fails_is_made_up_for_and_used_again_when_it_is_well():
    routers = [Reporter(), Reporter()]
    holdings = [holding_of(router, pool((12, 8))) for router in routers]

    def gossip_for_a_while():
        history = []
        for _ in range(6):
            for me, holding in enumerate(holdings):
                holding.update(0.0, {me}, [1 - me])
                holdings[1 - me].hear(0.0, me, holding.gossip(0.0, "", 0))
            history.append([dict(router.slots) for router in routers])
        assert history[-3:] == history[-1:] * 3

    borrower = routers[0]
    gossip_for_a_while()
    borrower.failing = dead = set(borrower.slots)
    gossip_for_a_while()
    borrowed = borrower.slots.keys() - dead
    # Their home holds no slot on them, so it cannot find out that they fail.
    assert [routers[1].slots[url] for url in borrowed] == [0, 0, 0]
    borrower.failing = dead | borrowed
    gossip_for_a_while()
    assert borrower.working_slots(dead) == 12
    assert all(borrower.slots[url] for url in borrowed), "it needs a slot to try them on"
    borrower.failing = dead
    gossip_for_a_while()
    assert borrower.working_slots(dead) == 24


def test_a_peers_count_of_cells_holds_for_as_long_as_it_is_in_reach():
    holding = holding_of(Reporter(), pool((2, 4)))
    holding.hear(0.0, 1, Gossip([], {}, "", 0, 2, None))
    holding.update(10.0, {0}, [1])
    assert holding.deal.cells == 2
    holding.update(10.0, {0}, [])
    assert holding.deal.cells == 1
