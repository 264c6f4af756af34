//! What the audit export claims for a tree that was searched under a cutoff at a lattice point.
//!
//! The search prunes from the next lattice point on. But it also closes a leaf whose points miss the cutoff only
//! by their distance from the lattice, so such a leaf is not empty below the cutoff of its refinement.

use shunter_ledger::JobRecord;
use shunter_model::Problem;

use super::upgraded_jobs::has_long_objective_number;

/// Returns the objective limit if a point of `problem` can exceed it although its lattice point does not.
pub(super) fn find_missable_limit(record: &JobRecord, problem: &Problem) -> Option<f64> {
    let rule = record.get_cutoff_rule();
    let limit = rule.lattice.and(rule.objective_limit)?;
    let point = rule.round_bound(limit);
    let is_on_lattice = (point - limit).abs() <= 4.0 * f64::EPSILON * limit.abs();
    let is_missable = !is_on_lattice || has_long_objective_number(problem, limit);
    (is_missable && rule.get_cutoff(None).value > point).then_some(limit)
}
