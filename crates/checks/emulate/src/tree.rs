//! A seeded, very unbalanced tree over the integer points `0..point_count`.
//!
//! The model has two integer columns: the point, and its objective. A node is an interval of points,
//! and a leaf is one point, so the whole tree has `2 * point_count - 1` nodes. Point `p` is time slot
//! `2p`, and the node that separates it from the next point is slot `2p + 1`. The nodes of a subtree
//! are therefore consecutive slots, and a prefix sum gives their total time.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shunter_model::{Array, Model, ProblemBuilder, Sense};
use shunter_tree::{Decision, Side};

/// The objective of an ordinary point.
const WORST_OBJECTIVE: f64 = 1_000_000.0;
const OBJECTIVE_SPACING: f64 = 20.0;
/// Without pruning, no bound is closer to the optimum than this.
const UNPRUNED_SLACK: f64 = 10_000.0;
const SLACK_PER_DOUBLING: f64 = 40.0;
/// The node times repeat with this period. It is prime, so points and inner nodes share them.
const TIME_SLOT_COUNT: u64 = 4093;

/// A defect of the solver that the cluster has to survive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// The search fails at this node. Splitting the node in another way avoids it.
    CrashAtNode(Region),
    /// The engine can neither close this point nor branch on it.
    UnsolvablePoint(u64),
    /// Presolve fails, except without its optional reductions.
    CrashInFullPresolve,
    CrashInPresolve,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TreeParameters {
    pub seed: u64,
    pub point_count: u64,
    /// Node times are log-uniform between these two.
    pub min_node_time: Duration,
    pub max_node_time: Duration,
    /// The points that are better than the rest, each with its own objective.
    pub solution_count: u32,
    /// Whether the bounds are tight enough for a good incumbent to prune. The node count then
    /// depends on the order of the search, and each node costs processor time.
    pub has_pruning: bool,
    /// The relative width of the error with which a bound predicts the logarithm of the size.
    pub bound_noise: f64,
    /// What each worker spends before its first node. Racing variants take 0.3 to 1.7 times this.
    pub root_time: Duration,
    /// The share of the tree that stays one node until the rest is searched.
    pub gated_fraction: f64,
    /// The size of the presolved blob.
    pub presolved_bytes: usize,
    /// If present, the model has a reformulation, which takes this long. It has the same tree.
    pub reformulation_time: Option<Duration>,
    /// With tasks: how often their fixings can lead to a further presolve.
    pub max_presolve_count: usize,
    /// Whether the workers also emulate the tasks of a large model.
    pub has_tasks: bool,
    /// With tasks, the workers also exchange the messages of a full-size model, at this multiple of their sizes.
    pub traffic_scale: Option<f64>,
    /// Columns without cost, which lengthen the vectors. Each unit of the objective changes 1% of them.
    pub extra_column_count: usize,
    pub fault: Option<Fault>,
}

impl TreeParameters {
    /// Returns a tree without pruning, whose nodes take 1 microsecond to 10 milliseconds.
    pub fn new(seed: u64, point_count: u64) -> Self {
        Self {
            seed,
            point_count,
            min_node_time: Duration::from_micros(1),
            max_node_time: Duration::from_millis(10),
            solution_count: 20,
            has_pruning: false,
            bound_noise: 0.5,
            root_time: Duration::ZERO,
            gated_fraction: 0.0,
            presolved_bytes: 64,
            reformulation_time: None,
            max_presolve_count: 0,
            has_tasks: false,
            traffic_scale: None,
            extra_column_count: 0,
            fault: None,
        }
    }
}

/// The points `start..end`. It is empty if `start >= end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub start: u64,
    pub end: u64,
}

impl Region {
    pub fn count_points(self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    pub fn split_at(self, point: u64) -> [Self; 2] {
        [Self { end: point, ..self }, Self { start: point, ..self }]
    }
}

pub struct SyntheticTree {
    pub parameters: TreeParameters,
    /// The better points and their objectives, in order of position.
    solutions: Vec<(u64, f64)>,
    /// The nanoseconds of the slots before each index.
    time_prefix_sums: Vec<u64>,
}

impl SyntheticTree {
    pub fn new(parameters: TreeParameters) -> Self {
        let (seed, point_count) = (parameters.seed, parameters.point_count);
        assert!((1..1 << 53).contains(&point_count), "point_count is {point_count}");
        let mut solutions: Vec<_> = (1..=u64::from(parameters.solution_count))
            .map(|rank| {
                let point = (draw_uniform(seed, [1, rank, 0]) * point_count as f64) as u64;
                (point, WORST_OBJECTIVE - OBJECTIVE_SPACING * rank as f64)
            })
            .collect();
        solutions.sort_by_key(|&(point, _)| point);
        let min_nanoseconds = parameters.min_node_time.as_nanos() as f64;
        let ratio = parameters.max_node_time.div_duration_f64(parameters.min_node_time);
        let mut time_prefix_sums = vec![0];
        for slot in 0..TIME_SLOT_COUNT {
            let nanoseconds = min_nanoseconds * ratio.powf(draw_uniform(seed, [2, slot, 0]));
            time_prefix_sums.push(time_prefix_sums[slot as usize] + nanoseconds as u64);
        }
        Self { parameters, solutions, time_prefix_sums }
    }

    /// Returns the blob to submit. Emulated workers read the parameters from it.
    pub fn encode_model(&self) -> Vec<u8> {
        let mut builder = ProblemBuilder::default();
        builder.add_column(0.0, 0.0, (self.parameters.point_count - 1) as f64, true);
        builder.add_column(1.0, 0.0, WORST_OBJECTIVE, true);
        let extra_indices = 0..self.parameters.extra_column_count;
        extra_indices
            .clone()
            .for_each(|_| _ = builder.add_column(0.0, 0.0, WORST_OBJECTIVE, false));
        let extra_names = extra_indices.map(|index| format!("extra{index}"));
        let model = Model {
            name: serde_json::to_string(&self.parameters).expect("the parameters are plain data"),
            sense: Sense::Minimize,
            problem: builder.build(),
            column_names: ["point".into(), "objective".into()]
                .into_iter()
                .chain(extra_names)
                .collect(),
            row_names: Vec::new(),
        };
        model.encode_blob()
    }

    pub(crate) fn iter_values(&self, point: u64, objective: f64) -> impl Iterator<Item = f64> {
        let get_extra_value = move |index| ((objective as usize + index) / 100) as f64 + 0.5;
        [point as f64, objective]
            .into_iter()
            .chain((0..self.parameters.extra_column_count).map(get_extra_value))
    }

    pub(crate) fn decode_model(blob: bytes::Bytes) -> Result<Self, String> {
        let model =
            Model::decode_blob(Array::from_owner(blob)).map_err(|error| error.to_string())?;
        let parameters = serde_json::from_str(&model.name)
            .map_err(|error| format!("the model is not a synthetic tree: {error}"))?;
        Ok(Self::new(parameters))
    }

    pub fn get_region(&self, path: &[Decision]) -> Region {
        let root = Region { start: 0, end: self.parameters.point_count };
        path.iter().fold(root, |region, decision| {
            let point = (decision.branch.value + 1).max(0) as u64;
            match decision.side {
                Side::Down => Region { end: region.end.min(point), ..region },
                Side::Up => Region { start: region.start.max(point), ..region },
            }
        })
    }

    /// Returns the best point of `region` and its objective, unless `region` is empty.
    pub fn find_best_point(&self, region: Region) -> Option<(u64, f64)> {
        let first_index = self.solutions.partition_point(|&(point, _)| point < region.start);
        let solutions =
            self.solutions[first_index..].iter().take_while(|(point, _)| *point < region.end);
        let ordinary = (region.count_points() > 0).then_some((region.start, WORST_OBJECTIVE));
        solutions.copied().chain(ordinary).min_by(|first, second| first.1.total_cmp(&second.1))
    }

    pub fn get_optimum(&self) -> f64 {
        WORST_OBJECTIVE - OBJECTIVE_SPACING * f64::from(self.parameters.solution_count)
    }

    /// Returns the number of nodes without pruning.
    pub fn count_nodes(&self) -> u64 {
        2 * self.parameters.point_count - 1
    }

    /// Returns the time that one thread of speed 1 needs for the subtree of `region`, unpruned.
    pub fn get_subtree_time(&self, region: Region) -> Duration {
        self.sum_slot_times(2 * region.start, 2 * region.end - 1)
    }

    /// Returns the first point of the up child of `region`, which has at least two points.
    pub fn choose_split_point(&self, region: Region) -> u64 {
        let gate_start = self.get_gated_region().start;
        if region == self.get_region(&[]) && (1..region.end).contains(&gate_start) {
            return gate_start;
        }
        // The smaller child holds under 1% of the points at more than a quarter of the nodes.
        let draw = 2.0 * draw_uniform(self.parameters.seed, [3, region.start, region.end]) - 1.0;
        let smaller_count =
            1 + (0.5 * draw.abs().powi(3) * (region.count_points() - 1) as f64) as u64;
        if draw < 0.0 { region.start + smaller_count } else { region.end - smaller_count }
    }

    /// Returns a valid bound that falls with the size of `region`, with noise.
    pub fn get_bound(&self, region: Region) -> f64 {
        let draw = draw_uniform(self.parameters.seed, [4, region.start, region.end]);
        let noise = 1.0 + self.parameters.bound_noise * (draw - 0.5);
        let slack = (SLACK_PER_DOUBLING * noise * (region.count_points() as f64).log2()).floor();
        match self.find_best_point(region) {
            Some((_, objective)) if self.parameters.has_pruning => objective - slack,
            _ => self.get_optimum() - UNPRUNED_SLACK - slack,
        }
    }

    /// Returns the number of nodes that any search has to evaluate in order to prove `bound`.
    pub fn count_nodes_below(&self, bound: f64) -> u64 {
        let (mut regions, mut count) = (vec![self.get_region(&[])], 0);
        while let Some(region) = regions.pop() {
            if self.get_bound(region) < bound && region.count_points() > 1 {
                count += 1;
                regions.extend(region.split_at(self.choose_split_point(region)));
            }
        }
        count
    }

    pub(crate) fn get_gated_region(&self) -> Region {
        let TreeParameters { point_count, gated_fraction, .. } = self.parameters;
        Region {
            start: point_count - (gated_fraction * point_count as f64) as u64,
            end: point_count,
        }
    }

    pub fn get_root_time(&self, racing_variant: u32) -> Duration {
        let draw = draw_uniform(self.parameters.seed, [5, racing_variant.into(), 0]);
        self.parameters.root_time.mul_f64(if racing_variant == 0 { 1.0 } else { 0.3 + 1.4 * draw })
    }

    pub(crate) fn sum_slot_times(&self, start_slot: u64, end_slot: u64) -> Duration {
        let sum_prefix = |slot: u64| {
            let period_sum = u128::from(self.time_prefix_sums[TIME_SLOT_COUNT as usize]);
            u128::from(slot / TIME_SLOT_COUNT) * period_sum
                + u128::from(self.time_prefix_sums[(slot % TIME_SLOT_COUNT) as usize])
        };
        Duration::from_nanos_u128(sum_prefix(end_slot) - sum_prefix(start_slot))
    }
}

/// Hashes `keys` to a number in `0.0..1.0`, with the finalizer of SplitMix64.
fn draw_uniform(seed: u64, keys: [u64; 3]) -> f64 {
    let hash = keys.into_iter().fold(seed, |state, key| {
        let mut mixed = (state ^ key).wrapping_add(0x9e37_79b9_7f4a_7c15);
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    });
    (hash >> 11) as f64 / (1_u64 << 53) as f64
}
