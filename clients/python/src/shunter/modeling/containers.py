"""gurobipy's containers for variables and constraints with tuples as keys."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

from .expressions import LinExpr, quicksum

WILDCARD = "*"


def convert_to_tuple(key: Any) -> tuple[Any, ...]:
    return key if isinstance(key, tuple) else (key,)


class KeySelector:
    """Finds the keys that match a pattern, with one index for each set of fixed positions."""

    def __init__(self, keys: Iterable[Any]) -> None:
        self._keys = list(keys)
        self._indices: dict[tuple[int, ...], dict[tuple[Any, ...], list[Any]]] = {}

    def select_keys(self, pattern: tuple[Any, ...]) -> list[Any]:
        """An element of `pattern` is a value, a list or set of values, or `"*"`."""
        choices = {p: item for p, item in enumerate(pattern) if isinstance(item, list | set)}
        positions = tuple(
            position
            for position, item in enumerate(pattern)
            if position not in choices and item != WILDCARD
        )
        if (index := self._indices.get(positions)) is None:
            index = defaultdict(list)
            for key in self._keys:
                fields = convert_to_tuple(key)
                index[tuple(fields[position] for position in positions)].append(key)
            self._indices[positions] = index
        keys = list(index.get(tuple(pattern[position] for position in positions), ()))
        for position, values in choices.items():
            keys = [key for key in keys if convert_to_tuple(key)[position] in values]
        return keys


def discard_index_on_change(cls: type, method_names: str) -> None:
    def wrap_method(method: Any) -> Any:
        def change_container(self: Any, *arguments: Any, **keywords: Any) -> Any:
            self._selector = None
            return method(self, *arguments, **keywords)

        return change_container

    for name in method_names.split():
        setattr(cls, name, wrap_method(getattr(cls, name)))


class tuplelist(list[Any]):
    _selector: KeySelector | None = None

    def select(self, *pattern: Any) -> "tuplelist":
        self._selector = self._selector or KeySelector(self)
        return tuplelist(self._selector.select_keys(pattern))


class tupledict(dict[Any, Any]):
    _selector: KeySelector | None = None

    def _select_keys(self, pattern: tuple[Any, ...]) -> list[Any]:
        self._selector = self._selector or KeySelector(self)
        return self._selector.select_keys(pattern)

    def select(self, *pattern: Any) -> list[Any]:
        return [self[key] for key in self._select_keys(pattern)]

    def sum(self, *pattern: Any) -> LinExpr:
        return quicksum(self.select(*pattern))

    def prod(self, coeff: Mapping[Any, float], *pattern: Any) -> LinExpr:
        keys = self._select_keys(pattern)
        return quicksum(coeff[key] * self[key] for key in keys if key in coeff)


discard_index_on_change(
    tuplelist,
    "__setitem__ __delitem__ __iadd__ __imul__ append extend insert pop remove clear sort reverse",
)
discard_index_on_change(
    tupledict, "__setitem__ __delitem__ __ior__ pop popitem clear update setdefault"
)


def multidict(data: Mapping[Any, Any]) -> list[Any]:
    """Return the keys of `data`, and a `tupledict` for each position in its values."""
    rows = [value if isinstance(value, list | tuple) else [value] for value in data.values()]
    columns = zip(*rows, strict=True)
    return [tuplelist(data), *(tupledict(zip(data, column, strict=True)) for column in columns)]
