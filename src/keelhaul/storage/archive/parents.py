"""Remembers which pages of an SQLite database lead to each, or did before."""

import struct
from array import array
from collections.abc import Iterable, Mapping
from itertools import repeat

# The kinds of page, and their layout: https://sqlite.org/fileformat.html, section 1.6.
_INTERIOR = 2, 5
_CELL_COUNT, _LAST_CHILD, _CELLS = slice(3, 5), 8, 12


class Parents:
    """Pages are numbered from 0. The first is the schema's root, and stands for no parent."""

    def __init__(self) -> None:
        self._present, self._former = array("I"), array("I")

    def note(self, interior: Mapping[int, bytes], count: int) -> None:
        """Takes new versions of interior pages, of a database that has `count` pages."""
        present, former = self._present, self._former
        for parents in present, former:
            parents.extend(repeat(0, count - len(parents)))
        for number, page in interior.items():
            for child in _children(page):
                if 0 < child < count and present[child] != number:
                    former[child], present[child] = present[child], number

    def with_ancestors(self, numbers: Iterable[int]) -> set[int]:
        found: set[int] = set()
        level = set(numbers)
        while level := level - found:
            found |= level
            known = [number for number in level if number < len(self._present)]
            level = {each[number] for each in (self._present, self._former) for number in known}
        return found


def is_interior(page: bytes) -> bool:
    return bool(page) and page[0] in _INTERIOR


def _children(page: bytes) -> list[int]:
    """A damaged page gives any numbers at all, and so some pages a needless parent."""
    cells = page[_CELLS : _CELLS + 2 * int.from_bytes(page[_CELL_COUNT])]
    places = _LAST_CHILD, *struct.unpack(f">{len(cells) // 2}H", cells)
    return [int.from_bytes(page[at : at + 4]) - 1 for at in places]
