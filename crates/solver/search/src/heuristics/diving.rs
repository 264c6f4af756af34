//! Dives: round a fractional column, propagate and solve the LP again, until it is integral.

use std::sync::Arc;

use rand::Rng;
use shunter_engine::{SearchContext, Submission};
use shunter_relax::{LpStatus, State};
use shunter_settings::{Switch, define_switch};
use shunter_tree::Side;

use super::locks::Locks;
use crate::{
    domain::Infeasible,
    learning::{ConflictLimits, Learner},
    pool::{Heuristic, ThreadContext},
    relaxation::{Fractional, INTEGRALITY_TOLERANCE, Relaxation},
    root::{NodeSample, RootModel},
};

define_switch!(ROUND_UP, "heuristic.dive_round_up", true, "LP dives that round up");
define_switch!(COEFFICIENT, "heuristic.dive_coefficient", true, "LP dives by locks");
define_switch!(VECTOR_LENGTH, "heuristic.dive_vector_length", true, "LP dives by cost per row");
define_switch!(PSEUDOCOST, "heuristic.dive_pseudocost", true, "LP dives by pseudocosts");
define_switch!(GUIDED, "heuristic.dive_guided", true, "LP dives toward the incumbent");

/// A dive gives up after this many roundings that had to be reversed.
const MAX_BACKTRACK_COUNT: usize = 30;
/// With more fractional columns than this, one LP solve follows several roundings.
const FRACTIONAL_COUNT_PER_ROUNDING: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DiveRule {
    /// Raises the column that is closest to its ceiling.
    RoundUp,
    /// Rounds toward the side with fewer locks.
    Coefficient,
    /// Rounds the column whose cost per covered row is lowest against the objective.
    VectorLength,
    /// Rounds the column whose other side would cost the most.
    Pseudocost,
    /// Rounds toward the incumbent.
    Guided,
}

impl DiveRule {
    pub const ALL: [Self; 5] =
        [Self::RoundUp, Self::Coefficient, Self::Guided, Self::VectorLength, Self::Pseudocost];
}

pub(super) struct Diving {
    pub root: Arc<RootModel>,
    pub locks: Arc<Locks>,
    pub rule: DiveRule,
}

impl Heuristic for Diving {
    fn get_name(&self) -> &'static str {
        match self.rule {
            DiveRule::RoundUp => "round-up dive",
            DiveRule::Coefficient => "coefficient dive",
            DiveRule::VectorLength => "vector length dive",
            DiveRule::Pseudocost => "pseudocost dive",
            DiveRule::Guided => "guided dive",
        }
    }

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(match self.rule {
            DiveRule::RoundUp => &ROUND_UP,
            DiveRule::Coefficient => &COEFFICIENT,
            DiveRule::VectorLength => &VECTOR_LENGTH,
            DiveRule::Pseudocost => &PSEUDOCOST,
            DiveRule::Guided => &GUIDED,
        })
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        has_solution || self.rule != DiveRule::Guided
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        context.columns = Some(self.root.columns.clone());
        let (mut learner, mut relaxation) =
            Learner::new(context.shared, &self.root, ConflictLimits::TREE);
        let node = (!call_index.is_multiple_of(4)).then(|| self.root.get_node_sample()).flatten();
        if learner.synchronize_root(&mut relaxation, context).is_ok()
            && node.is_none_or(|node| load_node(&mut relaxation, &node).is_ok())
        {
            let is_first = call_index == 0 && context.shared.seed == 0;
            let incumbent = context.get_incumbent_values().unwrap_or_default();
            self.run_dive(context, &mut relaxation, &incumbent, if is_first { 0.0 } else { 1.0 });
        }
        learner.collect_conflicts(&mut relaxation.domain);
        learner.publish_conflicts(context);
        context.add_work(relaxation.take_work());
    }
}

fn load_node(relaxation: &mut Relaxation, node: &NodeSample) -> Result<(), Infeasible> {
    relaxation.lp.set_basis(&node.basis);
    node.changes.iter().try_for_each(|&change| relaxation.domain.tighten_bound(change))?;
    relaxation.domain.propagate()
}

impl Diving {
    /// `noise` is the relative size of the random changes to the scores.
    fn run_dive(
        &self,
        context: &mut ThreadContext,
        relaxation: &mut Relaxation,
        incumbent: &[f64],
        noise: f64,
    ) {
        let root_iteration_count = relaxation.lp.get_iteration_count();
        let iteration_limit = 1000 + root_iteration_count;
        let (mut fractionals, mut state) = (Vec::new(), State::default());
        let mut status = relaxation.estimate_lp(context, iteration_limit);
        let mut backtrack_count = 0;
        // The count of steps is bounded because an unbounded integer column can be rounded forever.
        for _ in 0..100 + 2 * relaxation.problem.column_count() {
            if status != LpStatus::Optimal
                || backtrack_count > MAX_BACKTRACK_COUNT
                || relaxation.lp.get_iteration_count() > root_iteration_count + 5 * iteration_limit
                || context.should_stop()
            {
                return;
            }
            relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut fractionals);
            if fractionals.is_empty() {
                if relaxation.solve_lp(context) == LpStatus::Optimal {
                    relaxation.submit_lp_solution(context);
                }
                return;
            }
            self.try_simple_rounding(context, relaxation, &fractionals);
            let roundings = self.choose_roundings(context, &fractionals, incumbent, noise);
            let (first, first_side) = roundings[0];
            let trail_length = relaxation.domain.get_trail_length();
            relaxation.lp.save_state(&mut state);
            let flipped = [(first, first_side.get_opposite())];
            let single = (roundings.len() > 1).then_some(&roundings[..1]);
            for step in [Some(&roundings[..]), single, Some(&flipped)].into_iter().flatten() {
                let domain = &mut relaxation.domain;
                let is_feasible = (step.iter()).all(|&(fractional, side)| {
                    domain.apply_change(fractional.get_change(side)).is_ok()
                });
                status = match is_feasible {
                    true => relaxation.estimate_lp(context, iteration_limit),
                    false => LpStatus::Infeasible,
                };
                if status == LpStatus::Optimal {
                    break;
                }
                if is_feasible && status == LpStatus::Infeasible {
                    relaxation.learn_conflict_from_lp(status, context.get_threshold());
                }
                backtrack_count += 1;
                relaxation.domain.backtrack(trail_length);
                relaxation.lp.restore_state(&state);
            }
        }
    }

    /// Submits the point that results if every fractional column has a side without locks.
    fn try_simple_rounding(
        &self,
        context: &mut ThreadContext,
        relaxation: &Relaxation,
        fractionals: &[Fractional],
    ) -> Option<Submission> {
        let round = |fractional: &Fractional| {
            Some(fractional.get_change(self.locks.get_free_side(fractional.column)?).value)
        };
        let mut objective = relaxation.lp.get_objective_value();
        for fractional in fractionals {
            let cost = relaxation.problem.objective[fractional.column];
            objective += cost * (round(fractional)? - fractional.value);
        }
        if objective > context.get_threshold() {
            return None;
        }
        let mut values = relaxation.lp.get_column_values().to_vec();
        for fractional in fractionals {
            values[fractional.column] = round(fractional)?;
        }
        Some(context.submit_solution(&values))
    }

    /// Returns the next roundings, the most promising one first.
    fn choose_roundings(
        &self,
        context: &mut ThreadContext,
        fractionals: &[Fractional],
        incumbent: &[f64],
        noise: f64,
    ) -> Vec<(Fractional, Side)> {
        let mut scored: Vec<_> = (fractionals.iter())
            .map(|&fractional| {
                let (side, penalty) = self.rate_rounding(context, fractional, incumbent);
                (penalty * (1.0 + noise * context.random.random::<f64>()), fractional, side)
            })
            .collect();
        scored.sort_unstable_by(|first, second| first.0.total_cmp(&second.0));
        let is_small_step =
            |(_, fractional, side): &&(f64, Fractional, Side)| fractional.get_distance(*side) < 0.4;
        let further =
            scored[1..=scored.len() / FRACTIONAL_COUNT_PER_ROUNDING].iter().filter(is_small_step);
        scored[..1].iter().chain(further).map(|&(_, fractional, side)| (fractional, side)).collect()
    }

    /// Returns the side for `fractional`, and a non-negative penalty. The lowest is rounded first.
    fn rate_rounding(
        &self,
        context: &ThreadContext,
        fractional: Fractional,
        incumbent: &[f64],
    ) -> (Side, f64) {
        let (problem, column) = (&self.root.relaxation.problem, fractional.column);
        let pick_side = |is_up: bool| if is_up { Side::Up } else { Side::Down };
        let with_distance = |side: Side| (side, fractional.get_distance(side));
        match self.rule {
            DiveRule::RoundUp => with_distance(Side::Up),
            DiveRule::Guided => with_distance(pick_side(incumbent[column] > fractional.value)),
            DiveRule::Coefficient => {
                let [down, up] = self.locks.get_counts(column);
                let side =
                    if down == up { fractional.get_nearest_side() } else { pick_side(up < down) };
                (side, (1.0 + f64::from(down.min(up))) * fractional.get_distance(side))
            }
            DiveRule::VectorLength => {
                let (cost, length) = (problem.objective[column], problem.get_column(column).len());
                let side = pick_side(cost >= 0.0);
                (side, (cost.abs() + 1e-6) * fractional.get_distance(side) / (length + 1) as f64)
            }
            DiveRule::Pseudocost => {
                let full_column = self.root.columns.get_full_column(column);
                let [down, up] = Side::BOTH.map(|side| {
                    let estimate = context.shared.pseudocosts.get_estimate(full_column, side);
                    (f64::from(estimate.unit_gain.value) + 1e-6) * fractional.get_distance(side)
                });
                (pick_side(up < down), down.min(up) / down.max(up))
            }
        }
    }
}
