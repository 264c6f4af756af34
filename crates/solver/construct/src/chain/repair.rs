//! Weighted local search for feasibility. Where no chain gains, the weight of the row rises until its
//! violation moves elsewhere.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use rand::{Rng, seq::IndexedRandom};
use rustc_hash::FxHashSet;
use shunter_first_order::{find_budgets, is_dependent};
use shunter_model::Problem;

use super::{
    ChainStructure, Prices, SearchTeam, WeightedPoint,
    costs::MoveCosts,
    search::{ChainOptions, MIN_GAIN},
    structure::RowOrder,
    team::TeamThread,
};

/// The work of each thread in a round, in visits of matrix entries.
const ROUND_WORK: usize = 800_000;
/// The shortest searches from all violated rows together take this many passes over the matrix,
const MIN_PASS_COUNT: f64 = 0.1;
/// within these limits for each. The longest take `SEARCH_WORK_RANGE` times as much.
const MIN_SEARCH_WORK: (f64, f64) = (300.0, 25_000.0);
const SEARCH_WORK_RANGE: f64 = 40.0;
/// The factor of the cost weight after a sweep that leaves more than `PROGRESS_SHARE` of the violated rows.
const COST_DECAY: f32 = 0.7;
const PROGRESS_SHARE: f64 = 0.9;
/// A sweep has this many of the shortest searches for each violated row.
const SWEEP_SEARCH_COUNT: f64 = 3.0;
/// Each search draws its settings. No value is the best on all models.
const ORDERS: [RowOrder; 4] =
    [RowOrder::FlowsLast, RowOrder::Oldest, RowOrder::ContinuousFirst, RowOrder::Lightest];
const EXPANSION_LIMITS: [u32; 4] = [1, 3, 10, 50];
const MOVE_LENGTHS: [f32; 4] = [0.005, 0.03, 0.1, 0.3];
const BUCKET_WIDTHS: [f32; 4] = [0.03, 0.1, 0.3, 1.0];
/// A budget gets a higher weight than this only while few other rows are violated for each violated
/// budget. Otherwise it would spread its excess over distant pairs of nodes, which never meet again.
const SOFT_BUDGET_WEIGHT: f32 = 2.0;
const ROWS_PER_BUDGET: usize = 2;
const MIN_STOCK_COUNT: usize = 8;
/// One thread computes the potentials, whenever each has searched for this much work for each arc.
const WORK_PER_ARC: usize = 8;

#[derive(Clone, Copy)]
pub struct RepairStyle {
    /// A typical cost counts as this many violated rows of weight 1.
    cost_weight: f32,
    weight_increment: f32,
    /// The weight of a node rises by this much for each constrained arc to the nearest opposite violation.
    potential_per_arc: f32,
}

impl RepairStyle {
    /// Loses the least of the objective.
    pub const ECONOMICAL: Self =
        Self { cost_weight: 0.3, weight_increment: 0.15, potential_per_arc: 0.0 };
    const GUIDED: Self = Self { cost_weight: 0.1, weight_increment: 0.3, potential_per_arc: 0.4 };
    const AGGRESSIVE: Self =
        Self { cost_weight: 0.1, weight_increment: 0.55, potential_per_arc: 0.0 };

    /// Returns a style that ends soon. Potentials mislead where an arc also needs its switch, which is
    /// likely unless it is binary.
    pub fn draw_quick_style(structure: &ChainStructure, random: &mut impl Rng) -> Self {
        match random.random_bool(structure.network.binary_share.clamp(0.15, 0.85)) {
            true => Self::GUIDED,
            false => Self::AGGRESSIVE,
        }
    }
}

/// A repair between two runs. Its weights are worth more than its point.
#[derive(Clone)]
pub struct RepairState {
    point: WeightedPoint,
    /// The runs that have ended in a stall.
    pub stall_count: usize,
    schedule: Schedule,
}

#[derive(Clone)]
struct Schedule {
    prices: Arc<Prices>,
    style: RepairStyle,
    budget_rows: FxHashSet<u32>,
    /// By state of the network, the part of its weight that stems from its distance.
    potentials: Vec<f32>,
    /// The visits of matrix entries so far.
    work: usize,
    /// The work at which the potentials are computed again.
    potential_work: usize,
    /// The work and the violated rows at the start of the sweep.
    sweep_start: (usize, usize),
}

impl RepairState {
    /// `values` satisfy the column bounds and integrality.
    pub fn new(
        problem: &Problem,
        structure: &ChainStructure,
        values: Vec<f64>,
        prices: Arc<Prices>,
        style: RepairStyle,
    ) -> Self {
        let schedule = Schedule {
            prices,
            style,
            budget_rows: find_fleet_rows(problem, &values),
            potentials: vec![0.0; 2 * structure.network.get_node_rows().len()],
            work: 0,
            potential_work: 1,
            sweep_start: (0, usize::MAX),
        };
        let mut point = WeightedPoint::new(problem, structure, values);
        for (index, row) in point.rows.iter_mut().enumerate() {
            row.weights = [get_first_weight(structure, index); 2];
        }
        Self { point, stall_count: 0, schedule }
    }

    pub fn get_values(&self) -> &[f64] {
        &self.point.values
    }
}

/// Returns the budgets that count the stocks of a network. Any other has only local repairs.
fn find_fleet_rows(problem: &Problem, values: &[f64]) -> FxHashSet<u32> {
    let has_stocks = |&row: &usize| {
        let entries = problem.get_row(row).iter();
        entries.filter(|entry| is_dependent(problem, entry.0)).count() >= MIN_STOCK_COUNT
    };
    let rows = find_budgets(problem, values).into_iter().map(|budget| budget.row);
    rows.filter(has_stocks).map(|row| row as u32).collect()
}

/// A row with a continuous column is cheaper to repair than the others.
fn get_first_weight(structure: &ChainStructure, row: usize) -> f32 {
    if structure.has_continuous[row] { 0.4 } else { 1.0 }
}

pub struct ChainRepair<'a> {
    team: SearchTeam<'a>,
    schedule: Schedule,
}

impl<'a> ChainRepair<'a> {
    pub fn new(
        problem: &'a Problem,
        structure: &'a ChainStructure,
        state: RepairState,
        seed: u64,
    ) -> Self {
        Self {
            team: SearchTeam::new(problem, structure, state.point, seed),
            schedule: state.schedule,
        }
    }

    pub fn into_state(mut self, stall_count: usize) -> RepairState {
        RepairState {
            point: self.team.searches.swap_remove(0).point,
            stall_count,
            schedule: self.schedule,
        }
    }

    pub fn get_prices(&self) -> Arc<Prices> {
        self.schedule.prices.clone()
    }

    /// Continues from `values` with the same weights.
    pub fn set_values(&mut self, values: &[f64]) {
        self.team.searches.truncate(1);
        let point = &mut self.team.searches[0].point;
        point.values.copy_from_slice(values);
        point.recompute_rows(self.team.problem);
    }

    pub fn get_values(&self) -> &[f64] {
        &self.team.get_point().values
    }

    pub fn get_violated_rows(&self) -> &[u32] {
        self.team.get_point().get_violated_rows()
    }

    /// Returns the visits of matrix entries so far.
    pub fn get_work(&self) -> usize {
        self.schedule.work
    }

    pub fn has_fleet_excess(&self) -> bool {
        self.get_violated_rows().iter().any(|row| self.schedule.budget_rows.contains(row))
    }

    /// Counts the violated rows, and a budget once for each unit of its excess.
    pub fn count_violations(&self) -> usize {
        let count_units = |row: &u32| match self.schedule.budget_rows.contains(row) {
            true => {
                self.team.get_point().rows[*row as usize].base_violation.ceil().min(1e6) as usize
            }
            false => 1,
        };
        self.get_violated_rows().iter().map(count_units).sum()
    }

    pub fn run_round(&mut self, thread_count: usize) {
        if self.schedule.work >= self.schedule.potential_work
            && self.schedule.style.potential_per_arc > 0.0
        {
            let arc_count = self.team.structure.network.get_arc_count();
            self.schedule.potential_work =
                self.schedule.work + WORK_PER_ARC * thread_count * arc_count;
            self.update_potentials();
        }
        let (nonzero_count, row_count) =
            (self.team.problem.nonzero_count(), self.get_violated_rows().len());
        let search_work = MIN_PASS_COUNT * nonzero_count as f64 / row_count.max(1) as f64;
        let search_work = (MIN_SEARCH_WORK.0 + search_work).min(MIN_SEARCH_WORK.1);
        let round_work = ROUND_WORK.min(nonzero_count + self.schedule.work / 10);
        let (schedule, total_work) = (&self.schedule, AtomicUsize::new(0));
        self.schedule.work += self.team.run_threads(thread_count, |thread| {
            let mut reported_work = 0;
            while schedule.search_row(thread, search_work) {
                let work =
                    thread.search.work - std::mem::replace(&mut reported_work, thread.search.work);
                if total_work.fetch_add(work + 1, Relaxed) + work >= thread_count * round_work {
                    break;
                }
            }
        });
        let sweep_work = (self.schedule.work - self.schedule.sweep_start.0) as f64;
        let sweep_count = sweep_work / (SWEEP_SEARCH_COUNT * search_work * row_count as f64);
        if sweep_count >= 1.0 {
            self.finish_sweep();
        }
    }

    fn finish_sweep(&mut self) {
        let (count, schedule) = (self.count_violations(), &mut self.schedule);
        if count as f64 > PROGRESS_SHARE * schedule.sweep_start.1 as f64 {
            schedule.style.cost_weight *= COST_DECAY;
        }
        schedule.sweep_start = (schedule.work, count);
    }

    fn update_potentials(&mut self) {
        let network = &self.team.structure.network;
        let mut potentials = network.compute_distances(self.team.problem, self.team.get_point());
        potentials
            .iter_mut()
            .for_each(|distance| *distance *= self.schedule.style.potential_per_arc);
        self.team.run_threads(self.team.searches.len(), |thread| {
            for (state, (new, old)) in potentials.iter().zip(&self.schedule.potentials).enumerate()
            {
                let row = network.get_node_rows()[state / 2] as usize;
                thread.search.point.rows[row].weights[state % 2] += new - old;
            }
        });
        self.schedule.potentials = potentials;
    }
}

impl Schedule {
    /// Searches from a random violated row. Returns false if there is none.
    fn search_row(&self, thread: &mut TeamThread, min_work: f64) -> bool {
        let search = &mut *thread.search;
        let Some(&row) = search.point.get_violated_rows().choose(&mut search.random) else {
            return false;
        };
        // Each doubling of the work is half as likely, so all sizes get the same time.
        let work_limit = min_work / search.random.random_range(SEARCH_WORK_RANGE.recip()..1.0);
        let random = &mut search.random;
        let options = ChainOptions {
            work_limit: work_limit as usize,
            order: *ORDERS.choose(random).expect("there is an order"),
            expansion_limit: *EXPANSION_LIMITS.choose(random).expect("there is a limit"),
            move_length: *MOVE_LENGTHS.choose(random).expect("there is a length"),
            bucket_width: *BUCKET_WIDTHS.choose(random).expect("there is a width"),
            costs: MoveCosts::Losses(&self.prices),
            cost_weight: self.style.cost_weight,
        };
        let mut chain = search.find_chain(row, &options);
        let mut increments = search.list_plateau_rows(self.style.weight_increment);
        thread.commit_chain(&mut chain, -0.5 * MIN_GAIN);
        increments.retain(|&(other, side, _)| {
            !self.budget_rows.contains(&other)
                || (other == row && self.can_raise_budget(&thread.search.point, row, side))
        });
        thread.raise_weights(&increments);
        true
    }

    fn can_raise_budget(&self, point: &WeightedPoint, row: u32, side: usize) -> bool {
        let rows = point.get_violated_rows();
        point.rows[row as usize].weights[side] < SOFT_BUDGET_WEIGHT
            || rows.len()
                <= ROWS_PER_BUDGET
                    * rows.iter().filter(|row| self.budget_rows.contains(row)).count()
    }
}
