//! Reliability branching: pseudocosts, initialized by strong branching within a budget.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use rand::Rng;
use shunter_engine::{Request, SearchContext};
use shunter_relax::{CertifiedBound, State};
use shunter_tree::Side;

use super::{
    history::{Forecast, History, ScoreWeights},
    lockstep::GroupProber,
    mobility::estimate_gain_factors,
    probing::{Child, Outcome, Prober, SharedProbes, WarmStart},
};
use crate::{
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
/// Cheaper strong branching, in estimated microseconds per node, is not worth a copy of the LP.
const MIN_SHARED_WORK: f64 = 1000.0;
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
    /// The candidates for strong branching, by descending score.
    ranking: Vec<(f64, Fractional)>,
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
            mean_node_iteration_count: 25.0,
            mean_weight: 0.5,
            ranking: Vec::new(),
            weights: ScoreWeights::default(),
            is_top_node: false,
            lockstep: GroupProber::new(),
        }
    }

    pub fn record_node_lp(&mut self, iteration_count: u64) {
        self.add_top_credit(TOP_ITERATION_RATIO * iteration_count as f64);
        self.strong_iteration_credit += STRONG_ITERATION_RATIO * (iteration_count + 2) as f64;
        self.mean_node_iteration_count +=
            self.mean_weight * (iteration_count as f64 - self.mean_node_iteration_count);
        self.mean_weight = MEAN_WEIGHT.max(self.mean_weight / (1.0 + self.mean_weight));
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
            && self.shared.signals.idle_count.load(Relaxed) > 0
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
        let mut best = Best {
            score: f64::NEG_INFINITY,
            fractional: fractionals[0],
            child_bounds: [CertifiedBound::TRIVIAL; 2],
            child_starts: [None, None],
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
                self.ranking.push((score, fractional));
            } else if score > best.score {
                (best.score, best.fractional) = (score, fractional);
            }
        }
        if !self.ranking.is_empty() {
            self.ranking.sort_unstable_by(|first, second| second.0.total_cmp(&first.0));
            let work = relaxation.get_work();
            let plan = self.plan_probes(uses_lockstep, depth);
            let is_tightened =
                self.branch_strongly(relaxation, state, plan, &mut best, activity, context);
            let iteration_count =
                (relaxation.get_work() - work) / relaxation.get_iteration_work() + 2.0;
            if self.is_top_node {
                self.add_top_credit(-iteration_count);
            } else if !is_probing_fully {
                self.strong_iteration_credit -= iteration_count;
            }
            if is_tightened? {
                return Ok(None);
            }
        }
        let Best { fractional, child_bounds, child_starts, .. } = best;
        let child_starts =
            child_starts.map(|start| start.map(|start| self.adopt_warm_start(start)));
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
        }
    }

    /// Returns whether the probed `fractional` replaced `best`.
    fn update_best(
        &self,
        best: &mut Best,
        fractional: Fractional,
        children: [Child; 2],
        activity: &ConflictActivity,
    ) -> bool {
        let mut forecast =
            self.history.get_forecast(fractional, self.history.get_overall_estimate());
        forecast.gains = children.each_ref().map(|child| child.gain);
        let score = self.compute_score(fractional, &forecast, activity);
        let is_better = score > best.score;
        if is_better {
            let child_bounds = children.each_ref().map(|child| child.bound);
            *best = Best {
                score,
                fractional,
                child_bounds,
                child_starts: children.map(|child| child.start),
            };
        }
        is_better
    }

    /// Probes `ranking` and updates `best`. Returns whether it tightened the domain.
    fn branch_strongly(
        &mut self,
        relaxation: &mut Relaxation,
        state: &State,
        ProbePlan { uses_lockstep, iteration_limit, lookahead, records_sums }: ProbePlan,
        best: &mut Best,
        activity: &ConflictActivity,
        context: &mut dyn SearchContext,
    ) -> Result<bool, Infeasible> {
        let (history, objective) = (self.history.clone(), relaxation.lp.get_objective_value());
        let prober = Prober { history, objective, iteration_limit, uses_lockstep };
        let candidates: Vec<Fractional> =
            self.ranking.iter().map(|&(_, fractional)| fractional).collect();
        let mut groups = candidates.chunks(prober.get_group_size());
        let work = (candidates.len().min(LOOKAHEAD) as u64 * prober.iteration_limit) as f64
            * relaxation.get_iteration_work();
        let idle_count =
            if work > MIN_SHARED_WORK { self.shared.signals.idle_count.load(Relaxed) } else { 0 };
        let mut shared_probes = (idle_count > 0).then(|| {
            SharedProbes::offer(&self.shared, &prober, relaxation, state, candidates.clone())
        });
        let (mut failure_count, mut node_bound, mut changes) =
            (0, CertifiedBound::TRIVIAL, Vec::new());
        let mut restart = None;
        let lookahead = lookahead + idle_count * prober.get_group_size();
        while failure_count < lookahead && changes.len() <= idle_count / 2 {
            let lockstep = self.lockstep.as_mut().filter(|_| uses_lockstep);
            let results = match &mut shared_probes {
                Some(probes) => probes.take_results(relaxation, lockstep, context),
                None => groups
                    .next()
                    .map(|group| prober.probe_group(relaxation, state, group, lockstep, context)),
            };
            let Some(results) = results else { break };
            for (fractional, children) in results {
                failure_count += 1;
                match children {
                    Outcome::Pruned { side, start }
                        if records_sums && self.history.is_sum(fractional.column) =>
                    {
                        *best = Best::from_pruned_side(fractional, side, start);
                        return Ok(false);
                    }
                    Outcome::Pruned { side, start } => {
                        changes.push(fractional.get_change(side.get_opposite()));
                        restart = start.or(restart);
                    }
                    Outcome::Open(children) => {
                        node_bound = node_bound.max(children[0].bound.min(children[1].bound));
                        if self.update_best(best, fractional, children, activity) {
                            failure_count = 0;
                        }
                    }
                }
            }
            if context.poll_request() == Request::Stop {
                break;
            }
        }
        best.child_bounds = best.child_bounds.map(|bound| bound.max(node_bound));
        changes.iter().try_for_each(|&change| relaxation.domain.apply_change(change))?;
        if let Some(state) = restart.map(|start| self.adopt_warm_start(start)) {
            relaxation.lp.restore_state(&state);
        }
        Ok(!changes.is_empty())
    }
}

#[derive(Clone, Copy)]
struct ProbePlan {
    uses_lockstep: bool,
    /// For each child.
    iteration_limit: u64,
    /// The probes end after this many candidates without a better one.
    lookahead: usize,
    /// Whether a sum with a pruned side becomes the branch. Only the path keeps its bound in other
    /// processes and under other roots (`journal/decisions/class-cuts.md`).
    records_sums: bool,
}

/// The candidate with the highest score so far.
struct Best {
    score: f64,
    fractional: Fractional,
    child_bounds: [CertifiedBound; 2],
    child_starts: [Option<WarmStart>; 2],
}

impl Best {
    /// `start` belongs to the other side.
    fn from_pruned_side(fractional: Fractional, side: Side, start: Option<WarmStart>) -> Self {
        let (mut child_bounds, mut child_starts) = ([CertifiedBound::TRIVIAL; 2], [None, None]);
        child_bounds[side as usize] = CertifiedBound::INFEASIBLE;
        child_starts[side.get_opposite() as usize] = start;
        Self { score: f64::INFINITY, fractional, child_bounds, child_starts }
    }
}
