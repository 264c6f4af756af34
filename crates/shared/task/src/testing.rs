//! A task context for the tests of primal heuristics.

use std::cell::Cell;

use rand_xoshiro::{Xoshiro256PlusPlus, rand_core::SeedableRng};
use shunter_acceptance::accept_solution;
use shunter_model::Problem;
use shunter_relax::CertifiedBound;

use crate::{BoundOffer, Job, Solution, SubMip, SubMipResult, Submission, TaskContext};

/// Its sub-MIPs find nothing, and it panics on an infeasible submission.
pub struct TestContext<'a> {
    problem: &'a Problem,
    job: &'a Job,
    random: Xoshiro256PlusPlus,
    /// The polls until it requests a stop.
    pub poll_limit: Cell<usize>,
}

impl<'a> TestContext<'a> {
    pub fn new(problem: &'a Problem, job: &'a Job, seed: u64) -> Self {
        Self {
            problem,
            job,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            poll_limit: usize::MAX.into(),
        }
    }
}

impl TaskContext for TestContext<'_> {
    fn should_stop(&self) -> bool {
        self.poll_limit.replace(self.poll_limit.get().saturating_sub(1)) == 0
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let objective = accept_solution(self.problem, &mut values.to_vec()).unwrap();
        self.job.set_incumbent(Solution { objective, values: values.into() });
        Submission::Feasible { objective }
    }

    fn offer_bound(&self, offer: BoundOffer) {
        panic!("a primal heuristic offered the bound {}", offer.bound);
    }

    fn record_gain(&self, _gain: f64) {}

    fn solve_sub_mip(&mut self, _sub_mip: &SubMip) -> SubMipResult {
        let bound = CertifiedBound::TRIVIAL;
        SubMipResult { solutions: Vec::new(), bound, is_exhausted: false, tree: None }
    }

    fn reserve_threads(&self, _thread_count: usize) -> usize {
        1
    }
}
