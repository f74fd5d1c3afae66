"""`Done` from `reconfigure` means that every ended job and key was copied, and permits destroying
the old machines (runbook 06).

New nodes that were given `init` form a second cluster, and the command must not call that done
(journal/bugs/L59). It does, once that cluster has been given as many partitions as the old one.
"""

from support.machines import machines_in
from support.reconfiguring import reconfigure, statuses


def check_a_move(tmp_path, *, with_growth):
    with machines_in(tmp_path, 3) as m:
        jobs, new = m.completed("n1", 5), ["x", "y", "z"]
        # Under KEELHAUL_THROWAWAY they form a cluster as `keelhaul init` would have them do.
        m.start(*new, file=(file := m.file(new, "new")))
        m.wait_ready(*new)
        if with_growth:
            m.repartition(2, "x")
        done = reconfigure(m, file, "x")
        found = statuses(m, "x", jobs)
        assert done.returncode or found == {200}, (
            f"expected exit 1, got exit 0 and {done.stdout!r}, though x answers "
            f"{found} for the jobs"
        )


def test_a_second_cluster_is_not_called_done_after_a_growth(tmp_path):
    check_a_move(tmp_path, with_growth=True)


def test_control_a_second_cluster_is_not_called_done(tmp_path):
    check_a_move(tmp_path, with_growth=False)
