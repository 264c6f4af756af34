//! Finds the replicas that would keep a quorum if an operator stopped another one now.

use std::sync::atomic::Ordering;

use futures::future::join_all;

use crate::health::{Health, PeerHealth};
use crate::membership::poll_member;
use crate::messages::Request;
use crate::{Replica, StateMachine};

impl<M: StateMachine> Replica<M> {
    /// Makes [`Self::poll_health`] of the leader count this replica as unreachable.
    pub fn announce_stop(&self) {
        self.node.is_stopping.store(true, Ordering::SeqCst);
    }

    /// As [`Self::get_health`], but polls each peer. The last heartbeat says nothing about a replica
    /// that has exited or restarted since.
    pub async fn poll_health(&self) -> Health {
        let (node, mut health) = (&self.node, self.get_health());
        let poll_peer = async |peer: &mut PeerHealth| {
            let report = match peer.member.id == node.id {
                true => Some(node.create_report()),
                false => poll_member(node, &peer.member, &Request::Poll).await.ok(),
            };
            peer.is_disk_full |=
                report.as_ref().is_some_and(|report| report.is_disk_full || report.has_disk_filled);
            peer.is_reachable = report.is_some_and(|report| {
                report.has_passed_barrier && !report.is_disk_stalled && !report.is_stopping
            });
        };
        join_all(health.peers.iter_mut().filter(|peer| peer.is_reachable).map(poll_peer)).await;
        health
    }
}
