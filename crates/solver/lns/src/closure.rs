//! The set of nodes with the largest gain that holds everything its members require (Picard's
//! minimum cut).
//!
//! The maximum flow is Dinic's. That of `petgraph` allocates a vector over all nodes for each path,
//! which is quadratic in the 100,000 changes between two full schedules.

use petgraph::{algo::kosaraju_scc, graph::DiGraph};

/// The capacity that stands for the sum of all gains and losses.
const TOTAL_CAPACITY: f64 = (1u64 << 48) as f64;
const INFINITE_CAPACITY: u64 = 1 << 56;
const UNREACHED: u32 = u32::MAX;

/// Returns, by node, whether it is in the best set. Each of `requirements` is `(node, required)`, and
/// a node that requires the index `gains.len()` is forbidden.
pub(crate) fn find_best_closure(gains: &[f64], requirements: &[(u32, u32)]) -> Vec<bool> {
    // Balance rows tie long chains of nodes together, and each link would cost the flow a phase.
    let mut graph = DiGraph::<(), ()>::with_capacity(gains.len() + 1, requirements.len());
    (0..=gains.len()).for_each(|_| _ = graph.add_node(()));
    graph.extend_with_edges(requirements);
    let (components, mut component_indices) = (kosaraju_scc(&graph), vec![0; gains.len() + 1]);
    for (index, nodes) in components.iter().enumerate() {
        nodes.iter().for_each(|node| component_indices[node.index()] = index);
    }
    let (source, sink) = (components.len(), component_indices[gains.len()]);
    let mut network = Network::new(source + 1, source, sink);
    let mut component_gains = vec![0.0; components.len()];
    gains.iter().zip(&component_indices).for_each(|(gain, &index)| component_gains[index] += gain);
    let scale = TOTAL_CAPACITY / gains.iter().map(|gain| gain.abs()).sum::<f64>();
    for (index, gain) in component_gains.into_iter().enumerate() {
        // Rounding against the node keeps a set without a gain from being taken.
        if gain > 0.0 {
            network.add_edge(source, index, (gain * scale).floor() as u64);
        } else if gain < 0.0 {
            network.add_edge(index, sink, (-gain * scale).ceil() as u64);
        }
    }
    for &(node, required) in requirements {
        let [from, to] = [node, required].map(|node| component_indices[node as usize]);
        network.add_edge(from, to, INFINITE_CAPACITY);
    }
    while network.compute_levels() {
        network.push_blocking_flow();
    }
    let is_reached = |&index: &usize| network.levels[index] != UNREACHED;
    component_indices[..gains.len()].iter().map(is_reached).collect()
}

/// Edge `index ^ 1` is the reverse of edge `index`.
struct Edge {
    target: usize,
    capacity: u64,
    /// The next edge from the same node.
    next: Option<usize>,
}

/// A residual network.
struct Network {
    edges: Vec<Edge>,
    first_edges: Vec<Option<usize>>,
    /// The distance of each node from the source.
    levels: Vec<u32>,
    source: usize,
    sink: usize,
}

impl Network {
    fn new(node_count: usize, source: usize, sink: usize) -> Self {
        let (first_edges, levels) = (vec![None; node_count], vec![UNREACHED; node_count]);
        Self { edges: Vec::new(), first_edges, levels, source, sink }
    }

    fn add_edge(&mut self, from: usize, to: usize, capacity: u64) {
        if from == to {
            return;
        }
        for (node, target, capacity) in [(from, to, capacity), (to, from, 0)] {
            let next = self.first_edges[node].replace(self.edges.len());
            self.edges.push(Edge { target, capacity, next });
        }
    }

    /// Returns whether the sink is reachable.
    fn compute_levels(&mut self) -> bool {
        self.levels.fill(UNREACHED);
        self.levels[self.source] = 0;
        let mut queue = std::collections::VecDeque::from([self.source]);
        while let Some(node) = queue.pop_front().filter(|&node| node != self.sink) {
            let mut cursor = self.first_edges[node];
            while let Some(edge) = cursor.map(|index| &self.edges[index]) {
                if edge.capacity > 0 && self.levels[edge.target] == UNREACHED {
                    self.levels[edge.target] = self.levels[node] + 1;
                    queue.push_back(edge.target);
                }
                cursor = edge.next;
            }
        }
        self.levels[self.sink] != UNREACHED
    }

    /// Saturates all shortest paths.
    fn push_blocking_flow(&mut self) {
        let (mut cursors, mut path) = (self.first_edges.clone(), Vec::<usize>::new());
        loop {
            let node = path.last().map_or(self.source, |&index| self.edges[index].target);
            if node == self.sink {
                let capacities = path.iter().map(|&index| self.edges[index].capacity);
                let flow = capacities.min().expect("the source is not the sink");
                for index in path.drain(..) {
                    self.edges[index].capacity -= flow;
                    self.edges[index ^ 1].capacity += flow;
                }
            } else if let Some(index) = cursors[node] {
                let edge = &self.edges[index];
                match edge.capacity > 0 && self.levels[edge.target] == self.levels[node] + 1 {
                    true => path.push(index),
                    false => cursors[node] = edge.next,
                }
            } else if path.pop().is_some() {
                self.levels[node] = UNREACHED;
            } else {
                return;
            }
        }
    }
}
