//! Closes a small node without the simplex, by meet-in-the-middle enumeration of its binaries.
//!
//! The nine binaries with the lowest reduced costs form a [`SubsetTable`]. The assignments of the
//! others that the gap can afford are listed, and each is tested against the table in about 30
//! cycles (journal/decisions/dense-enumeration.md). Other columns are relaxed to their best bound in each
//! row. Capacities include a margin for all rounding, so no point of interest is missed. If an
//! assignment passes, the node is left to branching, which finds that point or excludes it.

use shunter_relax::get_rounding_error_factor;

use crate::{
    local_model::{ColumnValues, LocalBounds, LocalModel},
    simd::{Block, LANE_COUNT, Simd},
    subset_table::{SubsetTable, TABLE_ITEM_COUNT, TOTAL_WEIGHT},
    tableau::{Tableau, get_sign, grow_to},
};

/// The lane that holds the remaining gap. The lanes before it hold sides of rows.
const GAP_LANE: usize = LANE_COUNT - 1;
/// With more rows the simplex prunes as fast as the table does.
pub const ENUMERATION_ROW_LIMIT: usize = 8;

/// The binary logarithm of the assignments: fewer do not pay for the table, and more need the
/// simplex.
const BIT_COUNT_RANGE: std::ops::Range<f32> = 8.0..19.0;

const FLIP_LIMIT: usize = 128;

const STATE_LIMIT: usize = 1 << 14;
const GAP_GROUP_SIZE: usize = u64::BITS as usize;

/// A failure takes this much credit and a success earns it. A skipped attempt earns 1.
const CREDIT_PER_ATTEMPT: i32 = 64;
const CREDIT_LIMIT: i32 = 32 * CREDIT_PER_ATTEMPT;

/// A node with the result of its certification. Objective values are in local units.
pub struct EnumeratedNode<'a> {
    pub model: &'a LocalModel,
    pub bounds: &'a LocalBounds,
    pub reduced_costs: &'a [f64],
    /// The distance from the certified bound to the threshold.
    pub gap: f64,
    pub objective_limit: f64,
}

/// The move of a binary away from the bound that its reduced cost prefers.
#[derive(Clone, Copy, Debug)]
struct Flip {
    column: u32,
    direction: f32,
    cost: f32,
}

#[derive(Debug, Default)]
pub struct Enumeration {
    table: SubsetTable,
    /// By ascending cost.
    flips: Vec<Flip>,
    /// With their lower and upper bounds.
    relaxed_columns: Vec<(usize, [f64; 2])>,
    /// The point without flips. It is zero in the relaxed columns.
    base_point: ColumnValues,
    /// What each flip takes from the capacity of each lane.
    weights: Vec<Block>,
    capacity: Block,
    lane_count: usize,
    /// The remaining capacities of the listed assignments.
    states: Vec<Block>,
    /// The gap lane of each state. Most states cannot afford a flip, and this tests many at once.
    gaps: Vec<[Block; GAP_GROUP_SIZE / LANE_COUNT]>,
    /// Negative while recent attempts have mostly failed.
    credit: i32,
    pub attempt_count: u64,
    pub success_count: u64,
}

impl Enumeration {
    /// Returns whether enumerating is expected to be faster than branching.
    #[inline(always)]
    pub fn is_worthwhile<S: Simd>(
        &mut self,
        simd: S,
        tableau: &Tableau,
        model: &LocalModel,
        gap: f64,
    ) -> bool {
        if model.row_count() > ENUMERATION_ROW_LIMIT
            || tableau.column_count > FLIP_LIMIT
            || tableau.rows.is_empty()
        {
            return false;
        }
        // Approximates the binary logarithm of the number of assignments that the gap can afford.
        let (zero, factor) = (simd.splat(0.0), simd.splat(-1.0 / gap as f32));
        let mut bits = zero;
        for group in &tableau.columns[..tableau.get_group_count()] {
            let rest =
                simd.max(simd.mul_add(simd.load(&group.costs), factor, simd.splat(1.0)), zero);
            let mask = simd.compare_greater(simd.load(&group.ranges), zero) & !group.slack_mask;
            bits = simd.mul_add(simd.select(mask, rest, zero), simd.mul(rest, rest), bits);
        }
        let bit_count = simd.reduce_sum(bits) + tableau.rows[0].integer_mask.count_ones() as f32;
        if !BIT_COUNT_RANGE.contains(&bit_count) {
            return false;
        }
        self.credit += i32::from(self.credit < 0);
        self.credit >= 0
    }

    /// Returns whether `node` has no feasible point at or below the threshold.
    #[inline(never)]
    pub fn prove_empty<S: Simd>(&mut self, simd: S, node: &EnumeratedNode) -> bool {
        let is_empty = simd.vectorize(
            #[inline(always)]
            || {
                self.collect_flips(node)
                    && self.collect_lanes(simd, node)
                    && self.search_flips(simd)
            },
        );
        self.attempt_count += 1;
        self.success_count += u64::from(is_empty);
        let change = if is_empty { CREDIT_PER_ATTEMPT } else { -CREDIT_PER_ATTEMPT };
        self.credit = (self.credit + change).min(CREDIT_LIMIT);
        is_empty
    }

    /// Returns false if there are too many.
    #[inline(always)]
    fn collect_flips(&mut self, node: &EnumeratedNode) -> bool {
        self.flips.clear();
        self.relaxed_columns.clear();
        self.base_point.0.clone_from(&node.bounds.lower.0);
        let (lower, upper, point) =
            (&*node.bounds.lower, &*node.bounds.upper, &mut *self.base_point);
        for (column, local) in node.model.columns.iter().enumerate() {
            if lower[column] == upper[column] {
                continue;
            } else if local.is_integer && upper[column] - lower[column] == 1.0 {
                let (cost, is_reversed) =
                    (node.reduced_costs[column], node.reduced_costs[column] < 0.0);
                point[column] += f64::from(u8::from(is_reversed));
                let direction = get_sign(is_reversed);
                self.flips.push(Flip { column: column as u32, direction, cost: cost.abs() as f32 });
            } else {
                point[column] = 0.0;
                self.relaxed_columns.push((column, [lower[column], upper[column]]));
            }
        }
        self.flips.sort_unstable_by_key(|flip| flip.cost.to_bits());
        self.bound_relaxed_columns(node);
        self.flips.len() <= FLIP_LIMIT
    }

    /// Limits the relaxed columns with a positive cost, such as deviations, by the objective.
    #[inline(always)]
    fn bound_relaxed_columns(&mut self, node: &EnumeratedNode) {
        let costs = &*node.model.costs;
        if self.relaxed_columns.iter().all(|&(column, _)| costs[column] <= 0.0) {
            return;
        }
        let (mut slack, mut magnitude) = (node.objective_limit, node.objective_limit.abs());
        for (column, &cost) in costs.iter().enumerate() {
            let term = cost
                * if cost < 0.0 { node.bounds.upper[column] } else { node.bounds.lower[column] };
            slack -= term;
            magnitude += term.abs();
        }
        slack += get_rounding_error_factor(costs.len() + 4) * magnitude;
        for (column, [lower, upper]) in &mut self.relaxed_columns {
            if costs[*column] > 0.0 {
                *upper = upper.min((*lower + slack.max(0.0) / costs[*column]).next_up());
            }
        }
    }

    /// Gives each side of a row, and the objective, a lane. Returns false if there are too few.
    #[inline(always)]
    fn collect_lanes<S: Simd>(&mut self, simd: S, node: &EnumeratedNode) -> bool {
        let model = node.model;
        self.weights.clear();
        self.weights.resize(self.flips.len().max(TABLE_ITEM_COUNT), Block::default());
        (self.capacity, self.lane_count) = (Block::default(), 0);
        for (flip, weights) in self.flips.iter().zip(&mut self.weights) {
            weights.0[GAP_LANE] = flip.cost;
        }
        self.capacity.0[GAP_LANE] = node.gap.min(1e30) as f32;
        // No entry exceeds 1, so the sum of the point bounds the magnitude of each activity.
        let point_sum: f64 = self.base_point.iter().sum();
        let chunk_count = model.costs.0.len();
        for row in 0..=model.row_count() {
            let (chunks, sides) = match model.sides.get(row) {
                Some(&sides) => (&model.matrix.0[row * chunk_count..][..chunk_count], sides),
                None => (&model.costs.0[..], [f64::NEG_INFINITY, node.objective_limit]),
            };
            let mut sums = simd.splat_double(0.0);
            for (entries, values) in
                chunks.as_flattened().iter().zip(self.base_point.0.as_flattened())
            {
                sums =
                    simd.mul_add_double(simd.load_double(entries), simd.load_double(values), sums);
            }
            let (activity, entries) =
                (simd.sum_double(sums), bytemuck::cast_slice(chunks.as_flattened()));
            for (sign, side) in [(-1.0, sides[0]), (1.0, sides[1])] {
                if side.is_finite()
                    && !self.add_lane(
                        entries,
                        sign,
                        sign * (side - activity),
                        side.abs() + point_sum,
                    )
                {
                    return false;
                }
            }
        }
        true
    }

    /// Adds `sign * entries * (x - base_point) <= capacity`, where `magnitude` bounds the terms of
    /// `capacity`. Returns false if no lane is left.
    #[inline(always)]
    fn add_lane(
        &mut self,
        entries: &[f64],
        sign: f64,
        mut capacity: f64,
        mut magnitude: f64,
    ) -> bool {
        for &(column, ends) in
            self.relaxed_columns.iter().filter(|(column, _)| entries[*column] != 0.0)
        {
            let entry = sign * entries[column];
            let term = entry * ends[usize::from(entry < 0.0)];
            capacity -= term;
            magnitude += term.abs();
        }
        capacity += get_rounding_error_factor(entries.len() + 4) * magnitude;
        if capacity >= self.flips.len() as f64 {
            return true;
        } else if self.lane_count == GAP_LANE {
            return false;
        }
        for (flip, weights) in self.flips.iter().zip(&mut self.weights) {
            weights.0[self.lane_count] =
                (entries[flip.column as usize] * sign) as f32 * flip.direction;
        }
        self.capacity.0[self.lane_count] = capacity.max(-1e9) as f32;
        self.lane_count += 1;
        true
    }

    /// Scales each lane to the levels of the table. Returns the capacity for the subsets of the
    /// table without other flips.
    #[inline(always)]
    fn scale_lanes<S: Simd>(&mut self, simd: S) -> Block {
        let zero = simd.splat(0.0);
        let mut capacity = simd.load(&self.capacity);
        let mut magnitude = simd.max(capacity, simd.sub(zero, capacity));
        let (mut table_size, mut table_relief) = (zero, zero);
        for (index, weights) in self.weights.iter().enumerate() {
            let relief = simd.max(simd.sub(zero, simd.load(weights)), zero);
            let size = simd.max(simd.load(weights), relief);
            magnitude = simd.add(magnitude, size);
            if index < TABLE_ITEM_COUNT {
                (table_size, table_relief) =
                    (simd.add(table_size, size), simd.add(table_relief, relief));
            }
        }
        // Each flip is converted, scaled, and part of at most three sums, each with an error of at
        // most half an epsilon of `magnitude`.
        let error_factor = simd.splat((2 * self.weights.len() + 8) as f32 * f32::EPSILON);
        let margin = simd.mul_add(magnitude, error_factor, simd.splat(1e-30));
        capacity = simd.add(simd.add(capacity, table_relief), margin);
        let inverse = simd.estimate_reciprocal(simd.max(table_size, simd.splat(1e-6)));
        let scale = simd.mul(inverse, simd.splat(0.999 * TOTAL_WEIGHT));
        for weights in &mut self.weights {
            *weights = simd.store(simd.mul(simd.load(weights), scale));
        }
        simd.store(simd.mul(capacity, scale))
    }

    /// Returns whether no assignment fits all lanes.
    #[inline(always)]
    fn search_flips<S: Simd>(&mut self, simd: S) -> bool {
        let zero = simd.splat(0.0);
        let capacity = self.scale_lanes(simd);
        let (table_weights, other_weights) =
            self.weights.split_first_chunk().expect("it is padded");
        // A state below this capacity cannot be repaired by the flips that are still to come.
        let mut minimum = zero;
        for weights in other_weights {
            minimum = simd.add(minimum, simd.min(simd.load(weights), zero));
        }
        grow_to(&mut self.states, 1);
        self.states[0] = capacity;
        grow_to(&mut self.gaps, 1);
        self.gaps[0][0].0[0] = capacity.0[GAP_LANE];
        let mut state_count = 1;
        // Expensive flips first: few states can afford them, so the list stays short for longest.
        for weights in other_weights.iter().rev() {
            if state_count > STATE_LIMIT {
                return false;
            }
            grow_to(&mut self.states, 2 * state_count + 1);
            grow_to(&mut self.gaps, (2 * state_count + 1).div_ceil(GAP_GROUP_SIZE));
            let (cost, weights) = (weights.0[GAP_LANE], simd.load(weights));
            minimum = simd.sub(minimum, simd.min(weights, zero));
            let (states, gaps, previous_count) =
                (&mut self.states[..], &mut self.gaps[..], state_count);
            for start in (0..previous_count).step_by(GAP_GROUP_SIZE) {
                let mut mask = u64::MAX >> (start + GAP_GROUP_SIZE).saturating_sub(previous_count);
                for (index, block) in gaps[start / GAP_GROUP_SIZE].iter().enumerate() {
                    let unaffordable = simd.compare_greater(simd.splat(cost), simd.load(block));
                    mask &= !(u64::from(unaffordable) << (index * LANE_COUNT));
                }
                let gaps: &mut [f32] = bytemuck::cast_slice_mut(gaps);
                while mask != 0 {
                    let state = &states[start + mask.trailing_zeros() as usize];
                    mask &= mask - 1;
                    let flipped = simd.sub(simd.load(state), weights);
                    gaps[state_count] = state.0[GAP_LANE] - cost;
                    states[state_count] = simd.store(flipped);
                    state_count += usize::from(simd.compare_greater(minimum, flipped) == 0);
                }
            }
        }

        self.table.build(simd, *table_weights, self.lane_count);
        !self.table.has_fitting_subset(simd, &self.states[..state_count])
    }
}
