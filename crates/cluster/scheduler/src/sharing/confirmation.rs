//! Commits a bound on the whole problem only after a second evaluation of its certificate.
//!
//! What commits is the minimum of the author's claim and a confirmer's result, which is valid if either
//! of them works correctly. If they disagree, a third worker decides which one is faulty. Where the job has no
//! further worker, a *guest* evaluates the certificate: a worker that is idle, or searches another job.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shunter_defects::{Defect, is_enabled};
use shunter_ledger::{BlobHash, JobRecord};
use shunter_protocol::{CertificateBound, GuestEvaluation, SharingUpdate, ToWorker};
use shunter_tree::get_optimality_tolerance;

use crate::{ConnectionId, outbox::Outbox, workers::Workers};

/// It doubles with each request for one claim, since a large certificate is slow on every worker.
const FIRST_BACKUP_DELAY: Duration = Duration::from_secs(2);
const MAX_BACKUP_DELAY: Duration = Duration::from_secs(32);
/// The only member waits this long for a connected worker to load the job, before it asks a guest or itself.
const LOADING_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Member {
    /// Equal for the processes of one machine, which share their copy of the model.
    cache_id: u64,
    timeout_count: u32,
}

struct Claim {
    certificate: CertificateBound,
    /// The workers that have not answered their request.
    pending: BTreeSet<ConnectionId>,
    /// The workers that got a request as guests. They may have joined the job since.
    guests: BTreeSet<ConnectionId>,
    /// The confirmer whose result was below the claim, and that result.
    dissent: Option<(ConnectionId, f64)>,
    /// `None` while a request is due.
    backup_at: Option<Duration>,
    backup_delay: Duration,
}

#[derive(Default)]
pub(super) struct Confirmations {
    members: BTreeMap<ConnectionId, Member>,
    /// The guests that have left a request unanswered, with that count. `None` if one cannot load the job.
    guest_timeout_counts: BTreeMap<ConnectionId, Option<u32>>,
    /// By author.
    claims: BTreeMap<ConnectionId, Claim>,
    /// Until then, the members of the previous leader may return.
    inherited_until: Duration,
    /// Since when the claims have found no member besides their author.
    alone_since: Option<Duration>,
    /// The best confirmed bound, until it is proposed.
    confirmed: Option<CertificateBound>,
    highest_confirmed_bound: Option<f64>,
    /// By author: a decided certificate, and the bound that the ledger has to reach before its release.
    /// A proposal is lost with its leader, and a source offers its last bound only once.
    pending_releases: BTreeMap<ConnectionId, CertificateBound>,
}

impl Confirmations {
    pub fn new(inherited_until: Duration) -> Self {
        Self { inherited_until, ..Self::default() }
    }

    pub fn add_member(&mut self, connection: ConnectionId, cache_id: u64) {
        self.members.entry(connection).or_insert(Member { cache_id, timeout_count: 0 });
    }

    pub fn remove_member(&mut self, connection: ConnectionId) {
        self.members.remove(&connection);
        self.claims.remove(&connection);
        self.pending_releases.remove(&connection);
        self.withdraw_requests(connection);
    }

    pub fn handle_decline(&mut self, guest: ConnectionId) {
        self.guest_timeout_counts.insert(guest, None);
        self.withdraw_requests(guest);
    }

    fn withdraw_requests(&mut self, connection: ConnectionId) {
        for claim in self.claims.values_mut() {
            if claim.pending.remove(&connection) {
                claim.backup_at = None;
            }
        }
    }

    pub fn handle_claim(&mut self, author: ConnectionId, certificate: CertificateBound) {
        if self.claims.get(&author).is_none_or(|claim| claim.certificate != certificate) {
            let claim = Claim {
                certificate,
                pending: BTreeSet::new(),
                guests: BTreeSet::new(),
                dissent: None,
                backup_at: None,
                backup_delay: FIRST_BACKUP_DELAY,
            };
            self.claims.insert(author, claim);
        }
    }

    pub fn handle_evaluation(
        &mut self,
        confirmer: ConnectionId,
        result: CertificateBound,
        outbox: &mut Outbox,
    ) {
        self.claims.retain(|&author, claim| {
            if claim.certificate.blob != result.blob || !claim.pending.remove(&confirmer) {
                return true;
            }
            let claimed = claim.certificate.bound;
            let bounds = [
                claimed,
                if is_enabled(Defect::CommitClaimedBound) { claimed } else { result.bound },
            ];
            let known = self.highest_confirmed_bound.get_or_insert(f64::NEG_INFINITY);
            // An author never overrules another worker.
            if (confirmer != author || claim.dissent.is_none())
                && bounds.iter().all(|&bound| bound > *known)
            {
                *known = bounds[0].min(bounds[1]);
                self.confirmed = Some(CertificateBound { bound: *known, ..result });
            }
            let is_decided = claim.judge_result(author, (confirmer, result.bound), outbox);
            if is_decided {
                for &connection in claim.pending.iter().filter(|&&other| other != author) {
                    release_certificate(connection, result.blob, outbox);
                    if let Some(run_id) = outbox.run_id
                        && claim.guests.contains(&connection)
                    {
                        let release = ToWorker::ReleaseGuest(run_id.job_id, result.blob);
                        outbox.send_message(connection, release);
                    }
                }
                self.pending_releases.insert(author, CertificateBound { bound: *known, ..result });
            }
            !is_decided
        });
    }

    /// Returns the best bound that was confirmed since the previous call.
    pub fn take_confirmed_bound(&mut self) -> Option<CertificateBound> {
        self.confirmed.take()
    }

    /// Releases the authors whose bounds are at most `committed_bound`.
    pub fn release_authors(&mut self, committed_bound: f64, outbox: &mut Outbox) {
        for (author, certificate) in
            self.pending_releases.extract_if(.., |_, pending| pending.bound <= committed_bound)
        {
            release_certificate(author, certificate.blob, outbox);
        }
    }

    /// Sends the requests that are due. `worker_count` includes the job's workers that are not members.
    pub fn advance(
        &mut self,
        record: &JobRecord,
        (workers, worker_count): (&Workers, usize),
        now: Duration,
        outbox: &mut Outbox,
    ) {
        let is_connected = |connection: &ConnectionId| workers.get_worker(*connection).is_some();
        self.guest_timeout_counts.retain(|guest, _| is_connected(guest));
        for (&author, claim) in &mut self.claims {
            if claim.pending.extract_if(.., |confirmer| !is_connected(confirmer)).count() > 0 {
                claim.backup_at = None;
            }
            if claim.backup_at.take_if(|time| now >= *time).is_some() {
                for &connection in &claim.pending {
                    let count = match self.members.get_mut(&connection) {
                        Some(member) => Some(&mut member.timeout_count),
                        None => {
                            self.guest_timeout_counts.entry(connection).or_insert(Some(0)).as_mut()
                        }
                    };
                    count.into_iter().for_each(|count| *count += 1);
                }
            } else if claim.backup_at.is_some() {
                continue;
            }
            if self.members.keys().any(|&member| member != author) {
                self.alone_since = None;
            } else {
                let loaded_at = *self.alone_since.get_or_insert(now) + LOADING_TIMEOUT;
                if now < self.inherited_until || (worker_count > 1 && now < loaded_at) {
                    continue;
                }
            }
            let guests = || iter_guests(record, workers, &self.guest_timeout_counts);
            let confirmer = claim.select_confirmer(author, &self.members, guests);
            claim.pending.extend(confirmer);
            // Without a further candidate the requests are repeated, since a download may have failed.
            for &connection in
                claim.pending.iter().filter(|&&other| confirmer.is_none_or(|new| new == other))
            {
                let is_member = self.members.contains_key(&connection);
                claim.guests.extend((!is_member).then_some(connection));
                outbox.send_message(connection, claim.create_request(record, is_member));
            }
            claim.backup_at = Some(now + claim.backup_delay);
            claim.backup_delay = MAX_BACKUP_DELAY.min(2 * claim.backup_delay);
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.claims.values().filter_map(|claim| claim.backup_at).min()
    }
}

fn release_certificate(connection: ConnectionId, blob: BlobHash, outbox: &mut Outbox) {
    outbox.send_message(connection, ToWorker::Sharing(SharingUpdate::ReleaseCertificate(blob)));
}

/// Iterates over the workers outside the job that can confirm its bounds.
fn iter_guests(
    record: &JobRecord,
    workers: &Workers,
    timeout_counts: &BTreeMap<ConnectionId, Option<u32>>,
) -> impl Iterator<Item = (ConnectionId, Member)> {
    let guests = (workers.iter_workers())
        .filter(|(_, worker)| worker.job_id != Some(record.id) && !worker.reliability.is_excluded);
    // Each job starts at another worker, so that no guest loads them all.
    let offset = record.id.0 as usize % workers.worker_count().max(1);
    let mut guests = Vec::from_iter(guests);
    let offset = offset.min(guests.len());
    guests.rotate_left(offset);
    guests.into_iter().filter_map(|(connection, worker)| {
        let timeout_count = timeout_counts.get(&connection).copied().unwrap_or(Some(0))?;
        Some((connection, Member { cache_id: worker.description.cache_id, timeout_count }))
    })
}

impl Claim {
    /// Prefers a member to a guest, then another machine, and then a worker that answers in time. Returns the
    /// author only if no other worker can still answer.
    fn select_confirmer<G: Iterator<Item = (ConnectionId, Member)>>(
        &self,
        author: ConnectionId,
        members: &BTreeMap<ConnectionId, Member>,
        iter_guests: impl FnOnce() -> G,
    ) -> Option<ConnectionId> {
        let author_cache_id = members.get(&author).map(|member| member.cache_id);
        let is_candidate = |(connection, _): &(ConnectionId, Member)| {
            *connection != author
                && !self.pending.contains(connection)
                && self.dissent.is_none_or(|(dissenter, _)| dissenter != *connection)
        };
        let get_rank = |(_, member): &(ConnectionId, Member)| {
            (Some(member.cache_id) == author_cache_id, member.timeout_count)
        };
        let members = members.iter().map(|(&connection, &member)| (connection, member));
        (members.filter(is_candidate).min_by_key(get_rank))
            .or_else(|| iter_guests().filter(is_candidate).min_by_key(get_rank))
            .map(|(connection, _)| connection)
            .or(self.pending.is_empty().then_some(author))
    }

    fn create_request(&self, record: &JobRecord, is_member: bool) -> ToWorker {
        match record.presolved_blob.filter(|_| !is_member) {
            Some(presolved_blob) => ToWorker::EvaluateAsGuest(Box::new(GuestEvaluation {
                run_id: record.get_run_id(),
                model_blob: record.get_search_model(),
                presolved_blob,
                certificate_blob: self.certificate.blob,
            })),
            None => ToWorker::Sharing(SharingUpdate::EvaluateCertificate(self.certificate.blob)),
        }
    }

    /// Reports a worker that two others or its own result contradict. Returns whether the claim is decided.
    fn judge_result(
        &mut self,
        author: ConnectionId,
        (confirmer, result): (ConnectionId, f64),
        outbox: &mut Outbox,
    ) -> bool {
        let claimed = self.certificate.bound;
        let is_supported =
            result >= claimed || result >= claimed - get_optimality_tolerance(claimed);
        match (is_supported, self.dissent) {
            (true, None) => {}
            (true, Some((_, other_result))) if confirmer == author => tracing::warn!(
                claimed,
                other_result,
                "two workers disagree on a bound, and no third one is connected; using the lower value"
            ),
            (true, Some((dissenter, other_result))) => outbox.report_fault(
                dissenter,
                format!("it evaluated a certificate as {other_result}, and two other workers as {claimed}"),
            ),
            (false, None) if confirmer != author => {
                (self.dissent, self.backup_at) = (Some((confirmer, result)), None);
                return false;
            }
            (false, _) => outbox.report_fault(
                author,
                format!("it claimed the bound {claimed}, but its certificate proves only {result}"),
            ),
        }
        true
    }
}
