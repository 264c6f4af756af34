//! The debug mode: checks presolve and each cut, fixing, bound and closed leaf against a known feasible point.
//!
//! While the point's objective is not above the threshold, nothing may exclude it. A check that
//! fails panics with the name of the step, which ends the pool with `SearchEvent::Failed`.

use std::sync::{Arc, atomic::AtomicBool};

use shunter_engine::{CANDIDATE_TOLERANCE, accept_candidate};
use shunter_model::Problem;
use shunter_presolve::{Mode, Options, presolve};
use shunter_tree::{Decision, Exploration, SubtreeNode, get_optimality_tolerance};

use crate::{
    domain::{Conflict, Domain},
    restriction::Restriction,
    sum_columns::{SumCatalog, append_sum_values},
};

/// A feasible point, ideally an optimal one, in the columns of the presolved problem.
#[derive(Clone, Debug, PartialEq)]
pub struct Witness {
    values: Arc<[f64]>,
    objective: f64,
    /// Defines the sums of branches.
    presolved: Problem,
}

impl Witness {
    /// Returns `None` unless `values` is feasible in `presolved`, the problem of a `Prepared`.
    pub fn new(presolved: &Problem, mut values: Vec<f64>) -> Option<Self> {
        let objective = accept_candidate(presolved, &mut values)?;
        Some(Self { values: values.into(), objective, presolved: presolved.clone() })
    }

    /// Panics if presolve wrongly excludes `values`, a feasible point of `original`. Dual reductions
    /// may replace it by another point, so it only has to survive the modes without them.
    pub fn check_presolve(original: &Problem, values: &[f64]) {
        for mode in [Mode::ColumnPreserving, Mode::CountPreserving, Mode::Full] {
            let presolved = presolve(original, &Options::new(mode), &AtomicBool::new(false))
                .unwrap_or_else(|conflict| {
                    panic!("{mode:?} presolve excludes the witness: {conflict:?}")
                });
            if matches!(mode, Mode::ColumnPreserving | Mode::CountPreserving) {
                let mut reduced = presolved.postsolve.reduce_solution(values);
                if accept_candidate(&presolved.problem, &mut reduced).is_none() {
                    let violations =
                        shunter_acceptance::find_violations(&presolved.problem, &reduced);
                    panic!("{mode:?} presolve excludes the witness: {}", violations[0]);
                }
                let restored = presolved.postsolve.restore_solution(&reduced);
                let is_changed = |&column: &usize| {
                    original.is_integer[column] && restored[column] != values[column].round()
                };
                if let Some(column) = (0..values.len()).find(is_changed) {
                    panic!("{mode:?} presolve excludes the witness: it fixes column {column}");
                }
            }
        }
    }

    pub fn get_values(&self) -> Arc<[f64]> {
        self.values.clone()
    }

    /// Returns the point if it still has to be in the tree under `threshold`.
    pub(crate) fn filter_by_threshold(&self, threshold: f64) -> Option<&Self> {
        (self.objective <= threshold).then_some(self)
    }

    pub(crate) fn restrict_columns(&self, columns: &Restriction) -> Self {
        Self { values: columns.restrict_values(&self.values).into(), ..self.clone() }
    }

    /// Returns the point with the values of the sum columns of `problem`, whose last rows define them.
    pub(crate) fn append_sums(&self, problem: &Problem) -> Self {
        Self { values: append_sum_values(problem, self.values.to_vec()).into(), ..self.clone() }
    }

    /// Returns whether the point has the fixed value in each column that `columns` removes.
    pub(crate) fn has_fixed_values(&self, columns: &Restriction) -> bool {
        let expanded = columns.expand_values(&columns.restrict_values(&self.values));
        expanded
            .iter()
            .zip(&*self.values)
            .all(|(fixed, value)| (fixed - value).abs() <= CANDIDATE_TOLERANCE)
    }

    pub(crate) fn is_inside(&self, domain: &Domain) -> bool {
        let (lower, upper) = domain.get_integer_bounds();
        (self.values.iter().enumerate()).all(|(column, &value)| {
            (lower[column] - value).max(value - upper[column]) <= CANDIDATE_TOLERANCE
        })
    }

    pub(crate) fn check_bound(&self, bound: f64, step: &str) {
        let objective = self.objective;
        assert!(
            bound <= objective + 10.0 * get_optimality_tolerance(objective),
            "{step} has bound {bound}, above the witness objective {objective}"
        );
    }

    pub(crate) fn check_domain(&self, domain: &Domain, step: &str) {
        assert!(self.is_inside(domain), "a fixing in {step} excludes the witness");
    }

    pub(crate) fn check_conflict(&self, conflict: &Conflict) {
        let mut literals = conflict.literals.iter();
        assert!(
            literals
                .any(|literal| literal.get_violation(self.values[literal.column as usize]) > 0.0),
            "{conflict:?} excludes the witness"
        );
    }

    pub(crate) fn check_rows(&self, problem: &Problem, step: &str) {
        for row in 0..problem.row_count() {
            let terms =
                problem.get_row(row).iter().map(|(column, value)| value * self.values[column]);
            let (activity, magnitude) =
                (terms.clone().sum::<f64>(), terms.map(f64::abs).sum::<f64>());
            let violation =
                (problem.row_lower[row] - activity).max(activity - problem.row_upper[row]);
            assert!(
                violation <= 10.0 * CANDIDATE_TOLERANCE + 1e-12 * magnitude,
                "row {row} of {step} cuts off the witness by {violation}: {:?} in [{}, {}]",
                problem.get_row(row),
                problem.row_lower[row],
                problem.row_upper[row]
            );
        }
    }

    pub(crate) fn is_on_path(&self, path: &[Decision]) -> bool {
        path.iter().all(|&decision| self.satisfies_decision(decision))
    }

    /// Checks the result of a task whose region contains the point. Returns the index of the open
    /// leaf that contains it.
    pub(crate) fn check_exploration(&self, exploration: &Exploration) -> usize {
        let (mut open_count, mut leaf_index) = (0, 0);
        exploration.subtree.walk_nodes(true, |node, is_in_parent, decision| {
            let is_inside =
                is_in_parent && decision.is_none_or(|decision| self.satisfies_decision(decision));
            match node {
                SubtreeNode::Closed { .. } => {
                    assert!(!is_inside, "a closed leaf holds the witness")
                }
                SubtreeNode::Open { bound } => {
                    if is_inside {
                        self.check_bound(bound, "an open leaf");
                        leaf_index = open_count;
                    }
                    open_count += 1;
                }
                SubtreeNode::Branch(_) => {}
            }
            is_inside
        });
        leaf_index
    }

    fn satisfies_decision(&self, decision: Decision) -> bool {
        let members = match decision.branch.is_on_sum() {
            true => SumCatalog::new(&self.presolved).list_members(decision.branch.column),
            false => vec![decision.branch.column],
        };
        let value = members.into_iter().map(|column| self.values[column as usize]).sum();
        let (mut lower, mut upper) = (value, value);
        decision.tighten_bounds(&mut lower, &mut upper);
        lower <= upper
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;
    use shunter_tree::{Branch, Subtree};

    use super::*;

    fn check_subtree(down: SubtreeNode, up: SubtreeNode) -> usize {
        let mut builder = ProblemBuilder::default();
        builder.add_column(5.0, 0.0, 1.0, true);
        let witness = Witness::new(&builder.build(), vec![1.0]).unwrap();
        let branch = SubtreeNode::Branch(Branch { column: 0, value: 0 });
        witness.check_exploration(&Subtree::try_from(vec![branch, down, up]).unwrap().into())
    }

    #[test]
    fn other_leaves_may_have_any_bound() {
        assert_eq!(
            check_subtree(SubtreeNode::Open { bound: 9.0 }, SubtreeNode::Open { bound: 5.0 }),
            1
        );
    }

    #[test]
    #[should_panic(expected = "a closed leaf holds the witness")]
    fn closing_the_leaf_of_the_witness_is_caught() {
        check_subtree(SubtreeNode::Open { bound: 0.0 }, SubtreeNode::Closed { solution_count: 0 });
    }
}
