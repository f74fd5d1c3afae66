"""How addresses are written, for others to reach them or to read them."""

import re

from keelhaul.config.schema import Config, Node, split_address

_QUERY = re.compile(r"""(\bhttps?://[^\s?]*)\?[^\s"]*""", re.IGNORECASE)
_WILDCARDS = {"0.0.0.0": "127.0.0.1", "::": "::1"}


def api_url(config: Config, node: Node) -> str:
    host, port = split_address(node.api)
    if host in _WILDCARDS:
        # It listens on every interface of the machine that its peer address names.
        host = split_address(node.peer)[0]
    return f"{'https' if config.tls else 'http'}://{join_address(_WILDCARDS.get(host, host), port)}"


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def without_queries(text: str) -> str:
    """The text with each URL cut before its query, which may hold a key."""
    return _QUERY.sub(r"\1", text) if "?" in text else text
