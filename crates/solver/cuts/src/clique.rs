//! Clique cuts: heavy cliques of the conflict graph on the literals with fractional values.

use fixedbitset::FixedBitSet;
use rustc_hash::{FxHashMap, FxHashSet};
use shunter_presolve::{CliqueTable, Literal, convert_clique_to_row};

use crate::{CutKind, accumulator::Inequality, generator::Generator, point::TOLERANCE};

const VERTEX_LIMIT: usize = 8000;
const CUT_LIMIT: usize = 300;
/// The search nodes spent on each start vertex.
const NODE_LIMIT: usize = 100;
const MINIMUM_WEIGHT: f64 = 1.01;

/// Vertices are in descending order of weight.
struct Graph {
    weights: Vec<f64>,
    neighbors: Vec<FixedBitSet>,
}

/// A depth-first search for the heaviest clique that contains the vertices in `path`.
struct Search<'a> {
    graph: &'a Graph,
    path: Vec<usize>,
    best: Vec<usize>,
    best_weight: f64,
    node_count: usize,
}

impl Search<'_> {
    fn extend_path(&mut self, weight: f64, mut candidates: FixedBitSet) {
        self.node_count += 1;
        if weight > self.best_weight {
            self.best_weight = weight;
            self.best.clone_from(&self.path);
        }
        let vertices: Vec<usize> = candidates.ones().collect();
        let mut remaining: f64 = vertices.iter().map(|&vertex| self.graph.weights[vertex]).sum();
        for (index, vertex) in vertices.into_iter().enumerate() {
            if weight + remaining <= self.best_weight || index > 0 && self.node_count > NODE_LIMIT {
                break;
            }
            candidates.toggle(vertex);
            remaining -= self.graph.weights[vertex];
            let mut common = candidates.clone();
            common.intersect_with(&self.graph.neighbors[vertex]);
            self.path.push(vertex);
            self.extend_path(weight + self.graph.weights[vertex], common);
            self.path.pop();
        }
    }
}

impl Generator<'_> {
    /// Cuts are lifted with the literals of value 0, in ascending order of their reduced costs.
    pub fn separate_cliques(&mut self, table: &CliqueTable, row_duals: &[f64]) {
        let point = self.point;
        let get_weight = |literal: Literal| {
            let value = point.variables[literal.get_column()].value;
            if literal.get_value() { value } else { 1.0 - value }
        };
        let mut literals: Vec<Literal> = (0..point.problem.column_count())
            .flat_map(|column| [true, false].map(|value| Literal::new(column, value)))
            .filter(|&literal| {
                get_weight(literal) > TOLERANCE && !table.get_cliques_of(literal).is_empty()
            })
            .collect();
        // A literal of value 1 matters only in a pair that the LP does not know.
        let get_priority = |literal: Literal| {
            if get_weight(literal) < 1.0 - TOLERANCE { get_weight(literal) } else { 0.0 }
        };
        literals.sort_by(|&first, &second| get_priority(second).total_cmp(&get_priority(first)));
        literals.truncate(VERTEX_LIMIT);
        let graph = build_graph(
            table,
            &literals,
            literals.iter().map(|&literal| get_weight(literal)).collect(),
        );
        let (mut seen, mut extension, work_limit) =
            (FxHashSet::default(), table.create_search(), self.get_work_limit());
        for start in 0..literals.len() {
            if self.should_stop(work_limit) || seen.len() >= CUT_LIMIT {
                break;
            }
            let mut search = Search {
                graph: &graph,
                path: vec![start],
                best: Vec::new(),
                best_weight: MINIMUM_WEIGHT,
                node_count: 0,
            };
            search.extend_path(graph.weights[start], graph.neighbors[start].clone());
            self.work +=
                (search.node_count * (8 + graph.neighbors[start].as_slice().len() / 4)) as u64;
            search.best.sort_unstable();
            if search.best.is_empty() || !seen.insert(search.best.clone()) {
                continue;
            }
            let mut clique: Vec<Literal> =
                search.best.iter().map(|&vertex| literals[vertex]).collect();
            extension.extend_clique(&mut clique, |literal| {
                -point.compute_reduced_cost(literal.get_column(), row_duals).abs()
            });
            self.work += std::mem::take(&mut extension.work) / 8;
            let (upper, terms) = convert_clique_to_row(&clique);
            self.add_inequality(&Inequality { terms, upper }, CutKind::Clique);
        }
    }
}

fn build_graph(table: &CliqueTable, literals: &[Literal], weights: Vec<f64>) -> Graph {
    let mut members: FxHashMap<u32, Vec<usize>> = FxHashMap::default();
    for (vertex, &literal) in literals.iter().enumerate() {
        table
            .get_cliques_of(literal)
            .iter()
            .for_each(|&clique| members.entry(clique).or_default().push(vertex));
    }
    let mut neighbors = vec![FixedBitSet::with_capacity(literals.len()); literals.len()];
    for vertices in members.values().filter(|vertices| vertices.len() > 1) {
        let mut clique = FixedBitSet::with_capacity(literals.len());
        vertices.iter().for_each(|&vertex| clique.toggle(vertex));
        vertices.iter().for_each(|&vertex| neighbors[vertex].union_with(&clique));
    }
    for (vertex, neighbors) in
        neighbors.iter_mut().enumerate().filter(|(vertex, neighbors)| neighbors.contains(*vertex))
    {
        neighbors.toggle(vertex);
    }
    Graph { weights, neighbors }
}
