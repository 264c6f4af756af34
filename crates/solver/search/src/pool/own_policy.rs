//! Lets the only thread of a job allocate its time by itself, on its work clock.
//!
//! The leader's assignments and commits arrive by the system clock, so a reproducible search ignores the
//! first, and adopts the second at fixed times (`journal/decisions/one-thread-tasks.md`).

use std::{collections::VecDeque, time::Duration};

use parking_lot::MutexGuard;
use shunter_assignment::{Report, get_report_interval};
use shunter_policy::Policy;
use shunter_task::{Assignment, ByKind};

use super::{Shared, State};

/// The tasks may assume the cutoff of an incumbent after this many reports. Its commit is rarely later.
const COMMIT_REPORT_COUNT: usize = 4;

pub(crate) struct OwnPolicy {
    policy: Policy<()>,
    report_at: Duration,
    /// The objective of the incumbent at each of the latest reports.
    objectives: VecDeque<f64>,
}

impl Shared {
    /// Starts the work clock of the calling thread.
    pub fn start_own_policy(&self, state: &mut State) {
        let (Some(job), Some(sources)) = (&self.job, &mut state.sources) else { return };
        shunter_clock::start_work_clock();
        sources.restart_clock();
        job.set_assignment(Assignment::for_single_process(1, true));
        let mut policy = Policy::new(Duration::ZERO);
        policy.record_objective_limit(state.cutoff_rule.objective_limit);
        state.own_policy = Some(OwnPolicy {
            policy,
            report_at: get_report_interval(1),
            objectives: VecDeque::new(),
        });
    }

    /// Does what the leader does with a report, if one is due.
    pub(super) fn poll_own_policy(&self, state: &mut MutexGuard<State>) {
        let Some((own, sources)) = state.own_policy.as_ref().zip(state.sources.as_ref()) else {
            return;
        };
        let now = sources.get_age();
        if !state.synchronization.allocates_itself {
            shunter_clock::stop_work_clock();
            state.own_policy = None;
            return self
                .share_committed_objective(state, state.synchronization.committed_objective);
        } else if now < own.report_at {
            return;
        }
        let (bound, objective) = (state.frontier.get_lowest_bound(), state.incumbent_objective);
        let has_tree = state.has_final_formulation();
        let are_sources_due = crate::sources::are_sources_due(self, state);
        let State { own_policy: Some(own), sources: Some(sources), .. } = &mut **state else {
            return;
        };
        own.report_at = now + get_report_interval(1);
        let Some(job) = self.job.as_ref().filter(|_| are_sources_due) else { return };
        let (usage, node_count) = sources.take_usage();
        tracing::trace!(?now, seconds = ?usage.map(|_, usage| usage.thread_seconds).as_slice(), "work clock");
        let (cpu_seconds, is_combiner) =
            (usage.values().map(|usage| usage.thread_seconds).sum(), ByKind::from_fn(|_| true));
        let report = Report {
            thread_count: 1,
            usage,
            cpu_seconds,
            node_count,
            is_combiner,
            has_tree,
            ..Report::default()
        };
        own.policy.handle_report((), &report, now);
        for ((), assignment) in
            own.policy.poll_assignments(bound.max(job.get_bound()), objective, now)
        {
            job.set_assignment(assignment);
        }
        own.objectives.extend(objective);
        if own.objectives.len() > COMMIT_REPORT_COUNT {
            let objective = own.objectives.pop_front();
            let objective = objective.filter(|&objective| self.wait_for_commit(state, objective));
            self.share_committed_objective(state, objective);
        }
    }
}
