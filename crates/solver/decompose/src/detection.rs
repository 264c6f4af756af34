//! Finds blocks from the nonzero pattern alone, deterministically.
//!
//! Rows and columns are the vertices of a bipartite graph. Each level clusters the clusters of the
//! previous one, so as to minimize `links + resolution * sum(size * ln(size))`, and lowers the
//! resolution. Blocks are the clusters of the first level that the next one hardly changes.

use petgraph::unionfind::UnionFind;
use shunter_model::Problem;

use crate::Partition;

const INITIAL_RESOLUTION: f64 = 0.03;
const RESOLUTION_FACTOR: f64 = 0.75;
const MAX_LEVEL_COUNT: usize = 24;
const SWEEP_COUNT: usize = 2;
/// A level ends with the first pass that leaves more than this fraction of the clusters.
const STABLE_COUNT_FRACTION: f64 = 0.97;
/// A longer row or column is left out of the graph, where its edges would have almost no weight.
const MAX_DEGREE: usize = 2000;
/// A level is stable if the next one lowers the entropy of the cluster sizes by less than this.
const STABLE_ENTROPY_LOSS: f64 = 0.1;
const CHANCE_ENTROPY_LOSS: f64 = 0.3;
const FRAGMENT_DENSITY_FACTOR: f64 = 1.5;
const FRAGMENT_WEIGHT_FACTOR: f64 = 2.5;
/// In vertices. Cuts describe smaller blocks as well, and larger ones are too hard without a natural
/// boundary.
const MIN_TYPICAL_SIZE: f64 = 100.0;
const MAX_UNSTABLE_SIZE: f64 = 20_000.0;
/// An error in the multiplier of an equation with unbounded columns can make a block unbounded.
const RAY_LINK_WEIGHT: f32 = 3.0;
/// The entropy of two clusters with 80% and 20% of the vertices.
const MIN_ENTROPY: f64 = 0.5;
/// Components with this entropy, that of 8 equal ones, are not divided further.
const COMPONENT_ENTROPY: f64 = 2.07;
/// The most linking rows and shared columns per row of the problem.
const MAX_LINK_FRACTION: f64 = 0.25;
/// A block with more of the columns is as hard as the problem.
const MAX_BLOCK_FRACTION: f64 = 0.7;
/// Smaller clusters than this fraction of the vertices are packed together.
const MIN_BLOCK_FRACTION: f64 = 1.0 / 4000.0;

/// Returns the blocks of `problem`, or `None` if it has no block structure.
pub fn detect_partition(problem: &Problem) -> Option<Partition> {
    let mut detector = PartitionDetector::new(problem);
    while detector.advance_level() {}
    detector.build_partition(problem)
}

/// Returns whether `problem` falls into unconnected parts, none of which is nearly all of it.
pub fn has_independent_blocks(problem: &Problem) -> bool {
    Clustering::from_components(problem).compute_entropy() >= MIN_ENTROPY
}

/// A detection that can pause after each level, which takes a few passes over the nonzeros.
pub(crate) struct PartitionDetector {
    components: Clustering,
    /// `None` if the components are the blocks.
    search: Option<LevelSearch>,
}

impl PartitionDetector {
    pub fn new(problem: &Problem) -> Self {
        let components = Clustering::from_components(problem);
        let is_divided = components.compute_entropy() >= COMPONENT_ENTROPY;
        Self { components, search: (!is_divided).then(|| LevelSearch::new(Graph::new(problem))) }
    }

    /// Returns whether another level follows.
    pub fn advance_level(&mut self) -> bool {
        self.search.as_mut().is_some_and(LevelSearch::advance_level)
    }

    pub fn build_partition(self, problem: &Problem) -> Option<Partition> {
        let components = self.components;
        let Some(search) = self.search else {
            return Some(components.convert_to_partition(problem));
        };
        let is_useful = |partition: &Partition| {
            let summary = partition.summarize_blocks(problem);
            let link_count = summary.linking_row_count + summary.shared_column_count;
            summary.block_count > 1
                && summary.max_block_column_count as f64
                    <= MAX_BLOCK_FRACTION * problem.column_count() as f64
                && link_count as f64 <= MAX_LINK_FRACTION * problem.row_count() as f64
        };
        let clustering = search.build_clustering();
        let partition = clustering.map(|clustering| clustering.convert_to_partition(problem));
        partition.filter(is_useful).or_else(|| {
            (components.compute_entropy() >= MIN_ENTROPY)
                .then(|| components.convert_to_partition(problem))
                .filter(is_useful)
        })
    }
}

/// The search for a stable level.
struct LevelSearch {
    graph: Graph,
    clustering: Clustering,
    resolution: f64,
    entropy: f64,
    level_count: usize,
    /// The clustering with the lowest loss, after that loss.
    best: Option<(f64, Clustering)>,
}

impl LevelSearch {
    fn new(graph: Graph) -> Self {
        let clustering = Clustering::from_labels(graph.iter_initial_labels());
        Self {
            graph,
            clustering,
            resolution: INITIAL_RESOLUTION,
            entropy: f64::INFINITY,
            level_count: 0,
            best: None,
        }
    }

    /// Returns whether another level follows.
    fn advance_level(&mut self) -> bool {
        let Self { ref graph, ref clustering, resolution, entropy, .. } = *self;
        let quotient = graph.contract_clusters(clustering);
        let link_count = quotient.sum_weights() / 2.0;
        let parents = quotient.merge_until_stable(&clustering.sizes, resolution);
        let next = clustering.merge_clusters(graph, &parents);
        let next_entropy = next.compute_entropy();
        // Few clusters are more often stable by chance, and links weaken the bound.
        let loss = (entropy - next_entropy).max(0.0)
            + CHANCE_ENTROPY_LOSS / entropy.exp()
            + link_count / graph.row_count as f64;
        tracing::trace!(resolution, link_count, block_count = entropy.exp(), loss, "level");
        let typical_size = graph.count_vertices() as f64 / entropy.exp();
        let is_candidate = link_count <= MAX_LINK_FRACTION * graph.row_count as f64
            && typical_size >= MIN_TYPICAL_SIZE
            && (typical_size <= MAX_UNSTABLE_SIZE || entropy - next_entropy < STABLE_ENTROPY_LOSS);
        let best_loss = self.best.as_ref().map_or(f64::INFINITY, |best| best.0);
        if best_loss < STABLE_ENTROPY_LOSS && loss >= 0.5 * best_loss {
            return false;
        }
        let clustering = std::mem::replace(&mut self.clustering, next);
        if is_candidate && loss < best_loss {
            self.best = Some((loss, clustering));
        }
        (self.entropy, self.resolution) = (next_entropy, resolution * RESOLUTION_FACTOR);
        self.level_count += 1;
        !(self.entropy < MIN_ENTROPY || self.level_count == MAX_LEVEL_COUNT)
    }

    fn build_clustering(self) -> Option<Clustering> {
        let (graph, (_, clustering)) = (&self.graph, self.best?);
        Some(merge_split_networks(
            graph,
            merge_fragments(graph, merge_fragments(graph, clustering)),
        ))
    }
}

/// Merges the clusters that an unbounded column in an equation connects, unless such links are the rule.
fn merge_split_networks(graph: &Graph, clustering: Clustering) -> Clustering {
    let (labels, cluster_count) = (&clustering.labels, clustering.sizes.len());
    let mut sets = UnionFind::<usize>::new(cluster_count);
    for row in (0..graph.row_count).filter(|&row| graph.is_ray_prone[row]) {
        for (column, _) in graph.iter_edges(row).filter(|edge| graph.is_ray_prone[edge.0]) {
            sets.union(labels[row] as usize, labels[column] as usize);
        }
    }
    let parents = Vec::from_iter((0..cluster_count).map(|cluster| sets.find_mut(cluster) as u32));
    let merged = clustering.merge_clusters(graph, &parents);
    if clustering.compute_entropy() - merged.compute_entropy() < CHANCE_ENTROPY_LOSS {
        merged
    } else {
        clustering
    }
}

/// Merges each cluster with its closest neighbour if they have unusually many links, in all or per vertex.
fn merge_fragments(graph: &Graph, clustering: Clustering) -> Clustering {
    let (quotient, sizes) = (graph.contract_clusters(&clustering), &clustering.sizes);
    let density = quotient.sum_weights() / sizes.iter().sum::<f64>();
    let find_closest = |cluster| {
        quotient
            .iter_edges(cluster)
            .max_by(|left, right| left.1.total_cmp(&right.1))
            .map(|(other, weight)| (f64::from(weight), cluster, other))
    };
    let mut pairs: Vec<_> = (0..sizes.len()).filter_map(find_closest).collect();
    pairs.sort_by(|left, right| left.0.total_cmp(&right.0));
    let median_weight = pairs.get(pairs.len() / 2).map_or(0.0, |pair| pair.0);
    let mut sets = UnionFind::<usize>::new(sizes.len());
    for (weight, cluster, other) in pairs {
        if weight
            > (FRAGMENT_DENSITY_FACTOR * density * sizes[cluster])
                .min(FRAGMENT_WEIGHT_FACTOR * (median_weight + 1.0))
        {
            sets.union(cluster, other);
        }
    }
    let parents: Vec<_> = (0..sizes.len()).map(|cluster| sets.find_mut(cluster) as u32).collect();
    clustering.merge_clusters(graph, &parents)
}

/// The label of a vertex outside the graph.
const NO_LABEL: u32 = u32::MAX;

/// The cluster of each row, followed by that of each column.
struct Clustering {
    labels: Vec<u32>,
    sizes: Vec<f64>,
}

impl Clustering {
    /// Numbers the distinct `labels` from 0. Each is below their count, or [`NO_LABEL`].
    fn from_labels(labels: impl IntoIterator<Item = u32>) -> Self {
        let mut labels = Vec::from_iter(labels);
        let (mut clusters, mut sizes) = (vec![NO_LABEL; labels.len()], Vec::new());
        for label in labels.iter_mut().filter(|label| **label != NO_LABEL) {
            let cluster = &mut clusters[*label as usize];
            if *cluster == NO_LABEL {
                *cluster = sizes.len() as u32;
                sizes.push(0.0);
            }
            sizes[*cluster as usize] += 1.0;
            *label = *cluster;
        }
        Self { labels, sizes }
    }

    fn from_components(problem: &Problem) -> Self {
        let (row_count, vertex_count) =
            (problem.row_count(), problem.row_count() + problem.column_count());
        let mut sets = UnionFind::<usize>::new(vertex_count);
        for row in 0..row_count {
            for &column in problem.get_row(row).indices {
                sets.union(row, row_count + column as usize);
            }
        }
        Self::from_labels((0..vertex_count).map(|vertex| sets.find_mut(vertex) as u32))
    }

    /// Replaces each cluster with its entry in `parents`, and refines the boundaries.
    fn merge_clusters(&self, graph: &Graph, parents: &[u32]) -> Self {
        let get_parent = |&label: &u32| parents.get(label as usize).copied().unwrap_or(NO_LABEL);
        let mut labels: Vec<_> = self.labels.iter().map(get_parent).collect();
        graph.refine_labels(&mut labels, parents.len());
        Self::from_labels(labels)
    }

    fn compute_entropy(&self) -> f64 {
        let total: f64 = self.sizes.iter().sum();
        self.sizes.iter().map(|size| size / total * (total / size).ln()).sum()
    }

    /// Maps each cluster to the first one of its pack.
    fn pack_small_clusters(&self) -> Vec<u32> {
        let min_size = MIN_BLOCK_FRACTION * self.labels.len() as f64;
        let (mut pack, mut pack_size) = (0, f64::INFINITY);
        let assign_pack = |(cluster, &size): (u32, &f64)| {
            if size >= min_size {
                return cluster;
            } else if pack_size >= min_size {
                (pack, pack_size) = (cluster, 0.0);
            }
            pack_size += size;
            pack
        };
        (0..).zip(&self.sizes).map(assign_pack).collect()
    }

    /// Each nonzero between two clusters needs a linking row or a shared column. A row becomes a linking
    /// row if that replaces more than about one shared column.
    fn convert_to_partition(&self, problem: &Problem) -> Partition {
        let (row_labels, column_labels) = self.labels.split_at(problem.row_count());
        let count_cut_entries = |column: usize| {
            let labels =
                problem.get_column(column).indices.iter().map(|&row| row_labels[row as usize]);
            labels.filter(|&label| label != column_labels[column]).count() as f32
        };
        let cut_degrees: Vec<f32> = (0..problem.column_count()).map(count_cut_entries).collect();
        let packs = self.pack_small_clusters();
        let get_label = |row: usize| {
            let columns = problem.get_row(row).indices.iter().map(|&column| column as usize);
            let cut_columns = columns.filter(|&column| column_labels[column] != row_labels[row]);
            let shared_count: f32 = cut_columns.map(|column| 1.0 / cut_degrees[column]).sum();
            packs.get(row_labels[row] as usize).copied().filter(|_| shared_count < 1.0)
        };
        Partition::from_labels((0..problem.row_count()).map(get_label)).absorb_linking_rows(problem)
    }
}

/// An undirected graph with both directions of each edge.
#[derive(Default)]
struct Graph {
    starts: Vec<usize>,
    neighbours: Vec<u32>,
    weights: Vec<f32>,
    row_count: usize,
    /// Marks the equations and the unbounded columns. It is empty in a quotient graph.
    is_ray_prone: Vec<bool>,
}

impl Graph {
    /// The weight of a nonzero is the reciprocal of the length of its row or column, whichever is longer.
    fn new(problem: &Problem) -> Self {
        let row_count = problem.row_count();
        let get_vector = |vertex: usize| match vertex.checked_sub(row_count) {
            Some(column) => (problem.get_column(column).indices, 0),
            None => (problem.get_row(vertex).indices, row_count as u32),
        };
        let vertices = 0..row_count + problem.column_count();
        let degrees: Vec<u32> =
            vertices.clone().map(|vertex| get_vector(vertex).0.len() as u32).collect();
        let is_equation =
            (0..row_count).map(|row| (problem.row_upper[row] - problem.row_lower[row]).is_finite());
        let is_unbounded = (0..problem.column_count()).map(|column| {
            (problem.column_upper[column] - problem.column_lower[column]).is_infinite()
        });
        let is_ray_prone = is_equation.chain(is_unbounded).collect();
        let mut graph = Self { starts: vec![0], row_count, is_ray_prone, ..Self::default() };
        for vertex in vertices {
            let (indices, offset) = get_vector(vertex);
            for neighbour in indices.iter().map(|index| index + offset) {
                let degree = degrees[vertex].max(degrees[neighbour as usize]);
                if degree as usize <= MAX_DEGREE {
                    graph.neighbours.push(neighbour);
                    graph.weights.push(1.0 / degree as f32);
                }
            }
            graph.starts.push(graph.neighbours.len());
        }
        graph
    }

    fn sum_weights(&self) -> f64 {
        self.weights.iter().copied().map(f64::from).sum()
    }

    fn count_vertices(&self) -> usize {
        self.starts.len() - 1
    }

    fn get_neighbours(&self, vertex: usize) -> &[u32] {
        &self.neighbours[self.starts[vertex]..self.starts[vertex + 1]]
    }

    fn iter_edges(&self, vertex: usize) -> impl Iterator<Item = (usize, f32)> {
        let neighbours = self.get_neighbours(vertex).iter().map(|&neighbour| neighbour as usize);
        neighbours.zip(self.weights[self.starts[vertex]..].iter().copied())
    }

    fn iter_initial_labels(&self) -> impl Iterator<Item = u32> {
        (0..self.count_vertices()).map(|vertex| {
            if self.get_neighbours(vertex).is_empty() { NO_LABEL } else { vertex as u32 }
        })
    }

    /// Returns the graph of the clusters. A weight estimates the smallest vertex cover of the nonzeros
    /// between two clusters, which is the number of links between them.
    fn contract_clusters(&self, clustering: &Clustering) -> Self {
        let labels = &clustering.labels;
        let count_cut_edges = |vertex: usize| {
            let neighbours = self.get_neighbours(vertex).iter();
            neighbours.filter(|&&other| labels[other as usize] != labels[vertex]).count() as u16
        };
        let degrees: Vec<_> = (0..self.count_vertices()).map(count_cut_edges).collect();
        self.build_quotient(
            clustering,
            |vertex| degrees[vertex] > 0,
            |vertex, other, _| {
                let is_ray_prone = self.is_ray_prone[vertex] && self.is_ray_prone[other];
                (if is_ray_prone { RAY_LINK_WEIGHT } else { 1.0 })
                    / f32::from(degrees[vertex].max(degrees[other]))
            },
        )
    }

    /// Sums `get_weight(vertex, neighbour, weight)` over the edges between each two clusters.
    fn build_quotient(
        &self,
        clustering: &Clustering,
        has_cut_edge: impl Fn(usize) -> bool,
        get_weight: impl Fn(usize, usize, f32) -> f32,
    ) -> Self {
        let labels = &clustering.labels;
        let mut boundary: Vec<(u32, u32)> = (labels.iter().copied().zip(0..))
            .filter(|&(_, vertex)| has_cut_edge(vertex as usize))
            .collect();
        boundary.sort_unstable();
        let mut boundary = boundary.into_iter().peekable();
        let mut quotient = Self { starts: vec![0], ..Self::default() };
        let mut sums = WeightSums::new(clustering.sizes.len());
        for cluster in 0..clustering.sizes.len() as u32 {
            while let Some((_, vertex)) = boundary.next_if(|&(label, _)| label == cluster) {
                for (other, weight) in self.iter_edges(vertex as usize) {
                    if labels[other] != cluster {
                        sums.add_weight(labels[other], get_weight(vertex as usize, other, weight));
                    }
                }
            }
            for (label, weight) in sums.drain_weights() {
                quotient.neighbours.push(label);
                quotient.weights.push(weight);
            }
            quotient.starts.push(quotient.neighbours.len());
        }
        quotient
    }

    /// Repeats [`Self::merge_vertices`] on the resulting clusters, with the sums of the weights.
    fn merge_until_stable(&self, sizes: &[f64], resolution: f64) -> Vec<u32> {
        let mut clustering = Clustering::from_labels(self.merge_vertices(sizes, resolution));
        if clustering.sizes.len() as f64 > STABLE_COUNT_FRACTION * sizes.len() as f64 - 0.5 {
            return clustering.labels;
        }
        clustering.sizes.fill(0.0);
        for (&label, size) in clustering.labels.iter().zip(sizes) {
            clustering.sizes[label as usize] += size;
        }
        let quotient = self.build_quotient(&clustering, |_| true, |_, _, weight| weight);
        let parents = quotient.merge_until_stable(&clustering.sizes, resolution);
        clustering.labels.iter().map(|&label| parents[label as usize]).collect()
    }

    /// Moves each vertex to the adjacent cluster that lowers the objective most. Returns their labels.
    fn merge_vertices(&self, sizes: &[f64], resolution: f64) -> Vec<u32> {
        let mut labels: Vec<u32> = (0..sizes.len() as u32).collect();
        let (mut totals, mut sums) = (sizes.to_vec(), WeightSums::new(sizes.len()));
        let compute_term = |size: f64| resolution * size * size.max(1.0).ln();
        for _ in 0..SWEEP_COUNT {
            for (vertex, &size) in sizes.iter().enumerate() {
                let current = labels[vertex];
                totals[current as usize] -= size;
                let compute_gain = |label: u32, weight: f32| {
                    let total = totals[label as usize];
                    f64::from(weight) - compute_term(total + size) + compute_term(total)
                };
                self.iter_edges(vertex)
                    .for_each(|(other, weight)| sums.add_weight(labels[other], weight));
                let mut best = (current, compute_gain(current, sums.weights[current as usize]));
                for (label, weight) in sums.drain_weights() {
                    let gain = compute_gain(label, weight);
                    if gain > best.1 {
                        best = (label, gain);
                    }
                }
                labels[vertex] = best.0;
                totals[best.0 as usize] += size;
            }
        }
        labels
    }

    /// Moves each vertex to the cluster that has most of its edge weight.
    fn refine_labels(&self, labels: &mut [u32], label_count: usize) {
        let mut sums = WeightSums::new(label_count);
        for vertex in (0..self.count_vertices()).rev() {
            self.iter_edges(vertex)
                .for_each(|(other, weight)| sums.add_weight(labels[other], weight));
            let mut best_weight = sums.weights.get(labels[vertex] as usize).copied().unwrap_or(0.0);
            for (label, weight) in sums.drain_weights() {
                if weight > best_weight {
                    (labels[vertex], best_weight) = (label, weight);
                }
            }
        }
    }
}

/// A sparse accumulator of positive weights by label.
struct WeightSums {
    weights: Vec<f32>,
    labels: Vec<u32>,
}

impl WeightSums {
    fn new(label_count: usize) -> Self {
        Self { weights: vec![0.0; label_count], labels: Vec::new() }
    }

    fn add_weight(&mut self, label: u32, weight: f32) {
        let sum = &mut self.weights[label as usize];
        if *sum == 0.0 {
            self.labels.push(label);
        }
        *sum += weight;
    }

    fn drain_weights(&mut self) -> impl Iterator<Item = (u32, f32)> {
        self.labels
            .drain(..)
            .map(|label| (label, std::mem::take(&mut self.weights[label as usize])))
    }
}
