//! Presolves the job's model again within the bounds that the cutoff implies.
//!
//! A new root of one process only removes columns, because it has to keep the leaves of the job's tree. This
//! presolve has all reductions, and its result replaces the model of every process and every task.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shunter_model::Problem;
use shunter_settings::{define_number, define_switch};
use shunter_task::{Fixings, Job, Solution, TaskKind};

use super::{
    RootModel,
    exchange::{get_current_root, is_search_long},
};
use crate::{Prepared, pool::Shared, relaxation::apply_reduced_costs, sources::get_search_age};

define_switch!(
    SWITCH,
    "presolve.again",
    true,
    "Replaces the model with a further presolve after many fixings"
);
define_number!(
    MAX_REMAINING_FRACTION: f64,
    "presolve.again_fraction",
    0.5,
    0.0..=0.99,
    "The largest fraction of the columns that a further presolve may leave"
);

/// A tree that has closed more than this fraction of its root's gap is kept.
const MAX_CLOSED_GAP_FRACTION: f64 = 0.7;
/// With costs on at most this fraction of the columns, as in a min-max objective, the cutoff bounds those
/// columns tightly. Only presolve can tell how many others that fixes.
const MAX_COSTED_FRACTION: f64 = 0.01;
/// Widens a bound from the objective row, relative to its terms, by far more than its rounding error.
const OBJECTIVE_MARGIN: f64 = 1e-7;

/// A larger bound fixes nothing, and would only add rounding error.
const MAX_IMPLIED_BOUND: f64 = 1e9;

/// The inputs of one further presolve, which keeps the best point up to `threshold`.
pub struct FurtherPresolve {
    prepared: Arc<Prepared>,
    threshold: f64,
    root: Option<Arc<RootModel>>,
    fixings: Arc<Fixings>,
    incumbent: Option<Solution>,
}

#[derive(Clone, Copy)]
struct Attempt {
    age: Duration,
    threshold: f64,
    free_count: usize,
}

pub(crate) struct PresolveTrigger {
    is_enabled: bool,
    remaining_fraction: f64,
    has_few_costs: bool,
    /// Before the first one, it describes the model without a cutoff.
    last_attempt: Mutex<Attempt>,
}

fn iter_costs(problem: &Problem) -> impl Iterator<Item = (usize, f64)> + Clone {
    problem.objective.iter().copied().enumerate().filter(|entry| entry.1 != 0.0)
}

impl PresolveTrigger {
    pub fn new(problem: &Problem) -> Self {
        let free_count = problem.column_count();
        let cost_count = iter_costs(problem).count() as f64;
        Self {
            is_enabled: SWITCH.is_on(),
            remaining_fraction: MAX_REMAINING_FRACTION.get_value(),
            has_few_costs: (1.0..=MAX_COSTED_FRACTION * free_count as f64).contains(&cost_count),
            last_attempt: Attempt { age: Duration::ZERO, threshold: f64::MAX, free_count }.into(),
        }
    }

    /// `threshold` is that of the committed cutoff, which the new model may assume.
    pub fn take_due_presolve(&self, shared: &Shared, threshold: f64) -> Option<FurtherPresolve> {
        let job = shared.job.as_ref().filter(|job| self.is_enabled && may_replace_model(job))?;
        let presolve = FurtherPresolve::collect_inputs(shared, job, threshold)?;
        let attempt = Attempt {
            age: get_search_age(shared),
            threshold,
            free_count: presolve.count_free_columns(),
        };
        let last = &mut *self.last_attempt.lock();
        let has_fixings =
            (attempt.free_count as f64) < self.remaining_fraction * last.free_count as f64;
        let has_tighter_costs =
            self.has_few_costs && threshold < last.threshold && attempt.age >= 2 * last.age;
        let is_search_dispensable = match &presolve.root {
            Some(root) => {
                let start = root.relaxation.lp.get_objective_value();
                let tree_gain = job.get_assignment().job_bound - start;
                tree_gain < MAX_CLOSED_GAP_FRACTION * (threshold - start) && is_search_long(shared)
            }
            // A special engine drops fixed columns by itself.
            None => !shared.lock_state().has_final_formulation(),
        };
        // After a fault or a `resume`, this process has seen too little of the tree to judge it.
        let tree_age = Duration::from_secs_f32(job.get_assignment().tree_age_seconds.max(0.0));
        let is_due = (has_fixings || has_tighter_costs)
            && is_search_dispensable
            && tree_age <= 2 * attempt.age;
        is_due.then(|| *last = attempt).map(|()| presolve)
    }
}

/// One thread has to be reproducible, and an audit could not confirm the fixings.
fn may_replace_model(job: &Job) -> bool {
    let assignment = job.get_assignment();
    assignment.cluster_thread_count > 1
        && !job.is_audited()
        && assignment.is_combiner[TaskKind::Tree]
}

impl FurtherPresolve {
    /// Returns `None` if the search has assumed a threshold below `threshold`, whose solution may never commit.
    fn collect_inputs(shared: &Shared, job: &Job, threshold: f64) -> Option<Self> {
        let (root, fixings) = (get_current_root(shared), job.get_fixings());
        // The threshold of the pool only falls, so it is read after the root.
        (shared.signals.threshold.load().min(fixings.threshold) >= threshold).then(|| Self {
            prepared: shared.prepared.clone(),
            threshold,
            root,
            fixings,
            incumbent: job.get_incumbent(),
        })
    }

    fn count_free_columns(&self) -> usize {
        let fixed_count =
            self.fixings.bounds.iter().filter(|(_, lower, upper)| lower >= upper).count();
        let root_count =
            self.root.as_ref().map_or(usize::MAX, |root| root.columns.get_column_count());
        root_count.min(self.prepared.get_problem().column_count() - fixed_count)
    }

    /// Returns `None` if the result is not much smaller, after a stop, and if no point is left, which
    /// the search is about to prove too.
    pub fn run_presolve(self, stop: &AtomicBool) -> Option<Prepared> {
        let (lower, upper) = self.collect_bounds()?;
        let prepared =
            SWITCH.run_method(|| self.prepared.presolve_again(&lower, &upper, stop))??;
        let [old_count, new_count] =
            [&*self.prepared, &prepared].map(|prepared| prepared.get_problem().column_count());
        tracing::debug!(old_count, new_count, self.threshold, "presolved again");
        let is_smaller = (new_count as f64) < MAX_REMAINING_FRACTION.get_value() * old_count as f64;
        (is_smaller && !stop.load(Relaxed)).then_some(prepared)
    }

    /// The bounds keep the incumbent, because the neighbourhood searches start from it.
    fn collect_bounds(&self) -> Option<(Vec<f64>, Vec<f64>)> {
        let problem = self.prepared.get_problem();
        let mut root_bounds = Vec::new();
        if let Some(root) = &self.root {
            let mut domain = root.relaxation.domain.clone();
            apply_reduced_costs(&mut domain, &root.reduced_costs, self.threshold).ok()?;
            let [lower, upper] = [domain.get_lower(), domain.get_upper()]
                .map(|bounds| root.columns.expand_values(bounds));
            root_bounds
                .extend((0..lower.len()).map(|column| (column, lower[column], upper[column])));
        }
        let integer_bounds = (root_bounds.into_iter().chain(self.fixings.bounds.iter().copied()))
            .filter(|entry| problem.is_integer[entry.0]);
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for (column, new_lower, new_upper) in
            integer_bounds.chain(propagate_objective(problem, self.threshold))
        {
            let value = self.incumbent.as_ref().map(|incumbent| incumbent.values[column]);
            let [new_lower, new_upper] = [
                new_lower.min(value.unwrap_or(new_lower)),
                new_upper.max(value.unwrap_or(new_upper)),
            ];
            let [new_lower, new_upper] = match problem.is_integer[column] {
                true => [new_lower.round(), new_upper.round()],
                false => [new_lower, new_upper],
            };
            (lower[column], upper[column]) =
                (lower[column].max(new_lower), upper[column].min(new_upper));
        }
        lower.iter().zip(&upper).all(|(lower, upper)| lower <= upper).then_some((lower, upper))
    }
}

/// Returns `(column, lower, upper)` for the columns with a cost, in the points up to `threshold`.
fn propagate_objective(problem: &Problem, threshold: f64) -> Vec<(usize, f64, f64)> {
    let get_term = |entry: (usize, f64)| entry.1 * problem.get_best_bound(entry);
    let terms = iter_costs(problem).map(get_term).chain([problem.objective_offset, -threshold]);
    let unbounded_count = terms.clone().filter(|term| !term.is_finite()).count();
    let slack: f64 = (terms.filter(|term| term.is_finite()))
        .map(|term| OBJECTIVE_MARGIN * term.abs() - term)
        .sum();
    let bound_column = |entry @ (column, cost): (usize, f64)| {
        let own_term = Some(get_term(entry)).filter(|term| term.is_finite());
        let limit = (slack + own_term.unwrap_or(0.0)) / cost;
        let (lower, upper) = match (cost > 0.0, problem.is_integer[column]) {
            (true, is_integer) => {
                (f64::NEG_INFINITY, if is_integer { limit.floor() } else { limit })
            }
            (false, is_integer) => (if is_integer { limit.ceil() } else { limit }, f64::INFINITY),
        };
        let is_implied = unbounded_count == usize::from(own_term.is_none());
        (is_implied && limit.abs() < MAX_IMPLIED_BOUND).then_some((column, lower, upper))
    };
    iter_costs(problem).filter_map(bound_column).collect()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use shunter_generate::Generator;
    use shunter_model::ProblemBuilder;

    use super::*;
    use crate::{
        Settings, SolveOptions,
        root::testing::{create_pool, run_job, solve_first_root},
        solve,
    };

    #[test]
    fn smaller_model_keeps_the_optimum_and_needs_a_committed_cutoff() {
        let (mut root_count, mut replaced_count) = (0, 0);
        for seed in 0..12 {
            let arguments = format!("knapsack --items 150 --rows 3 --seed {seed}");
            let model = Generator::parse_arguments(&arguments).unwrap().generate_model().unwrap();
            let problem = model.problem;
            let optimum = solve(&problem, &SolveOptions::default()).objective.unwrap();
            let job = Arc::new(Job::new(1, true, |_| {}));
            let create_settings = |_: &_| Settings {
                cut_round_limit: 0,
                heuristic_share: 0.0,
                uses_special_engines: false,
                ..Settings::default()
            };
            let shared = create_pool(&problem, seed, create_settings, Some(job.clone()));
            shared.set_incumbent(optimum + 1.0, None);
            if run_job(&shared, solve_first_root).is_none() {
                continue;
            }
            root_count += 1;
            let threshold = shared.signals.threshold.load();
            assert!(FurtherPresolve::collect_inputs(&shared, &job, threshold + 0.5).is_none());
            let mut presolve = FurtherPresolve::collect_inputs(&shared, &job, threshold).unwrap();
            // The rounding of the root can find the optimum, which the model then has to keep.
            presolve.incumbent.take_if(|incumbent| incumbent.objective > optimum);
            if let Some(prepared) = presolve.run_presolve(&false.into()) {
                let result = solve(prepared.get_problem(), &SolveOptions::default());
                let mut values = prepared.restore_solution(result.values.unwrap().to_vec());
                let objective = shunter_acceptance::accept_solution(&problem, &mut values).unwrap();
                assert!((objective - optimum).abs() < 1e-6, "seed {seed}: {objective}, {optimum}");
                replaced_count += 1;
            }
        }
        assert!(replaced_count >= 3, "{replaced_count} of {root_count}");
    }

    #[test]
    fn objective_bounds_are_those_of_the_points_up_to_the_threshold() {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..500 {
            let mut builder = ProblemBuilder::default();
            let tenths: [i32; 3] = std::array::from_fn(|_| random.random_range(-9..=9));
            tenths
                .iter()
                .for_each(|&cost| _ = builder.add_column(f64::from(cost) / 10.0, -3.0, 3.0, true));
            let (problem, limit) = (builder.build(), random.random_range(-40..10));
            let points = (0..343).map(|index| [index % 7 - 3, index / 7 % 7 - 3, index / 49 - 3]);
            let compute_tenths =
                |point: &[i32; 3]| (0..3).map(|i| point[i] * tenths[i]).sum::<i32>();
            let points = Vec::from_iter(points.filter(|point| compute_tenths(point) <= limit));
            for (column, lower, upper) in propagate_objective(&problem, f64::from(limit) / 10.0) {
                let mut actual =
                    Vec::from_iter((-3..=3).filter(|&x| (lower..=upper).contains(&x.into())));
                actual.retain(|&value| points.iter().all(|point| point[column] != value));
                assert!(actual.is_empty(), "{tenths:?} <= {limit} keeps {actual:?} of {column}");
                assert!(points.iter().all(|point| (lower..=upper).contains(&point[column].into())));
            }
        }
    }

    #[test]
    fn column_without_a_best_bound_is_the_only_one_that_gets_a_bound() {
        let mut builder = ProblemBuilder::default();
        builder.add_column(2.0, f64::NEG_INFINITY, f64::INFINITY, true);
        builder.add_column(1.0, 1.0, 9.0, true);
        let problem = builder.build();
        assert_eq!(propagate_objective(&problem, 8.0), [(0, f64::NEG_INFINITY, 3.0)]);
        assert_eq!(propagate_objective(&problem, f64::MAX), []);
    }
}
