"""Writes a Pyomo model as LP, and translates between its names and those in the file."""

import hashlib
import re
from pathlib import Path
from typing import Any

from pyomo.core import Constraint, Var
from pyomo.core.base.label import cpxlp_label_from_name

from .types import StrPath


class UniqueLabeler:
    """Pyomo's LP labels, which map `x[ICE 1]` and `x[ICE-1]` to one label, made unique."""

    def __init__(self) -> None:
        self.names_by_label: dict[str, str] = {}
        self.ambiguous_labels: set[str] = set()

    def __call__(self, component: Any) -> str:
        name = component.getname(True)
        label: str = cpxlp_label_from_name(name)
        if self.names_by_label.setdefault(label, name) != name:
            self.ambiguous_labels.add(label)
        if label not in self.ambiguous_labels:
            return label
        # Inside the parentheses, so that the pattern `x[*]` matches.
        stem = label.removesuffix(")")
        return f"{stem}_{hashlib.sha256(name.encode()).hexdigest()[:16]}{label[len(stem) :]}"


class ModelFile:
    """The LP file of `model` at `path`."""

    def __init__(self, model: Any, path: Path, has_symbolic_labels: bool) -> None:
        self.model, self.path = model, path
        labeler = UniqueLabeler()
        self.symbol_map = self._write_model({"labeler": labeler} if has_symbolic_labels else {})
        if labeler.ambiguous_labels:
            # This also hashes the first name of each collision, so no label depends on the order.
            self.symbol_map = self._write_model({"labeler": labeler})
        symbols = self.symbol_map.bySymbol
        self.variables = {label: item for label, item in symbols.items() if item.ctype is Var}
        # The second row of a range is an alias.
        symbols = symbols | self.symbol_map.aliases
        self.rows = {label: item for label, item in symbols.items() if item.ctype is Constraint}

    def _write_model(self, io_options: dict[str, Any]) -> Any:
        _, symbol_map_id = self.model.write(str(self.path), io_options=io_options)
        symbol_map = self.model.solutions.symbol_map[symbol_map_id]
        self.model.solutions.delete_symbol_map(symbol_map_id)
        return symbol_map

    def translate_relaxation(self, relaxation: str) -> list[str]:
        """Convert a `PATTERN[=PENALTY]` for constraint names to those for row labels."""
        penalty_match = re.search(r"=[^=\]]*$", relaxation)
        penalty = penalty_match[0] if penalty_match else ""
        pattern = relaxation.removesuffix(penalty)
        component = None if re.search("[*?]", pattern) else self.model.find_component(pattern)
        if component is not None and component.is_indexed():
            pattern += "[*]"
        elif labels := [label for label, row in self.rows.items() if row is component]:
            return [label + penalty for label in labels]
        pattern = re.sub("[^*?]+", lambda text: cpxlp_label_from_name(text[0]), pattern)
        # Pyomo's prefixes, such as `c_e_`, give the sense of the row.
        return [f"?_?_{pattern}_{penalty}"]

    def get_row_name(self, label: str) -> str:
        return str(self.rows[label].name) if label in self.rows else label

    def translate_row_file(self, path: StrPath) -> None:
        """Replace the row label at the start of each line with the constraint's name."""
        text = Path(path).read_text(encoding="utf-8")
        text = re.sub(r"(?m)^\S+", lambda label: self.get_row_name(label[0]), text)
        Path(path).write_text(text, encoding="utf-8")
