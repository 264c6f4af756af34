//! Selects the networks that have few paths, and enumerates those.

use std::ops::Range;

use shunter_model::{Problem, sum_decimals_downward};
use shunter_parallel::map_items;

use super::{NetworkArc, PathNetwork};
use crate::{integer_row::IntegerRow, rewrite::NewColumn};

/// The conflict graph of this many paths takes 450 MB.
const MAX_PATH_COUNT: usize = 60_000;
/// A network is kept if it has more paths for each arc.
const MAX_PATH_COUNT_PER_ARC: usize = 8;
/// A network is also kept if its arcs lie on more paths, on average.
const MAX_MEAN_PATH_COUNT_OF_ARC: usize = 256;

pub(super) struct SelectedNetwork<'a> {
    pub source: &'a PathNetwork,
    live_arcs: Vec<NetworkArc>,
    /// At least the number of its paths.
    pub path_count: usize,
}

pub(super) struct Selection<'a> {
    pub networks: Vec<SelectedNetwork<'a>>,
    column_networks: Vec<Option<u32>>,
}

impl<'a> Selection<'a> {
    /// Selects the networks with the fewest paths, if they have most of the columns.
    pub fn new(problem: &Problem, networks: &'a [PathNetwork]) -> Option<Self> {
        let candidates = map_items(networks, |source| {
            let live_arcs =
                source.has_binary_arcs(problem).then(|| source.list_live_arcs(problem))?;
            let ((count, length), arc_count) = (count_paths(source, &live_arcs), source.arcs.len());
            (count <= MAX_PATH_COUNT_PER_ARC * arc_count
                && length <= MAX_MEAN_PATH_COUNT_OF_ARC * arc_count)
                .then(|| SelectedNetwork { source, live_arcs, path_count: count + 1 })
        });
        let (mut networks, mut path_count) = (Vec::from_iter(candidates.into_iter().flatten()), 0);
        networks.sort_by_key(|network| network.path_count);
        networks.retain(|network| {
            path_count += network.path_count;
            path_count <= MAX_PATH_COUNT
        });
        let arc_count: usize = networks.iter().map(|network| network.source.arcs.len()).sum();
        (networks.len() > 1 && 2 * arc_count > problem.column_count()).then_some(())?;
        let mut column_networks = vec![None; problem.column_count()];
        for (network, index) in networks.iter().zip(0..) {
            network
                .source
                .iterate_columns()
                .for_each(|column| column_networks[column] = Some(index));
        }
        Some(Self { networks, column_networks })
    }

    pub fn get_network(&self, column: usize) -> Option<usize> {
        self.column_networks[column].map(|network| network as usize)
    }
}

pub(super) struct EnumeratedNetwork<'a> {
    pub source: &'a PathNetwork,
    /// The indices of its paths, which include the empty one if the network is optional.
    pub paths: Range<usize>,
}

/// All paths of some networks that the column bounds admit.
pub(super) struct PathSet<'a> {
    pub networks: Vec<EnumeratedNetwork<'a>>,
    /// The columns of each path.
    pub paths: Vec<Vec<u32>>,
    column_paths: Vec<Vec<u32>>,
}

impl<'a> PathSet<'a> {
    pub fn new(problem: &Problem, selection: Selection<'a>) -> Self {
        let mut set = Self {
            networks: Vec::new(),
            paths: Vec::new(),
            column_paths: vec![Vec::new(); problem.column_count()],
        };
        for (source, paths) in
            map_items(selection.networks, |SelectedNetwork { source, live_arcs, .. }| {
                (source, list_paths(problem, source, &live_arcs))
            })
        {
            set.networks.push(EnumeratedNetwork {
                source,
                paths: set.paths.len()..set.paths.len() + paths.len(),
            });
            for path in paths {
                path.iter().for_each(|&column| {
                    set.column_paths[column as usize].push(set.paths.len() as u32)
                });
                set.paths.push(path);
            }
        }
        set
    }

    pub fn count_paths(&self) -> usize {
        self.paths.len()
    }

    pub fn get_paths(&self, column: usize) -> &[u32] {
        &self.column_paths[column]
    }

    /// Returns the ascending paths with a nonzero sum of the `scaled` coefficients in `row`.
    pub fn substitute_row(
        &self,
        problem: &Problem,
        row: usize,
        scaled: IntegerRow,
    ) -> Vec<(u32, f64)> {
        let entries = problem
            .get_row(row)
            .iter()
            .map(|(column, value)| (column, scaled.scale_coefficient(value)));
        let mut terms = Vec::from_iter(entries.flat_map(|(column, value)| {
            self.get_paths(column).iter().map(move |&path| (path, value))
        }));
        terms.sort_by_key(|term| term.0);
        let groups = terms.chunk_by(|first, second| first.0 == second.0);
        let sums = groups.map(|group| (group[0].0, group.iter().map(|term| term.1).sum::<f64>()));
        Vec::from_iter(sums.filter(|sum| sum.1 != 0.0))
    }

    /// Returns the column of `path` with the rounding error of its cost, unless an `f64` cannot hold a coefficient.
    pub fn create_column(
        &self,
        problem: &Problem,
        path: usize,
        is_row_removed: &[bool],
    ) -> Option<(NewColumn, f64)> {
        let columns = self.paths[path].iter().map(|&column| column as usize);
        let terms = columns.clone().flat_map(|column| problem.get_column(column).iter());
        let mut terms = Vec::from_iter(terms.filter(|&(row, _)| !is_row_removed[row]));
        terms.sort_by_key(|term| term.0);
        let entries = terms.chunk_by(|first, second| first.0 == second.0).map(|group| {
            let (sum, is_exact) = sum_decimals_downward(group.iter().map(|term| term.1));
            is_exact.then_some((group[0].0 as u32, sum))
        });
        let (cost, is_exact) =
            sum_decimals_downward(columns.map(|column| problem.objective[column]));
        let error = if is_exact { 0.0 } else { 2.0 * f64::EPSILON * cost.abs() };
        Some((NewColumn::create_integer(cost, 1.0, entries.collect::<Option<_>>()?), error))
    }
}

/// Returns the number of paths along the live `arcs`, and the sum of their lengths.
fn count_paths(network: &PathNetwork, arcs: &[NetworkArc]) -> (usize, usize) {
    let mut counts = vec![(0usize, 0usize); network.get_sink() + 1];
    counts[0].0 = 1;
    for arc in arcs {
        let ((count, length), head) = (counts[arc.tail as usize], &mut counts[arc.head as usize]);
        *head = (head.0.saturating_add(count), head.1.saturating_add(length).saturating_add(count));
    }
    counts[network.get_sink()]
}

/// Returns the paths along the live `arcs` that contain each arc with a positive lower bound.
fn list_paths(problem: &Problem, network: &PathNetwork, arcs: &[NetworkArc]) -> Vec<Vec<u32>> {
    let starts = Vec::from_iter(
        (0..=network.get_sink()).map(|node| arcs.partition_point(|arc| (arc.tail as usize) < node)),
    );
    let mut paths = Vec::from_iter(network.is_optional.then(Vec::new));
    // The arcs that are still to be tried, each with the length of the path before it.
    let (mut stack, mut path) =
        (Vec::from_iter(arcs[..starts[1]].iter().map(|arc| (arc, 0))), Vec::new());
    while let Some((arc, length)) = stack.pop() {
        path.truncate(length);
        path.push(arc.column);
        match arc.head as usize {
            head if head == network.get_sink() => paths.push(path.clone()),
            head => stack
                .extend(arcs[starts[head]..starts[head + 1]].iter().map(|arc| (arc, length + 1))),
        }
    }
    let is_forced = |column: usize| problem.column_lower[column] > 0.0;
    let forced_count = network.iterate_columns().filter(|&column| is_forced(column)).count();
    paths.retain(|path| {
        path.iter().filter(|&&column| is_forced(column as usize)).count() == forced_count
    });
    paths
}
