"""Differential tests of the solver against HiGHS and SCIP."""
