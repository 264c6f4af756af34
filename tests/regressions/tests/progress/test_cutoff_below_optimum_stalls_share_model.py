"""A sourcing model with 12 integer quantities stalls at a `--cutoff` just below its optimum.

--control states the same model without the continuous shares.
"""

import pytest

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 20
# By cutoff: the demands, and each supplier's fixed cost, capacity, unit prices and largest shares.
CASES = {
    20205003.5: (
        [782964, 135444, 767841],
        [
            (6070000, 842818, [3, 9, 7], [0.6, 0.8, 0.6]),
            (4610000, 673461, [2, 3, 4], [0.6, 0.6, 0.6]),
            (4460000, 823710, [8, 8, 7], [0.6, 0.8, 0.8]),
            (4390000, 647430, [9, 4, 3], [1.0, 1.0, 0.6]),
        ],
    ),
    21743027: (
        [878358, 504249, 599882, 951792],
        [
            (5300000, 1183245, [6, 8, 5, 8], [0.6, 0.6, 1.0, 0.6]),
            (3130000, 1569805, [8, 7, 3, 1], [0.8, 0.6, 1.0, 1.0]),
            (1560000, 1357012, [6, 8, 3, 5], [1.0, 0.8, 1.0, 0.8]),
        ],
    ),
}


def format_model(demands, suppliers, has_shares):
    costs, rows, bounds, integers, binaries = [], [], [], [], []
    for i, (fixed_cost, capacity, prices, limits) in enumerate(suppliers):
        costs.append(f"{fixed_cost} open{i}")
        binaries.append(f" open{i}")
        for j, demand in enumerate(demands):
            quantity, share = f"quantity{i}{j}", f"share{i}{j}"
            costs.append(f"{prices[j]} {quantity}")
            integers.append(f" {quantity}")
            if has_shares:
                rows.append(f" {demand} {share} - {quantity} = 0")
                rows.append(f" {share} - {limits[j]} open{i} <= 0")
                bounds.append(f" {share} <= 1")
            else:
                rows.append(f" {quantity} - {limits[j] * demand:.1f} open{i} <= 0")
        rows.append(" +".join(integers[-len(demands) :]) + f" <= {capacity}")
    for j, demand in enumerate(demands):
        name, total = ("share", 1) if has_shares else ("quantity", demand)
        rows.append(" +".join(f" {name}{i}{j}" for i in range(len(suppliers))) + f" = {total}")
    lines = ["Minimize", " cost: " + " + ".join(costs), "Subject To", *rows, "Bounds", *bounds]
    return "\n".join([*lines, "Generals", *integers, "Binaries", *binaries, "End\n"])


@pytest.mark.parametrize("cutoff", CASES)
def test_cutoff_below_optimum_stalls_share_model(directory, is_control, cutoff):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(*CASES[cutoff], has_shares=not is_control))
    options = [f"--cutoff={cutoff}", "--threads", 1]
    job, _ = solve_within_cpu_limit(directory, CPU_SECONDS, model_path, *options)
    assert job["status"] == "cutoff" and job["node_count"] < 10_000, (
        f"expected cutoff at {cutoff} within 10,000 nodes; actual {job['status']}, "
        f"bound={job['bound']}, node_count={job['node_count']}"
    )
