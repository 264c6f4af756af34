//! Divides the members of a team into groups, chooses their heads, and tells each member its links.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, time::Duration};

use shunter_assignment::ByKind;
use shunter_protocol::{
    Neighbour, PeerId, SharingUpdate, TaskMessage, ToWorker, Topology, WorkerDescription,
};

use crate::{ConnectionId, outbox::Outbox};

/// With 1,000 workers, a head has as many links to heads as to members. The size is fixed, so that a
/// departure moves one worker to another group and an arrival none.
const GROUP_SIZE: usize = 32;
const LINK_FAILURE_RETENTION: Duration = Duration::from_secs(10);

struct Member {
    id: PeerId,
    address: Option<String>,
    /// The latest one that it was sent.
    topology: Option<Topology>,
    /// When each other member last reported a failed link to this one.
    link_failures: BTreeMap<ConnectionId, Duration>,
    /// How often half of a group has failed to reach it.
    demotion_count: u32,
}

#[derive(Default)]
pub(super) struct Groups {
    members: BTreeMap<ConnectionId, Member>,
    /// By the process index of the latest epoch. Some may have left.
    connections: Vec<ConnectionId>,
    combiners: ByKind<Option<ConnectionId>>,
    epoch: u64,
    has_new_demotion: bool,
}

impl Groups {
    pub fn add_member(&mut self, connection: ConnectionId, description: &WorkerDescription) {
        self.members.entry(connection).or_insert_with(|| Member {
            id: PeerId(description.process_id),
            address: description.peer_address.clone(),
            topology: None,
            link_failures: BTreeMap::new(),
            demotion_count: 0,
        });
    }

    pub fn remove_member(&mut self, connection: ConnectionId) {
        self.members.remove(&connection);
    }

    pub fn get_process_index(&self, connection: ConnectionId) -> Option<usize> {
        Some(self.get_topology(connection)?.process_index)
    }

    pub fn list_recipients(&self, message: &TaskMessage) -> Vec<ConnectionId> {
        (message.recipients.start..message.recipients.end.min(self.connections.len()))
            .filter(|&index| Some(index) != message.sender_index)
            .map(|index| self.connections[index])
            .filter(|connection| self.members.contains_key(connection))
            .collect()
    }

    /// Returns whether `peer` is a head that has to be replaced.
    pub fn record_link_failure(
        &mut self,
        reporter: ConnectionId,
        peer: PeerId,
        now: Duration,
    ) -> bool {
        let mut neighbours =
            self.get_topology(reporter).into_iter().flat_map(|known| &known.neighbours);
        let Some(Neighbour { process_index, headed_group: Some(group), .. }) =
            neighbours.find(|neighbour| neighbour.id == peer).cloned()
        else {
            return false;
        };
        let Some(head) = self.members.get_mut(&self.connections[process_index]) else {
            return false;
        };
        head.link_failures.retain(|_, reported_at| now < *reported_at + LINK_FAILURE_RETENTION);
        head.link_failures.insert(reporter, now);
        let member_count = group.end.min(self.connections.len()) - group.start;
        let is_demoted = 2 * head.link_failures.len() >= member_count;
        if is_demoted {
            tracing::debug!(head.address, "the head of a group is unreachable or slow");
            head.link_failures.clear();
            head.demotion_count += 1;
            self.has_new_demotion = true;
        }
        is_demoted
    }

    /// Starts an epoch if anything has changed. `connections` are members, in the order of their process indices.
    pub fn update_topology(
        &mut self,
        connections: Vec<ConnectionId>,
        combiners: ByKind<Option<ConnectionId>>,
        outbox: &mut Outbox,
    ) {
        if !std::mem::take(&mut self.has_new_demotion)
            && (&connections, combiners) == (&self.connections, self.combiners)
        {
            return;
        }
        let combiner_indices =
            combiners.map(|_, holder| connections.iter().position(|&other| Some(other) == holder));
        (self.connections, self.combiners, self.epoch) = (connections, combiners, self.epoch + 1);
        let heads: Vec<_> = (0..self.connections.len())
            .step_by(GROUP_SIZE)
            .map(|start| self.choose_head(start..start + GROUP_SIZE))
            .collect();
        for (process_index, &connection) in self.connections.iter().enumerate() {
            let mut topology = self.build_topology(process_index, &heads, combiner_indices);
            let known = &mut self.members.get_mut(&connection).expect("it is a member").topology;
            topology.epoch = known.as_ref().map_or(0, |known| known.epoch);
            if known.as_ref() != Some(&topology) {
                topology.epoch = self.epoch;
                let update = SharingUpdate::Topology(known.insert(topology).clone().into());
                outbox.send_message(connection, ToWorker::Sharing(update));
            }
        }
    }

    fn get_topology(&self, connection: ConnectionId) -> Option<&Topology> {
        self.members.get(&connection)?.topology.as_ref()
    }

    /// Returns `None` if no member listens. A combiner needs its bandwidth for its own messages.
    fn choose_head(&self, group: Range<usize>) -> Option<Neighbour> {
        let candidates = self.connections.iter().enumerate().skip(group.start).take(group.len());
        let (process_index, _, member) = candidates
            .map(|(index, connection)| (index, *connection, &self.members[connection]))
            .filter(|(.., member)| member.address.is_some())
            .min_by_key(|&(_, connection, member)| {
                let is_combiner = self.combiners.values().any(|&holder| holder == Some(connection));
                let is_head =
                    member.topology.iter().any(|known| known.headed_group.as_ref() == Some(&group));
                (member.demotion_count, is_combiner, Reverse(is_head))
            })?;
        let (id, address) = (member.id, member.address.clone());
        Some(Neighbour { id, process_index, headed_group: Some(group), address })
    }

    /// `heads` has one entry for each group. Of two heads, the one with the higher index opens the link.
    fn build_topology(
        &self,
        process_index: usize,
        heads: &[Option<Neighbour>],
        combiner_indices: ByKind<Option<usize>>,
    ) -> Topology {
        let own_head = heads[process_index / GROUP_SIZE].as_ref();
        let headed_group = own_head
            .filter(|head| head.process_index == process_index)
            .and_then(|head| head.headed_group.clone());
        let iter_combiners = || combiner_indices.values().flatten().copied();
        let mut neighbours = BTreeMap::new();
        if let Some(group) = &headed_group {
            for index in
                (group.start..group.end.min(self.connections.len())).chain(iter_combiners())
            {
                let id = self.members[&self.connections[index]].id;
                neighbours.insert(
                    index,
                    Neighbour { id, process_index: index, headed_group: None, address: None },
                );
            }
        }
        let linked_heads =
            match headed_group.is_some() || iter_combiners().any(|index| index == process_index) {
                true => heads,
                false => std::slice::from_ref(&heads[process_index / GROUP_SIZE]),
            };
        for mut head in linked_heads.iter().flatten().cloned() {
            head.address.take_if(|_| headed_group.is_some() && head.process_index > process_index);
            neighbours.insert(head.process_index, head);
        }
        neighbours.remove(&process_index);
        let neighbours = neighbours.into_values().collect();
        Topology { epoch: self.epoch, process_index, combiner_indices, neighbours, headed_group }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::Output;

    type Topologies = BTreeMap<u32, Topology>;

    /// The connection, the id and the process index of a member are the same number.
    pub fn create_groups(
        member_count: u32,
        combiners: ByKind<Option<ConnectionId>>,
        is_listening: impl Fn(u32) -> bool,
    ) -> (Groups, Topologies) {
        let mut groups = Groups { combiners, ..Groups::default() };
        for index in 0..member_count {
            let description = WorkerDescription {
                process_id: index.into(),
                peer_address: is_listening(index).then(|| index.to_string()),
                version: String::new(),
                ..WorkerDescription::default()
            };
            groups.add_member(ConnectionId(index), &description);
        }
        let topologies = update_members(&mut groups, 0..member_count);
        (groups, topologies)
    }

    fn update_members(groups: &mut Groups, members: impl Iterator<Item = u32>) -> Topologies {
        let mut outbox = Outbox::default();
        groups.update_topology(members.map(ConnectionId).collect(), groups.combiners, &mut outbox);
        let get_topology = |output| match output {
            Output::Send(connection, ToWorker::Sharing(SharingUpdate::Topology(topology))) => {
                (connection.0, *topology)
            }
            output => panic!("unexpected output {output:?}"),
        };
        std::iter::from_fn(|| outbox.pop_output()).map(get_topology).collect()
    }

    fn list_heads(topologies: &Topologies) -> Vec<u32> {
        topologies
            .iter()
            .filter(|entry| entry.1.headed_group.is_some())
            .map(|entry| *entry.0)
            .collect()
    }

    #[test]
    fn both_ends_know_each_link_and_one_opens_it() {
        let combiners = ByKind::from_fn(|kind| Some(ConnectionId(kind as u32 * 17)));
        let (_, topologies) = create_groups(100, combiners, |index| index % 2 == 0 && index < 96);
        assert_eq!(list_heads(&topologies), [2, 32, 64]);
        for topology in topologies.values() {
            for neighbour in &topology.neighbours {
                let mut others = topologies[&(neighbour.id.0 as u32)].neighbours.iter();
                let reverse =
                    others.find(|other| other.process_index == topology.process_index).unwrap();
                assert_ne!(neighbour.address.is_some(), reverse.address.is_some());
            }
        }
        let link_counts = [1, 17, 99].map(|index| topologies[&index].neighbours.len());
        assert_eq!(link_counts, [1, 3, 0]);
    }

    #[test]
    fn departure_of_a_member_changes_three_topologies() {
        let (mut groups, _) = create_groups(1000, ByKind::default(), |_| true);
        groups.remove_member(ConnectionId(40));
        let members = (0..999).map(|index| if index == 40 { 999 } else { index });
        assert_eq!(
            Vec::from_iter(update_members(&mut groups, members).into_keys()),
            [32, 992, 999]
        );
    }

    #[test]
    fn head_is_replaced_when_half_of_its_group_recently_failed_to_reach_it() {
        let (mut groups, _) = create_groups(6, ByKind::default(), |_| true);
        let results = [(1, 0), (2, 20), (2, 21), (3, 22), (4, 23)].map(|(reporter, seconds)| {
            groups.record_link_failure(
                ConnectionId(reporter),
                PeerId(0),
                Duration::from_secs(seconds),
            )
        });
        assert_eq!(results, [false, false, false, false, true]);
        assert_eq!(list_heads(&update_members(&mut groups, 0..6)), [1]);
    }
}
