//! Looks for cycles with a violated flip inequality: among those of the last calls, among the fundamental cycles of
//! trees of nearly tight tensions, and among the sums of two cycles in which a tension with slack cancels.

use indexmap::IndexSet;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxBuildHasher;

use super::{Cycle, CycleSystem, Tableau};

/// A cycle starts a sum if its best inequality has less than this ratio of its two sides.
const MAX_START_RATIO: f64 = 2.5;
/// The sums that one call tries, and the violated cycles that it remembers, for each cycle of a basis.
const SUM_COUNT_PER_RANK: usize = 16;
const POOL_SIZE_PER_RANK: usize = 8;
/// Relative to the square of the period.
const MIN_VIOLATION: f64 = 1e-4;

/// `values * tensions >= lower`, for the tensions of `cycle`.
pub struct FlipCut {
    pub cycle: Cycle,
    pub values: Vec<f64>,
    pub lower: f64,
}

/// A point, with integer bounds.
struct Tensions<'a> {
    period: f64,
    values: &'a [f64],
    bounds: &'a [[f64; 2]],
}

impl Tensions<'_> {
    /// Returns the distances of a signed tension from its least and its greatest value.
    fn get_slacks(&self, (tension, sign): (u32, i8)) -> [f64; 2] {
        let (value, [lower, upper]) =
            (self.values[tension as usize], self.bounds[tension as usize]);
        if sign > 0 { [value - lower, upper - value] } else { [upper - value, value - lower] }
    }

    /// Returns by how much the sum of `cycle` exceeds its side, modulo the period.
    fn compute_excess(&self, cycle: &Cycle) -> f64 {
        let terms = cycle
            .entries
            .iter()
            .map(|&(tension, sign)| f64::from(sign) * self.values[tension as usize]);
        let difference = terms.sum::<f64>() - cycle.side as f64;
        difference - self.period * (difference / self.period).floor()
    }

    /// Returns the left side of the best inequality over its right side, which is below 1 if it is violated, and the
    /// violation relative to the square of the period.
    fn rate_cycle(&self, cycle: &Cycle) -> (f64, f64) {
        let excess = self.compute_excess(cycle);
        let slacks = cycle.entries.iter().map(|&entry| self.get_slacks(entry));
        let activity: f64 =
            slacks.map(|[above, below]| ((self.period - excess) * above).min(excess * below)).sum();
        let side = excess * (self.period - excess);
        (
            if side > 1e-6 { activity / side } else { f64::INFINITY },
            (side - activity) / self.period.powi(2),
        )
    }

    fn create_cut(&self, cycle: Cycle) -> Option<FlipCut> {
        let (period, excess) = (self.period, self.compute_excess(&cycle));
        // Whether each signed tension counts upwards, and the value from which it does.
        let origins = cycle.entries.iter().map(|&(tension, sign)| {
            let [above, below] = self.get_slacks((tension, sign));
            let is_upward = (period - excess) * above <= excess * below;
            (
                is_upward,
                f64::from(sign)
                    * self.bounds[tension as usize][usize::from(is_upward != (sign > 0))],
            )
        });
        let shortfall = (cycle.side as f64 - origins.clone().map(|origin| origin.1).sum::<f64>())
            .rem_euclid(period);
        let (mut values, mut lower) = (Vec::new(), shortfall * (period - shortfall));
        for ((is_upward, origin), &(_, sign)) in origins.zip(&cycle.entries) {
            let value = if is_upward { period - shortfall } else { -shortfall };
            values.push(value * f64::from(sign));
            lower += value * origin;
        }
        (shortfall > 0.0).then_some(FlipCut { cycle, values, lower })
    }
}

#[derive(Clone)]
pub struct FlipSearch {
    tableau: Tableau,
    /// The cycles of the rows, and then some that have been violated.
    pool: IndexSet<Cycle, FxBuildHasher>,
    row_cycle_count: usize,
    random: Xoshiro256PlusPlus,
    work: u64,
}

impl FlipSearch {
    pub fn new(system: &CycleSystem, tableau: Tableau) -> Self {
        let pool = IndexSet::from_iter(system.rows.iter().map(|row| system.convert_row(row)));
        Self {
            tableau,
            row_cycle_count: pool.len(),
            pool,
            random: Xoshiro256PlusPlus::seed_from_u64(0),
            work: 0,
        }
    }

    /// Returns the work since the last call, in terms visited.
    pub fn take_work(&mut self) -> u64 {
        std::mem::take(&mut self.work)
    }

    fn list_tree_cycles(&mut self, point: &Tensions) -> Vec<Cycle> {
        let random = &mut self.random;
        let (ratio, span_share) = (random.random_range(0.3..3.0), random.random_range(0.0..0.02));
        let noise = point.period * [0.002, 0.05, 0.15][random.random_range(0..3)];
        let weights =
            Vec::from_iter(point.values.iter().zip(point.bounds).map(|(value, [lower, upper])| {
                (ratio * (value - lower)).min(upper - value)
                    + noise * random.random::<f64>()
                    + span_share * (upper - lower)
            }));
        self.work += self.tableau.count_entries() as u64 / 2;
        self.tableau.update_tree(&weights);
        self.tableau.list_cycles()
    }

    /// Returns the most effective cuts for the tensions `values` within the integer `bounds`, at most one for each
    /// cycle of a basis.
    pub fn find_cuts(&mut self, values: &[f64], bounds: &[[f64; 2]]) -> Vec<FlipCut> {
        let (period, rank) = (self.tableau.get_period(), self.tableau.get_pivots().len());
        let point = Tensions { period: period as f64, values, bounds };
        let tree_cycles = self.list_tree_cycles(&point);
        let is_slack =
            |entry: &&(u32, i8)| point.get_slacks(**entry).iter().all(|&slack| slack > 1e-6);
        let (mut violated, mut starts, mut partners) =
            (Vec::new(), Vec::new(), vec![Vec::new(); values.len()]);

        for cycle in self.pool.iter().chain(&tree_cycles) {
            let (ratio, violation) = point.rate_cycle(cycle);
            self.work += 3 * cycle.entries.len() as u64;
            if violation > MIN_VIOLATION {
                violated.push((violation, cycle.clone()));
            }
            starts.extend((ratio < MAX_START_RATIO).then_some(cycle));
            let slacks = cycle.entries.iter().map(|&entry| point.get_slacks(entry));
            if slacks.map(|[above, below]| above.min(below)).sum::<f64>() < point.period {
                cycle
                    .entries
                    .iter()
                    .filter(is_slack)
                    .for_each(|&(tension, sign)| partners[tension as usize].push((cycle, sign)));
            }
        }
        let (mut sum, mut slack_entries) = (Cycle::default(), Vec::new());
        for _ in 0..SUM_COUNT_PER_RANK * rank {
            let Some(&first) = starts.choose(&mut self.random) else { break };
            slack_entries.clear();
            slack_entries.extend(first.entries.iter().filter(is_slack));
            let Some(&(tension, sign)) = slack_entries.choose(&mut self.random) else { continue };
            let Some(&(second, other_sign)) = partners[tension as usize].choose(&mut self.random)
            else {
                continue;
            };
            self.work += 3 * (first.entries.len() + second.entries.len()) as u64;
            if sum.assign_sum(first, second, -sign * other_sign, period).is_some()
                && let (_, violation) = point.rate_cycle(&sum)
                && violation > MIN_VIOLATION
            {
                violated.push((violation, sum.clone()));
            }
        }
        violated
            .iter_mut()
            .for_each(|(violation, cycle)| *violation /= (cycle.entries.len() as f64).sqrt());
        violated.sort_by(|first, second| second.0.total_cmp(&first.0));
        let mut cycles =
            IndexSet::<Cycle, FxBuildHasher>::from_iter(violated.into_iter().map(|entry| entry.1));
        cycles.truncate(rank);
        for cycle in &cycles {
            if self.pool.insert(cycle.clone())
                && self.pool.len() > self.row_cycle_count + POOL_SIZE_PER_RANK * rank
            {
                self.pool.swap_remove_index(
                    self.random.random_range(self.row_cycle_count..self.pool.len()),
                );
            }
        }
        Vec::from_iter(cycles.into_iter().filter_map(|cycle| point.create_cut(cycle)))
    }
}
