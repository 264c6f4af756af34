"""The record of one run, and the check of its claims."""

from dataclasses import dataclass, field
from typing import Any

from .instances import Reference
from .model import Model

PEERS = ("highs", "scip", "cbc", "cpsat")
SOLVED_STATUSES = ("optimal", "gap_limit", "infeasible", "unbounded", "infeasible_or_unbounded")
OBJECTIVE_TOLERANCE = 1e-6
FEASIBILITY_TOLERANCE = 1e-6
# Peers apply their tolerances to a scaled model. A strict check would inflate our ratios.
PEER_FEASIBILITY_TOLERANCE = 1e-4


@dataclass
class Result:
    """One line of the JSON output."""

    instance: str
    solver: str
    thread_count: int
    time_limit_seconds: float
    target_gap: float
    status: str = "error"
    seconds: float = 0.0
    objective: float | None = None
    bound: float | None = None
    node_count: int | None = None
    errors: list[str] = field(default_factory=list)
    details: dict[str, Any] = field(default_factory=dict)
    seed: int = 0

    @property
    def is_peer(self) -> bool:
        return self.solver in PEERS

    @property
    def is_solved(self) -> bool:
        return self.status in SOLVED_STATUSES and not self.errors

    @property
    def gap(self) -> float | None:
        if self.objective is None or self.bound is None:
            return None
        return abs(self.objective - self.bound) / max(abs(self.objective), 1e-10)


class Checker:
    """Checks the results on one model against its reference and against each other."""

    def __init__(self, model: Model, reference: Reference | None) -> None:
        self.model = model
        self.reference = reference
        self.sign = -1.0 if model.is_maximization else 1.0
        # A relative tolerance would accept a suboptimal knapsack with profits of 1e10.
        self.max_tolerance = 0.5 if model.has_integral_objective() else float("inf")
        self.feasible_objectives: list[float] = []
        if reference is not None and reference.objective is not None:
            self.feasible_objectives.append(reference.objective)

    def is_better(self, first: float, second: float) -> bool:
        tolerance = min(OBJECTIVE_TOLERANCE * max(1.0, abs(second)), self.max_tolerance)
        return self.sign * (second - first) > tolerance

    def check_solution(self, result: Result, values: dict[str, float] | None) -> None:
        """Call this for every result on the model before `check_claims` for any of them."""
        if result.objective is None:
            return
        if values is None:
            result.errors.append(f"objective={result.objective} has no solution file")
            return
        strict_violations = self.model.find_violations(values, FEASIBILITY_TOLERANCE, exact=True)
        violations = strict_violations
        if result.is_peer and violations:
            violations = self.model.find_violations(values, PEER_FEASIBILITY_TOLERANCE, exact=False)
        if violations:
            result.errors.append(f"{len(violations)} violations, first: {violations[0]}")
            return
        objective = self.model.compute_objective(values)
        if not strict_violations:
            self.feasible_objectives.append(objective)
        # CBC prints its solution with 8 digits, so only its reported objective is accurate.
        differs = self.is_better(objective, result.objective) or self.is_better(
            result.objective, objective
        )
        if differs and not result.is_peer:
            result.errors.append(f"objective={result.objective}, but the solution has {objective}")

    def check_claims(self, result: Result) -> None:
        status, objective, bound = result.status, result.objective, result.bound
        expected = self.reference.status if self.reference else None
        best = min(self.feasible_objectives, key=lambda value: self.sign * value, default=None)
        allowed_statuses = {
            "optimal": ("optimal", "gap_limit"),
            "best_known": ("optimal", "gap_limit"),
            "infeasible": ("infeasible", "infeasible_or_unbounded"),
            "unbounded": ("unbounded", "infeasible_or_unbounded"),
            None: SOLVED_STATUSES,
        }[expected]
        errors = result.errors
        if status not in (*allowed_statuses, "time_limit") and not errors:
            errors.append(f"status={status}, expected {expected or 'an answer'}")
        if status == "infeasible" and best is not None:
            errors.append(f"status=infeasible, but objective {best} is feasible")
        if expected == "infeasible" and objective is not None:
            errors.append(f"objective={objective} on an infeasible model")
        if expected == "unbounded" and bound is not None:
            errors.append(f"bound={bound} on an unbounded model")
        # A peer bounds the literal model.
        gain = self.reference.allowance_gain if self.reference and result.is_peer else 0.0
        if (
            best is not None
            and bound is not None
            and self.is_better(best, bound - self.sign * gain)
        ):
            errors.append(f"bound={bound} excludes the feasible objective {best}")
        optimum = self.reference.objective if self.reference and expected == "optimal" else None
        if optimum is not None and objective is not None and self.is_better(objective, optimum):
            errors.append(f"objective={objective} is better than the optimum {optimum}")
        if status in ("optimal", "gap_limit"):
            errors += self.check_proof(result)

    def check_proof(self, result: Result) -> list[str]:
        if result.objective is None or result.bound is None:
            return [f"status={result.status} without an objective and a bound"]
        # Peers say `optimal` when they reach the target gap.
        gap = result.target_gap if result.status == "gap_limit" or result.is_peer else 0.0
        if self.is_better(result.bound, result.objective - self.sign * gap * abs(result.objective)):
            return [f"status={result.status} with gap={result.gap}"]
        return []
