//! Makes an integral point feasible: by ejection chains, and by elastic sub-MIPs where those stall.

use std::{sync::Arc, time::Duration};

use rand::{Rng, seq::IndexedRandom};
use shunter_clock::Instant;
use shunter_lns::{
    ClassSet, Guide, Region, RowStructure, Shape, Subproblem, WorkingPoint, get_work_limit,
    select_columns,
};
use shunter_task::SubMip;

use crate::{
    attempt::{Attempt, NONZEROS_PER_THREAD},
    chain::{ChainRepair, Prices, RepairState, RepairStyle},
};

/// The chains stall after this many passes over the matrix without progress, plus `MIN_STALL_WORK`.
const STALL_PASS_COUNT: f64 = 8.0;
const MIN_STALL_WORK: f64 = 4e6;
/// Each violated row, up to a limit, adds the work of a few searches.
const STALL_WORK_PER_ROW: usize = 50_000;
const MAX_STALL_ROW_COUNT: usize = 2000;
const MIN_STALL_ROUND_COUNT: usize = 8;
/// With fewer violated rows, they wait longer in proportion.
const FEW_ROW_COUNT: usize = 12;
/// Progress means that at most this share of the violated rows remains.
const PROGRESS_SHARE: f64 = 0.8;
/// A point with more violated rows gets no sub-MIPs,
const MAX_SUB_MIP_ROW_COUNT: usize = 20;
/// unless they have continuous columns, and are at most one in this many.
const ROWS_PER_CONTINUOUS_VIOLATION: usize = 25;
/// The matrix entries of the smallest sub-MIP. Each level doubles them and the penalty.
const SMALLEST_SIZE: usize = 2000;
/// The level rises after this many failures in a row.
const FAILURES_PER_LEVEL: usize = 4;
/// Sub-MIPs run on one thread, while the chains could use all.
const MAX_SUB_MIP_TIMEOUT: Duration = Duration::from_millis(200);

enum RepairEnd {
    /// With the objective, unless the verifier rejected the point.
    Submitted(Option<f64>),
    /// With whether many of the last violated rows have continuous columns.
    Stalled { has_continuous: bool },
}

impl Attempt<'_> {
    /// Rounds `values`, repairs them and submits the result. Returns its objective.
    pub fn repair_point(&mut self, values: &[f64]) -> Option<f64> {
        // Before the first round the duals can be far off, and their losses would outweigh every repair.
        let root = self.job.get_relaxation().filter(|root| {
            self.capped_problem.is_none() && (root.round_count > 0 || !self.is_urgent)
        });
        let prices = Arc::new(match root {
            Some(root) => Prices::new(self.problem, &root.problem, &root.duals, values),
            None => Prices::new(
                self.problem,
                self.problem,
                &vec![0.0; self.problem.row_count()],
                values,
            ),
        });
        let start = self.structure.round_point(self.problem, values);
        let style = match self.is_urgent && !self.has_useful_incumbent() {
            true => RepairStyle::draw_quick_style(self.structure, self.context.get_random()),
            false => RepairStyle::ECONOMICAL,
        };
        let state =
            RepairState::new(self.problem, self.structure, start.clone(), prices.clone(), style);
        match self.continue_repair(state) {
            RepairEnd::Submitted(objective) => objective,
            RepairEnd::Stalled { has_continuous } => {
                // Chains cannot solve an LP, so the integer columns of the start may be feasible.
                let values = has_continuous.then(|| self.solve_continuous_columns(&start))??;
                self.submit_point(values, &prices)
            }
        }
    }

    /// Continues the stalled repair with the fewest violated rows, unless the incumbent is better.
    pub fn continue_nearest_repair(&mut self) -> Option<f64> {
        let state = self.nearest_point?.take_repair()?;
        let objective = self.problem.compute_objective(state.get_values());
        if self.job.get_incumbent().is_some_and(|best| best.objective < objective) {
            return None;
        }
        match self.continue_repair(state) {
            RepairEnd::Submitted(objective) => objective,
            RepairEnd::Stalled { .. } => None,
        }
    }

    /// Offers the state of a repair that stalls or is stopped to [`Self::nearest_point`].
    fn continue_repair(&mut self, state: RepairState) -> RepairEnd {
        let seed = self.context.get_random().random();
        let stall_count = state.stall_count;
        let mut repair = ChainRepair::new(self.problem, self.structure, state, seed);
        let mut previous_count = usize::MAX;
        loop {
            let started_at = Instant::now();
            let chain_count =
                self.repair_by_chains(&mut repair, self.effort * (1 + stall_count) as f64);
            let rows = repair.get_violated_rows();
            let is_continuous = |row: &&u32| self.structure.has_continuous[**row as usize];
            let has_continuous = 3 * rows.iter().filter(is_continuous).count() > rows.len();
            let mut point = WorkingPoint::new(self.problem, repair.get_values().to_vec());
            if !point.is_feasible()
                && (chain_count <= MAX_SUB_MIP_ROW_COUNT
                    || (has_continuous
                        && chain_count < self.problem.row_count() / ROWS_PER_CONTINUOUS_VIOLATION))
            {
                let timeout = started_at.elapsed().min(self.stall_timeout) / 2;
                self.repair_by_sub_mips(
                    &mut point,
                    timeout.min(MAX_SUB_MIP_TIMEOUT.mul_f64(self.effort)),
                );
            }
            repair.set_values(point.get_values());
            let count = if point.is_feasible() {
                0
            } else {
                repair.count_violations().min(chain_count).max(1)
            };
            tracing::debug!(chain_count, count, time = ?started_at.elapsed(), "repair");
            self.fewest_violations = self.fewest_violations.min(count);
            if count == 0 {
                let (values, prices) = (point.get_values().to_vec(), repair.get_prices());
                drop((point, repair));
                return RepairEnd::Submitted(self.submit_point(values, &prices));
            }
            if (chain_count > 0 && count >= chain_count)
                || count as f64 > PROGRESS_SHARE * previous_count as f64
            {
                self.has_fleet_excess = repair.has_fleet_excess();
                let state = repair.into_state(stall_count + usize::from(!self.should_stop()));
                // The last violations of a point may have no repair, so each stall lowers its rank.
                self.nearest_point
                    .inspect(|nearest| nearest.offer_repair(count * (1 + stall_count), state));
                return RepairEnd::Stalled { has_continuous };
            }
            previous_count = count;
        }
    }

    /// Returns the fewest violated rows of any round.
    fn repair_by_chains(&mut self, repair: &mut ChainRepair, effort: f64) -> usize {
        let nonzero_count = self.problem.nonzero_count();
        let stall_work = effort * (MIN_STALL_WORK + STALL_PASS_COUNT * nonzero_count as f64);
        let mut best_count = repair.count_violations();
        let started_at = Instant::now();
        let mut progress = (best_count, repair.get_work(), started_at);
        let mut stalled_round_count = 0;
        while best_count > 0
            && let Some(thread_count) = self.request_threads(nonzero_count / NONZEROS_PER_THREAD)
        {
            let (progress_count, progress_work, progress_time) = progress;
            let work_limit = stall_work as usize * (best_count + FEW_ROW_COUNT) / best_count.max(2)
                + STALL_WORK_PER_ROW * best_count.min(MAX_STALL_ROW_COUNT);
            let is_stalled = repair.get_work() > progress_work + work_limit.max(progress_work / 2)
                || progress_time.elapsed()
                    > self.stall_timeout.saturating_add((progress_time - started_at) / 3);
            if is_stalled && stalled_round_count >= MIN_STALL_ROUND_COUNT {
                break;
            }
            stalled_round_count += 1;
            repair.run_round(thread_count);
            let count = repair.count_violations();
            best_count = best_count.min(count);
            if count as f64 <= PROGRESS_SHARE * progress_count as f64 {
                (progress, stalled_round_count) = ((count, repair.get_work(), Instant::now()), 0);
            }
        }
        self.context.reserve_threads(1);
        best_count
    }

    /// Ends when all sub-MIPs have failed for `timeout`.
    fn repair_by_sub_mips(&mut self, point: &mut WorkingPoint, timeout: Duration) {
        let structure = RowStructure::new(self.problem);
        let guide = match self.job.get_relaxation() {
            Some(root) => Guide::new(&root.problem, root.values.clone(), &root.duals),
            None => Guide::from_point(self.problem, point.get_values().to_vec()),
        };
        let largest_cost = self.problem.objective.iter().fold(1.0, |max, cost| cost.abs().max(max));
        let (mut failure_count, mut deadline) = (0, Instant::now() + timeout);
        while point.violated_row_count() > 0 && Instant::now() < deadline && !self.should_stop() {
            let level = (failure_count / FAILURES_PER_LEVEL).min(10);
            let (random, size) = (self.context.get_random(), SMALLEST_SIZE << level);
            let shape = *Shape::ALL.choose(random).expect("there is a shape");
            let region = Region { shape, classes: ClassSet::ALL, size };
            let columns = select_columns(point, &guide, &structure, region, random);
            let subproblem = Subproblem::new(point, columns, largest_cost * f64::from(8 << level));
            let sub_mip = SubMip {
                threshold: -1e-3,
                deadline: Some(deadline),
                ..SubMip::new(&subproblem.problem, get_work_limit(size))
            };
            let count = point.violated_row_count();
            if let Some(solution) = self.context.solve_sub_mip(&sub_mip).solutions.pop() {
                point.apply_move(&subproblem.convert_to_move(&solution.values));
            }
            failure_count += 1;
            if point.violated_row_count() < count {
                (failure_count, deadline) = (0, Instant::now() + timeout);
            }
        }
    }
}
