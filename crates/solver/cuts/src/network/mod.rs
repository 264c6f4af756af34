//! Cuts for fixed-charge networks: the demand of a set of nodes has to enter through open arcs.
//!
//! Any row of nonnegative columns is a node, `inflow - outflow >= demand`. By flow decomposition, each
//! unit of demand in a set comes from a supply in the set or crosses a counted arc last. That arc
//! carries at most the demand that it reaches, and nothing while its switch is 0 (Van Roy and Wolsey).

mod graph;
mod growth;
mod minimum_cut;

pub use graph::Network;

use self::graph::Arc;
use crate::{CutKind, accumulator::Inequality, generator::Generator, point::Point};

/// A [`Network`] at one point, with its arcs forward (`direction` 1) or reversed (-1).
struct Flow<'a> {
    network: &'a Network,
    point: &'a Point<'a>,
    direction: f64,
    /// By column: the switch with the least value, and that value. Infinite without a switch.
    switches: &'a [(&'a [u32], f64)],
}

impl Flow<'_> {
    /// Returns the least net inflow of `node`, which is negative for a supply.
    fn get_demand(&self, node: usize) -> f64 {
        let (row, sign) = self.network.nodes[node];
        let state = self.point.get_row_variable(row);
        if sign == self.direction { state.lower } else { -state.upper }
    }

    fn is_inflow(&self, arc: &Arc) -> bool {
        arc.coefficient * self.direction > 0.0
    }

    fn get_flow(&self, arc: &Arc) -> f64 {
        arc.coefficient.abs() * self.point.variables[arc.column as usize].value.max(0.0)
    }

    /// Returns the most that `arc` contributes to `demand`, which is positive.
    fn get_contribution(&self, arc: &Arc, demand: f64) -> f64 {
        self.get_flow(arc).min(demand * self.switches[arc.column as usize].1)
    }

    /// Returns the inequality by which `arcs`, each with the demand that it reaches, meet the sum of
    /// `demands`.
    fn create_inequality<'b>(
        &self,
        arcs: impl Iterator<Item = (&'b Arc, f64)>,
        demands: impl Iterator<Item = f64>,
    ) -> Inequality {
        let upper = shunter_propagate::Slack::compute(0.0, demands).get_upper_bound();
        let mut terms = Vec::new();
        for (arc, demand) in arcs {
            let (switch, value) = self.switches[arc.column as usize];
            if demand * value <= self.get_flow(arc) + 1e-9 {
                // The factor covers the rounding of a sum of up to 64 demands.
                terms.extend(
                    switch.iter().map(|&column| (column as usize, -demand * (1.0 + 1e-14))),
                );
            } else {
                terms.push((arc.column as usize, -arc.coefficient.abs()));
            }
        }
        Inequality { terms, upper }
    }
}

impl Generator<'_> {
    /// `rotation` varies the order of the nodes, for the case that the work limit ends the round.
    pub fn separate_network(&mut self, network: &Network, rotation: usize) {
        let node_count = network.nodes.len();
        if node_count == 0 {
            return;
        }
        let switches = network.choose_switches(self.point);
        for direction in [1.0, -1.0] {
            let flow = Flow { network, point: self.point, direction, switches: &switches };
            let sinks: Vec<usize> = (0..node_count)
                .map(|index| (index + rotation * (node_count * 5 / 13 + 1)) % node_count)
                .filter(|&node| flow.get_demand(node) > 1e-6)
                .collect();
            self.separate_minimum_cuts(&flow, &sinks);
            self.separate_grown_sets(&flow, &sinks);
        }
    }

    fn add_network_cut(&mut self, inequality: &Inequality) {
        self.add_inequality(inequality, CutKind::Network);
    }
}
