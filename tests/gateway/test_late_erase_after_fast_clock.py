"""A late try of a tag's erasure "spares jobs created after the 428" (docs/api.md)."""

from support.machines import Machines
from support.waiting import within
from support.wall_clocks import start_with_clocks

NODES = ["n1", "n2", "n3"]


def check(folder, offset):
    with Machines(folder) as m:
        start_with_clocks(m, NODES)
        clock = folder / f"clock-{m.leader()}"

        def set_clock(value):
            (new := folder / "clock").write_text(value)
            new.replace(clock)
            within(3, lambda: False)

        set_clock(offset)
        m.completed("n1", 3, "old", tags=["t"])
        erase = m.bounded("n1", "/v1/tags/t")
        assert m.call("n1", erase, method="DELETE")[1] == {"jobs": 3, "done": True}
        set_clock("+0")
        later = m.completed("n1", 10, "later", tags=["t"])
        late = m.call("n1", erase, method="DELETE")
        kept = sum(m.call("n1", f"/v1/jobs/{job['id']}")[0] == 200 for job in later.values())
        assert kept == 10, f"all 10 later jobs should stay, and {kept} did; the late try got {late}"


def test_a_late_erase_spares_later_jobs_after_a_clock_was_three_days_fast(tmp_path):
    check(tmp_path, "+3d")


def test_control_one_day_fast(tmp_path):
    check(tmp_path, "+1d")
