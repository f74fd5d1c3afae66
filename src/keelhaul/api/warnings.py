"""What an operator should know about a cluster, in words."""

from collections import Counter

from keelhaul.api.shapes import ClusterStatus, NodeStatus
from keelhaul.config.schema import Config

_DISK_NOTICE_S = 7 * 86_400


def find_warnings(config: Config, status: ClusterStatus) -> list[str]:
    found = [warning for node in status.nodes for warning in _about_node(node)]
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


def _about_node(node: NodeStatus) -> list[str]:
    found = []
    if node.state != "up" or node.detail:
        found.append(f"Node {node.name} is {node.state}. {node.detail}".strip())
    full_in_s = node.load.disk_full_in_s if node.load else None
    if full_in_s is not None and full_in_s < _DISK_NOTICE_S:
        found.append(
            f"At this rate the disk of node {node.name} fills in {spoken(full_in_s)}, and new jobs "
            "are then refused. Add space or lower `retention_s`."
        )
    return found


def spoken(seconds: float) -> str:
    for unit, size in (("days", 86_400), ("hours", 3600), ("minutes", 60)):
        if seconds >= 2 * size:
            return f"{seconds / size:.0f} {unit}"
    return f"{seconds:.0f} s"
