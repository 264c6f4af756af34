//! The state machine that turns reports into assignments.

use std::{collections::BTreeMap, time::Duration};

use shunter_settings::Scope;

use crate::{
    Assignment, ByKind, Report, TaskKind,
    divers::elect_divers,
    gains::GainTracker,
    get_report_interval,
    placement::{ClusterShares, POOR_PLAN_GAP},
    roles::{Member, Roles},
};

/// A change of the members is passed on after this fraction of the report interval.
const URGENT_INTERVAL_FRACTION: f64 = 0.1;

/// `Id` names a process. Times count from any fixed instant.
pub struct Policy<Id> {
    /// By process index. A removal changes the index of the last member only.
    members: Vec<Member<Id>>,
    indices: BTreeMap<Id, usize>,
    joined_count: u64,
    roles: Roles<Id>,
    gains: GainTracker,
    is_later_level: bool,
    scope: Scope,
    updated_at: Option<Duration>,
    first_update_at: Duration,
    is_update_urgent: bool,
}

impl<Id: Copy + Ord> Policy<Id> {
    /// Until `first_update_at`, the processes keep the assignments of an earlier policy. The settings are those
    /// of the calling thread.
    pub fn new(first_update_at: Duration) -> Self {
        Self {
            members: Vec::new(),
            indices: BTreeMap::new(),
            joined_count: 0,
            roles: Roles::new(),
            gains: GainTracker::default(),
            is_later_level: false,
            scope: Scope::get_current(),
            updated_at: None,
            first_update_at,
            is_update_urgent: false,
        }
    }

    /// Records that the search began with the plan of an earlier objective level.
    pub fn record_later_level(&mut self) {
        self.is_later_level = true;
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
        self.scope.clone().run_inside(|| self.update_assignments(bound, objective, now))
    }

    fn update_assignments(
        &mut self,
        bound: f64,
        objective: Option<f64>,
        now: Duration,
    ) -> Vec<(Id, Assignment)> {
        self.gains.record_progress(bound, objective);
        self.gains.decay_history(now);
        let is_plan_poor = self.gains.get_relative_gap() > POOR_PLAN_GAP;
        self.roles.elect_combiners(&self.members, is_plan_poor, now);
        elect_divers(&mut self.members, &self.roles, now);
        let cluster_thread_count = self.members.iter().map(|member| member.thread_count).sum();
        let count_divers = |kind| {
            let divers = self.members.iter().filter_map(|member| member.diver);
            divers.filter(|diver| diver.kind == kind).count()
        };
        let relax_index =
            self.get_combiner(TaskKind::Relax).and_then(|id| self.get_process_index(id));
        let cluster_shares = ClusterShares {
            expected_gains: self.gains.estimate_gains(),
            relax_claim: relax_index
                .map_or(0.0, |index| self.members[index].claims[TaskKind::Relax]),
            is_active: self.gains.list_active_kinds(),
            diver_counts: ByKind::from_fn(count_divers),
            has_solution: objective.is_some(),
            is_plan_poor,
            is_later_level: self.is_later_level,
            is_relaxation_leading: self.gains.is_relaxation_leading(),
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
