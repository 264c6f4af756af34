use std::sync::atomic::AtomicBool;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_task::{
    Assignment, BackgroundLoop, BoundOffer, Recipient, SubMip, SubMipResult, Submission,
};

use super::*;
use crate::{lineage::SharedMove, message::ImproveMessage, testing::*};

#[test]
fn threads_reach_the_optimum_without_a_relaxation() {
    let (problem, job) = (build_assignment_problem(300), Arc::new(Job::new(3, true, |_| {})));
    let source = ImproveSource::new(&problem, job.clone());
    assert_eq!(source.get_demand(), 0);
    job.set_incumbent(create_solution(&problem, |_| false));
    assert_eq!(source.get_demand(), 3);
    let is_optimal = || job.get_incumbent().unwrap().objective == 2700.0;
    let run_tasks = |seed| {
        let context = &mut TestContext::new(&problem, &job, seed);
        (0..100_000).take_while(|_| !is_optimal()).for_each(|_| source.run_task(context));
    };
    std::thread::scope(|scope| (0..3).for_each(|seed| _ = scope.spawn(move || run_tasks(seed))));
    assert!(is_optimal());
}

/// Runs background loops until `is_stopped`.
#[derive(Clone)]
struct SpawningContext {
    problem: Problem,
    job: Arc<Job>,
    random: Xoshiro256PlusPlus,
    is_stopped: Arc<AtomicBool>,
}

impl TaskContext for SpawningContext {
    fn should_stop(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        TestContext::new(&self.problem, &self.job, 0).submit_solution(values)
    }

    fn offer_bound(&self, _: BoundOffer) {}

    fn record_gain(&self, _: f64) {}

    fn solve_sub_mip(&mut self, _: &SubMip) -> SubMipResult {
        unreachable!("the test runs no attempt")
    }

    fn reserve_threads(&self, _: usize) -> usize {
        1
    }

    fn spawn_background(&self, work: BackgroundLoop) -> bool {
        let mut context = self.clone();
        std::thread::spawn(move || work(&mut context));
        true
    }
}

#[test]
fn combiner_merges_and_submits_while_no_task_runs() {
    let (problem, job) = (build_assignment_problem(3), Arc::new(Job::new(1, true, |_| {})));
    job.set_assignment(Assignment { process_count: 2, ..job.get_assignment() });
    let (source, random) =
        (ImproveSource::new(&problem, job.clone()), Xoshiro256PlusPlus::seed_from_u64(0));
    let mut context =
        SpawningContext { problem, job: job.clone(), random, is_stopped: Arc::default() };
    assert_eq!(source.get_demand(), 1);
    source.run_task(&mut context);
    assert_eq!(source.get_demand(), 0);
    job.set_incumbent(create_solution(&context.problem, |_| false));
    let deadline = Instant::now() + Duration::from_secs(60);
    while job.get_incumbent().unwrap().objective == 30.0 && Instant::now() < deadline {
        let moves = vec![SharedMove { step: switch_task(1), credit: None }];
        ImproveMessage::Moves(moves).send_to(&job, Recipient::Combiner);
        std::thread::sleep(POLL_INTERVAL);
    }
    context.is_stopped.store(true, Relaxed);
    assert_eq!(job.get_incumbent().unwrap().objective, 29.0);
}

#[test]
fn incumbent_that_presolve_removed_causes_no_demand() {
    let (problem, job) = (build_assignment_problem(3), Arc::new(Job::new(1, true, |_| {})));
    let source = ImproveSource::new(&problem, job.clone());
    job.set_incumbent(Solution { objective: 40.0, values: [0.0; 6].into() });
    source.run_task(&mut TestContext::new(&problem, &job, 0));
    assert_eq!(source.get_demand(), 0);
    job.set_incumbent(create_solution(&problem, |_| false));
    assert_eq!(source.get_demand(), 1);
}
