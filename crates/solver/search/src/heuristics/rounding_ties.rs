//! Finds a solution within the objective limit among points that tie but for the rounding of long costs.
//!
//! The simplex method cannot see a slope of 1e-16, so the tree would move along such ties by single units. This
//! search keeps the multiple of the objective's step, and minimizes the magnified rounding.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use shunter_model::Problem;
use shunter_presolve::split_costs;
use shunter_task::SubMip;
use shunter_tree::Frontier;

use crate::{
    objective_row::add_dense_row,
    pool::{Heuristic, Shared, ThreadContext},
    sources::is_large,
    sub_mip::{SubMipEnd, SubMipSearch},
};

const FIRST_WORK_LIMIT: f64 = 50_000.0;
const MAX_ATTEMPT_COUNT: u32 = 10;
/// With these, the attempts get about half as much work as the tree.
const SHARE_FACTOR: f64 = 10.0;
const WEIGHT: f64 = 30.0;

struct RoundingTieSearch {
    problem: Problem,
    threshold: f64,
    /// In the original problem.
    tied_objective: f64,
    completed_count: AtomicU32,
}

/// Registers the search of the points that tie with `values`, whose `objective` the objective limit has refused.
pub(crate) fn register_tie_search(shared: &Shared, objective: f64, values: &[f64]) {
    let original = &shared.original;
    if !shared.settings.uses_auxiliary_searches || is_large(original) {
        return;
    }
    let Some((limit, (multiples, deviations))) =
        shared.get_objective_limit().zip(split_costs(original))
    else {
        return;
    };
    let evaluate_terms =
        |factors: &[f64]| factors.iter().zip(values).map(|(a, x)| a * x).sum::<f64>();
    let scale = deviations.iter().map(|deviation| deviation.abs()).fold(0.0, f64::max);
    let costs = Vec::from_iter(deviations.iter().map(|deviation| deviation / scale));
    let threshold = (limit.next_up() - objective.next_down()) / scale;
    if !threshold.is_finite() {
        return;
    }
    let step_count = evaluate_terms(&multiples);
    let problem = Problem {
        objective_offset: -evaluate_terms(&costs),
        objective: costs.into(),
        ..add_dense_row(original, &multiples, (step_count, step_count))
    };
    let search = Arc::new(RoundingTieSearch {
        problem,
        threshold,
        tied_objective: objective,
        completed_count: 0.into(),
    });
    shared.update_state(|state| state.heuristics.register_heuristic(search));
}

impl Heuristic for RoundingTieSearch {
    fn get_name(&self) -> &'static str {
        "rounding ties"
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        !has_solution && self.completed_count.load(Relaxed) < MAX_ATTEMPT_COUNT
    }

    fn get_weight(&self, _has_solution: bool) -> f64 {
        WEIGHT
    }

    fn get_share_factor(&self) -> f64 {
        if self.is_applicable(false) { SHARE_FACTOR } else { 1.0 }
    }

    fn observe_frontier(&self, frontier: &Frontier, _search_work: f64) {
        if frontier.get_cutoff().prunes(self.tied_objective) {
            self.completed_count.store(MAX_ATTEMPT_COUNT, Relaxed);
        }
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        let (index, parent) = (self.completed_count.load(Relaxed), context.shared.clone());
        let work_limit = FIRST_WORK_LIMIT * f64::from(1 << index);
        let sub_mip =
            SubMip { threshold: self.threshold, ..SubMip::new(&self.problem, work_limit) };
        let search = SubMipSearch { uses_reduced_basis: true, ..sub_mip.into() };
        let end = search
            .solve(context, move |values| _ = parent.submit_original_solution(values.to_vec()));
        if end == SubMipEnd::Exhausted {
            self.completed_count.store(MAX_ATTEMPT_COUNT, Relaxed);
        } else if !context.should_stop() {
            self.completed_count.fetch_max(index + 1, Relaxed);
        }
    }
}
