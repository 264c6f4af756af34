//! Separates the demand of one node exactly, by a maximum flow from the supplies.

use super::Flow;
use crate::generator::Generator;

/// After a cut, its arcs are opened and the flow continues to a disjoint cut (Koch and Martin).
const NESTED_CUT_LIMIT: usize = 6;
/// A smaller share of the demand counts as no violation.
const MIN_VIOLATION: f64 = 0.01;
const UNVISITED: (u32, u32) = (u32::MAX, 0);

struct MaximumFlow<'a> {
    flow: &'a Flow<'a>,
    demand: f64,
    /// By arc: the flow into its node, less any capacity that nested cuts have added.
    used: Vec<f64>,
    used_supplies: Vec<f64>,
    changed_arcs: Vec<usize>,
    /// By node: the next node toward the sink, and the arc of that node that leads here.
    successors: Vec<(u32, u32)>,
    visited: Vec<usize>,
    work: u64,
}

impl MaximumFlow<'_> {
    fn get_residual(&self, index: usize) -> f64 {
        let arc = &self.flow.network.arcs[index];
        let capacity = if self.flow.is_inflow(arc) {
            self.flow.get_contribution(arc, self.demand)
        } else {
            0.0
        };
        capacity - self.used[index]
    }

    fn use_arc(&mut self, index: usize, amount: f64) {
        self.used[index] += amount;
        self.changed_arcs.push(index);
    }

    /// Searches backward from `sink`. Returns a node with a supply or with an arc from outside.
    fn find_source(&mut self, sink: usize) -> Option<(usize, Option<usize>)> {
        self.visited.drain(..).for_each(|node| self.successors[node] = UNVISITED);
        self.visited.push(sink);
        self.successors[sink] = (sink as u32, 0);
        let (network, threshold, mut head) = (self.flow.network, 1e-5 * self.demand, 0);
        while let Some(&node) = self.visited.get(head) {
            head += 1;
            if -self.flow.get_demand(node) - self.used_supplies[node] > threshold {
                return Some((node, None));
            }
            self.work += 4 + network.get_arcs(node).len() as u64 / 2;
            for index in network.get_arc_range(node) {
                let other = network.arcs[index].opposite.map(|(other, _)| other as usize);
                if other.is_none_or(|other| self.successors[other] == UNVISITED)
                    && self.get_residual(index) > threshold
                {
                    let Some(other) = other else { return Some((node, Some(index))) };
                    self.successors[other] = (node as u32, index as u32);
                    self.visited.push(other);
                }
            }
        }
        None
    }

    /// Sends up to `limit` along one path to `sink`, and returns the amount.
    fn augment_flow(&mut self, sink: usize, limit: f64) -> Option<f64> {
        let (source, first_arc) = self.find_source(sink)?;
        let (mut path, mut node) = (Vec::from_iter(first_arc), source);
        while node != sink {
            path.push(self.successors[node].1 as usize);
            node = self.successors[node].0 as usize;
        }
        let mut amount = path.iter().fold(limit, |amount, &arc| amount.min(self.get_residual(arc)));
        if first_arc.is_none() {
            amount = amount.min(-self.flow.get_demand(source) - self.used_supplies[source]);
            self.used_supplies[source] += amount;
        }
        for index in path {
            self.use_arc(index, amount);
            if let Some((_, opposite)) = self.flow.network.arcs[index].opposite {
                self.use_arc(opposite as usize, -amount);
            }
        }
        Some(amount)
    }

    /// Returns the arcs that enter the nodes of the last search.
    fn list_entering_arcs(&self) -> Vec<usize> {
        let network = self.flow.network;
        let is_entering = |&index: &usize| {
            let arc = &network.arcs[index];
            self.flow.is_inflow(arc)
                && arc
                    .opposite
                    .is_none_or(|(other, _)| self.successors[other as usize] == UNVISITED)
        };
        self.visited
            .iter()
            .flat_map(|&node| network.get_arc_range(node))
            .filter(is_entering)
            .collect()
    }
}

impl Generator<'_> {
    pub(super) fn separate_minimum_cuts(&mut self, flow: &Flow, sinks: &[usize]) {
        let network = flow.network;
        let mut state = MaximumFlow {
            flow,
            demand: 0.0,
            used: vec![0.0; network.arcs.len()],
            used_supplies: vec![0.0; network.nodes.len()],
            changed_arcs: Vec::new(),
            successors: vec![UNVISITED; network.nodes.len()],
            visited: Vec::new(),
            work: 0,
        };
        let budget = self.create_budget();
        for &sink in sinks {
            if budget.is_exhausted(self) {
                break;
            }
            state.changed_arcs.drain(..).for_each(|index| state.used[index] = 0.0);
            state.used_supplies.fill(0.0);
            let demand = flow.get_demand(sink);
            state.demand = demand;
            let (mut shortfall, mut cut_count) = (demand, 0);
            while shortfall > MIN_VIOLATION * demand
                && cut_count < NESTED_CUT_LIMIT
                && state.work < self.work_budget
            {
                if let Some(amount) = state.augment_flow(sink, shortfall) {
                    shortfall -= amount;
                    continue;
                }
                let entering = state.list_entering_arcs();
                let supplies = state.visited.iter().map(|&node| flow.get_demand(node).min(0.0));
                let arcs = entering.iter().map(|&index| (&network.arcs[index], demand));
                self.add_network_cut(&flow.create_inequality(arcs, supplies.chain([demand])));
                entering.into_iter().for_each(|index| state.use_arc(index, -demand));
                cut_count += 1;
            }
            self.work += std::mem::take(&mut state.work) + network.nodes.len() as u64 / 16;
        }
    }
}
