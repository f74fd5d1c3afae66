"""Adding up a report a few rows at a time, since nothing limits how many it has."""

import asyncio
from collections.abc import Iterable

from keelhaul.jobs.aggregates import ReportRow, Sums, report_row

# A few milliseconds' work.
_ROWS_A_TURN = 1000


async def add_up(totals: dict[str, Sums], parts: Iterable[tuple[str, Sums]]) -> None:
    """The parts may become part of `totals`, and change with them."""
    for count, (name, sums) in enumerate(parts, 1):
        if (total := totals.setdefault(name, sums)) is not sums:
            for measure, amount in sums.items():
                total[measure] = total.get(measure, 0) + amount
        if count % _ROWS_A_TURN == 0:
            await asyncio.sleep(0)


async def report_rows(totals: dict[str, Sums]) -> list[ReportRow]:
    """Empties `totals`, since freeing them all at once would itself be a long turn."""
    rows = []
    for count, name in enumerate(sorted(totals), 1):
        if (sums := totals.pop(name)).get("ended"):
            rows.append(report_row(name, sums))
        if count % _ROWS_A_TURN == 0:
            await asyncio.sleep(0)
    return rows
