//! The choice of the branching column.

use shunter_engine::Branching;
use shunter_relax::CertifiedBound;
use shunter_tree::{Branch, Side};

use crate::{
    local_model::{INTEGER_LIMIT, LocalBounds, LocalModel},
    simd::{LANE_COUNT, Simd},
    simplex::get_index_mask,
    tableau::{Tableau, split_index},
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
        (self.value < INTEGER_LIMIT).then_some(Branching {
            branch: Branch { column: local.column, value: value as i64 },
            first_side: Side::BOTH[usize::from(self.is_up_first != is_reversed)],
            child_bounds: [bound; 2],
        })
    }
}

/// Returns the fractional row in whose direction the region is thinnest, or `None` if the basic
/// solution is integral. The weight of a row is its squared width (journal/decisions/dense-branching.md).
#[inline(always)]
pub fn select_branch<S: Simd>(
    simd: S,
    tableau: &Tableau,
    bounds: &LocalBounds,
    rounding_point: f32,
) -> Option<LocalBranch> {
    let index_mask = get_index_mask(tableau.rows.len());
    let mut best = simd.splat(-1.0);
    for (panel, group) in tableau.rows.iter().enumerate() {
        let values = simd.max(simd.load(&group.values), simd.load(&group.lower));
        let values = simd.min(values, simd.load(&group.upper));
        let fractions = simd.sub(values, simd.floor(values));
        let products = simd.mul(fractions, simd.sub(simd.splat(1.0), fractions));
        let candidates =
            group.integer_mask & simd.compare_greater(products, simd.splat(INTEGRALITY_TOLERANCE));
        let scores = simd.mul(products, simd.estimate_reciprocal(simd.load(&group.weights)));
        let scores =
            simd.tag_lanes(simd.min(scores, simd.splat(1e30)), panel * LANE_COUNT, index_mask);
        best = simd.select(candidates, simd.max(scores, best), best);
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
        is_up_first: value - value.floor() > rounding_point,
    })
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
