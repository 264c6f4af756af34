//! Weights that lead a surplus in a network toward the nearest shortage, and the reverse.
//!
//! The two can lie further apart than a search reaches. With these weights, a chain that only brings
//! them closer is a gain, and a search is A* instead of Dijkstra's algorithm.

use shunter_model::Problem;

use super::point::WeightedPoint;

/// The length of an arc that has other short rows than its two nodes. The others have length 1.
const CONSTRAINED_LENGTH: u16 = 50;

/// A column that moves a violation to the state that lists it, from `source`.
#[derive(Clone, Copy)]
struct Arc {
    source: u32,
    column: u32,
    is_up: bool,
    length: u16,
}

/// A state is a side of a node row, with the index `2 * node + side`.
pub struct Network {
    node_rows: Vec<u32>,
    arc_starts: Vec<u32>,
    arcs: Vec<Arc>,
    /// The share of the constrained arcs that are binary.
    pub binary_share: f64,
}

impl Network {
    /// A column with exactly two entries in rows with `is_node` is an arc.
    pub fn new(
        problem: &Problem,
        is_node: impl Fn(usize) -> bool,
        is_long: impl Fn(usize) -> bool,
    ) -> Self {
        let (mut nodes, mut node_rows) = (vec![u32::MAX; problem.row_count()], Vec::new());
        let (mut arcs, mut constrained_count, mut binary_count) = (Vec::new(), 1.0, 0.0);
        for column in 0..problem.column_count() {
            let entries = problem.get_column(column).iter();
            let mut ends = entries.clone().filter(|entry| is_node(entry.0));
            let (Some(first), Some(second), None) = (ends.next(), ends.next(), ends.next()) else {
                continue;
            };
            let is_free = entries.filter(|entry| !is_long(entry.0)).count() == 2;
            let length = if is_free { 1 } else { CONSTRAINED_LENGTH };
            if !is_free {
                constrained_count += 1.0;
                binary_count +=
                    f64::from(problem.column_upper[column] - problem.column_lower[column] <= 1.0);
            }
            // The states that an increase of the column violates.
            let [first, second] = [first, second].map(|(row, value)| {
                if nodes[row] == u32::MAX {
                    nodes[row] = node_rows.len() as u32;
                    node_rows.push(row as u32);
                }
                2 * nodes[row] + u32::from(value > 0.0)
            });
            let column = column as u32;
            for (end, other_end) in [(first, second), (second, first)] {
                arcs.push((end, Arc { source: other_end ^ 1, column, is_up: true, length }));
                arcs.push((end ^ 1, Arc { source: other_end, column, is_up: false, length }));
            }
        }
        arcs.sort_unstable_by_key(|entry| entry.0);
        let mut arc_starts = vec![0; 2 * node_rows.len() + 1];
        arcs.iter().for_each(|entry| arc_starts[entry.0 as usize + 1] += 1);
        (1..arc_starts.len()).for_each(|state| arc_starts[state] += arc_starts[state - 1]);
        Self {
            node_rows,
            arc_starts,
            binary_share: binary_count / constrained_count,
            arcs: arcs.into_iter().map(|entry| entry.1).collect(),
        }
    }

    pub fn get_arc_count(&self) -> usize {
        self.arcs.len()
    }

    pub fn get_node_rows(&self) -> &[u32] {
        &self.node_rows
    }

    /// Returns, by state, the distance in constrained arcs over which its violation has to move to
    /// meet an opposite one. It is capped just above that of the most distant violated state.
    pub fn compute_distances(&self, problem: &Problem, point: &WeightedPoint) -> Vec<f32> {
        let is_violated = |state: usize| {
            let row = &point.rows[self.node_rows[state / 2] as usize];
            row.base_violation > 0.0 && row.get_side() == state % 2
        };
        let mut distances = vec![u32::MAX; 2 * self.node_rows.len()];
        let targets: Vec<_> =
            (0..distances.len()).filter(|&state| is_violated(state ^ 1)).collect();
        targets.iter().for_each(|&state| distances[state] = 0);
        let margin = 2 * CONSTRAINED_LENGTH as usize;
        let (mut unreached_count, mut limit) = (targets.len(), 0);
        let (mut buckets, mut distance) = (vec![targets], 0);
        while distance < buckets.len() && (unreached_count > 0 || distance < limit) {
            for state in std::mem::take(&mut buckets[distance]) {
                if distances[state] as usize != distance {
                    continue;
                } else if distances[state ^ 1] == 0 {
                    (unreached_count, limit) = (unreached_count - 1, distance + margin);
                }
                let range = self.arc_starts[state] as usize..self.arc_starts[state + 1] as usize;
                for arc in &self.arcs[range] {
                    let (source, column) = (arc.source as usize, arc.column as usize);
                    let bounds =
                        if arc.is_up { &problem.column_upper } else { &problem.column_lower };
                    let total = distance + arc.length as usize;
                    if total < distances[source] as usize && point.values[column] != bounds[column]
                    {
                        distances[source] = total as u32;
                        buckets.resize(buckets.len().max(total + 1), Vec::new());
                        buckets[total].push(source);
                    }
                }
            }
            distance += 1;
        }
        let convert =
            |distance: u32| distance.min(limit as u32) as f32 / f32::from(CONSTRAINED_LENGTH);
        distances.into_iter().map(convert).collect()
    }
}
