"""The audit checker refutes correct optima of models with decimal costs.

With --control, the costs are multiplied by 100, so that they are integers. Needs `highspy`.
"""

import random

from support.audits import export_audit, run_audit_checker

MODEL_COUNT = 20


def create_model(seed, cost_divisor):
    generator, columns = random.Random(seed), range(6)
    costs = " ".join(
        f"+ {generator.randint(100, 9999) / cost_divisor} x{index}" for index in columns
    )
    weights = " ".join(f"+ {generator.randint(5, 30)} x{index}" for index in columns)
    names = " ".join(f"x{index}" for index in columns)
    return f"Minimize\n obj: {costs}\nSubject To\n demand: {weights} >= 45\nBinary\n {names}\nEnd\n"


def test_audit_refutes_decimal_optimum(directory, is_control):
    refuted_count = 0
    for seed in range(MODEL_COUNT):
        model = directory / f"model-{seed}.lp"
        model.write_text(create_model(seed, 1 if is_control else 100))
        job, path = export_audit(directory, model)
        exit_code, message = run_audit_checker(path)
        if exit_code != 0:
            print(f"seed {seed}: {job['status']} {job['objective']}; {message}")
            refuted_count += 1
    assert refuted_count == 0, (
        f"expected 0 of {MODEL_COUNT} exports refuted, actual {refuted_count}"
    )
