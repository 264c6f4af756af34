"""A start that exceeds a share limit of 0.47261 by 3.6e-7 improves the optimum from 72833.25 to 72829.62.

--control raises that limit to 0.47262, so that the start is exactly feasible.
"""

import pytest

from support.solves import solve_model

DEMANDS = [7125, 8087]
# Fixed cost, and for each product the unit price, the largest share and the quantity of the start.
SUPPLIERS = [
    (10, [(6.1, 0.40814, 0), (6.75, 0.47533, 3843)]),
    (17, [(2.4, 0.48435, 3450), (5.29, 0.47261, 3822)]),
    (10, [(3.97, 0.60435, 3675), (8.92, 0.47768, 422)]),
]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The search misses the start")
def test_start_improves_optimum_of_share_limits(directory, is_control):
    costs, rows, bounds, integers, start = [], [], [], [], []
    for i, (fixed_cost, products) in enumerate(SUPPLIERS):
        costs.append(f"{fixed_cost} open{i}")
        start.append(f"open{i} 1")
        for j, (price, limit, value) in enumerate(products):
            quantity, share = f"quantity{i}{j}", f"share{i}{j}"
            costs.append(f"{price} {quantity}")
            rows += [f" {DEMANDS[j]} {share} - {quantity} = 0", f" {share} - {limit} open{i} <= 0"]
            bounds.append(f" {share} <= 1")
            integers.append(f" {quantity}")
            start += [f"{quantity} {value}", f"{share} {value / DEMANDS[j]}"]
    rows += [f" share0{j} + share1{j} + share2{j} = 1" for j in range(2)]
    lines = ["Minimize", " cost: " + " + ".join(costs), "Subject To", *rows, "Bounds", *bounds]
    model = "\n".join([*lines, "Generals", *integers, "Binaries", " open0 open1 open2", "End\n"])
    model_path, start_path = directory / "model.lp", directory / "start.sol"
    model_path.write_text(model.replace("0.47261", "0.47262") if is_control else model)
    start_path.write_text("\n".join(start) + "\n")
    plain = solve_model(directory, model_path)["objective"]
    started = solve_model(directory, model_path, "--start", start_path)["objective"]
    assert abs(plain - started) < 1e-3, (
        f"expected equal optima; actual {plain}, and {started} with --start"
    )
