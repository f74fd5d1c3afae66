"""Whether a tool call's arguments are ones that its tool could be run with."""

from typing import Any

import msgspec

from keelhaul.backends.schema_reader import TYPE_NAMES, Budget, Schema, SchemaReader, Validator
from keelhaul.backends.unions import Faults, Unions

# The schema is a tenant's, and this runs on the event loop. Past these, another process checks it.
_MOST_STEPS, _MOST_DEPTH = 20_000, 64
_CONDITION = frozenset(("if", "then", "else"))


def parse(arguments: str) -> dict[str, Any] | None:
    """None unless they are a JSON object, which servers demand of the calls in a history."""
    try:
        return msgspec.json.decode(arguments, type=dict[str, Any])
    except (msgspec.DecodeError, ValueError, RecursionError):
        return None


class Requirements:
    """Finds a required member that is missing, or is null though its type cannot be.

    Other faults are left to the caller, whose library may well take "5" for a number.
    """

    def __init__(
        self,
        most_steps: float = _MOST_STEPS,
        most_depth: int = _MOST_DEPTH,
        validator: Validator | None = None,
    ) -> None:
        """With no validator it gives up where a keyword that can take any time matters."""
        self._budget, self._validator = Budget(most_steps, most_depth), validator
        # By the id of each tool's schema.
        self._searches: dict[int, _Search] = {}

    @property
    def has_given_up(self) -> bool:
        """Whether those limits have left anything unchecked."""
        return self._budget.has_given_up

    def are_unmet(self, arguments: dict[str, Any], parameters: object) -> bool:
        if id(parameters) not in self._searches:
            self._searches[id(parameters)] = _Search(parameters, self._budget, self._validator)
        is_unmet = self._searches[id(parameters)].finds_gap(arguments)
        # A schema that was read only in part may seem to rule out the right branch.
        return self._budget.take_step() and is_unmet


class _Search:
    """For the calls of one tool."""

    def __init__(self, parameters: object, budget: Budget, validator: Validator | None) -> None:
        self._parameters, self._budget = parameters, budget
        self._reader = SchemaReader(parameters, budget, validator)
        self._unions = Unions(self._reader)
        # By the ids of a schema and a value. Without this a recursive one takes exponential time.
        self._verdicts: dict[tuple[int, int], bool] = {}

    def finds_gap(self, arguments: dict[str, Any]) -> bool:
        # These values may have the ids that an earlier call's had.
        self._verdicts = {}
        self._unions.forget_values()
        return self._lacks(arguments, self._parameters, 0)

    def _lacks(self, value: object, schema: object, depth: int) -> bool:
        if not isinstance(schema, dict) or type(value) not in TYPE_NAMES:
            return False
        if not self._budget.take_step(depth) or (value is None and schema.get("nullable")):
            return False
        # A short cut, since a schema may have hundreds of these for each item.
        if "if" in schema and schema.keys() <= _CONDITION and self._reader.validator() is None:
            return False
        if (key := (id(schema), id(value))) not in self._verdicts:
            self._verdicts[key] = False  # For a schema that comes back to itself.
            self._verdicts[key] = self._lacks_anew(value, schema, depth + 1)
        return self._verdicts[key]

    def _lacks_anew(self, value: object, schema: Schema, depth: int) -> bool:
        reader = self._reader
        if value is None and not reader.admits(schema, "null"):
            return True
        required = reader.required_of(value, schema)
        if isinstance(value, dict) and not required <= value.keys():
            return True
        for choices in reader.unions(schema):
            if self._lacks_in_union(value, choices, depth):
                return True
        further = self._unions.conditionals(value, schema, depth)
        for each in (*reader.array(schema, "allOf"), reader.target(schema), *further):
            if self._lacks(value, each, depth):
                return True
        for name, inner, its_schema in reader.contents(value, schema, skips_scalars=True):
            if (inner is not None or name in required) and self._lacks(inner, its_schema, depth):
                return True
        return False

    def _lacks_in_union(self, value: object, choices: list[object], depth: int) -> bool:
        """Whether it lacks something in each of the branches that rule out least of it."""
        meant = self._unions.meant(choices, value)
        lacking: list[object] = []
        whole: list[tuple[Faults, object]] = []
        for choice in {id(branch.choice): branch.choice for branch in meant}.values():
            if self._lacks(value, choice, depth):
                lacking.append(choice)
            elif len(meant) > 1 and any(faults := self._unions.faults(value, choice, depth)):
                whole.append((faults, choice))
            else:
                return False
        if not whole:
            # A value of the wrong type is the caller's to judge, unless it is null.
            return bool(lacking) or value is None
        return any(self._fits_best(value, choice, whole, depth) for choice in lacking)

    def _fits_best(
        self, value: object, choice: object, rivals: list[tuple[Faults, object]], depth: int
    ) -> bool:
        own, named = self._unions.faults(value, choice, depth), self._unions.named_members
        for faults, rival in rivals:
            # The caller may mend any misfit, so the call's members must show what it was meant for.
            if own.misfits < faults.misfits:
                ours = named(value, choice)
                is_better = bool(ours) and not ours < named(value, rival)
            elif own.misfits == faults.misfits and own.repeats < faults.repeats:
                is_better = bool(named(value, choice) - named(value, rival))
            else:
                is_better = False
            if not is_better:
                return False
        return True
