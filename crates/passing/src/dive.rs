//! One run of belief propagation, whose reinforcement grows until the tables agree.

use rand::Rng;
use shunter_model::Problem;

use crate::{
    FactorGraph, Threads, decoding::fit_single_columns, factors::Sweep, messages::Messages,
};

/// This share of the sweeps has no reinforcement.
const WARM_UP_SHARE: f64 = 0.1;
/// The sum of the reinforcement rates up to a progress of 1 is a third of this.
const REINFORCEMENT: f64 = 2.0;

/// From this progress on, the coupling rises at this rate, which removes the last conflicts.
const GROWTH_PROGRESS: f64 = 1.0;
const COUPLING_GROWTH: f64 = 0.1;
/// Without and with [`FactorGraph::has_choices`]. At 0.85, the messages of crew duties diverge.
const STEPS: [f32; 2] = [0.85, 0.65];
/// The cost of an infeasible state, in vehicles. With less, a conflict replaces a vehicle.
const CONFLICT_COST: f64 = 1.5;
/// The limits of that cost, in bits. Below, the last conflicts lose their direction, and above they spread.
const CONFLICT_BITS: (f64, f64) = (150.0, 800.0);
/// A fleet grows while the tables freeze, and then no longer follows its price. So this share of it is
/// reserved at first, and none from this progress on.
const RESERVE: f64 = 0.04;
const RESERVE_PROGRESS: f64 = 1.4;
/// Points are decoded from this progress on, at these intervals of progress and sweeps.
const FIRST_DECODED_PROGRESS: f64 = 0.8;
const DECODING_INTERVALS: (f64, usize) = (0.01, 10);
/// A dive ends after this much progress without a better point.
const STALL_PROGRESS: f64 = 0.3;
const MAX_PROGRESS: f64 = 2.5;
/// What the repair of a violated row is expected to cost, in typical costs.
const VIOLATION_COST: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
pub struct DiveSettings {
    /// In typical costs.
    pub temperature: f64,
    /// The sweeps up to a progress of 1, at which most tables are decided.
    pub sweep_count: usize,
}

/// An integral point within the column bounds.
pub struct DivePoint {
    pub values: Vec<f64>,
    pub violation_count: usize,
    /// The objective that its repair is expected to have.
    pub score: f64,
}

pub struct Dive {
    pub settings: DiveSettings,
    messages: Messages,
    sweep_index: usize,
    /// With the progress at which the dive ends unless it finds a better one.
    best: Option<(DivePoint, f64)>,
}

impl Dive {
    pub fn new(graph: &FactorGraph, settings: DiveSettings, random: &mut impl Rng) -> Self {
        Self { settings, messages: Messages::new(graph, random), sweep_index: 0, best: None }
    }

    fn plan_sweep(&self, graph: &FactorGraph, progress: f64) -> Sweep {
        let sweep_count = self.settings.sweep_count as f64;
        let temperature = self.settings.temperature * graph.cost_scale;
        let conflict_bits = CONFLICT_COST * graph.vehicle_cost / temperature;
        Sweep {
            temperature: temperature as f32,
            max_belief: conflict_bits.max(CONFLICT_BITS.0).min(CONFLICT_BITS.1) as f32,
            reserve: RESERVE * (1.0 - (progress / RESERVE_PROGRESS).powi(2)).max(0.0),
            coupling: 1.0 + (COUPLING_GROWTH * (progress - GROWTH_PROGRESS)).max(0.0) as f32,
            step: STEPS[usize::from(graph.has_choices)],
            reinforcement: (REINFORCEMENT * progress.powi(2) / sweep_count) as f32,
            selects_tuples: false,
        }
    }

    pub async fn find_point(
        &mut self,
        problem: &Problem,
        graph: &FactorGraph,
        threads: &mut Threads,
    ) -> DivePoint {
        let sweep_count = self.settings.sweep_count as f64;
        let decoding_interval =
            DECODING_INTERVALS.1.max((DECODING_INTERVALS.0 * sweep_count) as usize);
        loop {
            let progress = (self.sweep_index as f64 / sweep_count - WARM_UP_SHARE).max(0.0);
            if let Some((point, _)) = self.best.take_if(|best| progress > best.1) {
                return point;
            }
            let sweep = Sweep {
                selects_tuples: progress >= FIRST_DECODED_PROGRESS
                    && self.sweep_index.is_multiple_of(decoding_interval),
                ..self.plan_sweep(graph, progress)
            };
            self.messages.run_sweep(graph, &sweep, threads.request_executor().await);
            self.sweep_index += 1;
            if sweep.selects_tuples {
                self.decode_point(problem, graph, progress);
            }
        }
    }

    fn decode_point(&mut self, problem: &Problem, graph: &FactorGraph, progress: f64) {
        let tuples = self.messages.list_best_tuples(graph);
        let mut values = graph.decoder.decode_tuples(problem, &tuples);
        let violations = fit_single_columns(problem, &mut values);
        let (objective, violation_count) = (problem.compute_objective(&values), violations.len());
        // The total of an exceeded fleet stays at its bound, so the objective omits the further vehicles.
        let excess_costs = Vec::from_iter(
            violations
                .iter()
                .filter_map(|(row, violation)| Some(violation * graph.row_prices.get(row)?)),
        );
        let score = objective
            + VIOLATION_COST * graph.cost_scale * violation_count as f64
            + excess_costs.iter().sum::<f64>();
        tracing::trace!(self.sweep_index, objective, violation_count, "decoded");
        // Once the tables agree, they no longer follow the prices.
        let is_frozen = excess_costs.len() == violation_count;
        let end = if is_frozen { 0.0 } else { MAX_PROGRESS.min(progress + STALL_PROGRESS) };
        if is_frozen || self.best.as_ref().is_none_or(|best| score < best.0.score) {
            self.best = Some((DivePoint { values, violation_count, score }, end));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Coroutine, Relaxation, Stocks, testing::*};

    /// Returns the point of a dive, and the objective of the relaxation.
    fn run_dive(
        problem: &Problem,
        sweep_count: usize,
        thread_count: usize,
    ) -> Option<(DivePoint, f64)> {
        let problem = problem.clone();
        let mut work = Coroutine::new(|mut threads| async move {
            let relaxation = Relaxation::solve_problem(&problem, None, &threads).await;
            let graph = FactorGraph::new(
                &problem,
                Stocks::detect_chains(&problem),
                &relaxation,
                None,
                &mut threads,
            )
            .await?;
            let mut dive = Dive::new(
                &graph,
                DiveSettings { temperature: 0.06, sweep_count },
                &mut create_random(1),
            );
            Some((
                dive.find_point(&problem, &graph, &mut threads).await,
                problem.compute_objective(&relaxation.values),
            ))
        });
        work.resume_work(|| Some(thread_count))?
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
