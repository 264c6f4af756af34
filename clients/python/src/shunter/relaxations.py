"""The option `relax_rows`."""

from collections.abc import Mapping
from typing import Any


def list_relaxations(options: Mapping[str, Any]) -> list[str]:
    relaxations = options.get("relax_rows")
    if relaxations is None:
        return []
    return [relaxations] if isinstance(relaxations, str) else list(relaxations)


def split_relaxation(relaxation: str) -> tuple[str, str]:
    """Split `PATTERN[=PENALTY]` before the equals sign. A name may itself contain one."""
    pattern, separator, penalty = relaxation.rpartition("=")
    try:
        float(penalty)
    except ValueError:
        return relaxation, ""
    return (pattern, separator + penalty) if separator else (relaxation, "")


def adds_level(options: Mapping[str, Any]) -> bool:
    """A relaxed row without a penalty gives objective levels, which have no duals."""
    return any(not split_relaxation(item)[1] for item in list_relaxations(options))
