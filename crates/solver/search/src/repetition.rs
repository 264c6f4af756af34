//! Solves the region of a closed leaf again as a model of its own, without the cuts and fixings of its job.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use shunter_model::Problem;
use shunter_tree::Decision;

use crate::{
    Prepared, Settings, SolveOptions, SolveStatus, append_named_sums,
    completion::complete_solution, solve::solve_until,
};

/// Only a point that is this far below the cutoff refutes a leaf, relative to the cutoff.
const REFUTATION_MARGIN: f64 = 1e-5;

#[derive(Clone, Debug, PartialEq)]
pub enum RegionResult {
    Undecided,
    /// The number of feasible points when counting. Otherwise 0: none is below the cutoff.
    Closed(u128),
    /// The time limit ended a count that had found this many points.
    PartialCount(u128),
    /// An accepted solution of the original problem, below the cutoff.
    Solution {
        objective: f64,
        values: Vec<f64>,
    },
}

impl Prepared {
    /// Searches the region of `path` on one thread for a point below `cutoff`, or counts its points if there is no `cutoff`.
    pub fn repeat_region(
        &self,
        original: &Problem,
        (path, cutoff): (&[Decision], Option<f64>),
        time_limit: Duration,
        stop: &AtomicBool,
    ) -> RegionResult {
        let Some(region) = self.build_region(path) else { return RegionResult::Closed(0) };
        let objective_limit = (cutoff.filter(|cutoff| cutoff.is_finite()))
            .map(|cutoff| cutoff - REFUTATION_MARGIN * (1.0 + cutoff.abs()));
        let options = SolveOptions {
            // Any solution ends the search.
            gap: if cutoff.is_some() { 1.0 } else { 0.0 },
            objective_limit,
            is_counting: cutoff.is_none(),
            time_limit: Some(time_limit),
            settings: Settings {
                logs_progress: false,
                diagnoses_root: false,
                ..Settings::default()
            },
            ..SolveOptions::default()
        };
        let result = solve_until(&region, &options, stop);
        match (result.status, result.values.filter(|_| cutoff.is_some())) {
            (SolveStatus::Counted, _) => RegionResult::Closed(result.solution_count),
            (SolveStatus::Infeasible, _) => RegionResult::Closed(0),
            (SolveStatus::TimeLimit, _) if cutoff.is_none() => {
                RegionResult::PartialCount(result.solution_count)
            }
            (_, Some(values)) => {
                let values =
                    self.restore_solution(values[..self.get_problem().column_count()].to_vec());
                complete_solution(original, values, &|| stop.load(Relaxed))
                    .filter(|&(objective, _)| {
                        objective_limit.is_none_or(|limit| objective <= limit)
                    })
                    .map_or(RegionResult::Undecided, |(objective, values)| RegionResult::Solution {
                        objective,
                        values,
                    })
            }
            _ => RegionResult::Undecided,
        }
    }

    /// Returns `None` if `path` leaves a column without a value.
    fn build_region(&self, path: &[Decision]) -> Option<Problem> {
        let branches = path.iter().map(|decision| decision.branch);
        let sum_ids = branches.filter(|branch| branch.is_on_sum()).map(|branch| branch.column);
        let sum_ids = Vec::from_iter(BTreeSet::from_iter(sum_ids));
        let problem = append_named_sums(self.get_problem(), &sum_ids);
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for decision in path {
            let column = (sum_ids.binary_search(&decision.branch.column))
                .map_or(decision.branch.column as usize, |index| {
                    self.get_problem().column_count() + index
                });
            decision.tighten_bounds(&mut lower[column], &mut upper[column]);
            (lower[column] <= upper[column]).then_some(())?;
        }
        let mut region = problem;
        (region.column_lower, region.column_upper) = (lower.into(), upper.into());
        Some(region)
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;
    use shunter_tree::{Branch, Side};

    use super::*;
    use crate::{PrepareOptions, prepare};

    #[test]
    fn region_admits_no_point_of_a_widened_row() {
        let mut builder = ProblemBuilder::default();
        (0..9).for_each(|column| _ = builder.add_column(0.0, (column == 8).into(), 1.0, true));
        builder.add_row(2.0, f64::INFINITY, (0..9).map(|column| (column, 1.0 / 3.0)));
        let (problem, stop) = (builder.build(), AtomicBool::new(false));
        let prepared = prepare(&problem, &PrepareOptions { is_counting: true }, &stop);
        // Six times 0.3333333333333333 is below 2, so a point has at least six of the eight free columns.
        let result = prepared.repeat_region(&problem, (&[], None), Duration::MAX, &stop);
        assert_eq!(result, RegionResult::Closed(28 + 8 + 1));
    }

    #[test]
    fn region_has_the_count_and_the_optimum_of_its_points() {
        let mut builder = ProblemBuilder::default();
        (1..=5).for_each(|cost| _ = builder.add_column(cost.into(), 0.0, 1.0, true));
        builder.add_row(2.0, 3.0, (0..5).map(|column| (column, 1.0)));
        let (problem, stop) = (builder.build(), AtomicBool::new(false));
        let prepared = prepare(&problem, &PrepareOptions { is_counting: true }, &stop);
        let [down, up] =
            Side::BOTH.map(|side| Decision { branch: Branch { column: 0, value: 0 }, side });
        let repeat = |path: &[Decision], cutoff| {
            prepared.repeat_region(&problem, (path, cutoff), Duration::MAX, &stop)
        };
        assert_eq!(repeat(&[], None), RegionResult::Closed(20));
        assert_eq!(repeat(&[down], None), RegionResult::Closed(10));
        assert_eq!(repeat(&[down, up], None), RegionResult::Closed(0));
        assert_eq!(repeat(&[down], Some(5.0)), RegionResult::Closed(0));
        let values = vec![0.0, 1.0, 1.0, 0.0, 0.0];
        assert_eq!(repeat(&[down], Some(6.0)), RegionResult::Solution { objective: 5.0, values });
    }
}
