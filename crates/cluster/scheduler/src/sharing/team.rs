//! The workers that run tasks outside the tree: their reports go to the policy, and its assignments
//! go back with the root state.

use std::{collections::BTreeMap, time::Duration};

use shunter_assignment::{ByKind, TaskKind};
use shunter_defects::{Defect, is_enabled};
use shunter_ledger::{Action, ConfirmedBound, Job, RootPart, Search};
use shunter_policy::Policy;
use shunter_protocol::{
    CertificateBound, MemberStatus, SharingUpdate, Team, ToWorker, TreeShortage,
};

use super::{
    announcement::Announcement, confirmation::Confirmations, restarts::RestartGuard,
    topology::Groups,
};
use crate::{ConnectionId, blobs::BlobTracker, outbox::Outbox};

/// After a failover, the members keep their roles for this long, while the others return.
const INHERITANCE_DELAY: Duration = Duration::from_millis(1500);

pub(super) struct TeamState {
    pub policy: Policy<ConnectionId>,
    pub groups: Groups,
    busy_thread_counts: BTreeMap<ConnectionId, u32>,
    tree_shortages: BTreeMap<ConnectionId, TreeShortage>,
    pub confirmations: Confirmations,
    is_restart_requested: bool,
    restart_guard: RestartGuard,
    latest_parts: ByKind<Option<RootPart>>,
    pub announcements: ByKind<Announcement>,
}

impl TeamState {
    pub fn new(job: &Job, is_inherited: bool, now: Duration) -> Self {
        let inherited_until = if is_inherited { now + INHERITANCE_DELAY } else { now };
        let mut policy = crate::job::describe_job(job)
            .create_scope()
            .run_inside(|| Policy::new(inherited_until));
        policy.record_objective_limit(job.record.get_cutoff_rule().objective_limit);
        if job.record.levels.current_index > 0 {
            policy.record_later_level();
        }
        // Only a process with a simplex root publishes this state.
        if job.search.root.parts[TaskKind::Tree].is_some() {
            policy.record_tree();
        }
        Self {
            policy,
            groups: Groups::default(),
            busy_thread_counts: BTreeMap::new(),
            tree_shortages: BTreeMap::new(),
            confirmations: Confirmations::new(inherited_until),
            is_restart_requested: false,
            restart_guard: RestartGuard::default(),
            latest_parts: ByKind::default(),
            announcements: ByKind::default(),
        }
    }

    pub fn update_member(
        &mut self,
        connection: ConnectionId,
        status: &MemberStatus,
        now: Duration,
    ) {
        self.policy.handle_report(connection, &status.report, now);
        self.busy_thread_counts.insert(connection, status.busy_thread_count);
        self.tree_shortages.remove(&connection);
        self.tree_shortages.extend(status.tree_shortage.map(|shortage| (connection, shortage)));
    }

    /// Returns the smallest shortage if the trees of some members wait for memory.
    pub fn find_tree_shortage(&self) -> Option<TreeShortage> {
        self.tree_shortages.values().copied().max_by_key(|shortage| shortage.free_bytes)
    }

    pub fn request_restart(&mut self, connection: ConnectionId) {
        self.is_restart_requested |= self.policy.get_combiner(TaskKind::Tree) == Some(connection);
    }

    pub fn remove_member(&mut self, connection: ConnectionId, now: Duration) {
        self.policy.remove_process(connection, now);
        self.groups.remove_member(connection);
        self.confirmations.remove_member(connection);
        self.busy_thread_counts.remove(&connection);
        self.tree_shortages.remove(&connection);
    }

    pub fn get_busy_thread_count(&self, connection: ConnectionId) -> u32 {
        self.busy_thread_counts.get(&connection).copied().unwrap_or(0)
    }

    pub fn advance(
        &mut self,
        job @ Job { record, search: Search { root, .. }, .. }: &Job,
        blobs: &BlobTracker,
        now: Duration,
        outbox: &mut Outbox,
    ) {
        self.restart_guard.follow_job(job, self.policy.get_combiner(TaskKind::Tree));
        if std::mem::take(&mut self.is_restart_requested)
            && (self.restart_guard.allows_restart(job) || is_enabled(Defect::GrantEveryRestart))
        {
            tracing::info!(job = record.id.0, "restarting the tree");
            outbox.propose_action(Action::RestartTree {
                job: record.id,
                tree_epoch: root.tree_epoch,
            });
        }
        let mut has_new_part = std::mem::replace(&mut self.latest_parts, root.parts) != root.parts;
        for (kind, announcement) in &mut self.announcements {
            has_new_part |=
                announcement.update_part(root.parts[kind], |hash| blobs.is_spreading(hash), now);
        }
        if has_new_part {
            self.policy.request_update();
        }
        let (root_bound, is_audited) = (root.get_confirmed_bound(), record.spec.options.is_audited);
        if let Some(CertificateBound { blob, bound }) = self.confirmations.take_confirmed_bound()
            && bound > record.bound
        {
            let certificate = is_audited.then_some(blob);
            outbox.propose_action(Action::RaiseBound(
                record.id,
                ConfirmedBound { bound, certificate },
            ));
        }
        self.confirmations.release_authors(root_bound.max(record.bound), outbox);
        let assignments = self.policy.poll_assignments(record.bound, record.get_objective(), now);
        if !assignments.is_empty() {
            let connections = assignments.iter().map(|(connection, _)| *connection).collect();
            let combiners = ByKind::from_fn(|kind| self.policy.get_combiner(kind));
            self.groups.update_topology(connections, combiners, outbox);
        }
        for (connection, mut assignment) in assignments {
            assignment.tree_age_seconds = self.restart_guard.get_tree_age_seconds(job) as f32;
            assignment.job_age_seconds = record.running_seconds as f32;
            // A combiner can commit only the successor of the latest version.
            let root_parts = root.parts.map(|kind, latest| match assignment.is_combiner[kind] {
                true => latest,
                false => self.announcements[kind].part,
            });
            let rules = record.get_rules();
            let team = Box::new(Team { assignment, root_bound, root_parts, is_audited, rules });
            outbox.send_message(connection, ToWorker::Sharing(SharingUpdate::Team(team)));
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let timeouts = self.announcements.values().filter_map(Announcement::poll_timeout);
        timeouts.chain(self.policy.poll_timeout()).chain(self.confirmations.poll_timeout()).min()
    }
}
