//! Finds single-path networks in a matrix, whatever the order and the signs of its rows.
//!
//! A row that couples two networks, such as `x - y = 0`, looks like a node of either. So the choice of rows is
//! a heuristic, but its result is always exact: a network grows from its source by one node at a time, and a
//! row is a node only if one of its sides consists of arcs that have no head yet, and the other of new columns.

use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashSet;
use shunter_model::Problem;
use shunter_parallel::map_indices;

use super::{NetworkArc, PathNetwork};

/// The search from all sources reads at most this many times the nonzeros of the matrix.
const WORK_FACTOR: usize = 3;
/// A component of rows is taken for a network if it has both ends of this many shared columns for each other one.
const MIN_CLOSED_COLUMN_RATIO: u32 = 4;
const NONE: u32 = u32::MAX;

/// The kind of a row whose coefficients have one magnitude, on nonnegative columns.
#[derive(Clone, Copy, PartialEq)]
enum RowKind {
    Other,
    /// The sum of the positive columns equals that of the negative ones. The field has their counts.
    Conservation([u32; 2]),
    /// The sum of the columns is 1, or at most 1.
    Unit {
        is_optional: bool,
    },
}

/// Returns the index of the side of a conservation row that has the coefficient `value`.
fn get_side(value: f64) -> usize {
    usize::from(value < 0.0)
}

fn classify_row(problem: &Problem, row: usize) -> RowKind {
    let (entries, lower, upper) =
        (problem.get_row(row), problem.row_lower[row], problem.row_upper[row]);
    let Some(&first) = entries.values.first() else { return RowKind::Other };
    let (lower, upper) = if first > 0.0 { (lower, upper) } else { (-upper, -lower) };
    let is_unit = upper == first.abs() && (lower == upper || lower <= 0.0);
    if !(is_unit || lower == 0.0 && upper == 0.0)
        || entries.values.iter().any(|value| value.abs() != first.abs())
        || entries.iter().any(|(column, _)| problem.column_lower[column] < 0.0)
    {
        return RowKind::Other;
    }
    let mut counts = [0; 2];
    entries.values.iter().for_each(|&value| counts[get_side(value)] += 1);
    match (is_unit, counts.contains(&0)) {
        (true, true) => RowKind::Unit { is_optional: lower != upper },
        (false, false) => RowKind::Conservation(counts),
        _ => RowKind::Other,
    }
}

/// Returns column-disjoint networks that each have a conservation row.
pub fn detect_path_networks(problem: &Problem) -> Vec<PathNetwork> {
    let kinds = map_indices(problem.row_count(), |row| classify_row(problem, row));
    if !kinds.iter().any(|kind| matches!(kind, RowKind::Conservation(_))) {
        return Vec::new();
    }
    let mut matrix = ClassifiedMatrix::new(problem, kinds);
    matrix.exclude_coupling_rows();
    // A search among the cost-free rows cannot leave a track for the trains that it is coupled to.
    let mut candidates = grow_candidates(&matrix, true);
    candidates.retain(|network| matrix.has_clean_ends(network));
    let mut is_used = vec![false; problem.column_count()];
    let mut networks = select_disjoint_networks(&matrix, candidates, &mut is_used);
    networks.iter_mut().for_each(|network| matrix.add_sink_row(network));
    for column in (0..problem.column_count()).filter(|&column| is_used[column]) {
        matrix.exclude_rows(column, |_| true);
    }
    for mut network in
        select_disjoint_networks(&matrix, grow_candidates(&matrix, false), &mut is_used)
    {
        matrix.add_sink_row(&mut network);
        networks.push(network);
    }
    networks
}

/// Returns the network of each possible source. They can overlap.
fn grow_candidates(matrix: &ClassifiedMatrix, is_cost_free: bool) -> Vec<PathNetwork> {
    let (mut search, mut candidates) = (Search::new(matrix, is_cost_free), Vec::new());
    for (source_row, columns) in matrix.list_sources() {
        if search.work > WORK_FACTOR * matrix.problem.nonzero_count() {
            break;
        } else if columns.iter().all(|&column| search.is_column_allowed(column as usize)) {
            candidates.extend(search.grow_network(source_row, columns));
        }
    }
    candidates
}

/// Counts the columns with over two conservation rows that touch a component.
#[derive(Clone, Copy, Default)]
struct ComponentStatistics {
    /// Those with exactly two rows in the component. Those with the same two count once, because a node and a
    /// coupling row on its arcs also share many columns.
    closed_count: u32,
    open_count: u32,
    /// The closed ones with a *terminal* row outside it, which is the only conservation row of some column.
    terminal_count: u32,
}

struct ClassifiedMatrix<'a> {
    problem: &'a Problem,
    kinds: Vec<RowKind>,
    /// The number of conservation rows of each column.
    degrees: Vec<u32>,
}

impl<'a> ClassifiedMatrix<'a> {
    fn new(problem: &'a Problem, kinds: Vec<RowKind>) -> Self {
        let mut matrix = Self { problem, kinds, degrees: vec![0; problem.column_count()] };
        for row in 0..problem.row_count() {
            if matrix.is_conservation(row) {
                problem.get_row(row).iter().for_each(|(column, _)| matrix.degrees[column] += 1);
            }
        }
        matrix
    }

    fn is_conservation(&self, row: usize) -> bool {
        matches!(self.kinds[row], RowKind::Conservation(_))
    }

    /// Iterates over the entries of `column` in conservation rows.
    fn iterate_entries(&self, column: usize) -> impl Iterator<Item = (usize, f64)> + Clone {
        self.problem.get_column(column).iter().filter(|&(row, _)| self.is_conservation(row))
    }

    /// Iterates over the columns on one side of a conservation row.
    fn iterate_side(&self, row: usize, side: usize) -> impl Iterator<Item = usize> + use<'a> {
        let entries = self.problem.get_row(row).iter();
        entries.filter(move |&(_, value)| get_side(value) == side).map(|(column, _)| column)
    }

    /// A column with two conservation rows joins them into a component. If a component has two rows of most of
    /// the columns that it shares, those are their ends, and their other rows are no nodes.
    fn exclude_coupling_rows(&mut self) {
        let (row_count, columns) = (self.problem.row_count(), 0..self.problem.column_count());
        let shared_columns =
            Vec::from_iter(columns.clone().filter(|&column| self.degrees[column] > 2));
        if shared_columns.is_empty() {
            return;
        }
        let mut components = UnionFind::<u32>::new(row_count);
        for column in columns.clone().filter(|&column| self.degrees[column] == 2) {
            let mut rows = self.iterate_entries(column).map(|(row, _)| row as u32);
            if let Some((first, second)) = rows.next().zip(rows.next()) {
                components.union(first, second);
            }
        }
        let labels = components.into_labeling();
        let mut is_terminal = vec![false; row_count];
        for column in columns.filter(|&column| self.degrees[column] == 1) {
            self.iterate_entries(column).for_each(|(row, _)| is_terminal[row] = true);
        }
        let (mut statistics, mut memberships) =
            (vec![ComponentStatistics::default(); row_count], Vec::new());
        let (mut rows, mut row_pairs) = (Vec::new(), FxHashSet::default());
        for column in shared_columns {
            rows.clear();
            rows.extend(self.iterate_entries(column).map(|(row, _)| row));
            rows.sort_by_key(|&row| labels[row]);
            let count_terminal_rows =
                |rows: &[usize]| rows.iter().filter(|&&row| is_terminal[row]).count();
            let terminal_count = count_terminal_rows(&rows);
            for group in rows.chunk_by(|&first, &second| labels[first] == labels[second]) {
                let label = labels[group[0]];
                let component = &mut statistics[label as usize];
                memberships.push((column, label));
                if group.len() != 2 {
                    component.open_count += 1;
                } else if row_pairs.insert([group[0], group[1]]) {
                    component.closed_count += 1;
                    component.terminal_count +=
                        u32::from(terminal_count > count_terminal_rows(group));
                }
            }
        }
        for (column, label) in memberships {
            let ComponentStatistics { closed_count, open_count, terminal_count } =
                statistics[label as usize];
            if closed_count < 2 || closed_count / MIN_CLOSED_COLUMN_RATIO < open_count {
                continue;
            }
            let is_foreign = |row: usize| labels[row] != label;
            let is_typical = |row: usize| is_terminal[row] == (2 * terminal_count > closed_count);
            rows.clear();
            rows.extend(self.iterate_entries(column).map(|(row, _)| row));
            match rows.iter().filter(|&&row| !is_foreign(row)).count() {
                2 => self.exclude_rows(column, is_foreign),
                // The other end is the row that does not resemble the coupling rows of this component.
                1 if rows.iter().any(|&row| is_foreign(row) && !is_typical(row)) => {
                    self.exclude_rows(column, |row| is_foreign(row) && is_typical(row))
                }
                _ => {}
            }
        }
    }

    fn exclude_rows(&mut self, column: usize, is_excluded: impl Fn(usize) -> bool) {
        for (row, _) in self.problem.get_column(column).iter() {
            if self.is_conservation(row) && is_excluded(row) {
                self.kinds[row] = RowKind::Other;
                self.problem.get_row(row).iter().for_each(|(column, _)| self.degrees[column] -= 1);
            }
        }
    }

    /// Returns the row and the arcs of each possible source, the most likely ones first: the arcs of a true
    /// source have no tail, so they have at most one conservation row.
    fn list_sources(&self) -> Vec<(Option<u32>, &'a [u32])> {
        let problem = self.problem;
        let (mut unit_rows, mut single_columns) = (Vec::new(), Vec::new());
        for (row, &kind) in self.kinds.iter().enumerate() {
            let entries = problem.get_row(row);
            match kind {
                RowKind::Unit { .. } => unit_rows.push((Some(row as u32), entries.indices)),
                RowKind::Conservation(counts) if counts.contains(&1) => {
                    for (index, (column, value)) in entries.iter().enumerate() {
                        if counts[get_side(value)] == 1
                            && self.degrees[column] == 1
                            && problem.column_upper[column] == 1.0
                        {
                            single_columns.push((None, &entries.indices[index..=index]));
                        }
                    }
                }
                _ => {}
            }
        }
        unit_rows.append(&mut single_columns);
        unit_rows.sort_by_cached_key(|source| {
            source.1.iter().any(|&column| self.degrees[column as usize] > 1)
        });
        unit_rows
    }

    /// Returns whether the arcs at the source and at the sink have no conservation row outside `network`.
    fn has_clean_ends(&self, network: &PathNetwork) -> bool {
        network.arcs.iter().all(|arc| {
            let node_count =
                u32::from(arc.tail != 0) + u32::from(arc.head as usize != network.get_sink());
            node_count == 2 || self.degrees[arc.column as usize] == node_count
        })
    }

    /// Adds a unit row whose columns are the arcs into the sink.
    fn add_sink_row(&self, network: &mut PathNetwork) {
        let last_arcs = network.arcs.iter().filter(|arc| arc.head as usize == network.get_sink());
        let mut columns = Vec::from_iter(last_arcs.map(|arc| arc.column));
        columns.sort_unstable();
        for (row, _) in self.problem.get_column(columns[0] as usize).iter() {
            if let RowKind::Unit { is_optional } = self.kinds[row]
                && self.problem.get_row(row).indices == columns
            {
                network.sink_row = Some(row as u32);
                network.is_optional &= is_optional;
                return;
            }
        }
    }
}

/// A conservation row, and its side that has the incoming arcs.
#[derive(Clone, Copy)]
struct Node {
    row: usize,
    in_side: usize,
}

/// The search from one source. Between searches, the arrays have their initial values.
struct Search<'a> {
    matrix: &'a ClassifiedMatrix<'a>,
    /// Whether an arc with a cost is excluded.
    is_cost_free: bool,
    /// The number of reached columns on each side of a row.
    reached_counts: Vec<[u32; 2]>,
    /// The index of a reached column in the list of the current pass, or `NONE`.
    column_indices: Vec<u32>,
    work: usize,
}

impl<'a> Search<'a> {
    fn new(matrix: &'a ClassifiedMatrix<'a>, is_cost_free: bool) -> Self {
        let reached_counts = vec![[0; 2]; matrix.problem.row_count()];
        Self {
            matrix,
            is_cost_free,
            reached_counts,
            column_indices: vec![NONE; matrix.problem.column_count()],
            work: 0,
        }
    }

    fn is_column_allowed(&self, column: usize) -> bool {
        !self.is_cost_free || self.matrix.problem.objective[column] == 0.0
    }

    fn grow_network(
        &mut self,
        source_row: Option<u32>,
        source_columns: &[u32],
    ) -> Option<PathNetwork> {
        let (nodes, columns) = self.list_reachable_nodes(source_columns);
        let nodes = self.select_nodes(nodes, columns.len());
        columns.iter().for_each(|&column| self.column_indices[column as usize] = NONE);
        if nodes.is_empty() {
            return None;
        }
        let (node_rows, arcs) = self.connect_nodes(source_columns, &nodes);
        let is_optional = source_row.is_none_or(|row| {
            self.matrix.kinds[row as usize] == RowKind::Unit { is_optional: true }
        });
        (!node_rows.is_empty()).then_some(PathNetwork {
            source_row,
            node_rows,
            sink_row: None,
            arcs,
            is_optional,
        })
    }

    /// Returns the rows that could be nodes if an arc could have several heads, in topological order, and the
    /// columns that they reach. Leaves the indices of those in `column_indices`.
    fn list_reachable_nodes(&mut self, source_columns: &[u32]) -> (Vec<Node>, Vec<u32>) {
        let (matrix, mut nodes, mut touched_rows) = (self.matrix, Vec::new(), Vec::new());
        let mut columns = source_columns.to_vec();
        for (index, &column) in columns.iter().enumerate() {
            self.column_indices[column as usize] = index as u32;
        }
        let mut next_index = 0;
        while let Some(&column) = columns.get(next_index) {
            next_index += 1;
            self.work += matrix.problem.get_column(column as usize).len();
            for (row, value) in matrix.iterate_entries(column as usize) {
                let (RowKind::Conservation(sizes), in_side) = (matrix.kinds[row], get_side(value))
                else {
                    continue;
                };
                let counts = &mut self.reached_counts[row];
                if *counts == [0; 2] {
                    touched_rows.push(row);
                }
                counts[in_side] += 1;
                // A row whose other side is complete is the tail of `column`.
                if counts[in_side] == sizes[in_side]
                    && counts[1 - in_side] < sizes[1 - in_side]
                    && matrix
                        .iterate_side(row, 1 - in_side)
                        .all(|column| self.is_column_allowed(column))
                {
                    nodes.push(Node { row, in_side });
                    for column in matrix.iterate_side(row, 1 - in_side) {
                        if self.column_indices[column] == NONE {
                            self.column_indices[column] = columns.len() as u32;
                            columns.push(column as u32);
                        }
                    }
                }
            }
        }
        touched_rows.into_iter().for_each(|row| self.reached_counts[row] = [0; 2]);
        (nodes, columns)
    }

    /// Gives each arc at most one head: the one with the longest path after it. A coupling row leads into
    /// another network at a single point, where the search soon ends.
    fn select_nodes(&self, nodes: Vec<Node>, column_count: usize) -> Vec<Node> {
        let iterate_indices = |row, side| {
            self.matrix.iterate_side(row, side).map(|column| self.column_indices[column] as usize)
        };
        let (mut column_depths, mut node_depths) = (vec![0u32; column_count], vec![0; nodes.len()]);
        let mut is_contested = false;
        for (index, &Node { row, in_side }) in nodes.iter().enumerate().rev() {
            let depths = iterate_indices(row, 1 - in_side).map(|column| column_depths[column]);
            node_depths[index] = 1 + depths.max().unwrap_or(0);
            for column in iterate_indices(row, in_side) {
                is_contested |= column_depths[column] > 0;
                column_depths[column] = column_depths[column].max(node_depths[index]);
            }
        }
        if !is_contested {
            return nodes;
        }
        let mut order = Vec::from_iter(0..nodes.len());
        order.sort_by_key(|&index| std::cmp::Reverse(node_depths[index]));
        let mut has_head = vec![false; column_count];
        order.retain(|&index| {
            let Node { row, in_side } = nodes[index];
            let is_free = iterate_indices(row, in_side).all(|column| !has_head[column]);
            iterate_indices(row, in_side).for_each(|column| has_head[column] |= is_free);
            is_free
        });
        order.sort_unstable();
        Vec::from_iter(order.into_iter().map(|index| nodes[index]))
    }

    /// Returns the rows and the arcs of the network of those `nodes` whose incoming arcs all exist and have no head.
    fn connect_nodes(
        &mut self,
        source_columns: &[u32],
        nodes: &[Node],
    ) -> (Vec<u32>, Vec<NetworkArc>) {
        let (matrix, indices) = (self.matrix, &mut self.column_indices);
        let (mut node_rows, mut arcs) = (Vec::new(), Vec::new());
        for &column in source_columns {
            indices[column as usize] = arcs.len() as u32;
            arcs.push(NetworkArc { column, tail: 0, head: NONE });
        }
        for &Node { row, in_side } in nodes {
            let is_open = |column: usize| {
                arcs.get(indices[column] as usize).is_some_and(|arc| arc.head == NONE)
            };
            if !matrix.iterate_side(row, in_side).all(is_open)
                || matrix.iterate_side(row, 1 - in_side).any(|column| indices[column] != NONE)
            {
                continue;
            }
            node_rows.push(row as u32);
            let node = node_rows.len() as u32;
            matrix
                .iterate_side(row, in_side)
                .for_each(|column| arcs[indices[column] as usize].head = node);
            for column in matrix.iterate_side(row, 1 - in_side) {
                indices[column] = arcs.len() as u32;
                arcs.push(NetworkArc { column: column as u32, tail: node, head: NONE });
            }
        }
        for arc in &mut arcs {
            indices[arc.column as usize] = NONE;
            arc.head = arc.head.min(node_rows.len() as u32 + 1);
        }
        (node_rows, arcs)
    }
}

/// A packing row across several networks is also the source of one, made of their pieces. Such a candidate has no
/// node at which paths merge, or ends in the middle of the others, or shares more of its arcs than they do.
fn select_disjoint_networks(
    matrix: &ClassifiedMatrix,
    candidates: Vec<PathNetwork>,
    is_used: &mut [bool],
) -> Vec<PathNetwork> {
    let mut ranks: [Vec<PathNetwork>; 4] = Default::default();
    for network in candidates {
        ranks[2 * usize::from(network.is_tree()) + usize::from(!matrix.has_clean_ends(&network))]
            .push(network);
    }
    let mut networks = Vec::new();
    for candidates in ranks.into_iter().filter(|candidates| !candidates.is_empty()) {
        let mut candidates = Vec::from_iter(
            candidates.into_iter().filter_map(|network| truncate_network(network, is_used)),
        );
        let mut use_counts = vec![0u32; is_used.len()];
        candidates
            .iter()
            .flat_map(PathNetwork::iterate_columns)
            .for_each(|column| use_counts[column] += 1);
        // The score of a candidate is its share of the arcs, times the fraction of its arcs which that is.
        candidates.sort_by_cached_key(|network| {
            let share: f64 =
                network.iterate_columns().map(|column| 1.0 / f64::from(use_counts[column])).sum();
            std::cmp::Reverse((share * share / network.arcs.len() as f64).to_bits())
        });
        for network in candidates {
            if let Some(network) = truncate_network(network, is_used) {
                network.iterate_columns().for_each(|column| is_used[column] = true);
                networks.push(network);
            }
        }
    }
    networks
}

/// Returns `network` without the tails of its used arcs and the nodes after those, if its source and a node remain.
fn truncate_network(network: PathNetwork, is_used: &[bool]) -> Option<PathNetwork> {
    if !network.iterate_columns().any(|column| is_used[column]) {
        return Some(network);
    }
    let mut is_kept = vec![true; network.get_sink() + 1];
    network.arcs.iter().for_each(|arc| is_kept[arc.tail as usize] &= !is_used[arc.column as usize]);
    network.arcs.iter().for_each(|arc| is_kept[arc.head as usize] &= is_kept[arc.tail as usize]);
    let kept_nodes = Vec::from_iter((0..network.get_sink()).filter(|&node| is_kept[node]));
    let renumber =
        |node: u32| kept_nodes.binary_search(&(node as usize)).unwrap_or(kept_nodes.len()) as u32;
    let arcs = network.arcs.iter().filter(|arc| is_kept[arc.tail as usize]);
    (kept_nodes.len() > 1).then(|| PathNetwork {
        node_rows: Vec::from_iter(kept_nodes[1..].iter().map(|&node| network.node_rows[node - 1])),
        arcs: Vec::from_iter(arcs.map(|&arc| NetworkArc {
            tail: renumber(arc.tail),
            head: renumber(arc.head),
            ..arc
        })),
        ..network
    })
}
