//! Base inequalities from cycles of rows that each relate two continuous columns.
//!
//! In a timetable these columns are event times. Around a cycle they cancel, and rounding what
//! remains gives the cycle and change-cycle inequalities of periodic scheduling (Odijk; Nachtigall).

use std::{cmp::Reverse, collections::BinaryHeap};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{CutKind, accumulator::Accumulator, generator::Generator, point::Point};

const TREE_SIZE_LIMIT: usize = 40;

/// `weight * row` is `head - tail` plus a sum of integer columns.
#[derive(Clone, Copy)]
struct Edge {
    tail: usize,
    head: usize,
    row: usize,
    weight: f64,
    /// The value of the sum of the integer columns, and its largest coefficient.
    integer_value: f64,
    period: f64,
    slack: f64,
}

/// Returns the edges by their tail.
fn list_edges(point: &Point, model_row_count: usize) -> FxHashMap<usize, Vec<Edge>> {
    let (problem, mut edges) = (point.problem, FxHashMap::<usize, Vec<Edge>>::default());
    for row in (0..model_row_count).filter(|&row| problem.get_row(row).len() <= 4) {
        let list_entries = |is_integer: bool| {
            problem
                .get_row(row)
                .iter()
                .filter(move |entry| problem.is_integer[entry.0] == is_integer)
        };
        let mut continuous = list_entries(false);
        let (Some(first), Some(second), None) =
            (continuous.next(), continuous.next(), continuous.next())
        else {
            continue;
        };
        if first.1 != -second.1 {
            continue;
        }
        let activity: f64 =
            list_entries(true).map(|(column, value)| value * point.variables[column].value).sum();
        let period =
            list_entries(true).fold(0.0f64, |period, entry| period.max((entry.1 / first.1).abs()));
        let slack = point.get_row_variable(row).get_bound_distance() / first.1.abs();
        for ((tail, _), (head, value)) in [(first, second), (second, first)] {
            let (weight, integer_value) = (1.0 / value, activity / value);
            edges.entry(tail).or_default().push(Edge {
                tail,
                head,
                row,
                weight,
                integer_value,
                period,
                slack,
            });
        }
    }
    edges
}

/// Returns the cycle that `edge` closes in `tree`, as edges with their directions.
fn close_cycle(tree: &FxHashMap<usize, Option<Edge>>, edge: Edge) -> Vec<(Edge, f64)> {
    let list_path = |node: usize| -> Vec<Edge> {
        std::iter::successors(tree[&node], |edge| tree[&edge.tail]).collect()
    };
    let (mut forward, mut backward) = (list_path(edge.tail), list_path(edge.head));
    while forward.last().zip(backward.last()).is_some_and(|(first, second)| first.row == second.row)
    {
        forward.pop();
        backward.pop();
    }
    let forward = forward.into_iter().chain([edge]).map(|edge| (edge, 1.0));
    forward.chain(backward.into_iter().map(|edge| (edge, -1.0))).collect()
}

/// Returns whether the integer part of `cycle` is fractional, and its slacks do not explain that.
fn is_promising(cycle: &[(Edge, f64)]) -> bool {
    let period = cycle.iter().fold(0.0f64, |period, entry| period.max(entry.0.period));
    let value = cycle.iter().map(|(edge, sign)| sign * edge.integer_value).sum::<f64>() / period;
    (value - value.round()).abs() > 0.01
        && cycle.iter().map(|entry| entry.0.slack).sum::<f64>() < period
}

impl Generator<'_> {
    /// Rounds the fundamental cycles of small shortest-path trees, in which slack is length.
    pub fn separate_cycles(&mut self, model_row_count: usize, rotation: usize) {
        let edges = list_edges(self.point, model_row_count);
        let is_fractional =
            |edge: &Edge| edge.period > 0.0 && self.point.has_fractional_column[edge.row];
        let mut roots: Vec<usize> = edges
            .iter()
            .filter(|entry| entry.1.iter().any(is_fractional))
            .map(|entry| *entry.0)
            .collect();
        if roots.is_empty() {
            return;
        }
        let mut random = Xoshiro256PlusPlus::seed_from_u64(rotation as u64);
        roots.shuffle(&mut random);
        let (mut aggregation, budget) = (Accumulator::new(self.point), self.create_budget());
        let mut seen_cycles = FxHashSet::default();
        for root in roots {
            let period = edges[&root].iter().fold(0.0f64, |period, edge| period.max(edge.period));
            let mut tree = FxHashMap::default();
            // `(distance, tail, index of the edge)`; nonnegative doubles order like their bits.
            let mut heap = BinaryHeap::from([Reverse((0, root, None::<usize>))]);
            while let Some(Reverse((distance, tail, index))) = heap.pop()
                && tree.len() < TREE_SIZE_LIMIT
            {
                let parent = index.map(|index| edges[&tail][index]);
                let node = parent.map_or(root, |edge| edge.head);
                if tree.contains_key(&node) {
                    continue;
                } else if budget.is_exhausted(self) {
                    return;
                }
                tree.insert(node, parent);
                for (index, &edge) in edges[&node].iter().enumerate() {
                    self.work += 10;
                    if !tree.contains_key(&edge.head) {
                        let length = edge.slack + period * random.random_range(0.01..0.05);
                        heap.push(Reverse((
                            (f64::from_bits(distance) + length).to_bits(),
                            node,
                            Some(index),
                        )));
                    } else if parent.is_some_and(|parent| parent.row != edge.row) {
                        let cycle = close_cycle(&tree, edge);
                        self.work += 10 * cycle.len() as u64;
                        let mut rows: Vec<usize> = cycle.iter().map(|entry| entry.0.row).collect();
                        rows.sort_unstable();
                        if is_promising(&cycle) && seen_cycles.insert(rows) {
                            let multipliers: Vec<_> = cycle
                                .iter()
                                .map(|(edge, sign)| (edge.row, sign * edge.weight))
                                .collect();
                            self.separate_multipliers(
                                &multipliers,
                                CutKind::Cycle,
                                &mut aggregation,
                            );
                        }
                    }
                }
            }
        }
    }
}
