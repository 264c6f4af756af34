//! The epochs of a rounding, and the state that lasts from one working set to the next.

use multiversion::multiversion;
use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;

use super::{
    RoundingRequest, RoundingSchedule, ThreadRequest,
    engine::{Costs, Engine},
    margins::{Budget, find_budgets},
    penalty::{Penalty, estimate_cost_scale, list_row_shapes},
    point::RoundedPoint,
    scaling::{estimate_column_magnitudes, estimate_row_magnitudes},
    switches::Switches,
    working_set::{Pulls, WorkingSet},
};
use crate::{
    evaluation::{fill_values, sum_over},
    executor::Executor,
    sliced_matrix::{LANE_COUNT, Lanes, PART_SIZE},
};

/// A thread has too little to do between two barriers with fewer matrix entries.
const NONZEROS_PER_THREAD: usize = 50_000;
const WARM_UP_EPOCH_LENGTH: usize = 80;
/// A working set lasts this many iterations. Selecting and building it takes as long as about 25.
const SET_ITERATION_COUNT: usize = 140;
/// The epochs of a phase that reaches its goal.
const MIN_EPOCH_COUNT: usize = 8;
/// With more than one in this many columns unsettled, the other epochs of the phase shorten the repair.
const COLUMNS_PER_UNSETTLED: usize = 150;
const MAX_LEVEL: f32 = 1.5;
const STIFFNESS_GROWTH: f64 = 2.0;
const MAX_STIFFNESS: f64 = 256.0;
/// The exponent of the correction of the primal weight after an epoch.
const WEIGHT_DAMPING: f64 = 0.2;
/// The range of the primal weight, relative to that after the warm-up. At a vertex that resists the
/// pulls only the duals move, and an unlimited correction would freeze the columns.
const WEIGHT_RANGE: (f64, f64) = (0.3, 10.0);
/// The duals have to outgrow the pulls along a whole path, so their steps rise with the level. The second
/// value is for [`RoundingRequest::is_urgent`].
const MIN_WEIGHTS_PER_PULL: [f64; 2] = [4.0, 12.0];
/// A working set can be infeasible, so its duals may move only by this many typical costs.
const DUAL_RADIUS: f64 = 30.0;

type PenaltyBlock = [Penalty; LANE_COUNT];

/// Returns the threads that shorten a rounding of `problem`.
pub fn count_rounding_threads(problem: &Problem) -> usize {
    1 + problem.nonzero_count() / NONZEROS_PER_THREAD
}

/// The engine on a working set.
struct ActiveState {
    engine: Engine,
    penalties: Vec<PenaltyBlock>,
    epoch_count: i32,
    iteration_count: usize,
}

/// By the indices of the relaxation.
pub struct PhaseState {
    pub model: Problem,
    relaxation: Problem,
    pub schedule: RoundingSchedule,
    cold_epoch_count: usize,
    warm_up_epoch: usize,
    executor: Executor,
    /// The values and duals, until the first phase has threads to create `set` from them.
    start: Option<(Vec<f64>, Vec<f64>)>,
    set: WorkingSet,
    penalties: Vec<Penalty>,
    /// It has newer values and penalties than `set` and `penalties`.
    active: Option<ActiveState>,
    /// Whether epochs have measured the movements by which a working set is selected.
    has_movements: bool,
    is_calibrated: bool,
    phase_start_epoch: usize,
    switches: Switches,
    budgets: Vec<Budget>,
    margin_share: f64,
    is_urgent: bool,
    cost_scale: f64,
    primal_weight: f64,
    /// The primal weight after the warm-up.
    reference_weight: Option<f64>,
    /// Multiplies the level, and the limits that follow from the size of the penalties.
    stiffness: f64,
    /// The violated rows' part of the unsettled count after the last phase.
    unsettled_row_count: usize,
    epoch: usize,
    random: Xoshiro256PlusPlus,
}

impl PhaseState {
    pub fn new(request: RoundingRequest) -> Self {
        let RoundingRequest { model, relaxation, values, duals, .. } = request;
        let cost_scale = estimate_cost_scale(model, values);
        Self {
            model: model.clone(),
            relaxation: relaxation.clone(),
            schedule: request.schedule,
            cold_epoch_count: request.cold_epoch_count,
            warm_up_epoch: 0,
            executor: Executor::default(),
            start: Some((values.to_vec(), duals.to_vec())),
            set: WorkingSet::default(),
            penalties: vec![Penalty::default(); values.len()],
            active: None,
            has_movements: false,
            is_calibrated: false,
            switches: Switches::default(),
            budgets: Vec::new(),
            margin_share: request.margin_share,
            is_urgent: request.is_urgent,
            phase_start_epoch: 0,
            cost_scale,
            primal_weight: cost_scale,
            reference_weight: None,
            stiffness: 1.0,
            unsettled_row_count: 0,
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

    /// Runs epochs until about `unsettled_limit` columns are unsettled, or up to a limit. Returns `None` on
    /// a stop request, after which another call continues the phase.
    pub fn run_phase(
        &mut self,
        unsettled_limit: usize,
        request_threads: ThreadRequest,
    ) -> Option<RoundedPoint> {
        let result = self
            .warm_up(request_threads)
            .and_then(|()| self.run_epochs(unsettled_limit, request_threads));
        let point = result.map(|()| {
            self.store_iterate();
            let columns = &self.set.columns;
            let values = columns.points.iter().map(|point| point.value);
            RoundedPoint::new(
                &self.executor,
                &self.model,
                values,
                &self.penalties,
                &columns.initial_magnitudes,
            )
        });
        self.executor.set_thread_count(1);
        point.inspect(|point| {
            self.unsettled_row_count = point.get_unsettled_count() - point.fractional_columns.len();
        })
    }

    fn update_thread_count(&mut self, request_threads: ThreadRequest) -> Option<()> {
        self.executor.set_thread_count(request_threads(count_rounding_threads(&self.relaxation))?);
        Some(())
    }

    fn warm_up(&mut self, request_threads: ThreadRequest) -> Option<()> {
        self.update_thread_count(request_threads)?;
        if let Some((values, duals)) = self.start.take() {
            let columns = estimate_column_magnitudes(&self.model);
            let rows = estimate_row_magnitudes(&self.executor, &self.relaxation, &columns);
            self.set = WorkingSet::new(
                &self.executor,
                &self.relaxation,
                (&values, &duals),
                (&columns, &rows),
            );
        }
        while self.reference_weight.is_none() {
            if self.warm_up_epoch == self.cold_epoch_count && !self.is_calibrated {
                self.calibrate_penalties();
            }
            if self.warm_up_epoch == self.cold_epoch_count + self.schedule.warm_up_epoch_count {
                self.reference_weight = Some(self.primal_weight);
                break;
            }
            self.update_thread_count(request_threads)?;
            self.warm_up_epoch += 1;
            // A new working set would lose the targets of the start.
            let is_pulled = self.is_calibrated && self.schedule.warm_up_pull > 0.0;
            let mut active = match self.active.take_if(|_| is_pulled) {
                Some(active) => active,
                None => self.take_active_state(),
            };
            self.run_epoch(&mut active, WARM_UP_EPOCH_LENGTH, 1.0);
            self.active = Some(active);
        }
        Some(())
    }

    fn run_epochs(&mut self, unsettled_limit: usize, request_threads: ThreadRequest) -> Option<()> {
        let RoundingSchedule { epoch_length, epoch_limit, first_level, level_growth, .. } =
            self.schedule;
        let rising_count = (MAX_LEVEL / first_level).log(level_growth) as usize;
        let first_epoch = self.phase_start_epoch;
        let max_count = self.schedule.phase_epoch_count / if self.is_urgent { 2 } else { 1 };
        let last_epoch = rising_count.max(first_epoch).saturating_add(max_count);
        let reference_weight = self.reference_weight?;
        let weight_per_pull = MIN_WEIGHTS_PER_PULL[usize::from(self.is_urgent)];
        let unsettled_limit =
            unsettled_limit.min(self.model.column_count() / COLUMNS_PER_UNSETTLED);
        let mut first_count = None;
        while self.epoch < last_epoch.min(epoch_limit) {
            self.update_thread_count(request_threads)?;
            let mut active = self.take_active_state();
            let count = self.update_penalties(&mut active);
            // An earlier end without progress would stiffen the penalties.
            let is_progress =
                self.epoch >= rising_count && 2 * count < *first_count.get_or_insert(count);
            let is_over = self.epoch >= first_epoch + MIN_EPOCH_COUNT
                && (count == 0
                    || (is_progress && count + self.unsettled_row_count <= unsettled_limit));
            if !is_over {
                self.run_epoch(&mut active, epoch_length, WEIGHT_DAMPING);
            }
            self.active = Some(active);
            if is_over {
                break;
            }
            let ratio = self.primal_weight / reference_weight;
            let min_weight = weight_per_pull * f64::from(self.get_level()) * self.cost_scale;
            self.primal_weight = min_weight.max(
                reference_weight * ratio.clamp(WEIGHT_RANGE.0, WEIGHT_RANGE.1 * self.stiffness),
            );
            self.epoch += 1;
        }
        self.phase_start_epoch = self.epoch;
        Some(())
    }

    fn run_epoch(&mut self, active: &mut ActiveState, iteration_count: usize, weight_damping: f64) {
        active.engine.primal_weight = self.primal_weight;
        active.engine.run_epoch(&self.executor, iteration_count, weight_damping);
        self.primal_weight = active.engine.primal_weight;
        active.epoch_count += 1;
        active.iteration_count += iteration_count;
    }

    /// Selects a new working set if the current one has run for long enough.
    fn take_active_state(&mut self) -> ActiveState {
        let limit = if self.has_movements { SET_ITERATION_COUNT } else { WARM_UP_EPOCH_LENGTH };
        if let Some(active) = self.active.take_if(|active| active.iteration_count < limit) {
            return active;
        }
        self.store_iterate();
        let dual_radius = match self.has_movements {
            true => self.select_working_set(),
            false => f64::INFINITY,
        };
        let mut engine = Engine::new(
            &self.executor,
            &self.relaxation,
            &self.set,
            self.primal_weight,
            dual_radius,
        );
        // Stiff penalties outbid any constant price, and leave nothing to the repair.
        let typical_cost = self.cost_scale * if self.is_urgent { self.stiffness } else { 1.0 };
        for budget in &self.budgets {
            budget.add_margin(&mut engine, &self.relaxation, self.margin_share, typical_cost);
        }
        let blocks = &engine.columns.ordering.blocks;
        let mut penalties = vec![PenaltyBlock::default(); blocks.len()];
        self.executor.map(
            penalties.chunks_mut(PART_SIZE).zip(blocks.chunks(PART_SIZE)),
            |(penalties, blocks)| {
                for (penalty, &column) in
                    penalties.as_flattened_mut().iter_mut().zip(blocks.as_flattened())
                {
                    *penalty = self.penalties.get(column as usize).copied().unwrap_or_default();
                }
            },
        );
        ActiveState { engine, penalties, epoch_count: 0, iteration_count: 0 }
    }

    /// Returns how far the duals may move.
    fn select_working_set(&mut self) -> f64 {
        let level = if self.reference_weight.is_some() { self.get_level() } else { 0.0 };
        let pulls = Pulls { penalties: &self.penalties, level, cost_scale: self.cost_scale };
        self.set.select_columns(&self.executor, &self.relaxation, pulls);
        self.budgets.iter().for_each(|budget| budget.activate_total(&mut self.set.columns));
        self.set.select_rows(&self.executor, &self.relaxation);
        self.budgets.iter().for_each(|budget| self.set.rows.is_active[budget.row] = true);
        DUAL_RADIUS * self.stiffness * self.cost_scale
    }

    fn store_iterate(&mut self) {
        let Some(ActiveState { engine, penalties, epoch_count, .. }) = self.active.take() else {
            return;
        };
        engine.columns.store_variables(&self.executor, &mut self.set.columns, epoch_count);
        engine.rows.store_variables(&self.executor, &mut self.set.rows, epoch_count);
        let (positions, active) = (&engine.columns.ordering.positions, penalties.as_flattened());
        sum_over(&self.executor, &mut self.penalties, |column, penalty| {
            active.get(positions[column] as usize).inspect(|&active| *penalty = *active);
            []
        });
        self.has_movements = true;
    }

    /// Derives the typical cost, the typical flows and the budgets from the iterate.
    fn calibrate_penalties(&mut self) {
        self.store_iterate();
        let (executor, model) = (&self.executor, &self.model);
        let values =
            Vec::from_iter(self.set.columns.points.iter().map(|point| f64::from(point.value)));
        let has_margins = self.margin_share > 0.0;
        (self.switches, (self.budgets, self.cost_scale)) = executor.join(
            || Switches::new(model, &values),
            || {
                (
                    if has_margins { find_budgets(model, &values) } else { Vec::new() },
                    estimate_cost_scale(model, &values),
                )
            },
        );
        let (shapes, cost_scale) = (list_row_shapes(executor, model), self.cost_scale);
        fill_values(executor, &mut self.penalties, |column| {
            Penalty::new(model, column, cost_scale, &shapes)
        });
        for switch in &self.switches.switches {
            self.penalties[switch.column].apply_leverage(switch.leverage);
        }
        self.is_calibrated = true;
        if self.schedule.warm_up_pull > 0.0 {
            self.pull_toward_start();
        }
    }

    fn pull_toward_start(&mut self) {
        let mut active = self.take_active_state();
        let side = &mut active.engine.columns;
        for ((block, costs), penalties) in
            side.blocks.iter().zip(&mut side.costs).zip(&mut active.penalties)
        {
            costs.target = block.anchor.map(f32::round);
            for (lane, penalty) in penalties.iter_mut().enumerate() {
                if costs.target[lane] > block.lower[lane] {
                    costs.pull[lane] = self.schedule.warm_up_pull * penalty.unit;
                    penalty.raise_pull(costs.pull[lane]);
                }
            }
        }
        self.active = Some(active);
    }

    fn get_level(&self) -> f32 {
        let RoundingSchedule { first_level, level_growth, .. } = self.schedule;
        (first_level * level_growth.powi(self.epoch as i32)).min(MAX_LEVEL) * self.stiffness as f32
    }

    /// Returns the number of fractional integer columns.
    fn update_penalties(&mut self, active: &mut ActiveState) -> usize {
        let (level, seed) = (self.get_level(), self.random.next_u64());
        let side = &mut active.engine.columns;
        let (values, ordering) = (side.values.as_flattened(), &side.ordering);
        let get_value = |column: usize| match values.get(ordering.positions[column] as usize) {
            Some(&value) => value,
            None => self.set.columns.points[column].value,
        };
        let tasks = side.costs.chunks_mut(PART_SIZE).zip(active.penalties.chunks_mut(PART_SIZE));
        let counts = self.executor.map(tasks.enumerate(), |(task, (costs, penalties))| {
            let positions = task * PART_SIZE * LANE_COUNT..;
            for (position, penalty) in positions.zip(penalties.as_flattened_mut()) {
                if penalty.is_switch && penalty.measure_distance(values[position]) > 0.0 {
                    let column = ordering.blocks.as_flattened()[position] as usize;
                    penalty.flow_share =
                        Some(self.switches.compute_share(&self.model, column, &get_value));
                }
            }
            update_pulls(
                &side.values[task * PART_SIZE..],
                costs,
                penalties,
                level,
                seed ^ task as u64,
            )
        });
        counts.into_iter().sum()
    }
}

/// Returns the number of fractional integer columns.
#[multiversion(targets("x86_64+avx2"))]
fn update_pulls(
    values: &[Lanes],
    costs: &mut [Costs],
    penalties: &mut [PenaltyBlock],
    level: f32,
    seed: u64,
) -> usize {
    let (mut random, mut count) = (Xoshiro256PlusPlus::seed_from_u64(seed), 0);
    for ((values, costs), penalties) in values.iter().zip(costs).zip(penalties) {
        for (lane, penalty) in penalties.iter_mut().enumerate().filter(|pair| pair.1.unit > 0.0) {
            let value = values[lane];
            (costs.target[lane], costs.pull[lane]) = penalty.update_pull(value, level, &mut random);
            count += usize::from(value != costs.target[lane] && penalty.is_fractional(value));
        }
    }
    count
}
