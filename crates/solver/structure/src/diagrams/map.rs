//! Maps solutions between the columns of crews and those of their diagrams.

use serde::{Deserialize, Serialize};

use super::{
    block::Block,
    diagram::{Diagram, iterate_counts},
    state_graph::Decision,
};
use crate::{networks::network::find_shortest_path, rewrite::KeptColumns};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct MappedCrew {
    pub block: Block,
    pub diagram: Diagram,
    /// The columns and the unit of each class.
    pub classes: Vec<(Vec<u32>, f64)>,
}

/// Maps solutions across [`super::reformulate`]. Both directions keep the class counts, and take the cheapest such point.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DiagramMap {
    pub(super) kept: KeptColumns,
    pub(super) crews: Vec<MappedCrew>,
}

/// The number of class members that a path misses, and then its cost.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
struct Weight(i64, i64);

impl std::ops::Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }
}

/// Returns whether each class of `label` has its count in `counts`.
fn is_label_matched(label: &[u32], counts: &[f64]) -> bool {
    iterate_counts(label).all(|(class, count)| (counts[class] - count).abs() < 0.5)
}

impl DiagramMap {
    pub fn reduce_solution(&self, values: &[f64]) -> Vec<f64> {
        let mut new_values = self.kept.gather_values(values);
        for MappedCrew { diagram, classes, .. } in &self.crews {
            let counts = classes
                .iter()
                .map(|(columns, _)| columns.iter().map(|&column| values[column as usize]).sum());
            let (counts, mut flows) =
                (Vec::<f64>::from_iter(counts), vec![0.0; diagram.arcs.len()]);
            let arcs = diagram.arcs.iter().map(|arc| {
                let weight = Weight(-(arc.label.len() as i64), arc.cost);
                (arc.tail, arc.head, is_label_matched(&arc.label, &counts).then_some(weight))
            });
            find_shortest_path(diagram.get_sink(), arcs)
                .into_iter()
                .flatten()
                .for_each(|arc| flows[arc] = 1.0);
            new_values.extend(
                counts.iter().zip(classes).map(|(count, (_, unit))| count / unit).chain(flows),
            );
        }
        new_values
    }

    pub fn restore_solution(&self, new_values: &[f64]) -> Vec<f64> {
        let (mut values, mut start) =
            (self.kept.scatter_values(new_values), self.kept.columns.len());
        for MappedCrew { block, diagram, classes } in &self.crews {
            let counts = &Vec::from_iter(
                classes.iter().zip(&new_values[start..]).map(|((_, unit), value)| unit * value),
            );
            start += classes.len() + diagram.arcs.len();
            let label_lengths = Vec::from_iter(block.stages.iter().map(|stage| {
                let mut classes = Vec::from_iter(
                    stage
                        .iter()
                        .flat_map(|variable| &variable.choices)
                        .filter_map(|choice| choice.class),
                );
                classes.sort_unstable();
                iterate_counts(&classes).map(|(class, _)| counts[class].round()).sum::<f64>()
            }));
            let is_allowed = |decision: &Decision| {
                decision.label.len() as f64 == label_lengths[decision.stage]
                    && is_label_matched(&decision.label, counts)
            };
            let Some(graph) = block.expand_states(is_allowed, || false) else { continue };
            let get_decision =
                |index: usize| &graph.decisions[graph.transitions[index].decision as usize];
            let arcs = graph
                .transitions
                .iter()
                .enumerate()
                .map(|(index, arc)| (arc.tail, arc.head, Some(get_decision(index).cost)));
            for index in find_shortest_path(graph.final_state, arcs).into_iter().flatten() {
                get_decision(index)
                    .columns
                    .iter()
                    .for_each(|&column| values[column as usize] = 1.0);
            }
        }
        values
    }
}
