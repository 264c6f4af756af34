//! A decision diagram of the solutions of a [`System`]: one layer for each variable, one arc for each
//! value, and one path for each solution. Linear objectives are shortest paths.

use rustc_hash::FxHashMap;

use super::{layout::Layout, system::System};

/// The node that no solution passes through.
const DEAD_NODE: u32 = 0;
const ROOT_NODE: usize = 1;
/// The length of a path that does not exist. Two of them can be added without overflow.
pub const NO_PATH: i32 = 1 << 29;

struct Layer {
    variable: usize,
    first_node: usize,
    node_count: usize,
    /// The children for value `v` start at `first_arc + v * node_count`.
    first_arc: usize,
    value_count: usize,
}

pub struct Diagram {
    layers: Vec<Layer>,
    children: Vec<u32>,
    /// The first node after the last layer.
    terminal_node: usize,
    /// By node: the shortest path to the terminal node.
    distances: Vec<i32>,
}

impl Diagram {
    /// Builds the diagram of `variables`, with the others fixed at 0. Fails if there is no solution
    /// or if it needs over `node_limit` nodes.
    pub fn new(system: &System, variables: &[usize], node_limit: usize) -> Option<Self> {
        let layout = Layout::new(system, variables)?;
        let (mut layers, mut children) = (Vec::new(), Vec::new());
        let (mut states, mut next_states, mut first_node) = (vec![0u64], Vec::new(), ROOT_NODE);
        for (variable, transitions) in layout.layers {
            let (node_count, value_count) = (states.len(), transitions.len());
            let first_arc = children.len();
            layers.push(Layer { variable, first_node, node_count, first_arc, value_count });
            first_node += node_count;
            let mut nodes = FxHashMap::with_capacity_and_hasher(2 * node_count, Default::default());
            for transition in &transitions {
                children.extend(states.iter().map(|&state| {
                    let Some(state) = transition.apply_to(state) else { return DEAD_NODE };
                    *nodes.entry(state).or_insert_with(|| {
                        next_states.push(state);
                        (first_node + next_states.len() - 1) as u32
                    })
                }));
            }
            std::mem::swap(&mut states, &mut next_states);
            next_states.clear();
            if states.is_empty() || first_node + states.len() > node_limit {
                return None;
            }
        }
        let distances = vec![NO_PATH; first_node + 1];
        Some(Self { layers, children, terminal_node: first_node, distances })
    }

    /// Returns the minimum of the weighted sum of the variables, or at least half of [`NO_PATH`]. A
    /// variable without a weight is fixed at 0.
    pub fn minimize_sum(&mut self, weights: &[Option<i32>]) -> i32 {
        self.distances[self.terminal_node] = 0;
        for layer in self.layers.iter().rev() {
            let (earlier, later) = self.distances.split_at_mut(layer.first_node + layer.node_count);
            let (offset, distances) = (earlier.len(), &mut earlier[layer.first_node..]);
            distances.fill(NO_PATH);
            for (length, children) in layer.iterate_arcs(&self.children, weights) {
                for (distance, &child) in distances.iter_mut().zip(children) {
                    let rest = later.get((child as usize).wrapping_sub(offset)).unwrap_or(&NO_PATH);
                    *distance = (*distance).min(length + rest);
                }
            }
        }
        self.distances[ROOT_NODE]
    }

    /// Calls `visit(variable, value)` along a shortest path of the last [`Self::minimize_sum`].
    pub fn trace_minimizer(&self, weights: &[Option<i32>], mut visit: impl FnMut(usize, usize)) {
        let mut node = ROOT_NODE;
        for layer in &self.layers {
            let arcs = layer.iterate_arcs(&self.children, weights).enumerate();
            let get_choice = |(value, (length, children)): (usize, (i32, &[u32]))| {
                let child = children[node - layer.first_node] as usize;
                (length + self.distances[child], value, child)
            };
            let (_, value, child) = arcs.map(get_choice).min().expect("value 0 has an arc");
            visit(layer.variable, value);
            node = child;
        }
    }

    /// Lifts `weights * variables >= side`, which holds while the variables without a weight are 0.
    /// In layer order, `choose_weight(variable, lowest)` may give each variable a weight of at least
    /// `lowest`, or leave it unchanged. `lowest` is `None` if no solution uses the variable.
    pub fn lift_weights(
        &mut self,
        weights: &mut [Option<i32>],
        side: i32,
        is_lifted: impl Fn(usize) -> bool,
        choose_weight: impl Fn(usize, Option<i32>) -> Option<i32>,
    ) {
        self.minimize_sum(weights);
        let mut prefixes = vec![NO_PATH; self.distances.len()];
        prefixes[ROOT_NODE] = 0;
        for layer in &self.layers {
            let nodes = layer.first_node..layer.first_node + layer.node_count;
            if is_lifted(layer.variable) {
                let get_lowest_weight = |value: usize| {
                    let arcs =
                        prefixes[nodes.clone()].iter().zip(layer.get_arcs(&self.children, value));
                    let lengths =
                        arcs.map(|(prefix, &child)| prefix + self.distances[child as usize]);
                    let shortest = lengths.min().filter(|&length| length < NO_PATH / 2)?;
                    Some(-(shortest - side).div_euclid(value as i32))
                };
                let lowest = (1..layer.value_count).filter_map(get_lowest_weight).max();
                weights[layer.variable] =
                    choose_weight(layer.variable, lowest).or(weights[layer.variable]);
            }
            for (length, children) in layer.iterate_arcs(&self.children, weights) {
                for (node, &child) in nodes.clone().zip(children) {
                    let prefix = prefixes[node] + length;
                    prefixes[child as usize] = prefixes[child as usize].min(prefix);
                }
            }
        }
    }
}

impl Layer {
    fn get_arcs<'a>(&self, children: &'a [u32], value: usize) -> &'a [u32] {
        &children[self.first_arc + value * self.node_count..][..self.node_count]
    }

    /// Yields the arc length and the children for each allowed value.
    fn iterate_arcs<'a>(
        &self,
        children: &'a [u32],
        weights: &[Option<i32>],
    ) -> impl Iterator<Item = (i32, &'a [u32])> {
        let weight = weights[self.variable];
        (0..weight.map_or(1, |_| self.value_count))
            .map(move |value| (weight.unwrap_or(0) * value as i32, self.get_arcs(children, value)))
    }
}
