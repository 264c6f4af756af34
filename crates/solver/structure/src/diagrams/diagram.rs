//! Reduces a state graph to a decision diagram over the classes.

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::state_graph::StateGraph;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct DiagramArc {
    pub tail: u32,
    pub head: u32,
    pub cost: i64,
    /// The ascending classes whose count the arc raises, with repetitions.
    pub label: Vec<u32>,
}

/// Each path from node 0 to the sink has the class counts and the cost of a point of the block. Each point has a
/// path with its class counts, and at most its cost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Diagram {
    /// In ascending order of `tail`. Node 0 has one arc, with the least cost of the block.
    pub arcs: Vec<DiagramArc>,
    /// The stage of each node between node 0 and the sink.
    pub stages: Vec<usize>,
}

impl Diagram {
    /// Merges the states of a stage whose arcs have the same labels and heads, and costs that differ by a constant.
    pub fn from_states(graph: &StateGraph) -> Self {
        // The stage and the `(label, head, cost)` of the arcs of each node, from the sink backwards.
        let mut nodes =
            IndexSet::<(usize, Vec<(&[u32], usize, i64)>), FxBuildHasher>::from_iter([(
                0,
                Vec::new(),
            )]);
        // The node of each state that leads to the final one, and the least cost from there.
        let mut images = vec![None; graph.final_state + 1];
        images[graph.final_state] = Some((0, 0));
        for transitions in
            graph.transitions.chunk_by(|first, second| first.tail == second.tail).rev()
        {
            let mut arcs = Vec::from_iter(transitions.iter().filter_map(|transition| {
                let (decision, (head, cost)) = (
                    &graph.decisions[transition.decision as usize],
                    images[transition.head as usize]?,
                );
                Some((decision.label.as_slice(), head, decision.cost + cost))
            }));
            let Some(least_cost) = arcs.iter().map(|arc| arc.2).min() else { continue };
            arcs.iter_mut().for_each(|arc| arc.2 -= least_cost);
            arcs.sort_unstable();
            arcs.dedup_by_key(|arc| (arc.0, arc.1));
            let node = match arcs[..] {
                [([], head, _)] => head,
                _ => {
                    nodes
                        .insert_full((
                            graph.decisions[transitions[0].decision as usize].stage,
                            arcs,
                        ))
                        .0
                }
            };
            images[transitions[0].tail as usize] = Some((node, least_cost));
        }
        let (root, cost) = images[0].expect("the state graph has a path");
        let renumber = |node: usize| (nodes.len() - node) as u32;
        let mut arcs = vec![DiagramArc { tail: 0, head: renumber(root), cost, label: Vec::new() }];
        for (node, (_, node_arcs)) in nodes.iter().enumerate().rev() {
            arcs.extend(node_arcs.iter().map(|&(label, head, cost)| DiagramArc {
                tail: renumber(node),
                head: renumber(head),
                cost,
                label: label.to_vec(),
            }));
        }
        Self { arcs, stages: Vec::from_iter(nodes.iter().skip(1).rev().map(|node| node.0)) }
    }

    pub fn get_sink(&self) -> usize {
        self.stages.len() + 1
    }
}

/// Iterates over the classes of an ascending label, each with its count.
pub(super) fn iterate_counts(label: &[u32]) -> impl Iterator<Item = (usize, f64)> {
    label
        .chunk_by(|first, second| first == second)
        .map(|group| (group[0] as usize, group.len() as f64))
}
