//! The state of a [`FirstOrderRoot`] in a form that other processes can use or continue from.

use serde::{Deserialize, Serialize};
use shunter_first_order::FirstOrderSolver;
use shunter_model::Problem;
use shunter_presolve::Presolved;
use shunter_relax::CertifiedBound;

use super::{FirstOrderRoot, append_cuts};
use crate::{Cut, CutKind};

/// The cuts are exact. The iterate only guides, so it has single precision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RootSnapshot {
    cuts: Vec<PackedCut>,
    values: Vec<f32>,
    row_duals: Vec<f32>,
    primal_weight: f64,
    bound: f64,
    objective_limit: f64,
    history: Vec<f64>,
    iteration_limit: u64,
}

/// A cut whose numbers are small, for a format with variable-length integers.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct PackedCut {
    index_differences: Vec<u32>,
    values: PackedValues,
    upper: f64,
    kind: CutKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum PackedValues {
    Integers(Vec<i32>),
    Reals(Vec<f64>),
}

impl PackedCut {
    fn pack_cut(cut: &Cut) -> Self {
        let previous_indices = std::iter::once(&0).chain(&cut.indices);
        let index_differences =
            cut.indices.iter().zip(previous_indices).map(|(index, previous)| index - previous);
        let values = if cut.values.iter().all(|&value| f64::from(value as i32) == value) {
            PackedValues::Integers(cut.values.iter().map(|&value| value as i32).collect())
        } else {
            PackedValues::Reals(cut.values.clone())
        };
        let index_differences = index_differences.collect();
        Self { index_differences, values, upper: cut.upper, kind: cut.kind }
    }

    fn unpack_cut(&self) -> Cut {
        let indices = self.index_differences.iter().scan(0, |index, difference| {
            *index += difference;
            Some(*index)
        });
        let values = match &self.values {
            PackedValues::Integers(values) => widen_values(values),
            PackedValues::Reals(values) => values.clone(),
        };
        Cut { indices: indices.collect(), values, upper: self.upper, kind: self.kind }
    }
}

fn widen_values<Value: Copy + Into<f64>>(values: &[Value]) -> Vec<f64> {
    values.iter().map(|&value| value.into()).collect()
}

fn narrow_values(values: &[f64]) -> Vec<f32> {
    values.iter().map(|&value| value as f32).collect()
}

impl RootSnapshot {
    pub fn get_bound(&self) -> CertifiedBound {
        if self.bound == f64::INFINITY {
            CertifiedBound::from_value_and_error(1.0, 0.0).into_infeasibility_bound()
        } else {
            CertifiedBound::from_value_and_error(self.bound, 0.0)
        }
    }

    pub fn get_round_count(&self) -> usize {
        self.history.len()
    }

    /// Returns `model` with the cuts as its last rows, the column values and the row duals. `model` is
    /// the presolved problem that the snapshot was taken of.
    pub fn build_relaxation(&self, model: &Problem) -> (Problem, Vec<f64>, Vec<f64>) {
        let relaxation = append_cuts(model, &self.unpack_cuts());
        (relaxation, widen_values(&self.values), widen_values(&self.row_duals))
    }

    fn unpack_cuts(&self) -> Vec<Cut> {
        self.cuts.iter().map(PackedCut::unpack_cut).collect()
    }
}

impl FirstOrderRoot {
    pub fn export_snapshot(&self) -> RootSnapshot {
        RootSnapshot {
            cuts: self.cuts.iter().map(PackedCut::pack_cut).collect(),
            values: narrow_values(self.solver.get_primal_values()),
            row_duals: narrow_values(self.solver.get_row_duals()),
            primal_weight: self.solver.get_primal_weight(),
            bound: self.bound.get_value(),
            objective_limit: self.objective_limit,
            history: self.history.clone(),
            iteration_limit: self.iteration_limit,
        }
    }

    /// Continues from a snapshot of the same `presolved` problem.
    pub fn resume(presolved: &Presolved, snapshot: RootSnapshot) -> Self {
        let (relaxation, values, row_duals) = snapshot.build_relaxation(&presolved.problem);
        let mut solver = FirstOrderSolver::new(&relaxation);
        solver.set_iterate(&values, &row_duals);
        solver.set_primal_weight(snapshot.primal_weight);
        let mut root = Self {
            cuts: snapshot.unpack_cuts(),
            bound: snapshot.get_bound(),
            objective_limit: snapshot.objective_limit,
            history: snapshot.history,
            iteration_limit: snapshot.iteration_limit,
            ..Self::from_solver(presolved, solver)
        };
        root.separator.assume_objective_limit(&root.model, root.objective_limit);
        root
    }
}
