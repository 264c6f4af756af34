//! Fractional belief propagation at a finite temperature, with reinforcement, in 16 SIMD lanes.
//!
//! The belief of a column is its base-2 log-odds of being chosen. A choice row sends each column the
//! odds that the other columns leave to it, raised to an exponent. An exponent of 1 is exact on a
//! tree; a lower one allows for columns that share several rows. Reinforcement then raises the likely
//! columns until the beliefs are an integer point.

use rand::{Rng, seq::SliceRandom};
use shunter_simd::{Block, InstructionSet, LANE_COUNT, Mask, Simd, dispatch};

use super::{
    SWEEPS_PER_SHUFFLE,
    rows::{BinaryRows, ChoiceRow, SideRow},
};

const EXPONENT: f32 = 0.7;
/// What a choice row that stays violated adds to its exponent in a run, without the rise at the end.
const EXPONENT_GROWTH: f32 = 0.5;
/// Messages diverge at an exponent of 2.
const MAX_EXPONENT: f32 = 1.2;
/// The sum of the reinforcement rates of a run, up to the rise at the end, is half of this.
const REINFORCEMENT: f32 = 3.0;
/// Reinforcement starts at the negative of this belief, and saturates at this belief.
const REINFORCED_BELIEF: f32 = 3.0;
/// The relative precision of a sum of odds.
const ODDS_PRECISION: f32 = 1e-6;
const MAX_COVERING_BELIEF: f32 = 12.0;

/// The multiplier of a side row, and by how much its sides are tightened after violations.
#[derive(Clone, Copy, Default)]
struct SideState {
    multiplier: Block,
    margin: Block,
}

pub(super) struct BeliefPropagation<'a> {
    rows: &'a BinaryRows,
    pub beliefs: Vec<Block>,
    /// For each choice row, its exponent and then one message for each entry.
    messages: Vec<Block>,
    side_states: Vec<SideState>,
    /// The odds of the columns of one row.
    odds: Vec<Block>,
    cap: f32,
}

impl<'a> BeliefPropagation<'a> {
    /// `beliefs` include the first message of each choice row, which is in `duals`.
    pub fn new(
        rows: &'a BinaryRows,
        beliefs: Vec<Block>,
        duals: impl Iterator<Item = f32>,
    ) -> Self {
        let lengths = || rows.choice_rows.iter().map(|row| row.columns.len());
        let mut messages = Vec::with_capacity(lengths().sum::<usize>() + rows.choice_rows.len());
        let exponent = EXPONENT
            .min(1.25 / (lengths().sum::<usize>() as f32 / rows.columns.len() as f32).sqrt());
        for (length, dual) in lengths().zip(duals) {
            messages.push(Block([exponent; LANE_COUNT]));
            messages.extend(std::iter::repeat_n(Block([dual; LANE_COUNT]), length));
        }
        let odds = vec![Block::default(); lengths().max().unwrap_or(0)];
        let side_states = vec![SideState::default(); rows.side_rows.len()];
        Self { rows, beliefs, messages, side_states, odds, cap: MAX_EXPONENT }
    }

    pub fn run_sweeps(
        &mut self,
        instruction_set: InstructionSet,
        sweep_count: usize,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) {
        let locate_row = |start: &mut usize, row: &'a ChoiceRow| {
            Some((std::mem::replace(start, *start + 1 + row.columns.len()), row))
        };
        let mut order: Vec<_> = self.rows.choice_rows.iter().scan(0, locate_row).collect();
        for sweep in 0..sweep_count {
            if sweep % SWEEPS_PER_SHUFFLE == 0 {
                if should_stop() {
                    return;
                }
                order.shuffle(random);
            }
            let (progress, step) = (sweep as f32 / sweep_count as f32, 1.0 / sweep_count as f32);
            let growth = EXPONENT_GROWTH * step * (1.0 + 5.0 * progress.powi(8));
            let margin_growth = 10.0 * step * progress.powi(4);
            let rate = REINFORCEMENT * step * (progress + 10.0 * progress.powi(12));
            dispatch!(instruction_set, simd => {
                self.reinforce_beliefs(simd, rate);
                for (index, row) in self.rows.side_rows.iter().enumerate() {
                    self.update_side_row(simd, (index, row), margin_growth);
                }
                for &row in &order {
                    self.update_choice_row(simd, row, growth);
                }
            });
        }
    }

    #[inline(always)]
    fn reinforce_beliefs<S: Simd>(&mut self, simd: S, rate: f32) {
        let (limit, rate) = (simd.splat(REINFORCED_BELIEF), simd.splat(rate));
        for block in &mut self.beliefs {
            let belief = simd.load(block);
            let strength = simd.max(simd.add(simd.min(belief, limit), limit), simd.splat(0.0));
            *block = simd.store(simd.mul_add(rate, strength, belief));
        }
    }

    /// All odds are divided by those of the best column, which keeps them in single precision.
    #[inline(always)]
    fn update_choice_row<S: Simd>(
        &mut self,
        simd: S,
        (start, row): (usize, &ChoiceRow),
        growth: f32,
    ) {
        let (zero, one) = (simd.splat(0.0), simd.splat(1.0));
        let (exponent_block, messages) =
            self.messages[start..].split_first_mut().expect("a row has an exponent");
        let (exponent, odds) = (simd.load(exponent_block), &mut self.odds[..row.columns.len()]);
        // One Newton step, because the messages are in the hundreds at a low temperature.
        let estimate = simd.estimate_reciprocal(exponent);
        let negated_inverse =
            simd.mul(estimate, simd.mul_add(estimate, exponent, simd.splat(-2.0)));
        let mut shift = simd.splat(if row.is_covering { -1e9 } else { 0.0 });
        let (mut chosen_once, mut chosen_twice): (Mask, Mask) = (0, 0);
        for ((&column, message), cavity_block) in row.columns.iter().zip(&*messages).zip(&mut *odds)
        {
            let belief = simd.load(&self.beliefs[column as usize]);
            let chosen = simd.compare_greater(belief, zero);
            chosen_twice |= chosen_once & chosen;
            chosen_once |= chosen;
            let cavity = simd.mul_add(simd.load(message), negated_inverse, belief);
            *cavity_block = simd.store(cavity);
            shift = simd.max(shift, cavity);
        }
        let mut total = zero;
        let common = if row.is_packing {
            if !row.is_covering {
                total = simd.estimate_exp2(simd.sub(zero, shift));
            }
            for block in &mut *odds {
                let column_odds = simd.estimate_exp2(simd.sub(simd.load(block), shift));
                *block = simd.store(column_odds);
                total = simd.add(total, column_odds);
            }
            simd.sub(zero, shift)
        } else {
            shift = simd.min(shift, zero);
            let scale = simd.estimate_exp2(shift);
            for block in &mut *odds {
                let cavity = simd.min(simd.load(block), simd.splat(MAX_COVERING_BELIEF));
                let column_odds = simd.estimate_exp2(simd.sub(cavity, shift));
                *block = simd.store(column_odds);
                total = simd.mul_add(column_odds, simd.mul_add(total, scale, one), total);
                total = simd.min(total, simd.splat(1e20));
            }
            simd.sub(simd.estimate_log2(simd.mul_add(total, scale, one)), shift)
        };
        let min_odds = simd.mul(total, simd.splat(ODDS_PRECISION));
        for ((&column, message), column_odds) in row.columns.iter().zip(messages).zip(&*odds) {
            let other_odds = simd.max(simd.sub(total, simd.load(column_odds)), min_odds);
            let new_message = simd.mul(exponent, simd.sub(common, simd.estimate_log2(other_odds)));
            let belief = &mut self.beliefs[column as usize];
            *belief =
                simd.store(simd.add(simd.load(belief), simd.sub(new_message, simd.load(message))));
            *message = simd.store(new_message);
        }
        let raised = simd.min(simd.add(exponent, simd.splat(growth)), simd.splat(self.cap));
        simd.set_lanes(exponent_block, row.find_violated_lanes(chosen_once, chosen_twice), raised);
    }

    /// Takes a Newton step toward the multiplier at which the expected activity is within the sides.
    #[inline(always)]
    fn update_side_row<S: Simd>(&mut self, simd: S, (index, row): (usize, &SideRow), growth: f32) {
        let (state, zero, one) = (&mut self.side_states[index], simd.splat(0.0), simd.splat(1.0));
        let (mut activity, mut mean, mut variance) = (zero, zero, simd.splat(0.5));
        for &(column, value) in &row.entries {
            let (belief, value) = (simd.load(&self.beliefs[column as usize]), simd.splat(value));
            let inverse_odds =
                simd.estimate_exp2(simd.min(simd.sub(zero, belief), simd.splat(30.0)));
            let term = simd.mul(value, simd.estimate_reciprocal(simd.add(one, inverse_odds)));
            activity =
                simd.add(activity, simd.select(simd.compare_greater(belief, zero), value, zero));
            mean = simd.add(mean, term);
            variance = simd.mul_add(term, simd.sub(value, term), variance);
        }
        let violated = simd.compare_greater(simd.splat(row.lower - 1e-4), activity)
            | simd.compare_greater(activity, simd.splat(row.upper + 1e-4));
        let margin =
            simd.add(simd.load(&state.margin), simd.select(violated, simd.splat(growth), zero));
        let margin = simd.min(margin, simd.splat(0.5 * (row.upper - row.lower)));
        let (previous, step) = (simd.load(&state.multiplier), simd.estimate_reciprocal(variance));
        let excess = simd.sub(simd.add(mean, margin), simd.splat(row.upper));
        let surplus = simd.sub(simd.sub(mean, margin), simd.splat(row.lower));
        let multiplier = simd.min(
            simd.max(zero, simd.mul_add(excess, step, previous)),
            simd.mul_add(surplus, step, previous),
        );
        *state = SideState { multiplier: simd.store(multiplier), margin: simd.store(margin) };
        let decrease = simd.sub(previous, multiplier);
        if simd.has_set_bit(decrease) {
            for &(column, value) in &row.entries {
                let belief = &mut self.beliefs[column as usize];
                *belief = simd.store(simd.mul_add(decrease, simd.splat(value), simd.load(belief)));
            }
        }
    }
}
