//! The epochs of a rounding on one region, and the state that lasts from one region to the next.

use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{
    RoundingRequest, RoundingSchedule,
    engine::{Engine, Variable},
    penalty::{Penalty, estimate_cost_scale, list_continuous_scales},
    region::{Restriction, RoundedPoint},
};
use crate::{
    evaluation::compute_dot,
    executor::Executor,
    preconditioner::{self, Preconditioner},
    sliced_matrix::{LANE_COUNT, NO_VECTOR, PART_SIZE},
};

/// A thread has too little to do between two barriers with fewer matrix entries.
const NONZEROS_PER_THREAD: usize = 50_000;
const WARM_UP_EPOCH_LENGTH: usize = 80;
/// The epochs of a phase. The first one also lasts while the level rises, and is twice as long after.
const MIN_EPOCH_COUNT: usize = 8;
const MAX_EPOCH_COUNT: usize = 25;
const MAX_LEVEL: f32 = 0.6;
const STIFFNESS_GROWTH: f64 = 1.5;
const MAX_STIFFNESS: f64 = 8.0;
/// The exponent of the correction of the primal weight after an epoch.
const WEIGHT_DAMPING: f64 = 0.2;
/// The range of the primal weight, relative to that after the warm-up. At a vertex that resists the
/// pulls only the duals move, and an unlimited correction would freeze the columns.
const WEIGHT_RANGE: (f64, f64) = (0.3, 10.0);
/// A region can be infeasible, so its duals may move only by this many typical costs.
const DUAL_RADIUS: f64 = 5.0;
/// A fixed column joins the next region if its reduced cost asks for that by this many typical costs.
const RELEASE_PRESSURE: f64 = 3.0;
/// The share of its reduced cost that the weight of a released column offsets.
const HELD_PRESSURE_SHARE: f64 = 0.5;

type PenaltyBlock = [Penalty; LANE_COUNT];

/// By the indices of the relaxation.
pub struct PhaseState<'a> {
    request: RoundingRequest<'a>,
    executor: Executor,
    columns: Vec<Variable>,
    rows: Vec<Variable>,
    penalties: Vec<Penalty>,
    cost_scale: f64,
    primal_weight: f64,
    /// The primal weight after the warm-up.
    reference_weight: Option<f64>,
    /// Multiplies the level, and the limits that follow from the size of the penalties.
    stiffness: f64,
    epoch: usize,
    random: Xoshiro256PlusPlus,
}

impl<'a> PhaseState<'a> {
    pub fn new(request: RoundingRequest<'a>) -> Self {
        let RoundingRequest { model, relaxation, values, duals, .. } = request;
        let preconditioner = Preconditioner::new(relaxation);
        let create_variables = |values: &[f64], side: &preconditioner::Side| {
            let create_variable = |(&value, &magnitude): (&f64, &f64)| Variable {
                value: value as f32,
                initial_magnitude: magnitude as f32,
                magnitude: magnitude as f32,
            };
            values.iter().zip(&side.magnitudes).map(create_variable).collect()
        };
        let (cost_scale, row_scales) =
            (estimate_cost_scale(model, values), list_continuous_scales(model));
        let create_penalty = |column| Penalty::new(model, column, cost_scale, &row_scales);
        Self {
            request,
            executor: Executor::default(),
            columns: create_variables(values, &preconditioner.columns),
            rows: create_variables(duals, &preconditioner.rows),
            penalties: (0..values.len()).map(create_penalty).collect(),
            cost_scale,
            primal_weight: preconditioner.estimate_primal_weight(relaxation),
            reference_weight: None,
            stiffness: 1.0,
            epoch: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(request.seed),
        }
    }

    pub fn get_epoch(&self) -> usize {
        self.epoch
    }

    /// Makes it dearer to settle one column by unsettling others.
    pub fn stiffen_penalties(&mut self) {
        self.stiffness = (self.stiffness * STIFFNESS_GROWTH).min(MAX_STIFFNESS);
    }

    pub fn round_iterate(&self) -> RoundedPoint<'a> {
        let values = self.columns.iter().map(|variable| variable.value);
        RoundedPoint::new(self.request.model, values, &self.penalties)
    }

    /// Adds the columns under pressure to `is_free`. The duals have moved without regard to the fixed
    /// columns, so a released one gets a weight that holds it back: all would jump at once otherwise.
    pub fn release_columns(&mut self, values: &[f64], was_free: &[bool], is_free: &mut [bool]) {
        let problem = self.request.relaxation;
        let duals: Vec<f64> = self.rows.iter().map(|row| row.value.into()).collect();
        for column in (0..values.len()).filter(|&column| !was_free[column]) {
            let reduced_cost =
                problem.objective[column] - compute_dot(problem.get_column(column), &duals);
            let can_move = match reduced_cost < 0.0 {
                true => values[column] < problem.column_upper[column],
                false => values[column] > problem.column_lower[column],
            };
            let pressure = if can_move { reduced_cost.abs() } else { 0.0 };
            is_free[column] |= pressure > RELEASE_PRESSURE * self.cost_scale;
            if is_free[column] {
                self.penalties[column].raise_pull((HELD_PRESSURE_SHARE * pressure) as f32);
            }
        }
    }

    /// Runs epochs until the number of fractional columns lets the region shrink, or up to a limit.
    /// Returns `None` once `should_stop` holds.
    pub fn run_phase(
        &mut self,
        restriction: &Restriction,
        can_shrink: &dyn Fn(usize) -> bool,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<()> {
        let RoundingSchedule { epoch_length, epoch_limit, first_level, level_growth, .. } =
            self.request.schedule;
        let (mut engine, mut penalties) = self.load_engine(restriction);
        let (first_epoch, mut epoch_count) = (self.epoch, MAX_EPOCH_COUNT);
        if self.reference_weight.is_none() {
            self.warm_up(&mut engine, &mut penalties, should_stop)?;
            let rising_count = (MAX_LEVEL / first_level).log(level_growth) as usize;
            epoch_count = rising_count.saturating_add(2 * MAX_EPOCH_COUNT);
        }
        let last_epoch = epoch_limit.min(first_epoch + epoch_count);
        let reference_weight = *self.reference_weight.get_or_insert(engine.primal_weight);
        while self.epoch < last_epoch {
            let count = self.update_penalties(&mut engine, &mut penalties);
            if self.epoch >= first_epoch + MIN_EPOCH_COUNT && (count == 0 || can_shrink(count)) {
                break;
            }
            if should_stop() {
                return None;
            }
            engine.run_epoch(&self.executor, epoch_length, WEIGHT_DAMPING);
            let ratio = engine.primal_weight / reference_weight;
            engine.primal_weight =
                reference_weight * ratio.clamp(WEIGHT_RANGE.0, WEIGHT_RANGE.1 * self.stiffness);
            self.epoch += 1;
        }
        for (index, &column) in restriction.columns.iter().enumerate() {
            let position = engine.columns.ordering.positions[index] as usize;
            self.columns[column] = engine.columns.get_variable(index);
            self.penalties[column] = penalties.as_flattened()[position];
        }
        for (index, &row) in restriction.rows.iter().enumerate() {
            self.rows[row] = engine.rows.get_variable(index);
        }
        self.primal_weight = engine.primal_weight;
        Some(())
    }

    fn load_engine(&mut self, restriction: &Restriction) -> (Engine, Vec<PenaltyBlock>) {
        let Restriction { problem, columns, rows } = restriction;
        let useful_thread_count = 1 + problem.nonzero_count() / NONZEROS_PER_THREAD;
        self.executor.set_thread_count(self.request.thread_count.min(useful_thread_count));
        let gather = |source: &[Variable], indices: &[usize]| -> Vec<_> {
            indices.iter().map(|&index| source[index]).collect()
        };
        let variables = (&gather(&self.columns, columns)[..], &gather(&self.rows, rows)[..]);
        let dual_radius = self
            .reference_weight
            .map_or(f64::INFINITY, |_| DUAL_RADIUS * self.stiffness * self.cost_scale);
        let engine =
            Engine::new(&self.executor, problem, variables, self.primal_weight, dual_radius);
        let get_penalty = |index: u32| match index {
            NO_VECTOR => Penalty::default(),
            _ => self.penalties[columns[index as usize]],
        };
        let blocks = engine.columns.ordering.blocks.iter();
        let penalties = blocks.map(|indices| indices.map(get_penalty)).collect();
        (engine, penalties)
    }

    fn warm_up(
        &self,
        engine: &mut Engine,
        penalties: &mut [PenaltyBlock],
        should_stop: &dyn Fn() -> bool,
    ) -> Option<()> {
        let RoundingSchedule { warm_up_epoch_count, warm_up_pull, .. } = self.request.schedule;
        for (block, penalties) in engine.columns.blocks.iter_mut().zip(penalties) {
            block.target = block.anchor.map(f32::round);
            for (lane, penalty) in penalties.iter_mut().enumerate() {
                if block.target[lane] > block.lower[lane] {
                    block.pull[lane] = warm_up_pull * penalty.unit;
                    penalty.raise_pull(block.pull[lane]);
                }
            }
        }
        for _ in 0..warm_up_epoch_count {
            if should_stop() {
                return None;
            }
            engine.run_epoch(&self.executor, WARM_UP_EPOCH_LENGTH, 1.0);
        }
        Some(())
    }

    /// Returns the number of fractional integer columns.
    fn update_penalties(&mut self, engine: &mut Engine, penalties: &mut [PenaltyBlock]) -> usize {
        let RoundingSchedule { first_level, level_growth, .. } = self.request.schedule;
        let level = (first_level * level_growth.powi(self.epoch as i32)).min(MAX_LEVEL)
            * self.stiffness as f32;
        let seed = self.random.next_u64();
        let tasks =
            engine.columns.blocks.chunks_mut(PART_SIZE).zip(penalties.chunks_mut(PART_SIZE));
        let counts = self.executor.map(tasks.zip(0..), |((blocks, penalties), task)| {
            let (mut random, mut count) = (Xoshiro256PlusPlus::seed_from_u64(seed ^ task), 0);
            for (block, penalties) in blocks.iter_mut().zip(penalties) {
                for (lane, penalty) in penalties.iter_mut().enumerate() {
                    if penalty.unit > 0.0 {
                        let value = block.anchor[lane];
                        (block.target[lane], block.pull[lane]) =
                            penalty.update_pull(value, level, &mut random);
                        let is_moving = value != block.target[lane];
                        count += usize::from(is_moving && penalty.is_fractional(value));
                    }
                }
            }
            count
        });
        counts.into_iter().sum()
    }
}
