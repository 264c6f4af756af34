//! The state machine that turns reports into assignments.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    Assignment, ByKind, Report, TaskKind,
    divers::elect_divers,
    gains::GainTracker,
    get_report_interval,
    placement::{ClusterShares, Schedule},
    roles::{Member, Roles},
};

/// A change of the members is passed on after this fraction of the report interval.
const URGENT_INTERVAL_FRACTION: f64 = 0.1;
/// The first dive of each method of the construction claims at least this share, and is expected to close that
/// fraction of the gap.
const FIRST_DIVE_CLAIM: f32 = 0.65;
const FIRST_DIVE_GAIN: f64 = 0.3;

/// `Id` names a process. Times count from any fixed instant.
pub struct Policy<Id> {
    /// By process index. A removal changes the index of the last member only.
    members: Vec<Member<Id>>,
    indices: BTreeMap<Id, usize>,
    joined_count: u64,
    roles: Roles<Id>,
    gains: GainTracker,
    updated_at: Option<Duration>,
    first_update_at: Duration,
    is_update_urgent: bool,
}

impl<Id: Copy + Ord> Policy<Id> {
    /// Until `first_update_at`, the processes keep the assignments of an earlier policy.
    pub fn new(first_update_at: Duration) -> Self {
        Self {
            members: Vec::new(),
            indices: BTreeMap::new(),
            joined_count: 0,
            roles: Roles::new(),
            gains: GainTracker::default(),
            updated_at: None,
            first_update_at,
            is_update_urgent: false,
        }
    }

    /// Records that the search began with the plan of an earlier objective level.
    pub fn record_later_level(&mut self) {
        self.gains.is_later_level = true;
    }

    /// Records the user's cutoff, which counts as the objective until there is a solution.
    pub fn record_objective_limit(&mut self, objective_limit: Option<f64>) {
        self.gains.objective_limit = objective_limit;
    }

    /// Returns how many threads would recently have gained something. That is up to twice the busy threads,
    /// and fewer than those once the gains per thread are small. It is 0 before the first reports.
    pub fn estimate_useful_thread_count(&self) -> usize {
        self.gains.estimate_useful_thread_count().ceil() as usize
    }

    /// The first report of a process makes it a member.
    pub fn handle_report(&mut self, id: Id, report: &Report, now: Duration) {
        let index = *self.indices.entry(id).or_insert(self.members.len());
        if index == self.members.len() {
            self.members.push(Member::new(id, self.joined_count % 2 == 1, now));
            self.joined_count += 1;
            self.members[index].diver = report.diver;
            self.is_update_urgent = true;
            for (kind, _) in report.is_combiner.iter().filter(|(_, is_held)| **is_held) {
                self.roles.combiners[kind].get_or_insert(id);
            }
        }
        let has_peers = self.members.len() > 1;
        self.members[index].record_report(report, has_peers, now);
        self.gains.record_report(report);
        if report.has_tree {
            self.record_tree();
        }
    }

    /// Sets [`Assignment::has_tree`] for the rest of the run.
    pub fn record_tree(&mut self) {
        self.is_update_urgent |= !std::mem::replace(&mut self.gains.has_tree, true);
    }

    pub fn remove_process(&mut self, id: Id, now: Duration) {
        let Some(index) = self.indices.remove(&id) else { return };
        let member = self.members.swap_remove(index);
        self.indices.extend(self.members.get(index).map(|moved| (moved.id, index)));
        self.roles.remove_member(&member, now);
        self.is_update_urgent = true;
    }

    /// Makes the next assignments due soon.
    pub fn request_update(&mut self) {
        self.is_update_urgent = true;
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let fraction = if self.is_update_urgent { URGENT_INTERVAL_FRACTION } else { 1.0 };
        let interval = get_report_interval(self.members.len()).mul_f64(fraction);
        let timeout = self.updated_at.map_or(self.first_update_at, |time| time + interval);
        (!self.members.is_empty()).then_some(timeout)
    }

    /// Returns the assignment of each process, if [`Self::poll_timeout`] has passed. `bound` and
    /// `objective` are those of the job.
    pub fn poll_assignments(
        &mut self,
        bound: f64,
        objective: Option<f64>,
        now: Duration,
    ) -> Vec<(Id, Assignment)> {
        if self.poll_timeout().is_none_or(|timeout| now < timeout) {
            return Vec::new();
        }
        (self.updated_at, self.is_update_urgent) = (Some(now), false);
        self.gains.record_progress(bound, objective);
        self.gains.decay_history(now);
        let schedule = self.gains.rate_schedule();
        self.roles.elect_combiners(&self.members, schedule != Schedule::Good, now);
        elect_divers(&mut self.members, &self.roles, now);
        let cluster_thread_count = self.members.iter().map(|member| member.thread_count).sum();
        self.gains.cluster_thread_count = cluster_thread_count;
        let relax_index = self.get_combiner(TaskKind::Relax).and_then(|id| self.indices.get(&id));
        let is_diving =
            self.members.iter().any(|member| member.claims[TaskKind::PassMessages] > 0.0);
        let is_first_dive_running = self
            .members
            .iter()
            .any(|member| member.claims[TaskKind::Construct] >= FIRST_DIVE_CLAIM);
        let cluster_shares = ClusterShares {
            weights: self.gains.compute_weights(),
            relax_claim: relax_index
                .map_or(0.0, |&index| self.members[index].claims[TaskKind::Relax]),
            is_relaxation_leading: self.gains.is_relaxation_leading(),
            has_solution: objective.is_some(),
            schedule,
            is_improvement_gaining: self.gains.is_improvement_gaining(),
            is_diving,
            relax_factor: self.gains.rate_rounds(f64::from(is_first_dive_running) * FIRST_DIVE_GAIN)
                as f32,
            separation_share: self.gains.compute_separation_share() as f32,
        };
        let mut first_thread_index = 0;
        let assign = |(process_index, member): (usize, &Member<Id>)| {
            let is_too_long = self.roles.lifetimes.find_long_stages(member.get_age(now));
            let mut assignment = Assignment {
                process_index,
                process_count: self.members.len(),
                first_thread_index,
                cluster_thread_count,
                is_combiner: self.roles.combiners.map(|_, holder| holder == Some(member.id)),
                diver: member.diver,
                shares: ByKind::default(),
                has_tree: self.gains.has_tree,
                job_bound: bound,
                tree_age_seconds: 0.0,
                job_age_seconds: 0.0,
                is_short_lived: is_too_long[TaskKind::Construct],
            };
            assignment.shares = cluster_shares.place_stages(&assignment, member, is_too_long);
            first_thread_index += member.thread_count;
            (member.id, assignment)
        };
        self.members.iter().enumerate().map(assign).collect()
    }

    pub fn get_process_index(&self, id: Id) -> Option<usize> {
        self.indices.get(&id).copied()
    }

    pub fn get_combiner(&self, kind: TaskKind) -> Option<Id> {
        self.roles.combiners[kind]
    }
}
