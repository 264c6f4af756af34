"""Writes a Pyomo model as LP, and translates between its names and those in the file."""

import io
import re
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from pyomo.core import Any as AnyDomain
from pyomo.core import Constraint, SOSConstraint, Var
from pyomo.core.kernel.constraint import IConstraint
from pyomo.core.kernel.sos import ISOS
from pyomo.core.kernel.variable import IVariable
from pyomo.repn.plugins.lp_writer import LPWriter

from .errors import ShunterError
from .plugins import list_relaxations, split_relaxation
from .pyomo_fixings import get_fixed_value, has_finite_value, round_fixed_integers
from .pyomo_labels import (
    append_hash,
    assign_labels,
    check_shared_labels,
    decompress_content,
    hash_name,
    match_constraints,
    read_reference_labels,
)
from .pyomo_sides import correct_side
from .sides import is_integer_for_solver
from .types import StrPath, read_file

# Pyomo's writer gets the placeholder `@INDEX@` for each label, since a label depends on which
# other components are written.
PLACEHOLDER = re.compile(r"@(\d+)@")
ROW = re.compile(r"(?m)^(\S+):\n((?:[+-].*\n)+)([<>]?=) (\S+)$")
RELAXATION_MARKER = re.compile(r"\.relaxed\d+(?=_$)")
HEADER = "\\* Source Pyomo model name=model *\\\n"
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


class ModelFile:
    """The LP file of `model` at `path`, for the `options` of `shunter.solve`."""

    def __init__(
        self, model: Any, path: Path, has_symbolic_labels: bool, options: Mapping[str, Any]
    ) -> None:
        self._components: list[Any] = []
        stream = io.StringIO()
        with round_fixed_integers(model):
            output = LPWriter().write(model, stream, labeler=self._add_placeholder)
            self.symbol_map = output.symbol_map
            # The header has the model's name, which may contain a line break.
            text = HEADER + stream.getvalue().rpartition("*\\\n")[2]
            text = ROW.sub(self._round_row_side, text)
        text = self._declare_omitted_variables(model, text, bool(options.get("count")))

        labels = [f"x{index + 1}" for index in range(len(self._components))]
        # The lines of the option `variable_keys`.
        self.key_lines: list[str] = []
        # The labels of the start that may stand for another variable.
        self.ignored_labels: set[str] = set()
        if has_symbolic_labels or list_relaxations(options):
            names = [str(component.name) for component in self._components]
            labels = self._create_symbolic_labels(names, options)
            self.key_lines = [
                f"{label} {hash_name(name)}\n"
                for label, name, item in zip(labels, names, self._components, strict=True)
                if options.get("cluster") is not None and get_ctype(item) is Var
            ]
        self.relaxations = self._mark_relaxed_rows(model, labels, list_relaxations(options))

        def insert_labels(text: str) -> str:
            return PLACEHOLDER.sub(lambda match: labels[int(match[1])], text)

        path.write_text(insert_labels(text), encoding="utf-8")
        # The second row of a range is an alias.
        symbol_map = self.symbol_map
        symbols = symbol_map.aliases | symbol_map.bySymbol
        self.variables, self.rows = (
            {insert_labels(key): item for key, item in symbols.items() if get_ctype(item) is ctype}
            for ctype in (Var, Constraint)
        )
        for variable in self.variables.values():
            check_domain(variable)
        self.row_names = {label: str(item.name) for label, item in self.rows.items()}

        def create_symbol(key: str, item: Any) -> str:
            """Labels are unique only within a component type, and none contains a space."""
            label, ctype = insert_labels(key), get_ctype(item)
            is_unique = ctype is Var or (
                label not in self.variables and (ctype is Constraint or label not in self.rows)
            )
            return label if is_unique else f"{label} {key}"

        symbol_map.bySymbol = {
            create_symbol(*entry): entry[1] for entry in symbol_map.bySymbol.items()
        }
        symbol_map.aliases = {
            create_symbol(*entry): entry[1] for entry in symbol_map.aliases.items()
        }
        symbol_map.byObject = {id(item): symbol for symbol, item in symbol_map.bySymbol.items()}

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

    def _add_placeholder(self, component: Any) -> str:
        self._components.append(component)
        return f"@{len(self._components) - 1}@"

    def _round_row_side(self, row: re.Match[str]) -> str:
        symbol, terms, relation, side_text = row.groups()
        side = float(side_text)
        # Most sides are short, and walking an expression is slow.
        if is_integer_for_solver(side) or round(side, 3) == side:
            return row[0]
        coefficients = [float(term.split()[0]) for term in terms.splitlines()]
        rounded = correct_side(self.symbol_map.getObject(symbol), coefficients, relation, side)
        return row[0] if rounded == side else row[0].removesuffix(side_text) + str(rounded)

    def _declare_omitted_variables(self, model: Any, text: str, is_counting: bool) -> str:
        """Add what Pyomo omits: fixed variables, set members, and the integers of a count."""
        objective, _, rest = text.partition("\ns.t.\n")
        rows, _, bounds = rest.partition("\nbounds")
        declared_symbols = set(re.findall(r"<= (\S+) <=", bounds))
        variables = [item for item in model.component_data_objects(Var) if item.fixed]
        if is_counting:
            declared_variables = model.component_data_objects(Var, active=True)
            variables += [item for item in declared_variables if item.is_integer()]
        for constraint in model.component_data_objects(SOSConstraint, active=True):
            is_kernel = isinstance(constraint, ISOS)
            variables += constraint.variables if is_kernel else constraint.get_variables()
        terms, bound_lines, integer_lines = [], [], []
        for variable in variables:
            # A column cannot be fixed at an infinite or missing value.
            if variable.fixed and not has_finite_value(variable):
                continue
            symbol = self.symbol_map.getSymbol(variable)
            if symbol in declared_symbols:
                continue
            declared_symbols.add(symbol)
            lower, upper = (get_fixed_value(variable),) * 2 if variable.fixed else variable.bounds
            lower_text = "-inf" if lower is None else lower
            upper_text = "+inf" if upper is None else upper
            terms.append(f"+0 {symbol}\n")
            bound_lines.append(f"\n   {lower_text} <= {symbol} <= {upper_text}")
            # Pyomo uses a fixed value as it is, whatever the domain.
            if variable.is_integer() and (not variable.fixed or lower.is_integer()):
                integer_lines.append(f"\n  {symbol}")
        integer_section = ["\ngeneral", *integer_lines] if integer_lines else []
        sections = [objective, *terms, "\ns.t.\n", rows, *integer_section, "\nbounds"]
        return "".join([*sections, *bound_lines, bounds])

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
        self, model: Any, labels: list[str], relaxations: list[str]
    ) -> list[str]:
        """Append a marker to the `labels` that `relaxations` match. Return the new relaxations."""
        if not relaxations:
            return []
        patterns, penalties = zip(*map(split_relaxation, relaxations), strict=True)
        rows = {
            index: str(item.name)
            for index, item in enumerate(self._components)
            if get_ctype(item) is Constraint
        }
        constraints = {name: self._components[index] for index, name in rows.items()}
        pattern_indices = match_constraints(model, constraints, patterns)
        # No label has a period of its own. Pyomo ends each row label with an underscore.
        markers: dict[str, str] = {}
        for index, name in rows.items():
            if name in pattern_indices:
                penalty = penalties[pattern_indices[name]]
                labels[index] += markers.setdefault(penalty, f".relaxed{len(markers) + 1}")
        return [f"*{marker}_{penalty}" for penalty, marker in markers.items()]
