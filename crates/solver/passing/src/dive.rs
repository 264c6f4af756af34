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
/// Only the lasting reserve of a fleet remains from this progress on.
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
/// The excess of a row is large from this share of its usage and this many of its largest coefficients on.
const LARGE_EXCESS: (f64, f64) = (0.02, 3.0);

/// An integral point within the column bounds.
pub struct DivePoint {
    pub values: Vec<f64>,
    pub violation_count: usize,
    /// Whether a row without a price is violated.
    has_conflicts: bool,
    /// Whether a row with a price is exceeded by more than a repair is likely to save.
    pub has_large_excess: bool,
    /// The objective that its repair is expected to have.
    pub score: f64,
    pub sweep_count: usize,
}

pub struct Dive {
    /// The sweeps up to a progress of 1, at which most tables are decided.
    sweep_count: usize,
    /// That of the equilibrium.
    first_sweep: Sweep,
    /// The part of its reserve that does not fade.
    lasting_reserve: f64,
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
            lasting_reserve: equilibrium.get_lasting_reserve(),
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
            reserve: self.lasting_reserve
                + (self.first_sweep.reserve - self.lasting_reserve)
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
    let has_large_excess = violations.iter().any(|&(row, violation)| {
        graph.row_prices.contains_key(&row) && is_large_excess(problem, &values, row, violation)
    });
    DivePoint { values, violation_count, has_conflicts, has_large_excess, score, sweep_count: 0 }
}

fn is_large_excess(problem: &Problem, values: &[f64], row: usize, violation: f64) -> bool {
    let (mut usages, mut largest) = ([0.0; 2], 0.0);
    for (column, value) in problem.get_row(row).iter() {
        usages[usize::from(value < 0.0)] += (value * values[column]).abs();
        largest = value.abs().max(largest);
    }
    violation >= (LARGE_EXCESS.0 * usages[0].max(usages[1])).max(LARGE_EXCESS.1 * largest)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    #[test]
    fn an_excess_is_large_both_in_units_and_as_a_share() {
        let mut builder = shunter_model::ProblemBuilder::default();
        let column = builder.add_column(1.0, 0.0, 1000.0, true);
        builder.add_row(f64::NEG_INFINITY, 0.0, [(column, 2.0)]);
        let problem = builder.build();
        for (value, violation, expected) in
            [(100.0, 6.0, true), (10.0, 4.0, false), (500.0, 6.0, false)]
        {
            assert_eq!(is_large_excess(&problem, &[value], 0, violation), expected);
        }
    }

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
