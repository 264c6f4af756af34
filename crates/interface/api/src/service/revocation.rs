//! Ends a write whose token is revoked, or replaced by a rotation, after its headers were accepted.
//!
//! The ledger authorizes each operation of a user's token. It knows neither the cluster's own token
//! nor the membership, so the leader checks those here.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use shunter_client::{ApiError, ErrorCode};
use shunter_ledger::{Action, Author, BlobHash, Ledger, LedgerError, ReplicaAddition, Rules};
use shunter_transport::{Member, Reloading, ReplicaId};
use subtle::ConstantTimeEq;
use tokio::{sync::oneshot, time::sleep};

use super::{Service, error::convert_error};

const CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// The token of a request, and the cluster's own tokens.
#[derive(Clone)]
pub(crate) struct ClusterToken {
    pub given: String,
    pub accepted: Reloading<Vec<String>>,
}

impl ClusterToken {
    pub fn is_accepted(&self) -> bool {
        let is_given = |token: &String| self.given.as_bytes().ct_eq(token.as_bytes()).into();
        self.accepted.get_current().iter().any(is_given)
    }
}

impl Service {
    /// Returns a service that writes only while `token` is accepted.
    pub(crate) fn with_cluster_token(self, token: ClusterToken) -> Self {
        Self { cluster_token: Some(token), ..self }
    }

    pub(super) fn check_cluster_token(&self) -> Result<(), ApiError> {
        if self.cluster_token.as_ref().is_none_or(ClusterToken::is_accepted) {
            return Ok(());
        }
        let message = "the API token was replaced during the request; repeat it with the current \
                       credentials/api.token";
        Err(ApiError::new(ErrorCode::Unauthorized, message))
    }

    /// The leader has applied each revocation that it has acknowledged, so its own ledger suffices.
    pub(super) fn check_author(&self) -> Result<(), ApiError> {
        let is_revoked = |ledger: &Ledger| match self.author {
            Author::UserToken(hash) => ledger.tokens.find_valid_token(hash).is_none(),
            Author::ClusterToken => false,
        };
        match self.coordinator.get_replica().with_state(|state| is_revoked(&state.0)) {
            true => Err(convert_error(LedgerError::InvalidToken)),
            false => self.check_cluster_token(),
        }
    }

    /// Checks the token before each step of the membership change `change`.
    pub(super) async fn run_while_authorized(
        &self,
        change: impl Future<Output = Result<(), ApiError>>,
    ) -> Result<(), ApiError> {
        self.check_author()?;
        let mut change = pin!(change);
        poll_fn(|context| match self.check_author() {
            Ok(()) => change.as_mut().poll(context),
            Err(error) => {
                let message = format!(
                    "the change was stopped, and `shunter status` shows whether it had taken \
                     effect: {error}"
                );
                Poll::Ready(Err(ApiError::new(ErrorCode::OutcomeUnknown, message)))
            }
        })
        .await
    }

    /// Each leader promotes a learner, even if its client has disconnected. So the ledger records the token that adds
    /// `member`. The request keeps the result until it ends.
    pub(super) async fn bind_learner_to_token(
        &self,
        member: &Member,
    ) -> Result<Option<oneshot::Sender<()>>, ApiError> {
        let token_hash = match (self.author, &self.cluster_token) {
            (Author::UserToken(hash), _) => hash,
            (_, Some(token)) => BlobHash::hash_bytes(token.given.as_bytes()),
            (_, None) => return Ok(None),
        };
        let find_token = |ledger: &Ledger| ledger.find_adding_token(member.id, &member.address);
        let recorded_hash = self.coordinator.read(find_token).await.map_err(convert_error)?;
        if self.get_rules() < Rules::Version5 {
            return Ok(Some(self.spawn_learner_watch(member.id)));
        }
        if recorded_hash != Some(token_hash) {
            let addition = ReplicaAddition::new(member.id, &member.address, token_hash);
            let action = Action::RecordReplicaAddition(addition);
            self.coordinator.propose(action).await.map_err(convert_error)?;
        }
        Ok(None)
    }

    /// For a cluster version without [`ReplicaAddition`]. Until replica `id` is a voter, a task removes it if the token ends.
    fn spawn_learner_watch(&self, id: ReplicaId) -> oneshot::Sender<()> {
        let (service, (guard, request)) = (self.clone(), oneshot::channel::<()>());
        if self.find_voter_flag(id).is_none() {
            tokio::spawn(async move { service.watch_learner(id, request).await });
        }
        guard
    }

    async fn watch_learner(&self, id: ReplicaId, mut request: oneshot::Receiver<()>) {
        while self.is_leader() {
            let has_request = request.try_recv() == Err(oneshot::error::TryRecvError::Empty);
            sleep(CHECK_INTERVAL).await;
            match self.find_voter_flag(id) {
                Some(false) if self.check_author().is_err() => {
                    tracing::warn!(
                        id,
                        "removing a learner, because the token that added it has ended"
                    );
                    if self.coordinator.get_replica().remove_member(id).await.is_ok() {
                        return;
                    }
                }
                Some(false) => {}
                None if has_request => {}
                Some(true) | None => return,
            }
        }
    }

    /// Returns whether replica `id` is a voter, or `None` if it is not a member.
    fn find_voter_flag(&self, id: ReplicaId) -> Option<bool> {
        let peers = self.coordinator.get_replica().get_health().peers;
        peers.iter().find(|peer| peer.member.id == id).map(|peer| peer.is_voter)
    }
}
