//! An abstract Raft. An exchange between two replicas is atomic, but the candidate or leader acts
//! on it later, possibly after the other side has lost its disk.

/// `(term, replica)`, ordered as in openraft. It names a vote, a leader and that leader's entries.
pub type Ballot = (u8, u8);

pub const MAX_REPLICAS: usize = 5;
pub const FIRST_BALLOT: Ballot = (1, 0);

/// The entries after the first one, which replica 0 wrote and every initial disk has.
pub type Log = Vec<Ballot>;

/// What survives a crash. `None` is an empty disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Storage {
    pub vote: Ballot,
    pub log: Option<Log>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate { has_granted: [bool; MAX_REPLICAS] },
    Leader { matched_lengths: [u8; MAX_REPLICAS], committed_length: u8 },
}

impl Role {
    pub fn new_leader() -> Self {
        Self::Leader { matched_lengths: [0; MAX_REPLICAS], committed_length: 0 }
    }
}

impl Storage {
    pub fn get_last_log_id(&self) -> Option<(Ballot, u8)> {
        let log = self.log.as_ref()?;
        Some((log.last().copied().unwrap_or(FIRST_BALLOT), log.len() as u8))
    }

    pub fn get_entries(&self) -> &[Ballot] {
        self.log.as_deref().unwrap_or(&[])
    }

    pub fn append_entry(&mut self) {
        self.log.get_or_insert_default().push(self.vote);
    }

    /// Handles a vote request and returns whether it is granted.
    pub fn grant_vote(&mut self, candidate: &Self) -> bool {
        let is_granted =
            candidate.vote >= self.vote && candidate.get_last_log_id() >= self.get_last_log_id();
        if is_granted {
            self.vote = candidate.vote;
        }
        is_granted
    }

    /// Handles the leader's log and returns whether it is accepted.
    pub fn accept_entries(&mut self, leader: &Self) -> bool {
        let is_accepted = leader.vote >= self.vote;
        if is_accepted {
            *self = leader.clone();
        }
        is_accepted
    }

    /// Returns the empty disk, and every disk with a shorter log or a forgotten vote.
    pub fn list_damaged_versions(&self) -> Vec<Self> {
        let mut versions = vec![Self { vote: (0, 0), log: None }];
        for length in self.log.iter().flat_map(|log| 0..=log.len()) {
            let log = self.get_entries()[..length].to_vec();
            let vote = log.last().copied().unwrap_or(FIRST_BALLOT);
            versions.push(Self { vote, log: Some(log) });
        }
        versions.retain(|version| version != self);
        versions
    }
}
