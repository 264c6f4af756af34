//! The epochs of a rounding on one region, and the state that lasts from one region to the next.

use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;

use super::{
    RoundingRequest, RoundingSchedule, ThreadRequest,
    engine::{Engine, Variable},
    margins::{Budget, find_budgets},
    penalty::{Penalty, estimate_cost_scale, list_row_shapes},
    region::{Restriction, RoundedPoint},
    scaling::{estimate_column_magnitudes, estimate_row_magnitudes},
    switches::Switches,
};
use crate::{
    evaluation::compute_dot,
    executor::Executor,
    sliced_matrix::{LANE_COUNT, NO_VECTOR, PART_SIZE},
};

/// A thread has too little to do between two barriers with fewer matrix entries.
const NONZEROS_PER_THREAD: usize = 50_000;
const WARM_UP_EPOCH_LENGTH: usize = 80;
/// The epochs of a phase. The first one also lasts while the level rises.
const MIN_EPOCH_COUNT: usize = 8;
/// The second value of each pair is for [`RoundingRequest::is_urgent`].
const MAX_EPOCH_COUNTS: [usize; 2] = [25, 12];
const MAX_LEVEL: f32 = 1.5;
const STIFFNESS_GROWTH: f64 = 2.0;
const MAX_STIFFNESS: f64 = 256.0;
/// The exponent of the correction of the primal weight after an epoch.
const WEIGHT_DAMPING: f64 = 0.2;
/// The range of the primal weight, relative to that after the warm-up. At a vertex that resists the
/// pulls only the duals move, and an unlimited correction would freeze the columns.
const WEIGHT_RANGE: (f64, f64) = (0.3, 10.0);
/// The duals have to outgrow the pulls along a whole path, so their steps rise with the level.
const MIN_WEIGHTS_PER_PULL: [f64; 2] = [5.0, 12.0];
/// A region can be infeasible, so its duals may move only by this many typical costs.
const DUAL_RADIUS: f64 = 30.0;
/// A fixed column joins the next region if its reduced cost asks for that by this many typical costs.
const RELEASE_PRESSURE: f64 = 3.0;
/// The share of its reduced cost that the weight of a released column offsets.
const HELD_PRESSURE_SHARE: f64 = 0.5;

type PenaltyBlock = [Penalty; LANE_COUNT];

/// Returns the threads that shorten a rounding of `problem`.
pub fn count_rounding_threads(problem: &Problem) -> usize {
    1 + problem.nonzero_count() / NONZEROS_PER_THREAD
}

/// By the indices of the relaxation.
pub struct PhaseState {
    pub model: Problem,
    pub relaxation: Problem,
    pub schedule: RoundingSchedule,
    cold_epoch_count: usize,
    warm_up_epoch: usize,
    executor: Executor,
    columns: Vec<Variable>,
    rows: Vec<Variable>,
    penalties: Vec<Penalty>,
    restriction: Restriction,
    /// For `restriction`, once a phase has run on it.
    engine: Option<(Engine, Vec<PenaltyBlock>)>,
    phase_start_epoch: usize,
    switches: Switches,
    budgets: Vec<Budget>,
    margin_share: f64,
    is_urgent: bool,
    /// By column, its position in the engine of the current phase, or `NO_VECTOR`.
    positions: Vec<u32>,
    cost_scale: f64,
    primal_weight: f64,
    /// The primal weight after the warm-up.
    reference_weight: Option<f64>,
    /// Multiplies the level, and the limits that follow from the size of the penalties.
    stiffness: f64,
    epoch: usize,
    random: Xoshiro256PlusPlus,
}

impl PhaseState {
    pub fn new(request: RoundingRequest) -> Self {
        let RoundingRequest { model, relaxation, values, duals, .. } = request;
        let column_magnitudes = estimate_column_magnitudes(model);
        let row_magnitudes = estimate_row_magnitudes(relaxation, &column_magnitudes);
        let create_variables = |values: &[f64], magnitudes: &[f64]| {
            let create_variable = |(&value, &magnitude): (&f64, &f64)| Variable {
                value: value as f32,
                initial_magnitude: magnitude as f32,
                magnitude: magnitude as f32,
            };
            values.iter().zip(magnitudes).map(create_variable).collect()
        };
        let cost_scale = estimate_cost_scale(model, values);
        Self {
            model: model.clone(),
            relaxation: relaxation.clone(),
            schedule: request.schedule,
            cold_epoch_count: request.cold_epoch_count,
            warm_up_epoch: 0,
            executor: Executor::default(),
            columns: create_variables(values, &column_magnitudes),
            rows: create_variables(duals, &row_magnitudes),
            penalties: vec![Penalty::default(); values.len()],
            switches: Switches::default(),
            budgets: Vec::new(),
            margin_share: request.margin_share,
            is_urgent: request.is_urgent,
            restriction: Restriction::keep_all(relaxation),
            engine: None,
            phase_start_epoch: 0,
            positions: vec![NO_VECTOR; values.len()],
            cost_scale,
            primal_weight: cost_scale,
            reference_weight: None,
            stiffness: 1.0,
            epoch: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(request.seed),
        }
    }

    pub fn set_restriction(&mut self, restriction: Restriction) {
        (self.restriction, self.engine) = (restriction, None);
    }

    pub fn get_epoch(&self) -> usize {
        self.epoch
    }

    /// Makes it dearer to settle one column by unsettling others.
    pub fn stiffen_penalties(&mut self) {
        self.stiffness = (self.stiffness * STIFFNESS_GROWTH).min(MAX_STIFFNESS);
    }

    pub fn round_iterate(&self) -> RoundedPoint {
        let values = self.columns.iter().map(|variable| variable.value);
        let magnitudes = self.columns.iter().map(|variable| f64::from(variable.initial_magnitude));
        RoundedPoint::new(&self.model, values, &self.penalties, magnitudes.collect())
    }

    /// Adds the columns under pressure to `is_free`. The duals have moved without regard to the fixed
    /// columns, so a released one gets a weight that holds it back: all would jump at once otherwise.
    pub fn release_columns(&mut self, values: &[f64], was_free: &[bool], is_free: &mut [bool]) {
        let problem = &self.relaxation;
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
    /// Returns `None` on a stop request, after which another call continues the phase.
    pub fn run_phase(
        &mut self,
        can_shrink: &dyn Fn(usize) -> bool,
        request_threads: ThreadRequest,
    ) -> Option<()> {
        let useful_count = count_rounding_threads(&self.restriction.problem);
        let request_threads = &|| request_threads(useful_count);
        self.executor.set_thread_count(request_threads()?);
        let (mut engine, mut penalties) = self.engine.take().unwrap_or_else(|| self.load_engine());
        self.add_margins(&mut engine);
        let result = (self.warm_up(&mut engine, &mut penalties, request_threads)).and_then(|()| {
            self.run_epochs(&mut engine, &mut penalties, can_shrink, request_threads)
        });
        self.executor.set_thread_count(1);
        let restriction = &self.restriction;
        for (index, &column) in restriction.columns.iter().enumerate() {
            let position = engine.columns.ordering.positions[index] as usize;
            self.columns[column] = engine.columns.get_variable(index);
            self.penalties[column] = penalties.as_flattened()[position];
        }
        for (index, &row) in restriction.rows.iter().enumerate() {
            self.rows[row] = engine.rows.get_variable(index);
        }
        self.primal_weight = engine.primal_weight;
        self.engine = Some((engine, penalties));
        result
    }

    fn run_epochs(
        &mut self,
        engine: &mut Engine,
        penalties: &mut [PenaltyBlock],
        can_shrink: &dyn Fn(usize) -> bool,
        request_threads: &dyn Fn() -> Option<usize>,
    ) -> Option<()> {
        let RoundingSchedule { epoch_length, epoch_limit, first_level, level_growth, .. } =
            self.schedule;
        let rising_count = (MAX_LEVEL / first_level).log(level_growth) as usize;
        let first_epoch = self.phase_start_epoch;
        let last_epoch = rising_count
            .max(first_epoch)
            .saturating_add(MAX_EPOCH_COUNTS[usize::from(self.is_urgent)]);
        let reference_weight = *self.reference_weight.get_or_insert(engine.primal_weight);
        while self.epoch < last_epoch.min(epoch_limit) {
            self.executor.set_thread_count(request_threads()?);
            let count = self.update_penalties(engine, penalties);
            if self.epoch >= first_epoch + MIN_EPOCH_COUNT && (count == 0 || can_shrink(count)) {
                break;
            }
            engine.run_epoch(&self.executor, epoch_length, WEIGHT_DAMPING);
            let ratio = engine.primal_weight / reference_weight;
            engine.primal_weight =
                reference_weight * ratio.clamp(WEIGHT_RANGE.0, WEIGHT_RANGE.1 * self.stiffness);
            engine.primal_weight = engine.primal_weight.max(
                MIN_WEIGHTS_PER_PULL[usize::from(self.is_urgent)]
                    * f64::from(self.get_level())
                    * self.cost_scale,
            );
            self.epoch += 1;
        }
        self.phase_start_epoch = self.epoch;
        Some(())
    }

    fn load_engine(&mut self) -> (Engine, Vec<PenaltyBlock>) {
        let Restriction { problem, columns, rows } = &self.restriction;
        let gather = |source: &[Variable], indices: &[usize]| -> Vec<_> {
            indices.iter().map(|&index| source[index]).collect()
        };
        let variables = (&gather(&self.columns, columns)[..], &gather(&self.rows, rows)[..]);
        let dual_radius = match columns.len() == self.columns.len() {
            true => f64::INFINITY,
            false => DUAL_RADIUS * self.stiffness * self.cost_scale,
        };
        let engine =
            Engine::new(&self.executor, problem, variables, self.primal_weight, dual_radius);
        self.positions.fill(NO_VECTOR);
        for (&column, &position) in columns.iter().zip(&engine.columns.ordering.positions) {
            self.positions[column] = position;
        }
        let get_penalty = |index: u32| match index {
            NO_VECTOR => Penalty::default(),
            _ => self.penalties[columns[index as usize]],
        };
        let blocks = engine.columns.ordering.blocks.iter();
        let penalties = blocks.map(|indices| indices.map(get_penalty)).collect();
        (engine, penalties)
    }

    fn warm_up(
        &mut self,
        engine: &mut Engine,
        penalties: &mut [PenaltyBlock],
        request_threads: &dyn Fn() -> Option<usize>,
    ) -> Option<()> {
        if self.reference_weight.is_some() {
            return Some(());
        }
        let epoch_count = self.cold_epoch_count + self.schedule.warm_up_epoch_count;
        loop {
            self.executor.set_thread_count(request_threads()?);
            if self.warm_up_epoch == self.cold_epoch_count {
                self.calibrate_penalties(engine, penalties);
            }
            if self.warm_up_epoch == epoch_count {
                return Some(());
            }
            self.warm_up_epoch += 1;
            engine.run_epoch(&self.executor, WARM_UP_EPOCH_LENGTH, 1.0);
        }
    }

    /// Derives the typical cost, the typical flows and the budgets from the iterate of all columns.
    fn calibrate_penalties(&mut self, engine: &mut Engine, blocks: &mut [PenaltyBlock]) {
        let (model, iterate) = (&self.model, engine.columns.values.as_flattened());
        let positions = self.positions.iter().map(|&position| position as usize);
        let values: Vec<f64> = positions.clone().map(|position| iterate[position].into()).collect();
        let (shapes, penalties) = (list_row_shapes(model), blocks.as_flattened_mut());
        self.cost_scale = estimate_cost_scale(model, &values);
        for (column, position) in positions.enumerate() {
            penalties[position] = Penalty::new(model, column, self.cost_scale, &shapes);
        }
        self.switches = Switches::new(model, &values);
        for switch in &self.switches.switches {
            penalties[self.positions[switch.column] as usize].apply_leverage(switch.leverage);
        }
        if self.margin_share > 0.0 {
            self.budgets = find_budgets(model, &values);
            self.add_margins(engine);
        }
        for (block, penalties) in engine.columns.blocks.iter_mut().zip(blocks) {
            block.target = block.anchor.map(f32::round);
            for (lane, penalty) in penalties.iter_mut().enumerate() {
                if block.target[lane] > block.lower[lane] {
                    block.pull[lane] = self.schedule.warm_up_pull * penalty.unit;
                    penalty.raise_pull(block.pull[lane]);
                }
            }
        }
    }

    fn add_margins(&self, engine: &mut Engine) {
        engine.elastic_rows.clear();
        // Stiff penalties outbid any constant price, and leave nothing to the repair.
        let typical_cost = self.cost_scale * if self.is_urgent { self.stiffness } else { 1.0 };
        for budget in &self.budgets {
            budget.add_margin(engine, &self.restriction, self.margin_share, typical_cost);
        }
    }

    fn get_level(&self) -> f32 {
        let RoundingSchedule { first_level, level_growth, .. } = self.schedule;
        (first_level * level_growth.powi(self.epoch as i32)).min(MAX_LEVEL) * self.stiffness as f32
    }

    fn update_switches(&self, engine: &Engine, penalties: &mut [Penalty]) {
        let values = engine.columns.values.as_flattened();
        let get_value = |column: usize| match self.positions[column] {
            NO_VECTOR => self.columns[column].value,
            position => values[position as usize],
        };
        let shares = self.switches.compute_shares(&self.executor, &self.model, get_value);
        for (switch, share) in self.switches.switches.iter().zip(shares) {
            if let Some(penalty) = penalties.get_mut(self.positions[switch.column] as usize) {
                penalty.flow_share = Some(share);
            }
        }
    }

    /// Returns the number of fractional integer columns.
    fn update_penalties(&mut self, engine: &mut Engine, penalties: &mut [PenaltyBlock]) -> usize {
        let level = self.get_level();
        self.update_switches(engine, penalties.as_flattened_mut());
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
