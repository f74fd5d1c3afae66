"""The arithmetic of a job's lives, for a router that knows what each step puts at stake.

A list of beliefs holds the chance of having 0, 1, ... lives. A list of worths holds the job's
chance of ending right from each of those states.
"""

from keelhaul.sim.world import Kind

Chances = list[float]


def _moves(count: int, kind: Kind, chance: float) -> list[tuple[int, int, float]]:
    """From, to and how likely, for a step that is right with this chance."""
    up, down = chance * kind.repair, (1 - chance) * kind.harm
    return [move for n in range(count - 1) for move in ((n, n + 1, up), (n + 1, n, down))]


def after(beliefs: Chances, kind: Kind, chance: float) -> Chances:
    result = beliefs[:]
    for source, target, share in _moves(len(beliefs), kind, chance):
        result[source] -= share * beliefs[source]
        result[target] += share * beliefs[source]
    return result


def before(worths: Chances, kind: Kind, chance: float) -> Chances:
    result = worths[:]
    for source, target, share in _moves(len(worths), kind, chance):
        result[source] += share * (worths[target] - worths[source])
    return result


def hope(beliefs: Chances, worths: Chances) -> float:
    return sum(map(float.__mul__, beliefs, worths))


def stake(beliefs: Chances, kind: Kind, worths: Chances) -> float:
    """What doing the step right adds to the job's chance, given the worths after it."""
    return sum(
        (beliefs[n] * kind.repair + beliefs[n + 1] * kind.harm) * (worths[n + 1] - worths[n])
        for n in range(len(beliefs) - 1)
    )


def after_score(
    beliefs: Chances, kind: Kind, chance: float, odds: float, *, sees_chain: bool
) -> Chances:
    """Bayes' rule, for a score that is `odds` times likelier if the work looks right."""
    weights = [
        chance * if_right * (1 if sees_chain and not lives else odds) + (1 - chance) * if_wrong
        for lives, (if_right, if_wrong) in enumerate(
            zip(after(beliefs, kind, 1.0), after(beliefs, kind, 0.0), strict=True)
        )
    ]
    total = sum(weights)
    return [weight / total for weight in weights]
