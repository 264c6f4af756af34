//! Replaces networks that have few paths by a binary column for each path, and the rows between them by cliques.
//!
//! A clique of paths can combine conflicts from all along the networks, which no clique of arcs can. The feasible
//! points of both problems correspond one to one.

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use serde_json::json;

use shunter_parallel::{map_indices, map_items};

use super::{
    clique_cover::cover_edges,
    path_conflicts::{PathConflicts, RowKinds},
    path_set::{PathSet, Selection},
};
use crate::{
    column_map::ColumnMap,
    rewrite::{KeptColumns, NewRow, Rewrite},
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(pub(crate) SWITCH, "structure.paths", true, "Replaces small single-path networks by their paths");

/// The new problem may have this many times the nonzeros of the old one.
const MAX_GROWTH: usize = 2;
/// The limit for the sum of the rounding errors in the costs of one path of each network.
const MAX_COST_ERROR: f64 = 1e-8;

/// Maps solutions across [`reformulate`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PathMap {
    kept: KeptColumns,
    /// The columns of the live paths of each network.
    networks: Vec<Vec<Vec<u32>>>,
}

impl PathMap {
    /// The value of a path is the least of its arcs, and the empty path gets the rest of the unit.
    pub fn reduce_solution(&self, values: &[f64]) -> Vec<f64> {
        let mut new_values = self.kept.gather_values(values);
        let get_value =
            |path: &Vec<u32>| path.iter().map(|&column| values[column as usize]).reduce(f64::min);
        for paths in &self.networks {
            let rest = (1.0 - paths.iter().filter_map(get_value).sum::<f64>()).max(0.0);
            new_values.extend(paths.iter().map(|path| get_value(path).unwrap_or(rest)));
        }
        new_values
    }

    pub fn restore_solution(&self, new_values: &[f64]) -> Vec<f64> {
        let mut values = self.kept.scatter_values(new_values);
        let paths = self.networks.iter().flatten().zip(&new_values[self.kept.columns.len()..]);
        for (path, value) in paths.filter(|(_, value)| **value != 0.0) {
            path.iter().for_each(|&column| values[column as usize] += value);
        }
        values
    }
}

/// Returns cliques that cover the conflicts between the live paths of different networks, by their index among the
/// live paths. `live_paths` has those of each network.
fn cover_conflicts(
    context: &Context,
    conflicts: &PathConflicts,
    live_paths: &[Vec<usize>],
) -> Option<Vec<Vec<u32>>> {
    let (old_paths, mut new_indices) = (live_paths.concat(), vec![0; conflicts.graph.len()]);
    old_paths.iter().enumerate().for_each(|(index, &path)| new_indices[path] = index);
    let graph = map_indices(old_paths.len(), |index| {
        let (mut old_neighbours, mut neighbours) =
            (conflicts.is_live.clone(), FixedBitSet::with_capacity(old_paths.len()));
        old_neighbours.intersect_with(&conflicts.graph[old_paths[index]]);
        old_neighbours.ones().for_each(|path| neighbours.insert(new_indices[path]));
        neighbours
    });
    let (mut uncovered, mut start) = (graph.clone(), 0);
    for paths in live_paths {
        let range = start..start + paths.len();
        uncovered[range.clone()]
            .iter_mut()
            .for_each(|neighbours| neighbours.remove_range(range.clone()));
        start = range.end;
    }
    cover_edges(&graph, uncovered, MAX_GROWTH * context.problem.nonzero_count(), || {
        context.should_stop()
    })
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let problem = &context.problem;
    let selection = Selection::new(problem, context.get_path_networks())?;
    let kinds = RowKinds::new(problem, &selection)?;
    let set = PathSet::new(problem, selection);
    let conflicts = PathConflicts::new(problem, &set, kinds, || context.should_stop())?;
    let live_paths = Vec::from_iter(set.networks.iter().map(|network| {
        Vec::from_iter(network.paths.clone().filter(|&path| conflicts.is_live[path]))
    }));
    let cliques = cover_conflicts(context, &conflicts, &live_paths)?;
    let live_count = conflicts.is_live.count_ones(..);
    // Without a conflict, the paths have the LP of the networks.
    if cliques.is_empty() && live_count == set.count_paths() {
        return None;
    }

    let mut rewrite = Rewrite::new(problem);
    for network in &set.networks {
        network.source.iterate_rows().for_each(|row| rewrite.is_row_removed[row as usize] = true);
        network
            .source
            .iterate_columns()
            .for_each(|column| rewrite.is_column_removed[column] = true);
    }
    conflicts.absorbed_rows.iter().for_each(|&row| rewrite.is_row_removed[row] = true);
    let columns = map_items(&live_paths, |paths| {
        paths
            .iter()
            .map(|&path| set.create_column(problem, path, &rewrite.is_row_removed))
            .collect::<Option<Vec<_>>>()
    });
    let (first_column, mut cost_error) = (rewrite.get_next_column(), 0.0);
    for columns in columns {
        let (columns, errors): (Vec<_>, Vec<f64>) = columns?.into_iter().unzip();
        cost_error += errors.into_iter().fold(0.0, f64::max);
        let entries = Vec::from_iter(
            (rewrite.get_next_column()..).take(columns.len()).map(|column| (column, 1.0)),
        );
        rewrite.rows.push(NewRow { lower: 1.0, upper: 1.0, entries });
        rewrite.columns.extend(columns);
    }
    rewrite.rows.extend(cliques.iter().map(|clique| NewRow {
        lower: f64::NEG_INFINITY,
        upper: 1.0,
        entries: Vec::from_iter(clique.iter().map(|&path| (first_column + path, 1.0))),
    }));
    let (new_problem, kept) = rewrite.build_problem();
    // A count below a cutoff would include a point that only a rounded cost admits.
    let max_cost_error = if context.is_counting { 0.0 } else { MAX_COST_ERROR };
    if cost_error > max_cost_error
        || new_problem.nonzero_count() > MAX_GROWTH * problem.nonzero_count()
    {
        return None;
    }
    let list_columns =
        |paths: &Vec<usize>| Vec::from_iter(paths.iter().map(|&path| set.paths[path].clone()));
    let networks = Vec::from_iter(live_paths.iter().map(list_columns));
    let proof = context.is_audited.then(|| {
        let records = set.networks.iter().zip(&networks);
        let records = records.map(
            |(network, paths)| json!({"network": network.source.create_record(), "paths": paths}),
        );
        rewrite.create_proof("network_paths", records.collect())
    });
    Some(StepResult {
        problem: new_problem,
        kept_columns: Vec::new(),
        summary: format!(
            "replaced {} networks by {live_count} of their {} paths, with {} cliques",
            networks.len(),
            set.count_paths(),
            cliques.len()
        ),
        proof,
        map: ColumnMap::Paths(PathMap { kept, networks }),
    })
}
