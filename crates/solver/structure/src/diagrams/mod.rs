//! Replaces crews of single-path networks, with their own rows, by the flow models of their decision diagrams.
//!
//! The rest of the problem sees a crew only through the *classes* of its columns, and gets a count column for each.
//! The diagram keeps a cheapest point for each vector of counts, and its LP is their convex hull. It is often much
//! smaller than the crew, whose networks have an arc for each pair of duties.

mod block;
mod diagram;
mod map;
mod stages;
mod state_graph;

use serde_json::{Value, json};
use shunter_model::{Problem, multiply_decimals_exactly};
use shunter_parallel::map_items;

pub(crate) use self::map::DiagramMap;
use self::{
    block::{Block, Class, Interface},
    diagram::{Diagram, iterate_counts},
    map::MappedCrew,
    stages::{Crew, Item, OrientedNetwork, list_crews},
};
use crate::{
    column_map::ColumnMap,
    networks::PathNetwork,
    rewrite::{NewColumn, NewRow, Rewrite},
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(pub(crate) SWITCH, "structure.diagrams", true, "Replaces crews of single-path networks by decision diagrams");

/// The step has to remove one nonzero of this many from the problem.
const MAX_NONZERO_COUNT_PER_REMOVAL: usize = 4;

struct CompiledCrew {
    networks: Vec<usize>,
    stages: Vec<Vec<Item>>,
    block: Block,
    interface: Interface,
    diagram: Diagram,
    removed_nonzero_count: usize,
}

/// Counts in pairs where two persons always work together, so that cuts can use the parity.
fn choose_units(classes: &mut [Class], diagram: &Diagram) {
    let mut divisors = vec![0u32; classes.len()];
    for (class, count) in diagram.arcs.iter().flat_map(|arc| iterate_counts(&arc.label)) {
        divisors[class] = num_integer::gcd(divisors[class], count as u32);
    }
    for (class, divisor) in classes.iter_mut().zip(divisors).filter(|(_, divisor)| *divisor > 1) {
        let entries = class
            .entries
            .iter()
            .map(|&(row, value)| Some((row, multiply_decimals_exactly(value, divisor.into())?)));
        if let Some(entries) = entries.collect() {
            (class.entries, class.unit) = (entries, divisor.into());
        }
    }
}

/// Returns the diagram of `crew`, if its flow model has fewer nonzeros.
fn compile_block(
    context: &Context,
    networks: &[OrientedNetwork],
    crew: &Crew,
    has_local_rows: bool,
) -> Option<CompiledCrew> {
    let (problem, stages) = (&context.problem, crew.order_stages(networks)?);
    let (block, mut interface) =
        Block::new(problem, networks, &crew.networks, &stages, has_local_rows)?;
    let old_count: usize =
        interface.columns.iter().map(|&column| problem.get_column(column as usize).len()).sum();
    let budget = old_count
        .checked_sub(interface.classes.iter().map(|class| class.entries.len() + 1).sum())?;
    let diagram = Diagram::from_states(&block.expand_states(|_| true, || context.should_stop())?);
    let removed_nonzero_count = budget
        .checked_sub(diagram.arcs.iter().map(|arc| 2 + iterate_counts(&arc.label).count()).sum())?;
    choose_units(&mut interface.classes, &diagram);
    Some(CompiledCrew {
        networks: crew.networks.clone(),
        stages,
        block,
        interface,
        diagram,
        removed_nonzero_count,
    })
}

/// If the whole crew has no small diagram, each network gets its own, and at last one without any further row.
fn compile_crew(context: &Context, networks: &[OrientedNetwork], crew: &Crew) -> Vec<CompiledCrew> {
    if !crew.links.is_empty()
        && let Some(compiled) = compile_block(context, networks, crew, true)
    {
        return vec![compiled];
    }
    let compile_network = |crew: Crew| {
        [true, false]
            .into_iter()
            .find_map(|has_local_rows| compile_block(context, networks, &crew, has_local_rows))
    };
    Vec::from_iter(crew.split_networks().into_iter().filter_map(compile_network))
}

impl CompiledCrew {
    /// Appends a column for each class and then for each arc, and a row for each class and then for each node.
    fn replace_block(&self, networks: &[OrientedNetwork], rewrite: &mut Rewrite) {
        let network_rows =
            self.networks.iter().flat_map(|&network| networks[network].source.iterate_rows());
        network_rows
            .chain(self.interface.local_rows.iter().copied())
            .for_each(|row| rewrite.is_row_removed[row as usize] = true);
        self.interface
            .columns
            .iter()
            .for_each(|&column| rewrite.is_column_removed[column as usize] = true);
        let (first_column, first_row) = (rewrite.columns.len(), rewrite.rows.len());
        for class in &self.interface.classes {
            rewrite.rows.push(NewRow {
                lower: 0.0,
                upper: 0.0,
                entries: vec![(rewrite.get_next_column(), -1.0)],
            });
            rewrite.columns.push(NewColumn::create_integer(0.0, 0.0, class.entries.clone()));
        }
        let first_node_row = rewrite.rows.len();
        let supplies = (0..self.diagram.get_sink()).map(|node| f64::from(node == 0));
        rewrite.rows.extend(supplies.map(|supply| NewRow {
            lower: supply,
            upper: supply,
            entries: Vec::new(),
        }));
        for arc in &self.diagram.arcs {
            let column = rewrite.get_next_column();
            rewrite.columns.push(NewColumn::create_integer(
                arc.cost as f64 / self.interface.cost_scale,
                1.0,
                Vec::new(),
            ));
            rewrite.rows[first_node_row + arc.tail as usize].entries.push((column, 1.0));
            if (arc.head as usize) < self.diagram.get_sink() {
                rewrite.rows[first_node_row + arc.head as usize].entries.push((column, -1.0));
            }
            for (class, count) in iterate_counts(&arc.label) {
                let count = count / self.interface.classes[class].unit;
                rewrite.rows[first_row + class].entries.push((column, count));
                // The arcs of a class belong to one stage, so a path has at most one.
                let upper = &mut rewrite.columns[first_column + class].upper;
                *upper = upper.max(count);
            }
        }
    }

    fn create_record(&self, networks: &[OrientedNetwork]) -> Value {
        let crew_networks = self.networks.iter().map(|&index| {
            json!({"index": index, "network": networks[index].source.create_record(), "is_reversed": networks[index].is_reversed})
        });
        json!({
            "networks": Vec::from_iter(crew_networks),
            "stages": self.stages,
            "local_rows": self.interface.local_rows,
            "classes": Vec::from_iter(self.interface.classes.iter().map(|class| (&class.columns, class.unit))),
            "node_stages": self.diagram.stages,
            "arcs": Vec::from_iter(self.diagram.arcs.iter().map(|arc| (arc.tail, arc.head, &arc.label))),
        })
    }
}

/// Returns the networks of binary arcs that a diagram can shrink, if they have enough of the nonzeros.
fn orient_networks<'a>(
    problem: &Problem,
    networks: &'a [PathNetwork],
) -> Option<Vec<OrientedNetwork<'a>>> {
    let is_large = |networks: &mut dyn Iterator<Item = &PathNetwork>| {
        let lengths = networks
            .flat_map(PathNetwork::iterate_columns)
            .map(|column| problem.get_column(column).len());
        lengths.sum::<usize>() * MAX_NONZERO_COUNT_PER_REMOVAL > problem.nonzero_count()
    };
    let networks = Vec::from_iter(
        networks.iter().filter(|network| network.has_binary_arcs(problem) && !network.is_tree()),
    );
    is_large(&mut networks.iter().copied()).then_some(())?;
    let networks = Vec::from_iter(
        map_items(networks, |network| OrientedNetwork::new(problem, network)).into_iter().flatten(),
    );
    is_large(&mut networks.iter().map(|network| network.source)).then_some(networks)
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let problem = &context.problem;
    let networks = orient_networks(problem, context.get_path_networks())?;
    let crews =
        map_items(list_crews(problem, &networks), |crew| compile_crew(context, &networks, &crew));
    let crews = Vec::from_iter(crews.into_iter().flatten());
    let removed_nonzero_count: usize = crews.iter().map(|crew| crew.removed_nonzero_count).sum();
    if removed_nonzero_count * MAX_NONZERO_COUNT_PER_REMOVAL <= problem.nonzero_count() {
        return None;
    }
    let mut rewrite = Rewrite::new(problem);
    crews.iter().for_each(|crew| crew.replace_block(&networks, &mut rewrite));
    let (problem, kept) = rewrite.build_problem();
    // Class cuts need the rows on the counts as the modeller wrote them.
    let (mut count_columns, mut start) = (Vec::new(), kept.columns.len());
    for CompiledCrew { interface, diagram, .. } in &crews {
        let classes = interface.classes.iter().zip(start as u32..);
        count_columns
            .extend(classes.filter(|(class, _)| class.columns.len() > 1).map(|(_, column)| column));
        start += interface.classes.len() + diagram.arcs.len();
    }
    let summary = format!(
        "replaced {} networks by {} decision diagrams with {} nodes and {} count columns",
        crews.iter().map(|crew| crew.networks.len()).sum::<usize>(),
        crews.len(),
        crews.iter().map(|crew| crew.diagram.get_sink()).sum::<usize>(),
        crews.iter().map(|crew| crew.interface.classes.len()).sum::<usize>(),
    );
    let proof = context.is_audited.then(|| {
        rewrite.create_proof(
            "decision_diagrams",
            crews.iter().map(|crew| crew.create_record(&networks)).collect(),
        )
    });
    let crews = Vec::from_iter(crews.into_iter().map(
        |CompiledCrew { block, diagram, interface, .. }| MappedCrew {
            block,
            diagram,
            classes: Vec::from_iter(
                interface.classes.into_iter().map(|class| (class.columns, class.unit)),
            ),
        },
    ));
    Some(StepResult {
        problem,
        kept_columns: count_columns,
        summary,
        proof,
        map: ColumnMap::Diagrams(DiagramMap { kept, crews }),
    })
}
