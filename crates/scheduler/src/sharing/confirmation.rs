//! Commits a bound on the whole problem only after a second evaluation of its certificate.
//!
//! What commits is the minimum of the author's claim and a confirmer's result, which is valid if either
//! of them works correctly. If they disagree, a third worker decides which one is faulty.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shunter_defects::{Defect, is_enabled};
use shunter_protocol::{CertificateBound, SharingUpdate, ToWorker};
use shunter_tree::get_optimality_tolerance;

use crate::{ConnectionId, outbox::Outbox};

/// It doubles with each request for one claim, since a large certificate is slow on every worker.
const FIRST_BACKUP_DELAY: Duration = Duration::from_secs(2);
const MAX_BACKUP_DELAY: Duration = Duration::from_secs(32);
/// The only member waits this long for a connected worker to load the job, before it confirms its own claims.
const LOADING_TIMEOUT: Duration = Duration::from_secs(10);

struct Member {
    /// Equal for the processes of one machine, which share their copy of the model.
    cache_id: u64,
    timeout_count: u32,
}

struct Claim {
    certificate: CertificateBound,
    /// The workers that have not answered their request.
    pending: BTreeSet<ConnectionId>,
    /// The confirmer whose result was below the claim, and that result.
    dissent: Option<(ConnectionId, f64)>,
    /// `None` while a request is due.
    backup_at: Option<Duration>,
    backup_delay: Duration,
}

#[derive(Default)]
pub(super) struct Confirmations {
    members: BTreeMap<ConnectionId, Member>,
    /// By author.
    claims: BTreeMap<ConnectionId, Claim>,
    /// Until then, the members of the previous leader may return.
    inherited_until: Duration,
    /// Since when the claims have found no member besides their author.
    alone_since: Option<Duration>,
    confirmed: Option<CertificateBound>,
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
        for claim in self.claims.values_mut() {
            if claim.pending.remove(&connection) {
                claim.backup_at = None;
            }
        }
    }

    pub fn handle_claim(&mut self, author: ConnectionId, certificate: CertificateBound) {
        if self.claims.get(&author).is_none_or(|claim| claim.certificate != certificate) {
            let (pending, backup_delay) = (BTreeSet::new(), FIRST_BACKUP_DELAY);
            let claim =
                Claim { certificate, pending, dissent: None, backup_at: None, backup_delay };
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
            let known = self.confirmed.map_or(f64::NEG_INFINITY, |confirmed| confirmed.bound);
            // An author never overrules another worker.
            if (confirmer != author || claim.dissent.is_none())
                && bounds.iter().all(|&bound| bound > known)
            {
                self.confirmed =
                    Some(CertificateBound { bound: bounds[0].min(bounds[1]), ..result });
            }
            let is_decided = claim.judge_result(author, (confirmer, result.bound), outbox);
            if is_decided {
                for &connection in claim.pending.union(&[author].into()) {
                    let update = SharingUpdate::ReleaseCertificate(result.blob);
                    outbox.send_message(connection, ToWorker::Sharing(update));
                }
            }
            !is_decided
        });
    }

    /// Returns the best bound that was confirmed since the previous call.
    pub fn take_confirmed_bound(&mut self) -> Option<CertificateBound> {
        self.confirmed.take()
    }

    /// Sends the requests that are due. `worker_count` includes the workers that are not members.
    pub fn advance(&mut self, worker_count: usize, now: Duration, outbox: &mut Outbox) {
        for (&author, claim) in &mut self.claims {
            if claim.backup_at.take_if(|time| now >= *time).is_some() {
                for &connection in &claim.pending {
                    self.members.entry(connection).and_modify(|member| member.timeout_count += 1);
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
            let confirmer = claim.select_confirmer(author, &self.members);
            claim.pending.extend(confirmer);
            // Without a further candidate the requests are repeated, since a download may have failed.
            for &connection in
                claim.pending.iter().filter(|&&other| confirmer.is_none_or(|new| new == other))
            {
                let update = SharingUpdate::EvaluateCertificate(claim.certificate.blob);
                outbox.send_message(connection, ToWorker::Sharing(update));
            }
            claim.backup_at = Some(now + claim.backup_delay);
            claim.backup_delay = MAX_BACKUP_DELAY.min(2 * claim.backup_delay);
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.claims.values().filter_map(|claim| claim.backup_at).min()
    }
}

impl Claim {
    /// Prefers another machine, and then a worker that answers in time. Returns the author only if no other
    /// member can still answer.
    fn select_confirmer(
        &self,
        author: ConnectionId,
        members: &BTreeMap<ConnectionId, Member>,
    ) -> Option<ConnectionId> {
        let author_cache_id = members.get(&author).map(|member| member.cache_id);
        let is_candidate = |connection: ConnectionId| {
            connection != author
                && !self.pending.contains(&connection)
                && self.dissent.is_none_or(|(dissenter, _)| dissenter != connection)
        };
        (members.iter().filter(|(connection, _)| is_candidate(**connection)))
            .min_by_key(|(_, member)| {
                (Some(member.cache_id) == author_cache_id, member.timeout_count)
            })
            .map(|(&connection, _)| connection)
            .or(self.pending.is_empty().then_some(author))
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
