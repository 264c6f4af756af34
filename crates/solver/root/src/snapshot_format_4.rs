//! The frozen reader of the positional root state, which versions 0.3.0 and 0.4.0 have stored. Never change
//! the types of this module.

use serde::Deserialize;
use shunter_cuts::PackedCut;

use crate::{
    packing::{PackedIterate, PackedVector},
    schedule::RoundSchedule,
    snapshot::RootSnapshot,
};

const FORMAT_VERSION: u8 = 4;
const METHOD_COUNT: usize = 17;

#[derive(Deserialize)]
struct Snapshot {
    cuts: Vec<PackedCut>,
    values: PackedVector,
    duals: PackedVector,
    primal_weight: f64,
    step_adaptations: Vec<i8>,
    bound: f64,
    objective_limit: f64,
    bounds: Vec<f64>,
    _iteration_limit: u64,
    _effort: u32,
    _extension_count: u32,
    primal_objectives: Vec<f64>,
    remaining_iteration_count: u64,
    _method_scores: [[f64; METHOD_COUNT]; 3],
}

/// Returns `None` unless `payload` has this format. The scores of the methods are measured again.
pub fn decode_snapshot(payload: &[u8]) -> Option<RootSnapshot> {
    let old: Snapshot = postcard::from_bytes(payload.strip_prefix(&[FORMAT_VERSION])?).ok()?;
    let mut schedule = RoundSchedule::new();
    for (bound, primal_objective) in old.bounds.into_iter().zip(old.primal_objectives) {
        schedule.finish_round(bound, primal_objective);
    }
    schedule.remaining_iteration_count = old.remaining_iteration_count;
    Some(RootSnapshot {
        cuts: old.cuts,
        iterate: PackedIterate {
            values: old.values,
            duals: old.duals,
            primal_weight: old.primal_weight,
            step_adaptations: old.step_adaptations,
        },
        bound: old.bound,
        objective_limit: old.objective_limit,
        schedule,
        scores: Default::default(),
        successor_job_seconds: 0.0,
        fixings: Default::default(),
    })
}
