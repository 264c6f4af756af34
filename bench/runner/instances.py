"""Instance lists and reference values."""

import csv
import re
import shlex
from dataclasses import dataclass
from pathlib import Path

LIST_DIRECTORY = Path(__file__).resolve().parent.parent / "lists"
CANONICAL_OPTIMA_PATH = Path(__file__).parents[1] / "lists" / "canonical_optima.csv"
PUBLISHED_TOLERANCE = 1e-5


class UsageError(Exception):
    """The command line or an instance list is invalid."""


@dataclass(frozen=True)
class Reference:
    """`status` is optimal, best_known, infeasible or unbounded."""

    status: str
    objective: float | None
    # How far the allowances of the canonical model move `objective` from the published value.
    allowance_gain: float = 0.0


@dataclass(frozen=True)
class Instance:
    """Either a file, or the arguments of `shunter generate`."""

    name: str
    path: Path | None = None
    format_name: str = "mps"
    reference: Reference | None = None
    generator_arguments: tuple[str, ...] = ()


def read_catalog(directory: Path) -> dict[Path, Instance]:
    """Read `optima.csv`, if `directory` has one."""
    catalog_path = directory / "optima.csv"
    if not catalog_path.exists():
        return {}
    canonical_rows = csv.DictReader(CANONICAL_OPTIMA_PATH.read_text().splitlines())
    canonical_optima = {row["file"]: float(row["objective"]) for row in canonical_rows}
    catalog = {}
    for row in csv.DictReader(catalog_path.read_text().splitlines()):
        path = (directory / row["file"]).resolve()
        reference = Reference(row["status"], float(row["objective"]) if row["objective"] else None)
        if (optimum := canonical_optima.get(row["file"])) is not None:
            reference = Reference(row["status"], optimum, abs(optimum - float(row["objective"])))
        name = re.sub(r"(\.(mps|lp|txt|gz))+$", "", row["file"])
        catalog[path] = Instance(name, path, row["format"], reference)
    return catalog


def read_index(path: Path) -> dict[Path, Instance]:
    """Read the published values of the MIPLIB models, if `path` exists.

    They hold within the tolerances of other solvers, so they only limit the bound, with a margin.
    """
    catalog = {}
    for row in csv.DictReader(path.read_text().splitlines() if path.exists() else []):
        reference = Reference("infeasible", None)
        if row["reference_status"] != "infeasible":
            objective = float(row["reference_objective"])
            margin = PUBLISHED_TOLERANCE * max(1.0, abs(objective))
            sign = 1 if row["sense"] == "min" else -1
            reference = Reference("best_known", objective + sign * margin)
        model_path = path.with_name(row["file"]).resolve()
        catalog[model_path] = Instance(row["file"], model_path, reference=reference)
    return catalog


def read_list(path: Path, subset: str | None) -> list[str]:
    """Return the entries of a list, or only those under the header `[subset]`."""
    entries, section = [], None
    for line in path.read_text().splitlines():
        entry = line.partition("#")[0].strip()
        if entry.startswith("["):
            section = entry.strip("[]")
        elif entry and subset in (None, section):
            entries.append(entry)
    return entries


def create_generated_instance(entry: str, seed_offset: int) -> Instance:
    entry = entry if "--seed" in entry else f"{entry} --seed 0"
    entry = re.sub(r"--seed[ =](\d+)", lambda m: f"--seed {int(m[1]) + seed_offset}", entry)
    arguments = shlex.split(entry)[1:]
    return Instance(" ".join(arguments), generator_arguments=tuple(arguments))


def resolve_instances(
    targets: list[str], directory: Path, subset: str | None, seed_offset: int
) -> list[Instance]:
    """Expand list names, list files, model files, glob patterns and generator commands."""
    catalog = read_catalog(directory) | read_index(directory.parent / "real" / "index.csv")
    entries: list[str] = []
    for target in targets:
        list_paths = [LIST_DIRECTORY / f"{target}.list", Path(target)]
        list_path = next((p for p in list_paths if p.suffix == ".list" and p.is_file()), None)
        entries += read_list(list_path, subset) if list_path else [target]
    instances: list[Instance] = []
    for entry in entries:
        if entry.startswith("generate "):
            instances.append(create_generated_instance(entry, seed_offset))
            continue
        if Path(entry).is_file():
            paths = [Path(entry)]
        else:
            paths = [] if Path(entry).is_absolute() else sorted(directory.glob(entry))
        if not paths:
            raise UsageError(f"{entry!r} is no list, no file, and matches nothing in {directory}")
        for path in map(Path.resolve, paths):
            uncatalogued = Instance(path.name, path, "lp" if ".lp" in path.suffixes else "mps")
            instances.append(catalog.get(path, uncatalogued))
    if not instances:
        raise UsageError(f"targets={targets} with subset={subset} select no instance")
    return list(dict.fromkeys(instances))
