//! Decides which groups and rows each table holds.

use shunter_model::Problem;

use super::{Groups, Lists, enumeration::enumerate_scope, groups::collect_distinct};
use crate::{Relaxation, Threads};

/// The binary columns of a row with one general group are its switches, up to this many.
const MAX_SWITCH_COUNT: usize = 1;
const MAX_CHOICE_LENGTH: usize = 2000;
/// Each tuple of a choice row lists its complemented columns.
const MAX_COMPLEMENTED_COUNT: usize = 2;
/// A covering row has this many tuples with two columns for each of its columns.
const PAIRS_PER_COLUMN: usize = 2;
/// They are selected from the pairs of this many columns with the lowest reduced costs.
const MAX_PAIRED_COUNT: usize = 40;
/// A packing row whose columns lie in this many tables is a sum of their terms, and gets no table.
const MAX_TERM_COUNT: usize = 3;

pub struct Scope {
    /// In ascending order.
    pub groups: Vec<u32>,
    /// The rows that all tuples satisfy.
    pub rows: Vec<u32>,
    /// Positions in `groups` with their patterns. The other groups have pattern 0.
    pub tuples: Lists<(u16, u16)>,
}

pub struct Scopes {
    pub list: Vec<Scope>,
    /// The scopes of each group, in ascending order.
    pub by_group: Lists<u32>,
    /// By row, the number of scopes that hold it.
    pub row_counts: Vec<u32>,
}

/// A row that admits at most one of its literals, needs at least one, or both.
struct ChoiceRow {
    row: usize,
    /// By free column, its group and whether its literal is the complement.
    literals: Vec<(u32, bool)>,
    is_packing: bool,
    is_covering: bool,
}

impl Scopes {
    /// Each group is in at least one scope. Returns `None` if a group has too many patterns for that.
    pub async fn new(
        problem: &Problem,
        groups: &Groups,
        relaxation: &Relaxation,
        threads: &mut Threads,
    ) -> Option<Self> {
        let mut scopes = Self {
            list: Vec::new(),
            by_group: Lists::default(),
            row_counts: vec![0; problem.row_count()],
        };
        let switches = find_switches(problem, groups);
        let add_switches = |members: &[u32]| {
            let switches = members.iter().flat_map(|&group| switches.get_list(group as usize));
            collect_distinct(members.iter().chain(switches).copied())
        };
        let nodes = find_nodes(problem, groups, add_switches);
        let enumerate = |members| enumerate_scope(problem, groups, members);
        scopes.add_scopes(
            groups,
            threads.map_indices(nodes.len(), |index| enumerate(nodes[index].clone())).await,
        );

        let arcs = threads
            .map_indices(groups.count_groups(), |group| {
                let is_missing =
                    !groups.is_binary[group] && scopes.by_group.get_list(group).is_empty();
                is_missing.then(|| enumerate(add_switches(&[group as u32])))?
            })
            .await;
        scopes.add_scopes(groups, arcs);

        for takes_packing_rows in [false, true] {
            let choices = threads
                .map_indices(problem.row_count(), |row| {
                    let choice = (scopes.row_counts[row] == 0)
                        .then(|| ChoiceRow::new(problem, groups, row))??;
                    let is_needed = match takes_packing_rows {
                        false => {
                            choice.is_covering && choice.literals.iter().all(|literal| !literal.1)
                        }
                        true => {
                            scopes.split_groups(groups.by_row.get_list(row)).len() > MAX_TERM_COUNT
                        }
                    };
                    is_needed.then(|| choice.create_scope(groups, relaxation))
                })
                .await;
            scopes.add_scopes(groups, choices);
        }

        let singletons = threads
            .map_indices(groups.count_groups(), |group| {
                scopes.by_group.get_list(group).is_empty().then(|| enumerate(vec![group as u32]))?
            })
            .await;
        scopes.add_scopes(groups, singletons);
        let has_scope = |group| !scopes.by_group.get_list(group).is_empty();
        (0..groups.count_groups()).all(has_scope).then_some(scopes)
    }

    fn add_scopes(&mut self, groups: &Groups, scopes: Vec<Option<Scope>>) {
        for scope in scopes.into_iter().flatten() {
            scope.rows.iter().for_each(|&row| self.row_counts[row as usize] += 1);
            self.list.push(scope);
        }
        let pairs = (self.list.iter().zip(0..)).flat_map(|(scope, index)| {
            scope.groups.iter().map(move |&group| (group as usize, index))
        });
        self.by_group = Lists::from_pairs(groups.count_groups(), pairs);
    }

    /// Assigns the ascending `members` to few scopes, greedily. A group without a scope gets `None`.
    pub fn split_groups(&self, members: &[u32]) -> Vec<(Option<u32>, Vec<u32>)> {
        let list_scopes = |position: usize| self.by_group.get_list(members[position] as usize);
        let pairs = collect_distinct((0..members.len()).flat_map(|position| {
            list_scopes(position).iter().map(move |&scope| (scope, position))
        }));
        let runs = Vec::from_iter(pairs.chunk_by(|first, second| first.0 == second.0));
        let mut queue = std::collections::BinaryHeap::from_iter(
            runs.iter().map(|run| run.len()).zip(0..runs.len()),
        );
        let (mut parts, mut is_open) = (Vec::new(), vec![true; members.len()]);
        while let Some((count, index)) = queue.pop() {
            let positions = runs[index].iter().map(|pair| pair.1);
            let open_positions = positions.clone().filter(|&position| is_open[position]);
            match open_positions.clone().count() {
                0 => {}
                open_count if open_count < count => queue.push((open_count, index)),
                _ => {
                    let part = open_positions.map(|position| members[position]).collect();
                    parts.push((Some(runs[index][0].0), part));
                    positions.for_each(|position| is_open[position] = false);
                }
            }
        }
        let others = members.iter().zip(is_open).filter(|pair| pair.1);
        parts.extend(others.map(|(&group, _)| (None, vec![group])));
        parts
    }
}

/// Returns the switches of each general group.
fn find_switches(problem: &Problem, groups: &Groups) -> Lists<u32> {
    let mut pairs = Vec::new();
    for row in (0..problem.row_count()).filter(|&row| groups.is_discrete_row[row]) {
        let members = groups.by_row.get_list(row);
        let mut general = members.iter().filter(|&&group| !groups.is_binary[group as usize]);
        if members.len() <= MAX_SWITCH_COUNT + 1
            && let (Some(&owner), None) = (general.next(), general.next())
        {
            pairs.extend(
                members
                    .iter()
                    .filter(|&&group| group != owner)
                    .map(|&group| (owner as usize, group)),
            );
        }
    }
    Lists::from_pairs(groups.count_groups(), collect_distinct(pairs).into_iter())
}

/// Returns the maximal sets among the groups of the equations with a general group. The balances of
/// all types at one end of a train give one set.
fn find_nodes(
    problem: &Problem,
    groups: &Groups,
    add_switches: impl Fn(&[u32]) -> Vec<u32>,
) -> Vec<Vec<u32>> {
    let rows = (0..problem.row_count()).filter(|&row| groups.joins_patterns(problem, row));
    let mut candidates = Vec::from_iter(rows.map(|row| groups.by_row.get_list(row)));
    candidates.sort_by_key(|members| std::cmp::Reverse(members.len()));
    let (mut nodes, mut node_indices) =
        (Vec::<Vec<u32>>::new(), vec![Vec::new(); groups.count_groups()]);
    for members in candidates {
        let Some(&first) = members.iter().find(|&&group| !groups.is_binary[group as usize]) else {
            continue;
        };
        let has_members = |&index: &usize| members.iter().all(|group| nodes[index].contains(group));
        if !node_indices[first as usize].iter().rev().take(8).any(has_members) {
            members.iter().for_each(|&group| node_indices[group as usize].push(nodes.len()));
            nodes.push(add_switches(members));
        }
    }
    // Presolve numbers neighbouring columns together, so this order keeps the messages in the cache.
    nodes.sort_unstable();
    nodes
}

impl ChoiceRow {
    fn new(problem: &Problem, groups: &Groups, row: usize) -> Option<Self> {
        let members = groups.by_row.get_list(row);
        if !groups.is_discrete_row[row]
            || members.len() > MAX_CHOICE_LENGTH
            || !members.iter().all(|&group| groups.is_binary[group as usize])
        {
            return None;
        }
        let entries = problem.get_row(row).iter();
        let entries = Vec::from_iter(
            entries.filter_map(|(column, value)| Some((groups.get_group(column)?, value))),
        );
        let negative_count = entries.iter().filter(|entry| entry.1 < 0.0).count();
        let unit =
            entries.first()?.1.abs() * if 2 * negative_count > entries.len() { -1.0 } else { 1.0 };
        let complemented_count = negative_count.min(entries.len() - negative_count);
        let base = groups.compute_base_activity(problem, row);
        let [first, second] = [problem.row_lower[row], problem.row_upper[row]]
            .map(|side| (side - base) / unit + complemented_count as f64);
        let (lower, upper) =
            ((first.min(second) - 1e-5).ceil(), (first.max(second) + 1e-5).floor());
        let (is_packing, is_covering) = (upper == 1.0, lower == 1.0 && upper >= 1.0);
        let is_choice = (is_packing || is_covering)
            && complemented_count <= MAX_COMPLEMENTED_COUNT
            && entries.iter().all(|entry| entry.1.abs() == unit.abs());
        let literals =
            entries.iter().map(|&(group, value)| (group as u32, value != unit)).collect();
        is_choice.then_some(Self { row, literals, is_packing, is_covering })
    }

    fn create_scope(&self, groups: &Groups, relaxation: &Relaxation) -> Scope {
        let positions = 0..self.literals.len() as u16;
        let is_complemented = |position: &u16| self.literals[*position as usize].1;
        let complemented = Vec::from_iter(positions.clone().filter(is_complemented));
        let mut tuples = Lists::default();
        let mut add_tuple = |chosen: &[u16]| {
            let ones = (chosen.iter().filter(|position| !is_complemented(position)))
                .chain(complemented.iter().filter(|position| !chosen.contains(position)));
            tuples.push_list(ones.map(|&position| (position, 1)));
        };
        positions.for_each(|position| add_tuple(&[position]));
        if !self.is_covering {
            add_tuple(&[]);
        }
        if !self.is_packing {
            self.select_pairs(groups, relaxation).iter().for_each(|(_, pair)| add_tuple(pair));
        }
        let groups = self.literals.iter().map(|literal| literal.0).collect();
        Scope { groups, rows: vec![self.row as u32], tuples }
    }

    /// Returns the pairs of literals with the lowest reduced costs.
    fn select_pairs(&self, groups: &Groups, relaxation: &Relaxation) -> Vec<(f64, [u16; 2])> {
        let get_cost = |&(group, is_complemented): &(u32, bool)| {
            let cost =
                relaxation.reduced_costs[groups.columns.get_list(group as usize)[0] as usize];
            if is_complemented { -cost } else { cost }
        };
        let mut costs = Vec::from_iter(self.literals.iter().map(get_cost).zip(0..));
        costs.sort_by(|first, second| first.0.total_cmp(&second.0));
        let mut pairs = Vec::new();
        for (index, first) in costs.iter().enumerate().take(MAX_PAIRED_COUNT) {
            pairs.extend(
                costs[..index].iter().map(|second| (first.0 + second.0, [first.1, second.1])),
            );
        }
        pairs.sort_by(|first, second| first.0.total_cmp(&second.0));
        pairs.truncate(PAIRS_PER_COLUMN * costs.len());
        pairs
    }
}
