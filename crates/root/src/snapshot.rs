//! The state of a [`FirstOrderRoot`] in a form that other processes can use or continue from.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_cuts::Cut;
use shunter_first_order::FirstOrderSolver;
use shunter_model::Problem;
use shunter_presolve::Presolved;
use shunter_relax::CertifiedBound;
use shunter_task::RootRelaxation;

use crate::{
    FirstOrderRoot,
    cut_loop::append_cuts,
    packing::{PackedCut, PackedVector},
    schedule::RoundSchedule,
};

/// The first byte of an encoded snapshot. It changes with the layout.
const FORMAT_VERSION: u8 = 1;

/// The cuts are exact. The iterate only guides, so it has single precision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RootSnapshot {
    cuts: Vec<PackedCut>,
    values: PackedVector,
    row_duals: PackedVector,
    primal_weight: f64,
    bound: f64,
    objective_limit: f64,
    schedule: RoundSchedule,
}

impl RootSnapshot {
    pub fn to_bytes(&self) -> Bytes {
        postcard::to_extend(self, vec![FORMAT_VERSION]).expect("postcard supports the type").into()
    }

    /// Returns `None` for another format version.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
    }

    fn get_bound(&self) -> CertifiedBound {
        if self.bound == f64::INFINITY {
            CertifiedBound::from_value_and_error(1.0, 0.0).into_infeasibility_bound()
        } else {
            CertifiedBound::from_value_and_error(self.bound, 0.0)
        }
    }

    /// `model` is the presolved problem that the snapshot was taken of.
    pub fn build_relaxation(&self, model: &Problem) -> RootRelaxation {
        RootRelaxation {
            problem: append_cuts(model, &self.unpack_cuts()),
            values: self.values.unpack_vector(),
            duals: self.row_duals.unpack_vector(),
            round_count: self.schedule.get_round_count(),
        }
    }

    fn unpack_cuts(&self) -> Vec<Cut> {
        self.cuts.iter().map(PackedCut::unpack_cut).collect()
    }
}

impl FirstOrderRoot {
    pub fn export_snapshot(&self) -> RootSnapshot {
        RootSnapshot {
            cuts: self.cuts.iter().map(PackedCut::pack_cut).collect(),
            values: PackedVector::pack_vector(self.solver.get_primal_values()),
            row_duals: PackedVector::pack_vector(self.solver.get_row_duals()),
            primal_weight: self.solver.get_primal_weight(),
            bound: self.bound.get_value(),
            objective_limit: self.objective_limit,
            schedule: self.schedule.clone(),
        }
    }

    /// Continues from a snapshot of the same `presolved` problem.
    pub fn from_snapshot(presolved: &Presolved, snapshot: RootSnapshot) -> Self {
        let relaxation = snapshot.build_relaxation(&presolved.problem);
        let mut solver = FirstOrderSolver::new(&relaxation.problem);
        solver.set_iterate(&relaxation.values, &relaxation.duals);
        solver.set_primal_weight(snapshot.primal_weight);
        let mut root = Self {
            cuts: snapshot.unpack_cuts(),
            bound: snapshot.get_bound(),
            objective_limit: snapshot.objective_limit,
            schedule: snapshot.schedule,
            ..Self::from_solver(presolved, solver)
        };
        root.separator.assume_objective_limit(&root.model, root.objective_limit);
        root.separator.round_count = root.schedule.get_round_count();
        root
    }
}
