//! Lifted hulls: appends the facets of integer blocks, and copies them onto the alternatives of a choice.
//!
//! A block is a covering row on a few integer columns, such as the power that the locomotives of a train need.
//! Its relaxation lets one connection bring half a consist, and another connection the other half. If the flows
//! `f` of the switch `s` alone supply the block whenever `s` is 1, each facet `a * x >= b` with `a >= 0` gives
//! `a * f >= b * s`. A connection supplies two blocks, so it gets the facets of what both need.

mod detection;
mod dominant;

use std::hash::Hash;

use rustc_hash::FxHashMap;
use shunter_parallel::{map_indices, map_items};

use self::{
    detection::{Alternative, Block, ColumnSum, detect_blocks, sort_distinct},
    dominant::{
        Facet, Point, compute_dominant_facets, intersect_dominants, project_point,
        select_minimal_points,
    },
};
use crate::{
    extension::{Extension, Row},
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(pub(crate) SWITCH, "structure.hulls", true, "Facets of small integer blocks, also on the alternatives of a choice");

/// The enumeration of all distinct blocks may visit this many rows for each nonzero of the problem.
const ENUMERATION_WORK_PER_NONZERO: usize = 200;
const MAX_BLOCK_WORK: usize = 200_000;
/// The hull of more minimal points has too many facets.
const MAX_POINT_COUNT: usize = 120;
/// The appended rows have at most this many times the nonzeros of the problem.
const MAX_GROWTH_FACTOR: usize = 4;
/// With a smaller growth of the nonzeros, blocks are so rare that the first cut rounds find their facets.
const MIN_GROWTH_FRACTION: f64 = 0.1;

/// The result of a function for each of some keys, computed once for equal keys.
struct DistinctResults<R> {
    /// The index in `results` for each key.
    indices: Vec<usize>,
    results: Vec<R>,
}

impl<R: Send> DistinctResults<R> {
    /// `compute` also gets the count of the distinct keys.
    fn compute<K: Eq + Hash + Clone + Send>(
        keys: impl IntoIterator<Item = K>,
        compute: impl Fn(K, usize) -> R + Sync,
    ) -> Self {
        let (mut index_by_key, mut distinct_keys) = (FxHashMap::default(), Vec::new());
        let insert_key = |key: K| {
            *index_by_key.entry(key).or_insert_with_key(|key| {
                distinct_keys.push(key.clone());
                distinct_keys.len() - 1
            })
        };
        let indices = keys.into_iter().map(insert_key).collect();
        let count = distinct_keys.len();
        Self { indices, results: map_items(distinct_keys, |key| compute(key, count)) }
    }

    fn get_result(&self, key_index: usize) -> &R {
        &self.results[self.indices[key_index]]
    }
}

/// A vector of sums that is in the dominant of each of `demands`, if `switch` is 1 or `None`.
struct Hull<'a> {
    coordinates: Vec<&'a ColumnSum>,
    switch: Option<u32>,
    demands: Vec<Demand<'a>>,
    /// Empty unless the context is audited.
    premises: Vec<u32>,
}

/// The minimal points of a block, projected on the coordinates of a [`Hull`].
#[derive(Clone, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Demand<'a> {
    points: &'a [Point],
    masks: Vec<u8>,
    unsupplied_mask: u8,
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let blocks = detect_blocks(context);
    let total_work =
        ENUMERATION_WORK_PER_NONZERO * context.problem.nonzero_count() + MAX_BLOCK_WORK;
    let points =
        DistinctResults::compute(blocks.iter().map(|block| &block.system), |system, count| {
            let work_limit =
                if context.should_stop() { 0 } else { MAX_BLOCK_WORK.min(total_work / count) };
            system.list_minimal_points(work_limit).filter(|points| points.len() <= MAX_POINT_COUNT)
        });
    let blocks = blocks.iter().enumerate();
    let blocks = Vec::from_iter(
        blocks.filter_map(|(index, block)| Some((block, points.get_result(index).as_deref()?))),
    );
    let hulls = list_hulls(context, &blocks);
    let points = DistinctResults::compute(hulls.iter().map(|hull| &hull.demands), |demands, _| {
        intersect_demands(demands).filter(|_| !context.should_stop())
    });
    let facets = DistinctResults::compute(&points.results, |points, _| {
        let points = points.as_deref().filter(|_| !context.should_stop());
        points.map(compute_dominant_facets).unwrap_or_default()
    });
    let row_lists = map_indices(hulls.len(), |index| {
        let facets = facets.get_result(points.indices[index]).iter();
        Vec::from_iter(facets.map(|facet| create_row(&hulls[index], facet)))
    });
    let nonzero_count: usize = row_lists.iter().flatten().map(|row| row.entries.len()).sum();
    if (nonzero_count as f64) < MIN_GROWTH_FRACTION * context.problem.nonzero_count() as f64 {
        return None;
    }
    let mut remaining_nonzero_count = MAX_GROWTH_FACTOR * context.problem.nonzero_count();
    let (mut extension, mut block_count, mut alternative_count) = (Extension::new(context), 0, 0);
    for (hull, rows) in hulls.into_iter().zip(row_lists) {
        let nonzero_count = rows.iter().map(|row| row.entries.len()).sum();
        if (1..=remaining_nonzero_count).contains(&nonzero_count) {
            remaining_nonzero_count -= nonzero_count;
            *if hull.switch.is_some() { &mut alternative_count } else { &mut block_count } += 1;
            extension.append_implied_rows(rows, hull.premises);
        }
    }
    extension.finish(format!(
        "facets of {block_count} integer blocks and {alternative_count} alternatives"
    ))
}

/// Returns the hull of each block, and then one for each switch with its flows.
fn list_hulls<'a>(context: &Context, blocks: &[(&'a Block, &'a [Point])]) -> Vec<Hull<'a>> {
    let mut hulls = Vec::from_iter(blocks.iter().map(|&(block, points)| {
        let masks = (0..block.coordinates.len()).map(|axis| 1 << axis).collect();
        Hull {
            coordinates: block.coordinates.iter().collect(),
            switch: None,
            demands: vec![Demand { points, masks, unsupplied_mask: 0 }],
            premises: block.premises.clone(),
        }
    }));
    let mut alternatives: Vec<(&Alternative, &Block, &[Point])> = Vec::new();
    for &(block, points) in blocks {
        alternatives
            .extend(block.alternatives.iter().map(|alternative| (alternative, block, points)));
    }
    let get_key = |alternative: &'a Alternative| (alternative.switch, &alternative.flows);
    alternatives.sort_by_key(|entry| get_key(entry.0));
    let groups = Vec::from_iter(
        alternatives.chunk_by(|first, second| get_key(first.0) == get_key(second.0)),
    );
    hulls.extend(map_indices(groups.len(), |index| {
        let (group, first) = (groups[index], groups[index][0].0);
        // In the order of a block's columns, equal pairs of blocks give equal demands.
        let mut order = Vec::from_iter(0..first.flows.len());
        order.sort_by_key(|&position| first.masks[position]);
        let mut demands = Vec::from_iter(group.iter().map(|&(alternative, _, points)| Demand {
            points,
            masks: order.iter().map(|&position| alternative.masks[position]).collect(),
            unsupplied_mask: alternative.unsupplied_mask,
        }));
        demands.sort_unstable();
        let audited = group.iter().filter(|_| context.is_audited);
        let premises = audited.flat_map(|entry| entry.0.premises.iter().chain(&entry.1.premises));
        Hull {
            coordinates: order.iter().map(|&position| &first.flows[position]).collect(),
            switch: Some(first.switch),
            demands,
            premises: sort_distinct(premises.copied()),
        }
    }));
    hulls
}

/// Returns the minimal points that meet all `demands`, unless there are too many.
fn intersect_demands(demands: &[Demand]) -> Option<Vec<Point>> {
    demands.iter().try_fold(vec![Point::default()], |intersection, demand| {
        let is_supplied = |point: &Point| project_point(*point, &[demand.unsupplied_mask])[0] == 0;
        let points = demand.points.iter().copied().filter(is_supplied);
        let points = select_minimal_points(
            points.map(|point| project_point(point, &demand.masks)).collect(),
        );
        Some(intersect_dominants(&intersection, &points))
            .filter(|points| points.len() <= MAX_POINT_COUNT)
    })
}

fn create_row(hull: &Hull, facet: &Facet) -> Row {
    let side = facet.side;
    let mut entries = Vec::new();
    for (sum, &value) in hull.coordinates.iter().zip(&facet.coefficients).filter(|term| *term.1 > 0)
    {
        entries.extend(sum.iter().map(|&column| (column, value as f64)));
    }
    entries.extend(hull.switch.map(|switch| (switch, -side as f64)));
    Row::from_terms(if hull.switch.is_some() { 0.0 } else { side as f64 }, f64::INFINITY, entries)
}
