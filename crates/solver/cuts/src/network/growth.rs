//! Separates the demands of several nodes, on sets that grow along the flow. On a path these are the
//! (l, S) inequalities of lot sizing.

use super::{Flow, graph::Arc};
use crate::{CutKind, accumulator::Accumulator, generator::Generator, point::TOLERANCE};

/// A set has at most one node for each bit of a mask.
const SET_SIZE_LIMIT: usize = 24;
const ROUNDED_SET_SIZE_LIMIT: usize = 8;

struct NodeSet<'a> {
    flow: &'a Flow<'a>,
    /// By node: its arcs with positive flow.
    support: Vec<Vec<&'a Arc>>,
    members: Vec<usize>,
    /// By node: its index in `members`.
    positions: Vec<Option<u8>>,
    /// By member: the members that it reaches through arcs with positive flow.
    reach_masks: Vec<u32>,
}

impl<'a> NodeSet<'a> {
    fn truncate(&mut self, size: usize) {
        let members = std::mem::take(&mut self.members);
        members.iter().for_each(|&node| self.positions[node] = None);
        self.reach_masks.clear();
        members[..size].iter().for_each(|&node| self.add_node(node));
    }

    fn get_opposite_position(&self, arc: &Arc) -> Option<u8> {
        self.positions[arc.opposite?.0 as usize]
    }

    fn add_node(&mut self, node: usize) {
        let (mut reached, mut predecessors) = (1 << self.members.len(), 0);
        for arc in &self.support[node] {
            match self.get_opposite_position(arc) {
                Some(position) if self.flow.is_inflow(arc) => predecessors |= 1 << position,
                Some(position) => reached |= self.reach_masks[usize::from(position)],
                None => {}
            }
        }
        self.reach_masks
            .iter_mut()
            .filter(|mask| **mask & predecessors != 0)
            .for_each(|mask| *mask |= reached);
        self.positions[node] = Some(self.members.len() as u8);
        self.members.push(node);
        self.reach_masks.push(reached);
    }

    /// Yields the members that reach a demand, each with the sum of those demands.
    fn iterate_reached_demands(&self) -> impl Iterator<Item = (usize, f64)> {
        let sum_demands = |&(mut mask): &u32| {
            let mut sum = 0.0;
            while mask != 0 {
                sum += self.flow.get_demand(self.members[mask.trailing_zeros() as usize]).max(0.0);
                mask &= mask - 1;
            }
            sum
        };
        self.members
            .iter()
            .copied()
            .zip(self.reach_masks.iter().map(sum_demands))
            .filter(|entry| entry.1 > 0.0)
    }

    /// Returns the share of the net demand that the entering arcs cannot meet.
    fn compute_violation(&self) -> f64 {
        let demand: f64 = self.members.iter().map(|&node| self.flow.get_demand(node)).sum();
        let mut shortfall = demand;
        for (node, reached) in self.iterate_reached_demands() {
            for arc in &self.support[node] {
                if self.flow.is_inflow(arc) && self.get_opposite_position(arc).is_none() {
                    shortfall -= self.flow.get_contribution(arc, reached);
                }
            }
        }
        if demand > 0.0 { shortfall / demand } else { 0.0 }
    }

    /// Returns the neighbor behind the most open arc, which a cut can gain the least from.
    fn choose_neighbor(&self, follows_outflows: bool) -> Option<usize> {
        let score_arc = |arc: &&Arc| {
            let other = arc.opposite?.0 as usize;
            let is_usable = self.positions[other].is_none()
                && self.flow.get_demand(other).is_finite()
                && (follows_outflows || self.flow.is_inflow(arc));
            let openness = self.flow.switches[arc.column as usize].1.min(1.0);
            is_usable.then(|| (openness + 1e-9 * self.flow.get_flow(arc), other))
        };
        let scores =
            self.members.iter().flat_map(|&node| &self.support[node]).filter_map(score_arc);
        scores.max_by(|first, second| first.0.total_cmp(&second.0)).map(|best| best.1)
    }

    fn iterate_counted_arcs(&self) -> impl Iterator<Item = (&'a Arc, f64)> {
        self.iterate_reached_demands().flat_map(move |(node, reached)| {
            let is_counted = |arc: &&Arc| {
                self.flow.is_inflow(arc)
                    && (self.get_opposite_position(arc).is_none()
                        || self.flow.get_flow(arc) <= TOLERANCE)
            };
            self.flow
                .network
                .get_arcs(node)
                .iter()
                .filter(is_counted)
                .map(move |arc| (arc, reached))
        })
    }
}

impl Generator<'_> {
    pub(super) fn separate_grown_sets(&mut self, flow: &Flow, sinks: &[usize]) {
        let network = flow.network;
        let list_support = |node: usize| {
            network.get_arcs(node).iter().filter(|arc| flow.get_flow(arc) > TOLERANCE).collect()
        };
        let mut set = NodeSet {
            flow,
            support: (0..network.nodes.len()).map(list_support).collect(),
            members: Vec::new(),
            positions: vec![None; network.nodes.len()],
            reach_masks: Vec::new(),
        };
        let (mut aggregation, budget) = (Accumulator::new(self.point), self.create_budget());
        for (&sink, follows_outflows) in sinks.iter().flat_map(|sink| [(sink, false), (sink, true)])
        {
            if budget.is_exhausted(self) {
                break;
            }
            set.truncate(0);
            aggregation.clear();
            let (mut best, mut next) = ((1e-3, 0), Some(sink));
            while let Some(node) = next.filter(|_| set.members.len() < SET_SIZE_LIMIT) {
                set.add_node(node);
                let (violation, size) = (set.compute_violation(), set.members.len());
                best = if violation > best.0 { (violation, size) } else { best };
                // Rounding the sum of the rows also uses the capacities of the arcs.
                if size <= ROUNDED_SET_SIZE_LIMIT {
                    let (row, sign) = network.nodes[node];
                    aggregation.add_row_identity(self.point, row, sign);
                    if size > 1 {
                        self.round_aggregation(&mut aggregation, CutKind::MixedIntegerRounding);
                    }
                }
                self.work += 8 * size as u64;
                next = set.choose_neighbor(follows_outflows);
            }
            if best.1 > 0 {
                set.truncate(best.1);
                let demands = set.members.iter().map(|&node| flow.get_demand(node));
                self.add_network_cut(&flow.create_inequality(set.iterate_counted_arcs(), demands));
            }
        }
    }
}
