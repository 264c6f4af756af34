"""M7: `compare` has no tolerance of its own."""

from support.comparisons import compare_jobs, solve_scenario

TYPES = "Generals\n first second\nEnd\n"


def test_exact_optima_differ(cluster):
    base, job = (
        solve_scenario(
            cluster,
            f"Minimize\n 1e12 first + second\nSubject To\n first >= 3\n second >= {cost}\n{TYPES}",
        )
        for cost in (400, 2900)
    )
    assert compare_jobs(cluster, base, job) == ("worse", 2500, 2500, 2500)


def test_exact_first_level_decides(cluster):
    objectives = "Minimize multi-objectives\n a: Priority=2\n first\n b: Priority=1\n second\n"
    base, job = (
        solve_scenario(
            cluster, f"{objectives}Subject To\n first >= {first}\n second >= {second}\n{TYPES}"
        )
        for first, second in [(2_000_000_000, 9), (2_000_000_001, 5)]
    )
    assert compare_jobs(cluster, base, job)[0] == "worse"
