//! The factors, which turn the multipliers of their slots into marginals.
//!
//! Costs and messages are in bits: a state that costs one more is half as likely. The default state
//! of each variable has no slot, and costs 0.

mod chain;
mod chain_layout;
mod price;
mod table;
#[cfg(test)]
mod tests;

use shunter_simd::{Block, LANE_COUNT, Simd};

pub use chain::Chain;
pub use chain_layout::{ChainEnd, ChainNode};
pub use price::Price;
pub use table::Table;

/// The cost of an infeasible state. It is finite, so that differences stay defined.
const INFEASIBLE_COST: f32 = 1e5;
/// A lower marginal is imprecise, so a factor returns its base-2 logarithm instead, which is negative.
const MIN_MARGINAL: f32 = 1e-12;
/// Slot indices have 16 bits, so that the kernels need no bounds checks.
const SLOT_INDEX_COUNT: usize = 1 << 16;

pub enum Factor {
    Table(Table),
    Chain(Chain),
    Price(Price),
}

/// A variable between a table and a row.
#[derive(Clone)]
pub struct Term {
    /// Of the table, in the graph.
    pub first_slot: u32,
    /// The activity in each slot.
    pub activities: Vec<f64>,
    pub relaxed_activity: f64,
}

impl Term {
    /// Returns the least and the greatest activity.
    pub fn get_range(&self) -> [f64; 2] {
        [f64::min, f64::max].map(|select| self.activities.iter().copied().fold(0.0, select))
    }
}

/// The parameters of one sweep over all factors.
#[derive(Clone, Copy)]
pub struct Sweep {
    /// The cost of one bit.
    pub temperature: f32,
    /// Stands for an infeasible state, in bits.
    pub max_belief: f32,
    /// The share of its usage that a priced row keeps free.
    pub reserve: f64,
    /// A factor on the speed at which a price follows its row.
    pub price_gain: f64,
    /// The weight of the peer's message: 1 is belief propagation, and 0.5 ascends the smoothed dual.
    pub coupling: f32,
    /// The share of its distance to the target that a multiplier moves.
    pub step: f32,
    /// The share of its belief that is added to the cost of a tuple.
    pub reinforcement: f32,
    /// A decided factor is left out of at most this many following sweeps.
    pub max_skip_count: f32,
}

/// What one dive has changed in a factor.
#[derive(Clone, Default)]
pub struct FactorState {
    /// By slot.
    pub multipliers: Vec<Block>,
    /// What reinforcement has added to the cost of each tuple.
    pub fields: Vec<Block>,
    /// The best tuple of a table, or the best first lane of a chain.
    pub best_index: usize,
    /// The price of a row without its proportional part.
    pub price: f64,
    /// The factor on its gain, with the sign of the last error.
    pub boost: f64,
    /// The moving average of the expected activity of that row.
    pub activity: f64,
}

/// The buffers of one thread.
pub struct Workspace {
    /// The result of a factor by slot: its probability, and that of the default state of its variable.
    pub marginals: Vec<Block>,
    pub default_marginals: Vec<Block>,
    multipliers: Box<[f32; SLOT_INDEX_COUNT]>,
    weights: Box<[f64; SLOT_INDEX_COUNT]>,
    energies: Vec<Block>,
    mixture: Vec<Block>,
}

impl Default for Workspace {
    fn default() -> Self {
        Self {
            marginals: Vec::new(),
            default_marginals: Vec::new(),
            multipliers: vec![0.0; SLOT_INDEX_COUNT].try_into().expect("the lengths are equal"),
            weights: vec![0.0; SLOT_INDEX_COUNT].try_into().expect("the lengths are equal"),
            energies: Vec::new(),
            mixture: Vec::new(),
        }
    }
}

/// Returns the first `count` blocks of `buffer`, which grows if necessary.
#[inline(always)]
pub fn borrow_blocks(buffer: &mut Vec<Block>, count: usize) -> &mut [Block] {
    if buffer.len() < count {
        buffer.resize(count, Block::default());
    }
    &mut buffer[..count]
}

/// Pads the last block with `padding`.
fn pack_blocks(values: impl IntoIterator<Item = f32>, padding: f32) -> Vec<Block> {
    let values = Vec::from_iter(values);
    let pack =
        |chunk: &[f32]| Block(std::array::from_fn(|lane| *chunk.get(lane).unwrap_or(&padding)));
    values.chunks(LANE_COUNT).map(pack).collect()
}

#[inline(always)]
fn reduce_min<S: Simd>(simd: S, values: S::Single) -> f32 {
    -simd.reduce_max(simd.sub(simd.splat(0.0), values))
}

impl Sweep {
    /// Returns the next multipliers of slots with the last messages `own` and `peer` of their factors.
    #[inline(always)]
    pub fn move_multipliers<S: Simd>(
        &self,
        simd: S,
        multipliers: S::Single,
        own: S::Single,
        peer: S::Single,
    ) -> S::Single {
        let target = simd.sub(simd.mul(simd.splat(self.coupling), simd.add(own, peer)), own);
        simd.mul_add(simd.splat(self.step), simd.sub(target, multipliers), multipliers)
    }
}

/// See [`MIN_MARGINAL`].
#[inline(always)]
pub fn convert_to_logarithms<S: Simd>(simd: S, marginals: S::Single) -> S::Single {
    simd.select(
        simd.compare_greater(marginals, simd.splat(0.0)),
        simd.estimate_log2(marginals),
        marginals,
    )
}
