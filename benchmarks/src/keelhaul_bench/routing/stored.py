"""What is kept of each world between runs: its capacity, and its rivals' settings and misses."""

from pathlib import Path

import msgspec

from keelhaul_bench.routing.rivals.base import Settings

PACKAGED = Path(__file__).with_name("tuned")
# Stands in for the cases that were not tuned.
USUAL_CASE = "steady-70"


class Stored(msgspec.Struct):
    # Of the whole pool, in jobs a minute.
    capacity: float
    # By case, then router.
    settings: dict[str, dict[str, Settings]] = {}
    # By case, then router, then seed.
    misses: dict[str, dict[str, dict[int, float]]] = {}

    def settings_for(self, case: str, router: str) -> Settings:
        tuned = self.settings.get(USUAL_CASE, {}) | self.settings.get(case, {})
        return tuned.get(router, {})


def load(folder: Path, world: str) -> Stored | None:
    """From the folder, or else from what ships with the package."""
    for path in (folder / f"{world}.json", PACKAGED / f"{world}.json"):
        if path.exists():
            try:
                return msgspec.json.decode(path.read_bytes(), type=Stored)
            except msgspec.DecodeError as error:
                raise ValueError(f"{path}: {error}") from error
    return None


def save(folder: Path, world: str, stored: Stored) -> None:
    def section(cases: dict[str, object]) -> str:
        lines = (f'  "{case}": {msgspec.json.encode(cases[case]).decode()}' for case in [*cases])
        return "{\n" + ",\n".join(lines) + "\n }"

    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{world}.json").write_text(
        f'{{"capacity": {stored.capacity},\n'
        f' "settings": {section({**stored.settings})},\n'
        f' "misses": {section({**stored.misses})}}}\n'
    )
