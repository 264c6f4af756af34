//! The job's single presolve, and its encoding as a blob.

use std::sync::{Arc, OnceLock, atomic::AtomicBool};

use shunter_model::{Array, DecodeError, Problem};
use shunter_presolve::{
    CostRelaxation, Infeasible, Mode, Options, PresolveOutcome as Outcome, Presolved,
    presolve_with_blocks,
};
use shunter_reformulate::Penalties;
use shunter_tree::ObjectiveLattice;

use crate::sources::relax_cost_totals;

#[derive(Clone, Copy, Debug, Default)]
pub struct PrepareOptions {
    /// Restricts presolve to the reductions that keep every feasible point.
    pub is_counting: bool,
}

/// The problem that the tree of a job refers to, and the way back to the original columns.
#[derive(Clone, Debug, PartialEq)]
pub struct Prepared {
    outcome: Outcome,
    /// Empty for a problem that is not the model of a job.
    pub(crate) penalties: Penalties,
    cost_relaxation: OnceLock<Option<CostRelaxation>>,
}

/// Presolves `original`. Once `stop` is set it returns a valid, less reduced result. An infeasible
/// problem is no error: a pool closes its root at once.
pub fn prepare(original: &Problem, options: &PrepareOptions, stop: &AtomicBool) -> Prepared {
    prepare_with_blocks(original, &[], options, stop)
}

/// As [`prepare`], with the modeller's decomposition unless `row_blocks` is empty.
pub fn prepare_with_blocks(
    original: &Problem,
    row_blocks: &[Option<u32>],
    options: &PrepareOptions,
    stop: &AtomicBool,
) -> Prepared {
    let mode = if options.is_counting { Mode::CountPreserving } else { Mode::Full };
    let options = Options { add_cardinality_column: !options.is_counting, ..Options::new(mode) };
    Prepared::from_outcome(match presolve_with_blocks(original, row_blocks, &options, stop) {
        Ok(mut presolved) => {
            if mode != Mode::CountPreserving {
                crate::sum_columns::append_common_sums(&mut presolved);
                crate::sum_columns::append_unbounded_sums(&mut presolved);
            }
            Outcome::Reduced(Arc::new(declare_slacks_integer(presolved)))
        }
        Err(Infeasible { rows }) => Outcome::Infeasible { original: original.clone().into(), rows },
    })
}

/// Lets the search branch on implied integers that measure the excess of one row, such as leased
/// vehicles. That is a branch on the row's sum, which no other column offers.
pub(crate) fn declare_slacks_integer(mut presolved: Presolved) -> Presolved {
    let Presolved { problem, is_implied_integer, .. } = &mut presolved;
    let is_integer = |column: usize| {
        problem.is_integer[column]
            || (is_implied_integer[column] && problem.get_column(column).len() == 1)
    };
    problem.is_integer = (0..problem.column_count()).map(is_integer).collect();
    presolved
}

impl From<Presolved> for Prepared {
    fn from(presolved: Presolved) -> Self {
        Self::from_outcome(Outcome::Reduced(Arc::new(presolved)))
    }
}

impl Prepared {
    fn from_outcome(outcome: Outcome) -> Self {
        Self { outcome, penalties: Penalties::default(), cost_relaxation: OnceLock::new() }
    }

    /// Adds the penalty columns of `model_blob`, the blob of the original problem.
    pub fn with_penalties(self, model_blob: Array<u8>) -> Result<Self, DecodeError> {
        Ok(Self { penalties: Penalties::decode_blob(model_blob)?, ..self })
    }

    /// Returns the presolved problem, or the original one if presolve proved it infeasible.
    pub fn get_problem(&self) -> &Problem {
        match &self.outcome {
            Outcome::Reduced(presolved) => &presolved.problem,
            Outcome::Infeasible { original, .. } => original,
        }
    }

    /// Returns the relaxation that the task sources use, if a large problem has retained cost totals.
    pub(crate) fn get_cost_relaxation(&self) -> Option<&CostRelaxation> {
        self.cost_relaxation.get_or_init(|| relax_cost_totals(self.get_presolved()?)).as_ref()
    }

    /// Returns the continuous columns that some optimal solution has integral values in.
    pub fn list_implied_integers(&self) -> Vec<usize> {
        let flags = self.get_presolved().map_or(&[][..], |presolved| &presolved.is_implied_integer);
        (0..flags.len()).filter(|&column| flags[column]).collect()
    }

    pub fn get_lattice(&self) -> Option<ObjectiveLattice> {
        self.get_presolved()?.lattice
    }

    /// Returns original rows that contradict each other, if presolve proved infeasibility.
    pub fn get_conflicting_rows(&self) -> Option<&[usize]> {
        match &self.outcome {
            Outcome::Reduced(_) => None,
            Outcome::Infeasible { rows, .. } => Some(rows),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        self.outcome.encode()
    }

    /// The arrays of the problem share the memory of `bytes`, which may be a mapped file.
    pub fn decode(bytes: Array<u8>) -> Result<Self, DecodeError> {
        Outcome::decode(bytes).map(Self::from_outcome)
    }

    /// Returns `None` for an infeasible problem.
    pub(crate) fn get_presolved(&self) -> Option<&Arc<Presolved>> {
        match &self.outcome {
            Outcome::Reduced(presolved) => Some(presolved),
            Outcome::Infeasible { .. } => None,
        }
    }

    /// Rounds the integer columns of a presolved point, and maps it to the original columns.
    pub(crate) fn restore_solution(&self, mut values: Vec<f64>) -> Vec<f64> {
        let Some(Presolved { problem, postsolve, .. }) = self.get_presolved().map(Arc::as_ref)
        else {
            return values;
        };
        for (value, _) in values.iter_mut().zip(&*problem.is_integer).filter(|(_, flag)| **flag) {
            *value = value.round();
        }
        postsolve.restore_solution(&values)
    }

    /// Projects a point on the presolved columns. Presolve may have excluded the result.
    pub fn reduce_solution(&self, original_values: &[f64]) -> Vec<f64> {
        match self.get_presolved() {
            Some(presolved) => crate::sum_columns::append_sum_values(
                &presolved.problem,
                presolved.postsolve.reduce_solution(original_values),
            ),
            None => original_values.to_vec(),
        }
    }
}
