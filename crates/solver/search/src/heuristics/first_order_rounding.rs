//! Rounds the solution of the first-order root, and solves for the remaining columns.
//!
//! On a large model that solution arrives long before a simplex basis, and this takes far less time
//! than a dive.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use shunter_clock::Instant;
use shunter_model::Problem;
use shunter_settings::{Switch, define_switch};
use shunter_task::{Job, RootRelaxation, TaskKind};
use shunter_tree::Side;

use super::locks::Locks;
use crate::{
    domain::Domain,
    heuristics::fixing::try_fix_columns,
    pool::{Heuristic, ThreadContext},
    relaxation::{Fractional, price_columns},
    sub_mip::SubMipSearch,
};

define_switch!(ROUNDING, "heuristic.first_order_rounding", true, "Rounding before a simplex root");

/// The time limit of a sub-MIP grows by this with each pass over the variants.
const TIME_LIMIT_STEP: Duration = Duration::from_secs(4);
/// A rounding is unlikely to beat an incumbent with a smaller relative gap.
const MIN_GAP: f64 = 0.05;

#[derive(Clone, Copy, Debug)]
struct Variant {
    /// The fraction of the fractional columns that is rounded.
    rounded_fraction: f64,
    /// The integral columns of lowest reduced cost that stay free, per fractional column.
    kernel_factor: usize,
}

const VARIANTS: [Variant; 4] = [
    Variant { rounded_fraction: 1.0, kernel_factor: 0 },
    Variant { rounded_fraction: 0.0, kernel_factor: 0 },
    Variant { rounded_fraction: 0.3, kernel_factor: 10 },
    Variant { rounded_fraction: 0.05, kernel_factor: 2 },
];

pub(super) struct FirstOrderRounding {
    job: Arc<Job>,
    /// Locked during an attempt.
    backoff: Mutex<Backoff>,
}

struct Backoff {
    due_at: Instant,
    /// The attempts since the last one that improved the incumbent.
    failure_count: u32,
}

impl FirstOrderRounding {
    pub fn new(job: Arc<Job>) -> Self {
        Self { job, backoff: Mutex::new(Backoff { due_at: Instant::now(), failure_count: 0 }) }
    }
}

impl Heuristic for FirstOrderRounding {
    fn get_name(&self) -> &'static str {
        "first-order rounding"
    }

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(&ROUNDING)
    }

    fn is_applicable(&self, _has_solution: bool) -> bool {
        let is_due =
            self.backoff.try_lock().is_some_and(|backoff| backoff.due_at <= Instant::now());
        self.job.get_relative_gap() > MIN_GAP
            && is_due
            && self.job.get_relaxation().is_some()
            && self.job.get_assignment().is_combiner[TaskKind::Tree]
    }

    fn get_weight(&self, _has_solution: bool) -> f64 {
        3.0
    }

    fn is_urgent(&self) -> bool {
        let failure_count = self.backoff.try_lock().map(|backoff| backoff.failure_count as usize);
        failure_count.is_some_and(|count| count < VARIANTS.len()) && self.is_applicable(true)
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        let Some(root) = self.job.get_relaxation() else { return };
        let Some(mut backoff) = self.backoff.try_lock_for(Duration::from_millis(1)) else { return };
        let (problem, start) = (context.shared.prepared.get_problem(), Instant::now());
        context.add_work(0.1 * problem.nonzero_count() as f64);
        let mut domain = Domain::new(problem);
        if domain.propagate().is_ok() {
            let variant = VARIANTS[call_index as usize % VARIANTS.len()];
            restrict_domain(problem, &root, variant, &mut domain, &|| context.should_stop());
            let (lower, upper) = domain.get_integer_bounds();
            let time_limit = TIME_LIMIT_STEP * (1 + call_index as u32 / VARIANTS.len() as u32);
            let work_limit = 0.25 * time_limit.as_micros() as f64;
            let mut search = SubMipSearch::new(context, problem, (&lower, &upper), work_limit);
            search.sub_mip.deadline = Some(Instant::now() + time_limit);
            let submit_solution = context.create_solution_sink();
            let end = search.solve(context, move |values| _ = submit_solution(values));
            tracing::debug!(?variant, ?end, elapsed = ?start.elapsed(), "first-order rounding");
        }
        backoff.failure_count = if context.has_improved() { 0 } else { backoff.failure_count + 1 };
        let failed_pass_count = backoff.failure_count / VARIANTS.len() as u32;
        backoff.due_at = Instant::now() + start.elapsed() * (2 * failed_pass_count).pow(2);
    }
}

/// Fixes columns near the values of `root`. A fixing that propagation refutes is skipped.
fn restrict_domain(
    problem: &Problem,
    root: &RootRelaxation,
    variant: Variant,
    domain: &mut Domain,
    should_stop: &dyn Fn() -> bool,
) {
    let (mut integral_columns, fractional_columns): (Vec<usize>, Vec<usize>) = (0..problem
        .column_count())
        .filter(|&column| problem.is_integer[column])
        .partition(|&column| root.values[column].fract() == 0.0);
    let create_fractional = |column: usize| Fractional {
        column,
        value: root.values[column],
        floor: root.values[column].floor(),
    };
    let mut fractionals = Vec::from_iter(fractional_columns.into_iter().map(create_fractional));
    fractionals.sort_by_key(|fractional| fractional.get_distance(Side::Up).to_bits());
    let rounded = &fractionals[..(variant.rounded_fraction * fractionals.len() as f64) as usize];
    let locks = Locks::new(problem);
    // A small value often switches on a flow, so rounding down is the likelier to be infeasible.
    let roundings = rounded.iter().map(|fractional| {
        let side = locks.get_free_side(fractional.column).unwrap_or(Side::Up);
        (fractional.column, fractional.get_change(side).value)
    });
    let reduced_costs = price_columns(&root.problem, &root.duals);
    integral_columns.sort_by_key(|&column| reduced_costs[column].abs().to_bits());
    let fixings = (integral_columns.iter().skip(variant.kernel_factor * fractionals.len()).rev())
        .map(|&column| (column, root.values[column]));
    try_fix_columns(domain, roundings.chain(fixings), should_stop);
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn variants_round_the_used_switch_up_or_free_the_cheapest_unused_one() {
        let (mut builder, mut flows) = (ProblemBuilder::default(), Vec::new());
        for cost in [1.0, 3.0, 2.0] {
            builder.add_column(cost, 0.0, 1.0, true);
        }
        for switch in 0..3 {
            let flow = builder.add_column(0.0, 0.0, f64::INFINITY, false);
            builder.add_row(f64::NEG_INFINITY, 0.0, [(switch, -100.0), (flow, 1.0)]);
            flows.push((flow, 1.0));
        }
        builder.add_row(1.0, 1.0, flows);
        let root = RootRelaxation {
            problem: builder.build(),
            values: vec![0.01, 0.0, 0.0, 1.0, 0.0, 0.0],
            duals: vec![-0.01, -0.01, -0.01, 0.01],
            round_count: 0,
            bound: 0.01,
            objective_limit: f64::INFINITY,
        };
        let get_bounds = |rounded_fraction, kernel_factor| {
            let (variant, mut domain) =
                (Variant { rounded_fraction, kernel_factor }, Domain::new(&root.problem));
            restrict_domain(&root.problem, &root, variant, &mut domain, &|| false);
            [0, 1, 2].map(|column| (domain.get_lower()[column], domain.get_upper()[column]))
        };
        assert_eq!(get_bounds(1.0, 0), [(1.0, 1.0), (0.0, 0.0), (0.0, 0.0)]);
        assert_eq!(get_bounds(0.0, 1), [(0.0, 1.0), (0.0, 0.0), (0.0, 1.0)]);
    }
}
