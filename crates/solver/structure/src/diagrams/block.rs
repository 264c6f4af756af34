//! A crew with the rows on only its columns, as a dynamic program in integers.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use shunter_model::Problem;

use super::stages::{Item, OrientedNetwork};
use crate::integer_row::{IntegerRow, scale_decimals};

/// Stands for a larger side, which no activity reaches.
const MAX_SIDE: f64 = 1e17;

/// A column that can be 1, or the empty path of an optional network.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Choice {
    pub column: Option<u32>,
    pub tail: u32,
    pub cost: i64,
    pub class: Option<u32>,
    /// The coefficients in the rows of the block.
    pub entries: Vec<(u32, i64)>,
}

/// At most one of `choices` is taken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Variable {
    /// The network's index in the block, and the head of the choices. `None` for a single binary column.
    pub node: Option<(usize, u32)>,
    /// In ascending order of `tail`.
    pub choices: Vec<Choice>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Block {
    /// The sink of each network.
    pub sinks: Vec<u32>,
    /// The lower and the upper side of each row.
    pub sides: Vec<[i64; 2]>,
    pub stages: Vec<Vec<Variable>>,
}

/// The columns of one stage that have the same entries in the rows outside the block.
pub(super) struct Class {
    pub columns: Vec<u32>,
    /// The sum of `columns` is the count column times this.
    pub unit: f64,
    /// Those of the count column.
    pub entries: Vec<(u32, f64)>,
}

/// How a [`Block`] relates to its problem.
pub(super) struct Interface {
    pub columns: Vec<u32>,
    /// The rows of the block, other than those of its networks.
    pub local_rows: Vec<u32>,
    pub classes: Vec<Class>,
    /// The block's costs are those of the problem times this.
    pub cost_scale: f64,
}

/// Returns the ascending rows that have only `columns`, other than `network_rows`.
fn list_local_rows(
    problem: &Problem,
    network_rows: &FxHashSet<u32>,
    columns: &[u32],
) -> Vec<(u32, IntegerRow)> {
    let mut counts = FxHashMap::<u32, usize>::default();
    for &row in columns.iter().flat_map(|&column| problem.get_column(column as usize).indices) {
        *counts.entry(row).or_default() += 1;
    }
    counts.retain(|row, count| {
        *count == problem.get_row(*row as usize).len() && !network_rows.contains(row)
    });
    let mut rows = Vec::from_iter(
        counts.into_keys().filter_map(|row| Some((row, IntegerRow::new(problem, row as usize)?))),
    );
    rows.sort_unstable_by_key(|entry| entry.0);
    rows
}

impl Block {
    /// `stages` has the items of the networks with the ascending `network_indices`. Without `has_local_rows`, all
    /// rows other than those of the networks stay outside. Returns `None` if the costs have too many digits.
    pub fn new(
        problem: &Problem,
        all_networks: &[OrientedNetwork],
        network_indices: &[usize],
        stages: &[Vec<Item>],
        has_local_rows: bool,
    ) -> Option<(Self, Interface)> {
        let networks = Vec::from_iter(network_indices.iter().map(|&index| &all_networks[index]));
        let list_arcs = |item: Item| match item {
            Item::Node(network, node) => Vec::from_iter(
                all_networks[network]
                    .get_incoming_arcs(node)
                    .iter()
                    .map(|arc| (arc.column, arc.tail)),
            ),
            Item::Column(column) => vec![(column, 0)],
        };
        let columns = Vec::from_iter(
            stages.iter().flatten().flat_map(|&item| list_arcs(item)).map(|arc| arc.0),
        );
        let (cost_scale, costs) =
            scale_decimals(columns.iter().map(|&column| problem.objective[column as usize]))?;
        let costs = FxHashMap::from_iter(columns.iter().copied().zip(costs));
        let network_rows =
            FxHashSet::from_iter(networks.iter().flat_map(|network| network.source.iterate_rows()));
        let local_rows = if has_local_rows {
            list_local_rows(problem, &network_rows, &columns)
        } else {
            Vec::new()
        };
        let mut block = Self {
            sinks: Vec::from_iter(networks.iter().map(|network| network.source.get_sink() as u32)),
            sides: Vec::from_iter(local_rows.iter().map(|(_, row)| {
                [row.lower, row.upper].map(|side| side.clamp(-MAX_SIDE, MAX_SIDE) as i64)
            })),
            stages: Vec::new(),
        };
        let mut classes: Vec<Class> = Vec::new();
        for stage in stages {
            let mut class_indices = FxHashMap::default();
            let mut create_choice = |(column, tail): (u32, u32)| {
                let (mut entries, mut outside_entries) = (Vec::new(), Vec::new());
                for (row, value) in problem.get_column(column as usize).iter() {
                    match local_rows.binary_search_by_key(&(row as u32), |entry| entry.0) {
                        Ok(index) => entries.push((
                            index as u32,
                            local_rows[index].1.scale_coefficient(value) as i64,
                        )),
                        Err(_) if network_rows.contains(&(row as u32)) => {}
                        Err(_) => outside_entries.push((row as u32, value)),
                    }
                }
                if problem.column_lower[column as usize] > 0.0 {
                    entries.push((block.sides.len() as u32, 1));
                    block.sides.push([1, 1]);
                }
                let class = (!outside_entries.is_empty()).then(|| {
                    let key = Vec::from_iter(
                        outside_entries.iter().map(|&(row, value)| (row, value.to_bits())),
                    );
                    let class = *class_indices.entry(key).or_insert_with(|| {
                        classes.push(Class {
                            columns: Vec::new(),
                            unit: 1.0,
                            entries: outside_entries,
                        });
                        classes.len() - 1
                    });
                    classes[class].columns.push(column);
                    class as u32
                });
                Choice { column: Some(column), tail, cost: costs[&column], class, entries }
            };
            let variables = Vec::from_iter(stage.iter().map(|&item| {
                let mut variable = Variable { node: None, choices: Vec::new() };
                if let Item::Node(network, node) = item {
                    variable.node =
                        network_indices.binary_search(&network).ok().map(|index| (index, node));
                    let source = all_networks[network].source;
                    if source.is_optional && node as usize == source.get_sink() {
                        variable.choices.push(Choice {
                            column: None,
                            tail: 0,
                            cost: 0,
                            class: None,
                            entries: Vec::new(),
                        });
                    }
                }
                let arcs = list_arcs(item)
                    .into_iter()
                    .filter(|arc| problem.column_upper[arc.0 as usize] >= 1.0);
                variable.choices.extend(arcs.map(&mut create_choice));
                variable
            }));
            block.stages.push(variables);
        }
        let local_rows = Vec::from_iter(local_rows.into_iter().map(|entry| entry.0));
        Some((block, Interface { columns, local_rows, classes, cost_scale }))
    }
}
