"""The labels of Pyomo components, which are those of its LP files."""

import bz2
import codecs
import fnmatch
import gzip
import hashlib
import lzma
import re
import unicodedata
import warnings
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from pyomo.core.base.label import cpxlp_label_from_name
from pyomo.core.kernel.constraint import IConstraint

from .client import Client
from .errors import ShunterError
from .names import INVISIBLE_CHARACTERS
from .types import SolutionValues, include_listed_zeros, inherit_header, read_file, rename_variables

DASHES = r"\u2010-\u2014"
OPERATORS = (
    r"\u2044\u2212\u2217\u2219\u2260\u2264-\u2267\u22c5\uff08\uff09\uff0b-\uff0d\uff1a-\uff1e"
)
# What the LP reader takes for a number, an expression or a separator.
INVALID_LABEL = re.compile(
    rf"^[0-9({DASHES}]|[{DASHES}]$|[{INVISIBLE_CHARACTERS}{OPERATORS}]|^(?i:inf|infinity|nan)$"
)
# The reader's limit of 4,096, less the prefix and the suffixes that a label may get.
MAX_LABEL_BYTES = 4000
MAX_STEM_LENGTH = 200
DECOMPRESSORS: dict[bytes, Callable[[bytes], bytes]] = {
    b"\x1f\x8b": gzip.decompress,
    b"BZh": bz2.decompress,
    b"\xfd7zXZ": lzma.decompress,
}
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


class NamedLabel(str):
    """A label with its Pyomo name. As a key, it survives a copy of its mapping."""

    name: str


class LabelledValues(SolutionValues):
    """A solution by label that also has the Pyomo name for which each label stood."""

    names: Mapping[str, str] = {}


def attach_names(values: Mapping[str, float], variable_names: Mapping[str, str]) -> LabelledValues:
    entries = include_listed_zeros(values)
    names = {label: variable_names[label] for label in entries if label in variable_names}

    def create_key(label: str) -> str:
        if label not in names or not is_shared_label(label, names[label]):
            return label
        key = NamedLabel(label)
        key.name = names[label]
        return key

    labelled = LabelledValues((create_key(label), value) for label, value in entries.items())
    labelled.names = names
    return inherit_header(labelled, values)


def collect_names(assignment: Mapping[str, float]) -> dict[str, str]:
    """Return the Pyomo names that `assignment` has for its labels."""
    names = assignment.names if isinstance(assignment, LabelledValues) else {}
    return {**names, **{key: key.name for key in assignment if isinstance(key, NamedLabel)}}


def translate_labels(
    assignment: Mapping[str, float], variable_names: Mapping[str, str]
) -> Mapping[str, float]:
    """Return `assignment` under the labels that `variable_names` has for the same names."""
    if not (names := collect_names(assignment)):
        return assignment
    labels_by_name = defaultdict(list)
    for label, name in variable_names.items():
        labels_by_name[name].append(label)

    def translate_label(label: str) -> str:
        if (name := names.get(label)) is None:
            return label
        # The value of a removed variable must not pass to the one that now has its label.
        labels = labels_by_name[name] or [
            append_hash(label, name) if label in variable_names else label
        ]
        return labels[0] if len(labels) == 1 else label

    return rename_variables(assignment, translate_label)


def hash_name(name: str) -> str:
    return hashlib.sha256(name.encode(errors="surrogatepass")).hexdigest()[:16]


def append_hash(label: str, name: str) -> str:
    stem = label.removesuffix(")")
    return f"{stem}_{hash_name(name)}{label[len(stem) :]}"


def create_label(name: str) -> str:
    """Return Pyomo's LP label for `name`, or a replacement if that label is not valid."""
    label: str = cpxlp_label_from_name(name)
    is_balanced = label.count("(") == label.count(")")
    if is_balanced and not INVALID_LABEL.search(label) and len(label.encode()) <= MAX_LABEL_BYTES:
        return label
    return append_hash("_" + re.sub(r"\W", "_", label[:MAX_STEM_LENGTH], flags=re.ASCII), name)


def assign_labels(names: Iterable[str], references: Mapping[str, set[str]]) -> dict[str, str]:
    """Return a unique label for each of `names`.

    Pyomo gives `x[ICE 1]` and `x[ICE-1]` one label, so colliding names get a hash. A name keeps
    its hash if `references`, the labels in each start and fixing option, have it.
    """
    labels = {name: create_label(name) for name in names}
    names_by_label = defaultdict(list)
    for name, label in labels.items():
        names_by_label[unicodedata.normalize("NFC", label)].append(name)
    has_references = any(references.values())
    for group in names_by_label.values():
        if len(group) == 1 and not has_references:
            continue
        plain_labels = [labels[name] for name in group]
        for name, label in zip(group, plain_labels, strict=True):
            hashed_label = append_hash(label, name)
            has_hash = len(group) > 1 or any(hashed_label in item for item in references.values())
            labels[name] = hashed_label if has_hash else label
        for option, known_labels in references.items():
            for name, label in zip(group, plain_labels, strict=True):
                if label != labels[name] and label in known_labels:
                    choices = " or ".join(f"{labels[item]} for {item}" for item in group)
                    message = f"{option} has the ambiguous label {label}; expected {choices}"
                    raise ShunterError("bad_input", message)
    return labels


def is_shared_label(label: str, name: str) -> bool:
    """Return whether another index of the variable `name` could have `label` too."""
    # The underscores for the commas of a tuple are the same for each index.
    return label.partition("(")[2].count("_") > name.count(",") and label == create_label(name)


def check_shared_labels(
    labels: Mapping[str, str], references: Mapping[str, set[str]], options: Mapping[str, Any]
) -> set[str]:
    """Report labels in `references` that another index could have had. Return those to ignore.

    A file or a job may stem from another model. It is refused where it can change the optimum, and
    otherwise gives such a variable no value.
    """
    ignored_labels: set[str] = set()
    for option, known_labels in {} if options.get("match_labels") else references.items():
        names = [
            name
            for name, label in labels.items()
            if label in known_labels and is_shared_label(label, name)
        ]
        if not names:
            continue
        is_mapping = isinstance(options[option], Mapping)
        is_refused = not is_mapping and (
            option == "fix"
            or options.get("change_penalty") is not None
            # These need the job itself, and not a part of its solution.
            or (option == "start_job" and (options.get("replace") or options.get("after")))
        )
        label, name = labels[names[0]], names[0]
        example = f"{label} is taken as {name}, but"
        if not (is_mapping or is_refused):
            example = f"{label} is not taken as {name}, since it"
        message = (
            f"{option}: labels that do not identify their index: {len(names)}; for example, "
            f"{example} may stem from an index with other punctuation; pass result.values, which "
            "is matched by exact names, or confirm the labels with the option match_labels=True"
        )
        if is_refused:
            raise ShunterError("bad_input", message)
        warnings.warn(message, stacklevel=2)
        if not is_mapping:
            ignored_labels.update(labels[name] for name in names)
    return ignored_labels


def withhold_start_labels(options: dict[str, Any], labels: set[str], directory: Path) -> None:
    """Replace the start file or `start_job` by a start in which `labels` are unknown."""
    unknown_labels = {label: append_hash(label, "") for label in labels}
    if options.get("start") is None:
        values = Client(options["cluster"]).get_solution(options.pop("start_job")).values or {}
        options["start"] = rename_variables(values, lambda label: unknown_labels.get(label, label))
    elif not isinstance(options["start"], Mapping):
        words = {label.encode(): other.encode() for label, other in unknown_labels.items()}
        content = decompress_content(read_file(options["start"])).removeprefix(codecs.BOM_UTF8)
        options["start"] = directory / f"start-{Path(options['start']).name}"
        options["start"].write_bytes(
            re.sub(rb'[^\s,;"]+', lambda word: words.get(word[0], word[0]), content)
        )


def read_reference_labels(options: Mapping[str, Any]) -> dict[str, set[str]]:
    """Return the variable labels without a name in the options `start`, `fix` and `start_job`."""
    references = {}
    for option in ("start", "fix"):
        if isinstance(assignment := options.get(option), Mapping):
            references[option] = assignment.keys() - collect_names(assignment).keys()
        elif assignment is not None:
            references[option] = find_labels(read_file(assignment))
    if options.get("start_job") is not None and options.get("cluster") is not None:
        try:
            result = Client(options["cluster"]).get_solution(options["start_job"])
            # The coordinator matches a job that has keys without its labels.
            if not result.job.fields["model"].get("has_variable_keys"):
                references["start_job"] = set(result.values or ())
        except ShunterError as error:
            # The submit reports these, unless its `request_id` names an earlier job.
            if error.code not in ("no_solution", "unknown_job"):
                raise
    return references


def decompress_content(content: bytes) -> bytes:
    if content.startswith(ZSTD_MAGIC):
        raise ShunterError("bad_file", "the Pyomo plugin cannot read zstd files; use gzip or xz")
    matches = (item for magic, item in DECOMPRESSORS.items() if content.startswith(magic))
    try:
        return next(matches, bytes)(content)
    except (OSError, EOFError, ValueError, zlib.error, lzma.LZMAError) as error:
        raise ShunterError("bad_file", f"cannot decompress an input file: {error}") from error


def find_labels(content: bytes) -> set[str]:
    """Return the words of a solution file of any format, which include its labels."""
    content = decompress_content(content)
    return set(re.findall(r'[^\s,;"]+', content.decode("utf-8-sig", errors="replace")))


def match_constraints(
    model: Any, constraints: Mapping[str, Any], patterns: Sequence[str]
) -> dict[str, int]:
    """Return the index of the last of `patterns` that matches each name in `constraints`."""
    names_by_id, kernel_containers = defaultdict(list), {}
    for name, constraint in constraints.items():
        if isinstance(constraint, IConstraint):
            container = constraint.parent
            kernel_containers[container.name] = container
        else:
            container = constraint.parent_component()
        for component_id in {id(constraint), id(container)}:
            names_by_id[component_id].append(name)
    pattern_indices: dict[str, int] = {}
    for index, pattern in enumerate(patterns):
        if pattern in constraints:
            names = [pattern]
        elif re.search("[*?]", pattern):
            match = re.compile(fnmatch.translate(pattern.replace("[", "[[]"))).match
            # Pyomo quotes an index such as `08:15`.
            names = [name for name in constraints if match(name) or match(name.replace("'", ""))]
        elif pattern in kernel_containers:
            names = names_by_id[id(kernel_containers[pattern])]
        else:
            names = names_by_id[id(find_component(model, pattern))]
        if not names:
            example = "".join(f', such as "{name}"' for name in list(constraints)[:1])
            raise ShunterError(
                "bad_input",
                f'relax_rows: no row matches "{pattern}"; expected PATTERN or PATTERN=NUMBER, where'
                f" the pattern, with the wildcards * and ?, covers a constraint's name{example}",
            )
        pattern_indices |= dict.fromkeys(names, index)
    return pattern_indices


def find_component(model: Any, name: str) -> Any:
    """Return the component that has `name` relative to the block `model` or to its root."""
    try:
        component = model.find_component(name)
        return model.model().find_component(name) if component is None else component
    except Exception:
        # Pyomo's parser raises errors of many types for a malformed name.
        return None
