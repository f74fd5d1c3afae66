"""How a node's address is written for others to reach it."""

from keelhaul.config.schema import Config, Node, split_address

_WILDCARDS = {"0.0.0.0": "127.0.0.1", "::": "::1"}


def api_url(config: Config, node: Node) -> str:
    host, port = split_address(node.api)
    return f"{'https' if config.tls else 'http'}://{join_address(_WILDCARDS.get(host, host), port)}"


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
