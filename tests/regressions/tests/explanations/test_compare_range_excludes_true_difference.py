"""M7: under an unproven level, `compare` states no range for the difference of the optima."""

import random

from support.base import require
from support.comparisons import compare_jobs, solve_scenario

DUTIES = [f"duty_{index}" for index in range(70)]


def format_model():
    """The odd duties violate one row by 1 at no cost. The even ones and `lease` violate none, at the cost 100."""
    generator, lines = random.Random(1), ["Minimize", " 100 lease", "Subject To"]
    for row in range(8):
        weights = [generator.randrange(0, 100, 1 if row else 2) for _ in DUTIES]
        weights[-1] += sum(weights[::2]) - sum(weights[1::2])
        terms = " ".join(map("{:+} {}".format, weights, DUTIES)) + " + lease" * (row == 0)
        lines.append(f" demand_{row}: {terms} = {sum(weights[::2]) + (row == 0)}")
    return "\n".join([*lines, "Binaries", " ".join(DUTIES), "lease", "End", ""])


def test_compare_range_excludes_true_difference(cluster):
    jobs = []
    for lease, limit in [(1, []), (0, ["--time-limit", 4])]:
        values = "".join(f"{name} 1\n" for name in DUTIES[1 - lease :: 2])
        start = cluster.write_file("start.sol", f"=obj= 0\nlease {lease}\n{values}")
        arguments = ["--relax-rows", "demand_*", "--start", start, *limit]
        jobs.append(solve_scenario(cluster, format_model(), *arguments))
    require([job["levels"][0]["is_proven"] for job in jobs] == [True, False], jobs)
    verdict, _, minimum, maximum = compare_jobs(cluster, *jobs)
    assert (verdict, minimum, maximum) == ("unproven", None, None)
