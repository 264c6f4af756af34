//! Finds equal binaries among those that order events, as for two trains that cannot overtake on successive tracks.
//!
//! A row on the difference of two times is an arc, and a binary in the row switches it. Two literals conflict if
//! their arcs close a cycle of positive length. Probing misses that where the times are wide, since propagation
//! would have to follow the cycle until a bound is reached (`journal/decisions/scheduling-presolve.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use crate::{Literal, convert_clique_to_row, working::WorkingProblem};

/// A path search reaches at most this many times.
const MAX_REACHED_COUNT: usize = 100;
const WORK_LIMIT: u64 = 20_000_000;
/// A shorter cycle is no conflict. This covers the rounding of a path, given [`MAX_MAGNITUDE`].
const MIN_CYCLE_LENGTH: f64 = 1e-3;
const MAX_MAGNITUDE: f64 = 1e9;

/// `head >= tail + length`
#[derive(Clone, Copy)]
struct Arc {
    head: usize,
    length: f64,
    row: usize,
}

/// The arcs by their tail.
#[derive(Default)]
struct PrecedenceGraph {
    fixed_arcs: FxHashMap<usize, Vec<Arc>>,
    switched_arcs: BTreeMap<usize, Vec<(Arc, Literal)>>,
}

/// By literal: the row of one of its arcs, and the literals that it implies.
type Implications = BTreeMap<Literal, (usize, BTreeSet<Literal>)>;

impl PrecedenceGraph {
    /// Returns the length of a path of fixed arcs from `start` to each of the nearest times. It need not be the longest.
    fn find_paths(&self, start: usize, work: &mut u64) -> FxHashMap<usize, f64> {
        let mut lengths = FxHashMap::from_iter([(start, 0.0)]);
        let mut queue = VecDeque::from([start]);
        for _ in 0..4 * MAX_REACHED_COUNT {
            let Some(tail) = queue.pop_front() else { break };
            for arc in self.fixed_arcs.get(&tail).into_iter().flatten() {
                *work += 2;
                let length = lengths[&tail] + arc.length;
                let is_longer = match lengths.get(&arc.head) {
                    Some(&known_length) => length > known_length + MIN_CYCLE_LENGTH,
                    None => lengths.len() < MAX_REACHED_COUNT,
                };
                if is_longer && length.abs() <= MAX_MAGNITUDE {
                    lengths.insert(arc.head, length);
                    queue.push_back(arc.head);
                }
            }
        }
        lengths
    }

    /// Follows each switched arc along a path, a second switched arc, and a path back to its tail.
    fn find_implications(&self) -> Implications {
        let work = &mut 0;
        let mut paths = FxHashMap::default();
        for (arc, _) in self.switched_arcs.values().flatten() {
            if *work < WORK_LIMIT {
                paths.entry(arc.head).or_insert_with(|| self.find_paths(arc.head, work));
            }
        }
        let mut implications = Implications::new();
        for (&tail, arcs) in &self.switched_arcs {
            for &(first, literal) in arcs {
                let reached = paths.get(&first.head).filter(|_| *work < WORK_LIMIT);
                for (middle, first_length) in reached.into_iter().flatten() {
                    for &(second, other) in self.switched_arcs.get(middle).into_iter().flatten() {
                        *work += 2;
                        if let Some(last_length) =
                            paths.get(&second.head).and_then(|lengths| lengths.get(&tail))
                            && first.length + first_length + second.length + last_length
                                > MIN_CYCLE_LENGTH
                            && other.get_column() != literal.get_column()
                        {
                            *work += 10;
                            let entry =
                                implications.entry(literal).or_insert((first.row, BTreeSet::new()));
                            entry.1.insert(other.negate());
                        }
                    }
                }
            }
        }
        implications
    }
}

impl WorkingProblem<'_> {
    /// Adds an equation for each binary that equals another one or its complement, and returns whether there is one.
    pub fn add_precedence_equations(&mut self) -> bool {
        let implications = self.create_precedence_graph().find_implications();
        let start_count = self.change_count;
        for (&literal, (row, consequences)) in &implications {
            let is_equivalent = |other: &&Literal| {
                implications.get(other).is_some_and(|entry| entry.1.contains(&literal))
            };
            if literal.get_value()
                && let Some(other) = consequences.range(..literal).find(is_equivalent)
            {
                let (side, entries) = convert_clique_to_row(&[literal, other.negate()]);
                self.add_row(side, side, entries.into_iter(), *row);
                self.change_count += 1;
            }
        }
        self.change_count != start_count
    }

    fn create_precedence_graph(&self) -> PrecedenceGraph {
        let mut graph = PrecedenceGraph::default();
        for row in (0..self.rows.len()).filter(|&row| (2..=3).contains(&self.rows[row].length)) {
            let is_binary = |entry: &(usize, f64)| self.columns[entry.0].is_binary();
            let mut times = self.iterate_row(row).filter(|entry| !is_binary(entry));
            let (Some(first), Some(second), None) = (times.next(), times.next(), times.next())
            else {
                continue;
            };
            let switch = self.iterate_row(row).find(is_binary);
            for ((tail, value), (head, head_value)) in [(first, second), (second, first)] {
                let (sign, scale) = (value.signum(), value.abs());
                let side = (self.rows[row].get_side(sign) + self.rows[row].error) / scale;
                let weight = switch.map_or(0.0, |entry| sign * entry.1 / scale);
                if value != -head_value || side.abs().max(weight.abs()) > MAX_MAGNITUDE {
                    continue;
                }
                let arc = Arc { head, length: weight.max(0.0) - side, row };
                match switch {
                    Some((column, _)) => (graph.switched_arcs.entry(tail).or_default())
                        .push((arc, Literal::new(column, weight > 0.0))),
                    None => graph.fixed_arcs.entry(tail).or_default().push(arc),
                }
            }
        }
        graph
    }
}
