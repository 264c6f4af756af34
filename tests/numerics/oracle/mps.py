"""Reads free-format MPS files, as `shunter convert` writes them, and files of values."""

from dataclasses import replace

from gmpy2 import mpq

from oracle.model import (
    INFINITY,
    Column,
    Model,
    OrderedSet,
    Rational,
    Row,
    Values,
    parse_finite_number,
    parse_number,
)


def apply_bound(column: Column, kind: str, value: Rational) -> Column:
    lower, upper = {
        "LO": (value, column.upper),
        "UP": (column.lower, value),
        "SC": (column.lower, value),
        "FX": (value, value),
        "FR": (-INFINITY, INFINITY),
        "MI": (-INFINITY, column.upper),
        "PL": (column.lower, INFINITY),
        "BV": (mpq(0), mpq(1)),
    }[kind]
    is_integer = column.is_integer or kind == "BV"
    return Column(lower, upper, column.cost, is_integer, column.is_semicontinuous or kind == "SC")


def split_sections(text: str) -> dict[str, list[list[str]]]:
    sections: dict[str, list[list[str]]] = {}
    for line in text.splitlines():
        words = line.split()
        if not words or line[0] == "*":
            continue
        if not line[0].isspace():
            lines = sections.setdefault(words.pop(0), [])
        if words:
            lines.append(words)
    return sections


def parse_entries(lines: list[list[str]]) -> Values:
    return {
        name: parse_number(text)
        for words in lines
        for name, text in zip(words[1::2], words[2::2], strict=True)
    }


def parse_mps(text: str) -> Model:
    sections = split_sections(text)
    del sections["NAME"], sections["ENDATA"]
    model = Model(sign=-1 if sections.pop("OBJSENSE", [["MIN"]])[0][0].startswith("MAX") else 1)
    kinds = {name: kind for kind, name in sections.pop("ROWS")}
    objective_name = next(name for name, kind in kinds.items() if kind == "N")
    terms: dict[str, Values] = {name: {} for name in kinds}
    is_integer = False
    for words in sections.pop("COLUMNS"):
        if "'MARKER'" in words:
            is_integer = "'INTORG'" in words
            continue
        model.columns.setdefault(words[0], Column(is_integer=is_integer))
        for name, value in parse_entries([words]).items():
            if value:
                terms[name][words[0]] = value
    for name, cost in terms[objective_name].items():
        model.columns[name] = replace(model.columns[name], cost=model.sign * cost)
    for kind, _, name, *texts in sections.pop("BOUNDS", []):
        value = parse_number(texts[0]) if texts else INFINITY
        model.columns[name] = apply_bound(model.columns[name], kind, value)
    sides, widths = (parse_entries(sections.pop(name, [])) for name in ["RHS", "RANGES"])
    model.constant = -model.sign * sides.get(objective_name, mpq(0))
    indicators = {row: (name, int(value)) for _, row, name, value in sections.pop("INDICATORS", [])}
    for name, kind in kinds.items():
        side, width = sides.get(name, mpq(0)), widths.get(name, 0 if kind == "E" else 2 * INFINITY)
        if kind != "N":
            other_side = side + {"L": -abs(width), "G": abs(width), "E": width}[kind]
            lower, upper = sorted([side, parse_number(other_side)])
            model.rows[name] = Row(lower, upper, terms[name], indicators.get(name))
    for words in sections.pop("SOS", []):
        if words[0] in ("S1", "S2"):
            model.ordered_sets.append(OrderedSet(int(words[0][1]), []))
        else:
            model.ordered_sets[-1].names.append(words[-2])
    if sections:
        raise ValueError(f"unsupported sections={list(sections)}")
    return model


def parse_values(text: str) -> Values:
    """Parses `NAME VALUE` lines."""
    lines = [words for words in map(str.split, text.splitlines()) if words]
    return {words[0]: parse_finite_number(words[1]) for words in lines if words[0][0] not in "=#"}
