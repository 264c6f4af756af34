//! The debug mode: no clause and no root bound may exclude a known feasible point within the cost limit.

use super::Solver;
use crate::{
    literal::{Literal, View},
    portfolio::Assignment,
};

#[derive(Clone)]
pub(crate) struct Witness {
    cost: i64,
    /// Those of the sum variables included.
    values: Vec<i32>,
}

impl Witness {
    pub fn append_sum(&mut self, first: View, second: View) {
        self.values.push(first.evaluate(&self.values) + second.evaluate(&self.values));
    }
}

impl Solver {
    /// The solver has no sum variables yet.
    pub fn set_witness(&mut self, Assignment { cost, values }: &Assignment) {
        self.witness = Some(Witness { cost: *cost, values: values.to_vec() });
        self.check_root_against_witness();
    }

    fn get_witness_values(&self) -> Option<&[i32]> {
        let witness = self.witness.as_ref().filter(|witness| witness.cost <= self.cost_limit)?;
        Some(&witness.values)
    }

    pub(super) fn check_clause_against_witness(&self, literals: &[Literal]) {
        if let Some(values) = self.get_witness_values() {
            let is_satisfied = literals.iter().any(|literal| literal.is_satisfied_by(values));
            assert!(is_satisfied, "the learned clause {literals:?} excludes the witness");
        }
    }

    pub(super) fn check_root_against_witness(&self) {
        if self.get_witness_values().is_none() {
            return;
        } else if self.is_infeasible {
            self.check_clause_against_witness(&[]);
        }
        for view in (0..2 * self.count_variables() as u32).map(View) {
            self.check_clause_against_witness(&[Literal::at_least(
                view,
                self.get_root_lower(view),
            )]);
        }
    }
}
