//! The choice of the branching column.

use shunter_engine::Branching;
use shunter_relax::CertifiedBound;
use shunter_tree::{Branch, Side};

use crate::{
    local_model::{LocalBounds, LocalModel},
    simd::{Block, LANE_COUNT, Simd},
    simplex::{DUAL_TOLERANCE, get_index_mask},
    tableau::{Tableau, UNROLL_COUNT, grow_to, split_index},
};

/// A basic value closer than this to an integer is not a branching candidate.
const INTEGRALITY_TOLERANCE: f32 = 3e-4;

/// The disjunction `x[column] <= value | x[column] >= value + 1` on a local column.
#[derive(Clone, Copy, Debug, Default)]
pub struct LocalBranch {
    pub column: u32,
    /// The tableau row in which the column is basic, if that is known.
    pub row: Option<u32>,
    pub value: f64,

    pub is_up_first: bool,
}

impl LocalBranch {
    /// Returns `None` if the branching value is too large for its neighbours to be exact.
    #[inline(always)]
    pub fn convert_to_branching(
        &self,
        model: &LocalModel,
        bound: CertifiedBound,
    ) -> Option<Branching> {
        let local = &model.columns[self.column as usize];
        let is_reversed = local.unit < 0.0;
        let value = local.restore_value(self.value + f64::from(u8::from(is_reversed)));
        (self.value < 1e15 && value.abs() < 1e15).then_some(Branching {
            branch: Branch { column: local.column, value: value as i64 },
            first_side: Side::BOTH[usize::from(self.is_up_first != is_reversed)],
            child_bounds: [bound; 2],
        })
    }
}

#[derive(Debug, Default)]
pub struct BranchSelector {
    inverse_costs: Vec<Block>,
}

impl BranchSelector {
    pub fn reserve(&mut self, column_count: usize) {
        grow_to(&mut self.inverse_costs, column_count.div_ceil(LANE_COUNT));
    }

    /// Returns the fractional row with the largest product of one-pivot penalties, each capped at
    /// `gap`, or `None` if the basic solution is integral.
    #[inline(always)]
    pub fn select_branch<S: Simd>(
        &mut self,
        simd: S,
        tableau: &Tableau,
        bounds: &LocalBounds,
        gap: f32,
    ) -> Option<LocalBranch> {
        let (zero, one) = (simd.splat(0.0), simd.splat(1.0));
        let groups = &tableau.columns[..tableau.get_group_count()];
        for (group, inverses) in groups.iter().zip(&mut self.inverse_costs) {
            let costs = simd.add(simd.load(&group.costs), simd.splat(DUAL_TOLERANCE));
            let can_move = simd.compare_greater(simd.load(&group.ranges), zero);
            *inverses = simd.store(simd.select(can_move, simd.estimate_reciprocal(costs), zero));
        }
        let inverses =
            bytemuck::cast_slice::<_, f32>(&self.inverse_costs).as_chunks::<UNROLL_COUNT>().0;
        let index_mask = get_index_mask(tableau.rows.len());
        let (mut best, mut up_first_lanes) = (simd.splat(-1.0), 0);
        for (panel, group) in tableau.rows.iter().enumerate() {
            let values = simd.load(&group.values);
            let values =
                simd.min(simd.max(values, simd.load(&group.lower)), simd.load(&group.upper));
            let down_distance = simd.sub(values, simd.floor(values));
            let up_distance = simd.sub(one, down_distance);
            let distance = simd.min(down_distance, up_distance);
            let candidates = group.integer_mask
                & simd.compare_greater(distance, simd.splat(INTEGRALITY_TOLERANCE));
            if candidates == 0 {
                continue;
            }
            let blocks =
                &tableau.entries[panel * tableau.stride..][..tableau.get_padded_column_count()];
            let (mut highest, mut lowest) = ([simd.splat(1e-9); 2], [simd.splat(-1e-9); 2]);
            for (blocks, inverses) in blocks.as_chunks::<UNROLL_COUNT>().0.iter().zip(inverses) {
                for index in 0..UNROLL_COUNT {
                    let rates = simd.mul(simd.load(&blocks[index]), simd.splat(inverses[index]));
                    highest[index % 2] = simd.max(rates, highest[index % 2]);
                    lowest[index % 2] = simd.min(rates, lowest[index % 2]);
                }
            }
            let up_rate = simd.max(highest[0], highest[1]);
            let down_rate = simd.sub(zero, simd.min(lowest[0], lowest[1]));
            let cap = simd.splat(gap.min(1e9));
            let up = simd.min(simd.mul(up_distance, simd.estimate_reciprocal(up_rate)), cap);
            let down = simd.min(simd.mul(down_distance, simd.estimate_reciprocal(down_rate)), cap);

            let scores = simd.mul(up, down);
            let scores = simd.add(scores, simd.splat(1e-30));
            let scores = simd.tag_lanes(scores, panel * LANE_COUNT, index_mask);
            let improved = candidates & simd.compare_greater(scores, best);
            best = simd.select(improved, scores, best);
            up_first_lanes = up_first_lanes & !improved | simd.compare_greater(down, up) & improved;
        }
        let score = simd.reduce_max(best);
        if score < 0.0 {
            return None;
        }
        let row = score.to_bits() & index_mask;
        let (panel, lane) = split_index(row as usize);
        let group = &tableau.rows[panel];
        let (column, value) = (usize::from(group.variables[lane]), group.values.0[lane]);
        let floor = f64::from(value.floor());
        // Single precision may misplace the bounds, and a branch has to shrink both children.
        (bounds.lower[column] <= floor && floor < bounds.upper[column]).then_some(LocalBranch {
            column: column as u32,
            row: Some(row),
            value: floor,

            is_up_first: up_first_lanes >> lane & 1 != 0,
        })
    }
}

/// Splits the integer column that is farthest from an integer in `values`, or that has the smallest
/// range. Returns `None` if all integer columns are fixed.
pub fn select_fallback_branch(
    model: &LocalModel,
    bounds: &LocalBounds,
    values: &[f64],
) -> Option<LocalBranch> {
    let get_value =
        |column: usize| values[column].max(bounds.lower[column]).min(bounds.upper[column]);
    let get_score = |column: usize| {
        let distance = (get_value(column) - get_value(column).round()).abs();
        distance + 1e-9 / (bounds.upper[column] - bounds.lower[column])
    };
    let column = (0..model.column_count())
        .filter(|&column| {
            model.columns[column].is_integer && bounds.lower[column] < bounds.upper[column]
        })
        .max_by(|&a, &b| get_score(a).total_cmp(&get_score(b)))?;
    let value = (get_value(column) + 1e-9).floor();
    let value = if value >= bounds.upper[column] { value - 1.0 } else { value };
    let fraction = (get_value(column) - value) as f32;
    Some(LocalBranch { column: column as u32, row: None, value, is_up_first: fraction > 0.5 })
}

/// Returns a branch if the region is a set of so few integer points that it can be enumerated
/// without a working relaxation.
pub fn select_enumeration_branch(model: &LocalModel, bounds: &LocalBounds) -> Option<LocalBranch> {
    const POINT_COUNT_LIMIT: f64 = 4096.0;
    let mut point_count = 1.0;
    for (column, local) in model.columns.iter().enumerate() {
        point_count *= bounds.upper[column] - bounds.lower[column] + 1.0;
        if !local.is_integer || point_count > POINT_COUNT_LIMIT {
            return None;
        }
    }
    select_fallback_branch(model, bounds, &bounds.lower)
}
