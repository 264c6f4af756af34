"""A schedule of 4 jobs in whole seconds, with 6 binaries, is not solved in millions of nodes.

--control states the upper bound 1e6 instead of 1e8. It does not change the optimum.
"""

import itertools

from support.solves import solve_model

RELEASE_TIMES = [43100, 49500, 14600, 22900]
DURATIONS = [40300, 67000, 84400, 88700]
DUE_TIMES = [99700, 143200, 119600]
OBJECTIVE = (
    "43 start0 + start1 + 6 start2 + 9 start3 + order02 + 5 order03 + order23"
    " + 78 late0 + 47 early0 + 79 late1 + 64 early1 + 643 late2 + 89 early2"
)
EXPECTED_OBJECTIVE = 12460107


def format_model(upper_bound, slack_bound):
    pairs = list(itertools.combinations(range(4), 2))
    lines = ["Minimize", f" cost: {OBJECTIVE}", "Subject To"]
    for a, b in pairs:
        lines.append(f" before{a}{b}: order{a}{b} = 1 -> start{b} - start{a} >= {DURATIONS[a]}")
        lines.append(f" after{a}{b}: order{a}{b} = 0 -> start{a} - start{b} >= {DURATIONS[b]}")
    lines += [f" due{j}: start{j} - late{j} + early{j} = {due}" for j, due in enumerate(DUE_TIMES)]
    lines += ["Bounds"]
    lines += [f" {time} <= start{j} <= {upper_bound}" for j, time in enumerate(RELEASE_TIMES)]
    lines += [f" {kind}{j} <= {slack_bound}" for kind in ("late", "early") for j in range(3)]
    lines += ["Binaries", *(f" order{a}{b}" for a, b in pairs), "End", ""]
    return "\n".join(lines)


def assert_schedule_is_solved(directory, upper_bound, slack_bound):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(upper_bound, slack_bound))
    status = solve_model(directory, model_path, "--time-limit", 20)
    assert (
        status["status"] == "optimal"
        and abs(status["objective"] - EXPECTED_OBJECTIVE) < 0.02
        and status["node_count"] < 100_000
    ), (
        f"expected optimal at {EXPECTED_OBJECTIVE}; actual {status['status']}, objective={status['objective']}, "
        f"bound={status['bound']}, node_count={status['node_count']}"
    )


def test_wide_integer_slack_stalls_dense_engine(directory, is_control):
    upper_bound = 10**6 if is_control else 10**8
    assert_schedule_is_solved(directory, upper_bound, upper_bound)


def test_unbounded_integer_slack_stalls_dense_engine(directory, is_control):
    assert_schedule_is_solved(directory, 10**6 if is_control else 10**8, "inf")
