//! The categorical variables of the tables. Each joins exactly two factors.
//!
//! A *link* joins two tables, and its state is the patterns of groups that both hold. The tables of a
//! group are linked by a spanning tree, so that no evidence counts twice (join-graph propagation). A
//! *term* joins a table to a row that no table holds, and its state is a part of the activity.

use rustc_hash::FxHashMap;
use shunter_model::Problem;

use super::{
    Groups, Lists, Scope, Scopes,
    groups::{collect_distinct, mix_bits},
};
use crate::{Relaxation, Threads};

/// The key of a term is its activity in this unit.
const ACTIVITY_UNIT: f64 = 1.0 / (1_u64 << 24) as f64;
/// The tables of a group with more of them are linked in their order.
const MAX_SPANNED_COUNT: usize = 48;
const CONSISTENCY_ROUND_COUNT: usize = 3;

/// The other factor of a variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    Table(u32),
    Row(u32),
}

impl Default for Peer {
    fn default() -> Self {
        Self::Table(0)
    }
}

/// The tuples of a scope, in terms of its variables.
pub struct SlotTable {
    /// The states of the variables with their keys, in ascending order. The default state, in which
    /// the key is 0, has no slot.
    pub slots: Vec<(Peer, i64)>,
    /// The slots of each tuple.
    pub tuples: Lists<u32>,
    /// The index of each tuple in the scope.
    pub tuple_indices: Vec<u32>,
}

pub struct Variables {
    pub tables: Vec<SlotTable>,
    /// By row, the table of each term, and its activity in the relaxation.
    pub terms: Lists<(u32, f64)>,
}

impl Variables {
    pub async fn new(
        problem: &Problem,
        groups: &Groups,
        scopes: &Scopes,
        relaxation: &Relaxation,
        threads: &mut Threads,
    ) -> Self {
        // By scope, each peer with a group of their variable.
        let mut memberships = Vec::new();
        let overlaps =
            threads.map_indices(scopes.list.len(), |index| count_overlaps(scopes, index)).await;
        let trees = threads
            .map_indices(groups.count_groups(), |group| {
                find_spanning_tree(scopes.by_group.get_list(group), &overlaps)
            })
            .await;
        for (tree, group) in trees.into_iter().zip(0..) {
            for (first, second) in
                tree.into_iter().flat_map(|(first, second)| [(first, second), (second, first)])
            {
                memberships.push((first, (group, Peer::Table(second))));
            }
        }
        drop(overlaps);
        let parts = threads
            .map_indices(problem.row_count(), |row| match scopes.row_counts[row] {
                0 => split_row(problem, groups, scopes, relaxation, row),
                _ => Vec::new(),
            })
            .await;
        let mut terms = Lists::default();
        for (parts, row) in parts.into_iter().zip(0..) {
            for (table, members, _) in &parts {
                memberships.extend(members.iter().map(|&group| (*table, (group, Peer::Row(row)))));
            }
            terms.push_list(parts.iter().map(|part| (part.0, part.2)));
        }
        let pairs = memberships.iter().map(|&(index, item)| (index as usize, item));
        let memberships = Lists::from_pairs(scopes.list.len(), pairs);
        let mut tables = threads
            .map_indices(scopes.list.len(), |index| {
                SlotTable::new(problem, groups, &scopes.list[index], memberships.get_list(index))
            })
            .await;
        for round in 1..=CONSISTENCY_ROUND_COUNT {
            let masks =
                threads.map_indices(tables.len(), |index| match_slots(&tables, index)).await;
            let tasks = tables.iter_mut().zip(masks).filter(|(_, mask)| mask.contains(&false));
            threads.request_executor().await.map(tasks, |(table, is_matched)| {
                table.retain_slots(is_matched, round < CONSISTENCY_ROUND_COUNT);
            });
        }
        Self { tables, terms }
    }
}

/// Returns the earlier scopes that share groups with scope `index`, and how many they share.
fn count_overlaps(scopes: &Scopes, index: usize) -> FxHashMap<u32, u32> {
    let mut counts = FxHashMap::default();
    let lists =
        scopes.list[index].groups.iter().map(|&group| scopes.by_group.get_list(group as usize));
    for list in lists.filter(|list| (3..=MAX_SPANNED_COUNT).contains(&list.len())) {
        for &other in list.iter().take_while(|&&other| (other as usize) < index) {
            *counts.entry(other).or_default() += 1;
        }
    }
    counts
}

/// Prim's algorithm for the greatest overlaps. For a route, it gives the pairs of consecutive trains.
fn find_spanning_tree(indices: &[u32], overlaps: &[FxHashMap<u32, u32>]) -> Vec<(u32, u32)> {
    if !(3..=MAX_SPANNED_COUNT).contains(&indices.len()) {
        return indices.windows(2).map(|pair| (pair[0], pair[1])).collect();
    }
    // All groups break ties alike, so that they share their links.
    let weigh_edge = |first: u32, second: u32| {
        let (earlier, later) = (first.min(second), first.max(second));
        (overlaps[later as usize][&earlier], (earlier, later))
    };
    let mut open =
        Vec::from_iter(indices[1..].iter().map(|&index| (weigh_edge(indices[0], index), index)));
    let mut edges = Vec::with_capacity(open.len());
    while let Some(position) = (0..open.len()).max_by_key(|&position| open[position].0) {
        let ((_, edge), added) = open.swap_remove(position);
        edges.push(edge);
        open.iter_mut().for_each(|(best, index)| *best = weigh_edge(added, *index).max(*best));
    }
    edges
}

/// Returns the table, the groups and the relaxed activity of each term of `row`.
fn split_row(
    problem: &Problem,
    groups: &Groups,
    scopes: &Scopes,
    relaxation: &Relaxation,
    row: usize,
) -> Vec<(u32, Vec<u32>, f64)> {
    let compute_activity = |members: &[u32]| {
        let columns = members.iter().flat_map(|&group| groups.columns.get_list(group as usize));
        let get_change = |column: usize| relaxation.values[column] - groups.base_values[column];
        columns
            .map(|&column| {
                get_coefficient(problem, row as u32, column) * get_change(column as usize)
            })
            .sum()
    };
    let parts = scopes.split_groups(groups.by_row.get_list(row)).into_iter();
    let create_term = |(table, members): (Option<u32>, Vec<u32>)| {
        let activity = compute_activity(&members);
        (table.expect("each group has a scope"), members, activity)
    };
    parts.map(create_term).collect()
}

fn get_coefficient(problem: &Problem, row: u32, column: u32) -> f64 {
    let entries = problem.get_column(column as usize);
    entries.indices.binary_search(&row).map_or(0.0, |position| entries.values[position])
}

/// Returns for each slot of table `index` whether its peer has that state too.
fn match_slots(tables: &[SlotTable], index: usize) -> Vec<bool> {
    let mut is_matched = Vec::with_capacity(tables[index].slots.len());
    for slots in tables[index].iterate_variables() {
        let Peer::Table(other) = slots[0].0 else { break };
        let other = &tables[other as usize];
        let other_slots = &other.slots[other.find_slots(Peer::Table(index as u32))];
        let has_key = |key| other_slots.binary_search_by_key(&key, |slot| slot.1).is_ok();
        is_matched.extend(slots.iter().map(|slot| has_key(slot.1)));
    }
    is_matched.resize(tables[index].slots.len(), true);
    is_matched
}

impl SlotTable {
    fn new(problem: &Problem, groups: &Groups, scope: &Scope, memberships: &[(u32, Peer)]) -> Self {
        let memberships = collect_distinct(memberships.iter().copied());
        // By group and pattern, what it adds to the keys of the variables.
        let (mut summands, mut first_lists) = (Lists::default(), Vec::new());
        for &group in &scope.groups {
            let start = memberships.partition_point(|entry| entry.0 < group);
            let peers = memberships[start..].iter().take_while(|entry| entry.0 == group);
            let columns = groups.columns.get_list(group as usize);
            let peers = Vec::from_iter(peers.map(|&(_, peer)| match peer {
                Peer::Table(_) => (peer, Vec::new()),
                Peer::Row(row) => (
                    peer,
                    columns.iter().map(|&column| get_coefficient(problem, row, column)).collect(),
                ),
            }));
            first_lists.push(summands.count_lists());
            for (changes, pattern) in groups.iterate_patterns(group as usize).zip(0..).skip(1) {
                let keys = peers.iter().map(|(peer, coefficients)| match peer {
                    Peer::Table(_) => (*peer, mix_bits(u64::from(group) << 16 | pattern)),
                    Peer::Row(_) => {
                        let terms = coefficients
                            .iter()
                            .zip(changes)
                            .map(|(value, &change)| value * f64::from(change));
                        (*peer, (terms.sum::<f64>() / ACTIVITY_UNIT).round() as i64)
                    }
                });
                summands.push_list(keys.filter(|slot| slot.1 != 0));
            }
        }
        let (mut slot_indices, mut tuples) = (FxHashMap::default(), Lists::default());
        let mut keys = Vec::<(Peer, i64)>::new();
        for tuple in scope.tuples.iterate_lists() {
            for &(position, pattern) in tuple {
                for &(peer, summand) in
                    summands.get_list(first_lists[position as usize] + pattern as usize - 1)
                {
                    match keys.iter_mut().find(|slot| slot.0 == peer) {
                        Some((_, key)) => *key = key.wrapping_add(summand),
                        None => keys.push((peer, summand)),
                    }
                }
            }
            tuples.push_list(keys.drain(..).filter(|slot| slot.1 != 0).map(|slot| {
                let next_index = slot_indices.len() as u32;
                *slot_indices.entry(slot).or_insert(next_index)
            }));
        }
        let slots = collect_distinct(slot_indices);
        let mut ranks = vec![0; slots.len()];
        slots.iter().zip(0..).for_each(|(slot, rank)| ranks[slot.1 as usize] = rank);
        tuples.items.iter_mut().for_each(|slot| *slot = ranks[*slot as usize]);
        Self {
            slots: slots.iter().map(|slot| slot.0).collect(),
            tuple_indices: (0..tuples.count_lists() as u32).collect(),
            tuples,
        }
    }

    pub fn iterate_variables(&self) -> impl Iterator<Item = &[(Peer, i64)]> {
        self.slots.chunk_by(|first, second| first.0 == second.0)
    }

    pub fn find_slots(&self, peer: Peer) -> std::ops::Range<usize> {
        self.slots.partition_point(|slot| slot.0 < peer)
            ..self.slots.partition_point(|slot| slot.0 <= peer)
    }

    /// Returns the activity of a term in the state `slot`.
    pub fn get_activity(&self, slot: usize) -> f64 {
        self.slots[slot].1 as f64 * ACTIVITY_UNIT
    }

    /// Removes the other slots with their tuples. `removes_unused` also removes the slots that then
    /// have no tuple, which the peers have to match again.
    fn retain_slots(&mut self, mut is_kept: Vec<bool>, removes_unused: bool) {
        let (mut tuples, mut tuple_indices) = (Lists::default(), Vec::new());
        for (slots, &index) in self.tuples.iterate_lists().zip(&self.tuple_indices) {
            if slots.iter().all(|&slot| is_kept[slot as usize]) {
                tuples.push_list(slots.iter().copied());
                tuple_indices.push(index);
            }
        }
        if removes_unused && !tuple_indices.is_empty() {
            is_kept.fill(false);
            tuples.items.iter().for_each(|&slot| is_kept[slot as usize] = true);
        }
        let (mut ranks, mut slots) = (Vec::with_capacity(is_kept.len()), Vec::new());
        for (&slot, is_kept) in self.slots.iter().zip(is_kept) {
            ranks.push(slots.len() as u32);
            slots.extend(is_kept.then_some(slot));
        }
        tuples.items.iter_mut().for_each(|slot| *slot = ranks[*slot as usize]);
        *self = Self { slots, tuples, tuple_indices };
    }
}
