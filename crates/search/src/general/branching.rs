//! Reliability branching: pseudocosts, initialized by strong branching within a budget.

use std::sync::Arc;

use rand::Rng;
use shunter_engine::{Request, SearchContext};
use shunter_relax::{CertifiedBound, LpStatus, State};
use shunter_tree::Side;

use crate::{
    domain::Infeasible,
    pool::ThreadContext,
    pseudocosts::{Estimate, Pseudocosts},
    relaxation::{Fractional, INTEGRALITY_TOLERANCE, Relaxation},
    restriction::Restriction,
    root::RootModel,
};

/// Strong branching ends after this many candidates without a better one.
const LOOKAHEAD: usize = 8;
/// The strong branching iterations that each node iteration earns.
const STRONG_ITERATION_RATIO: f64 = 0.5;
/// The strong branching iterations that a pool may spend in advance.
const INITIAL_STRONG_ITERATION_COUNT: f64 = 100_000.0;

pub(super) enum Selection {
    Branch {
        fractional: Fractional,
        first_side: Side,
        child_bounds: [CertifiedBound; 2],
    },
    /// One child was pruned, and the domain now equals the other one.
    Tightened,
}

/// The result of strong branching on one child.
#[derive(Clone, Copy)]
struct Probe {
    gain: f64,
    bound: CertifiedBound,
}

pub(super) struct Brancher {
    pseudocosts: Arc<Pseudocosts>,
    columns: Arc<Restriction>,
    reliability: u32,
    /// Breaks ties differently in each thread and process.
    tie_break_seed: u64,
    strong_iteration_credit: f64,
    mean_node_iteration_count: f64,
    ranking: Vec<(f64, Fractional)>,
    child_fractionals: Vec<Fractional>,
}

impl Brancher {
    pub fn new(root: &RootModel, context: &mut ThreadContext) -> Self {
        let shared = context.shared;
        let credit =
            INITIAL_STRONG_ITERATION_COUNT / f64::from(1 + 20 * shared.settings.sub_mip_depth);
        Self {
            pseudocosts: shared.pseudocosts.clone(),
            columns: root.columns.clone(),
            reliability: shared.settings.reliability,
            tie_break_seed: context.random.random::<u64>() | 1,
            strong_iteration_credit: credit / (shared.thread_count as f64).sqrt(),
            mean_node_iteration_count: 25.0,
            ranking: Vec::new(),
            child_fractionals: Vec::new(),
        }
    }

    pub fn record_node_lp(&mut self, iteration_count: u64) {
        self.strong_iteration_credit += STRONG_ITERATION_RATIO * (iteration_count + 2) as f64;
        self.mean_node_iteration_count +=
            0.02 * (iteration_count as f64 - self.mean_node_iteration_count);
    }

    pub fn record_gain(&self, fractional: Fractional, side: Side, gain: f64) {
        let column = self.columns.get_full_column(fractional.column);
        self.pseudocosts.record_gain(column, side, gain / fractional.get_distance(side).max(1e-3));
    }

    pub fn record_inferences(&self, column: usize, side: Side, inference_count: usize) {
        self.pseudocosts.record_inferences(
            self.columns.get_full_column(column),
            side,
            inference_count,
        );
    }

    pub fn record_outcome(&self, column: usize, side: Side, is_pruned: bool) {
        self.pseudocosts.record_outcome(self.columns.get_full_column(column), side, is_pruned);
    }

    /// Chooses among `fractionals`. `state` is the node's LP state, which is restored afterwards.
    pub fn select_branch(
        &mut self,
        relaxation: &mut Relaxation,
        state: &State,
        fractionals: &[Fractional],
        context: &mut dyn SearchContext,
    ) -> Result<Selection, Infeasible> {
        let overall = self.pseudocosts.get_overall_estimate();
        let (mut best_score, mut best) = (f64::NEG_INFINITY, fractionals[0]);
        let mut best_bounds = [CertifiedBound::TRIVIAL; 2];
        self.ranking.clear();
        for &fractional in fractionals {
            let estimates = self.get_estimates(fractional.column);
            let gains = estimate_gains(fractional, &estimates, &overall);
            let score = self.compute_score(fractional, gains, &estimates, &overall);
            let is_reliable =
                |estimate: &Estimate| estimate.unit_gain.sample_count >= self.reliability;
            if self.strong_iteration_credit > 0.0 && !estimates.iter().all(is_reliable) {
                self.ranking.push((score, fractional));
            } else if score > best_score {
                (best_score, best) = (score, fractional);
            }
        }
        self.ranking.sort_unstable_by(|first, second| second.0.total_cmp(&first.0));
        let objective = relaxation.lp.get_objective_value();
        let (mut failure_count, mut node_bound) = (0, CertifiedBound::TRIVIAL);
        for rank in 0..self.ranking.len() {
            let fractional = self.ranking[rank].1;
            let mut probes = [Probe { gain: 0.0, bound: CertifiedBound::TRIVIAL }; 2];
            for side in [Side::Up, Side::Down] {
                let Ok(probe) =
                    self.probe_child(relaxation, state, objective, fractional, side, context)
                else {
                    relaxation.domain.apply_change(fractional.get_change(side.get_opposite()))?;
                    return Ok(Selection::Tightened);
                };
                probes[side as usize] = probe;
            }
            node_bound = node_bound.max(probes[0].bound.min(probes[1].bound));
            let estimates = self.get_estimates(fractional.column);
            let gains = probes.map(|probe| probe.gain);
            let score = self.compute_score(fractional, gains, &estimates, &overall);
            failure_count += 1;
            if score > best_score {
                (best_score, best, failure_count) = (score, fractional, 0);
                best_bounds = probes.map(|probe| probe.bound);
            }
            if failure_count >= LOOKAHEAD || context.poll_request() == Request::Stop {
                break;
            }
        }
        Ok(Selection::Branch {
            fractional: best,
            first_side: self.choose_first_side(best, &overall),
            child_bounds: best_bounds.map(|bound| bound.max(node_bound)),
        })
    }

    #[inline]
    fn get_estimates(&self, column: usize) -> [Estimate; 2] {
        let column = self.columns.get_full_column(column);
        Side::BOTH.map(|side| self.pseudocosts.get_estimate(column, side))
    }

    /// The product of the gains decides. Inferences and prune rates order the columns of a
    /// degenerate LP, whose gains are all zero.
    #[inline]
    fn compute_score(
        &self,
        fractional: Fractional,
        gains: [f64; 2],
        [down, up]: &[Estimate; 2],
        overall: &Estimate,
    ) -> f64 {
        let combine = |down: f64, up: f64, mean: f64, floor: f64| {
            let floor = (floor * mean).max(1e-9);
            let product = down.max(floor) * up.max(floor);
            product / (product + (mean * mean).max(1e-12))
        };
        let noise = (fractional.column as u64 + 1).wrapping_mul(self.tie_break_seed) >> 54;
        let secondary =
            combine(down.inference_count, up.inference_count, overall.inference_count, 0.1)
                + combine(down.prune_rate, up.prune_rate, overall.prune_rate, 0.1);
        (combine(gains[0], gains[1], overall.unit_gain.value.into(), 1e-3) + 1e-4 * secondary)
            * (1.0 + 1e-7 * noise as f64)
    }

    fn choose_first_side(&self, fractional: Fractional, overall: &Estimate) -> Side {
        let estimates = self.get_estimates(fractional.column);
        let [down, up] = estimate_gains(fractional, &estimates, overall);
        let [down_inferences, up_inferences] =
            estimates.map(|estimate| estimate.inference_count + 1.0);
        if (down + 1e-9) * up_inferences < (up + 1e-9) * down_inferences.min(up_inferences) {
            Side::Down
        } else {
            Side::Up
        }
    }

    /// Solves one child for a few iterations and undoes it. Fails if the child is pruned.
    fn probe_child(
        &mut self,
        relaxation: &mut Relaxation,
        state: &State,
        objective: f64,
        fractional: Fractional,
        side: Side,
        context: &mut dyn SearchContext,
    ) -> Result<Probe, Infeasible> {
        let trail_length = relaxation.domain.get_trail_length();
        let propagation = relaxation.domain.apply_change(fractional.get_change(side));
        let inference_count = relaxation.domain.get_trail_length() - trail_length;
        self.record_inferences(fractional.column, side, inference_count.saturating_sub(1));
        let probe = propagation.and_then(|()| {
            let (status, child_objective, bound) = self.solve_child(relaxation, context);
            relaxation.lp.restore_state(state);
            let gain = (child_objective - objective).max(0.0);
            if matches!(
                status,
                LpStatus::Optimal | LpStatus::ObjectiveLimit | LpStatus::IterationLimit
            ) {
                self.record_gain(fractional, side, gain);
            }
            let is_pruned = bound.get_value() > context.get_threshold();
            if is_pruned { Err(Infeasible) } else { Ok(Probe { gain, bound }) }
        });
        relaxation.domain.backtrack(trail_length);
        self.record_outcome(fractional.column, side, probe.is_err());
        probe
    }

    fn solve_child(
        &mut self,
        relaxation: &mut Relaxation,
        context: &mut dyn SearchContext,
    ) -> (LpStatus, f64, CertifiedBound) {
        let iteration_limit = (2.0 * self.mean_node_iteration_count).clamp(10.0, 500.0) as u64;
        let iteration_count = relaxation.lp.get_iteration_count();
        let status = relaxation.estimate_lp(context, iteration_limit);
        self.strong_iteration_credit -=
            (relaxation.lp.get_iteration_count() - iteration_count + 2) as f64;
        let objective = relaxation.lp.get_objective_value();
        if status == LpStatus::Optimal {
            relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut self.child_fractionals);
            if self.child_fractionals.is_empty() {
                context.submit_solution(relaxation.lp.get_column_values());
            }
        }
        (status, objective, relaxation.certify_bound(context))
    }
}

#[inline]
fn estimate_gains(
    fractional: Fractional,
    estimates: &[Estimate; 2],
    overall: &Estimate,
) -> [f64; 2] {
    Side::BOTH.map(|side| {
        let own = estimates[side as usize].unit_gain;
        let unit_gain = if own.sample_count > 0 { own } else { overall.unit_gain };
        f64::from(unit_gain.value) * fractional.get_distance(side)
    })
}
