//! The rounds of the bundle method: trial multipliers, heuristic block solutions, and the step decision.
//!
//! Both the trial and the centre are valued on the current pools, so a value that was too high is
//! corrected as soon as any task finds a better point. Heuristics overrate distant multipliers, so only
//! a pass of proofs moves the anchor of the steps.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_relax::Basis;

use crate::{
    bundle::{Bundle, MasterIterate},
    neighbourhood::{BlockInput, NeighbourhoodSize, SearchRequest, SearchResult},
    structure::Structure,
};

/// Step sizes are fractions of a typical cost.
const INITIAL_STEP_FRACTION: f64 = 0.04;
const STEP_FRACTION_RANGE: (f64, f64) = (1e-6, 1e4);
/// A round does not wait for this fraction of its tasks.
const LATE_FRACTION: f64 = 0.05;
/// The master is solved until its gap is this fraction of the predicted gain, in slices of this duration.
const MASTER_GAP_FRACTION: f64 = 0.1;
const MASTER_SLICE: Duration = Duration::from_millis(15);
const MAX_SWEEP_COUNT: usize = 400;
/// A step that predicts less than this fraction of the job's gap is not tried.
const MIN_GAIN_FRACTION: f64 = 0.005;
/// The step size doubles up to this often between passes while a step closes less than this of the gap.
const MAX_INCREASE_COUNT: usize = 2;
const SHORT_STEP_FRACTION: f64 = 0.05;
const MIN_ROUNDS_PER_STEP: usize = 5;
const SECONDS_PER_SIZE: f64 = 20e-6;
const REFERENCE_COUNT: usize = 5;

/// What a new combiner takes over.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PricingState {
    step_fraction: f64,
    /// What the model predicted for the current pass over the anchor.
    step_gain: f64,
    size: NeighbourhoodSize,
    /// A moving average of the gain per round.
    pub round_gain: f64,
    pub round_count: usize,
}

impl Default for PricingState {
    fn default() -> Self {
        let size = NeighbourhoodSize::default();
        Self {
            step_fraction: INITIAL_STEP_FRACTION,
            step_gain: 0.0,
            size,
            round_gain: 0.0,
            round_count: 0,
        }
    }
}

struct Round {
    trial: Vec<f64>,
    /// 0 unless the trial stems from the master.
    predicted_gain: f64,
    /// In ascending order of size.
    queued_blocks: Vec<usize>,
    /// The round ends after this many further results.
    missing_count: usize,
}

pub(crate) struct Pricing {
    pub state: PricingState,
    /// Whether the latest master predicted no gain.
    pub is_converged: bool,
    /// The model value of the centre at that time.
    converged_value: f64,
    round: Option<Round>,
    iterate: MasterIterate,
    sweep_count: usize,
    /// The round count at the end of the latest pass.
    first_round: usize,
    is_block_frozen: Vec<bool>,
    /// The increases of the step size since the latest pass.
    increase_count: usize,
    /// By block: the multipliers of its latest task, and the basis of its latest result.
    warm_starts: Vec<(Option<Vec<f64>>, Option<Basis>)>,
}

impl Pricing {
    pub fn new(structure: &Structure, state: PricingState) -> Self {
        Self {
            first_round: state.round_count,
            state,
            is_converged: structure.links.is_empty(),
            converged_value: f64::NEG_INFINITY,
            round: None,
            iterate: MasterIterate::new(structure),
            sweep_count: 0,
            is_block_frozen: vec![false; structure.blocks.len()],
            increase_count: 0,
            warm_starts: vec![(None, None); structure.blocks.len()],
        }
    }

    /// Returns whether [`Self::advance_round`] has work that waits for no result.
    pub fn is_master_pending(&self) -> bool {
        self.round.is_none() && !self.is_converged
    }

    /// Continues after convergence, if new points have lowered the model at the centre.
    pub fn check_convergence(&mut self, bundle: &Bundle, gap: f64) {
        if bundle.structure.links.is_empty() {
            return;
        }
        self.is_converged = self.is_converged
            && bundle.compute_model_value(&bundle.centre)
                >= self.converged_value - MIN_GAIN_FRACTION * gap;
    }

    /// Fixes the multipliers of each block whose entry in `is_hard` is true. The heuristic solutions of
    /// such a block are too inaccurate to compare multipliers by.
    pub fn freeze_blocks(&mut self, structure: &Structure, is_hard: impl Iterator<Item = bool>) {
        self.is_block_frozen.fill(false);
        self.iterate.is_frozen.fill(false);
        for (block, _) in is_hard.enumerate().filter(|(_, is_hard)| *is_hard) {
            self.is_block_frozen[block] = true;
            structure.blocks[block]
                .links
                .iter()
                .for_each(|&link| self.iterate.is_frozen[link] = true);
        }
    }

    /// Returns whether enough rounds have had the chance to refute the gain of the centre.
    pub fn is_step_tested(&self) -> bool {
        self.state.round_count >= self.first_round + MIN_ROUNDS_PER_STEP
    }

    /// Records the prediction for a pass at the centre.
    pub fn start_step(&mut self, bundle: &Bundle) {
        self.state.step_gain =
            bundle.compute_model_value(&bundle.centre) - bundle.compute_model_value(&bundle.anchor);
    }

    /// After a pass at `multipliers`, moves the anchor there if they are better, and adapts the step size.
    pub fn finish_step(&mut self, bundle: &mut Bundle, multipliers: &[f64]) {
        let gain =
            bundle.compute_model_value(multipliers) - bundle.compute_model_value(&bundle.anchor);
        let (predicted_gain, state) = (std::mem::take(&mut self.state.step_gain), &mut self.state);
        if predicted_gain > 0.0 {
            state.scale_step(match gain / predicted_gain {
                0.6.. => 2.0,
                0.25.. => 1.0,
                0.0.. => 0.5,
                _ => 0.25,
            });
        }
        tracing::debug!(gain, predicted_gain, state.step_fraction, "new step");
        if gain > 0.0 {
            bundle.anchor = multipliers.into();
        }
        bundle.centre.clone_from(&bundle.anchor);
        state.round_count += 1;
        self.first_round = state.round_count;
        (self.round, self.is_converged, self.increase_count) = (None, bundle.centre.is_empty(), 0);
    }

    /// Ends a complete round, and works on the master of the next one. `gap` is that of the job.
    pub fn advance_round(&mut self, bundle: &mut Bundle, gap: f64) -> f64 {
        let round =
            self.round.take_if(|round| round.missing_count + round.queued_blocks.len() == 0);
        let gain = round.map_or(0.0, |round| self.finish_round(bundle, round));
        if !self.is_master_pending() {
            return gain;
        }
        if !bundle.has_point_for_each_block() {
            self.start_round(bundle, bundle.centre.clone(), 0.0);
        } else {
            self.solve_master(bundle, gap);
        }
        gain
    }

    fn finish_round(&mut self, bundle: &mut Bundle, round: Round) -> f64 {
        let (Round { trial, predicted_gain, .. }, state) = (round, &mut self.state);

        let value = bundle.compute_model_value(&bundle.centre);
        let gain = bundle.compute_model_value(&trial) - value;
        tracing::debug!(value, predicted_gain, gain, state.step_fraction, ?state.size, "pricing round");
        let gain = gain.max(0.0);
        if gain > 0.0 {
            bundle.centre = trial;
        }
        state.round_count += 1;
        state.round_gain += (gain - state.round_gain) / state.round_count.min(4) as f64;
        gain
    }

    fn solve_master(&mut self, bundle: &mut Bundle, gap: f64) {
        let structure = bundle.structure.clone();
        bundle.reset_iterate(&mut self.iterate, self.state.step_fraction * structure.cost_scale);
        let (started_at, mut master_gap) = (Instant::now(), f64::INFINITY);
        while master_gap > 0.0 && self.sweep_count < MAX_SWEEP_COUNT {
            master_gap = bundle.run_sweep(&mut self.iterate);
            self.sweep_count += 1;
            if started_at.elapsed() > MASTER_SLICE {
                break;
            }
        }
        let trial =
            (0..structure.links.len()).map(|link| bundle.compute_multiplier(&self.iterate, link));
        let trial = structure.round_multipliers(trial.collect());
        let value = bundle.compute_model_value(&bundle.centre);
        let predicted_gain = bundle.compute_model_value(&trial) - value;
        if master_gap > MASTER_GAP_FRACTION * predicted_gain.max(0.0)
            && self.sweep_count < MAX_SWEEP_COUNT
        {
            return;
        }
        tracing::trace!(self.sweep_count, master_gap, predicted_gain, "master");
        self.sweep_count = 0;
        if predicted_gain > MIN_GAIN_FRACTION * gap {
            self.start_round(bundle, trial, predicted_gain);
        } else if self.increase_count < MAX_INCREASE_COUNT
            && value - bundle.compute_model_value(&bundle.anchor) < SHORT_STEP_FRACTION * gap
        {
            // The step size alone can be what limits the prediction.
            self.increase_count += 1;
            self.state.scale_step(2.0);
        } else {
            (self.is_converged, self.converged_value, self.state.round_gain) = (true, value, 0.0);
        }
    }

    fn start_round(&mut self, bundle: &Bundle, trial: Vec<f64>, predicted_gain: f64) {
        let blocks = &bundle.structure.blocks;
        let is_due = |&block: &usize| {
            let multipliers = Some(blocks[block].gather_multipliers(&trial));
            (self.warm_starts[block].0 != multipliers && !self.is_block_frozen[block])
                || bundle.pools[block].entries.is_empty()
        };
        let mut queued_blocks: Vec<_> = (0..blocks.len()).filter(is_due).collect();
        queued_blocks.sort_by_key(|&block| blocks[block].get_size() as usize);
        let missing_count = ((1.0 - LATE_FRACTION) * queued_blocks.len() as f64).ceil() as usize;
        self.round = Some(Round { trial, predicted_gain, queued_blocks, missing_count });
    }

    /// Returns a block of the current round, its request and the time limit.
    pub fn create_request(&mut self, bundle: &Bundle) -> Option<(usize, SearchRequest, f64)> {
        let round = self.round.as_mut()?;
        let index = round.queued_blocks.pop()?;
        let block = &bundle.structure.blocks[index];
        let multipliers = block.gather_multipliers(&round.trial);
        self.warm_starts[index].0 = Some(multipliers.clone());
        let points = bundle.pools[index].list_best_points(&multipliers, REFERENCE_COUNT);
        let request = SearchRequest {
            blocks: vec![BlockInput { block: index, multipliers, points }],
            basis: self.warm_starts[index].1.clone(),
            free_fraction: self.state.size.free_fraction,
            ..SearchRequest::default()
        };
        Some((index, request, SECONDS_PER_SIZE * self.state.size.time_factor * block.get_size()))
    }

    /// Counts a task as ended, with or without a result. It was created after `round_count` rounds.
    pub fn finish_task(&mut self, round_count: usize) {
        if let Some(round) = self.round.as_mut().filter(|_| round_count == self.state.round_count) {
            round.missing_count = round.missing_count.saturating_sub(1);
        }
    }

    pub fn handle_result(&mut self, bundle: &mut Bundle, block: usize, result: SearchResult) {
        self.state.size.record_result(result.is_exhausted, bundle.pools.len());
        for point in result.solutions.iter().flat_map(|solution| &solution.points) {
            bundle.add_encoded_point(block, point);
        }
        self.warm_starts[block].1 = result.basis;
    }
}

impl PricingState {
    fn scale_step(&mut self, factor: f64) {
        self.step_fraction =
            (factor * self.step_fraction).clamp(STEP_FRACTION_RANGE.0, STEP_FRACTION_RANGE.1);
    }
}
