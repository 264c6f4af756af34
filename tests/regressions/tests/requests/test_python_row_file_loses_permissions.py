"""The Pyomo plugin replaces a `conflict` file of mode 0600 by one that all users can read."""

import os

import pyomo.environ as pyomo
import shunter.pyomo

from support.base import describe_result


def test_python_row_file_loses_permissions(directory, is_control):
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var(domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=model.duty)
    model.cover = pyomo.Constraint(expr=model.duty >= 2)
    path, mode = directory / "conflict.txt", 0o644 if is_control else 0o600
    previous_umask = os.umask(0o022)
    try:
        path.touch(mode)
        shunter.pyomo.Shunter(threads=1, conflict=path).solve(model)
    finally:
        os.umask(previous_umask)
    actual = path.stat().st_mode & 0o777
    assert actual == mode, describe_result(oct(mode), oct(actual))
