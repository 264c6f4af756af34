"""Costs with cents that cancel in the objective: the optimum is discarded. `--control` uses smaller costs."""

from support.solves import check_witness, solve_model

MODEL = """Maximize
 profit: {0}524.55 sell_a - {0}424.47 buy_a + {1}378.33 sell_b - {1}278.26 buy_b
  + {2}114.30 sell_c - {2}014.28 buy_c
Subject To
 link_a: sell_a - buy_a <= 0
 link_b: sell_b - buy_b <= 0
 link_c: sell_c - buy_c <= 0
 capacity: 12 buy_a + 11 buy_b + 18 buy_c <= 20
Binary
 sell_a buy_a sell_b buy_b sell_c buy_c
End
"""
WITNESS = {"sell_a": 1, "buy_a": 1, "sell_b": 0, "buy_b": 0, "sell_c": 0, "buy_c": 0}
OPTIMUM = 100.08


def test_wrong_optimum_with_cancelling_costs(directory, is_control):
    model_path = directory / "trades.lp"
    model_path.write_text(
        MODEL.format(*((903, 680, 979) if is_control else (903595, 680019, 979605)))
    )
    check_witness(directory, model_path, WITNESS)
    results = [
        solve_model(directory, model_path, *options) for options in ([], ["--cutoff", OPTIMUM])
    ]
    is_kept = all(
        result.get("status") == "optimal" and abs(result["objective"] - OPTIMUM) < 1e-4
        for result in results
    )
    plain, limited = (
        f"{result.get('status')} objective={result.get('objective')} bound={result.get('bound')}"
        for result in results
    )
    assert is_kept, (
        f"expected optimal {OPTIMUM} twice; actual {plain}; with --cutoff {OPTIMUM}: {limited}"
    )
