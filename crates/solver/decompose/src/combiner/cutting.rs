//! When the combiner runs a [`CutPass`], and what it does with the result.

use shunter_task::RootRelaxation;

use super::{
    Combiner,
    tasks::{Purpose, cancel_tasks},
};
use crate::cut_pass::{CutPass, CutPassResults};

/// Hard blocks get this many passes before their proofs.
const FIRST_PASS_COUNT: usize = 3;
/// A further pass starts once the cluster has had time for this many passes of proofs per earlier
/// cut pass. The open blocks have to hold this fraction of the gap.
const PROOF_PASS_COUNT: f64 = 2.5;
const MIN_OPEN_GAP_FRACTION: f64 = 0.15;
/// The proofs would have gained the rest of a rise of the LP by themselves.
const LASTING_GAIN_FRACTION: f64 = 0.4;

pub(super) enum CutState {
    Idle,
    Separating(CutPass),
    /// A thread has taken the results.
    Solving,
}

impl Combiner {
    /// Returns whether a proof would soon be replaced by one with far more cuts.
    pub(super) fn are_cuts_pending(&self) -> bool {
        !matches!(self.cut_state, CutState::Idle) || self.is_first_pass_series_open()
    }

    /// The first passes end early if their LP is behind the job's bound.
    fn is_first_pass_series_open(&self) -> bool {
        let cuts = &self.bundle.structure.cuts;
        (1..FIRST_PASS_COUNT).contains(&cuts.pass_count) && cuts.root_bound > self.get_job_bound()
    }

    pub(super) fn start_cut_pass_if_due(&mut self) {
        let (pass_count, estimates) = (self.bundle.structure.cuts.pass_count, self.estimates);
        let is_useful = self.budget.is_promising()
            && !self.bundle.centre.is_empty()
            && !self.is_tree_preferred();
        let is_due = self.is_first_pass_series_open()
            || (is_useful && pass_count == 0 && self.are_blocks_hard());
        // New cuts discard the trees, and a block without a point always has an open gap.
        let has_waited = estimates.result_fraction == 1.0
            && !self.budget.is_feasibility_open
            && !self.bounding.is_sampling()
            && estimates.open_gap > MIN_OPEN_GAP_FRACTION * self.get_gap()
            && self.bounding.seconds_since_cuts
                > PROOF_PASS_COUNT
                    * pass_count.max(FIRST_PASS_COUNT) as f64
                    * estimates.pass_seconds;
        if matches!(self.cut_state, CutState::Idle) && (is_due || (is_useful && has_waited)) {
            tracing::debug!(pass_count, "new cut pass");
            self.cut_state = CutState::Separating(CutPass::new(&self.bundle.structure));
            if is_due {
                cancel_tasks(&self.job, &mut self.dispatcher, |purpose| {
                    matches!(purpose, Purpose::Proof(_))
                });
                self.bounding.evaluation.release_all_targets();
            }
        }
    }

    pub fn is_cut_pass_complete(&self) -> bool {
        matches!(&self.cut_state, CutState::Separating(pass) if pass.is_complete())
    }

    /// The caller solves their LP, and passes it to [`Self::finish_cut_pass`].
    pub fn take_cut_pass_results(&mut self) -> Option<CutPassResults> {
        let state = self
            .is_cut_pass_complete()
            .then(|| std::mem::replace(&mut self.cut_state, CutState::Solving));
        let CutState::Separating(pass) = state? else { return None };
        // The LP needs the threads of this process.
        cancel_tasks(&self.job, &mut self.dispatcher, |purpose| {
            matches!(purpose, Purpose::Proof(_) | Purpose::Cuts { .. })
        });
        Some(pass.into_results(&self.bundle))
    }

    pub fn finish_cut_pass(&mut self, relaxation: RootRelaxation) {
        if matches!(self.cut_state, CutState::Solving) {
            let cuts = &self.bundle.structure.cuts;
            let (gain, pass_count) = (
                LASTING_GAIN_FRACTION * (relaxation.bound - cuts.root_bound).max(0.0),
                cuts.pass_count + 1,
            );
            self.renew_structure(&relaxation, gain, pass_count);
            self.lp_values = Some(relaxation.values);
        }
    }
}
