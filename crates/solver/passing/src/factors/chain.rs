//! A dynamic program over the partial sums of terms: a stock through the week, or the activity of a row.
//!
//! Each lane is one value of the sum, so a state of a term shifts a whole vector.

use bytemuck::{cast_slice, cast_slice_mut};
use shunter_simd::{Block, LANE_COUNT, Simd};

use super::{
    FactorState, INFEASIBLE_COST, MIN_MARGINAL, Sweep, Workspace, borrow_blocks,
    convert_to_logarithms, reduce_min,
};

/// The backward pass subtracts the minimum at this interval of layers, which keeps the precision.
const NORMALIZATION_INTERVAL: usize = 8;
/// A first stock of a cycle counts while it is at most this many bits above the best one.
const MAX_LEVEL_COST: f32 = 12.0;

/// Adds one term to the sum.
pub struct Layer {
    pub first_slot: u32,
    /// In [`Chain::shifts`]. The default state comes first.
    pub first_shift: u32,
    pub slot_count: u16,
    /// The slots after those of the term. Each prices the sum after the layer for one row.
    pub price_count: u16,
    /// The last feasible lane after the layer, and the cost of one unit.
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
    /// The slots that price a sum, each with the value of lane 0 there.
    pub(super) priced_slots: Vec<(usize, f32)>,
    /// The lane of the first sum in the relaxation.
    pub relaxed_first_lane: usize,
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

    #[inline(always)]
    pub fn compute_marginals<S: Simd>(
        &self,
        simd: S,
        sweep: &Sweep,
        state: &mut FactorState,
        workspace: &mut Workspace,
    ) {
        match self.block_count {
            1 => self.mix_first_lanes::<S, 1>(simd, sweep, state, workspace),
            2 => self.mix_first_lanes::<S, 2>(simd, sweep, state, workspace),
            _ => self.mix_first_lanes::<S, 4>(simd, sweep, state, workspace),
        }
    }

    /// A cycle is a mixture of chains that start and end at the same lane. The search for those lanes
    /// goes both ways from the best one of the previous sweep.
    #[inline(always)]
    fn mix_first_lanes<S: Simd, const N: usize>(
        &self,
        simd: S,
        sweep: &Sweep,
        state: &mut FactorState,
        workspace: &mut Workspace,
    ) {
        let (origin, block_count) = (state.best_index, state.multipliers.len());
        let (mut lane, mut is_descending) = (origin, true);
        let (mut best_cost, mut total_weight) = (f64::INFINITY, 0.0_f32);
        loop {
            let max_cost = best_cost + f64::from(MAX_LEVEL_COST);
            let cost = self.run_passes::<S, N>(
                simd,
                sweep,
                cast_slice(&state.multipliers),
                (lane, max_cost),
                workspace,
            );
            if self.final_costs.is_some() {
                return;
            }
            if let Some(cost) = cost {
                let [old_shift, new_shift] =
                    [best_cost, cost].map(|value| (best_cost.min(cost) - value).max(-1e9) as f32);
                let Workspace { marginals, default_marginals, mixture, .. } = workspace;
                let blocks =
                    marginals[..block_count].iter().chain(&default_marginals[..block_count]);
                for (sums, values) in borrow_blocks(mixture, 2 * block_count).iter_mut().zip(blocks)
                {
                    let new = simd
                        .add(convert_to_logarithms(simd, simd.load(values)), simd.splat(new_shift));
                    let old = simd.add(simd.load(sums), simd.splat(old_shift));
                    *sums = simd.store(if lane == origin {
                        new
                    } else {
                        add_logarithms(simd, old, new)
                    });
                }
                total_weight = total_weight * old_shift.exp2() + new_shift.exp2();
                if cost < best_cost {
                    (best_cost, state.best_index) = (cost, lane);
                }
            }
            (lane, is_descending) = match (is_descending, cost) {
                (true, Some(_)) if lane > 0 => (lane - 1, true),
                (true, _) => (origin + 1, false),
                (false, Some(_)) => (lane + 1, false),
                (false, None) => break,
            };
            if lane == N * LANE_COUNT {
                break;
            }
        }
        let (sums, default_sums) =
            borrow_blocks(&mut workspace.mixture, 2 * block_count).split_at(block_count);
        let log_total = simd.splat(total_weight.log2());
        for (targets, sums) in
            [(&mut workspace.marginals, sums), (&mut workspace.default_marginals, default_sums)]
        {
            for (target, sums) in targets.iter_mut().zip(sums) {
                *target =
                    simd.store(simd.min(simd.sub(simd.load(sums), log_total), simd.splat(0.0)));
            }
        }
        let marginals: &mut [f32] = cast_slice_mut(&mut workspace.marginals);
        // Unlike a probability, a mean lane can exceed 1.
        for &(slot, offset) in &self.priced_slots {
            marginals[slot] = offset + cast_slice::<_, f32>(sums)[slot].exp2() / total_weight;
        }
    }

    /// Returns the smoothed minimum cost from `first_lane`, and sets the marginals, unless it exceeds `max_cost`.
    #[inline(always)]
    fn run_passes<S: Simd, const N: usize>(
        &self,
        simd: S,
        sweep: &Sweep,
        multipliers: &[f32],
        (first_lane, max_cost): (usize, f64),
        workspace: &mut Workspace,
    ) -> Option<f64> {
        let marginals: &mut [f32] = cast_slice_mut(&mut workspace.marginals);
        let default_marginals: &mut [f32] = cast_slice_mut(&mut workspace.default_marginals);
        let stored =
            borrow_blocks(&mut workspace.energies, N * self.layers.len()).as_chunks_mut::<N>().0;
        let (inverse_temperature, infeasible) =
            (sweep.temperature.recip(), simd.splat(INFEASIBLE_COST));
        let lanes = map_blocks!(simd, block => {
            simd.load(&Block(std::array::from_fn(|lane| (block * LANE_COUNT + lane) as f32)))
        });
        let mut forward = map_blocks!(simd, block => {
            let distances = simd.sub(lanes[block], simd.splat(first_lane as f32));
            simd.mul(simd.min(simd.mul(distances, distances), simd.splat(1.0)), infeasible)
        });
        let mut backward = match &self.final_costs {
            Some(costs) => map_blocks!(simd, block => {
                simd.min(simd.mul(simd.load(&costs[block]), simd.splat(inverse_temperature)), infeasible)
            }),
            None => forward,
        };
        let mut total_cost = 0.0;
        let mut window = Window::<N>([Block([INFEASIBLE_COST; LANE_COUNT]); WINDOW_BLOCK_COUNT]);

        for (index, (layer, stored)) in self.layers.iter().zip(&mut *stored).enumerate().rev() {
            if index % NORMALIZATION_INTERVAL == NORMALIZATION_INTERVAL - 1 {
                total_cost += f64::from(subtract_minimum(simd, &mut backward));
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

        total_cost += f64::from(find_minimum(
            simd,
            map_blocks!(simd, block => simd.add(forward[block], backward[block])),
        ));
        if total_cost > max_cost {
            return None;
        }

        for (index, (layer, stored)) in self.layers.iter().zip(&*stored).enumerate() {
            if index % NORMALIZATION_INTERVAL == NORMALIZATION_INTERVAL - 1 {
                subtract_minimum(simd, &mut forward);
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
            if self.final_costs.is_none() {
                if layer.price_count > 0 {
                    let moments = map_blocks!(simd, block => simd.mul(sum[block], lanes[block]));
                    marginals[slot..][..layer.price_count.into()]
                        .fill(multiply_vectors(simd, moments, paths).max(MIN_MARGINAL));
                }
                let scale = multiply_vectors(simd, sum, paths).recip();
                for slot in layer.first_slot as usize..slot + usize::from(layer.price_count) {
                    for value in [&mut marginals[slot], &mut default_marginals[slot]] {
                        *value = value.min(*value * scale);
                    }
                }
            }
            forward = map_blocks!(simd, block => simd.sub(minimum[block], simd.estimate_log2(sum[block])));
            forward = layer.add_costs(simd, forward, lanes, multipliers, inverse_temperature);
        }

        Some(total_cost)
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
fn subtract_minimum<S: Simd, const N: usize>(simd: S, vector: &mut Vector<S, N>) -> f32 {
    let minimum = find_minimum(simd, *vector);
    *vector = map_blocks!(simd, block => simd.sub(vector[block], simd.splat(minimum)));
    minimum
}

/// Returns `log2(2^first + 2^second)`.
#[inline(always)]
fn add_logarithms<S: Simd>(simd: S, first: S::Single, second: S::Single) -> S::Single {
    let greater = simd.max(first, second);
    let ratio = simd.estimate_exp2(simd.sub(simd.min(first, second), greater));
    simd.add(greater, simd.estimate_log2(simd.add(ratio, simd.splat(1.0))))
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
