//! Acyclic networks that carry one unit of flow.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shunter_model::Problem;

/// A column of a [`PathNetwork`]. `tail` is less than `head`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkArc {
    pub column: u32,
    pub tail: u32,
    pub head: u32,
}

/// Rows that say exactly this about nonnegative columns: they are a flow of value 1, or of at most 1 if
/// `is_optional`, from node 0 to the last node. The nodes are in topological order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathNetwork {
    /// The row that limits the arcs from the source. Without it, there is one such arc, with an upper bound of 1.
    pub source_row: Option<u32>,
    /// The flow conservation row of each node from 1 on, except the sink.
    pub node_rows: Vec<u32>,
    /// A row on the arcs into the sink that repeats the source's limit.
    pub sink_row: Option<u32>,
    /// In ascending order of `tail`.
    pub arcs: Vec<NetworkArc>,
    pub is_optional: bool,
}

impl PathNetwork {
    pub fn get_sink(&self) -> usize {
        self.node_rows.len() + 1
    }

    pub fn iterate_rows(&self) -> impl Iterator<Item = u32> {
        self.source_row.into_iter().chain(self.node_rows.iter().copied()).chain(self.sink_row)
    }

    pub fn iterate_columns(&self) -> impl Iterator<Item = usize> {
        self.arcs.iter().map(|arc| arc.column as usize)
    }

    /// Iterates over the entries of `arc` in the rows that are not part of the network.
    pub fn iterate_outside_entries(
        &self,
        problem: &Problem,
        arc: NetworkArc,
    ) -> impl Iterator<Item = (usize, f64)> {
        let get_row = |node: u32| match node as usize {
            0 => self.source_row,
            node if node == self.get_sink() => self.sink_row,
            node => Some(self.node_rows[node - 1]),
        };
        let own_rows = [get_row(arc.tail), get_row(arc.head)];
        let entries = problem.get_column(arc.column as usize).iter();
        entries.filter(move |&(row, _)| !own_rows.contains(&Some(row as u32)))
    }

    /// Returns whether each arc is an integer column whose bounds admit 0 or 1.
    pub fn has_binary_arcs(&self, problem: &Problem) -> bool {
        self.iterate_columns()
            .all(|column| problem.is_integer[column] && has_valid_range(problem, column))
    }

    /// Returns whether the arcs into each node other than the sink have one tail.
    pub fn is_tree(&self) -> bool {
        let mut tails = vec![None; self.get_sink()];
        self.arcs.iter().all(|arc| {
            tails
                .get_mut(arc.head as usize)
                .is_none_or(|tail| *tail.get_or_insert(arc.tail) == arc.tail)
        })
    }

    /// Returns the arcs that lie on a path from the source to the sink whose upper bounds admit a flow of 1.
    pub fn list_live_arcs(&self, problem: &Problem) -> Vec<NetworkArc> {
        let mut arcs = self.arcs.clone();
        let mut is_reached = vec![false; self.get_sink() + 1];
        is_reached[0] = true;
        arcs.retain(|arc| {
            let is_live =
                is_reached[arc.tail as usize] && problem.column_upper[arc.column as usize] >= 1.0;
            is_reached[arc.head as usize] |= is_live;
            is_live
        });
        let mut reaches_sink = vec![false; self.get_sink() + 1];
        reaches_sink[self.get_sink()] = true;
        for arc in arcs.iter().rev() {
            reaches_sink[arc.tail as usize] |= reaches_sink[arc.head as usize];
        }
        arcs.retain(|arc| reaches_sink[arc.head as usize]);
        arcs
    }

    /// Returns the part of an audit record from which the checker derives the network.
    pub(crate) fn create_record(&self) -> Value {
        json!({
            "source_row": self.source_row,
            "source_column": self.source_row.is_none().then(|| self.arcs[0].column),
            "node_rows": self.node_rows,
            "sink_row": self.sink_row,
        })
    }
}

/// Returns whether the bounds of the nonnegative `column` admit 0 or 1.
pub(crate) fn has_valid_range(problem: &Problem, column: usize) -> bool {
    let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
    lower <= 0.0 && upper >= 0.0 || lower <= 1.0 && upper >= 1.0
}

/// Returns the indices of the arcs of a least-weight path from node 0 to `sink`, in reverse order. `arcs` has
/// `(tail, head, weight)` in ascending order of `tail`, with the weight `None` for an arc that may not be used.
pub(crate) fn find_shortest_path<W: Copy + Default + PartialOrd + std::ops::Add<Output = W>>(
    sink: usize,
    arcs: impl Iterator<Item = (u32, u32, Option<W>)>,
) -> Option<Vec<usize>> {
    // The distance of each node, its predecessor and the arc from it.
    let mut labels: Vec<Option<(W, usize, usize)>> = vec![None; sink + 1];
    labels[0] = Some(Default::default());
    for (index, (tail, head, weight)) in arcs.enumerate() {
        if let Some(((distance, ..), weight)) = labels[tail as usize].zip(weight)
            && labels[head as usize].is_none_or(|label| distance + weight < label.0)
        {
            labels[head as usize] = Some((distance + weight, tail as usize, index));
        }
    }
    let (mut path, mut node) = (Vec::new(), sink);
    while node != 0 {
        let (_, predecessor, index) = labels[node]?;
        path.push(index);
        node = predecessor;
    }
    Some(path)
}
