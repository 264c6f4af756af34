//! A dynamic program over the partial sums of terms: a stock through the week, or the activity of a row.
//!
//! Each lane is one value of the sum, so a state of a term shifts a whole vector.

use bytemuck::{cast_slice, cast_slice_mut};
use shunter_simd::{Block, LANE_COUNT, Simd};

use super::{
    FactorState, INFEASIBLE_COST, MIN_MARGINAL, Sweep, Workspace, borrow_blocks, reduce_min,
};

/// The backward pass subtracts the minimum at this interval of layers, which keeps the precision.
const NORMALIZATION_INTERVAL: usize = 8;
/// Limits the costs that one end of a cycle passes to the other.
const MAX_BOUNDARY_COST: f32 = 2000.0;

/// Adds one term to the sum.
pub struct Layer {
    pub first_slot: u32,
    /// In [`Chain::shifts`]. The default state comes first.
    pub first_shift: u32,
    pub slot_count: u16,
    /// The slots after those of the term. Each prices the sum after the layer for one row.
    pub price_count: u16,
    /// The value of lane 0 after the layer, the last feasible lane, and the cost of one unit.
    pub offset: f32,
    pub max_lane: f32,
    pub unit_cost: f32,
}

pub struct Chain {
    pub(super) layers: Vec<Layer>,
    /// By how many lanes each state moves the sum, plus the lane count.
    pub(super) shifts: Vec<u8>,
    /// 1, 2 or 4.
    pub(super) block_count: usize,
    /// The cost of each last lane. Without them the chain is a cycle.
    pub(super) final_costs: Option<Vec<Block>>,
}

type Vector<S, const N: usize> = [<S as Simd>::Single; N];

/// Unlike a closure, a loop is certain to be compiled with the target features of its caller.
macro_rules! map_blocks {
    ($simd:ident, $block:ident => $body:expr) => {{
        let mut vector = [$simd.splat(0.0); N];
        for $block in 0..N {
            vector[$block] = $body;
        }
        vector
    }};
}

impl Chain {
    pub fn estimate_work(&self) -> usize {
        (20 * self.layers.len() + 8 * self.shifts.len()) * self.block_count
    }

    /// Returns the initial [`FactorState::costs`].
    pub fn create_boundary(&self) -> Vec<Block> {
        vec![Block::default(); if self.final_costs.is_some() { 0 } else { 2 * self.block_count }]
    }

    #[inline(always)]
    pub fn compute_marginals<S: Simd>(
        &self,
        simd: S,
        sweep: &Sweep,
        state: &mut FactorState,
        workspace: &mut Workspace,
    ) {
        match self.block_count {
            1 => self.run_passes::<S, 1>(simd, sweep, state, workspace),
            2 => self.run_passes::<S, 2>(simd, sweep, state, workspace),
            _ => self.run_passes::<S, 4>(simd, sweep, state, workspace),
        }
    }

    #[inline(always)]
    fn run_passes<S: Simd, const N: usize>(
        &self,
        simd: S,
        sweep: &Sweep,
        state: &mut FactorState,
        workspace: &mut Workspace,
    ) {
        let multipliers: &[f32] = cast_slice(&state.multipliers);
        let marginals: &mut [f32] = cast_slice_mut(&mut workspace.marginals);
        let default_marginals: &mut [f32] = cast_slice_mut(&mut workspace.default_marginals);
        let stored =
            borrow_blocks(&mut workspace.energies, N * self.layers.len()).as_chunks_mut::<N>().0;
        let (inverse_temperature, infeasible) =
            (sweep.temperature.recip(), simd.splat(INFEASIBLE_COST));
        let lanes = map_blocks!(simd, block => {
            simd.load(&Block(std::array::from_fn(|lane| (block * LANE_COUNT + lane) as f32)))
        });
        let (mut forward, mut backward) = match &self.final_costs {
            Some(costs) => (
                map_blocks!(simd, block => simd.min(simd.mul(lanes[block], infeasible), infeasible)),
                map_blocks!(simd, block => {
                    simd.min(simd.mul(simd.load(&costs[block]), simd.splat(inverse_temperature)), infeasible)
                }),
            ),
            None => (
                map_blocks!(simd, block => simd.load(&state.costs[block])),
                map_blocks!(simd, block => simd.load(&state.costs[N + block])),
            ),
        };
        let mut window = Window::<N>([Block([INFEASIBLE_COST; LANE_COUNT]); WINDOW_BLOCK_COUNT]);

        for (index, (layer, stored)) in self.layers.iter().zip(&mut *stored).enumerate().rev() {
            if index % NORMALIZATION_INTERVAL == NORMALIZATION_INTERVAL - 1 {
                backward = subtract_minimum(simd, backward);
            }
            backward = layer.add_costs(simd, backward, lanes, multipliers, inverse_temperature);
            for block in 0..N {
                stored[block] = simd.store(backward[block]);
            }
            window.set_vector(simd, backward);
            let (shifts, costs) = layer.get_states(&self.shifts, multipliers);
            let minimum = window.compute_minimum::<S, false>(simd, shifts, costs);
            let mut sum = window.compute_weights::<S, false>(simd, minimum, shifts[0], 0.0);
            for (&shift, &cost) in shifts[1..].iter().zip(costs) {
                let weights = window.compute_weights::<S, false>(simd, minimum, shift, cost);
                sum = map_blocks!(simd, block => simd.add(sum[block], weights[block]));
            }
            backward = map_blocks!(simd, block => simd.sub(minimum[block], simd.estimate_log2(sum[block])));
        }

        for (index, (layer, stored)) in self.layers.iter().zip(&*stored).enumerate() {
            if index % NORMALIZATION_INTERVAL == NORMALIZATION_INTERVAL - 1 {
                forward = subtract_minimum(simd, forward);
            }
            window.set_vector(simd, forward);
            let (shifts, costs) = layer.get_states(&self.shifts, multipliers);
            let minimum = window.compute_minimum::<S, true>(simd, shifts, costs);
            let paths =
                map_blocks!(simd, block => simd.add(minimum[block], simd.load(&stored[block])));
            let min_cost = find_minimum(simd, paths);
            let paths = map_blocks!(simd, block => simd.estimate_exp2(simd.sub(simd.splat(min_cost), paths[block])));
            let mut sum = window.compute_weights::<S, true>(simd, minimum, shifts[0], 0.0);
            let (mut default_marginal, mut slot) =
                (multiply_vectors(simd, sum, paths), layer.first_slot as usize);
            if default_marginal < MIN_MARGINAL {
                default_marginal = min_cost - window.find_path_cost(simd, stored, shifts[0], 0.0);
            }
            for (&shift, &cost) in shifts[1..].iter().zip(costs) {
                let weights = window.compute_weights::<S, true>(simd, minimum, shift, cost);
                sum = map_blocks!(simd, block => simd.add(sum[block], weights[block]));
                marginals[slot] = multiply_vectors(simd, weights, paths);
                if marginals[slot] < MIN_MARGINAL {
                    marginals[slot] = min_cost - window.find_path_cost(simd, stored, shift, cost);
                }
                default_marginals[slot] = default_marginal;
                slot += 1;
            }
            if layer.price_count > 0 {
                let moments = map_blocks!(simd, block => simd.mul(sum[block], lanes[block]));
                let mean =
                    multiply_vectors(simd, moments, paths) / multiply_vectors(simd, sum, paths);
                marginals[slot..][..layer.price_count.into()].fill(layer.offset + mean);
            }
            forward = map_blocks!(simd, block => simd.sub(minimum[block], simd.estimate_log2(sum[block])));
            forward = layer.add_costs(simd, forward, lanes, multipliers, inverse_temperature);
        }

        // Both ends of a cycle are one variable, with this factor on either side.
        let messages = [subtract_minimum(simd, backward), subtract_minimum(simd, forward)];
        for (index, multiplier) in state.costs.iter_mut().enumerate() {
            let (side, block, limit) = (index / N, index % N, simd.splat(MAX_BOUNDARY_COST));
            let (own, peer) = (
                simd.min(messages[side][block], limit),
                simd.min(messages[1 - side][block], limit),
            );
            *multiplier =
                simd.store(sweep.move_multipliers(simd, simd.load(multiplier), own, peer));
        }
    }
}

impl Layer {
    /// Returns the shifts of all states, and the costs of those after the default state.
    #[inline(always)]
    fn get_states<'a>(&self, shifts: &'a [u8], multipliers: &'a [f32]) -> (&'a [u8], &'a [f32]) {
        let count = usize::from(self.slot_count);
        (
            &shifts[self.first_shift as usize..][..=count],
            &multipliers[self.first_slot as usize..][..count],
        )
    }

    /// Adds the costs of the sums after this layer to `vector`.
    #[inline(always)]
    fn add_costs<S: Simd, const N: usize>(
        &self,
        simd: S,
        vector: Vector<S, N>,
        lanes: Vector<S, N>,
        multipliers: &[f32],
        inverse_temperature: f32,
    ) -> Vector<S, N> {
        let mut unit_cost = self.unit_cost * inverse_temperature;
        for index in 0..self.price_count {
            unit_cost +=
                multipliers[self.first_slot as usize + usize::from(self.slot_count + index)];
        }
        map_blocks!(simd, block => {
            let sum = simd.mul_add(lanes[block], simd.splat(unit_cost), vector[block]);
            let is_infeasible = simd.compare_greater(lanes[block], simd.splat(self.max_lane));
            simd.select(is_infeasible, simd.splat(INFEASIBLE_COST), sum)
        })
    }
}

/// Holds a vector of 4 blocks at any `u8` shift, so that no load needs a bounds check.
const WINDOW_BLOCK_COUNT: usize = 256 / LANE_COUNT + 4;

/// A vector of `N` blocks between infeasible ones, from which shifted copies are loaded.
struct Window<const N: usize>([Block; WINDOW_BLOCK_COUNT]);

impl<const N: usize> Window<N> {
    #[inline(always)]
    fn set_vector<S: Simd>(&mut self, simd: S, vector: Vector<S, N>) {
        for block in 0..N {
            self.0[N + block] = simd.store(vector[block]);
        }
    }

    #[inline(always)]
    fn load_shifted<S: Simd, const IS_FORWARD: bool>(
        &self,
        simd: S,
        shift: u8,
        cost: f32,
    ) -> Vector<S, N> {
        let start =
            if IS_FORWARD { ((2 * N * LANE_COUNT) as u8).wrapping_sub(shift) } else { shift };
        let blocks = cast_slice::<_, f32>(&self.0)[start.into()..].as_chunks().0;
        map_blocks!(simd, block => simd.add(simd.load(&Block(blocks[block])), simd.splat(cost)))
    }

    /// Returns the cost of the cheapest path through one state, if the window holds the forward costs.
    #[inline(always)]
    fn find_path_cost<S: Simd>(&self, simd: S, backward: &[Block; N], shift: u8, cost: f32) -> f32 {
        let shifted = self.load_shifted::<S, true>(simd, shift, cost);
        find_minimum(
            simd,
            map_blocks!(simd, block => simd.add(shifted[block], simd.load(&backward[block]))),
        )
    }

    #[inline(always)]
    fn compute_minimum<S: Simd, const IS_FORWARD: bool>(
        &self,
        simd: S,
        shifts: &[u8],
        costs: &[f32],
    ) -> Vector<S, N> {
        let mut minimum = self.load_shifted::<S, IS_FORWARD>(simd, shifts[0], 0.0);
        for (&shift, &cost) in shifts[1..].iter().zip(costs) {
            let shifted = self.load_shifted::<S, IS_FORWARD>(simd, shift, cost);
            minimum = map_blocks!(simd, block => simd.min(minimum[block], shifted[block]));
        }
        minimum
    }

    #[inline(always)]
    fn compute_weights<S: Simd, const IS_FORWARD: bool>(
        &self,
        simd: S,
        minimum: Vector<S, N>,
        shift: u8,
        cost: f32,
    ) -> Vector<S, N> {
        let shifted = self.load_shifted::<S, IS_FORWARD>(simd, shift, cost);
        map_blocks!(simd, block => simd.estimate_exp2(simd.sub(minimum[block], shifted[block])))
    }
}

#[inline(always)]
fn find_minimum<S: Simd, const N: usize>(simd: S, vector: Vector<S, N>) -> f32 {
    let mut minimum = vector[0];
    for block in 1..N {
        minimum = simd.min(minimum, vector[block]);
    }
    reduce_min(simd, minimum)
}

#[inline(always)]
fn subtract_minimum<S: Simd, const N: usize>(simd: S, vector: Vector<S, N>) -> Vector<S, N> {
    let minimum = simd.splat(find_minimum(simd, vector));
    map_blocks!(simd, block => simd.sub(vector[block], minimum))
}

/// Returns the dot product.
#[inline(always)]
fn multiply_vectors<S: Simd, const N: usize>(
    simd: S,
    first: Vector<S, N>,
    second: Vector<S, N>,
) -> f32 {
    let mut sum = simd.mul(first[0], second[0]);
    for block in 1..N {
        sum = simd.mul_add(first[block], second[block], sum);
    }
    simd.reduce_sum(sum)
}
