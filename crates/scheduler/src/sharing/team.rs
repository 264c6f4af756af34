//! The workers that run tasks outside the tree: their reports go to the policy, and its assignments
//! go back with the root state.

use std::{collections::BTreeMap, time::Duration};

use shunter_defects::{Defect, is_enabled};
use shunter_ledger::{Action, Job, RootPart};
use shunter_policy::{ByKind, Policy, TaskKind};
use shunter_protocol::{MemberStatus, SharingUpdate, Team, ToWorker};

use super::{announcement::Announcement, restarts::RestartGuard};
use crate::{ConnectionId, blobs::BlobTracker, outbox::Outbox};

/// After a failover, the members keep their roles for this long, while the others return.
const INHERITANCE_DELAY: Duration = Duration::from_millis(1500);
const MIN_BOUND_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct TeamState {
    pub policy: Policy<ConnectionId>,
    busy_thread_counts: BTreeMap<ConnectionId, u32>,
    root_bound: f64,
    /// When `root_bound` is to be proposed, if it has not been.
    propose_at: Option<Duration>,
    proposed_at: Duration,
    is_restart_requested: bool,
    restart_guard: RestartGuard,
    latest_parts: ByKind<Option<RootPart>>,
    pub announcements: ByKind<Announcement>,
}

impl TeamState {
    pub fn new(job: &Job, is_inherited: bool, now: Duration) -> Self {
        let mut policy = Policy::new(if is_inherited { now + INHERITANCE_DELAY } else { now });
        if job.record.levels.current_index > 0 {
            policy.record_later_level();
        }
        // Only a process with a simplex root publishes this state.
        if job.root.parts[TaskKind::Tree].is_some() {
            policy.record_tree();
        }
        Self {
            policy,
            busy_thread_counts: BTreeMap::new(),
            root_bound: f64::NEG_INFINITY,
            propose_at: None,
            proposed_at: now,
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
        if status.root_bound > self.root_bound {
            self.root_bound = status.root_bound;
            self.propose_at = Some(self.proposed_at + MIN_BOUND_INTERVAL);
        }
    }

    pub fn request_restart(&mut self, connection: ConnectionId) {
        self.is_restart_requested |= self.policy.get_combiner(TaskKind::Tree) == Some(connection);
    }

    pub fn remove_member(&mut self, connection: ConnectionId, now: Duration) {
        self.policy.remove_process(connection, now);
        self.busy_thread_counts.remove(&connection);
    }

    pub fn get_busy_thread_count(&self, connection: ConnectionId) -> u32 {
        self.busy_thread_counts.get(&connection).copied().unwrap_or(0)
    }

    pub fn advance(
        &mut self,
        job @ Job { record, root, .. }: &Job,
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
        let root_bound = self.root_bound;
        if self.propose_at.take_if(|time| now >= *time).is_some() && root_bound > record.bound {
            self.proposed_at = now;
            outbox.propose_action(Action::RaiseBound(record.id, root_bound));
        }
        for (connection, mut assignment) in
            self.policy.poll_assignments(record.bound, record.get_objective(), now)
        {
            assignment.tree_age_seconds = self.restart_guard.get_tree_age_seconds(job) as f32;
            assignment.job_age_seconds = record.running_seconds as f32;
            // A combiner can commit only the successor of the latest version.
            let root_parts = root.parts.map(|kind, latest| match assignment.is_combiner[kind] {
                true => latest,
                false => self.announcements[kind].part,
            });
            let is_audited = record.spec.options.is_audited;
            let team = Box::new(Team { assignment, root_bound, root_parts, is_audited });
            outbox.send_message(connection, ToWorker::Sharing(SharingUpdate::Team(team)));
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let timeouts = self.announcements.values().filter_map(Announcement::poll_timeout);
        timeouts.chain(self.policy.poll_timeout()).chain(self.propose_at).min()
    }
}
