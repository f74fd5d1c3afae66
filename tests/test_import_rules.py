"""Imports run one way, and the cores touch neither the outside world nor a clock."""

import ast
import graphlib
from pathlib import Path

import pytest

import keelhaul

ROOT = Path(keelhaul.__file__).parent
CORES = {"admission", "jobs", "routing", "consensus", "leader", "executor", "settings", "money"}
TOOLS = {"sim"}
TOOL_COMMANDS = {"demo", "load", "sim"}
EFFECTS = {
    *("aiohttp", "asyncio", "datetime", "http", "httptools", "lmdb", "logging", "multiprocessing"),
    *("os", "pathlib", "secrets", "selectors", "shutil", "signal", "socket", "sqlite3", "ssl"),
    *("subprocess", "tempfile", "threading", "time", "urllib", "uuid", "uvloop"),
}


def imports_in(source, package):
    """Dotted names of all that the source imports, also inside functions, and calls for I/O."""
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            base = package[: len(package) + 1 - node.level] if node.level else ()
            module = ".".join(filter(None, [*base, node.module]))
            yield from (f"{module}.{alias.name}" for alias in node.names)
        elif isinstance(node, ast.Call) and getattr(node.func, "id", "") in ("open", "print"):
            yield f"os.{node.func.id}"


IMPORTS = {
    parts: set(imports_in(path.read_text(), ("keelhaul", *parts[:-1])))
    for path in ROOT.rglob("*.py")
    for parts in [path.relative_to(ROOT).with_suffix("").parts]
}


def own_parts(names):
    return {name.split(".")[1] for name in names if name.startswith("keelhaul.")}


def reached_from(module):
    """Every module of ours that importing this one may load."""
    reached, queue = set(), [module]
    while queue:
        if (current := queue.pop()) in IMPORTS and current not in reached:
            reached.add(current)
            for name in IMPORTS[current]:
                head, *parts = name.split(".")
                for end in range(1, len(parts) + 1) if head == "keelhaul" else ():
                    queue += [(*parts[:end],), (*parts[:end], "__init__")]
    return reached


def test_every_way_to_import_is_seen():
    source = "import time\nfrom ..sim import world\ndef f():\n from keelhaul import cli\n open(f)"
    found = set(imports_in(source, ("keelhaul", "routing")))
    assert found == {"time", "keelhaul.sim.world", "keelhaul.cli", "os.open"}
    assert ("sim", "world", "truth") in reached_from(("cli", "demo"))


def test_the_scheduler_never_reaches_the_simulated_truth():
    for module in IMPORTS:
        is_tool = module[0] in TOOLS or (
            module[0] == "cli" and (module[1] in TOOL_COMMANDS or module[1].startswith("_"))
        )
        if not is_tool:
            assert not {each for each in reached_from(module) if each[0] in TOOLS}, module


def test_the_package_does_not_need_the_benchmarks():
    assert not [n for names in IMPORTS.values() for n in names if n.startswith("keelhaul_")]


@pytest.mark.parametrize("core", sorted(CORES))
def test_a_core_does_no_io_and_reads_no_clock(core):
    for module in (module for module in IMPORTS if module[0] == core):
        for reached in reached_from(module):
            effects = {name.split(".")[0] for name in IMPORTS[reached]} & EFFECTS
            assert not effects, f"{module} reaches {reached}, which uses {effects}"


def test_only_its_drivers_and_proposers_can_change_a_replica():
    """Any other module takes a `ReplicaStatus`."""
    users = {m for m, names in IMPORTS.items() if "keelhaul.consensus.replica.Replica" in names}
    assert {"/".join(module) for module in users} <= {
        *("disk/opening", "disk/group_commit", "disk/archiver", "disk/audit"),
        *("disk/checkpoints", "runtime/partition_peers", "membership/coordinator"),
        *("leader/leader", "leader/timekeeping", "runtime/document_log"),
        *("disk/offloader", "disk/uploader"),
        *("gateway/job_path", "gateway/leading/leader_requests", "gateway/serving/read_barrier"),
        "gateway/leading/part_keeper",
    }


def test_imports_run_one_way():
    graph = {}
    for module, names in IMPORTS.items():
        graph.setdefault(module[0], set()).update(own_parts(names) - {module[0]})
    order = list(graphlib.TopologicalSorter(graph).static_order())
    assert order.index("jobs") < order.index("api") < order.index("cli")


@pytest.mark.parametrize(
    ("package", "layers"),
    [
        (
            "routing",
            ["statistics", "pool", "prediction", "quality_signals", "state", "attempts", "router"],
        ),
        ("runtime", ["partition", "worker", "process"]),
        ("gateway", ["caller", "serving", "leading", "job_path"]),
    ],
)
def test_imports_run_one_way_inside_the_large_packages(package, layers):
    graph = {}
    for module, names in IMPORTS.items():
        if module[0] == package:
            inside = {n.split(".")[2] for n in names if n.startswith(f"keelhaul.{package}.")}
            graph.setdefault(module[1], set()).update(inside - {module[1]})
    order = graphlib.TopologicalSorter(graph).static_order()
    assert [part for part in order if part in layers] == layers


def test_contract_tests_use_only_what_users_can():
    # The last three write a config, start processes and simulate model servers.
    allowed = "keelhaul.client.", "keelhaul.config.", "keelhaul.local.", "keelhaul.sim."
    paths = list((Path(__file__).parent / "contract").rglob("*.py"))
    internals = {
        (path.name, name)
        for path in paths
        for name in imports_in(path.read_text(), ())
        if name.startswith("keelhaul") and not name.startswith(allowed)
    }
    assert paths and not internals
