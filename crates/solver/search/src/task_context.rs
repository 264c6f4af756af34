//! A pool thread as the context of a task.

use std::{
    borrow::Cow,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::ProblemBuilder;
use shunter_relax::CertifiedBound;
use shunter_task::{
    BackgroundLoop, BoundOffer, Solution, SubMip, SubMipResult, Submission, TaskContext, TaskKind,
};

use crate::{
    PoolConfig,
    pool::{Shared, ThreadContext},
    prepare,
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// See [`SubMipResult::solutions`].
const KEPT_SOLUTION_COUNT: usize = 4;

impl TaskContext for ThreadContext<'_> {
    fn should_stop(&self) -> bool {
        ThreadContext::should_stop(self)
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn get_improvement_threshold(&self) -> f64 {
        self.shared.signals.improvement_threshold.load()
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let (prepared, mut values) = (&self.shared.prepared, Cow::from(values));
        if let Some(relaxation) = prepared.get_cost_relaxation() {
            relaxation.complete_totals(prepared.get_problem(), values.to_mut());
        }
        self.create_solution_sink()(&values)
    }

    fn offer_bound(&self, offer: BoundOffer) {
        // The conflict comes first, so that the job ends with the names of its rows.
        if offer.bound == f64::INFINITY && self.kind == TaskKind::Satisfy {
            crate::root::report_conflict_of_unsolved_root(self);
        } else if offer.bound == f64::INFINITY {
            self.report_conflict(CertifiedBound::TRIVIAL);
        }
        if let Some(witness) = self.shared.get_witness() {
            witness.check_bound(offer.bound, "the root");
        }
        if let Some(sources) = &mut self.shared.lock_state().sources {
            sources.record_bound(self.kind, offer.bound);
        }
        if let Some(job) = &self.shared.job {
            let gain = offer.bound - job.get_bound().max(job.get_assignment().job_bound);
            shunter_settings::record_results(usize::from(gain > 0.0), gain);
            job.queue_offer(offer);
        }
        self.shared.wait_if_result_is_final(&mut self.shared.lock_state());
    }

    fn record_gain(&self, gain: f64) {
        self.shared.record_gain(self.kind, gain);
    }

    fn solve_sub_mip(&mut self, request: &SubMip) -> SubMipResult {
        let solutions = Arc::new(Mutex::new(Vec::new()));
        let (sink, problem) = (solutions.clone(), request.problem.clone());
        let outcome = SubMipSearch::from(*request).run_search(self, move |values| {
            let mut solutions = sink.lock();
            if solutions.len() == KEPT_SOLUTION_COUNT {
                solutions.remove(0);
            }
            let objective = problem.compute_objective(values);
            solutions.push(Solution { objective, values: values.into() });
        });
        let solutions = std::mem::take(&mut *solutions.lock());
        let is_exhausted = outcome.end == SubMipEnd::Exhausted;
        SubMipResult { solutions, bound: outcome.bound, is_exhausted, tree: outcome.tree }
    }

    fn report_conflict(&self, bound: CertifiedBound) {
        crate::root::report_conflict_with_bound(self, bound);
    }

    fn reserve_threads(&self, thread_count: usize) -> usize {
        ThreadContext::reserve_threads(self, thread_count)
    }

    fn spawn_background(&self, work: BackgroundLoop) -> bool {
        let (kind, seed) = (self.kind, self.random.clone().random());
        self.shared.spawn_background(move |shared| {
            let mut context = ThreadContext::new(shared, 0, None);
            (context.kind, context.random) = (kind, Xoshiro256PlusPlus::seed_from_u64(seed));
            let method = shunter_task::describe_method(kind);
            shunter_task::run_as_method(method, || work(&mut BackgroundContext(context)));
        });
        true
    }
}

/// The context of a thread that has no slot in the pool, and so is never preempted or suspended.
struct BackgroundContext<'a>(ThreadContext<'a>);

impl TaskContext for BackgroundContext<'_> {
    fn should_stop(&self) -> bool {
        self.0.shared.signals.is_finished.load(Relaxed)
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.0.random
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let name = crate::sources::get_method_name(self.0.kind);
        shunter_settings::run_timed(name, || self.0.submit_solution(values))
    }

    fn offer_bound(&self, _offer: BoundOffer) {
        unreachable!("a background loop computes no bound");
    }

    fn record_gain(&self, gain: f64) {
        self.0.record_gain(gain);
    }

    fn solve_sub_mip(&mut self, _sub_mip: &SubMip) -> SubMipResult {
        unreachable!("a background loop solves no sub-MIP");
    }

    fn reserve_threads(&self, _thread_count: usize) -> usize {
        1
    }
}

/// Runs `task` on the calling thread, with a context that belongs to no job. It gives the
/// tests of a task source real sub-MIPs.
pub fn run_with_task_context<R>(seed: u64, task: impl FnOnce(&mut dyn TaskContext) -> R) -> R {
    let problem = ProblemBuilder::default().build();
    let config = PoolConfig {
        job: None,
        original: problem.clone(),
        prepared: prepare(&problem, &Default::default(), &true.into()).into(),
        cutoff_rule: Default::default(),
        thread_count: 1,
        seed,
        settings: Default::default(),
        max_open_node_count: 1,
    };
    task(&mut ThreadContext::new(&Shared::new(config, Box::new(|_| {})), 0, None))
}
