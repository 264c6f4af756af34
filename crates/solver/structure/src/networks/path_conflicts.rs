//! Derives the conflicts between the paths of several networks from the rows on their arcs.
//!
//! Invariant: no feasible point takes a path that is not live, or two paths that conflict. A row is *absorbed* if
//! each choice of one live path for each network, without a conflict, satisfies it.

use std::ops::RangeInclusive;

use fixedbitset::FixedBitSet;
use shunter_model::Problem;
use shunter_parallel::{map_indices, map_items, select_indices};

use super::path_set::{PathSet, SelectedNetwork, Selection};
use crate::integer_row::IntegerRow;

/// The limit for the bits of the path sets of all packing rows.
const MAX_BIT_COUNT: usize = 1 << 32;
/// A row whose conflicts need a test of more pairs of paths is kept as it is.
const MAX_PAIR_COUNT: usize = 1 << 22;

/// The inequality `sign * activity <= limit` of an [`IntegerRow`].
#[derive(Clone, Copy)]
struct Side {
    sign: f64,
    limit: f64,
}

enum RowKind {
    /// At most one of its columns is 1. It is absorbed if it says no more, and has only arcs.
    Packing { is_absorbed: bool },
    /// It has only arcs, of these two networks, which may be the same.
    Pair(IntegerRow, [usize; 2]),
    /// It has only arcs, and this one side, with a limit of 0 or 1. So one or two paths suffice to violate it.
    Condition(IntegerRow, Side),
}

fn classify_row(problem: &Problem, selection: &Selection, row: usize) -> Option<RowKind> {
    let entries = problem.get_row(row);
    let mut networks = entries.iter().filter_map(|(column, _)| selection.get_network(column));
    let first = networks.next()?;
    let second = networks.find(|&network| network != first).unwrap_or(first);
    let scaled = IntegerRow::new(problem, row)?;
    let iterate_values = |side: &Side| {
        let sign = side.sign;
        entries.values.iter().map(move |&value| sign * scaled.scale_coefficient(value))
    };
    let sides =
        [Side { sign: 1.0, limit: scaled.upper }, Side { sign: -1.0, limit: -scaled.lower }];
    let sides = Vec::from_iter(sides.into_iter().filter(|side| {
        side.limit < f64::INFINITY
            && (side.limit < 0.0 || iterate_values(side).any(|value| value > 0.0))
    }));
    let has_only_arcs = entries.iter().all(|(column, _)| selection.get_network(column).is_some());
    let is_packing = |side: &Side| {
        iterate_values(side).all(|value| value <= side.limit && 2.0 * value > side.limit)
    };
    let count_paths = |network: usize| selection.networks[network].path_count;
    if sides.iter().any(is_packing)
        && entries.iter().all(|(column, _)| problem.column_lower[column] >= 0.0)
    {
        Some(RowKind::Packing { is_absorbed: has_only_arcs && sides.len() == 1 })
    } else if !has_only_arcs {
        None
    } else if networks.all(|network| network == first || network == second)
        && (first == second || count_paths(first) * count_paths(second) <= MAX_PAIR_COUNT)
    {
        Some(RowKind::Pair(scaled, [first, second]))
    } else if let [side] = sides[..] {
        (0.0..=1.0).contains(&side.limit).then_some(RowKind::Condition(scaled, side))
    } else {
        None
    }
}

/// The kind of each row from which conflicts follow.
pub(super) struct RowKinds(Vec<Option<RowKind>>);

impl RowKinds {
    /// Returns `None` unless cliques can replace most of the entries that the arcs have outside their networks.
    pub fn new(problem: &Problem, selection: &Selection) -> Option<Self> {
        let kinds = map_indices(problem.row_count(), |row| classify_row(problem, selection, row));
        let is_conflict_row = |row: usize| {
            !matches!(kinds[row], None | Some(RowKind::Packing { is_absorbed: false }))
        };
        let mut balance = 0i64;
        for SelectedNetwork { source, .. } in &selection.networks {
            let entries =
                source.arcs.iter().flat_map(|&arc| source.iterate_outside_entries(problem, arc));
            entries.for_each(|(row, _)| balance += if is_conflict_row(row) { 1 } else { -1 });
        }
        (balance > 0).then_some(Self(kinds))
    }
}

/// A row of [`RowKind::Condition`] on the paths.
struct Condition {
    row: usize,
    limit: f64,
    positive: Vec<(u32, f64)>,
    negative: Vec<u32>,
}

pub(super) struct PathConflicts {
    /// The conflicts of each path, which include the other paths of its network.
    pub graph: Vec<FixedBitSet>,
    pub is_live: FixedBitSet,
    pub absorbed_rows: Vec<usize>,
}

impl PathConflicts {
    /// Returns `None` if the packing rows are too many, or `should_stop` holds.
    pub fn new(
        problem: &Problem,
        paths: &PathSet,
        RowKinds(kinds): RowKinds,
        should_stop: impl Fn() -> bool,
    ) -> Option<Self> {
        let mut conflicts = Self::from_packing_rows(problem, paths, &kinds)?;
        for (row, kind) in kinds.iter().enumerate() {
            match *kind {
                Some(RowKind::Packing { is_absorbed: true }) => {}
                Some(RowKind::Pair(scaled, networks)) if !should_stop() => {
                    let entries = paths.substitute_row(problem, row, scaled);
                    conflicts.add_pair_row(paths, scaled.lower..=scaled.upper, &entries, networks)
                }
                _ => continue,
            }
            conflicts.absorbed_rows.push(row);
        }
        let conditions = map_indices(kinds.len(), |row| {
            let Some(RowKind::Condition(scaled, Side { sign, limit })) = kinds[row] else {
                return None;
            };
            let entries = paths
                .substitute_row(problem, row, scaled)
                .into_iter()
                .map(|(path, value)| (path, sign * value));
            let (positive, negative): (Vec<_>, Vec<_>) = entries.partition(|entry| entry.1 > 0.0);
            let negative = Vec::from_iter(negative.iter().map(|entry| entry.0));
            (positive.len().pow(2) <= MAX_PAIR_COUNT).then_some(Condition {
                row,
                limit,
                positive,
                negative,
            })
        });
        let mut conditions = Vec::from_iter(conditions.into_iter().flatten());
        while conflicts.remove_unsupported_paths(paths)
            | conflicts.apply_conditions(&mut conditions)
        {
            if should_stop() {
                return None;
            }
        }
        Some(conflicts)
    }

    fn from_packing_rows(
        problem: &Problem,
        paths: &PathSet,
        kinds: &[Option<RowKind>],
    ) -> Option<Self> {
        let path_count = paths.count_paths();
        let rows =
            select_indices(kinds.len(), |row| matches!(kinds[row], Some(RowKind::Packing { .. })));
        if rows.len() * path_count > MAX_BIT_COUNT {
            return None;
        }
        // The paths of each row, and those that have two of its arcs.
        let row_paths = map_indices(rows.len(), |index| {
            let (mut members, mut repeated) = (FixedBitSet::with_capacity(path_count), Vec::new());
            for (column, _) in problem.get_row(rows[index]).iter() {
                repeated.extend(
                    paths.get_paths(column).iter().filter(|&&path| members.put(path as usize)),
                );
            }
            (members, repeated)
        });
        let mut is_live = FixedBitSet::with_capacity(path_count);
        is_live.insert_range(..);
        row_paths
            .iter()
            .flat_map(|entry| &entry.1)
            .for_each(|&path: &u32| is_live.remove(path as usize));
        let mut row_indices = vec![None; kinds.len()];
        rows.iter().enumerate().for_each(|(index, &row)| row_indices[row] = Some(index));
        let graph = map_items(&paths.networks, |network| {
            let mut conflicts = FixedBitSet::with_capacity(path_count);
            conflicts.insert_range(network.paths.clone());
            let mut graph = vec![conflicts.clone(); network.paths.len()];
            for column in network.source.iterate_columns() {
                let indices =
                    problem.get_column(column).iter().filter_map(|(row, _)| row_indices[row]);
                let arc_paths = paths.get_paths(column);
                if indices.clone().next().is_none()
                    || !arc_paths.iter().any(|&path| is_live[path as usize])
                {
                    continue;
                }
                conflicts.clear();
                indices.for_each(|index| conflicts.union_with(&row_paths[index].0));
                arc_paths.iter().for_each(|&path| {
                    graph[path as usize - network.paths.start].union_with(&conflicts)
                });
            }
            network
                .paths
                .clone()
                .zip(&mut graph)
                .for_each(|(path, conflicts)| conflicts.remove(path));
            graph
        });
        Some(Self {
            graph: Vec::from_iter(graph.into_iter().flatten()),
            is_live,
            absorbed_rows: Vec::new(),
        })
    }

    /// Records that no feasible point takes both paths, which may be the same.
    fn add_conflict(&mut self, first: usize, second: usize) {
        if first == second {
            self.is_live.remove(first);
        } else {
            self.graph[first].insert(second);
            self.graph[second].insert(first);
        }
    }

    fn add_pair_row(
        &mut self,
        paths: &PathSet,
        sides: RangeInclusive<f64>,
        entries: &[(u32, f64)],
        networks: [usize; 2],
    ) {
        let [first, second] = networks.map(|network| {
            let range = paths.networks[network].paths.clone();
            let get_value = |path| {
                entries
                    .binary_search_by_key(&(path as u32), |entry| entry.0)
                    .map_or(0.0, |index| entries[index].1)
            };
            Vec::from_iter(
                range.filter(|&path| self.is_live[path]).map(|path| (path, get_value(path))),
            )
        });
        for &(path, value) in &first {
            if networks[0] != networks[1] {
                let partners =
                    second.iter().filter(|partner| !sides.contains(&(value + partner.1)));
                partners.for_each(|&(partner, _)| self.add_conflict(path, partner));
            } else if !sides.contains(&value) {
                self.add_conflict(path, path);
            }
        }
    }

    /// Removes the paths that conflict with all live paths of another network. Returns whether there were any.
    fn remove_unsupported_paths(&mut self, paths: &PathSet) -> bool {
        let live_count = self.is_live.count_ones(..);
        for network in &paths.networks {
            let mut unsupported = self.is_live.clone();
            let live_paths = network.paths.clone().filter(|&path| self.is_live[path]);
            live_paths.for_each(|path| unsupported.intersect_with(&self.graph[path]));
            self.is_live.difference_with(&unsupported);
        }
        self.is_live.count_ones(..) < live_count
    }

    /// Returns the pairs of paths that exceed the limit of `condition` and conflict with all its negative paths,
    /// and whether no other pair exceeds it. A single path counts as a pair with itself.
    fn find_conflicts(&self, condition: &Condition) -> (Vec<(usize, usize)>, bool) {
        let negative = condition.negative.iter().map(|&path| path as usize);
        let negative = Vec::from_iter(negative.filter(|&path| self.is_live[path]));
        let positive = condition.positive.iter().map(|&(path, value)| (path as usize, value));
        let positive = Vec::from_iter(positive.filter(|&(path, _)| self.is_live[path]));
        let (mut conflicts, mut is_absorbed) = (Vec::new(), true);
        for (index, &(first, value)) in positive.iter().enumerate() {
            let partners = &positive[index + usize::from(value <= condition.limit)..];
            let mut partners =
                partners.iter().filter(|partner| !self.graph[first][partner.0]).peekable();
            if partners.peek().is_none() {
                continue;
            }
            let supports =
                Vec::from_iter(negative.iter().copied().filter(|&path| !self.graph[first][path]));
            for &(second, _) in partners {
                if supports.iter().all(|&path| self.graph[second][path]) {
                    conflicts.push((first, second));
                } else {
                    is_absorbed = false;
                }
            }
        }
        (conflicts, is_absorbed)
    }

    /// Adds the conflicts of `conditions`, and removes the absorbed ones. Returns whether a conflict was new.
    fn apply_conditions(&mut self, conditions: &mut Vec<Condition>) -> bool {
        let mut results =
            map_indices(conditions.len(), |index| self.find_conflicts(&conditions[index]))
                .into_iter();
        let mut has_changed = false;
        conditions.retain(|condition| {
            let (conflicts, is_absorbed) = results.next().expect("each condition has a result");
            has_changed |= !conflicts.is_empty();
            conflicts.into_iter().for_each(|(first, second)| self.add_conflict(first, second));
            self.absorbed_rows.extend(is_absorbed.then_some(condition.row));
            !is_absorbed
        });
        has_changed
    }
}
