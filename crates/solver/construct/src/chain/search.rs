//! Best-first search for one ejection chain.
//!
//! A node is a sequence of moves, and its open rows are those that it violates more than the point
//! does. Its children repair one open row. A row is expanded only a few times, so on a network the
//! search is Dijkstra's algorithm in the residual graph.

use std::{cmp::Reverse, collections::BinaryHeap, hash::BuildHasher};

use rand::Rng;
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use shunter_model::Problem;

use super::{
    costs::MoveCosts,
    point::WeightedPoint,
    structure::{ChainStructure, MAX_CANDIDATE_COUNT, RowOrder},
};

/// A row is expanded again, beyond the limit, by a node whose violation is lower by this much.
const MIN_LEVEL_DECREASE: f32 = 0.25;
pub const MIN_GAIN: f32 = 1e-3;
/// Limits the memory of a search to about 40 MB.
const MAX_NODE_COUNT: usize = 1_000_000;
/// In typical costs. A search for an improvement drops a node with a higher estimate.
const MAX_INTERMEDIATE_COST: f32 = 0.25;
const MIN_COST_DECREASE: f32 = 1e-3;
const DENSE_WORK_FACTOR: usize = 4;
const MAX_OPEN_ROW_COUNT: usize = 64;

/// The settings of one search.
#[derive(Clone, Copy)]
pub struct ChainOptions<'a> {
    /// In visits of matrix entries.
    pub work_limit: usize,
    /// The expansions of a row in each direction.
    pub expansion_limit: u32,
    /// The mean length of a move, in violated rows.
    pub move_length: f32,
    pub order: RowOrder,
    pub costs: MoveCosts<'a>,
    /// A typical cost counts as this many violated rows of weight 1.
    pub cost_weight: f32,
    /// Nodes this close in priority are searched depth first, which saves most of the undoing.
    pub bucket_width: f32,
}

#[derive(Clone, Copy, Debug)]
pub struct ColumnMove {
    pub column: u32,
    pub previous_value: f64,
    pub value: f64,
}

#[derive(Clone, Copy, Default)]
struct Node {
    parent: u32,
    depth: u32,
    column: u32,
    /// The increase of the weighted violation over that of the point.
    level: f32,
    length: f32,
    cost: f32,
    value: f64,
}

/// An applied move, with what undoes it exactly.
struct PathEntry {
    node: u32,
    previous_value: f64,
    could_move: [bool; 2],
}

pub struct ChainSearch<'a> {
    pub problem: &'a Problem,
    structure: &'a ChainStructure,
    pub point: WeightedPoint,
    pub random: Xoshiro256PlusPlus,
    /// The visits of matrix entries in all searches.
    pub work: usize,
    nodes: Vec<Node>,
    queue: BinaryHeap<(Reverse<i32>, u32)>,
    /// The node with the lowest sum of level and cost.
    best_node: u32,
    path: Vec<PathEntry>,
    previous_excesses: Vec<[f64; 2]>,
    pending_nodes: Vec<u32>,
    open_rows: Vec<u32>,
    /// By row and direction, the number of expansions and their lowest level.
    expansions: FxHashMap<(u32, bool), (u32, f32)>,
    signatures: FxHashSet<u64>,
}

impl<'a> ChainSearch<'a> {
    pub fn new(
        problem: &'a Problem,
        structure: &'a ChainStructure,
        point: WeightedPoint,
        random: Xoshiro256PlusPlus,
    ) -> Self {
        Self {
            problem,
            structure,
            point,
            random,
            work: 0,
            nodes: Vec::new(),
            queue: BinaryHeap::new(),
            best_node: 0,
            path: Vec::new(),
            previous_excesses: Vec::new(),
            pending_nodes: Vec::new(),
            open_rows: Vec::new(),
            expansions: FxHashMap::default(),
            signatures: FxHashSet::default(),
        }
    }

    /// Returns a chain that lowers the violation of `row` and raises no other, or else the one that
    /// lowers the weighted violation most, which can be empty.
    pub fn find_chain(&mut self, row: u32, options: &ChainOptions) -> Vec<ColumnMove> {
        let end_work = self.work + options.work_limit;
        self.clear_nodes(options);
        let key = (row, self.point.rows[row as usize].get_side() == 1);
        self.expansions.insert(key, (0, 0.0));
        self.expand_row(0, row, options);
        while self.work < end_work
            && self.nodes.len() < MAX_NODE_COUNT
            && let Some((_, index)) = self.queue.pop()
        {
            self.move_to_node(index);
            let Node { level, cost, .. } = self.nodes[index as usize];
            if self.open_rows.is_empty() && level + cost < -MIN_GAIN {
                self.expansions.clear();
                return self.extract_chain(index);
            }
            self.expand_node(index, options);
        }
        self.extract_chain(self.best_node)
    }

    /// If the last [`Self::find_chain`] could only move its violation, lists the rows and sides that
    /// hold it at less than `depth` above the lowest level, with the remainder of `depth`.
    pub fn list_plateau_rows(&self, depth: f32) -> Vec<(u32, usize, f32)> {
        let levels = self.expansions.values().map(|entry| entry.1);
        let limit = depth + levels.fold(0.0, f32::min);
        (self.expansions.iter().filter(|entry| entry.1.1 < limit))
            .map(|(&(row, side), &(_, level))| (row, usize::from(side), limit - level))
            .collect()
    }

    /// Returns a chain that starts by setting `column` to `value`, violates no row, and lowers
    /// the objective, or an empty one.
    pub fn find_improvement(
        &mut self,
        (column, value): (usize, f64),
        options: &ChainOptions,
    ) -> Vec<ColumnMove> {
        let end_work = self.work + options.work_limit;
        self.clear_nodes(options);
        self.add_node(0, column, value, options);
        while self.work < end_work
            && let Some((_, index)) = self.queue.pop()
        {
            let cost = self.nodes[index as usize].cost;
            if cost > options.cost_weight * MAX_INTERMEDIATE_COST {
                continue;
            }
            self.move_to_node(index);
            if self.open_rows.is_empty() && cost < -MIN_COST_DECREASE {
                return self.extract_chain(index);
            }
            self.expand_node(index, options);
        }
        self.extract_chain(0)
    }

    fn clear_nodes(&mut self, options: &ChainOptions) {
        self.nodes.clear();
        self.queue.clear();
        // Clearing takes time in the capacity, which one long search can have raised.
        self.expansions.clear();
        self.expansions.shrink_to(options.work_limit / 16);
        self.signatures.clear();
        self.signatures.shrink_to(options.work_limit / 16);
        self.nodes.push(Node::default());
        self.best_node = 0;
    }

    fn extract_chain(&mut self, node: u32) -> Vec<ColumnMove> {
        self.move_to_node(node);
        let describe_move = |entry: &PathEntry| {
            let Node { column, value, .. } = self.nodes[entry.node as usize];
            ColumnMove { column, previous_value: entry.previous_value, value }
        };
        let chain = self.path.iter().map(describe_move).collect();
        self.move_to_node(0);
        chain
    }

    /// Adapts `chain` to the moves since it was found, and applies it if the weighted violation rises
    /// by less than `max_level`. Returns whether it did.
    pub fn try_chain(&mut self, chain: &mut [ColumnMove], max_level: f32) -> bool {
        let (mut level, mut is_within_bounds) = (0.0, true);
        for step in chain.iter_mut() {
            let column = step.column as usize;
            let (current, change) = (self.point.values[column], step.value - step.previous_value);
            if current != step.previous_value {
                (step.previous_value, step.value) = (current, current + change);
            }
            let bounds = self.problem.column_lower[column]..=self.problem.column_upper[column];
            is_within_bounds &= bounds.contains(&step.value);
            level += self.point.evaluate_move(self.problem, column, change);
            self.point.set_value(self.problem, step.column as usize, step.value);
        }
        let is_gain = is_within_bounds && level < max_level;
        if !is_gain {
            chain.iter().rev().for_each(|step| {
                self.point.set_value(self.problem, step.column as usize, step.previous_value)
            });
        }
        is_gain
    }

    /// Expands the current node, unless earlier ones make it redundant.
    fn expand_node(&mut self, index: u32, options: &ChainOptions) {
        let rows = &self.point.rows;
        let hash_row = |&row: &u32| {
            let hash = FxBuildHasher
                .hash_one((row, (rows[row as usize].get_shortfall(0.0) as f32).to_bits()));
            hash.wrapping_mul(hash | 1)
        };
        let signature = self.open_rows.iter().map(hash_row).fold(0, u64::wrapping_add);
        if self.open_rows.len() > MAX_OPEN_ROW_COUNT || !self.signatures.insert(signature) {
            return;
        }
        let Some(row) = self.structure.select_row(rows, &self.open_rows, options.order) else {
            return;
        };
        let (level, state) = (self.nodes[index as usize].level, &rows[row as usize]);
        let key = (row, state.get_side() == 1);
        let (count, lowest_level) = self.expansions.entry(key).or_insert((0, level));
        if *count < options.expansion_limit || level < *lowest_level - MIN_LEVEL_DECREASE {
            (*count, *lowest_level) = (*count + 1, lowest_level.min(level));
            self.expand_row(index, row, options);
        }
    }

    fn expand_row(&mut self, parent: u32, row: u32, options: &ChainOptions) {
        let (problem, state) = (self.problem, self.point.rows[row as usize]);
        let (entries, shortfall) = (problem.get_row(row as usize), state.get_shortfall(0.0));
        let (mut first, mut short_positions) = (0, &[][..]);
        if entries.len() > MAX_CANDIDATE_COUNT {
            first = self.random.random_range(0..entries.len());
            short_positions = &self.structure.short_positions[&(row as usize)];
        }
        let node_limit = self.nodes.len() + MAX_CANDIDATE_COUNT;
        for position in short_positions.iter().copied().chain(first..entries.len()).chain(0..first)
        {
            let (column, coefficient) =
                (entries.indices[position] as usize, entries.values[position]);
            let is_up = shortfall * coefficient > 0.0;
            self.work += 1;
            if !self.point.can_move[column][usize::from(is_up)] {
                continue;
            }
            let bounds = if is_up { &problem.column_upper } else { &problem.column_lower };
            let (value, bound) = (self.point.values[column], bounds[column]);
            // A dense column is tried so rarely that it takes a small share of the work.
            let length = DENSE_WORK_FACTOR * problem.get_column(column).len();
            if length > options.work_limit
                && self.random.random_range(0..length) > options.work_limit
            {
                continue;
            }
            let (mut step, mut unit_step) = ((shortfall / coefficient).abs(), 1.0);
            match problem.is_integer[column] {
                true => step = (step - 1e-9).ceil().max(1.0),
                false => unit_step /= (coefficient * f64::from(state.scale)).abs(),
            }
            let get_target = |step: f64| match is_up {
                true => (value + step).min(bound),
                false => (value - step).max(bound),
            };
            self.add_node(parent, column, get_target(step), options);
            if step.min((bound - value).abs()) > 1.5 * unit_step {
                self.add_node(parent, column, get_target(unit_step), options);
            }
            if self.nodes.len() >= node_limit && !short_positions.is_empty() {
                break;
            }
        }
    }

    fn add_node(&mut self, parent: u32, column: usize, value: f64, options: &ChainOptions) {
        let (previous, change) = (self.nodes[parent as usize], value - self.point.values[column]);
        let cost = options.costs.compute_cost(
            self.problem,
            &self.point,
            column,
            change,
            options.cost_weight,
        );
        let increase = self.point.evaluate_move(self.problem, column, change);
        let node = Node {
            parent,
            depth: previous.depth + 1,
            column: column as u32,
            level: previous.level + increase,
            length: previous.length + options.move_length * self.random.random_range(0.5..1.5),
            cost: previous.cost + cost,
            value,
        };
        self.work += self.problem.get_column(column).len() + 4;
        let (index, best) = (self.nodes.len() as u32, &self.nodes[self.best_node as usize]);
        if node.level + node.cost < best.level + best.cost - MIN_GAIN {
            self.best_node = index;
        }
        let bucket = (node.level + node.cost + node.length) / options.bucket_width;
        self.queue.push((Reverse((bucket as i32).saturating_sub(i32::from(bucket < 0.0))), index));
        self.nodes.push(node);
    }

    /// Undoes and applies moves until the path ends at `target`.
    fn move_to_node(&mut self, mut target: u32) {
        loop {
            let Node { parent, depth, .. } = self.nodes[target as usize];
            while self.path.len() > depth as usize {
                self.undo_move();
            }
            if self.path.last().map_or(0, |entry| entry.node) == target {
                break;
            }
            self.pending_nodes.push(target);
            target = parent;
        }
        while let Some(node) = self.pending_nodes.pop() {
            self.apply_move(node);
        }
    }

    fn apply_move(&mut self, node: u32) {
        let Node { column, value, .. } = self.nodes[node as usize];
        let column = column as usize;
        let previous_value = std::mem::replace(&mut self.point.values[column], value);
        let could_move = self.point.can_move[column];
        self.point.record_bounds(self.problem, column);
        // A chain never reverses one of its moves.
        self.point.can_move[column][usize::from(value < previous_value)] = false;
        self.path.push(PathEntry { node, previous_value, could_move });
        for (row, coefficient) in self.problem.get_column(column).iter() {
            let mut state = self.point.rows[row];
            self.previous_excesses.push(state.excesses);
            state.add_activity(coefficient * (value - previous_value));
            self.set_excesses(row, state.excesses);
        }
    }

    fn undo_move(&mut self) {
        let entry = self.path.pop().expect("the path has a move");
        let column = self.nodes[entry.node as usize].column as usize;
        self.point.values[column] = entry.previous_value;
        self.point.can_move[column] = entry.could_move;
        for &row in self.problem.get_column(column).indices.iter().rev() {
            let excesses = self.previous_excesses.pop().expect("each entry saved its excesses");
            self.set_excesses(row as usize, excesses);
        }
    }

    #[inline]
    fn set_excesses(&mut self, row: usize, excesses: [f64; 2]) {
        let state = &mut self.point.rows[row];
        let base = state.base_violation + 1e-6;
        let was_open = state.measure_violation() > base;
        state.excesses = excesses;
        self.work += 1;
        match (was_open, state.measure_violation() > base) {
            (false, true) => self.open_rows.push(row as u32),
            (true, false) => {
                let position = self.open_rows.iter().rposition(|&open| open as usize == row);
                self.open_rows.remove(position.expect("an open row is listed"));
            }
            _ => {}
        }
    }
}
