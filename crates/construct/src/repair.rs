//! Makes an integral point feasible: by ejection chains, and by elastic sub-MIPs where those stall.

use std::time::{Duration, Instant};

use rand::{Rng, seq::IndexedRandom};
use shunter_lns::{
    ClassSet, Guide, Region, RowStructure, Shape, Subproblem, WorkingPoint, get_work_limit,
    select_columns,
};
use shunter_task::SubMip;

use crate::{
    attempt::{Attempt, NONZEROS_PER_THREAD},
    chain::{ChainRepair, Prices, SearchTeam},
    nearest_point::NearestPoint,
};

/// The chains stall after this many passes over the matrix without progress, plus `MIN_STALL_WORK`.
const STALL_PASS_COUNT: f64 = 8.0;
const MIN_STALL_WORK: f64 = 4e6;
const MIN_STALL_ROUND_COUNT: usize = 12;
/// With fewer violated rows, they wait longer in proportion.
const FEW_ROW_COUNT: usize = 12;
/// First attempts use the first. Large ones suit long paths, and small ones continuous flows.
const WEIGHT_INCREMENTS: [f32; 3] = [0.25, 0.05, 2.0];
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

impl Attempt<'_> {
    /// Rounds `values`, repairs them and submits the result. Returns its objective.
    pub fn repair_point(&mut self, values: &[f64]) -> Option<f64> {
        let prices = &match self.job.get_relaxation() {
            Some(root) => Prices::new(&root.problem, &root.duals, values),
            None => Prices::new(self.problem, &vec![0.0; self.problem.row_count()], values),
        };
        let start = self.structure.round_point(self.problem, values);
        let mut values = start.clone();
        let mut previous_count = usize::MAX;
        loop {
            let started_at = Instant::now();
            let has_continuous = self.repair_by_chains(&mut values, prices);
            let mut point = WorkingPoint::new(self.problem, values);
            let chain_count = point.violated_row_count();
            if chain_count > 0
                && (chain_count <= MAX_SUB_MIP_ROW_COUNT
                    || (has_continuous
                        && chain_count < self.problem.row_count() / ROWS_PER_CONTINUOUS_VIOLATION))
            {
                self.repair_by_sub_mips(
                    &mut point,
                    started_at.elapsed().min(self.stall_timeout) / 2,
                );
            }
            let count = point.violated_row_count();
            tracing::debug!(chain_count, count, time = ?started_at.elapsed(), "repair");
            self.fewest_violations = self.fewest_violations.min(count);
            values = point.get_values().to_vec();
            let nearest_count = self.nearest_point.and_then(NearestPoint::get_violation_count);
            let is_behind = nearest_count.is_some_and(|nearest| count > 3 * nearest);
            if count == 0 {
                return self.submit_point(values, prices);
            } else if is_behind
                || count >= chain_count
                || count as f64 > PROGRESS_SHARE * previous_count as f64
            {
                self.nearest_point.inspect(|nearest| nearest.offer_point(count, &values));
                // Chains cannot solve an LP, so the integer columns of the start may be feasible.
                let values = has_continuous.then(|| self.solve_continuous_columns(&start))??;
                return self.submit_point(values, prices);
            }
            previous_count = count;
        }
    }

    /// Leaves the point with the fewest violated rows in `values`. Returns whether many of the last
    /// ones have continuous columns, which a sub-MIP handles better.
    fn repair_by_chains(&mut self, values: &mut [f64], prices: &Prices) -> bool {
        let (problem, seed) = (self.problem, self.context.get_random().random());
        let increments =
            if self.effort > 1.0 { &WEIGHT_INCREMENTS[..] } else { &WEIGHT_INCREMENTS[..1] };
        let increment =
            *increments.choose(self.context.get_random()).expect("there is an increment");
        let team = SearchTeam::new(problem, self.structure, values.to_vec(), seed);
        let mut repair = ChainRepair::new(team, prices, increment);
        let stall_work =
            self.effort * (MIN_STALL_WORK + STALL_PASS_COUNT * problem.nonzero_count() as f64);
        let useful_count = problem.nonzero_count() / NONZEROS_PER_THREAD;
        let mut best_count = repair.get_violated_rows().len();
        let mut progress = (best_count, 0, Instant::now());
        let mut stalled_round_count = 0;
        while best_count > 0
            && let Some(thread_count) = self.request_threads(useful_count)
        {
            let (progress_count, progress_work, progress_time) = progress;
            let work_limit = stall_work as usize * (best_count + FEW_ROW_COUNT) / best_count.max(2);
            let is_stalled = repair.get_work() > progress_work + work_limit.max(progress_work / 2)
                || progress_time.elapsed() > self.stall_timeout;
            if is_stalled && stalled_round_count >= MIN_STALL_ROUND_COUNT {
                break;
            }
            stalled_round_count += 1;
            repair.run_round(thread_count);
            let count = repair.get_violated_rows().len();
            if count < best_count {
                best_count = count;
                values.copy_from_slice(repair.get_values());
            }
            if count as f64 <= PROGRESS_SHARE * progress_count as f64 {
                (progress, stalled_round_count) = ((count, repair.get_work(), Instant::now()), 0);
            }
        }
        self.context.reserve_threads(1);
        let rows = repair.get_violated_rows();
        3 * rows.iter().filter(|&&row| self.structure.has_continuous[row as usize]).count()
            > rows.len()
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
