//! Decides from the gains so far how much more the root cut loop is worth.

/// The loop ends when the last `STALL_ROUND_COUNT` rounds closed too small a share of the gap. The
/// share grows by its initial value with each `STALL_WORK` microseconds spent, up to a limit.
const STALL_ROUND_COUNT: usize = 3;
const INITIAL_STALL_SHARE: f64 = 0.001;
const STALL_SHARE_LIMIT: f64 = 0.03;
const STALL_WORK: f64 = 10_000.0;
/// When rounds take this many microseconds on average, one slow round ends the loop.
const EXPENSIVE_WORK: f64 = 20_000.0;
/// An early incumbent overstates the gap, so it counts only up to this multiple of the gain so far,
/// or up to the relative `TYPICAL_GAP`.
const GAP_MULTIPLE_LIMIT: f64 = 2.0;
const TYPICAL_GAP: f64 = 0.01;
/// Cuts that gain a multiple of `TYPICAL_GAP` get that multiple of the work, up to this limit.
const EFFORT_LIMIT: f64 = 8.0;
/// A concurrent loop goes on until this many rounds, or this many microseconds, close less than this
/// share of the gap. The share grows with the time spent.
const CONVERGENCE_ROUND_COUNT: f64 = 15.0;
const CONVERGENCE_WORK: f64 = 1e6;
const CONVERGENCE_SHARE: f64 = 0.005;

/// No budget ends a concurrent loop while the last third of its rounds closes this share of the gap.
const FAST_GAIN_SHARE: f64 = 0.012;

/// The LP objective before the first round and after each round.
pub struct Progress(Vec<f64>);

impl Progress {
    pub fn new(objective: f64) -> Self {
        Self(vec![objective])
    }

    pub fn record_round(&mut self, objective: f64) {
        self.0.push(objective);
    }

    pub fn get_round_count(&self) -> usize {
        self.0.len() - 1
    }

    fn get_objective(&self) -> f64 {
        self.0[self.get_round_count()]
    }

    /// Returns the gain of the last `round_count` rounds, less what rounding errors explain.
    fn get_gain(&self, round_count: usize) -> f64 {
        let objective = self.get_objective();
        objective - self.0[self.get_round_count() - round_count] - 1e-9 * (1.0 + objective.abs())
    }

    pub fn has_gained(&self) -> bool {
        self.get_gain(self.get_round_count()) > 0.0
    }

    pub fn choose_effort(&self) -> f64 {
        let multiple =
            self.get_gain(self.get_round_count()) / (TYPICAL_GAP * self.get_objective().abs());
        if multiple > 1.0 { multiple.min(EFFORT_LIMIT) } else { 1.0 }
    }

    fn estimate_gap(&self, objective_limit: f64) -> f64 {
        let objective = self.get_objective();
        (GAP_MULTIPLE_LIMIT * self.get_gain(self.get_round_count()))
            .max(TYPICAL_GAP * objective.abs())
            .min(objective_limit - objective)
    }

    /// A test over more rounds than [`Self::has_stalled`], because a degenerate LP gains in steps.
    pub fn has_converged(&self, objective_limit: f64, work: f64, budget_factor: f64) -> bool {
        let work = work / budget_factor;
        let affordable_count = (CONVERGENCE_WORK * self.get_round_count() as f64 / work) as usize;
        let round_count =
            affordable_count.clamp(2, (budget_factor * CONVERGENCE_ROUND_COUNT) as usize);
        let share = CONVERGENCE_SHARE * (1.0 + 0.5 * work / CONVERGENCE_WORK);
        round_count <= self.get_round_count()
            && self.get_gain(round_count) <= share * self.estimate_gap(objective_limit)
    }

    /// Returns whether the last third of the rounds has closed so much that no budget should end the loop.
    pub fn is_gaining_fast(&self, objective_limit: f64) -> bool {
        let round_count = (self.get_round_count() / 3).max(STALL_ROUND_COUNT);
        self.get_gain(round_count.min(self.get_round_count()))
            > FAST_GAIN_SHARE * self.estimate_gap(objective_limit)
    }

    /// `work` is the time spent so far, in microseconds.
    pub fn has_stalled(&self, objective_limit: f64, work: f64) -> bool {
        let work = work / self.choose_effort();
        let round_count =
            if work > EXPENSIVE_WORK * self.0.len() as f64 { 1 } else { STALL_ROUND_COUNT };
        let share = STALL_SHARE_LIMIT.min(INITIAL_STALL_SHARE * (1.0 + work / STALL_WORK));
        let required_rate = share * self.estimate_gap(objective_limit) / STALL_ROUND_COUNT as f64;
        round_count <= self.get_round_count()
            && self.get_gain(round_count) <= required_rate * round_count as f64
    }
}
