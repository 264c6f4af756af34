"""Follows the reformulation steps from the original model to the input of presolve."""

from collections.abc import Callable, Iterable

from . import diagrams, extension, line_options, network_paths, network_projection, timetables
from .claims import Check
from .export import AuditError, Export, JsonObject, require
from .model import Model, read_presolved_model

#: Gets the models before and after a step, and its proof. Raises AuditError if the step may raise
#: the optimal value, and returns the parts of that check that may be sampled. Each has a premise.
StepChecker = Callable[[Model, Model, JsonObject], Iterable[Check]]

STEP_CHECKERS: dict[str, StepChecker] = {
    "extension": extension.list_checks,
    "line_options": line_options.list_checks,
    "network_projection": network_projection.list_checks,
    "network_paths": network_paths.list_checks,
    "decision_diagrams": diagrams.list_checks,
    "tensions": timetables.list_tension_checks,
    "cycle_basis": timetables.list_cycle_checks,
}
#: These methods map the feasible points one to one.
COUNTING_METHODS = ("extension", "line_options", "network_paths", "cycle_basis")


def replay_steps(export: Export, original: Model) -> tuple[Model, list[Check]]:
    """Returns the model after the last step, and the remaining checks of all steps."""
    model, checks = original, list[Check]()
    for record in export.reformulations:
        after, method = read_presolved_model(record["mps"]), record["proof"]["method"]
        try:
            require(method in STEP_CHECKERS, f"the method {method} is unknown")
            is_allowed = method in COUNTING_METHODS or not export.is_counting
            require(is_allowed, f"the method {method} does not keep the count")
            checks += STEP_CHECKERS[method](model, after, record["proof"])
        except AuditError as error:
            raise AuditError(f"reformulation {record['step']}: {error}") from error
        model = after
    return model, checks
