//! Replaces many rows that each exclude two binary literals by few rows that each exclude a clique.
//!
//! Rostering models state millions of conflicts in pairs. Those rows go from the input into a graph, and
//! never enter the working problem. See `journal/decisions/pair-rows.md`.

use petgraph::unionfind::UnionFind;
use shunter_model::Problem;
use shunter_parallel::{map_indices, map_items, sort_unstable, update_elements};

use crate::{CliqueTable, Literal};

/// The general merging of cliques has the time for fewer pairs, and lets other reductions see them first.
const MIN_PAIR_COUNT: usize = 20_000;
/// The lookups that a component may make for each of its adjacency entries.
const WORK_PER_ENTRY: usize = 500;
/// The cost of a binary search for one neighbor, in lookups of a matrix.
const SEARCH_COST: usize = 4;
/// A component gets a matrix of positions if that has at most this many elements for each edge.
const MAX_MATRIX_RATIO: usize = 100;
const NO_POSITION: u16 = u16::MAX;
/// A clique has at most this many literals for each pair that it is the first to cover.
const MAX_LITERALS_PER_PAIR: usize = 4;

#[derive(Default)]
pub struct PairCover {
    /// By original row, or empty.
    is_replaced: Vec<bool>,
    /// In original columns.
    pub cliques: CliqueTable,
    /// For each clique, a row that it replaces.
    pub source_rows: Vec<u32>,
}

/// Returns two literals, if `row` says only that they exclude each other. An implication `x <= y` is no such
/// pair: it would join the components of the graph, and other reductions need its form.
fn get_pair(
    problem: &Problem,
    (lower, upper): (&[f64], &[f64]),
    row: usize,
) -> Option<[Literal; 2]> {
    let entries = problem.get_row(row);
    let sides = match entries.values {
        [1.0, 1.0] => (problem.row_lower[row], problem.row_upper[row]),
        [-1.0, -1.0] => (-problem.row_upper[row], -problem.row_lower[row]),
        _ => return None,
    };
    let value = match sides {
        (f64::NEG_INFINITY | 0.0, 1.0) => true,
        (1.0, f64::INFINITY | 2.0) => false,
        _ => return None,
    };
    let columns = [0, 1].map(|position| entries.indices[position] as usize);
    let is_binary =
        |column: usize| problem.is_integer[column] && (lower[column], upper[column]) == (0.0, 1.0);
    columns.into_iter().all(is_binary).then(|| columns.map(|column| Literal::new(column, value)))
}

impl PairCover {
    /// `bounds` replace the column bounds of `problem`.
    pub fn new(problem: &Problem, bounds: (&[f64], &[f64])) -> Self {
        Self::with_min_pair_count(problem, bounds, MIN_PAIR_COUNT)
    }

    pub fn with_min_pair_count(
        problem: &Problem,
        bounds: (&[f64], &[f64]),
        min_pair_count: usize,
    ) -> Self {
        let column_count = problem.column_count();
        let pairs = map_indices(problem.row_count(), |row| get_pair(problem, bounds, row));
        if pairs.iter().flatten().count() < min_pair_count {
            return Self::default();
        }
        let mut sets = UnionFind::<u32>::new(2 * column_count);
        for [first, second] in pairs.iter().flatten() {
            sets.union(first.get_index() as u32, second.get_index() as u32);
        }
        let labels = sets.into_labeling();
        let mut members =
            Vec::from_iter(labels.iter().copied().zip((0..).map(Literal::from_index)));
        sort_unstable(&mut members);
        let (mut components, mut positions) = (Vec::new(), vec![(u32::MAX, 0); labels.len()]);
        for members in members
            .chunk_by(|first, second| first.0 == second.0)
            .filter(|members| members.len() > 1)
        {
            for (vertex, (_, literal)) in members.iter().enumerate() {
                positions[literal.get_index()] = (components.len() as u32, vertex as u32);
            }
            components.push((members, Vec::new()));
        }
        for (row, pair) in pairs.iter().enumerate() {
            if let Some([first, second]) =
                pair.map(|pair| pair.map(|literal| positions[literal.get_index()]))
            {
                components[first.0 as usize].1.push(([first.1, second.1], row as u32));
            }
        }
        let covers = map_items(components, |(members, edges)| {
            let (cliques, replaced_rows) = Graph::new(members.len(), &edges).cover_edges(&edges);
            let get_literal = |vertex: u32| members[vertex as usize].1;
            let convert_clique = |(row, vertices): Clique| {
                (row, Vec::from_iter(vertices.into_iter().map(get_literal)))
            };
            (Vec::from_iter(cliques.into_iter().map(convert_clique)), replaced_rows)
        });
        let mut is_replaced = vec![false; pairs.len()];
        covers.iter().flat_map(|cover| &cover.1).for_each(|&row| is_replaced[row as usize] = true);
        let (source_rows, cliques): (Vec<_>, Vec<_>) =
            covers.into_iter().flat_map(|cover| cover.0).unzip();
        Self { is_replaced, cliques: CliqueTable::new(column_count, &cliques), source_rows }
    }

    #[inline]
    pub fn is_replaced(&self, row: usize) -> bool {
        self.is_replaced.get(row) == Some(&true)
    }
}

/// A row that the clique replaces, and its vertices.
type Clique = (u32, Vec<u32>);

#[derive(Clone, Copy)]
struct Neighbor {
    vertex: u32,
    row: u32,
    is_covered: bool,
}

/// A connected component of the conflicts.
struct Graph {
    /// Strictly ascending.
    neighbors: Vec<Vec<Neighbor>>,
    /// By pair of vertices: the position of one among the neighbors of the other. Empty in a sparse graph.
    positions: Vec<u16>,
    work: usize,
}

impl Graph {
    fn new(vertex_count: usize, edges: &[([u32; 2], u32)]) -> Self {
        let mut degrees = vec![0; vertex_count];
        edges.iter().flat_map(|edge| edge.0).for_each(|vertex| degrees[vertex as usize] += 1);
        let mut neighbors = Vec::from_iter(degrees.into_iter().map(Vec::with_capacity));
        for &([first, second], row) in edges {
            neighbors[first as usize].push(Neighbor { vertex: second, row, is_covered: false });
            neighbors[second as usize].push(Neighbor { vertex: first, row, is_covered: false });
        }
        update_elements(&mut neighbors, |_, list| {
            list.sort_by_key(|neighbor| neighbor.vertex);
            list.dedup_by_key(|neighbor| neighbor.vertex);
        });
        let mut positions = Vec::new();
        if vertex_count.pow(2) <= MAX_MATRIX_RATIO * edges.len()
            && neighbors.iter().all(|list| list.len() < NO_POSITION.into())
        {
            positions = vec![NO_POSITION; vertex_count.pow(2)];
            for (list, positions) in neighbors.iter().zip(positions.chunks_mut(vertex_count)) {
                for (position, neighbor) in list.iter().enumerate() {
                    positions[neighbor.vertex as usize] = position as u16;
                }
            }
        }
        Self { neighbors, positions, work: 0 }
    }

    /// Returns cliques of three or more vertices, and the rows that they imply.
    fn cover_edges(mut self, edges: &[([u32; 2], u32)]) -> (Vec<Clique>, Vec<u32>) {
        let work_limit = WORK_PER_ENTRY * self.neighbors.iter().map(Vec::len).sum::<usize>();
        // The cliques of a vertex with few neighbors are in every cover.
        let mut order = Vec::from_iter(0..self.neighbors.len());
        order.sort_by_key(|&vertex| self.neighbors[vertex].len());
        let mut cliques = Vec::new();
        for vertex in order {
            for position in 0..self.neighbors[vertex].len() {
                let neighbor = self.neighbors[vertex][position];
                if !neighbor.is_covered && self.work < work_limit {
                    let clique = self.grow_clique(vertex, neighbor.vertex);
                    if clique.len() > 2 {
                        self.mark_covered(&clique);
                        cliques.push((neighbor.row, clique));
                    }
                }
            }
        }
        let is_covered = |&&([first, second], _): &&([u32; 2], u32)| {
            let position = self.find_position(first as usize, second);
            position.is_some_and(|position| self.neighbors[first as usize][position].is_covered)
        };
        (cliques, edges.iter().filter(is_covered).map(|edge| edge.1).collect())
    }

    /// Extends an edge, each time by the common neighbor that covers the most new edges.
    fn grow_clique(&mut self, first: usize, second: u32) -> Vec<u32> {
        // Each is a vertex, and the count of its uncovered edges to the clique.
        let mut candidates = Vec::from_iter(
            self.neighbors[first].iter().map(|other| (other.vertex, u32::from(!other.is_covered))),
        );
        let (mut clique, mut next, mut pair_count) = (vec![first as u32], Some((second, 1)), 0);
        while let Some((vertex, gain)) = next
            && clique.len() < MAX_LITERALS_PER_PAIR * (pair_count + gain as usize)
        {
            clique.push(vertex);
            pair_count += gain as usize;
            self.retain_neighbors(vertex as usize, &mut candidates);
            let max_gain = candidates.iter().map(|candidate| candidate.1).fold(0, u32::max);
            next = candidates.iter().copied().find(|candidate| candidate.1 == max_gain);
        }
        clique
    }

    /// Returns the position of `other` among the neighbors of `vertex`.
    #[inline]
    fn find_position(&self, vertex: usize, other: u32) -> Option<usize> {
        if let Some(&position) = self.positions.get(vertex * self.neighbors.len() + other as usize)
        {
            return (position != NO_POSITION).then_some(position.into());
        }
        let position = self.neighbors[vertex].partition_point(|neighbor| neighbor.vertex < other);
        (self.neighbors[vertex].get(position)?.vertex == other).then_some(position)
    }

    fn count_lookups(&mut self, count: usize) {
        self.work += if self.positions.is_empty() { SEARCH_COST * count } else { count };
    }

    fn retain_neighbors(&mut self, vertex: usize, candidates: &mut Vec<(u32, u32)>) {
        self.count_lookups(candidates.len());
        // Unlike `retain`, this loop has no unpredictable branch.
        let mut count = 0;
        for index in 0..candidates.len() {
            candidates[count] = candidates[index];
            count += usize::from(self.find_position(vertex, candidates[index].0).is_some());
        }
        candidates.truncate(count);
        for (candidate, gain) in candidates {
            let position = self.find_position(vertex, *candidate).expect("it was retained");
            *gain += u32::from(!self.neighbors[vertex][position].is_covered);
        }
    }

    fn mark_covered(&mut self, clique: &[u32]) {
        self.count_lookups(clique.len().pow(2));
        for vertex in clique.iter().map(|&vertex| vertex as usize) {
            for &other in clique {
                if let Some(position) = self.find_position(vertex, other) {
                    self.neighbors[vertex][position].is_covered = true;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use shunter_model::ProblemBuilder;

    use super::*;

    /// Some rows are nearly pairs: by a coefficient, a side or the domain of the last two columns.
    fn create_problem(rng: &mut impl Rng, column_count: usize) -> Problem {
        let mut builder = ProblemBuilder::default();
        for column in 0..column_count {
            builder.add_column(
                0.0,
                0.0,
                if column + 1 == column_count { 2.0 } else { 1.0 },
                column + 2 != column_count,
            );
        }
        let is_packing = rng.random_bool(0.5);
        for _ in 0..rng.random_range(3..30) {
            let length = 2 + usize::from(rng.random_bool(0.2));
            let columns = rand::seq::index::sample(rng, column_count, length);
            let values = [[1.0, 1.0, 1.0, 1.0, -1.0, 2.0][rng.random_range(0..6)], 1.0, 1.0];
            let side = 1.0 + f64::from(rng.random_bool(0.1));
            let (lower, upper) = match rng.random_range(0..30) {
                0 => (side, side),
                draw if (draw == 1) == is_packing => (side, f64::INFINITY),
                _ => (f64::NEG_INFINITY, side),
            };
            match rng.random_bool(0.5) {
                true => builder.add_row(lower, upper, columns.iter().zip(values)),
                false => {
                    builder.add_row(-upper, -lower, columns.iter().zip(values.map(|value| -value)))
                }
            };
        }
        builder.build()
    }

    fn create_cover(problem: &Problem) -> PairCover {
        PairCover::with_min_pair_count(problem, (&problem.column_lower, &problem.column_upper), 0)
    }

    #[test]
    fn cover_keeps_exactly_the_feasible_points() {
        let (mut rng, mut clique_count) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(0), 0);
        for _ in 0..2000 {
            let problem = create_problem(&mut rng, 7);
            let cover = create_cover(&problem);
            clique_count += cover.source_rows.len();
            for index in 0..32 * 9 {
                let mut point = Vec::from_iter((0..5).map(|bit| f64::from(index >> bit & 1)));
                point.extend([f64::from(index / 32 % 3) / 2.0, f64::from(index / 96)]);
                let is_row_met = |row: usize| {
                    (problem.row_lower[row]..=problem.row_upper[row])
                        .contains(&problem.compute_activity(row, &point))
                };
                let is_clique_met = |clique: usize| {
                    cover
                        .cliques
                        .get_clique(clique)
                        .iter()
                        .map(|literal| literal.evaluate(&point))
                        .sum::<f64>()
                        <= 1.0
                };
                let is_cover_met = (0..cover.source_rows.len()).all(is_clique_met)
                    && (0..problem.row_count())
                        .all(|row| cover.is_replaced(row) || is_row_met(row));
                assert_eq!(is_cover_met, (0..problem.row_count()).all(is_row_met));
            }
        }
        assert!(clique_count > 100, "clique_count={clique_count}");
    }

    #[test]
    fn triangles_around_one_vertex_replace_all_their_pairs() {
        let edges = (0..100).flat_map(|i| [[0, 2 * i + 1], [0, 2 * i + 2], [2 * i + 1, 2 * i + 2]]);
        let mut builder = ProblemBuilder::default();
        (0..201).for_each(|_| _ = builder.add_column(0.0, 0.0, 1.0, true));
        edges.for_each(|edge| {
            _ = builder.add_row(f64::NEG_INFINITY, 1.0, edge.map(|column| (column, 1.0)))
        });
        let cover = create_cover(&builder.build());
        assert!((0..300).all(|row| cover.is_replaced(row)));
        assert!(
            (0..cover.source_rows.len())
                .map(|clique| cover.cliques.get_clique(clique).len())
                .eq([3; 100])
        );
    }
}
