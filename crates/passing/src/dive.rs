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
/// At 0.85, the messages of crew duties diverge.
const STEP: f32 = 0.65;
/// Points are decoded from this progress on, at these intervals of progress and sweeps.
const FIRST_DECODED_PROGRESS: f64 = 0.8;
const DECODING_INTERVALS: (f64, usize) = (0.01, 10);
/// A dive ends after this much progress without a better point.
const STALL_PROGRESS: f64 = 0.4;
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
    /// With the progress at which it was found.
    best: Option<(DivePoint, f64)>,
}

impl Dive {
    pub fn new(graph: &FactorGraph, settings: DiveSettings, random: &mut impl Rng) -> Self {
        Self { settings, messages: Messages::new(graph, random), sweep_index: 0, best: None }
    }

    fn plan_sweep(&self, graph: &FactorGraph, progress: f64) -> Sweep {
        let sweep_count = self.settings.sweep_count as f64;
        Sweep {
            temperature: (self.settings.temperature * graph.cost_scale) as f32,
            coupling: 1.0 + (COUPLING_GROWTH * (progress - GROWTH_PROGRESS)).max(0.0) as f32,
            step: STEP,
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
            let is_final = |(point, found_at): &mut (DivePoint, f64)| {
                point.violation_count == 0
                    || progress > MAX_PROGRESS.min(*found_at + STALL_PROGRESS)
            };
            if let Some((point, _)) = self.best.take_if(is_final) {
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
                let mut values =
                    graph.decoder.decode_tuples(problem, &self.messages.list_best_tuples(graph));
                let violation_count = fit_single_columns(problem, &mut values);
                let objective = problem.compute_objective(&values);
                let score = objective + VIOLATION_COST * graph.cost_scale * violation_count as f64;
                tracing::trace!(self.sweep_index, objective, violation_count, "decoded");
                if violation_count == 0
                    || self.best.as_ref().is_none_or(|best| score < best.0.score)
                {
                    self.best = Some((DivePoint { values, violation_count, score }, progress));
                }
            }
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
            let relaxation = Relaxation::solve_problem(&problem, &threads).await;
            let graph = FactorGraph::new(
                &problem,
                Stocks::detect_chains(&problem),
                &relaxation,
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
