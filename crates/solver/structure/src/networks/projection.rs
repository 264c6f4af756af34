//! Replaces a cost-free network by the rows that say which of its marked arcs one path can use.
//!
//! An arc is *marked* if the rest of the problem depends on it, and *exact* if a path may use it only when its
//! value is 1. For arcs or ends of the network, `a < c` means that `c` can follow `a` on a path. The rows are:
//!
//! 1. `sum(x) <= 1` over cliques of marked arcs that cover all pairs with neither `a < c` nor `c < a`.
//! 2. `x[a] + x[c] - sum(x[b]) <= 1` for each `a < c` between which every path has an exact arc. The sum is over
//!    the exact arcs `b < c` that can be the first of those. The source and the sink count as arcs of value 1.
//!
//! Every path satisfies them. Conversely, the first rows order the arcs of value 1 as a chain. No `b` of value 1
//! lies between two neighbours of that chain, so they have no row of the second kind, and a path without exact
//! arcs connects them. These pieces form a path of the network. So the projection is exact.

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shunter_model::Problem;
use shunter_parallel::map_items;

use super::{NetworkArc, PathNetwork, clique_cover::cover_edges, network::find_shortest_path};
use crate::{
    column_map::ColumnMap,
    rewrite::{KeptColumns, NewRow, Rewrite},
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(pub(crate) SWITCH, "structure.projection", true, "Projects cost-free single-path networks onto conflict cliques");

/// A network is kept unless it has this many arcs for each marked one.
const MIN_ARC_COUNT_PER_MARK: usize = 2;
/// The networks have to have one column of this many, because a step changes the course of a search.
const MAX_COLUMN_COUNT_PER_ARC: usize = 10;
/// The limit for the bits of one reachability matrix, of which a thread holds five.
const MAX_BIT_COUNT: usize = 1 << 29;
/// The new rows may have this many times the nonzeros of the network.
const MAX_GROWTH: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct MarkedArc {
    column: u32,
    /// The row `sum(terms) = column` or `sum(terms) <= column`, if the column has no other. Both are removed.
    coupling_row: Option<u32>,
    /// The kept integer columns whose sum is the value of the arc.
    terms: Vec<u32>,
    is_exact: bool,
}

/// What finds a path for given values of the marked arcs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ProjectedNetwork {
    sink: usize,
    is_optional: bool,
    /// The arcs that lie on a path.
    arcs: Vec<NetworkArc>,
    /// The marked ones among them, in the same order.
    marks: Vec<MarkedArc>,
}

/// Maps solutions across [`reformulate`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProjectionMap {
    kept: KeptColumns,
    networks: Vec<ProjectedNetwork>,
}

impl ProjectionMap {
    pub fn reduce_solution(&self, values: &[f64]) -> Vec<f64> {
        self.kept.gather_values(values)
    }

    pub fn restore_solution(&self, values: &[f64]) -> Vec<f64> {
        let mut values = self.kept.scatter_values(values);
        for network in &self.networks {
            let is_required = |mark: &MarkedArc| {
                mark.terms.iter().map(|&term| values[term as usize]).sum::<f64>() > 0.5
            };
            if network.is_optional && !network.marks.iter().any(is_required) {
                continue;
            }
            let weighted_arcs = network.iterate_arcs().map(|(arc, mark)| {
                let weight = match mark.map(|index| &network.marks[index]) {
                    Some(mark) if is_required(mark) => Some(-1),
                    Some(mark) if mark.is_exact => None,
                    _ => Some(0),
                };
                (arc.tail, arc.head, weight)
            });
            for index in find_shortest_path(network.sink, weighted_arcs).unwrap_or_default() {
                values[network.arcs[index].column as usize] = 1.0;
            }
        }
        values
    }
}

impl ProjectedNetwork {
    /// Iterates over the arcs, each with its index in `marks`.
    fn iterate_arcs(&self) -> impl Iterator<Item = (NetworkArc, Option<usize>)> {
        let mut marks = self.marks.iter().enumerate().peekable();
        self.arcs.iter().map(move |&arc| {
            (arc, marks.next_if(|mark| mark.1.column == arc.column).map(|mark| mark.0))
        })
    }

    /// Returns the row `sum(positive) - sum(negative) <= upper`, for indices of `marks`.
    fn create_row(&self, positive: &[u32], negative: &[u32], upper: f64) -> NewRow {
        let mut entries = Vec::new();
        for (marks, value) in [(positive, 1.0), (negative, -1.0)] {
            let terms = marks.iter().flat_map(|&mark| &self.marks[mark as usize].terms);
            entries.extend(terms.map(|&term| (term, value)));
        }
        entries.sort_unstable_by_key(|entry| entry.0);
        entries.dedup_by(|entry, kept| {
            let is_repeated = entry.0 == kept.0;
            kept.1 += if is_repeated { entry.1 } else { 0.0 };
            is_repeated
        });
        NewRow { lower: f64::NEG_INFINITY, upper, entries }
    }
}

/// For each node, sets of indices of marked arcs. The index after the last arc stands for the sink.
struct Reachability {
    successors: Vec<FixedBitSet>,
    /// The successors that can be reached without passing an exact arc.
    direct_successors: Vec<FixedBitSet>,
    predecessors: Vec<FixedBitSet>,
}

impl Reachability {
    fn new(network: &ProjectedNetwork) -> Self {
        let mark_count = network.marks.len();
        let mut successors = vec![FixedBitSet::with_capacity(mark_count + 1); network.sink + 1];
        let mut predecessors = successors.clone();
        successors[network.sink].insert(mark_count);
        let mut direct_successors = successors.clone();
        let extend_set = |sets: &mut [FixedBitSet], target: u32, source: u32| {
            let [target, source] = sets
                .get_disjoint_mut([target as usize, source as usize])
                .expect("an arc is no loop");
            target.union_with(source);
        };
        let arcs = Vec::from_iter(network.iterate_arcs());
        for &(arc, mark) in &arcs {
            extend_set(&mut predecessors, arc.head, arc.tail);
            predecessors[arc.head as usize].extend(mark);
        }
        for &(arc, mark) in arcs.iter().rev() {
            extend_set(&mut successors, arc.tail, arc.head);
            successors[arc.tail as usize].extend(mark);
            if mark.is_none_or(|mark| !network.marks[mark].is_exact) {
                extend_set(&mut direct_successors, arc.tail, arc.head);
            }
            direct_successors[arc.tail as usize].extend(mark);
        }
        Self { successors, direct_successors, predecessors }
    }
}

struct Projection {
    network: ProjectedNetwork,
    /// The marked arcs that lie on no path.
    dead_marks: Vec<MarkedArc>,
    cliques: Vec<Vec<u32>>,
    /// The two arcs of each row of the second kind. `None` is the source, or the sink.
    indirect_pairs: Vec<[Option<u32>; 2]>,
    rows: Vec<NewRow>,
}

/// Returns the marked arc for `column` if `row` only requires it to be, or to be at least, a sum of other columns.
fn read_coupling_row(
    problem: &Problem,
    column: u32,
    (row, value): (usize, f64),
    is_arc: &[bool],
) -> Option<MarkedArc> {
    let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
    let (lower, upper) = if value < 0.0 { (lower, upper) } else { (-upper, -lower) };
    let entries = problem.get_row(row).iter().filter(|&(term, _)| term != column as usize);
    let is_term = |(term, coefficient): (usize, f64)| {
        coefficient == -value
            && problem.is_integer[term]
            && problem.column_lower[term] >= 0.0
            && !is_arc[term]
    };
    (upper == 0.0 && (lower == 0.0 || lower <= -value.abs()) && entries.clone().all(is_term)).then(
        || MarkedArc {
            column,
            coupling_row: Some(row as u32),
            terms: Vec::from_iter(entries.map(|(term, _)| term as u32)),
            is_exact: lower == 0.0,
        },
    )
}

fn is_marked(problem: &Problem, network: &PathNetwork, arc: NetworkArc) -> bool {
    problem.column_lower[arc.column as usize] > 0.0
        || network.iterate_outside_entries(problem, arc).next().is_some()
}

/// Continuous arcs are allowed: a fractional flow is a mixture of paths that all agree on the arcs of value 0 or 1.
fn is_candidate(problem: &Problem, network: &PathNetwork) -> bool {
    let is_plain = |column: usize| {
        let upper = problem.column_upper[column];
        problem.objective[column] == 0.0 && (upper == 0.0 || upper >= 1.0)
    };
    network.iterate_columns().all(is_plain) && {
        let mark_count =
            network.arcs.iter().filter(|&&arc| is_marked(problem, network, arc)).count();
        mark_count * MIN_ARC_COUNT_PER_MARK <= network.arcs.len()
            && mark_count * mark_count.max(network.get_sink()) <= MAX_BIT_COUNT
    }
}

/// Returns the marked arcs in the order of the network, unless one is continuous and has to be kept.
fn list_marks(problem: &Problem, network: &PathNetwork, is_arc: &[bool]) -> Option<Vec<MarkedArc>> {
    let create_mark = |&arc: &NetworkArc| {
        let (column, mut entries) = (arc.column, network.iterate_outside_entries(problem, arc));
        if let (Some(entry), None) = (entries.next(), entries.next())
            && problem.column_lower[column as usize] == 0.0
            && let Some(mark) = read_coupling_row(problem, column, entry, is_arc)
        {
            return Some(mark);
        }
        problem.is_integer[column as usize].then(|| MarkedArc {
            column,
            coupling_row: None,
            terms: vec![column],
            is_exact: true,
        })
    };
    network.arcs.iter().filter(|&&arc| is_marked(problem, network, arc)).map(create_mark).collect()
}

fn project_network(context: &Context, source: &PathNetwork, is_arc: &[bool]) -> Option<Projection> {
    let arcs = source.list_live_arcs(&context.problem);
    let mut live_columns = Vec::from_iter(arcs.iter().map(|arc| arc.column));
    live_columns.sort_unstable();
    let (marks, dead_marks): (Vec<_>, Vec<_>) = list_marks(&context.problem, source, is_arc)?
        .into_iter()
        .partition(|mark| live_columns.binary_search(&mark.column).is_ok());
    if arcs.is_empty() {
        return None;
    }
    let network =
        ProjectedNetwork { sink: source.get_sink(), is_optional: source.is_optional, arcs, marks };
    let marked_arcs =
        Vec::from_iter(network.iterate_arcs().filter_map(|(arc, mark)| mark.and(Some(arc))));
    let (reachability, mark_count) = (Reachability::new(&network), marked_arcs.len());
    let mut size_limit = MAX_GROWTH * 2 * source.arcs.len();

    let (mut rows, mut indirect_pairs) = (Vec::new(), Vec::new());
    for first in (0..mark_count as u32).map(Some).chain([None]) {
        let head = first.map_or(0, |first| marked_arcs[first as usize].head as usize);
        let direct = &reachability.direct_successors[head];
        for second in reachability.successors[head].difference(direct) {
            let tail = marked_arcs.get(second).map_or(network.sink, |arc| arc.tail as usize);
            let pair = [first, (second < mark_count).then_some(second as u32)];
            if pair == [None, None] && network.is_optional {
                continue;
            }
            let between = direct.intersection(&reachability.predecessors[tail]);
            let between = Vec::from_iter(
                between.filter(|&mark| network.marks[mark].is_exact).map(|mark| mark as u32),
            );
            let ends = Vec::from_iter(pair.into_iter().flatten());
            size_limit = size_limit.checked_sub(ends.len() + between.len())?;
            rows.push(network.create_row(&ends, &between, ends.len() as f64 - 1.0));
            indirect_pairs.push(pair);
        }
    }

    let conflicts = Vec::from_iter(marked_arcs.iter().enumerate().map(|(index, arc)| {
        let mut conflicts = reachability.successors[arc.head as usize].clone();
        conflicts.union_with(&reachability.predecessors[arc.tail as usize]);
        conflicts.extend([index, mark_count]);
        conflicts.toggle_range(..);
        conflicts
    }));
    drop(reachability);
    let mut cliques =
        cover_edges(&conflicts, conflicts.clone(), size_limit, || context.should_stop())?;
    // An arc without conflicts still has a value of at most 1.
    cliques.extend(
        (0..mark_count).filter(|&mark| conflicts[mark].is_clear()).map(|mark| vec![mark as u32]),
    );
    rows.extend(cliques.iter().map(|clique| network.create_row(clique, &[], 1.0)));
    rows.extend(dead_marks.iter().map(|mark| NewRow {
        lower: f64::NEG_INFINITY,
        upper: 0.0,
        entries: Vec::from_iter(mark.terms.iter().map(|&term| (term, 1.0))),
    }));
    Some(Projection { network, dead_marks, cliques, indirect_pairs, rows })
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let (problem, networks) = (&context.problem, context.get_path_networks());
    let candidates =
        map_items(networks, |network| is_candidate(problem, network).then_some(network));
    let candidates = Vec::from_iter(candidates.into_iter().flatten());
    let arc_count: usize = candidates.iter().map(|network| network.arcs.len()).sum();
    if arc_count * MAX_COLUMN_COUNT_PER_ARC <= problem.column_count() {
        return None;
    }
    let mut is_arc = vec![false; problem.column_count()];
    candidates
        .iter()
        .flat_map(|network| network.iterate_columns())
        .for_each(|column| is_arc[column] = true);
    let projections = map_items(candidates, |network| {
        Some((network, project_network(context, network, &is_arc)?))
    });

    let (mut rewrite, mut networks, mut records) = (Rewrite::new(problem), Vec::new(), Vec::new());
    let (mut clique_count, mut pair_count) = (0, 0);
    for (source, projection) in projections.into_iter().flatten() {
        let Projection { network, dead_marks, cliques, indirect_pairs, rows } = projection;
        source.iterate_rows().for_each(|row| rewrite.is_row_removed[row as usize] = true);
        source.iterate_columns().for_each(|column| rewrite.is_column_removed[column] = true);
        for mark in network.marks.iter().chain(&dead_marks) {
            match mark.coupling_row {
                Some(row) => rewrite.is_row_removed[row as usize] = true,
                None => rewrite.is_column_removed[mark.column as usize] = false,
            }
        }
        rewrite.rows.extend(rows);
        clique_count += cliques.len();
        pair_count += indirect_pairs.len();
        if context.is_audited {
            let list_pairs = |marks: &[MarkedArc]| {
                Vec::from_iter(marks.iter().map(|mark| (mark.column, mark.coupling_row)))
            };
            records.push(json!({
                "network": source.create_record(),
                "marks": list_pairs(&network.marks),
                "dead_marks": list_pairs(&dead_marks),
                "indirect_pairs": indirect_pairs,
                "cliques": cliques,
            }));
        }
        networks.push(network);
    }
    if networks.is_empty() {
        return None;
    }
    let (problem, kept) = rewrite.build_problem();
    Some(StepResult {
        problem,
        kept_columns: Vec::new(),
        summary: format!(
            "projected {} cost-free networks onto {clique_count} cliques and {pair_count} rows for intermediate arcs",
            networks.len()
        ),
        proof: context
            .is_audited
            .then(|| rewrite.create_proof("network_projection", records.into())),
        map: ColumnMap::Projection(ProjectionMap { kept, networks }),
    })
}
