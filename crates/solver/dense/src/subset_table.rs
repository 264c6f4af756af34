//! Tests all subsets of nine items against up to 16 capacities with one bitwise AND per capacity.
//!
//! Weights are rounded to levels. For each lane and level, a bit set holds every subset that may
//! fit, so a subset that does fit is never missed.

use bytemuck::cast;

use crate::{
    simd::{Block, LANE_COUNT, Mask, Simd},
    tableau::get_sign,
};

pub const TABLE_ITEM_COUNT: usize = 9;
const LEVEL_COUNT: usize = 64;
const PADDING: usize = 13;

/// The total weight of the items in each lane, which leaves room for rounding each one up.
pub const TOTAL_WEIGHT: f32 = (LEVEL_COUNT - 1) as f32 - 0.5 * TABLE_ITEM_COUNT as f32 - 0.01;

/// The first six items select the bit of a word, and the other three the word.
const BIT_ITEM_COUNT: usize = 6;
type SubsetWords = [u64; 8];

/// After adding this, the low mantissa bits count 64ths: masking them gives the byte offset of a
/// level.
const ROUNDING_CONSTANT: f32 = 131_072.0;

#[derive(Debug)]
pub struct SubsetTable {
    /// Indexed by lane and level. The padding keeps equal levels out of one cache set.
    subsets: Box<[[Block; LEVEL_COUNT + PADDING]; LANE_COUNT]>,
    lane_count: usize,
    weights: [Block; TABLE_ITEM_COUNT],
    /// Turns a capacity into a number that rounds down to its level.
    level_offsets: Block,
    max_levels: Block,
}

impl Default for SubsetTable {
    fn default() -> Self {
        Self {
            subsets: Box::new([[Block::default(); LEVEL_COUNT + PADDING]; LANE_COUNT]),
            lane_count: 0,
            weights: Default::default(),
            level_offsets: Block::default(),
            max_levels: Block::default(),
        }
    }
}

impl SubsetTable {
    /// A subset weighs the absolute values of its positive `weights`, and of the negative ones that
    /// it leaves out. Their sum is at most [`TOTAL_WEIGHT`] in each of the first `lane_count`
    /// lanes.
    #[inline(always)]
    pub fn build<S: Simd>(
        &mut self,
        simd: S,
        weights: [Block; TABLE_ITEM_COUNT],
        lane_count: usize,
    ) {
        (self.weights, self.lane_count) = (weights, lane_count);
        let zero = simd.splat(0.0);
        let (mut levels, mut max_levels) = ([Block::default(); TABLE_ITEM_COUNT], zero);
        let mut offsets = simd.splat(0.001);
        for item in 0..TABLE_ITEM_COUNT {
            let weight = simd.load(&weights[item]);
            let size = simd.max(weight, simd.sub(zero, weight));
            let level = simd.floor(simd.add(size, simd.splat(0.5)));
            offsets = simd.add(offsets, simd.max(simd.sub(level, size), zero));
            max_levels = simd.add(max_levels, level);
            levels[item] = simd.store(simd.add(level, simd.splat(ROUNDING_CONSTANT)));
        }
        (self.level_offsets, self.max_levels) = (simd.store(offsets), simd.store(max_levels));
        for lane in 0..lane_count {
            let mut items = [(0, false); TABLE_ITEM_COUNT];
            for item in 0..TABLE_ITEM_COUNT {
                items[item] = (extract_level(levels[item].0[lane]), weights[item].0[lane] < 0.0);
            }
            build_lane(simd, &mut self.subsets[lane], &items);
        }
    }

    /// Returns whether some subset fits one of `capacities` in every lane.
    #[inline(always)]
    pub fn has_fitting_subset<S: Simd>(&self, simd: S, capacities: &[Block]) -> bool {
        const BATCH_SIZE: usize = 4;
        let (offsets, max_levels) = (simd.load(&self.level_offsets), simd.load(&self.max_levels));
        let mut levels = [Block::default(); BATCH_SIZE];
        for batch in capacities.chunks(BATCH_SIZE) {
            for (levels, capacity) in levels.iter_mut().zip(batch) {
                let level = simd.max(simd.add(simd.load(capacity), offsets), simd.splat(0.0));
                let level = simd.min(level, max_levels);
                *levels = simd.store(simd.add(level, simd.splat(ROUNDING_CONSTANT)));
            }
            let mut subsets = [simd.splat(f32::from_bits(u32::MAX)); BATCH_SIZE];
            for lane in 0..self.lane_count.min(LANE_COUNT) {
                for index in 0..BATCH_SIZE {
                    let fitting = &self.subsets[lane][extract_level(levels[index].0[lane])];
                    subsets[index] = simd.and_bits(subsets[index], simd.load(fitting));
                }
            }
            for index in 0..BATCH_SIZE {
                if simd.has_set_bit(subsets[index])
                    && index < batch.len()
                    && self.check_subsets(simd, cast(simd.store(subsets[index])), &batch[index])
                {
                    return true;
                }
            }
        }
        false
    }

    /// Returns whether one of `subsets` fits `capacity` with its unrounded weights.
    #[inline(always)]
    fn check_subsets<S: Simd>(&self, simd: S, subsets: SubsetWords, capacity: &Block) -> bool {
        let zero = simd.splat(0.0);
        let mut word_mask =
            (0..8).fold(0u32, |mask, word| mask | u32::from(subsets[word] != 0) << word);
        while word_mask != 0 {
            let word = word_mask.trailing_zeros() as usize % 8;
            word_mask &= word_mask - 1;
            let mut bits = subsets[word];
            while bits != 0 {
                let subset = word << BIT_ITEM_COUNT | bits.trailing_zeros() as usize;
                bits &= bits - 1;
                let mut total = zero;
                for (item, weight) in self.weights.iter().enumerate() {
                    let sign = simd.splat(get_sign(subset >> item & 1 == 0));
                    total = simd.add(total, simd.max(simd.mul(sign, simd.load(weight)), zero));
                }
                if simd.compare_greater(total, simd.load(capacity)) == 0 {
                    return true;
                }
            }
        }
        false
    }
}

#[inline(always)]
fn extract_level(rounded: f32) -> usize {
    (rounded.to_bits() as usize >> 6) % LEVEL_COUNT
}

/// Writes the subsets of each level up to the total. An item is its level, and whether that counts
/// when the item is left out.
#[inline(always)]
fn build_lane<S: Simd>(
    simd: S,
    subsets: &mut [Block; LEVEL_COUNT + PADDING],
    items: &[(usize, bool); TABLE_ITEM_COUNT],
) {
    // The lowest bit of a word is the low half of the word, and so an even lane.
    const WORD_ITEM_MASKS: [Mask; 3] = [0xcccc, 0xf0f0, 0xff00];
    const LOWEST_BITS: SubsetWords = [1; 8];
    let zero = simd.splat(0.0);
    let (mut word_levels, mut total) = (zero, 0);
    for (mask, &(level, is_reversed)) in WORD_ITEM_MASKS.iter().zip(&items[BIT_ITEM_COUNT..]) {
        let mask = mask ^ Mask::from(is_reversed).wrapping_neg();
        word_levels = simd.add(word_levels, simd.select(mask, simd.splat(level as f32), zero));
        total += level;
    }
    for words in &mut subsets[..=total] {
        let too_heavy = simd.compare_greater(word_levels, zero);
        *words = simd.store(simd.select(too_heavy, zero, simd.load(&cast(LOWEST_BITS))));
        word_levels = simd.sub(word_levels, simd.splat(1.0));
    }
    for (item, &(step, is_reversed)) in items[..BIT_ITEM_COUNT].iter().enumerate() {
        let light_shift = u32::from(is_reversed) << item;
        let heavy_shift = (1 << item) - light_shift;
        // One loop with a mask, because each further loop exit would be mispredicted.
        for level in (0..=total + step).rev() {
            let light = simd.load(&subsets[level.min(total) % LEVEL_COUNT]);
            let heavy = simd.load(&subsets[level.wrapping_sub(step) % LEVEL_COUNT]);
            let heavy = simd.select(Mask::from(level >= step).wrapping_neg(), heavy, zero);
            let (light, heavy) =
                (simd.shift_words(light, light_shift), simd.shift_words(heavy, heavy_shift));
            subsets[level % LEVEL_COUNT] = simd.store(simd.or_bits(light, heavy));
        }
        total += step;
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;
    use crate::simd::{InstructionSet, dispatch};

    #[test]
    fn table_agrees_with_trying_every_subset() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut table, mut fit_count) = (SubsetTable::default(), 0);
        for _ in 0..2000 {
            let lane_count = random.random_range(1..=LANE_COUNT);
            // Eighths are exact, and nine of them stay below the total weight.
            let mut draw_block = |range: std::ops::Range<i32>| {
                let mut block = Block::default();
                block.0[..lane_count].fill_with(|| random.random_range(range.clone()) as f32 / 8.0);
                block
            };
            let weights = std::array::from_fn(|_| draw_block(-51..52));
            let capacity = draw_block(20..200);
            let expected = (0..1 << TABLE_ITEM_COUNT).any(|subset| {
                (0..lane_count).all(|lane| {
                    let sizes = weights.iter().enumerate().map(|(item, weight)| {
                        (get_sign(subset >> item & 1 == 0) * weight.0[lane]).max(0.0)
                    });
                    sizes.sum::<f32>() <= capacity.0[lane]
                })
            });
            fit_count += usize::from(expected);
            for instruction_set in InstructionSet::list_supported() {
                let actual = dispatch!(instruction_set, simd => {
                    table.build(simd, weights, lane_count);
                    table.has_fitting_subset(simd, &[capacity])
                });
                assert_eq!(actual, expected, "{instruction_set:?}");
            }
        }
        assert!((200..1800).contains(&fit_count), "fit_count {fit_count}");
    }
}
