//! A problem and a task context for the tests.

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::Move;
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::CertifiedBound;
use shunter_task::{Job, Solution, SubMip, SubMipResult, Submission, TaskContext};

/// Task `t` is done by column `2 * t` at cost 10, or by column `2 * t + 1` at cost 9.
pub fn build_assignment_problem(task_count: usize) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..task_count {
        let columns = [10.0, 9.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, columns.map(|column| (column, 1.0)));
    }
    builder.build()
}

pub fn create_solution(problem: &Problem, is_cheap: impl Fn(usize) -> bool) -> Solution {
    let get_value = |column: usize| f64::from(is_cheap(column / 2) == (column % 2 == 1));
    let values: Vec<_> = (0..problem.column_count()).map(get_value).collect();
    Solution { objective: problem.compute_objective(&values), values: values.into() }
}

pub fn switch_task(task: usize) -> Move {
    Move(vec![(2 * task as u32, -1.0), (2 * task as u32 + 1, 1.0)])
}

/// Its sub-MIPs find nothing, and it panics on an infeasible submission.
pub struct TestContext<'a> {
    problem: &'a Problem,
    job: &'a Job,
    random: Xoshiro256PlusPlus,
}

impl<'a> TestContext<'a> {
    pub fn new(problem: &'a Problem, job: &'a Job, seed: u64) -> Self {
        Self { problem, job, random: Xoshiro256PlusPlus::seed_from_u64(seed) }
    }
}

impl TaskContext for TestContext<'_> {
    fn should_stop(&self) -> bool {
        false
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let objective = self.problem.verify_solution(&mut values.to_vec()).unwrap();
        self.job.set_incumbent(Solution { objective, values: values.into() });
        Submission::Feasible { objective }
    }

    fn raise_bound(&self, bound: CertifiedBound) {
        panic!("an improvement task raised the bound to {bound:?}");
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
