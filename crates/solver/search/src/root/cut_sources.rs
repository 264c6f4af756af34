//! Cuts for a root loop from other threads: those of the first-order root, and those of separators that
//! are too slow for the loop's own thread.
//!
//! The loop never waits. Cuts for the solution of one round reach its pool one or two rounds later,
//! where the strong ones are still violated (`journal/decisions/one-machine.md`).

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use parking_lot::Mutex;
use rand::SeedableRng;
use rustc_hash::FxHashMap;
use shunter_clock::Instant;
use shunter_cuts::{ApproximateSolution, Cut, CutKind, SeparationMethod, Separator, hash_cut};
use shunter_model::Problem;
use shunter_relax::Simplex;

use super::RootInput;
use crate::{
    pool::{Shared, ThreadContext},
    relaxation::compute_reduced_costs,
    sources::get_search_age,
};

/// One more job starts after each such time of the search. In a short one, the tree needs the threads.
const START_INTERVAL: Duration = Duration::from_millis(400);
/// A separator runs for the duration of the last round, within these limits.
const SLICE_DURATIONS: (Duration, Duration) =
    (Duration::from_millis(4), Duration::from_millis(500));
/// The fraction of the time that is divided equally among the methods.
const EXPLORATION_SHARE: f64 = 0.3;
const TIGHT_ROW_SLACK: f64 = 0.05;
const METHOD_COUNT: usize = SeparationMethod::ALL.len();

/// The loop's end. Dropping it ends the separation jobs.
pub(super) struct CutSources<'a> {
    shared: &'a Shared,
    input: &'a RootInput,
    sender: mpsc::Sender<Cut>,
    max_job_count: usize,
    separation: Option<Arc<Separation>>,
    first_order_round_count: usize,
    started_at: Instant,
    round_ended_at: Instant,
}

struct Separation {
    separator: Separator<'static>,
    sender: mpsc::Sender<Cut>,
    target: Mutex<Arc<Target>>,
    statistics: Mutex<MethodStatistics>,
    is_finished: AtomicBool,
}

/// The LP solution to separate.
struct Target {
    /// The LP with its current bounds, and with the reduced costs as its objective.
    problem: Problem,
    values: Vec<f64>,
    slice_duration: Duration,
    slice_count: AtomicUsize,
}

#[derive(Default)]
struct MethodStatistics {
    seconds: [f64; METHOD_COUNT],
    /// The cuts of each method that became binding in the LP.
    binding_counts: [f64; METHOD_COUNT],
    /// The method of each other cut, by its hash.
    origins: FxHashMap<u64, usize>,
}

impl MethodStatistics {
    /// Divides the time in proportion to the binding cuts per second, and charges `seconds` in advance.
    fn choose_method(&mut self, seconds: f64) -> usize {
        let get_rate =
            |method: usize| self.binding_counts[method] / (self.seconds[method] + seconds);
        let total_rate = (0..METHOD_COUNT).map(get_rate).sum::<f64>() + 1e-9;
        let get_load = |&method: &usize| {
            let share = get_rate(method) / total_rate + EXPLORATION_SHARE / METHOD_COUNT as f64;
            (self.seconds[method] / share).to_bits()
        };
        let method = (0..METHOD_COUNT).min_by_key(get_load).expect("there are methods");
        self.seconds[method] += seconds;
        method
    }
}

impl<'a> CutSources<'a> {
    /// Up to `max_job_count` threads will separate. The receiver yields the cuts.
    pub fn new(
        shared: &'a Shared,
        input: &'a RootInput,
        max_job_count: usize,
    ) -> (Self, mpsc::Receiver<Cut>) {
        let ((sender, receiver), started_at) = (mpsc::channel(), Instant::now());
        let sources = Self {
            shared,
            input,
            sender,
            max_job_count,
            separation: None,
            first_order_round_count: 0,
            started_at,
            round_ended_at: started_at,
        };
        (sources, receiver)
    }

    /// Is told the optimal `lp` of each round.
    pub fn finish_round(&mut self, lp: &mut Simplex) {
        self.send_first_order_cuts();
        let duration = std::mem::replace(&mut self.round_ended_at, Instant::now()).elapsed();
        let age = self.started_at.elapsed().max(get_search_age(self.shared));
        let job_count = self.max_job_count.min(age.div_duration_f64(START_INTERVAL) as usize);
        if job_count == 0 {
            return;
        }
        let problem = Problem {
            objective: compute_reduced_costs(lp).into(),
            column_lower: lp.get_column_lower().to_vec().into(),
            column_upper: lp.get_column_upper().to_vec().into(),
            ..lp.get_problem().clone()
        };
        let slice_duration = duration.clamp(SLICE_DURATIONS.0, SLICE_DURATIONS.1);
        let values = lp.get_column_values().to_vec();
        let target = Arc::new(Target { problem, values, slice_duration, slice_count: 0.into() });
        let separation = self.separation.take().unwrap_or_else(|| self.create_separation(&target));
        let separation = self.separation.insert(separation);
        *separation.target.lock() = target;
        // Each job holds one reference.
        for _ in Arc::strong_count(separation)..=job_count {
            queue_slice(self.shared, separation.clone());
        }
        let cut_rows = self.input.presolved.problem.row_count()..lp.get_problem().row_count();
        let statistics = &mut *separation.statistics.lock();
        for row in cut_rows.filter(|&row| !lp.is_row_basic(row)) {
            if let Some(method) =
                statistics.origins.remove(&hash_cut(lp.get_problem().get_row(row)))
            {
                statistics.binding_counts[method] += 1.0;
            }
        }
    }

    fn create_separation(&self, target: &Arc<Target>) -> Arc<Separation> {
        let problem = &self.input.presolved.problem;
        let mut separator = self.input.create_separator(problem).into_owned();
        separator.assume_objective_limit(problem, self.shared.signals.threshold.load().next_up());
        Arc::new(Separation {
            separator,
            sender: self.sender.clone(),
            target: Mutex::new(target.clone()),
            statistics: Mutex::default(),
            is_finished: false.into(),
        })
    }

    fn send_first_order_cuts(&mut self) {
        let Some(root) = self.shared.job.as_ref().and_then(|job| job.get_relaxation()) else {
            return;
        };
        if self.shared.signals.threshold.load() <= root.objective_limit
            && std::mem::replace(&mut self.first_order_round_count, root.round_count)
                != root.round_count
        {
            let rows = self.shared.prepared.get_problem().row_count()..root.problem.row_count();
            let cuts = self.input.columns.restrict_rows(&root.problem, rows);
            for (row, &upper) in cuts.row_upper.iter().enumerate() {
                let (indices, values) =
                    (cuts.get_row(row).indices.to_vec(), cuts.get_row(row).values.to_vec());
                _ = self.sender.send(Cut { indices, values, upper, kind: CutKind::Local });
            }
        }
    }
}

impl Drop for CutSources<'_> {
    fn drop(&mut self) {
        if let Some(separation) = &self.separation {
            separation.is_finished.store(true, Relaxed);
            let MethodStatistics { seconds, binding_counts, .. } = &*separation.statistics.lock();
            tracing::debug!(?binding_counts, "seconds of the separation methods: {seconds:.2?}");
        }
    }
}

/// Queues a job that runs one separator and then queues the next.
fn queue_slice(shared: &Shared, separation: Arc<Separation>) {
    let job = move |context: &mut ThreadContext| {
        if separation.run_slice(context) {
            queue_slice(context.shared, separation);
        }
    };
    shared.update_state(|state| state.jobs.push_back(Box::new(job)));
}

impl Separation {
    /// Returns false once the loop has ended, or its current solution has had enough slices.
    fn run_slice(&self, context: &mut ThreadContext) -> bool {
        let (target, started_at) = (self.target.lock().clone(), Instant::now());
        let Target { problem, values, slice_duration, slice_count } = &*target;
        if slice_count.fetch_add(1, Relaxed) >= METHOD_COUNT {
            return false;
        }
        let method = self.statistics.lock().choose_method(slice_duration.as_secs_f64());
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::from_rng(&mut context.random);
        let is_over = || self.is_finished.load(Relaxed) || context.should_stop();
        let cuts = self.separator.separate_solution(
            &ApproximateSolution { problem, values, tolerance: TIGHT_ROW_SLACK },
            SeparationMethod::ALL[method],
            &mut random,
            &|| started_at.elapsed() > *slice_duration || is_over(),
        );
        let statistics = &mut *self.statistics.lock();
        statistics.seconds[method] +=
            started_at.elapsed().as_secs_f64() - slice_duration.as_secs_f64();
        for cut in cuts {
            statistics.origins.insert(hash_cut(cut.get_vector()), method);
            _ = self.sender.send(cut);
        }
        !is_over()
    }
}

#[cfg(test)]
mod tests {
    use shunter_relax::{Limits, LpStatus};

    use super::*;
    use crate::{
        Settings, SolveOptions,
        root::testing::{create_pool, generate_rail},
        solve,
    };

    #[test]
    fn separation_jobs_send_cuts_that_keep_the_optimum_and_end_with_the_loop() {
        let original = generate_rail(1);
        let shared = create_pool(&original, 0, |_| Settings::default(), None);
        let prepared = &shared.prepared;
        let optimum =
            prepared.reduce_solution(&solve(&original, &SolveOptions::default()).values.unwrap());
        let input = RootInput::from_presolved(prepared.get_presolved().unwrap(), true);
        let mut lp = Simplex::new(prepared.get_problem());
        // Reduced costs fix columns during a loop.
        for column in (0..optimum.len()).step_by(7) {
            lp.set_column_bounds(column, optimum[column], optimum[column]);
        }
        assert_eq!(lp.solve(&Limits::default()), LpStatus::Optimal);
        let (mut sources, receiver) = CutSources::new(&shared, &input, 1);
        sources.started_at -= START_INTERVAL;
        sources.round_ended_at -= SLICE_DURATIONS.1;
        sources.finish_round(&mut lp);
        let run_job = || {
            let job = shared.lock_state().jobs.pop_front().unwrap();
            job(&mut ThreadContext::new(&shared, 0, None));
        };
        (1..METHOD_COUNT).for_each(|_| run_job());
        drop(sources);
        run_job();
        assert!(shared.lock_state().jobs.is_empty());
        let cuts = Vec::from_iter(receiver.try_iter());
        assert!(!cuts.is_empty());
        for cut in cuts {
            assert!(cut.compute_violation(lp.get_column_values()) > 0.0, "{cut:?}");
            assert!(cut.compute_violation(&optimum) <= 1e-6, "{cut:?}");
        }
    }
}
