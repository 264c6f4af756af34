//! Lets code that is written for a whole job run on a subproblem, within a deadline.

use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_clock::Instant;
use shunter_model::Problem;
use shunter_task::{BoundOffer, CancelCondition, SubMip, SubMipResult, Submission, TaskContext};

///  No solution, bound or gain of `problem` reaches the job.
pub(crate) struct RegionContext<'a> {
    pub parent: &'a mut dyn TaskContext,
    pub problem: &'a Problem,
    pub deadline: Instant,
    pub should_cancel: Option<CancelCondition<'a>>,
}

impl TaskContext for RegionContext<'_> {
    fn should_stop(&self) -> bool {
        self.parent.should_stop()
            || Instant::now() > self.deadline
            || self.should_cancel.is_some_and(|should_cancel| should_cancel(self.parent))
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        self.parent.get_random()
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let verdict = shunter_engine::accept_candidate(self.problem, &mut values.to_vec());
        verdict.map_or(Submission::Rejected, |objective| Submission::Feasible { objective })
    }

    fn offer_bound(&self, _offer: BoundOffer) {}

    fn record_gain(&self, _gain: f64) {}

    fn solve_sub_mip(&mut self, sub_mip: &SubMip) -> SubMipResult {
        let deadline = Some(sub_mip.deadline.map_or(self.deadline, |time| time.min(self.deadline)));
        self.parent.solve_sub_mip(&SubMip {
            deadline,
            should_cancel: sub_mip.should_cancel.or(self.should_cancel),
            ..*sub_mip
        })
    }

    fn reserve_threads(&self, thread_count: usize) -> usize {
        self.parent.reserve_threads(thread_count)
    }
}
