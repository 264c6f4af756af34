//! The roles of the workers that search a large model: one solves the root for all, a few dive from
//! its solution, and the rest search neighbourhoods.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use ordered_float::OrderedFloat;
use shunter_ledger::BlobHash;
use shunter_protocol::{MemberStatus, RootProgress, SharingUpdate, Team, ToWorker};

use crate::{ConnectionId, outbox::Outbox, workers::Workers};

/// How long the root waits for a stronger worker that is loading the model. After a failover, the
/// members keep their roles for as long, while the others return.
const ELECTION_DELAY: Duration = Duration::from_secs(3);
/// A root solver that has published nothing for this long is a straggler, and gets a backup.
const FIRST_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_DIVER_COUNT: usize = 4;
/// A dive gains little from more threads, so a worker with half of them is as good as any.
const DIVE_THREAD_COUNT: u32 = 8;
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
const UPDATE_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(500);

struct Member {
    thread_count: u32,
    status: MemberStatus,
    sent_team: Option<Team>,
}

#[derive(Default)]
pub(super) struct TeamRoles {
    members: BTreeMap<ConnectionId, Member>,
    /// The root solver, and when it was elected.
    solver: Option<(ConnectionId, Duration)>,
    backup: Option<ConnectionId>,
    first_joined_at: Option<Duration>,
    /// Whether the members may have roles from an earlier leader.
    is_inherited: bool,
    root: RootProgress,
    pub snapshot: Option<BlobHash>,
    updated_at: Option<Duration>,
    is_update_pending: bool,
}

impl TeamRoles {
    pub fn new(is_inherited: bool) -> Self {
        Self { is_inherited, ..Self::default() }
    }

    pub fn update_member(
        &mut self,
        connection: ConnectionId,
        thread_count: u32,
        status: MemberStatus,
        now: Duration,
    ) {
        self.first_joined_at.get_or_insert(now);
        let member = Member { thread_count, status, sent_team: None };
        let member = self.members.entry(connection).or_insert(member);
        member.status = status;
        let progress = status.root.unwrap_or_default();
        let root = RootProgress {
            bound: self.root.bound.max(progress.bound),
            has_tree: self.root.has_tree || progress.has_tree,
        };
        self.is_update_pending |=
            std::mem::replace(&mut self.root, root) != root || member.sent_team.is_none();
    }

    pub fn remove_member(&mut self, connection: ConnectionId) {
        self.is_update_pending |= self.members.remove(&connection).is_some();
        self.solver.take_if(|(solver, _)| *solver == connection);
        self.backup.take_if(|backup| *backup == connection);
    }

    /// Of a solver and its backup, the first that publishes a snapshot keeps the root.
    pub fn set_snapshot(&mut self, connection: ConnectionId, hash: BlobHash, now: Duration) {
        if self.backup == Some(connection) {
            self.solver = Some((connection, now));
        }
        if self.solver.is_none_or(|(solver, _)| solver == connection) {
            (self.snapshot, self.backup, self.is_update_pending) = (Some(hash), None, true);
        }
    }

    pub fn get_busy_thread_count(&self, connection: ConnectionId) -> u32 {
        self.members.get(&connection).map_or(0, |member| member.status.busy_thread_count)
    }

    pub fn advance(&mut self, workers: &Workers, now: Duration, outbox: &mut Outbox) {
        if self.poll_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        self.updated_at = Some(now);
        let mut ranking: Vec<_> = self.members.keys().copied().collect();
        ranking.sort_by_key(|connection| {
            let member = &self.members[connection];
            Reverse((member.thread_count, member.status.root.map(|root| OrderedFloat(root.bound))))
        });
        self.elect_solver(&ranking, workers, now);
        self.is_update_pending = self.solver.is_none() && !ranking.is_empty();
        self.send_roles(&ranking, workers, outbox);
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        if !self.is_update_pending {
            return self.get_backup_time();
        }
        let interval = MIN_UPDATE_INTERVAL + UPDATE_INTERVAL_PER_MEMBER * self.members.len() as u32;
        let first_update_at = match self.first_joined_at {
            Some(time) if self.is_inherited => time + ELECTION_DELAY,
            _ => Duration::ZERO,
        };
        Some(self.updated_at.map_or(first_update_at, |updated_at| updated_at + interval))
    }

    fn get_backup_time(&self) -> Option<Duration> {
        let (_, elected_at) = self.solver?;
        (self.snapshot.is_none() && self.backup.is_none() && self.members.len() > 2)
            .then(|| elected_at + FIRST_SNAPSHOT_TIMEOUT)
    }

    /// `ranking` lists the strongest member first, and among equals the most advanced root solver.
    fn elect_solver(&mut self, ranking: &[ConnectionId], workers: &Workers, now: Duration) {
        let Some(&strongest) = ranking.first() else { return };
        let candidate = &self.members[&strongest];
        let is_replaced = match self.solver {
            Some((solver, _)) => {
                let solver = &self.members[&solver];
                // The solver of the previous leader has rejoined before this one has started.
                let is_returning = candidate.status.root.is_some()
                    && solver.status.root.is_none_or(|root| root.bound < self.root.bound)
                    && self.backup != Some(strongest);
                is_returning || candidate.thread_count >= 2 * solver.thread_count
            }
            None => {
                candidate.status.root.is_some()
                    || candidate.thread_count >= find_largest_thread_count(workers, None)
                    || self.first_joined_at.is_some_and(|time| now >= time + ELECTION_DELAY)
            }
        };
        if is_replaced && self.solver.is_none_or(|(solver, _)| solver != strongest) {
            (self.solver, self.backup) = (Some((strongest, now)), None);
        }
        if self.get_backup_time().is_some_and(|time| now >= time) {
            self.backup = ranking.iter().copied().find(|&other| !self.solves_root(other));
        }
    }

    fn solves_root(&self, connection: ConnectionId) -> bool {
        self.backup == Some(connection) || self.solver.is_some_and(|(id, _)| id == connection)
    }

    fn send_roles(&mut self, ranking: &[ConnectionId], workers: &Workers, outbox: &mut Outbox) {
        let solver = self.solver.map(|(solver, _)| solver);
        let largest_thread_count = find_largest_thread_count(workers, None);
        let is_strong =
            |thread_count: u32| 2 * thread_count >= largest_thread_count.min(DIVE_THREAD_COUNT);
        // Workers that are still loading the model count, because they dive as soon as they have it.
        let does_solver_dive = !is_strong(find_largest_thread_count(workers, solver));
        let mut diver_count = MAX_DIVER_COUNT.min(ranking.len().div_ceil(8));
        let cluster_thread_count = self.members.values().map(|member| member.thread_count).sum();
        let mut first_thread_index = 0;
        for (process_index, &connection) in (0..).zip(ranking) {
            let solves_root = self.solves_root(connection);
            let member = self.members.get_mut(&connection).expect("the ranking lists members");
            let is_diver = match solves_root {
                true => does_solver_dive,
                false => diver_count > 0 && is_strong(member.thread_count),
            };
            diver_count -= usize::from(is_diver && !solves_root);
            let team = Team {
                process_index,
                process_count: ranking.len() as u32,
                first_thread_index,
                cluster_thread_count,
                solves_root,
                is_diver,
                root: self.root,
                root_snapshot: self.snapshot,
            };
            first_thread_index += member.thread_count;
            if member.sent_team.replace(team) != Some(team) {
                outbox.send_message(connection, ToWorker::Sharing(SharingUpdate::Team(team)));
            }
        }
    }
}

fn find_largest_thread_count(workers: &Workers, excluded: Option<ConnectionId>) -> u32 {
    let others = workers.iter_workers().filter(|&(connection, _)| Some(connection) != excluded);
    others.map(|(_, worker)| worker.description.thread_count).max().unwrap_or(0)
}
