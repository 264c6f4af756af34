"""Checks audit exports. Exits with 1 if one is refuted, or if --strict leaves a claim unproven.
Exits with 3 if the result of an export rests on an undecided claim, or on no confirmed one."""

import argparse
import math
import random
import sys
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path

from . import conclusions
from .block_claims import list_block_checks
from .claims import Check, check_counted_region, check_empty_region, check_unboundedness
from .conclusions import EMPTY_STATUSES
from .decomposition import Decomposition
from .dual_certificate import DualCertificate
from .export import (
    MAX_EXACT_INTEGER,
    AuditError,
    DisputedClaimError,
    Export,
    Lattice,
    get_optimality_tolerance,
    read_sections,
    require,
)
from .levels import has_trivial_bound, list_level_exports
from .model import Model, read_model, read_presolved_model
from .reformulation import replay_steps
from .replay import Claim, replay_refinements

#: These statuses claim no bound, and the ledger discards their trees.
UNBOUNDED_STATUSES = ("unbounded", "infeasible_or_unbounded")
UNCONFIRMED_EXIT_CODE = 3
#: Counts the confirmed claims of each proof of the reported result that has no undecided claim.
SUPPORT_KEY = "claims behind results confirmed"
#: The kinds of checks that prove a part of a bound. Cuts and column bounds only restrict its model.
BOUND_KINDS = ("block bounds", "block leaves", "closed regions", "open bounds")


@dataclass(frozen=True)
class Options:
    sample_size: int = 1000
    time_limit_seconds: float = 10.0
    seed: int = 0
    is_original_skipped: bool = False


def check_export(export: Export, options: Options) -> Counter[str]:
    """Returns how many claims were confirmed, undecided and not sampled. Raises AuditError."""
    counts = Counter({"exports": 1, "refinements": len(export.refinements)})
    original, status = read_model(export.header["original_mps"]), export.job["status"]
    conclusions.check_user_values(export, original)
    conclusions.check_solution(export, original)
    conclusions.check_status(export)
    if has_trivial_bound(export, original):
        conclusions.check_status(remove_lattice(export))
        return +counts + Counter({"bounds implied by column bounds": 1, SUPPORT_KEY: 1})
    if export.header["presolved_mps"] is None:
        require(not export.refinements and not export.open_leaves, "a tree has no presolved model")
    if export.header["presolved_mps"] is not None and status not in UNBOUNDED_STATUSES:
        counts += check_tree(export, original, options)
    else:
        conclusions.check_result_without_tree(export)
        export = remove_lattice(export)
        if options.is_original_skipped and status in (*UNBOUNDED_STATUSES, *EMPTY_STATUSES):
            counts["original models undecided"] += 1
    reformulated, checks = replay_steps(export, original)
    step_counts, outcomes = run_sample(checks, options)
    is_equivalent = is_each_premise_confirmed(outcomes)
    counts += step_counts
    counts[f"reformulations {'confirmed' if is_equivalent else 'undecided'}"] += len(
        export.reformulations
    )
    if not is_equivalent:
        del counts[SUPPORT_KEY]
    if not options.is_original_skipped:
        is_decided = check_original(export, original, options.time_limit_seconds)
        if not is_decided and export.reformulations and is_equivalent:
            is_decided = check_original(export, reformulated, options.time_limit_seconds)
        counts["original models confirmed" if is_decided else "original models undecided"] += 1
        counts[SUPPORT_KEY] += is_decided
    return +counts


def remove_lattice(export: Export) -> Export:
    """Only the check of a tree covers the lattice, which may otherwise not change a claim."""
    return replace(export, header={**export.header, "objective_lattice": None})


def derive_lattice(export: Export, original: Model) -> Export:
    """Replaces the lattice of presolve, with which a count could pass the cutoff."""
    costs = zip(original.costs, original.is_integer, strict=True)
    is_integral = all(cost == 0 or (is_integer and cost % 1 == 0) for cost, is_integer in costs)
    offset = original.offset if original.offset % 1 else 0
    lattice = {"step": 1, "offset": offset} if is_integral else None
    return replace(export, header={**export.header, "objective_lattice": lattice})


def describe_unconfirmed_result(export: Export, counts: Counter[str]) -> str | None:
    """Returns None if a proof of the result is confirmed, or it claims nothing but a solution."""
    job = export.job
    has_claim = (
        job["status"] in (*UNBOUNDED_STATUSES, *EMPTY_STATUSES)
        or job["solution_count"]
        or conclusions.compute_result_bound(export) > -math.inf
    )
    if counts[SUPPORT_KEY] or not has_claim:
        return None
    fields = [name for name in ("status", "bound", "solution_count") if job[name] is not None]
    return (
        f"no proof of {', '.join(f'{name}={job[name]}' for name in fields)} is confirmed "
        f"({'; '.join(f'{name}: {counts[name]}' for name in list_open_kinds(counts))}); "
        "raise --time-limit or --sample"
    )


def list_open_kinds(counts: Counter[str]) -> list[str]:
    return sorted(name for name in counts if name.endswith(("undecided", "not sampled")))


def check_tree(export: Export, original: Model, options: Options) -> Counter[str]:
    model = read_presolved_model(export.header["presolved_mps"])
    tree = replay_refinements(export, model)
    counts = Counter({"lattices undecided": int(not conclusions.check_lattice(export, model))})
    conclusions.check_cutoffs(export)
    certificates = [Decomposition(record, model) for record in export.decompositions]
    certificates += [DualCertificate(record, model) for record in export.dual_certificates]
    bounds = (export.round_up(certificate.reported_bound) for certificate in certificates)
    certified_bound = max(bounds, default=-math.inf)
    conclusions.check_bound(export, tree, certified_bound)
    conclusions.check_count(export, tree)
    # Presolve rounds an inexact objective constant down. Its lattice is then null or integral.
    is_exact = export.lattice not in (None, Lattice(step=1, offset=0))
    estimate = cache(partial(original.estimate_constant_error, model, export.header["solution"]))
    check_empty = partial(check_empty_region, estimate_error=None if is_exact else estimate)
    check_closed = check_counted_region if export.is_counting else check_empty
    checks: list[Check] = []
    result_bound = conclusions.compute_result_bound(export)

    def reaches_result(bound: float) -> bool:
        return conclusions.is_at_least(export, export.round_up(bound), result_bound)

    is_certified, is_sum_undecided, confirmed_sum_count = False, False, 0
    for certificate in certificates:
        is_decided = certificate.check_bound()
        is_result_bound = reaches_result(certificate.reported_bound) and not export.is_counting
        is_certified |= is_result_bound
        is_sum_undecided |= is_result_bound and not is_decided
        counts[f"certificate sums {'confirmed' if is_decided else 'undecided'}"] += 1
        counts["results implied by certificates"] += is_decided and is_result_bound
        # A sum of block bounds is no evidence without one of them.
        confirmed_sum_count += is_result_bound and not certificate.blocks
        checks += list_block_checks(certificate, is_result_bound)
    for record in export.dual_certificates:
        counts["relaxations undecided"] += record["relaxed_mps"] is not None
    is_sum_undecided |= is_certified and counts["relaxations undecided"] > 0
    for name, claims, check_claim in (
        ("closed regions", tree.closed_claims, check_closed),
        ("open bounds", tree.bound_claims, check_empty),
    ):
        for claim in claims:
            if (
                certificates
                and conclusions.is_at_least(export, certified_bound, claim.threshold)
                and claim.point_count == 0
            ):
                counts[f"{name} implied by certificates"] += 1
            else:
                solve_claim = partial(check_claim, export, model, claim)
                if export.header.get("has_unreduced_proof") and not export.is_counting:
                    solve_claim = partial(check_unreduced_claim, solve_claim)
                is_relevant = claims is tree.closed_claims or not export.is_counting
                is_premise = is_relevant and not is_certified and reaches_result(claim.threshold)
                checks.append(Check(name, solve_claim, name if is_premise else None))
    sample_counts, outcomes = run_sample(checks, options)
    if not is_sum_undecided and is_each_premise_confirmed(outcomes):
        counts[SUPPORT_KEY] += confirmed_sum_count + sum(
            is_decided and check.kind in BOUND_KINDS for check, is_decided in outcomes
        )
    return counts + sample_counts


def check_unreduced_claim(solve_claim: Callable[[float], bool], time_limit: float) -> bool:
    """The claim may refer to the original model, whose check then has to confirm the result."""
    try:
        return solve_claim(time_limit)
    except AuditError:
        return False


def is_each_premise_confirmed(outcomes: list[tuple[Check, bool]]) -> bool:
    """A block's bound needs either its own check, or those of its leaves."""
    proofs = defaultdict[str | None, dict[str, bool]](dict)
    for check, is_decided in outcomes:
        kinds = proofs[check.premise]
        kinds[check.kind] = kinds.get(check.kind, True) and is_decided
    return all(any(kinds.values()) for kinds in proofs.values())


def run_sample(
    checks: list[Check], options: Options
) -> tuple[Counter[str], list[tuple[Check, bool]]]:
    """Returns the counts, and whether each sampled check with a premise was decided."""
    counts, generator, outcomes = Counter[str](), random.Random(options.seed), []
    for kind in dict.fromkeys(check.kind for check in checks):
        population = [check for check in checks if check.kind == kind]
        sample = generator.sample(population, min(len(population), options.sample_size))
        counts[f"{kind} not sampled"] += len(population) - len(sample)
        for check in sample:
            is_decided = check.solve_claim(options.time_limit_seconds)
            counts[f"{kind} {'confirmed' if is_decided else 'undecided'}"] += 1
            if check.premise is not None:
                outcomes.append((check, is_decided))
    return counts, outcomes


def check_original(export: Export, original: Model, time_limit_seconds: float) -> bool:
    """Checks the result on the user's model, which covers presolve as the tree cannot.

    The lattice comes from presolve, so it may strengthen the claim, but never weaken it.
    """
    status, limit = export.job["status"], export.get_value("objective_limit", math.inf)
    if status in UNBOUNDED_STATUSES:
        return check_unboundedness(original, status, time_limit_seconds)
    if export.is_counting:
        export = derive_lattice(export, original)
    claim = Claim("the job", None, export.get_limit_cutoff(), 0, math.nextafter(limit, math.inf))
    if status == "infeasible":
        claim = Claim("the job", None, math.inf)
    elif export.is_counting:
        point_count, is_partial = export.job["solution_count"] or 0, status != "counted"
        claim = replace(claim, point_count=point_count, is_partial=is_partial)
        return check_counted_region(export, original, claim, time_limit_seconds)
    elif status != "cutoff":
        claim = create_bound_claim(export, original)
    return check_empty_region(export, original, claim, time_limit_seconds)


def create_bound_claim(export: Export, original: Model) -> Claim:
    """Returns what the reported bound and status promise, within the documented tolerance."""
    bound = min(export.get_value("bound", -math.inf), export.get_value("objective", math.inf))
    promised = max(bound, conclusions.compute_status_bound(export))
    tolerance = get_optimality_tolerance(promised)
    if original.has_integral_objective() and abs(promised) < MAX_EXACT_INTEGER:
        tolerance = min(tolerance, 0.25)
    return Claim("the job", None, bound, 0, promised - tolerance)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("exports", nargs="+", type=Path, metavar="EXPORT")
    parser.add_argument(
        "--sample",
        type=int,
        default=Options.sample_size,
        help="re-solve up to this many claims of each kind (default 1000)",
    )
    parser.add_argument(
        "--time-limit",
        type=float,
        default=Options.time_limit_seconds,
        help="seconds for each re-solve (default 10)",
    )
    parser.add_argument("--seed", type=int, default=Options.seed, help="selects the sample")
    parser.add_argument(
        "--skip-original", action="store_true", help="do not re-solve the model before presolve"
    )
    parser.add_argument(
        "--strict", action="store_true", help="also fail if a claim is undecided or not sampled"
    )
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    options = Options(
        arguments.sample, arguments.time_limit, arguments.seed, arguments.skip_original
    )
    counts, exit_code = Counter[str](), 0
    for path in arguments.exports:
        try:
            for export in list_level_exports(read_sections(path), options.time_limit_seconds):
                try:
                    export_counts = check_export(export, options)
                    message = describe_unconfirmed_result(export, export_counts)
                except DisputedClaimError as error:
                    export_counts, message = Counter({"disputed claims undecided": 1}), str(error)
                counts += export_counts
                if message:
                    print(f"{path}: unconfirmed: {message}", file=sys.stderr)
                    exit_code = exit_code or UNCONFIRMED_EXIT_CODE
        except DisputedClaimError as error:
            print(f"{path}: unconfirmed: {error}", file=sys.stderr)
            counts["disputed claims undecided"] += 1
            exit_code = exit_code or UNCONFIRMED_EXIT_CODE
        except AuditError as error:
            print(f"{path}: refuted: {error}", file=sys.stderr)
            exit_code = 1
        except (OSError, KeyError, TypeError, ValueError) as error:
            print(f"{path}: not a readable audit export: {error!r}", file=sys.stderr)
            exit_code = 1
    for name, count in sorted(counts.items()):
        print(f"{name}: {count}")
    if arguments.strict and list_open_kinds(counts):
        print("--strict: some claims are neither confirmed nor refuted", file=sys.stderr)
        exit_code = 1
    return exit_code
