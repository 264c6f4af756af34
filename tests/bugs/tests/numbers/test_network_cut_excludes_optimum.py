"""A network cut excludes the optimum if a binary column is in three balance rows."""

from support.up_cluster import run_json

# The binary `split` takes 5 units from the hub, and gives 5 units to each of two sites.
MODEL = """Minimize
 cost: 2 buy_c + 0 c_to_a + 107 open_ca + supply_d + 77 open_d + 2 sell + 177 open_sell + 3 d_to_b + 4 c_to_hub + 61 open_hub + 3 buy_e
  + 5 hub_to_f + 4 supply_a + 105 open_a + hub_to_b + 2 buy_d + 3 a_to_b + 0 e_to_hub + 29 open_e + 5 split
Subject To
 limit_ca: c_to_a - 50 open_ca <= 0
 limit_d: supply_d - 50 open_d <= 0
 limit_sell: sell - 50 open_sell <= 0
 limit_hub: c_to_hub - 50 open_hub <= 0
 limit_a: supply_a - 50 open_a <= 0
 closed_ab: a_to_b <= 0
 limit_e: e_to_hub - 50 open_e <= 0
 site_c: buy_c - c_to_a - sell - c_to_hub = 0
 site_a: c_to_a + supply_a - a_to_b + 5 split >= 5
 site_d: supply_d - d_to_b + buy_d = 0
 site_b: d_to_b + hub_to_b + a_to_b + {output} split >= 5
 hub: c_to_hub - hub_to_f - hub_to_b + e_to_hub - 5 split = 0
 site_e: buy_e - e_to_hub >= 7.5
 site_f: hub_to_f >= 10
Binaries
 open_ca open_d open_sell open_hub open_a open_e split
End
"""
OPTIMAL_POINT = "=obj= 151.5\nbuy_e 22.5\nhub_to_f 10\ne_to_hub 15\nopen_e 1\nsplit 1\n"


def test_network_cut_excludes_optimum(directory, is_control):
    (directory / "model.lp").write_text(MODEL.format(output=6 if is_control else 5))
    (directory / "point.sol").write_text(OPTIMAL_POINT)
    checked = run_json(["check", directory / "model.lp", directory / "point.sol"], 30)
    assert checked["feasible"] and checked["objective"] == 151.5, checked
    results = []
    for index, options in enumerate(
        [["--seed", 0], ["--seed", 1], ["--seed", 2], ["--seed", 3], ["--cutoff", 160]]
    ):
        status = run_json(
            [
                "solve",
                directory / "model.lp",
                "--threads",
                1,
                "--data-dir",
                directory / f"data{index}",
                *options,
            ],
            30,
        )
        results.append((status["status"], status["objective"]))
    is_broken = any(
        name != "optimal" or abs(objective - 151.5) > 1e-4 for name, objective in results
    )
    assert not (is_broken), f"expected ('optimal', 151.5) in each solve, actual {results}"
