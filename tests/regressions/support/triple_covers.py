"""A model that only the conflict-driven search proves, with one certificate after about a second."""

import itertools
import random

BLOCK_COUNT, LINK_COUNT = 45, 700
#: The Steiner triple system on nine points has no cover of four.
OPTIMUM = 5 * BLOCK_COUNT


def write_triple_covers(path):
    """Writes Steiner triple covers with random clauses between them."""
    points, generator = list(itertools.product(range(3), repeat=2)), random.Random(1)
    names = [f"x{index}" for index in range(9 * BLOCK_COUNT)]
    triples = [
        triple
        for triple in itertools.combinations(range(9), 3)
        if all(sum(points[index][axis] for index in triple) % 3 == 0 for axis in (0, 1))
    ]
    rows = [
        " + ".join(names[9 * block + index] for index in triple) + " >= 1"
        for block in range(BLOCK_COUNT)
        for triple in triples
    ]
    link_format = "{} + {} + {} - {} - {} >= -1"
    rows += [link_format.format(*generator.sample(names, 5)) for _ in range(LINK_COUNT)]
    lines = ["Minimize", f" cost: {' + '.join(names)}", "Subject To"]
    lines += [f" r{index}: {row}" for index, row in enumerate(rows)]
    path.write_text("\n".join([*lines, "Binaries", " ".join(names), "End", ""]))
    return path
