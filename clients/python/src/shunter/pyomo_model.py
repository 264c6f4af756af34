"""Converts a Pyomo model to a model, and translates between its names and the labels there."""

import re
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from pyomo.core import Any as AnyDomain
from pyomo.core import Constraint, SymbolMap, Var
from pyomo.core.kernel.constraint import IConstraint
from pyomo.core.kernel.variable import IVariable

from .errors import ShunterError
from .pyomo_labels import (
    append_hash,
    assign_labels,
    check_shared_labels,
    decompress_content,
    hash_name,
    match_constraints,
    read_reference_labels,
)
from .pyomo_matrix import MatrixBuilder
from .relaxations import list_relaxations, split_relaxation
from .types import StrPath, read_file

RELAXATION_MARKER = re.compile(r"\.relaxed\d+(?=_$)")
KERNEL_CTYPES = {IVariable: Var, IConstraint: Constraint}


def get_ctype(component: Any) -> Any:
    """Return `Var` and `Constraint` also for the components of `pyomo.kernel`."""
    return KERNEL_CTYPES.get(component.ctype, component.ctype)


def check_domain(variable: Any) -> None:
    """Refuse a domain with gaps, of which Pyomo's writer keeps only the bounds."""
    if variable.fixed or variable.is_continuous() or variable.is_integer():
        return
    if variable.domain is not AnyDomain:
        raise ShunterError(
            "bad_input",
            f"the domain of {variable.name} is not supported, because it is neither an interval "
            "nor a range of consecutive integers; model it with integer variables",
        )


class ConvertedModel:
    """The `core` of `model`, for the `options` of `shunter.solve`."""

    def __init__(self, model: Any, has_symbolic_labels: bool, options: Mapping[str, Any]) -> None:
        builder = MatrixBuilder(model, bool(options.get("count")))
        self._components = components = builder.components
        names = [str(component.name) for component in components]
        labels = [f"x{index + 1}" for index in range(len(components))]
        # The lines of the option `variable_keys`.
        self.key_lines: list[str] = []
        # The labels of the start that may stand for another variable.
        self.ignored_labels: set[str] = set()
        if has_symbolic_labels or list_relaxations(options):
            labels = self._create_symbolic_labels(names, options)
            if options.get("cluster") is not None:
                indices = sorted(builder.columns)
                self.key_lines = [
                    f"{labels[index]} {hash_name(names[index])}\n" for index in indices
                ]
        self.relaxations = self._mark_relaxed_rows(model, names, labels, list_relaxations(options))

        columns = {labels[index]: index for index in builder.columns}
        rows = {f"{row.prefix}{labels[row.component]}_": row.component for row in builder.rows}
        # All by label. A range has two rows.
        self.variables = {label: components[index] for label, index in columns.items()}
        self.variable_names = {label: names[index] for label, index in columns.items()}
        self.rows = {label: components[index] for label, index in rows.items()}
        self.row_names = {label: names[index] for label, index in rows.items()}
        for variable in self.variables.values():
            check_domain(variable)
        self.core = builder.build_model(names, labels, list(rows))

        self.symbol_map = SymbolMap()
        # Labels are unique only within a component type, and none contains a space.
        row_symbols = {
            id(item): (f"{label} row" if label in columns else label, item)
            for label, item in reversed(self.rows.items())
        }
        self.symbol_map.bySymbol = self.variables | dict(row_symbols.values())
        self.symbol_map.byObject = {id(item): key for key, item in self.symbol_map.bySymbol.items()}

    def translate_decomposition(self, source: StrPath, target: Path) -> None:
        """Copy a `.dec` file, with the marker of each relaxed row."""
        labels = {RELAXATION_MARKER.sub("", label).encode(): label for label in self.row_names}
        content = decompress_content(read_file(source))
        target.write_bytes(
            re.sub(
                rb"\S+",
                lambda word: labels[word[0]].encode() if word[0] in labels else word[0],
                content,
            )
        )

    def _create_symbolic_labels(self, names: list[str], options: Mapping[str, Any]) -> list[str]:
        references = read_reference_labels(options)
        types = [get_ctype(component) for component in self._components]
        for (name, ctype), count in Counter(zip(names, types, strict=True)).items():
            # Starts and fixings could not tell such variables apart.
            if count > 1 and ctype is Var:
                message = f"{count} variables have the name {name}; give them distinct names"
                raise ShunterError("bad_input", message)
        labels_by_type = {
            ctype: assign_labels(
                (name for name, name_type in zip(names, types, strict=True) if name_type is ctype),
                references if ctype is Var else {},
            )
            for ctype in set(types)
        }
        self.ignored_labels = check_shared_labels(labels_by_type.get(Var, {}), references, options)
        labels = []
        counts: Counter[tuple[str, type]] = Counter()
        for name, ctype in zip(names, types, strict=True):
            label, count = labels_by_type[ctype][name], counts[name, ctype]
            labels.append(append_hash(label, f"{count} {name}") if count else label)
            counts[name, ctype] += 1
        return labels

    def _mark_relaxed_rows(
        self, model: Any, names: list[str], labels: list[str], relaxations: list[str]
    ) -> list[str]:
        """Append a marker to the `labels` that `relaxations` match. Return the new relaxations."""
        if not relaxations:
            return []
        patterns, penalties = zip(*map(split_relaxation, relaxations), strict=True)
        rows = {
            index: names[index]
            for index, item in enumerate(self._components)
            if get_ctype(item) is Constraint
        }
        constraints = {name: self._components[index] for index, name in rows.items()}
        pattern_indices = match_constraints(model, constraints, patterns)
        # No label has a period of its own. Each row label ends with an underscore.
        markers: dict[str, str] = {}
        for index, name in rows.items():
            if name in pattern_indices:
                penalty = penalties[pattern_indices[name]]
                labels[index] += markers.setdefault(penalty, f".relaxed{len(markers) + 1}")
        return [f"*{marker}_{penalty}" for penalty, marker in markers.items()]
