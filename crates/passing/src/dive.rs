//! One run of belief propagation, whose reinforcement grows until the tables agree.

use rand::Rng;
use shunter_lns::{Move, WorkingPoint};
use shunter_model::Problem;

use crate::{
    Equilibrium, FactorGraph, Threads, decoding::fit_single_columns, factors::Sweep,
    messages::Messages,
};

/// The sum of the reinforcement rates up to a progress of 1 is a third of this.
const REINFORCEMENT: f64 = 2.0;

/// From this progress on, the coupling rises at this rate, which removes the last conflicts.
const GROWTH_PROGRESS: f64 = 1.0;
const COUPLING_GROWTH: f64 = 0.04;
/// From this progress on, reinforcement is this much stronger. A conflict erases the messages of a whole
/// station, and the fields then restore its decisions.
const LATE_PROGRESS: f64 = 1.1;
const LATE_REINFORCEMENT_FACTOR: f64 = 5.0;
/// See [`Sweep::max_skip_count`]. The equilibrium skips nothing, because it extrapolates the drift.
const MAX_SKIP_COUNT: f32 = 10.0;
/// No part of a fleet is reserved from this progress on.
const RESERVE_PROGRESS: f64 = 1.4;
/// Points are decoded from this progress on, at these intervals of progress and sweeps.
const FIRST_DECODED_PROGRESS: f64 = 0.8;
const DECODING_INTERVALS: (f64, usize) = (0.01, 10);
/// A dive ends after this much progress, and at least so many sweeps, without a better point.
const STALL_PROGRESS: f64 = 0.3;
const MIN_STALL_SWEEP_COUNT: f64 = 80.0;
/// A dive with conflicts ends within these limits.
const MIN_PROGRESS: f64 = 1.7;
const MAX_PROGRESS: f64 = 3.0;
/// Points with more violated rows differ in one connected part.
const MAX_MERGED_COUNT: usize = 400;
/// What the repair of a violated row is expected to cost, in typical costs.
const VIOLATION_COST: f64 = 4.0;

/// An integral point within the column bounds.
pub struct DivePoint {
    pub values: Vec<f64>,
    pub violation_count: usize,
    /// Whether a row without a price is violated.
    has_conflicts: bool,
    /// The objective that its repair is expected to have.
    pub score: f64,
    pub sweep_count: usize,
}

pub struct Dive {
    /// The sweeps up to a progress of 1, at which most tables are decided.
    sweep_count: usize,
    /// That of the equilibrium.
    first_sweep: Sweep,
    messages: Messages,
    sweep_index: usize,
    /// The dive ends at this many violated rows, which a repair can take over.
    pub tolerated_count: usize,
    /// With the progress at which the dive ends unless it finds a better one.
    best: Option<(DivePoint, f64)>,
    /// Keeps its activities between merges, which change few of them.
    merged_point: Option<WorkingPoint>,
}

impl Dive {
    pub fn new(equilibrium: &Equilibrium, sweep_count: usize, random: &mut impl Rng) -> Self {
        let (messages, first_sweep) =
            (equilibrium.messages.fork_messages(random), equilibrium.sweep);
        Self {
            sweep_count,
            first_sweep,
            messages,
            sweep_index: 0,
            tolerated_count: 0,
            best: None,
            merged_point: None,
        }
    }

    fn plan_sweep(&self, progress: f64) -> Sweep {
        let factor = if progress > LATE_PROGRESS { LATE_REINFORCEMENT_FACTOR } else { 1.0 };
        Sweep {
            reserve: self.first_sweep.reserve
                * (1.0 - (progress / RESERVE_PROGRESS).powi(2)).max(0.0),
            coupling: 1.0 + (COUPLING_GROWTH * (progress - GROWTH_PROGRESS)).max(0.0) as f32,
            reinforcement: (factor * REINFORCEMENT * progress.powi(2) / self.sweep_count as f64)
                as f32,
            max_skip_count: MAX_SKIP_COUNT,
            ..self.first_sweep
        }
    }

    pub async fn find_point(
        &mut self,
        problem: &Problem,
        graph: &FactorGraph,
        threads: &mut Threads,
    ) -> DivePoint {
        let sweep_count = self.sweep_count as f64;
        let decoding_interval =
            DECODING_INTERVALS.1.max((DECODING_INTERVALS.0 * sweep_count) as usize);
        loop {
            let progress = self.sweep_index as f64 / sweep_count;
            if let Some((point, _)) = self.best.take_if(|best| progress > best.1) {
                return point;
            }
            let sweep = self.plan_sweep(progress);
            self.messages.run_sweep(graph, &sweep, threads.request_executor().await);
            self.sweep_index += 1;
            if progress >= FIRST_DECODED_PROGRESS
                && self.sweep_index.is_multiple_of(decoding_interval)
            {
                self.decode_point(problem, graph, progress);
            }
        }
    }

    fn decode_point(&mut self, problem: &Problem, graph: &FactorGraph, progress: f64) {
        let tuples = self.messages.list_best_tuples(graph);
        let mut point = rate_point(problem, graph, graph.decoder.decode_tuples(problem, &tuples));
        let (objective, violation_count) = (point.score, point.violation_count);
        // Once the tables agree, they no longer follow the prices.
        let is_frozen = !point.has_conflicts;
        let mut best_score = f64::INFINITY;
        if let Some((best, _)) = &self.best {
            best_score = best.score;
            if point.violation_count.max(best.violation_count) <= MAX_MERGED_COUNT {
                let [first, second] =
                    if point.score < best.score { [&point, best] } else { [best, &point] };
                let create_point = || WorkingPoint::new(problem, first.values.clone());
                let merged = self.merged_point.get_or_insert_with(create_point);
                merge_points(merged, &first.values, &second.values);
                let merged = rate_point(problem, graph, merged.get_values().to_vec());
                if merged.score < point.score {
                    point = merged;
                }
            }
        }
        tracing::trace!(
            self.sweep_index,
            objective,
            violation_count,
            point.score,
            point.violation_count,
            "decoded"
        );
        point.sweep_count = self.sweep_index;
        let stall = STALL_PROGRESS.max(MIN_STALL_SWEEP_COUNT / self.sweep_count as f64);
        if point.score < best_score - 1e-6 * graph.cost_scale {
            self.best = Some((point, (progress + stall).clamp(MIN_PROGRESS, MAX_PROGRESS)));
        }
        if let Some((best, end)) = &mut self.best
            && (is_frozen || !best.has_conflicts || best.violation_count <= self.tolerated_count)
        {
            *end = 0.0;
        }
    }
}

/// Sets `point` to `values` with those independent parts of `other` that remove a violation or gain. Conflicts
/// flare up in some places while they end in others, so no single sweep has few.
fn merge_points(point: &mut WorkingPoint, values: &[f64], other: &[f64]) {
    point.set_values(values);
    point.apply_move(&Move::from_difference(values, other));
}

fn rate_point(problem: &Problem, graph: &FactorGraph, mut values: Vec<f64>) -> DivePoint {
    let violations = fit_single_columns(problem, &mut values);
    // The total of an exceeded fleet stays at its bound, so the objective omits the further vehicles.
    let get_excess_cost =
        |(row, violation): &(usize, f64)| Some(violation * graph.row_prices.get(row)?);
    let excess_costs = Vec::from_iter(violations.iter().filter_map(get_excess_cost));
    let violation_count = violations.len();
    let score = problem.compute_objective(&values)
        + VIOLATION_COST * graph.cost_scale * violation_count as f64
        + excess_costs.iter().sum::<f64>();
    let has_conflicts = excess_costs.len() < violation_count;
    DivePoint { values, violation_count, has_conflicts, score, sweep_count: 0 }
}

#[cfg(test)]
mod tests {
    use crate::testing::*;

    #[test]
    fn dives_are_feasible_and_reproducible_on_one_thread() {
        for problem in (0..5).map(build_circulation) {
            let (mut point, bound) = run_dive(&problem, 300, 1).unwrap();
            assert_eq!(point.values, run_dive(&problem, 300, 1).unwrap().0.values);
            let objective =
                shunter_acceptance::accept_solution(&problem, &mut point.values).unwrap();
            assert!(objective < 1.3 * bound, "objective {objective}, relaxation {bound}");
        }
    }

    #[test]
    fn damaged_structures_give_integral_points_within_the_bounds() {
        let mut point_count = 0;
        for seed in 0..120 {
            let problem = damage_problem(
                &build_circulation(seed),
                [0.005, 0.03, 0.2][seed as usize % 3],
                seed,
            );
            let Some((point, _)) = run_dive(&problem, 20, 1 + seed as usize % 2) else { continue };
            for (column, value) in point.values.iter().enumerate() {
                assert!(
                    (problem.column_lower[column]..=problem.column_upper[column]).contains(value)
                        && (!problem.is_integer[column] || value.fract() == 0.0),
                    "seed {seed}: column {column} is {value}"
                );
            }
            point_count += 1;
        }
        assert!(point_count > 60, "only {point_count} problems have a graph");
    }
}
