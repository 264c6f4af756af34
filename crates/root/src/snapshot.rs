//! The state of a [`FirstOrderRoot`] in a form that other processes can use or continue from.

use serde::{Deserialize, Serialize};
use shunter_cuts::Cut;
use shunter_first_order::FirstOrderSolver;
use shunter_model::Problem;
use shunter_relax::CertifiedBound;
use shunter_task::RootRelaxation;

use crate::{
    cut_loop::FirstOrderRoot,
    cut_rows::append_cuts,
    method_scores::MethodScores,
    packing::{PackedCut, PackedVector},
    schedule::RoundSchedule,
};

/// The cuts are exact. The iterate only guides, so it has single precision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RootSnapshot {
    cuts: Vec<PackedCut>,
    values: PackedVector,
    row_duals: PackedVector,
    primal_weight: f64,
    step_adaptations: Vec<i8>,
    bound: f64,
    objective_limit: f64,
    schedule: RoundSchedule,
    scores: MethodScores,
}

impl RootSnapshot {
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
            bound: self.bound,
            objective_limit: self.objective_limit,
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
            step_adaptations: self.solver.export_step_adaptations(),
            bound: self.bound.get_value(),
            objective_limit: self.objective_limit,
            schedule: self.schedule.clone(),
            scores: self.scores.clone(),
        }
    }

    /// Continues from a snapshot of the same `model`.
    pub fn from_snapshot(model: &Problem, snapshot: RootSnapshot) -> Self {
        let relaxation = snapshot.build_relaxation(model);
        let mut solver = FirstOrderSolver::new(&relaxation.problem);
        solver.set_iterate(&relaxation.values, &relaxation.duals);
        solver.set_primal_weight(snapshot.primal_weight);
        solver.set_step_adaptations(&snapshot.step_adaptations);
        Self {
            cuts: snapshot.unpack_cuts(),
            bound: snapshot.get_bound(),
            objective_limit: snapshot.objective_limit,
            schedule: snapshot.schedule,
            scores: snapshot.scores,
            ..Self::from_solver(model, solver)
        }
    }
}
