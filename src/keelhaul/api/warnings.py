"""What an operator should know about a cluster, in words."""

from collections import Counter, defaultdict

from keelhaul.api.shapes import ClusterStatus, NodeStatus
from keelhaul.config.schema import Config


def find_warnings(config: Config, status: ClusterStatus) -> list[str]:
    found = _about_nodes(status.nodes)
    if not status.majority:
        return [f"Node {status.node} reaches no majority, so it reports only itself.", *found]
    steps: Counter[str] = Counter()
    for node in status.nodes:
        steps.update(node.load.tally.steps_committed if node.load else {})
    down = Counter(server.model for server in status.servers if server.state == "down")
    scored = {load.name for load in status.models if load.scored}
    for model in config.models:
        if down[model.name]:
            found.append(
                f"Model {model.name} has {down[model.name]} of {len(model.servers)} servers down."
            )
        if model.quality == "none" or (steps[model.name] and model.name not in scored):
            found.append(
                f"Model {model.name} has no quality signal, so routing relies on the configured "
                "order and on feedback. Its `quality` setting chooses a signal."
            )
    return found


def _about_nodes(nodes: list[NodeStatus]) -> list[str]:
    alike = defaultdict(list)
    for node in nodes:
        if node.state != "up" or node.detail:
            alike[node.state, node.detail].append(node.name)
    found = []
    for (state, detail), names in alike.items():
        subject = f"Node {names[0]} is" if len(names) == 1 else f"Nodes {', '.join(names)} are"
        found.append(f"{subject} {state}. {detail}".strip())
    filling = [
        (node.load.disk_full_in_s, node.name)
        for node in nodes
        if node.load is not None and node.load.disk_full_in_s is not None
    ]
    if filling:
        full_in_s, name = min(filling)
        others = f", the first of {len(filling)}" if len(filling) > 1 else ""
        found.append(
            f"At this rate the disk of node {name} fills in {spoken(full_in_s)}{others}. "
            "Full disks mean busy replies: add space or lower `retention_s`."
        )
    return found


def spoken(seconds: float) -> str:
    for unit, size in (("days", 86_400), ("hours", 3600), ("minutes", 60)):
        if seconds >= 2 * size:
            return f"{seconds / size:.0f} {unit}"
    return f"{seconds:.0f} s"
