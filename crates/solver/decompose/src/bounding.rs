//! When the blocks are bounded at new multipliers, and the estimate of what that would give.

use serde::{Deserialize, Serialize};
use shunter_tree::GuardedBound;
use shunter_tree::get_optimality_tolerance;

use crate::{
    bundle::Bundle, evaluation::Evaluation, pool::Point, pricing::Pricing, structure::Structure,
};

const SAMPLE_SIZE: usize = 8;
/// An evaluation is tractable if this fraction of its blocks is.
const TRACTABLE_FRACTION: f64 = 0.7;
/// New multipliers discard some trees, so they have to gain this fraction of the trees' open gap, and
/// this fraction of the job's gap if the cluster has had time for only one pass.
const OPEN_GAP_FRACTION: f64 = 0.08;
const JOB_GAP_FRACTION: f64 = 0.5;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Bounding {
    pub evaluation: Evaluation,
    /// The only blocks that the first evaluation bounds. It is empty for later ones.
    sample: Vec<usize>,
    /// The highest certified bound so far.
    pub best_bound: GuardedBound,
    /// Multiplies the first time limit of each block.
    time_factor: f64,
    /// The thread time of the cluster since the start of the evaluation, and that of its first tasks.
    pub elapsed_thread_seconds: f64,
    pub first_pass_seconds: f64,
    /// The thread time of the cluster since the latest cuts.
    pub seconds_since_cuts: f64,
    /// The bound of the first complete pass since the latest duals of the root.
    pub initial_bound: Option<f64>,
    /// The highest cost of a pass so far.
    pass_seconds: f64,
    /// Whether the evaluation only repeats its predecessor with tighter tolerances.
    is_repetition: bool,
    is_completion_taken: bool,
}

/// Uncertified figures, for decisions only.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Estimates {
    /// The fraction of the blocks of the evaluation with a result.
    pub result_fraction: f64,
    /// What the evaluation proves, or would prove for all blocks.
    pub bound: f64,
    /// By how much the model is higher at the centre than at the evaluation's multipliers.
    pub multiplier_gain: f64,
    /// The sum of the gaps of the blocks with a result.
    pub open_gap: f64,
    pub is_tractable: bool,
    /// The fraction of the size of the blocks with a result that is not closed.
    pub open_fraction: f64,
    /// The thread time for bounding each block once.
    pub pass_seconds: f64,
}

impl Bounding {
    pub fn new(bundle: &Bundle, thread_count: usize) -> Self {
        Self {
            evaluation: Evaluation::new(bundle, None, 0.0, 1.0),
            sample: select_sample(&bundle.structure, thread_count),
            best_bound: f64::NEG_INFINITY.into(),
            time_factor: 1.0,
            elapsed_thread_seconds: 0.0,
            first_pass_seconds: 0.0,
            seconds_since_cuts: 0.0,
            initial_bound: None,
            pass_seconds: 0.0,
            is_repetition: false,
            is_completion_taken: false,
        }
    }

    pub fn is_sampling(&self) -> bool {
        !self.sample.is_empty()
    }

    fn iter_blocks(&self) -> impl Iterator<Item = usize> + Clone {
        let block_count = if self.is_sampling() { 0 } else { self.evaluation.proofs.len() };
        self.sample.iter().copied().chain(0..block_count)
    }

    /// Returns the gap that each block may keep in a proof of optimality.
    fn get_block_tolerance(&self) -> f64 {
        let objective =
            if self.best_bound.get_value().is_finite() { self.best_bound.get_value() } else { 0.0 };
        0.7 * get_optimality_tolerance(objective) / self.evaluation.proofs.len() as f64
    }

    /// No tree of a sample is continued before `estimates` cover the whole sample.
    pub fn select_block(&self, estimates: &Estimates) -> Option<usize> {
        let evaluation = &self.evaluation;
        let is_sample_pending = self.is_sampling() && estimates.result_fraction < 1.0;
        let blocks = self
            .iter_blocks()
            .filter(|&block| !(is_sample_pending && evaluation.proofs[block].has_result));
        evaluation
            .select_unbounded_block()
            .or_else(|| evaluation.select_block(blocks, self.get_block_tolerance()))
    }

    /// `lp_values` is a solution of the root relaxation, which serves as a control variate for a sample.
    pub fn compute_estimates(&mut self, bundle: &Bundle, lp_values: Option<&[f64]>) -> Estimates {
        self.evaluation.update_best_values(bundle);
        let problem = &bundle.structure.problem;
        let proofs = self.iter_blocks().map(|block| &self.evaluation.proofs[block]);
        let results = proofs.clone().filter(|proof| proof.has_result);
        let open_gap: f64 = results.clone().map(|proof| proof.get_gap()).sum();
        let tractable_count = results.clone().filter(|proof| proof.is_tractable).count();
        let result_count = results.count() as f64;
        let result_fraction = result_count / proofs.count() as f64;
        if result_fraction == 1.0 {
            let seconds =
                self.first_pass_seconds * self.evaluation.proofs.len() as f64 / result_count;
            self.pass_seconds = self.pass_seconds.max(seconds);
            if !self.is_sampling() {
                self.initial_bound
                    .get_or_insert(self.evaluation.compute_bound(problem).get_value());
            }
        }
        let get_size = |block: usize| bundle.structure.blocks[block].get_size();
        let searched_blocks =
            self.iter_blocks().filter(|&block| self.evaluation.proofs[block].has_result);
        let open_blocks =
            searched_blocks.clone().filter(|&block| !self.evaluation.proofs[block].is_closed);
        let open_size: f64 = open_blocks.map(get_size).sum();
        let multiplier_gain = bundle.compute_model_value(&bundle.centre)
            - bundle.compute_model_value(&self.evaluation.multipliers);
        Estimates {
            result_fraction,
            bound: match lp_values.filter(|_| self.is_sampling() && result_fraction >= 0.5) {
                Some(values) => self.extrapolate_sample(&bundle.structure, values),
                None => self.evaluation.compute_bound(problem).get_value(),
            },
            multiplier_gain: multiplier_gain.max(0.0),
            open_gap,
            open_fraction: open_size / searched_blocks.map(get_size).sum::<f64>().max(1.0),
            pass_seconds: self.pass_seconds,
            is_tractable: tractable_count as f64 > TRACTABLE_FRACTION * result_count,
        }
    }

    fn extrapolate_sample(&self, structure: &Structure, lp_values: &[f64]) -> f64 {
        let Evaluation { multipliers, proofs, .. } = &self.evaluation;
        let mut value = structure.compute_constant_term(multipliers).get_value();
        let (mut gain, mut sample_size, mut total_size) = (0.0, 0.0, 0.0);
        for (index, block) in structure.blocks.iter().enumerate() {
            let point = Point::from_values(block, &block.gather_values(lp_values));
            let block_value = point.compute_value(&block.gather_multipliers(multipliers));
            value += block_value;
            total_size += block.get_size();
            if proofs[index].has_result {
                gain += proofs[index].bound.get_value() - block_value;
                sample_size += block.get_size();
            }
        }
        value + gain * total_size / sample_size
    }

    /// Returns true once for each evaluation of all blocks.
    pub fn take_completion(&mut self) -> bool {
        !self.is_sampling() && !std::mem::replace(&mut self.is_completion_taken, true)
    }

    /// Starts an evaluation for the new partition of `bundle`.
    pub fn change_partition(&mut self, bundle: &Bundle) {
        self.start_evaluation(bundle);
        self.evaluation.release_all_targets();
    }

    /// Returns whether the centre should replace the multipliers of the evaluation.
    pub fn is_evaluation_due(&self, estimates: &Estimates, gap: f64, pricing: &Pricing) -> bool {
        let Estimates { result_fraction, multiplier_gain, open_gap, .. } = *estimates;
        let block_count = self.evaluation.proofs.len() as f64;

        let tolerance = self.get_block_tolerance() * block_count;
        if result_fraction < 1.0 || self.is_sampling() {
            return false;
        }
        let is_closed = self.evaluation.proofs.iter().all(|proof| proof.is_closed);
        (is_closed && open_gap > tolerance && !self.is_repetition)
            || (multiplier_gain > tolerance.max(OPEN_GAP_FRACTION * open_gap)
                && (pricing.is_converged
                    || (pricing.is_step_tested() && self.is_pass_worthwhile(multiplier_gain, gap))))
    }

    /// The required `gain` falls with the age of the evaluation.
    pub fn is_pass_worthwhile(&self, gain: f64, gap: f64) -> bool {
        gain * self.elapsed_thread_seconds > JOB_GAP_FRACTION * gap * self.pass_seconds
    }

    pub fn start_evaluation(&mut self, bundle: &Bundle) {
        let previous = &self.evaluation;
        let open_count = previous.proofs.iter().filter(|proof| !proof.is_closed).count();
        if !self.is_sampling() && 4 * open_count > previous.proofs.len() {
            self.time_factor *= 2.0;
        }
        self.is_completion_taken = false;
        self.is_repetition = previous.multipliers == bundle.centre && !self.is_sampling();
        // Before the first bound, the magnitude that the tolerance depends on is unknown.
        let tolerance = if self.is_sampling() { f64::INFINITY } else { self.get_block_tolerance() };
        self.evaluation = Evaluation::new(bundle, Some(previous), tolerance, self.time_factor);
        (self.sample, self.elapsed_thread_seconds, self.first_pass_seconds) =
            (Vec::new(), 0.0, 0.0);
    }
}

/// Selects blocks with probabilities proportional to their sizes. Independent blocks need no test.
fn select_sample(structure: &Structure, thread_count: usize) -> Vec<usize> {
    let blocks = &structure.blocks;
    if structure.links.is_empty() {
        return Vec::new();
    }
    let sample_size = SAMPLE_SIZE.min(blocks.len().div_ceil(4)).max(thread_count / 2);
    let stride = blocks.iter().map(|block| block.get_size()).sum::<f64>() / sample_size as f64;
    let mut position = 0.5;
    let crosses_stride = |&block: &usize| {
        let start: f64 = position;
        position += blocks[block].get_size() / stride;
        position.floor() > start.floor()
    };
    (0..blocks.len()).filter(crosses_stride).collect()
}
