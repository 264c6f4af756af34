"""The labels that names get in model files."""

import re
from collections.abc import Sequence
from urllib.parse import quote

# A character class. Model files refuse these characters in names, and UTF-8 has no surrogates.
INVISIBLE_CHARACTERS = (
    r"\s\x00-\x1f\x7f\xad\u034f\u061c\u180e\u200b-\u200f\u202a-\u202e\u2060-\u206f\u2800\u3164"
    r"\ud800-\udfff\ufe00-\ufe0f\ufeff"
)
# Of them, MPS allows only a non-ASCII space inside a name.
INNER_SPACE = r"(?<=.)[^\S\x00-\x7f]."
RESERVED_TEXT = re.compile(f"(?!{INNER_SPACE})[{INVISIBLE_CHARACTERS}]|^'(?=MARKER')")
# Matches at least what `RESERVED_TEXT` matches, and is much faster.
UNUSUAL_CHARACTER = re.compile(r"[^!-&(-~]")


def encode_name(name: str) -> str:
    """Percent-encode the characters of `name` that a model file cannot hold."""
    return RESERVED_TEXT.sub(lambda text: quote(text[0], errors="surrogatepass"), name)


def create_labels(names: Sequence[str]) -> list[str]:
    """Return a distinct, valid label for each name. A repeated one gets `#` and its index."""
    has_unusual_character = UNUSUAL_CHARACTER.search("".join(names))
    labels = list(map(encode_name, names) if has_unusual_character else names)
    used_labels = set(labels)
    if len(used_labels) < len(labels):
        earlier_labels = set()
        for index, label in enumerate(labels):
            if label in earlier_labels:
                labels[index] = reserve_label(f"{label}#{index}", used_labels)
            earlier_labels.add(label)
    return labels


def reserve_label(stem: str, used_labels: set[str]) -> str:
    """Append `_` to `stem` until it is not in `used_labels`, and add it to them."""
    while stem in used_labels:
        stem += "_"
    used_labels.add(stem)
    return stem
