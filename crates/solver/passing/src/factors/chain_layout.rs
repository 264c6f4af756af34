//! Selects the values that the lanes of a chain stand for: a window around the relaxation in each layer.

use shunter_simd::LANE_COUNT;

use super::{Chain, Term, chain::Layer, pack_blocks};

/// A window covers this many times the range of the relaxed sums,
const RANGE_FACTOR: f64 = 1.3;
/// and this many more values.
const SPARE_LANE_COUNT: f64 = 7.0;
const MAX_BLOCK_COUNT: usize = 4;

/// Terms with integer activities, and the limits of the sum after them.
pub struct ChainNode {
    pub terms: Vec<Term>,
    pub constant: f64,
    pub bounds: [f64; 2],
    pub unit_cost: f64,
    pub relaxed_sum: f64,
    /// The rows that have the sum as a column, and its coefficients.
    pub priced_entries: Vec<(usize, f64)>,
}

pub enum ChainEnd<'a> {
    /// The first sum equals the last.
    Cycle,
    /// The first sum is 0, and the last has this cost, or is infeasible.
    Cost(&'a dyn Fn(f64) -> Option<f64>),
}

pub struct ChainLayout {
    pub chain: Chain,
    /// By slot, that of its table. A priced sum has none.
    pub peers: Vec<Option<u32>>,
    /// The row of each priced sum, with a term whose slot counts from the first of the chain.
    pub priced_terms: Vec<(usize, Term)>,
}

/// One layer before its window is known.
struct Step<'a> {
    term: Option<&'a Term>,
    /// The node that this step completes.
    node: Option<&'a ChainNode>,
    /// The least and the greatest change of the sum.
    changes: [f64; 2],
    bounds: [f64; 2],
    relaxed_sum: f64,
}

impl Chain {
    pub const MAX_LANE_COUNT: usize = MAX_BLOCK_COUNT * LANE_COUNT;

    /// `nodes` is not empty.
    pub fn create_layout(nodes: &mut [ChainNode], end: ChainEnd) -> ChainLayout {
        // With arrivals before departures, a sum within a node is no lower than both stocks around it.
        for node in &mut *nodes {
            node.terms.sort_by_key(|term| term.get_range().iter().sum::<f64>() < 0.0);
        }
        let (first_bounds, first_sum) = match (&end, nodes.last()) {
            (ChainEnd::Cycle, Some(last)) => (last.bounds, last.relaxed_sum),
            _ => ([0.0; 2], 0.0),
        };
        let steps = list_steps(nodes, first_bounds, first_sum);
        let count_lanes = |step: &Step| {
            let used_count = RANGE_FACTOR * (step.relaxed_sum - step.bounds[0]) + SPARE_LANE_COUNT;
            used_count.min(step.bounds[1] - step.bounds[0] + 1.0) as usize
        };
        let lane_count = steps.iter().map(count_lanes).max().unwrap_or(0);
        let lane_count = lane_count.clamp(LANE_COUNT, Self::MAX_LANE_COUNT).next_power_of_two();
        let width = lane_count as f64;
        let get_offset = |step: &Step| {
            (step.relaxed_sum - 0.5 * width)
                .round()
                .min(step.bounds[1] + 1.0 - width)
                .max(step.bounds[0])
        };
        let last_offset = steps.last().map_or(0.0, get_offset);
        let (mut previous_offset, final_costs) = match end {
            ChainEnd::Cycle => (last_offset, None),
            ChainEnd::Cost(compute_cost) => {
                let costs = Vec::from_iter(
                    (0..lane_count).map(|lane| compute_cost(last_offset + lane as f64)),
                );
                let min_cost = costs.iter().flatten().copied().fold(f64::INFINITY, f64::min);
                let costs =
                    costs.iter().map(|cost| cost.map_or(f32::MAX, |cost| (cost - min_cost) as f32));
                (0.0, Some(pack_blocks(costs, 0.0)))
            }
        };
        let (mut layers, mut shifts) = (Vec::with_capacity(steps.len()), Vec::new());
        let (mut peers, mut priced_terms, mut priced_slots) = (Vec::new(), Vec::new(), Vec::new());
        let relaxed_first_lane =
            ((first_sum - previous_offset).round() as usize).min(lane_count - 1);
        for step in &steps {
            let (offset, activities) =
                (get_offset(step), step.term.map_or(&[][..], |term| &term.activities));
            let entries = step.node.map_or(&[][..], |node| &node.priced_entries);
            layers.push(Layer {
                first_slot: peers.len() as u32,
                first_shift: shifts.len() as u32,
                slot_count: activities.len() as u16,
                price_count: entries.len() as u16,

                max_lane: (step.bounds[1] - offset).clamp(0.0, width) as f32,
                unit_cost: step.node.map_or(0.0, |node| node.unit_cost as f32),
            });
            let base =
                step.node.map_or(0.0, |node| node.constant) + previous_offset - offset + width;
            let get_shift = |activity: &f64| (base + activity).clamp(0.0, 2.0 * width) as u8;
            shifts.extend([0.0].iter().chain(activities).map(get_shift));
            peers.extend(
                step.term
                    .iter()
                    .flat_map(|term| (term.first_slot..).take(activities.len()))
                    .map(Some),
            );
            for &(row, value) in entries {
                let (first_slot, relaxed_activity) = (peers.len() as u32, value * step.relaxed_sum);
                priced_terms
                    .push((row, Term { first_slot, activities: vec![value], relaxed_activity }));
                priced_slots.push((peers.len(), offset as f32));
                peers.push(None);
            }
            previous_offset = offset;
        }
        let chain = Self {
            layers,
            shifts,
            block_count: lane_count / LANE_COUNT,
            final_costs,
            priced_slots,
            relaxed_first_lane,
        };
        ChainLayout { chain, peers, priced_terms }
    }
}

/// Propagates the bounds of the sums in both directions.
fn list_steps(nodes: &[ChainNode], mut bounds: [f64; 2], mut relaxed_sum: f64) -> Vec<Step<'_>> {
    let mut steps = Vec::new();
    for node in nodes {
        for index in 0..node.terms.len().max(1) {
            let (term, node) =
                (node.terms.get(index), Some(node).filter(|_| index + 1 >= node.terms.len()));
            let constant = node.map_or(0.0, |node| node.constant);
            let changes = term.map_or([0.0; 2], Term::get_range).map(|change| change + constant);
            bounds = [bounds[0] + changes[0], bounds[1] + changes[1]];
            relaxed_sum += term.map_or(0.0, |term| term.relaxed_activity);
            if let Some(node) = node {
                bounds = bounds.map(|bound| bound.min(node.bounds[1]).max(node.bounds[0]));
                relaxed_sum = node.relaxed_sum;
            }
            steps.push(Step { term, node, changes, bounds, relaxed_sum });
        }
    }
    for step in steps.iter_mut().rev() {
        step.bounds = bounds.map(|bound| bound.min(step.bounds[1]).max(step.bounds[0]));
        bounds = [step.bounds[0] - step.changes[1], step.bounds[1] - step.changes[0]];
    }
    steps
}
