//! The state of a [`FirstOrderRoot`] in a form that other processes can use or continue from.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shunter_cuts::{Cut, PackedCut};
use shunter_model::Problem;
use shunter_task::{Fixings, RootRelaxation};

use crate::{
    cut_loop::FirstOrderRoot,
    cut_lp::CutLp,
    cut_rows::append_cuts,
    method_scores::MethodScores,
    packing::{Iterate, PackedIterate, decode_payload, positional},
    schedule::RoundSchedule,
    snapshot_format_4,
};

/// It is stored, so a new field needs `#[serde(default)]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RootSnapshot {
    #[serde(with = "positional")]
    pub cuts: Vec<PackedCut>,
    pub iterate: PackedIterate,
    pub bound: f64,
    pub objective_limit: f64,
    pub schedule: RoundSchedule,
    pub scores: MethodScores,
    /// The age of the job at which the next state is due.
    pub successor_job_seconds: f64,
    #[serde(default)]
    pub fixings: Arc<Fixings>,
}

impl RootSnapshot {
    /// Reads the state of any release since 0.3.0.
    pub fn decode_state(payload: &[u8]) -> Option<Self> {
        decode_payload(payload).or_else(|| snapshot_format_4::decode_snapshot(payload))
    }

    /// `model` is the presolved problem that the snapshot was taken of.
    pub fn build_relaxation(&self, model: &Problem) -> RootRelaxation {
        RootRelaxation {
            problem: append_cuts(model, &self.unpack_cuts()),
            values: self.iterate.values.unpack_vector(),
            duals: self.iterate.duals.unpack_vector(),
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
    /// Returns a function that finishes the snapshot of the current state, on any thread.
    pub fn start_snapshot(&self) -> impl FnOnce() -> RootSnapshot + use<> {
        let (cuts, iterate) = (self.lp.cuts.clone(), Iterate::from_solver(&self.lp.solver));
        let (bound, objective_limit) = (self.bound.get_value(), self.objective_limit);
        let (schedule, scores) = (self.schedule.clone(), self.scores.clone());
        let fixings = self.fixings.clone();
        move || RootSnapshot {
            cuts: cuts.iter().map(|cut| PackedCut::pack_cut(cut)).collect(),
            iterate: iterate.pack_part(0..iterate.values.len(), 0..iterate.duals.len()),
            bound,
            objective_limit,
            schedule,
            scores,
            successor_job_seconds: 0.0,
            fixings,
        }
    }

    /// Continues from a snapshot of the same `model`.
    pub fn from_snapshot(model: &Problem, snapshot: RootSnapshot) -> Self {
        let mut lp = CutLp::new(model, snapshot.unpack_cuts());
        snapshot.iterate.load_into(&mut lp.solver);
        Self {
            bound: snapshot.bound.into(),
            objective_limit: snapshot.objective_limit,
            schedule: snapshot.schedule,
            scores: snapshot.scores,
            fixings: snapshot.fixings,
            ..Self::from_lp(lp)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn snapshot_of_version_0_4_0_is_readable() {
        let archive = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../../tests/regressions/tests/promises/data/released_0_4_0.tar.xz"
        );
        let name =
            "coordinator-1/blob-dd425808a8359a5364100d274facc5fc7a4f837f754d694c98b7fd1c98b3f624";
        let payload = Command::new("tar").args(["-xOf", archive, name]).output().unwrap().stdout;
        let snapshot = RootSnapshot::decode_state(&payload).unwrap();
        assert_eq!(snapshot.bound, 218387.81378727392);
        assert!(!snapshot.cuts.is_empty() && snapshot.schedule.get_round_count() > 0);
        // Only the effort and the 17 * 3 scores differ, and the old state ends with the time of its successor.
        let encoded = snapshot_format_4::encode_snapshot(snapshot);
        let common_count = payload.iter().zip(&encoded).take_while(|(old, new)| old == new).count();
        assert!(common_count + 1000 > payload.len() && encoded.len() + 8 == payload.len());
    }

    #[test]
    fn snapshot_of_commit_d1d5aa71_is_readable() {
        let archive =
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../cli/tests/data/rail-format-4.tar.xz");
        let name = "state/blob-2fdd48ef69eb9c2a3bee5d4e15d9c26d94fc753d784e40da460c3007e8b41203";
        let payload = Command::new("tar").args(["-xOf", archive, name]).output().unwrap().stdout;
        let snapshot = RootSnapshot::decode_state(&payload).unwrap();
        assert!(!snapshot.cuts.is_empty() && (200_000.0..216_144.0).contains(&snapshot.bound));
        assert!(snapshot.schedule.get_round_count() > 0 && snapshot.iterate.primal_weight > 0.0);
    }
}
