//! The positional root state of versions 0.3.0 and 0.4.0. It is written only during a rolling upgrade. Never
//! change the types of this module.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_cuts::PackedCut;

use crate::{
    packing::{PackedIterate, PackedVector},
    schedule::RoundSchedule,
    snapshot::RootSnapshot,
};

const FORMAT_VERSION: u8 = 4;
const METHOD_COUNT: usize = 17;
const INITIAL_ITERATION_LIMIT: u64 = 600;

#[derive(Serialize, Deserialize)]
struct Snapshot {
    cuts: Vec<PackedCut>,
    values: PackedVector,
    duals: PackedVector,
    primal_weight: f64,
    step_adaptations: Vec<i8>,
    bound: f64,
    objective_limit: f64,
    bounds: Vec<f64>,
    iteration_limit: u64,
    effort: u32,
    extension_count: u32,
    primal_objectives: Vec<f64>,
    remaining_iteration_count: u64,
    method_scores: [[f64; METHOD_COUNT]; 3],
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

/// The schedule has its initial effort, and the methods have no scores.
pub fn encode_snapshot(snapshot: RootSnapshot) -> Bytes {
    let RootSnapshot { cuts, iterate, bound, objective_limit, schedule, .. } = snapshot;
    let old = Snapshot {
        cuts,
        values: iterate.values,
        duals: iterate.duals,
        primal_weight: iterate.primal_weight,
        step_adaptations: iterate.step_adaptations,
        bound,
        objective_limit,
        bounds: schedule.history,
        iteration_limit: INITIAL_ITERATION_LIMIT,
        effort: 1,
        extension_count: 0,
        primal_objectives: schedule.primal_objectives,
        remaining_iteration_count: schedule.remaining_iteration_count,
        method_scores: Default::default(),
    };
    postcard::to_extend(&old, vec![FORMAT_VERSION]).expect("postcard supports the type").into()
}
