//! A factor that lists its feasible tuples.

use bytemuck::{cast_slice, cast_slice_mut};
use shunter_simd::{Block, LANE_COUNT, Mask, Simd, prefetch_slice};

use super::{
    FactorState, MIN_MARGINAL, SLOT_INDEX_COUNT, Sweep, Workspace, borrow_blocks, pack_blocks,
    reduce_min,
};
use crate::structure::Lists;

/// Short tuples are padded with the slots from here on, whose multipliers stay 0. Each lane has its
/// own, so that additions to them do not wait for each other.
const FIRST_PADDING_SLOT: usize = SLOT_INDEX_COUNT - LANE_COUNT;
/// All tuples this many bits above the best one get the same field, so that they keep their order.
const MAX_REINFORCED_BELIEF: f32 = 3.0;
const PADDING_COST: f32 = 1e25;

/// Blocks of 16 tuples of about equal length.
pub struct Table {
    /// In the units of the objective.
    pub costs: Vec<Block>,
    /// By block, the length of its longest tuple.
    lengths: Vec<u16>,
    /// By block and position, one slot of each tuple.
    slots: Vec<[u16; LANE_COUNT]>,
    /// By variable, the end of its slots.
    variable_ends: Vec<u16>,
    /// By variable and block, the tuples with its default state.
    default_masks: Vec<Mask>,
    /// The label of each tuple.
    pub labels: Vec<u16>,
}

impl Table {
    pub const MAX_SLOT_COUNT: usize = FIRST_PADDING_SLOT;

    /// `describe_tuple` returns the label and the cost for an index in `tuples`.
    pub fn new(
        tuples: &Lists<u32>,
        slot_counts: impl Iterator<Item = usize>,
        describe_tuple: impl Fn(usize) -> (u16, f64),
    ) -> Self {
        let mut order = Vec::from_iter(0..tuples.count_lists());
        order.sort_by_key(|&tuple| std::cmp::Reverse(tuples.get_list(tuple).len()));
        let (mut lengths, mut slots) = (Vec::new(), Vec::new());
        for block in order.chunks(LANE_COUNT) {
            let length = tuples.get_list(block[0]).len();
            lengths.push(length as u16);
            slots.extend((0..length).map(|position| {
                std::array::from_fn(|lane| {
                    let slot =
                        block.get(lane).and_then(|&tuple| tuples.get_list(tuple).get(position));
                    slot.map_or((FIRST_PADDING_SLOT + lane) as u16, |&slot| slot as u16)
                })
            }));
        }
        slots.shrink_to_fit();
        let (labels, costs): (Vec<u16>, Vec<f64>) =
            order.iter().copied().map(describe_tuple).unzip();
        let min_cost = costs.iter().copied().fold(f64::INFINITY, f64::min);
        let accumulate = |end: &mut usize, count| {
            *end += count;
            Some(*end as u16)
        };
        let variable_ends = Vec::from_iter(slot_counts.scan(0, accumulate));
        let mut default_masks = vec![Mask::MAX; variable_ends.len() * lengths.len()];
        for (index, &tuple) in order.iter().enumerate() {
            for &slot in tuples.get_list(tuple) {
                let variable = variable_ends.partition_point(|&end| u32::from(end) <= slot);
                default_masks[variable * lengths.len() + index / LANE_COUNT] &=
                    !(1 << (index % LANE_COUNT));
            }
        }
        Self {
            costs: pack_blocks(costs.iter().map(|cost| (cost - min_cost) as f32), PADDING_COST),
            lengths,
            slots,
            variable_ends,
            default_masks,
            labels,
        }
    }

    #[inline(always)]
    pub fn prefetch_tuples(&self) {
        prefetch_slice(&self.costs);
        prefetch_slice(&self.lengths);
        prefetch_slice(&self.slots);
        prefetch_slice(&self.default_masks);
        prefetch_slice(&self.variable_ends);
    }

    pub fn estimate_work(&self) -> usize {
        LANE_COUNT * self.slots.len() + 4 * self.variable_ends.len()
    }

    #[inline(always)]
    pub fn compute_marginals<S: Simd>(
        &self,
        simd: S,
        sweep: &Sweep,
        state: &mut FactorState,
        workspace: &mut Workspace,
    ) {
        let Workspace { marginals, default_marginals, multipliers, weights, energies, .. } =
            workspace;
        let slot_count = LANE_COUNT * state.multipliers.len();
        multipliers[..slot_count].copy_from_slice(cast_slice(&state.multipliers));
        weights[..slot_count].fill(0.0);

        let energies = borrow_blocks(energies, self.costs.len());
        let (mut slots, mut min_energies) = (self.slots.iter(), simd.splat(f32::MAX));
        let inverse_temperature = simd.splat(sweep.temperature.recip());
        for (((energy, cost), field), &length) in
            energies.iter_mut().zip(&self.costs).zip(&state.fields).zip(&self.lengths)
        {
            let mut sum = simd.mul_add(simd.load(cost), inverse_temperature, simd.load(field));
            for indices in slots.by_ref().take(length.into()) {
                let gathered =
                    Block(std::array::from_fn(|lane| multipliers[usize::from(indices[lane])]));
                sum = simd.add(sum, simd.load(&gathered));
            }
            (*energy, min_energies) = (simd.store(sum), simd.min(min_energies, sum));
        }
        let min_energy = reduce_min(simd, min_energies);
        for (block, energy) in energies.iter().enumerate() {
            let is_best = !simd.compare_greater(simd.load(energy), simd.splat(min_energy));
            if is_best != 0 {
                state.best_index = LANE_COUNT * block + is_best.trailing_zeros() as usize;
                break;
            }
        }

        let (mut slots, mut totals) = (self.slots.iter(), [0.0; LANE_COUNT]);
        for ((energy, field), &length) in energies.iter().zip(&mut state.fields).zip(&self.lengths)
        {
            let log_weights = simd.sub(simd.splat(min_energy), simd.load(energy));
            let belief = simd.max(log_weights, simd.splat(-MAX_REINFORCED_BELIEF));

            *field = simd.store(simd.mul_add(
                belief,
                simd.splat(-sweep.reinforcement),
                simd.load(field),
            ));
            let tuple_weights = estimate_double_exp2(simd, log_weights);
            totals = std::array::from_fn(|lane| totals[lane] + tuple_weights[lane]);
            for indices in slots.by_ref().take(length.into()) {
                for lane in 0..LANE_COUNT {
                    weights[usize::from(indices[lane])] += tuple_weights[lane];
                }
            }
        }

        let scale = totals.iter().sum::<f64>().max(0.5).recip();
        for (marginal, weight) in
            cast_slice_mut::<_, f32>(marginals).iter_mut().zip(&weights[..slot_count])
        {
            let (value, high_bits) =
                ((weight * scale) as f32, ((weight * scale).to_bits() >> 32) as i32);
            *marginal = if value > MIN_MARGINAL {
                value
            } else {
                high_bits as f32 / (1 << 20) as f32 - 1023.0
            };
        }
        let (default_marginals, mut start) = (cast_slice_mut::<_, f32>(default_marginals), 0);
        for (variable, end) in self.variable_ends.iter().map(|&end| usize::from(end)).enumerate() {
            let mut marginal = (1.0 - scale * weights[start..end].iter().sum::<f64>()) as f32;
            if marginal < MIN_MARGINAL {
                let mut minima = simd.splat(PADDING_COST);
                for (energy, &mask) in
                    energies.iter().zip(&self.default_masks[variable * energies.len()..])
                {
                    minima = simd.select(mask, simd.min(minima, simd.load(energy)), minima);
                }
                marginal = min_energy - reduce_min(simd, minima);
            }
            default_marginals[start..end].fill(marginal);
            start = end;
        }
    }
}

/// Returns `2^max(exponents, -900)`.
#[inline(always)]
fn estimate_double_exp2<S: Simd>(simd: S, exponents: S::Single) -> [f64; LANE_COUNT] {
    let exponents = simd.max(exponents, simd.splat(-900.0));
    let floors = simd.floor(exponents);
    let mantissas = simd.store(simd.estimate_exp2(simd.sub(exponents, floors))).0;
    let integers = simd.store(simd.convert_to_integer(floors)).0;
    std::array::from_fn(|lane| {
        let exponent_bits = u64::from(integers[lane].to_bits()) << 52;
        f64::from_bits(f64::from(mantissas[lane]).to_bits().wrapping_add(exponent_bits))
    })
}
