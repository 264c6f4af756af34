//! A branching tree on a few columns, whose nodes are the boxes that propagation leaves of them.
//!
//! The boxes of the leaves contain every feasible point. The tree grows only where a minimization needs
//! it, and later objectives reuse its nodes without propagating again.

use shunter_propagate::{BoundChange, Domain};

use crate::projection::compute_dot;

/// Limits the recursion.
const MAX_DEPTH: usize = 200;
/// The matrix entries that the propagations of one tree may visit. A single branch can reach the whole model.
const MAX_ENTRY_COUNT: u64 = 10_000_000;
const NANOSECONDS_PER_ENTRY: usize = 4;

#[derive(Clone, Copy)]
enum Node {
    /// Has the box of its parent with the branch applied.
    Unpropagated,
    Infeasible,
    /// All integer columns are fixed.
    Leaf,
    /// The first child has `change`, and the next node its negation.
    Inner {
        change: BoundChange,
        first_child: usize,
    },
}

pub struct BoxTree<'a> {
    domain: &'a mut Domain,
    columns: &'a [usize],
    /// The leading columns are the integer ones.
    integer_count: usize,
    node_limit: usize,
    /// The limit on [`Domain::get_visited_entry_count`].
    entry_limit: u64,
    nodes: Vec<Node>,
    /// By node: the lower bounds of the columns, and then the upper ones.
    boxes: Vec<f64>,
    /// The branches to the visited node.
    path: Vec<BoundChange>,
    /// The trail length before each of the leading branches that `domain` has.
    trail_lengths: Vec<usize>,
    /// The positive parts of the weights, and then the negative ones.
    weights: Vec<f64>,
    /// The lowest value so far, and its node.
    best: (f64, Option<usize>),
    sufficient_value: f64,
}

impl<'a> BoxTree<'a> {
    /// Each of `columns` has a finite lower bound.
    pub fn new(
        domain: &'a mut Domain,
        columns: &'a [usize],
        integer_count: usize,
        node_limit: usize,
    ) -> Self {
        let mut tree = Self {
            entry_limit: domain.get_visited_entry_count() + MAX_ENTRY_COUNT,
            domain,
            columns,
            integer_count,
            node_limit,
            nodes: vec![Node::Unpropagated],
            boxes: vec![0.0; 2 * columns.len()],
            path: Vec::new(),
            trail_lengths: Vec::new(),
            weights: Vec::new(),
            best: (f64::INFINITY, None),
            sufficient_value: f64::NEG_INFINITY,
        };
        tree.store_box(0);
        tree
    }

    fn is_at_limit(&self) -> bool {
        self.nodes.len() >= self.node_limit
            || self.path.len() >= MAX_DEPTH
            || self.domain.get_visited_entry_count() >= self.entry_limit
    }

    /// Returns the minimum of `weights` over the leaves with its point, if that is below `cutoff`. The
    /// search ends early at a value below `sufficient_value`.
    pub fn minimize_sum(
        &mut self,
        weights: &[f64],
        cutoff: f64,
        sufficient_value: f64,
    ) -> Option<(f64, Vec<f64>)> {
        self.weights.clear();
        self.weights.extend(weights.iter().map(|weight| weight.max(0.0)));
        self.weights.extend(weights.iter().map(|weight| weight.min(0.0)));
        (self.best, self.sufficient_value) = ((cutoff, None), sufficient_value);
        let start_count = self.domain.get_visited_entry_count();
        self.visit_node(0);
        let entry_count = self.domain.get_visited_entry_count() - start_count;
        shunter_clock::count_work(NANOSECONDS_PER_ENTRY * entry_count as usize);
        let (lower, upper) = self.get_box(self.best.1?).split_at(weights.len());
        let get_value =
            |index: usize| if weights[index] < 0.0 { upper[index] } else { lower[index] };
        Some((self.best.0, (0..weights.len()).map(get_value).collect()))
    }

    fn get_box(&self, node: usize) -> &[f64] {
        &self.boxes[2 * self.columns.len() * node..][..2 * self.columns.len()]
    }

    fn store_box(&mut self, node: usize) {
        let count = self.columns.len();
        for (index, &column) in (2 * count * node..).zip(self.columns) {
            self.boxes[index] = self.domain.get_lower()[column];
            // A weight of 0 must give a term of 0.
            self.boxes[index + count] = self.domain.get_upper()[column].min(f64::MAX);
        }
    }

    fn visit_node(&mut self, node: usize) {
        let value = compute_dot(&self.weights, self.get_box(node));
        if value >= self.best.0 || self.best.1.is_some() && self.best.0 < self.sufficient_value {
            return;
        }
        match self.nodes[node] {
            Node::Infeasible => {}
            Node::Unpropagated if !self.is_at_limit() => {
                self.nodes[node] = self.expand_node(node);
                self.visit_node(node);
            }
            Node::Unpropagated | Node::Leaf => self.best = (value, Some(node)),
            Node::Inner { change, first_child } => {
                for (child, change) in (first_child..).zip([change, change.negate()]) {
                    self.path.push(change);
                    self.visit_node(child);
                    self.path.pop();
                    if let Some(length) = self.trail_lengths.get(self.path.len()) {
                        self.domain.backtrack(*length);
                        self.trail_lengths.pop();
                    }
                }
            }
        }
    }

    fn expand_node(&mut self, node: usize) -> Node {
        while let Some(&change) = self.path.get(self.trail_lengths.len()) {
            let trail_length = self.domain.get_trail_length();
            if self.domain.apply_change(change).is_err() {
                self.domain.backtrack(trail_length);
                return Node::Infeasible;
            }
            self.trail_lengths.push(trail_length);
        }
        self.store_box(node);
        let (count, first_child) = (self.columns.len(), self.nodes.len());
        let Some(index) = self.select_branch(node) else { return Node::Leaf };
        let (column, bounds) = (self.columns[index], self.get_box(node));
        let change = if self.weights[count + index] < 0.0 {
            BoundChange::lower(column, bounds[count + index])
        } else {
            BoundChange::upper(column, bounds[index])
        };
        for (child, change) in (first_child..).zip([change, change.negate()]) {
            self.nodes.push(Node::Unpropagated);
            self.boxes.extend_from_within(2 * count * node..2 * count * (node + 1));
            self.boxes[count * (2 * child + usize::from(change.is_upper)) + index] = change.value;
        }
        Node::Inner { change, first_child }
    }

    /// Prefers binary columns, which switch the others, and then large weights.
    fn select_branch(&self, node: usize) -> Option<usize> {
        let (count, bounds, root) = (self.columns.len(), self.get_box(node), self.get_box(0));
        let unfixed =
            (0..self.integer_count).filter(|&index| bounds[index] < bounds[count + index]);
        unfixed.max_by_key(|&index| {
            let magnitude = self.weights[index] - self.weights[count + index];
            (root[count + index] - root[index] == 1.0, magnitude.abs().to_bits())
        })
    }
}
