//! Expands a block into the graph of its states, whose paths are its feasible points.
//!
//! The state after a stage is the last visited node of each network, and the activity of each row that has columns
//! both before and after that point. All activities at which a row can no longer be violated count as one.

use std::ops::Range;

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::block::{Block, Variable};

const MAX_STATE_COUNT_PER_STAGE: usize = 20_000;
const MAX_TRANSITION_COUNT: usize = 2_000_000;
/// Each further open row makes every state longer.
const MAX_OPEN_ROW_COUNT: usize = 128;

/// The choices of one stage, given the last visited nodes.
#[derive(Clone, Default)]
pub(super) struct Decision {
    pub stage: usize,
    pub columns: Vec<u32>,
    pub cost: i64,
    /// The ascending classes of `columns`, with repetitions.
    pub label: Vec<u32>,
    entries: Vec<(u32, i64)>,
    /// The last visited nodes afterwards.
    nodes: Vec<i64>,
}

#[derive(Clone, Copy)]
pub(super) struct Transition {
    pub tail: u32,
    pub head: u32,
    pub decision: u32,
}

/// State 0 precedes the first stage, and `final_state` follows the last.
pub(super) struct StateGraph {
    pub final_state: usize,
    /// In ascending order of `tail`.
    pub transitions: Vec<Transition>,
    pub decisions: Vec<Decision>,
}

/// Returns the rows of `variable`, each with the least and the greatest amount that it can add.
fn compute_ranges(variable: &Variable) -> FxHashMap<usize, [i64; 2]> {
    let mut ranges = FxHashMap::<usize, [i64; 2]>::default();
    for &(row, value) in variable.choices.iter().flat_map(|choice| &choice.entries) {
        let range = ranges.entry(row as usize).or_default();
        *range = [range[0].min(value), range[1].max(value)];
    }
    ranges
}

/// Returns the activity that stands for `activity` in a state, or `None` if no amount within `remaining` satisfies
/// the row.
fn normalize_activity(activity: i64, [lower, upper]: [i64; 2], remaining: [i64; 2]) -> Option<i64> {
    let (least, greatest) = (activity + remaining[0], activity + remaining[1]);
    let is_redundant = lower <= least && greatest <= upper;
    (least <= upper && lower <= greatest).then_some(if is_redundant {
        upper - remaining[1]
    } else {
        activity
    })
}

impl Block {
    /// Returns for each node of each network the stage after the last one that has an arc from it.
    fn list_deadlines(&self) -> Vec<Vec<usize>> {
        let mut deadlines = Vec::from_iter(
            self.sinks.iter().map(|&sink| [vec![0; sink as usize], vec![usize::MAX]].concat()),
        );
        for (stage, variables) in self.stages.iter().enumerate() {
            for (variable, (network, _)) in
                variables.iter().filter_map(|variable| Some((variable, variable.node?)))
            {
                variable
                    .choices
                    .iter()
                    .for_each(|choice| deadlines[network][choice.tail as usize] = stage + 1);
            }
        }
        deadlines
    }

    fn list_decisions(&self, stage: usize, nodes: &[i64]) -> Vec<Decision> {
        let mut decisions = vec![Decision { stage, nodes: nodes.to_vec(), ..Decision::default() }];
        for variable in &self.stages[stage] {
            let tail = variable.node.map_or(0, |(network, _)| nodes[network] as u32);
            let choices =
                &variable.choices[variable.choices.partition_point(|choice| choice.tail < tail)..];
            let earlier_count = decisions.len();
            for choice in choices.iter().take_while(|choice| choice.tail == tail) {
                // Parallel arcs multiply the decisions. The caller gives up at this count.
                if decisions.len() > MAX_STATE_COUNT_PER_STAGE {
                    return decisions;
                }
                decisions.extend_from_within(..earlier_count);
                for decision in decisions.iter_mut().rev().take(earlier_count) {
                    decision.columns.extend(choice.column);
                    decision.cost += choice.cost;
                    decision.label.extend(choice.class);
                    decision.label.sort_unstable();
                    decision.entries.extend(&choice.entries);
                    variable
                        .node
                        .iter()
                        .for_each(|&(network, node)| decision.nodes[network] = node.into());
                }
            }
        }
        decisions
    }

    /// Returns the graph of the decisions for which `is_allowed` holds. Returns `None` if it has no path or is too
    /// large, or if `should_stop` holds.
    pub fn expand_states(
        &self,
        is_allowed: impl Fn(&Decision) -> bool,
        should_stop: impl Fn() -> bool,
    ) -> Option<StateGraph> {
        let (network_count, deadlines) = (self.sinks.len(), self.list_deadlines());
        let stage_ranges = Vec::from_iter(
            self.stages.iter().map(|stage| Vec::from_iter(stage.iter().flat_map(compute_ranges))),
        );
        let mut remaining = vec![[0; 2]; self.sides.len()];
        for &(row, range) in stage_ranges.iter().flatten() {
            remaining[row] = [remaining[row][0] + range[0], remaining[row][1] + range[1]];
        }
        for (&sides, &remaining) in self.sides.iter().zip(&remaining) {
            normalize_activity(0, sides, remaining)?;
        }
        let mut graph =
            StateGraph { final_state: 0, transitions: Vec::new(), decisions: Vec::new() };
        let mut states = IndexSet::<Vec<i64>, FxBuildHasher>::from_iter([vec![0; network_count]]);
        let (mut open_rows, mut activities, mut key) =
            (Vec::new(), vec![0; self.sides.len()], Vec::new());
        for (stage, ranges) in stage_ranges.iter().enumerate() {
            // The rows that were open come first, in their order.
            let mut rows = IndexSet::<usize, FxBuildHasher>::from_iter(open_rows.iter().copied());
            for &(row, range) in ranges {
                remaining[row] = [remaining[row][0] - range[0], remaining[row][1] - range[1]];
                rows.insert(row);
            }
            let rows = Vec::from_iter(rows);
            open_rows =
                Vec::from_iter(rows.iter().copied().filter(|&row| remaining[row] != [0; 2]));
            if open_rows.len() > MAX_OPEN_ROW_COUNT || should_stop() {
                return None;
            }
            let (first_state, first_successor) =
                (graph.final_state, graph.final_state + states.len());
            let mut successors = IndexSet::<Vec<i64>, FxBuildHasher>::default();
            let mut decision_ranges = FxHashMap::<&[i64], Range<usize>>::default();
            for (index, state) in states.iter().enumerate() {
                let (nodes, state_activities) = state.split_at(network_count);
                if !decision_ranges.contains_key(nodes) {
                    let (start, decisions) =
                        (graph.decisions.len(), self.list_decisions(stage, nodes));
                    (decisions.len() <= MAX_STATE_COUNT_PER_STAGE && start <= MAX_TRANSITION_COUNT)
                        .then_some(())?;
                    graph.decisions.extend(decisions.into_iter().filter(|decision| {
                        let mut nodes = decision.nodes.iter().zip(&deadlines);
                        nodes.all(|(&node, deadlines)| deadlines[node as usize] > stage + 1)
                            && is_allowed(decision)
                    }));
                    decision_ranges.insert(nodes, start..graph.decisions.len());
                }
                'decisions: for decision_index in decision_ranges[nodes].clone() {
                    let decision = &graph.decisions[decision_index];
                    let old_activities =
                        state_activities.iter().copied().chain(std::iter::repeat(0));
                    rows.iter()
                        .zip(old_activities)
                        .for_each(|(&row, activity)| activities[row] = activity);
                    decision
                        .entries
                        .iter()
                        .for_each(|&(row, value)| activities[row as usize] += value);
                    key.clone_from(&decision.nodes);
                    for &row in &rows {
                        let Some(activity) =
                            normalize_activity(activities[row], self.sides[row], remaining[row])
                        else {
                            continue 'decisions;
                        };
                        key.extend((remaining[row] != [0; 2]).then_some(activity));
                    }
                    let successor = successors
                        .get_index_of(&key)
                        .unwrap_or_else(|| successors.insert_full(key.clone()).0);
                    graph.transitions.push(Transition {
                        tail: (first_state + index) as u32,
                        head: (first_successor + successor) as u32,
                        decision: decision_index as u32,
                    });
                }
                if successors.len() > MAX_STATE_COUNT_PER_STAGE
                    || graph.transitions.len() > MAX_TRANSITION_COUNT
                {
                    return None;
                }
            }
            (states, graph.final_state) = (successors, first_successor);
        }
        // After the last stage, only the sinks are left, and no row is open.
        (!states.is_empty()).then_some(graph)
    }
}
