"""A sourcing model of 4 suppliers and 2 products, with `quantity = demand * share`, is not solved in millions of nodes.

--control states the same model without the continuous shares.
"""

from support.solves import solve_model

DEMANDS = [7164, 8069]
# Fixed cost, unit price, capacity, and the largest share of each product.
SUPPLIERS = [
    (79922.7, 8.371, 6032, [0.8, 0.8]),
    (36389, 2.103, 4606, [0.6, 0.8]),
    (16597.1, 6.128, 6495, [0.8, 0.6]),
    (24358.5, 4.13, 5248, [0.6, 0.8]),
]
EXPECTED_OBJECTIVE = 141667.77


def format_model(has_shares):
    costs, rows, bounds, integers = [], [], [], []
    for i, (fixed_cost, price, capacity, limits) in enumerate(SUPPLIERS):
        costs.append(f"{fixed_cost} open{i}")
        for j, demand in enumerate(DEMANDS):
            quantity, share = f"quantity{i}{j}", f"share{i}{j}"
            costs.append(f"{price} {quantity}")
            integers.append(f" {quantity}")
            if has_shares:
                rows.append(f" {demand} {share} - {quantity} = 0")
                rows.append(f" {share} - {limits[j]} open{i} <= 0")
                bounds.append(f" {share} <= 1")
            else:
                rows.append(f" {quantity} - {limits[j] * demand:.1f} open{i} <= 0")
        rows.append(f" quantity{i}0 + quantity{i}1 <= {capacity}")
    for j, demand in enumerate(DEMANDS):
        name, total = ("share", 1) if has_shares else ("quantity", demand)
        rows.append(" " + " + ".join(f"{name}{i}{j}" for i in range(4)) + f" = {total}")
    lines = ["Minimize", " cost: " + " + ".join(costs), "Subject To", *rows, "Bounds", *bounds]
    return "\n".join(
        [*lines, "Generals", *integers, "Binaries", " open0 open1 open2 open3", "End\n"]
    )


def test_integer_share_quantities_never_end(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(has_shares=not is_control))
    status = solve_model(directory, model_path, "--time-limit", 10)
    assert (
        status["status"] == "optimal"
        and abs(status["objective"] - EXPECTED_OBJECTIVE) < 1e-3
        and status["node_count"] < 10_000
    ), (
        f"expected optimal at {EXPECTED_OBJECTIVE} within 10,000 nodes; actual {status['status']}, "
        f"objective={status['objective']}, bound={status['bound']}, node_count={status['node_count']}"
    )
