//! The residual network of a connected set of flow conservation rows.
//!
//! A row is a node, and a column with two such rows is a pair of arcs: one unit more, and one less.
//! Node 0 stands for the missing row of a column that has only one. An arc is *blocked* if that change
//! alone violates a bound of the column or one of its other rows.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use ordered_float::OrderedFloat;
use rand::{Rng, seq::IndexedRandom};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{ClassSet, Guide, RowStructure, WorkingPoint, point::TOLERANCE};

const NO_ARC: u32 = u32::MAX;
/// A label has to fall by this much, so that rounding errors close no cycle.
const MIN_LABEL_DECREASE: f64 = 1e-5;

#[derive(Clone, Copy)]
pub struct ResidualArc {
    tail: u32,
    head: u32,
    pub column: u32,
    pub is_increase: bool,
    /// The number of bounds and rows that block the arc.
    pub violation_count: u8,
    /// The change of the objective. Except in a stock, a blocked arc gains nothing, because its repair
    /// takes that back.
    pub cost: f64,
    /// Added to `cost` in the search for cycles.
    pub penalty: f64,
}

impl ResidualArc {
    pub fn get_change(&self) -> f64 {
        if self.is_increase { 1.0 } else { -1.0 }
    }
}

pub struct ResidualNetwork {
    /// Sorted by their tails. After a cost or penalty falls, call [`Self::restart_search`].
    pub arcs: Vec<ResidualArc>,
    /// For each node, the index of its first arc.
    starts: Vec<u32>,
    labels: Vec<f64>,
    parent_arcs: Vec<u32>,
    queue: VecDeque<u32>,
    is_queued: Vec<bool>,
}

impl ResidualNetwork {
    /// Grows a network from a random row until its columns have `size` matrix entries.
    pub fn new(
        point: &WorkingPoint,
        structure: &RowStructure,
        size: usize,
        random: &mut impl Rng,
    ) -> Self {
        Self::around_row(point, structure, size, structure.node_rows.choose(random).copied())
    }

    pub(crate) fn around_row(
        point: &WorkingPoint,
        structure: &RowStructure,
        size: usize,
        first_row: Option<usize>,
    ) -> Self {
        let problem = &point.problem;
        // For each node from 1 on, its row and the sign of the coefficients of its inflows.
        let mut nodes = Vec::from_iter(first_row.map(|row| (row, 1.0)));
        let mut indices: FxHashMap<_, _> = nodes.iter().map(|&(row, _)| (row, 0)).collect();
        let (mut arcs, mut columns) = (Vec::new(), FxHashSet::default());
        let (mut index, mut entry_count) = (0, 0);
        while index < nodes.len() && entry_count < size {
            let (row, sign) = nodes[index];
            index += 1;
            for (column, value) in
                problem.get_row(row).iter().filter(|entry| columns.insert(entry.0))
            {
                let (entries, is_inflow) = (problem.get_column(column), sign * value > 0.0);
                let mut ends =
                    entries.iter().filter(|entry| entry.0 != row && structure.is_node(entry.0));
                let other_node = match (ends.next(), ends.next()) {
                    (None, _) => 0,
                    (Some((other_row, other_value)), None) => {
                        let other_sign = -(sign * value * other_value).signum();
                        let other_index = *indices.entry(other_row).or_insert_with(|| {
                            nodes.push((other_row, other_sign));
                            nodes.len() - 1
                        });
                        if nodes[other_index].1 != other_sign {
                            continue;
                        }
                        other_index as u32 + 1
                    }
                    _ => continue,
                };
                let create_arc = |tail, head, is_increase| ResidualArc {
                    tail,
                    head,
                    column: column as u32,
                    is_increase,
                    violation_count: 0,
                    cost: 0.0,
                    penalty: 0.0,
                };
                arcs.push(create_arc(other_node, index as u32, is_inflow));
                arcs.push(create_arc(index as u32, other_node, !is_inflow));
                entry_count += entries.len();
            }
        }
        Self::from_arcs(arcs, nodes.len() + 1)
    }

    fn from_arcs(mut arcs: Vec<ResidualArc>, node_count: usize) -> Self {
        arcs.sort_unstable_by_key(|arc| arc.tail);
        let find_start = |node| arcs.partition_point(|arc| arc.tail < node) as u32;
        Self {
            starts: (0..=node_count as u32).map(find_start).collect(),
            arcs,
            labels: vec![0.0; node_count],
            parent_arcs: vec![NO_ARC; node_count],
            queue: VecDeque::new(),
            is_queued: vec![false; node_count],
        }
    }

    /// Sets the cost and the violation count of each arc at `point`.
    pub fn evaluate_arcs(&mut self, point: &WorkingPoint, structure: &RowStructure, guide: &Guide) {
        let problem = &point.problem;
        for arc in &mut self.arcs {
            let (column, change) = (arc.column as usize, arc.get_change());
            let mut cost = change * problem.objective[column];
            let is_out_of_bounds = point.measure_bound_violation(column, change) > TOLERANCE;
            let mut violation_count = u8::from(is_out_of_bounds);
            for (row, value) in
                problem.get_column(column).iter().filter(|entry| !structure.is_node(entry.0))
            {
                let (fit, is_short) = (
                    point.fit_row(row, change * value),
                    structure.is_in_classes(row, ClassSet::ALL),
                );

                if let Some((slack, value)) = fit.slack {
                    cost += problem.objective[slack] * (value - point.values[slack]);
                } else if !is_short && structure.auxiliary_columns.contains_key(&row) {
                    cost -= guide.duals[row] * change * value;
                    continue;
                }
                violation_count =
                    violation_count.saturating_add((fit.violation > TOLERANCE).into());
            }
            arc.violation_count = violation_count;
            arc.cost = match violation_count {
                0 => cost,
                _ if structure.is_stock(column) => cost,
                _ if is_out_of_bounds => f64::INFINITY,
                _ => cost.max(0.0),
            };
        }
    }

    /// Returns the columns of the shortest cycle through `first_arc`, on which no other arc gains.
    pub(crate) fn find_shortest_cycle(&mut self, first_arc: ResidualArc) -> Option<Vec<u32>> {
        self.labels.fill(f64::INFINITY);
        self.labels[first_arc.head as usize] = 0.0;
        self.parent_arcs.fill(NO_ARC);
        let mut queue = BinaryHeap::from([Reverse((OrderedFloat(0.0), first_arc.head))]);
        loop {
            let Reverse((OrderedFloat(label), node)) = queue.pop()?;
            if node == first_arc.tail {
                let get_parent = |arc: &ResidualArc| {
                    self.arcs.get(self.parent_arcs[arc.tail as usize] as usize).copied()
                };
                return Some(
                    std::iter::successors(Some(first_arc), get_parent)
                        .map(|arc| arc.column)
                        .collect(),
                );
            }
            for index in self.starts[node as usize]..self.starts[node as usize + 1] {
                let arc = &self.arcs[index as usize];
                let (head, label) = (
                    arc.head as usize,
                    label + arc.cost.max(0.0) + arc.penalty + MIN_LABEL_DECREASE,
                );
                if label < self.labels[head] && arc.column != first_arc.column {
                    (self.labels[head], self.parent_arcs[head]) = (label, index);
                    queue.push(Reverse((label.into(), arc.head)));
                }
            }
        }
    }

    pub fn restart_search(&mut self) {
        self.queue = (0..self.labels.len() as u32).collect();
        self.is_queued.fill(true);
    }

    /// Continues the Bellman-Ford algorithm. Returns the arc indices of a negative cycle, or `None` if
    /// there is none or `should_stop` returned true.
    pub fn find_negative_cycle(&mut self, should_stop: impl Fn() -> bool) -> Option<Vec<usize>> {
        self.parent_arcs.fill(NO_ARC);
        let mut scan_count = 0;
        while let Some(node) = self.queue.pop_front() {
            let node = node as usize;
            self.is_queued[node] = false;
            for index in self.starts[node]..self.starts[node + 1] {
                let arc = &self.arcs[index as usize];
                let (head, label) = (arc.head as usize, self.labels[node] + arc.cost + arc.penalty);
                if label < self.labels[head] - MIN_LABEL_DECREASE {
                    (self.labels[head], self.parent_arcs[head]) = (label, index);
                    if !std::mem::replace(&mut self.is_queued[head], true) {
                        self.queue.push_back(arc.head);
                    }
                }
            }
            scan_count += 1;
            if scan_count % self.labels.len() == 0 {
                let cycle = self.find_parent_cycle(node);
                if cycle.is_some() || should_stop() {
                    return cycle;
                }
            }
        }
        None
    }

    /// Follows the parent arcs from `node`. Any cycle among them is negative.
    fn find_parent_cycle(&self, node: usize) -> Option<Vec<usize>> {
        let get_parent_arc = |node: usize| {
            Some(self.parent_arcs[node]).filter(|&arc| arc != NO_ARC).map(|arc| arc as usize)
        };
        let mut arcs = std::iter::successors(get_parent_arc(node), |&arc| {
            get_parent_arc(self.arcs[arc].tail as usize)
        });
        let first = arcs.nth(self.labels.len())?;
        Some(arcs.take_while(|&arc| arc != first).chain([first]).collect())
    }
}
