"""Builds the canonical model of a file and solves it in rational arithmetic.

The package shares no code with the solver, and uses no floating-point arithmetic for a decision.
"""
