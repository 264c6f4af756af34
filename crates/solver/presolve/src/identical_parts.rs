//! Breaks the symmetry of identical parts of a problem, such as equal vehicles or drivers.
//!
//! Without the rows and columns that color refinement tells from all others, each part is a connected
//! component. Unlike a search for each automorphism, that takes a few passes (`journal/decisions/presolve.md`).

use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashSet;
use shunter_parallel::{map_indices, sort_unstable};

use crate::{
    automorphisms::{hash_numbers, mix_bits},
    parallel::group_by_hash,
    working::{Kind, WorkingProblem},
};

const MAX_REFINEMENT_COUNT: usize = 4;
/// The entries of the precedence rows grow with the cube of this.
const MAX_PRECEDENCE_POSITION_COUNT: usize = 48;

/// A column, or the column count plus a row.
type Vertex = usize;

impl WorkingProblem<'_> {
    /// Returns `(column, leader)` for rows `column <= leader`, and columns to fix at 0.
    pub fn order_identical_parts(&self) -> (Vec<(usize, usize)>, Vec<usize>) {
        let (mut orders, mut excluded) = (Vec::new(), Vec::new());
        let groups = self.find_identical_parts();
        let is_packing = self.flag_packing_rows(&groups);
        for parts in groups {
            // Sorted by their first such position with a 1, only the first `index + 1` parts can have this one.
            let excluded_count = excluded.len();
            for (index, position) in
                self.iterate_exclusive_positions(&parts, &is_packing).take(parts.len()).enumerate()
            {
                excluded.extend(parts[index + 1..].iter().map(|part| part[position]));
            }
            let get_rank = |&position: &usize| {
                let state = &self.columns[parts[0][position]];
                (state.cost != 0.0, state.length)
            };
            if let Some(position) = self
                .iterate_integer_positions(&parts)
                .max_by_key(get_rank)
                .filter(|_| excluded.len() == excluded_count)
            {
                orders.extend(parts.windows(2).map(|pair| (pair[1][position], pair[0][position])));
            }
        }
        (orders, excluded)
    }

    /// Sorts identical parts by their first exclusive position with a 1: a part has such a position only if its
    /// predecessor has an earlier one. Returns whether there are such parts.
    pub fn add_precedence_rows(&mut self) -> bool {
        let groups = self.find_identical_parts();
        let (is_packing, row_count) = (self.flag_packing_rows(&groups), self.rows.len());
        let sequences = Vec::from_iter(
            groups.iter().map(|parts| self.order_exclusive_positions(parts, &is_packing)),
        );
        let mut remaining_entry_count = self.nonzero_count as usize;
        for (parts, positions) in groups.iter().zip(sequences).filter(|entry| entry.1.len() > 2) {
            let source =
                self.iterate_column(parts[0][positions[0]]).next().map_or(0, |entry| entry.0);
            for (rank, &position) in positions.iter().enumerate() {
                if remaining_entry_count == 0 {
                    break;
                }
                parts.iter().skip(rank + 1).for_each(|part| self.fix_column(part[position], 0.0));
                for (index, pair) in parts.windows(2).take(rank).enumerate() {
                    let earlier =
                        positions[index..rank].iter().map(|&position| (pair[0][position], 1.0));
                    self.add_row(
                        0.0,
                        f64::INFINITY,
                        earlier.chain([(pair[1][position], -1.0)]),
                        source,
                    );
                    remaining_entry_count = remaining_entry_count.saturating_sub(rank - index + 1);
                }
            }
        }
        self.rows.len() > row_count
    }

    /// Each next position shares the most rows with the earlier ones, so that a clique of a coloring comes first.
    fn order_exclusive_positions(&self, parts: &[Vec<Vertex>], is_packing: &[bool]) -> Vec<usize> {
        let mut candidates = Vec::from_iter(self.iterate_exclusive_positions(parts, is_packing));
        let (mut positions, mut is_row_used) = (Vec::new(), FxHashSet::default());
        while positions.len() < MAX_PRECEDENCE_POSITION_COUNT && !candidates.is_empty() {
            let list_rows =
                |position: usize| self.iterate_column(parts[0][position]).map(|entry| entry.0);
            let rank_candidate = |&index: &usize| {
                let shared_count =
                    list_rows(candidates[index]).filter(|row| is_row_used.contains(row)).count();
                (shared_count, self.columns[parts[0][candidates[index]]].length)
            };
            let index = (0..candidates.len()).rev().max_by_key(rank_candidate).unwrap_or(0);
            is_row_used.extend(list_rows(candidates[index]));
            positions.push(candidates.remove(index));
        }
        positions
    }

    fn flag_packing_rows(&self, groups: &[Vec<Vec<Vertex>>]) -> Vec<bool> {
        map_indices(if groups.is_empty() { 0 } else { self.rows.len() }, |row| {
            self.is_packing_row(row)
        })
    }

    fn iterate_integer_positions(&self, parts: &[Vec<Vertex>]) -> impl Iterator<Item = usize> {
        (0..parts[0].len()).filter(|&position| {
            self.columns
                .get(parts[0][position])
                .is_some_and(|state| state.kind == Kind::Integer && state.length > 0)
        })
    }

    /// Returns the positions at which at most one part has a 1. A row with the columns of two parts has those of all.
    fn iterate_exclusive_positions(
        &self,
        parts: &[Vec<Vertex>],
        is_packing: &[bool],
    ) -> impl Iterator<Item = usize> {
        self.iterate_integer_positions(parts).filter(|&position| {
            self.iterate_column(parts[0][position]).any(|(row, _)| {
                is_packing[row] && self.get_coefficient(row, parts[1][position]) != 0.0
            })
        })
    }

    /// Returns groups of disjoint parts. Exchanging two parts of a group, by position, is an automorphism.
    fn find_identical_parts(&self) -> Vec<Vec<Vec<Vertex>>> {
        let (colors, vertices) = self.refine_vertex_colors();
        let (mut sets, mut positions) =
            (UnionFind::<usize>::new(colors.len()), vec![None; colors.len()]);
        vertices.iter().for_each(|&vertex| positions[vertex] = Some(0));
        for &column in vertices.iter().take_while(|&&vertex| vertex < self.columns.len()) {
            for (row, _) in self.iterate_edges(column).filter(|edge| positions[edge.0].is_some()) {
                sets.union(column, row);
            }
        }
        let mut members = Vec::from_iter(
            vertices.iter().map(|&vertex| (sets.find_mut(vertex), colors[vertex], vertex)),
        );
        sort_unstable(&mut members);
        let mut parts = Vec::<Vec<Vertex>>::new();
        for members in members.chunk_by(|first, second| first.0 == second.0) {
            members
                .iter()
                .zip(0u32..)
                .for_each(|(member, position)| positions[member.2] = Some(position));
            parts.push(members.iter().map(|member| member.2).collect());
        }
        // The comparison is exact, so that neither a hash collision nor an early end of the refinement matters.
        let describe_vertex = |&vertex: &Vertex| {
            let describe_edge =
                |(other, value): (Vertex, f64)| (positions[other].ok_or(other), value.to_bits());
            let mut edges = Vec::from_iter(self.iterate_edges(vertex).map(describe_edge));
            edges.sort_unstable();
            (self.get_vertex_attributes(vertex), edges)
        };
        let hash_part = |part: &Vec<Vertex>| {
            part.iter().fold(0, |hash, &vertex| mix_bits(hash, colors[vertex]))
        };
        let verify_group = |group: Vec<usize>| {
            let is_identical = |part: &&Vec<Vertex>| {
                part.iter().map(describe_vertex).eq(parts[group[0]].iter().map(describe_vertex))
            };
            Vec::from_iter(group.iter().map(|&index| &parts[index]).filter(is_identical).cloned())
        };
        let groups = group_by_hash(parts.iter().map(hash_part).zip(0..)).into_iter();
        groups.map(verify_group).filter(|group| group.len() > 1).collect()
    }

    /// Returns a color for each vertex, and the ascending active vertices that share theirs.
    fn refine_vertex_colors(&self) -> (Vec<u64>, Vec<Vertex>) {
        let vertex_count = self.columns.len() + self.rows.len();
        let mut colors =
            map_indices(vertex_count, |vertex| hash_numbers(self.get_vertex_attributes(vertex)));
        let rows = self.list_active_rows().into_iter().map(|row| self.columns.len() + row);
        let mut sides = [self.list_active_columns(), rows.collect()];
        for side in [1, 0].repeat(MAX_REFINEMENT_COUNT) {
            let vertices = &mut sides[side];
            let mut keys = map_indices(vertices.len(), |index| {
                let add_edge = |sum: u64, (other, value): (Vertex, f64)| {
                    sum.wrapping_add(mix_bits(colors[other], value.to_bits()))
                };
                (
                    self.iterate_edges(vertices[index])
                        .fold(mix_bits(colors[vertices[index]], 0), add_edge),
                    index,
                )
            });
            keys.iter().for_each(|&(color, index)| colors[vertices[index]] = color);
            sort_unstable(&mut keys);
            let mut is_shared = vec![false; keys.len()];
            for pair in keys.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
                (is_shared[pair[0].1], is_shared[pair[1].1]) = (true, true);
            }
            let mut flags = is_shared.into_iter();
            vertices.retain(|_| flags.next() == Some(true));
        }
        (colors, sides.concat())
    }

    /// Those of a row differ from those of every column.
    fn get_vertex_attributes(&self, vertex: Vertex) -> [f64; 4] {
        match vertex.checked_sub(self.columns.len()).map(|row| &self.rows[row]) {
            Some(row) => [row.lower, row.upper, row.error, -1.0],
            None => self.get_attributes(vertex),
        }
    }

    /// The entries must be compacted.
    fn iterate_edges(&self, vertex: Vertex) -> impl Iterator<Item = (Vertex, f64)> {
        let (entries, offset) = match vertex.checked_sub(self.columns.len()) {
            Some(row) => (&self.rows[row].entries, 0),
            None => (&self.columns[vertex].entries, self.columns.len()),
        };
        entries.iter().map(move |&(index, value)| (offset + index as usize, value))
    }
}
