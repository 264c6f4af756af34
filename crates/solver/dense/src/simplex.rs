//! The dual simplex on a [`Tableau`], with steepest-edge pricing and a bound-flipping ratio test.

use crate::{
    local_model::LocalModel,
    simd::{Block, LANE_COUNT, Simd},
    tableau::{Tableau, UNROLL_COUNT, Variable, get_bit, get_sign, grow_to, set_bit, split_index},
};

/// A basic value may violate its bound by this much.
pub const PRIMAL_TOLERANCE: f32 = 1e-4;

/// Added to each reduced cost in a ratio, which breaks ties toward large pivots (Harris).
pub const DUAL_TOLERANCE: f32 = 1e-6;

/// Smaller entries are treated as rounding noise.
pub const PIVOT_TOLERANCE: f32 = 2e-4;

/// A column counts in the row weights with the step that this part of the gap allows, at most 1.
const REACH_PER_GAP: f32 = 0.7;

/// The weight of a row without entries.
const BASE_WEIGHT: f32 = 0.04;

/// The dual direction of a leaving row. Its entries are in [`DualSimplex::pivot_row`].
#[derive(Clone, Copy, Debug)]
pub struct DualRay {
    pub variable: Variable,
    pub is_above_upper: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Termination {
    Optimal,
    /// A dual step of this length along the ray exceeds the objective limit. It was not taken.
    ObjectiveLimit(DualRay, f32),
    Infeasible(DualRay),
    IterationLimit,
}

/// The result of a ratio test that found an entering column.
#[derive(Clone, Copy)]
struct Entering {
    column: usize,
    dual_step: f32,
    /// The violation of the leaving row after the flips.
    violation: f32,
    objective_gain: f32,
}

/// Scratch space of the simplex iterations.
#[derive(Debug, Default)]
pub struct DualSimplex {
    /// The rate at which each step reduces the violation of the leaving row.
    pub pivot_row: Vec<Block>,
    /// Tagged inverse ratios, negative for a column that cannot enter.
    scores: Vec<Block>,
    flipped_columns: Vec<usize>,
    /// The weight of each column in the row norms.
    widths: Vec<Block>,
    pub total_pivot_count: u64,
}

/// Returns the mask that [`Simd::tag_lanes`] needs for `group_count` groups.
#[inline(always)]
pub fn get_index_mask(group_count: usize) -> u32 {
    u32::MAX >> ((group_count.max(1) * LANE_COUNT - 1) as u32).leading_zeros()
}

impl DualSimplex {
    pub fn reserve(&mut self, column_count: usize) {
        grow_to(&mut self.pivot_row, column_count.div_ceil(LANE_COUNT));
        grow_to(&mut self.widths, column_count.div_ceil(LANE_COUNT));
        grow_to(&mut self.scores, column_count.div_ceil(LANE_COUNT));
    }

    /// Pivots until `tableau` is optimal or its objective would exceed `objective_limit`.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        tableau: &mut Tableau,
        model: &LocalModel,
        objective_limit: f64,
        primal_tolerance: f32,
        iteration_limit: usize,
    ) -> Termination {
        for _ in 0..iteration_limit {
            let Some(row) = select_leaving_row(simd, tableau, primal_tolerance) else {
                return Termination::Optimal;
            };
            let (group, lane) = (&tableau.rows[row / LANE_COUNT], row % LANE_COUNT);
            let value = group.values.0[lane];
            let (below, above) = (group.lower.0[lane] - value, value - group.upper.0[lane]);
            let ray = DualRay { variable: group.variables[lane], is_above_upper: above > below };
            let violation = if above > below { above } else { below };
            let gap = (objective_limit - tableau.objective) as f32;
            match self.test_ratios(simd, tableau, row, ray, violation, gap, primal_tolerance) {
                Ok(entering) => {
                    self.apply_step(simd, tableau, entering, gap);
                    self.exchange_variables(simd, tableau, model, row, ray, entering);
                }
                Err(termination) => return termination,
            }
        }
        Termination::IterationLimit
    }

    /// Passes breakpoints while the violation stays positive. Does not change `tableau`.
    #[inline(always)]
    #[allow(clippy::too_many_arguments)]
    fn test_ratios<S: Simd>(
        &mut self,
        simd: S,
        tableau: &Tableau,
        row: usize,
        ray: DualRay,
        mut violation: f32,
        gap: f32,
        primal_tolerance: f32,
    ) -> Result<Entering, Termination> {
        let group_count = tableau.get_group_count();
        let index_mask = get_index_mask(group_count);
        let panel = &tableau.entries[row / LANE_COUNT * tableau.stride..][..tableau.column_count];
        let columns = &tableau.columns[..group_count];
        let (pivot_row, scores) =
            (&mut self.pivot_row[..group_count], &mut self.scores[..group_count]);
        let (sign, excluded) = (simd.splat(get_sign(ray.is_above_upper)), simd.splat(-1.0));
        let mut best = excluded;
        for (index, group) in columns.iter().enumerate() {
            let rates = simd.mul(sign, simd.gather_lane(&panel[index * LANE_COUNT..], row));
            let costs = simd.add(simd.load(&group.costs), simd.splat(DUAL_TOLERANCE));
            let candidates = simd.compare_greater(rates, simd.splat(PIVOT_TOLERANCE))
                & simd.compare_greater(simd.load(&group.ranges), simd.splat(0.0));
            let ratios = simd.mul(rates, simd.estimate_reciprocal(costs));
            let tagged = simd.tag_lanes(ratios, index * LANE_COUNT, index_mask);
            let score = simd.select(candidates, tagged, excluded);
            (pivot_row[index], scores[index]) = (simd.store(rates), simd.store(score));
            best = simd.max(score, best);
        }
        self.flipped_columns.clear();
        let mut flip_gain = 0.0;
        loop {
            let score = simd.reduce_max(best);
            if score <= 0.0 {
                return Err(if gap < f32::MAX {
                    let step = (2.0 * (gap - flip_gain).max(0.0) + PRIMAL_TOLERANCE) / violation;
                    let passed = self.flipped_columns.last().map_or(0.0, |&column| {
                        let (group, lane) = split_index(column);
                        columns[group].costs.0[lane] / pivot_row[group].0[lane]
                    });
                    Termination::ObjectiveLimit(ray, step.max(passed))
                } else {
                    Termination::Infeasible(ray)
                });
            }
            let column = (score.to_bits() & index_mask) as usize;
            let (group, lane) = split_index(column);
            let (cost, rate) = (columns[group].costs.0[lane], pivot_row[group].0[lane]);
            let dual_step = cost / rate;
            let objective_gain = flip_gain + dual_step * violation;
            if objective_gain > gap {
                return Err(Termination::ObjectiveLimit(ray, dual_step));
            }
            let range = columns[group].ranges.0[lane];
            if violation - rate * range <= primal_tolerance {
                return Ok(Entering { column, dual_step, violation, objective_gain });
            }
            violation -= rate * range;
            flip_gain += cost * range;
            self.flipped_columns.push(column);
            simd.set_lane(&mut scores[group], lane, -1.0);
            best = excluded;
            for block in scores.iter() {
                best = simd.max(simd.load(block), best);
            }
        }
    }

    /// Applies the flips and the dual step.
    #[inline(always)]
    fn apply_step<S: Simd>(
        &mut self,
        simd: S,
        tableau: &mut Tableau,
        entering: Entering,
        gap: f32,
    ) {
        for &column in &self.flipped_columns {
            tableau.flip_column(simd, column);
            let (group, lane) = split_index(column);
            for block in [&mut self.pivot_row[group], &mut tableau.columns[group].costs] {
                let negated = simd.sub(simd.splat(0.0), simd.load(block));
                simd.set_lanes(block, 1 << lane, negated);
            }
        }
        let (group_count, zero) = (tableau.get_group_count(), simd.splat(0.0));
        let reach = simd.splat(((gap - entering.objective_gain) * REACH_PER_GAP).clamp(1e-5, 1e3));
        let groups =
            tableau.columns[..group_count].iter_mut().zip(&self.pivot_row).zip(&mut self.widths);
        for (index, ((group, rates), widths)) in groups.enumerate() {
            let step = simd.splat(-entering.dual_step);
            let costs = simd.mul_add(step, simd.load(rates), simd.load(&group.costs));
            let can_move = simd.compare_greater(simd.load(&group.ranges), zero);
            let costs = simd.select(can_move, simd.max(costs, zero), costs);
            let entering_mask =
                u16::from(index == entering.column / LANE_COUNT) << (entering.column % LANE_COUNT);
            let costs = simd.select(entering_mask, simd.splat(entering.dual_step), costs);
            group.costs = simd.store(costs);
            let inverses = simd.estimate_reciprocal(simd.add(costs, reach));
            *widths = simd.store(simd.select(can_move, simd.mul(reach, inverses), zero));
        }
        tableau.objective += f64::from(entering.objective_gain);
    }

    /// Makes the entering variable basic in `row`, and gives its column to the leaving variable.
    #[inline(always)]
    fn exchange_variables<S: Simd>(
        &mut self,
        simd: S,
        tableau: &mut Tableau,
        model: &LocalModel,
        row: usize,
        ray: DualRay,
        entering: Entering,
    ) {
        self.total_pivot_count += 1;
        tableau.pivot_count += 1;
        let (pivot_panel, row_lane) = split_index(row);
        let (group_index, lane) = split_index(entering.column);
        let (columns, rows) = (&mut tableau.columns[group_index], &mut tableau.rows[pivot_panel]);
        let (start, range) = (columns.starts.0[lane], columns.ranges.0[lane]);
        let (variable, was_at_upper) =
            (columns.variables[lane], get_bit(columns.at_upper_mask, lane));
        let (lower, upper) = (rows.lower.0[row_lane], rows.upper.0[row_lane]);
        let is_slack = usize::from(ray.variable) >= model.column_count();

        simd.set_lane(&mut columns.ranges, lane, upper - lower);
        if lower == upper {
            simd.set_lane(&mut self.widths[group_index], lane, 0.0);
        }
        simd.set_lane(&mut columns.starts, lane, [lower, upper][usize::from(ray.is_above_upper)]);
        columns.variables[lane] = ray.variable;
        set_bit(&mut columns.slack_mask, lane, is_slack);
        set_bit(&mut columns.at_upper_mask, lane, ray.is_above_upper);

        let direction = get_sign(was_at_upper);
        let (start_vector, end_vector) = (simd.splat(start), simd.splat(start + direction * range));
        for (block, value) in [
            (&mut rows.values, start_vector),
            (&mut rows.lower, simd.min(start_vector, end_vector)),
            (&mut rows.upper, simd.max(start_vector, end_vector)),
        ] {
            simd.set_lanes(block, 1 << row_lane, value);
        }
        rows.variables[row_lane] = variable;
        let is_integer =
            model.columns.get(usize::from(variable)).is_some_and(|local| local.is_integer);
        set_bit(&mut rows.integer_mask, row_lane, is_integer);

        self.eliminate_column(simd, tableau, row, direction, entering);
        if lower == upper && !is_slack {
            tableau.drop_column(simd, entering.column);
        }
    }

    /// The rank-one update of the entries, with the basic values and the exact row norms.
    #[inline(always)]
    fn eliminate_column<S: Simd>(
        &mut self,
        simd: S,
        tableau: &mut Tableau,
        row: usize,
        direction: f32,
        entering: Entering,
    ) {
        let (group_index, lane) = split_index(entering.column);
        let inverse = simd.splat(-1.0 / self.pivot_row[group_index].0[lane]);
        // With a zero block and a rate of -1, the common update writes the new column.
        simd.set_lane(&mut self.pivot_row[group_index], lane, -1.0);
        let rates = bytemuck::cast_slice::<_, f32>(&self.pivot_row).as_chunks::<UNROLL_COUNT>().0;
        let widths = bytemuck::cast_slice::<_, f32>(&self.widths).as_chunks::<UNROLL_COUNT>().0;
        let (padded_count, zero) = (tableau.get_padded_column_count(), simd.splat(0.0));
        for (panel, group) in tableau.rows.iter_mut().enumerate() {
            let blocks = &mut tableau.entries[panel * tableau.stride..][..padded_count];
            let row_mask = u16::from(panel == row / LANE_COUNT) << (row % LANE_COUNT);
            let old_column = simd.load(&std::mem::take(&mut blocks[entering.column]));
            let factors =
                simd.mul(simd.select(row_mask, simd.splat(direction), old_column), inverse);
            let step = simd.splat(-entering.violation);
            group.values = simd.store(simd.mul_add(factors, step, simd.load(&group.values)));
            let mut norms = [simd.splat(BASE_WEIGHT / UNROLL_COUNT as f32); UNROLL_COUNT];
            for ((blocks, rates), widths) in
                blocks.as_chunks_mut::<UNROLL_COUNT>().0.iter_mut().zip(rates).zip(widths)
            {
                for index in 0..UNROLL_COUNT {
                    let old = simd.select(row_mask, zero, simd.load(&blocks[index]));
                    let new = simd.mul_add(factors, simd.splat(rates[index]), old);
                    blocks[index] = simd.store(new);
                    let scaled = simd.mul(new, simd.splat(widths[index]));
                    norms[index] = simd.mul_add(scaled, scaled, norms[index]);
                }
            }
            let [a, b, c, d] = norms;
            group.weights = simd.store(simd.add(simd.add(a, b), simd.add(c, d)));
        }
    }
}

/// Returns the row with the largest squared violation relative to its weight.
#[inline(always)]
fn select_leaving_row<S: Simd>(simd: S, tableau: &Tableau, tolerance: f32) -> Option<usize> {
    let index_mask = get_index_mask(tableau.rows.len());
    let (mut best, mut any_violated) = (simd.splat(-1.0), 0);
    for (panel, group) in tableau.rows.iter().enumerate() {
        let values = simd.load(&group.values);
        let below = simd.sub(simd.load(&group.lower), values);
        let violations = simd.max(below, simd.sub(values, simd.load(&group.upper)));
        let violated = simd.compare_greater(violations, simd.splat(tolerance));
        let inverse_weights = simd.estimate_reciprocal(simd.load(&group.weights));
        let scores = simd.mul(simd.mul(violations, violations), inverse_weights);
        // The cap also replaces NaN, whose tag would be lost.
        let scores = simd.min(scores, simd.splat(1e30));
        let tagged = simd.tag_lanes(scores, panel * LANE_COUNT, index_mask);
        best = simd.select(violated, simd.max(tagged, best), best);
        any_violated |= violated;
    }
    if any_violated == 0 {
        return None;
    }
    Some((simd.reduce_max(best).to_bits() & index_mask) as usize)
}
