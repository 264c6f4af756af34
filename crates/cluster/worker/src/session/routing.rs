//! Chooses the next hops of a task message: open links where possible, and otherwise the leader.

use std::{collections::BTreeSet, ops::Range};

use shunter_protocol::{Neighbour, PeerId, TaskMessage, Topology};

/// From a member over two heads to a member. A longer route means that the workers disagree on the topology.
const MAX_HOP_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Hop {
    Local,
    Peer(PeerId),
    Leader,
}

#[derive(Default)]
pub(super) struct Router {
    pub topology: Topology,
    open_peers: BTreeSet<PeerId>,
}

impl Router {
    pub fn set_topology(&mut self, topology: Topology) {
        // A link is replaced if the other end now opens it.
        let get_address =
            |topology, peer| find_neighbour(topology, peer).map(|found| &found.address);
        self.open_peers
            .retain(|&peer| get_address(&topology, peer) == get_address(&self.topology, peer));
        self.topology = topology;
    }

    pub fn set_link_state(&mut self, peer: PeerId, is_open: bool) {
        match is_open {
            true => self.open_peers.insert(peer),
            false => self.open_peers.remove(&peer),
        };
    }

    pub fn get_process_index(&self, peer: PeerId) -> Option<usize> {
        Some(find_neighbour(&self.topology, peer)?.process_index)
    }

    /// Returns the head of this worker's group, if it is another worker with an open link.
    pub fn find_own_head(&self) -> Option<PeerId> {
        Some(self.find_head(self.topology.process_index)?.0)
    }

    /// Returns whether this worker has yet to open the link to its head.
    pub fn is_waiting_for_head(&self) -> bool {
        let mut groups =
            self.topology.neighbours.iter().flat_map(|neighbour| &neighbour.headed_group);
        self.find_own_head().is_none()
            && groups.any(|group| group.contains(&self.topology.process_index))
    }

    /// Divides the recipients of `message`, without its sender, among the next hops.
    pub fn route_message(&self, message: &TaskMessage) -> Vec<(Hop, Range<usize>)> {
        let mut routes = Vec::<(Hop, Range<usize>)>::new();
        let sender_index = message.sender_index.unwrap_or(self.topology.process_index);
        let mut remaining = message.recipients.clone();
        while let Some(start) = remaining.find(|&index| index != sender_index) {
            let (hop, end) = self.choose_hop(start, message.hop_count);
            remaining.start = end.min(remaining.end);
            let is_adjacent = |end| end == start || (end, end + 1) == (sender_index, start);
            match routes.last_mut() {
                Some((last_hop, range)) if *last_hop == hop && is_adjacent(range.end) => {
                    range.end = remaining.start
                }
                _ => routes.push((hop, start..remaining.start)),
            }
        }
        routes
    }

    /// Returns the next hop toward `index`, and the end of the indices that it also serves.
    fn choose_hop(&self, index: usize, hop_count: u8) -> (Hop, usize) {
        if index == self.topology.process_index {
            return (Hop::Local, index + 1);
        }
        let find_single_hop = || {
            let direct = self.find_open_neighbour(|neighbour| neighbour.process_index == index);
            let own_head = || self.find_own_head().filter(|_| hop_count == 0);
            Some((direct.map(|neighbour| neighbour.id).or_else(own_head)?, index + 1))
        };
        match self.find_head(index).or_else(find_single_hop) {
            Some((peer, end)) if hop_count < MAX_HOP_COUNT => (Hop::Peer(peer), end),
            _ => (Hop::Leader, index + 1),
        }
    }

    /// Returns the head of the group of `index` and the end of that group, if the link is open.
    fn find_head(&self, index: usize) -> Option<(PeerId, usize)> {
        let head = self.find_open_neighbour(|neighbour| {
            neighbour.headed_group.as_ref().is_some_and(|group| group.contains(&index))
        })?;
        Some((head.id, head.headed_group.as_ref()?.end))
    }

    fn find_open_neighbour(&self, is_match: impl Fn(&Neighbour) -> bool) -> Option<&Neighbour> {
        (self.topology.neighbours.iter())
            .find(|neighbour| is_match(neighbour) && self.open_peers.contains(&neighbour.id))
    }
}

fn find_neighbour(topology: &Topology, peer: PeerId) -> Option<&Neighbour> {
    topology.neighbours.iter().find(|neighbour| neighbour.id == peer)
}

#[cfg(test)]
mod tests {
    use shunter_assignment::TaskKind;

    use super::{Hop::*, *};

    /// Groups have four members, the first of which is the head. An id equals the process index.
    fn create_router(process_index: usize, open_indices: &[usize]) -> Router {
        let create_neighbour = |&index: &usize| Neighbour {
            id: PeerId(index as u64),
            process_index: index,
            headed_group: (index % 4 == 0).then_some(index..index + 4),
            address: None,
        };
        let neighbours: Vec<_> = open_indices.iter().map(create_neighbour).collect();
        Router {
            open_peers: neighbours.iter().map(|neighbour| neighbour.id).collect(),
            topology: Topology { process_index, neighbours, ..Topology::default() },
        }
    }

    fn route_broadcast(
        router: &Router,
        sender_index: Option<usize>,
        hop_count: u8,
    ) -> Vec<(Hop, Range<usize>)> {
        let message = TaskMessage::new(TaskKind::Tree, 0..12, Default::default());
        router.route_message(&TaskMessage { sender_index, hop_count, ..message })
    }

    #[test]
    fn member_sends_one_copy_to_its_head_or_else_to_the_leader() {
        assert_eq!(route_broadcast(&create_router(5, &[4]), None, 0), [(Peer(PeerId(4)), 0..12)]);
        assert_eq!(route_broadcast(&create_router(5, &[]), None, 0), [(Leader, 0..12)]);
    }

    #[test]
    fn head_uses_the_leader_only_for_missing_links() {
        let expected =
            [(Peer(PeerId(0)), 0..4), (Local, 4..5), (Peer(PeerId(6)), 6..7), (Leader, 7..12)];
        assert_eq!(route_broadcast(&create_router(4, &[0, 5, 6]), Some(5), 1), expected);
    }

    #[test]
    fn message_at_the_hop_limit_takes_no_further_link() {
        let routes = route_broadcast(&create_router(4, &[0, 5, 6]), Some(0), MAX_HOP_COUNT);
        assert_eq!(routes, [(Leader, 1..4), (Local, 4..5), (Leader, 5..12)]);
    }
}
