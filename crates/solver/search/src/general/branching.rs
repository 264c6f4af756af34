//! Reliability branching: pseudocosts, initialized by strong branching within a budget.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use rand::Rng;
use rustc_hash::FxHashSet;
use shunter_engine::SearchContext;
use shunter_relax::{CertifiedBound, State};
use shunter_tree::Side;

use super::{
    history::{Forecast, History, ScoreWeights},
    lockstep::GroupProber,
    mobility::estimate_gain_factors,
    probing::{Child, WarmStart},
    strong_branching::{
        Candidate, Findings, MIN_SHARED_WORK, ProbePlan, StrongBranching, has_free_threads,
    },
};
use crate::{
    FirstOrderProbes,
    domain::Infeasible,
    learning::ConflictActivity,
    pool::{Shared, ThreadContext},
    relaxation::{Fractional, Relaxation},
};

/// Strong branching ends after this many candidates without a better one.
const LOOKAHEAD: usize = 6;
/// In lockstep, the lookahead grows with the mean iteration count of a node.
const LOCKSTEP_LOOKAHEAD_PER_ITERATION: f64 = 0.17;
const MAX_LOCKSTEP_LOOKAHEAD: f64 = 12.0;
/// The strong branching iterations that each node iteration earns.
const STRONG_ITERATION_RATIO: f64 = 0.5;
/// The strong branching iterations that a pool may spend in advance.
const INITIAL_STRONG_ITERATION_COUNT: f64 = 30_000.0;
/// The weight of the latest node in the mean iteration count.
const MEAN_WEIGHT: f64 = 0.05;
const MAX_PROBE_ITERATION_COUNT: f64 = 100.0;
/// Lockstep probes keep every update, so their cost grows with the square of this.
const MAX_LOCKSTEP_ITERATION_COUNT: f64 = 48.0;
/// With nodes this expensive, lockstep probing pays at every node, whatever the pseudocosts know.
const FULL_PROBING_ITERATION_COUNT: f64 = 20.0;
/// Below this density of the inverse, a node's own pivots are much cheaper than the lanes, and it needs
/// this many times as many.
const FULL_PROBING_DENSITY: f64 = 0.2;
const SPARSE_FULL_PROBING_FACTOR: f64 = 2.5;
/// With nodes this expensive, each one estimates mobilities, also without strong branching.
const MOBILITY_ITERATION_COUNT: f64 = 30.0;
/// Without strong branching, a candidate without samples has to promise much more than the others.
const UNPROBED_GAIN_FACTOR: f64 = 0.3;
/// Beyond this fraction of zero reduced costs, branches rarely change the objective. Strong branching
/// is then skipped, and the other scores get the factor below.
pub(super) const MAX_DUAL_DEGENERACY: f64 = 0.96;
const DEGENERATE_SECONDARY_FACTOR: f64 = 100.0;
/// The branches above this depth shape the whole tree, so they ignore pseudocosts and look further
/// ahead. Each node iteration earns the credit for that, so a restarted tree begins with plenty.
const TOP_DEPTH: usize = 10;
const TOP_LOOKAHEAD: usize = 40;
/// Probes that end long before the optimum of a child rank more candidates no better than the mobility does.
const TRUNCATED_TOP_LOOKAHEAD: usize = 16;
const TOP_ITERATION_RATIO: f64 = 0.5;
/// About the iterations of one such node.
const MIN_TOP_CREDIT: f64 = 3000.0;
/// The factors on the reliability, the lookahead and the conflict weight, by racing variant.
const RACING_FACTORS: [(u32, usize, f64); 6] =
    [(1, 1, 1.0), (4, 1, 1.0), (1, 2, 1.0), (1, 1, 20.0), (4, 2, 0.0), (1, 1, 100.0)];

pub(super) struct Choice {
    pub fractional: Fractional,
    pub first_side: Side,
    pub child_bounds: [CertifiedBound; 2],
    pub child_starts: [Option<Arc<State>>; 2],
}

pub(super) struct Brancher {
    pub history: History,
    shared: Arc<Shared>,
    /// Breaks ties differently in each thread and process.
    tie_break_seed: u64,
    /// Those of the current node.
    weights: ScoreWeights,
    is_top_node: bool,
    strong_iteration_credit: f64,
    mean_node_iteration_count: f64,
    /// The weight of the next node in that mean. The first nodes of a thread have more.
    mean_weight: f64,
    /// `(score, gain factor, candidate)` for strong branching, by descending score.
    ranking: Vec<(f64, Option<f64>, Fractional)>,
    /// `None` if the processor cannot probe in lockstep.
    lockstep: Option<GroupProber>,
}

impl Brancher {
    pub fn new(history: History, context: &mut ThreadContext) -> Self {
        let shared = context.shared;
        let credit = INITIAL_STRONG_ITERATION_COUNT * shared.settings.strong_branching_share;
        Self {
            history,
            shared: shared.clone(),
            tie_break_seed: context.random.random::<u64>() | 1,
            strong_iteration_credit: credit / (shared.thread_count as f64).sqrt(),
            mean_node_iteration_count: shared.signals.node_iteration_count.load(),
            mean_weight: 0.5,
            ranking: Vec::new(),
            weights: ScoreWeights::default(),
            is_top_node: false,
            lockstep: GroupProber::new(),
        }
    }

    pub fn record_node_lp(&mut self, iteration_count: u64) {
        if iteration_count > MAX_LOCKSTEP_ITERATION_COUNT as u64 {
            self.shared.calibration.lock().record_node_lp(iteration_count);
        }
        self.add_top_credit(TOP_ITERATION_RATIO * iteration_count as f64);
        self.strong_iteration_credit += STRONG_ITERATION_RATIO * (iteration_count + 2) as f64;
        self.mean_node_iteration_count +=
            self.mean_weight * (iteration_count as f64 - self.mean_node_iteration_count);
        self.mean_weight = MEAN_WEIGHT.max(self.mean_weight / (1.0 + self.mean_weight));
    }

    pub fn get_mean_iteration_count(&self) -> f64 {
        self.mean_node_iteration_count
    }

    /// Chooses among `fractionals`. `state` is the node's LP state, which is restored afterwards.
    /// Returns `None` if strong branching pruned a child, and the domain now equals the other one.
    pub fn select_branch(
        &mut self,
        relaxation: &mut Relaxation,
        state: &State,
        depth: usize,
        fractionals: &[Fractional],
        activity: &ConflictActivity,
        context: &mut dyn SearchContext,
    ) -> Result<Option<Choice>, Infeasible> {
        let uses_lockstep = (self.lockstep.as_mut())
            .is_some_and(|lockstep| lockstep.start_node(relaxation, fractionals.len()));
        let is_degenerate = relaxation.lp.get_dual_degeneracy() > MAX_DUAL_DEGENERACY;
        let get_activity =
            |fractional: &Fractional| activity.get_scores(fractional.column).iter().sum::<f64>();
        let (reliability_factor, _, conflict_factor) = self.get_racing_factors();
        self.weights = ScoreWeights {
            mean_activity: fractionals.iter().map(get_activity).sum::<f64>()
                / fractionals.len() as f64,
            conflict_weight: conflict_factor * self.shared.settings.conflict_score_weight,
            secondary_factor: if is_degenerate { DEGENERATE_SECONDARY_FACTOR } else { 1.0 },
        };
        self.is_top_node = depth < TOP_DEPTH && !is_degenerate && self.can_afford_top_probing();
        // Threads without a node probe for free.
        let has_helpers = !is_degenerate
            && has_free_threads(&self.shared)
            && self.mean_node_iteration_count * relaxation.get_iteration_work() > MIN_SHARED_WORK;
        let is_dense = relaxation.lp.get_inverse_density() >= FULL_PROBING_DENSITY;
        let density_factor = if is_dense { 1.0 } else { SPARSE_FULL_PROBING_FACTOR };
        let is_probing_fully = self.is_top_node
            || has_helpers
            || (uses_lockstep
                && !is_degenerate
                && self.mean_node_iteration_count >= density_factor * FULL_PROBING_ITERATION_COUNT);
        let reliability =
            match (is_probing_fully, self.strong_iteration_credit > 0.0 && !is_degenerate) {
                (true, _) => u32::MAX,
                (false, true) => reliability_factor * self.shared.settings.reliability,
                (false, false) => 0,
            };
        let overall = self.history.get_overall_estimate();
        let mut best = Candidate {
            score: f64::NEG_INFINITY,
            fractional: fractionals[0],
            children: [Child::UNKNOWN; 2],
        };
        self.ranking.clear();
        let is_unreliable = |&&fractional: &&Fractional| {
            self.history.get_forecast(fractional, overall).get_sample_count() < reliability
        };
        let uses_mobility = !is_degenerate
            && (self.mean_node_iteration_count >= MOBILITY_ITERATION_COUNT
                || fractionals.iter().filter(is_unreliable).nth(LOOKAHEAD).is_some());
        let factors = uses_mobility.then(|| {
            let step = self.history.choose_objective_step(relaxation, context.get_threshold());
            estimate_gain_factors(relaxation, fractionals, step)
        });
        for (index, &fractional) in fractionals.iter().enumerate() {
            let mut forecast = self.history.get_forecast(fractional, overall);
            if forecast.get_sample_count() < reliability.max(1)
                && (uses_mobility || self.history.is_sum(fractional.column))
            {
                let discount = if reliability == 0 { UNPROBED_GAIN_FACTOR } else { 1.0 };
                forecast.blend_gains(
                    fractional,
                    discount * factors.as_ref().map_or(1.0, |factors| factors[index]),
                );
            }
            let score = self.compute_score(fractional, &forecast, activity);
            if forecast.get_sample_count() < reliability {
                self.ranking.push((
                    score,
                    factors.as_ref().map(|factors| factors[index]),
                    fractional,
                ));
            } else if score > best.score {
                (best.score, best.fractional) = (score, fractional);
            }
        }
        if !self.ranking.is_empty() {
            self.ranking.sort_unstable_by(|first, second| second.0.total_cmp(&first.0));
            // Equal factors mean equal rows of the tableau, up to their sign.
            let mut seen = FxHashSet::default();
            let is_distinct = |(_, factor, fractional): &&(f64, Option<f64>, Fractional)| {
                let distance = fractional.get_distance(fractional.get_nearest_side());
                factor.is_none_or(|factor| {
                    seen.insert([factor, distance].map(|value| (value as f32).to_bits() >> 6))
                })
            };
            let candidates =
                Vec::from_iter(self.ranking.iter().filter(is_distinct).map(|entry| entry.2));
            let (work, plan) = (relaxation.get_work(), self.plan_probes(uses_lockstep, depth));
            let (mut lockstep, iteration_work) =
                (self.lockstep.take(), relaxation.get_iteration_work());
            let findings = StrongBranching {
                shared: &self.shared,
                history: &self.history,
                lockstep: lockstep.as_mut(),
                relaxation,
                state,
                context,
                plan,
                compute_score: &|fractional, gains| {
                    let mut forecast =
                        self.history.get_forecast(fractional, self.history.get_overall_estimate());
                    forecast.gains = gains;
                    self.compute_score(fractional, &forecast, activity)
                },
                findings: Findings::default(),
            }
            .probe_candidates(&candidates, best.score);
            self.lockstep = lockstep;
            let iteration_count =
                (relaxation.get_work() - work - findings.exact_work) / iteration_work + 2.0;
            if self.is_top_node {
                self.add_top_credit(-iteration_count);
            } else if !is_probing_fully {
                self.strong_iteration_credit -= iteration_count;
            }
            findings
                .changes
                .iter()
                .try_for_each(|&change| relaxation.domain.apply_change(change))?;
            if !findings.changes.is_empty() {
                if let Some(state) = findings.restart.map(|start| self.adopt_warm_start(start)) {
                    relaxation.lp.restore_state(&state);
                }
                return Ok(None);
            }
            best = findings.best.filter(|probed| probed.score > best.score).unwrap_or(best);
            best.children
                .iter_mut()
                .for_each(|child| child.bound = child.bound.max(findings.node_bound));
        }
        let Candidate { fractional, children, .. } = best;
        let child_bounds = children.each_ref().map(|child| child.bound);
        let child_starts =
            children.map(|child| child.start.map(|start| self.adopt_warm_start(start)));
        self.shared.signals.node_iteration_count.store(self.mean_node_iteration_count.round());
        let first_side = self.history.get_forecast(fractional, overall).choose_first_side();
        Ok(Some(Choice { fractional, first_side, child_bounds, child_starts }))
    }

    /// Counts the saved pivots toward the mean, which measures how hard a node is.
    fn adopt_warm_start(&mut self, start: WarmStart) -> Arc<State> {
        self.mean_node_iteration_count += self.mean_weight * start.iteration_count as f64;
        start.state
    }

    #[inline]
    fn compute_score(
        &self,
        fractional: Fractional,
        forecast: &Forecast,
        activity: &ConflictActivity,
    ) -> f64 {
        let noise = (fractional.column as u64 + 1).wrapping_mul(self.tie_break_seed) >> 54;
        forecast.compute_score(activity.get_scores(fractional.column), self.weights)
            * (1.0 + 1e-7 * noise as f64)
    }

    fn can_afford_top_probing(&self) -> bool {
        self.shared.settings.probes_top_nodes
            && self.shared.signals.top_probing_credit.load() > MIN_TOP_CREDIT
    }

    /// An update that races with another may be lost, which only changes a budget.
    fn add_top_credit(&self, iteration_count: f64) {
        let credit = &self.shared.signals.top_probing_credit;
        credit.store(credit.load() + iteration_count);
    }

    fn get_racing_factors(&self) -> (u32, usize, f64) {
        RACING_FACTORS[self.shared.signals.racing_variant.load(Relaxed) % RACING_FACTORS.len()]
    }

    fn plan_probes(&self, uses_lockstep: bool, depth: usize) -> ProbePlan {
        let mean = self.mean_node_iteration_count;
        let (max_iteration_count, lookahead) = if uses_lockstep {
            let lookahead =
                (mean * LOCKSTEP_LOOKAHEAD_PER_ITERATION).clamp(1.0, MAX_LOCKSTEP_LOOKAHEAD);
            (MAX_LOCKSTEP_ITERATION_COUNT, lookahead as usize)
        } else {
            (MAX_PROBE_ITERATION_COUNT, LOOKAHEAD)
        };
        let lookahead = match self.is_top_node {
            true if mean > max_iteration_count => TRUNCATED_TOP_LOOKAHEAD,
            true => TOP_LOOKAHEAD,
            false => lookahead,
        };
        ProbePlan {
            uses_lockstep,
            iteration_limit: (2.0 * mean).clamp(10.0, max_iteration_count) as u64,
            lookahead: self.get_racing_factors().1 * lookahead,
            records_sums: depth < TOP_DEPTH,
            has_stages: match self.shared.settings.first_order_probes {
                FirstOrderProbes::Never => false,
                // The first node cannot know how long its children take.
                FirstOrderProbes::WhereAccurate => mean > max_iteration_count || depth == 0,
                FirstOrderProbes::Always => true,
            },
        }
    }
}
