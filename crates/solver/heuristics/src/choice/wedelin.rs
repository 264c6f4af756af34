//! Wedelin's heuristic in 16 SIMD lanes.
//!
//! A sweep sets the dual of each row between the reduced costs of its two best columns, and then
//! pushes the two apart. As the push grows, the signs of the reduced costs settle on an integer point.

use shunter_simd::{Block, LANE_COUNT, Mask, Simd};

use super::rows::{BinaryRows, ChoiceRow, SideRow};

/// The largest margin between a row's two best columns that it acts on, in typical costs.
const MAX_MARGIN: f32 = 1.0;
/// What a violated side row adds to the cost of all its columns in one update, in typical costs.
const SIDE_STEP: f32 = 0.003;
/// How far past 0 it moves the reduced cost of one column, if that takes at most `MAX_SIDE_STEP`.
const REVERSAL_MARGIN: f32 = 0.1;
const MAX_SIDE_STEP: f32 = 1000.0;

/// What a choice row has subtracted from the reduced costs of its columns.
#[derive(Clone, Copy, Default)]
struct Message {
    for_winner: Block,
    for_others: Block,
    /// The row's own addition to the pressure, which grows while it is violated.
    extra_pressure: Block,
}

/// How hard a sweep pushes the best column of each row apart from the others.
#[derive(Clone, Copy)]
pub(super) struct Pressure {
    /// The share of the margin. At 0, a sweep is coordinate ascent on the Lagrangian dual.
    pub base: f32,
    /// What a violated row adds to its own pressure.
    pub growth: f32,
}

#[derive(Default)]
pub(super) struct Lanes {
    /// A column is chosen in the lanes where this is negative.
    pub reduced_costs: Vec<Block>,
    messages: Vec<Message>,
    /// For each entry of the choice rows, the lanes in which it is the best of its row.
    winners: Vec<Mask>,
    /// The index in `winners` of each choice row's first entry.
    starts: Vec<usize>,
}

impl Lanes {
    /// Starts all lanes from `duals`, which `self.reduced_costs` has to include.
    pub fn reset_messages(&mut self, rows: &BinaryRows, duals: &[f32]) {
        let create_message = |&dual: &f32| {
            let block = Block([dual; LANE_COUNT]);
            Message { for_winner: block, for_others: block, ..Message::default() }
        };
        self.messages.clear();
        self.messages.extend(duals.iter().map(create_message));
        self.starts.clear();
        let mut entry_count = 0;
        for row in &rows.choice_rows {
            self.starts.push(entry_count);
            entry_count += row.columns.len();
        }
        self.winners.resize(entry_count, 0);
    }

    /// Returns the duals of the choice rows in the first lane.
    pub fn get_duals(&self) -> Vec<f32> {
        self.messages.iter().map(|message| message.for_others.0[0]).collect()
    }

    /// Sets the dual of `row` between its two best columns, and pushes these apart.
    #[inline(always)]
    pub fn update_choice_row<S: Simd>(
        &mut self,
        simd: S,
        (index, row): (usize, &ChoiceRow),
        pressure: Pressure,
    ) {
        let (message, zero) = (&mut self.messages[index], simd.splat(0.0));
        let winners = &mut self.winners[self.starts[index]..][..row.columns.len()];
        let (for_winner, for_others) =
            (simd.load(&message.for_winner), simd.load(&message.for_others));
        let (mut best, mut second) = (simd.splat(f32::MAX), simd.splat(f32::MAX));
        let (mut chosen_once, mut chosen_twice): (Mask, Mask) = (0, 0);
        for (&column, &winner) in row.columns.iter().zip(&*winners) {
            let block = &mut self.reduced_costs[column as usize];
            let chosen = simd.compare_greater(zero, simd.load(block));
            chosen_twice |= chosen_once & chosen;
            chosen_once |= chosen;
            let cost = simd.add(simd.load(block), simd.select(winner, for_winner, for_others));
            *block = simd.store(cost);
            second = simd.min(second, simd.max(best, cost));
            best = simd.min(best, cost);
        }
        let violated = row.find_violated_lanes(chosen_once, chosen_twice);
        let growth = simd.select(violated, simd.splat(pressure.growth), zero);
        let extra_pressure = simd.add(simd.load(&message.extra_pressure), growth);
        let floor = simd.splat(if row.is_packing { f32::MIN } else { 0.0 });
        let ceiling = simd.splat(if row.is_covering { f32::MAX } else { 0.0 });
        let low = simd.min(simd.max(best, floor), ceiling);
        let high = simd.min(simd.max(second, floor), ceiling);
        let margin = simd.min(simd.sub(high, low), simd.splat(MAX_MARGIN));
        let half_margin = simd.mul(margin, simd.splat(0.5));
        let push = simd.mul(half_margin, simd.add(extra_pressure, simd.splat(pressure.base)));
        let dual = simd.add(low, half_margin);
        let (for_winner, for_others) = (simd.add(dual, push), simd.sub(dual, push));
        for (&column, winner) in row.columns.iter().zip(winners) {
            let block = &mut self.reduced_costs[column as usize];
            let cost = simd.load(block);
            *winner = !simd.compare_greater(cost, best);
            *block = simd.store(simd.sub(cost, simd.select(*winner, for_winner, for_others)));
        }
        *message = Message {
            for_winner: simd.store(for_winner),
            for_others: simd.store(for_others),
            extra_pressure: simd.store(extra_pressure),
        };
    }

    /// In the lanes that violate `row`, reverses the least certain choice that adds to the violation,
    /// and makes all such choices a little more expensive. A common multiplier alone would reverse
    /// them all at once.
    #[inline(always)]
    pub fn update_side_row<S: Simd>(&mut self, simd: S, row: &SideRow) {
        let zero = simd.splat(0.0);
        let mut activity = zero;
        for &(column, value) in &row.entries {
            let cost = simd.load(&self.reduced_costs[column as usize]);
            let chosen = simd.compare_greater(zero, cost);
            activity = simd.add(activity, simd.select(chosen, simd.splat(value), zero));
        }
        let is_low = simd.compare_greater(simd.splat(row.lower - 1e-4), activity);
        let is_high = simd.compare_greater(activity, simd.splat(row.upper + 1e-4));
        if is_low | is_high == 0 {
            return;
        }
        let sign =
            simd.select(is_high, simd.splat(1.0), simd.select(is_low, simd.splat(-1.0), zero));
        let mut nearest = simd.splat(MAX_SIDE_STEP);
        for &(column, value) in &row.entries {
            nearest = simd.min(
                nearest,
                measure_distance(simd, &self.reduced_costs[column as usize], sign, value),
            );
        }
        let reversing_step = simd.add(nearest, simd.splat(REVERSAL_MARGIN));
        for &(column, value) in &row.entries {
            let block = &mut self.reduced_costs[column as usize];
            let is_further =
                simd.compare_greater(measure_distance(simd, block, sign, value), nearest);
            let step = simd.select(is_further, simd.splat(SIDE_STEP), reversing_step);
            *block =
                simd.store(simd.mul_add(simd.mul(step, sign), simd.splat(value), simd.load(block)));
        }
    }
}

/// Returns the step in the direction `sign * value` at which `reduced_cost` changes its sign.
#[inline(always)]
fn measure_distance<S: Simd>(
    simd: S,
    reduced_cost: &Block,
    sign: S::Single,
    value: f32,
) -> S::Single {
    let distance = simd.mul(simd.mul(simd.load(reduced_cost), sign), simd.splat(-1.0 / value));
    simd.select(simd.compare_greater(distance, simd.splat(0.0)), distance, simd.splat(f32::MAX))
}
