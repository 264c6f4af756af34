//! Groups rows that share many important columns, by multilevel matching.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;

const LEVEL_LIMIT: usize = 40;
/// Only this share of the proposed pairs is merged in one level, so that strong ties go first.
const MERGE_SHARE: f64 = 0.5;
const SIZE_EXPONENT: f64 = 0.5;
/// The relative random variation of the affinities.
const JITTER: f64 = 0.2;
/// Columns of lower weight do not tie rows together.
const MINIMUM_WEIGHT: f64 = 0.02;
const COLUMN_LENGTH_LIMIT: usize = 100;

/// Returns clusters of the rows with a positive entry of `row_sizes`, each within `size_limit`.
pub fn cluster_rows(
    problem: &Problem,
    column_weights: &[f64],
    row_sizes: &[f64],
    size_limit: f64,
    seed: u64,
) -> Vec<Vec<usize>> {
    let rows = (0..row_sizes.len()).filter(|&row| row_sizes[row] > 0.0);
    let mut clusters: Vec<Vec<usize>> = rows.map(|row| vec![row]).collect();
    // A row divides one unit of attraction among its columns, so that a long row ties weakly.
    let get_attraction = |row: usize| {
        1.0 / problem.get_row(row).iter().map(|entry| column_weights[entry.0]).sum::<f64>().max(1.0)
    };
    let attractions: Vec<f64> = (0..row_sizes.len()).map(get_attraction).collect();
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    for _ in 0..LEVEL_LIMIT {
        let sizes: Vec<f64> =
            clusters.iter().map(|rows| rows.iter().map(|&row| row_sizes[row]).sum()).collect();
        let graph = Hypergraph::new(problem, &clusters, column_weights, &attractions);
        let mut pairs = graph.propose_pairs(&sizes, size_limit, &mut random);
        if pairs.is_empty() {
            break;
        }
        pairs.sort_by(|first, second| second.0.total_cmp(&first.0));
        pairs.truncate((MERGE_SHARE * pairs.len() as f64).ceil() as usize);
        let (mut targets, mut sizes): (Vec<usize>, _) = ((0..clusters.len()).collect(), sizes);
        let mut is_merged = vec![false; clusters.len()];
        for (_, source, neighbor) in pairs {
            let target = targets[neighbor];
            if !is_merged[source]
                && sizes[source] + sizes[target] <= size_limit
                && (!is_merged[neighbor] || 2.0 * sizes[source] < sizes[target])
            {
                let rows = std::mem::take(&mut clusters[source]);
                clusters[target].extend(rows);
                sizes[target] += sizes[source];
                (targets[source], is_merged[source], is_merged[target]) = (target, true, true);
            }
        }
        clusters.retain(|rows| !rows.is_empty());
    }
    clusters
}

/// The attraction between clusters and columns, in both directions.
struct Hypergraph {
    columns_by_cluster: Vec<Vec<(u32, f32)>>,
    clusters_by_column: Vec<Vec<(u32, f32)>>,
}

impl Hypergraph {
    fn new(
        problem: &Problem,
        clusters: &[Vec<usize>],
        column_weights: &[f64],
        attractions: &[f64],
    ) -> Self {
        let mut clusters_by_column: Vec<Vec<(u32, f32)>> = vec![Vec::new(); problem.column_count()];
        for (cluster, rows) in (0u32..).zip(clusters) {
            for &row in rows {
                for (column, _) in problem
                    .get_row(row)
                    .iter()
                    .filter(|entry| column_weights[entry.0] >= MINIMUM_WEIGHT)
                {
                    let attraction = (attractions[row] * column_weights[column].sqrt()) as f32;
                    match clusters_by_column[column].last_mut() {
                        Some(last) if last.0 == cluster => last.1 += attraction,
                        _ => clusters_by_column[column].push((cluster, attraction)),
                    }
                }
            }
        }
        let mut columns_by_cluster = vec![Vec::new(); clusters.len()];
        for (column, entries) in (0u32..)
            .zip(&clusters_by_column)
            .filter(|entry| (2..=COLUMN_LENGTH_LIMIT).contains(&entry.1.len()))
        {
            entries.iter().for_each(|&(cluster, attraction)| {
                columns_by_cluster[cluster as usize].push((column, attraction))
            });
        }
        Self { columns_by_cluster, clusters_by_column }
    }

    /// Returns `(score, cluster, neighbor)` for the best neighbor of each cluster that has room.
    fn propose_pairs(
        &self,
        sizes: &[f64],
        size_limit: f64,
        random: &mut impl Rng,
    ) -> Vec<(f64, usize, usize)> {
        let (mut affinities, mut neighbors, mut pairs) =
            (vec![0.0f32; sizes.len()], Vec::new(), Vec::new());
        for (cluster, columns) in self.columns_by_cluster.iter().enumerate() {
            for &(column, attraction) in columns {
                for &(other, other_attraction) in &self.clusters_by_column[column as usize] {
                    neighbors.extend((affinities[other as usize] == 0.0).then_some(other as usize));
                    affinities[other as usize] += attraction * other_attraction;
                }
            }
            let scored = neighbors.drain(..).filter_map(|other| {
                let affinity = f64::from(std::mem::take(&mut affinities[other]))
                    * (1.0 + JITTER * random.random::<f64>());
                let has_room = other != cluster && sizes[cluster] + sizes[other] <= size_limit;
                has_room.then(|| {
                    (affinity / (sizes[cluster] * sizes[other]).powf(SIZE_EXPONENT), cluster, other)
                })
            });
            pairs.extend(scored.max_by(|first, second| first.0.total_cmp(&second.0)));
        }
        pairs
    }
}
