"""An LP whose default penalty takes seconds to derive."""

import random

ROW_COUNT = COLUMN_COUNT = 8000


def build_sparse_lp() -> str:
    """Returns a sparse LP with 7 entries in each row."""
    generator = random.Random(1)
    costs = " + ".join(f"{generator.randint(1, 99)} y{column}" for column in range(COLUMN_COUNT))
    lines = ["Minimize", f" obj: {costs}", "Subject To"]
    for row in range(ROW_COUNT):
        terms = " ".join(
            f"{generator.choice('++-')} {generator.randint(1, 99)} y{column}"
            for column in generator.sample(range(COLUMN_COUNT), 7)
        )
        lines.append(f" d{row}: {terms} {generator.choice(['=', '>='])} {generator.randint(1, 99)}")
    return "\n".join([*lines, "End", ""])
