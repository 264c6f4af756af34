//! Keeps the committed incumbent's vector current. A head gets it from the leader, and passes it to its group.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use shunter_model::{decode_solution, decode_solution_difference, encode_solution};
use shunter_protocol::{PeerId, VectorEncoding, VectorHistory, VectorUpdate};
use tokio::time::Instant;

/// A worker whose head lacks a committed vector for this long asks the leader.
const HEAD_TIMEOUT: Duration = Duration::from_millis(1500);

enum Request {
    DueAt(Instant),
    /// With the time since which the worker knows of a better solution.
    SentToHead(PeerId, Option<Instant>),
    SentToLeader,
}

pub(super) enum VectorSource {
    Head(PeerId),
    Leader,
}

pub(super) struct VectorReplica {
    /// The objective and the values of the latest vector.
    vector: Option<(f64, Arc<[f64]>)>,
    is_taken: bool,
    request: Request,
    history: VectorHistory,
    /// The encoding of `vector`, if it was received or needed.
    complete: Option<Bytes>,
    /// That of the latest complete encoding.
    complete_length: usize,
    /// The objective that each waiting peer holds.
    peer_requests: BTreeMap<PeerId, Option<f64>>,
}

impl VectorReplica {
    pub fn new(now: Instant) -> Self {
        Self {
            vector: None,
            is_taken: false,
            request: Request::DueAt(now),
            history: VectorHistory::default(),
            complete: None,
            complete_length: 0,
            peer_requests: BTreeMap::new(),
        }
    }

    pub fn reset_requests(&mut self, now: Instant) {
        self.request = Request::DueAt(now);
        self.peer_requests.clear();
    }

    pub fn get_held_objective(&self) -> Option<f64> {
        self.vector.as_ref().map(|(objective, _)| *objective)
    }

    /// Ignores an `update` that the answer to another request has made obsolete.
    pub fn apply_update(&mut self, update: VectorUpdate, next_request_at: Instant) {
        self.request = Request::DueAt(next_request_at);
        let (values, complete) = match (&update.encoding, &self.vector) {
            (_, Some((held, _))) if *held <= update.objective => return,
            (VectorEncoding::Complete(bytes), _) => {
                self.complete_length = bytes.len();
                (decode_solution(bytes, update.column_count), Some(bytes.clone()))
            }
            (VectorEncoding::Differences { base_objective, differences }, Some((held, base)))
                if held == base_objective =>
            {
                let apply_difference =
                    |base, bytes: &Bytes| decode_solution_difference(bytes, base);
                (differences.iter().try_fold(base.to_vec(), apply_difference), None)
            }
            (VectorEncoding::Differences { .. }, _) => return,
        };
        self.vector = values.ok().map(|values| (update.objective, values.into()));
        (self.complete, self.is_taken) = (complete, false);
        self.history.record_encoding(update.encoding, self.complete_length);
    }

    /// Returns each vector once, when the leader has announced its objective or a better one. So no
    /// message of a peer prunes.
    pub fn take_vector(&mut self, committed_objective: Option<f64>) -> Option<(f64, Arc<[f64]>)> {
        let is_due = !self.is_taken && committed_objective? <= self.get_held_objective()?;
        self.is_taken |= is_due;
        is_due.then(|| self.vector.clone())?
    }

    /// Returns where a request has to go now. `head` is present if its link is open.
    pub fn start_request(
        &mut self,
        head: Option<PeerId>,
        is_behind: bool,
        now: Instant,
    ) -> Option<VectorSource> {
        let head = match &mut self.request {
            Request::DueAt(time) if now >= *time => head,
            Request::SentToHead(peer, _) if Some(*peer) != head => head,
            Request::SentToHead(_, behind_since) if is_behind => {
                (now >= *behind_since.get_or_insert(now) + HEAD_TIMEOUT).then_some(None)?
            }
            _ => return None,
        };
        self.request = head.map_or(Request::SentToLeader, |peer| {
            Request::SentToHead(peer, is_behind.then_some(now))
        });
        Some(head.map_or(VectorSource::Leader, VectorSource::Head))
    }

    pub fn get_request_time(&self) -> Option<Instant> {
        match self.request {
            Request::DueAt(time) => Some(time),
            Request::SentToHead(_, behind_since) => Some(behind_since? + HEAD_TIMEOUT),
            Request::SentToLeader => None,
        }
    }

    pub fn add_peer_request(&mut self, peer: PeerId, held_objective: Option<f64>) {
        self.peer_requests.insert(peer, held_objective);
    }

    pub fn answer_peer_requests(&mut self, mut send_update: impl FnMut(PeerId, VectorUpdate)) {
        let Some((objective, values)) = &self.vector else { return };
        let is_behind =
            |_: &PeerId, held: &mut Option<f64>| held.is_none_or(|held| held > *objective);
        for (peer, held_objective) in self.peer_requests.extract_if(.., is_behind) {
            let encoding = self.history.find_differences(held_objective).unwrap_or_else(|| {
                let complete = self.complete.get_or_insert_with(|| encode_solution(values).into());
                self.complete_length = complete.len();
                VectorEncoding::Complete(complete.clone())
            });
            send_update(
                peer,
                VectorUpdate { objective: *objective, column_count: values.len(), encoding },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::encode_solution_difference;

    use super::*;

    fn create_values(objective: f64) -> Vec<f64> {
        [vec![objective], vec![1.0; 99]].concat()
    }

    fn create_update(objective: f64, base_objective: Option<f64>) -> VectorUpdate {
        let values = create_values(objective);
        let encoding = match base_objective {
            None => VectorEncoding::Complete(encode_solution(&values).into()),
            Some(base_objective) => {
                let difference =
                    encode_solution_difference(&values, &create_values(base_objective));
                VectorEncoding::Differences { base_objective, differences: vec![difference.into()] }
            }
        };
        VectorUpdate { objective, column_count: values.len(), encoding }
    }

    #[test]
    fn head_passes_on_differences_which_a_member_uses_once_the_leader_confirms_them() {
        let now = Instant::now();
        let (mut head, mut member) = (VectorReplica::new(now), VectorReplica::new(now));
        member.apply_update(create_update(9.0, None), now);
        for (objective, base) in [(9.0, None), (8.0, Some(9.0)), (6.0, Some(9.0)), (7.0, Some(8.0))]
        {
            head.apply_update(create_update(objective, base), now);
        }
        head.add_peer_request(PeerId(1), Some(9.0));
        head.answer_peer_requests(|_, update| {
            assert!(matches!(update.encoding, VectorEncoding::Differences { .. }));
            member.apply_update(update, now);
        });
        assert_eq!(member.take_vector(Some(8.0)), None);
        assert_eq!(member.take_vector(Some(7.0)), Some((7.0, create_values(7.0).into())));
        assert_eq!(member.take_vector(Some(7.0)), None);
    }

    #[test]
    fn member_asks_the_leader_if_its_head_stays_behind() {
        let (now, head) = (Instant::now(), Some(PeerId(0)));
        let mut member = VectorReplica::new(now);
        assert!(matches!(member.start_request(head, false, now), Some(VectorSource::Head(_))));
        assert!(member.start_request(head, true, now + 9 * HEAD_TIMEOUT).is_none());
        let source = member.start_request(head, true, member.get_request_time().unwrap());
        assert!(matches!(source, Some(VectorSource::Leader)));
    }
}
