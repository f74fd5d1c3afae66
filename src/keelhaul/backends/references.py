"""Follow a tool schema's `$ref`s on the event loop.

`referencing` cannot be stopped after so many steps, and needs a well-formed schema.
"""

from typing import Any
from urllib.parse import unquote, urljoin

_MOST_CHARS = 1000
# Joining two addresses takes about as long as visiting this many values.
_JOIN_STEPS = 10


class References:
    def __init__(self, root: object, most_steps: float) -> None:
        """If `steps` then passes `most_steps`, the schema was too large, and this is of no use."""
        self.steps = 0
        self._root = root
        # By address and anchor. A whole resource has an empty anchor.
        self._named: dict[tuple[str, str], object] = {}
        # By the id of each part with a `$ref`: the address of the resource that it is in.
        self._bases: dict[int, str] = {}
        self._targets: dict[int, object] = {}
        waiting = [(root, "")]
        while waiting:
            part, base = waiting.pop()
            if not isinstance(part, dict | list):
                continue
            self.steps += 1 + len(part) // 4
            if self.steps > most_steps:
                return
            if isinstance(part, dict):
                base = self._enter(part, base)
            waiting += [
                (each, base) for each in (part.values() if isinstance(part, dict) else part)
            ]

    def target(self, part: dict[str, Any]) -> object:
        """What its `$ref` names, or None if that is not in the schema."""
        if id(part) not in self._targets:
            address, _, fragment = part["$ref"][:_MOST_CHARS].partition("#")
            base, fragment = self._joined(self._bases[id(part)], address), unquote(fragment)
            if fragment[:1] in ("", "/"):
                found = self._pointed_at(self._named.get((base, "")), fragment)
                if found is None and not address:
                    # Generators point from the root, whatever ids they have put on the way.
                    found = self._pointed_at(self._root, fragment)
            else:
                found = self._named.get((base, fragment))
            self._targets[id(part)] = found
        return self._targets[id(part)]

    def _enter(self, part: dict[str, Any], base: str) -> str:
        """Notes its names, and returns the address of the resource that its members are in."""
        anchors = [part.get("$anchor"), part.get("$dynamicAnchor")]
        if isinstance(own_id := part.get("$id"), str):
            # Older drafts write an anchor as the id's fragment.
            address, _, fragment = own_id[:_MOST_CHARS].partition("#")
            anchors.append(fragment)
            if address:
                base = self._joined(base, address)
                self._named.setdefault((base, ""), part)
        for anchor in anchors:
            if anchor and isinstance(anchor, str):
                self._named.setdefault((base, anchor), part)
        if "$ref" in part:
            self._bases[id(part)] = base
        return base

    def _joined(self, base: str, address: str) -> str:
        if not address:
            return base
        self.steps += _JOIN_STEPS + (len(base) + len(address)) // 8
        try:
            return urljoin(base, address)
        except ValueError:
            return address

    def _pointed_at(self, target: object, pointer: str) -> object:
        self.steps += len(pointer) // 8
        for name in pointer.split("/")[1:]:
            if isinstance(target, dict):
                target = target.get(name.replace("~1", "/").replace("~0", "~"))
            elif isinstance(target, list) and name.isdecimal() and int(name) < len(target):
                target = target[int(name)]
            else:
                return None
        return target
