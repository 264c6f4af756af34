"""Assertions about the PuLP and Pyomo plugins."""

from contextlib import nullcontext

import pytest
from pulp import PulpSolverError
from shunter import ShunterError


def expect_ambiguous_side(row_name, integer, is_ambiguous=True):
    """Return a context that must refuse the row `row_name` if `is_ambiguous`."""
    message = f"constraint {row_name} .* is ambiguous.* to admit {integer},"
    errors = (PulpSolverError, ShunterError)
    return pytest.raises(errors, match=message) if is_ambiguous else nullcontext()
