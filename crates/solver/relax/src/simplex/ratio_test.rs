//! The dual ratio test, with bound flipping and Harris's tolerance.

use super::working_set::WorkingSet;
use super::{DUAL_TOLERANCE, Variable};
use crate::kernels::{RatioScan, SCAN_GROUP_CHUNK_COUNT};

/// Smaller entries of the pivot row count as 0.
const PIVOT_TOLERANCE: f64 = 1e-9;

/// A step is shortened to avoid a pivot below this fraction of the largest one that it passes.
const RELATIVE_PIVOT_THRESHOLD: f64 = 0.05;

/// Flips may remove this share of the infeasibility. The longest step, with 1, flips variables for
/// almost no gain in objective, and later pivots have to undo that.
const FLIP_SHARE: f64 = 0.4;

/// The longest step is taken after all if it flips this many more variables.
const LONG_STEP_FLIP_COUNT: usize = 8;

/// A nonbasic variable whose reduced cost moves toward 0.
#[derive(Clone, Copy, Debug)]
struct Breakpoint {
    slot: u32,
    /// The magnitude of the pivot row entry.
    rate: f64,
    /// The distance of the reduced cost from 0. Negative within the tolerance.
    slack: f64,
    ratio: f64,
    /// The infeasibility that flipping the variable to its other bound removes.
    capacity: f64,
}

#[derive(Clone, Debug, Default)]
pub struct RatioTest {
    breakpoints: Vec<Breakpoint>,
    /// No step is longer: there, one variable alone removes `infeasibility`.
    step_limit: f64,
    infeasibility: f64,
    /// The slots to flip for the selected step.
    pub flips: Vec<u32>,
}

impl RatioTest {
    /// Returns the entering slot, or `None` if the dual is unbounded. The reduced costs move by a
    /// positive multiple of `-sign * pivot_row`.
    pub fn select_entering_slot(
        &mut self,
        set: &WorkingSet,
        variables: &[Variable],
        free_slots: impl Iterator<Item = usize>,
        sign: f64,
        infeasibility: f64,
    ) -> Option<usize> {
        self.breakpoints.clear();
        self.flips.clear();
        (self.step_limit, self.infeasibility) = (1e200, infeasibility);
        for slot in free_slots {
            if set.pivot_row.entries.values[slot].abs() > PIVOT_TOLERANCE {
                self.consider(set, variables, slot);
            }
        }
        if set.pivot_row.is_listed {
            for (slot, entry) in set.pivot_row.entries.iter() {
                let rate = sign * entry * set.directions[slot];
                let slack = set.reduced_costs[slot] * set.directions[slot];
                if (rate > PIVOT_TOLERANCE) & (slack <= self.step_limit * rate) {
                    self.consider(set, variables, slot);
                }
            }
        } else {
            self.scan_dense_row(set, variables, sign);
        }
        let last = self.sort_until_exhausted()?;
        let selected = self.select_stable_breakpoint(last);
        let step = self.breakpoints[selected].slack.max(0.0) / self.breakpoints[selected].rate;
        let passed = self.breakpoints[..selected.min(last)].iter();
        let infeasible = passed.filter(|point| point.slack - step * point.rate < -DUAL_TOLERANCE);
        self.flips.extend(infeasible.map(|point| point.slot));
        Some(self.breakpoints[selected].slot as usize)
    }

    fn scan_dense_row(&mut self, set: &WorkingSet, variables: &[Variable], sign: f64) {
        let scan = RatioScan {
            entries: set.pivot_row.entries.values.as_chunks().0,
            directions: set.directions.as_chunks().0,
            reduced_costs: set.reduced_costs.as_chunks().0,
            sign,
            pivot_tolerance: PIVOT_TOLERANCE,
        };
        let mut first_chunk = 0;
        while let Some((chunk, mut mask)) = scan.find_breakpoints(first_chunk, self.step_limit) {
            while mask != 0 {
                self.consider(set, variables, chunk * 8 + mask.trailing_zeros() as usize);
                mask &= mask - 1;
            }
            first_chunk = chunk + SCAN_GROUP_CHUNK_COUNT;
        }
    }

    #[inline(always)]
    fn consider(&mut self, set: &WorkingSet, variables: &[Variable], slot: usize) {
        let variable = &variables[set.variables[slot] as usize];
        let rate = set.pivot_row.entries.values[slot].abs();
        let slack = set.reduced_costs[slot] * set.directions[slot];
        let (capacity, inverse_rate) = (rate * (variable.upper - variable.lower), 1.0 / rate);
        if capacity >= self.infeasibility {
            // The factor keeps this breakpoint within the limit where rounding absorbs the tolerance.
            let relaxed_slack = (1.0 + 1e-15) * slack.max(0.0) + DUAL_TOLERANCE;
            self.step_limit = self.step_limit.min(relaxed_slack * inverse_rate);
        }
        // The constant orders degenerate breakpoints by descending rate.
        let ratio = (slack.max(0.0) + 1e-20) * inverse_rate;
        self.breakpoints.push(Breakpoint { slot: slot as u32, rate, slack, ratio, capacity });
    }

    /// Sorts the first breakpoints by ratio, and returns the index of the one that cannot be passed.
    fn sort_until_exhausted(&mut self) -> Option<usize> {
        let step_limit = self.step_limit;
        self.breakpoints.retain(|point| point.slack <= step_limit * point.rate);
        let get_key = |point: &Breakpoint| point.ratio.to_bits();
        let (mut start, mut remaining) = (0, self.infeasibility);
        let mut damped = None;
        while start < self.breakpoints.len() {
            let unsorted = &mut self.breakpoints[start..];
            let count = unsorted.len().min(20 + 2 * start);
            if count < unsorted.len() {
                unsorted.select_nth_unstable_by_key(count, get_key);
            }
            unsorted[..count].sort_unstable_by_key(get_key);
            for (offset, point) in unsorted[..count].iter().enumerate() {
                remaining -= point.capacity;
                let index = start + offset;
                if remaining <= (1.0 - FLIP_SHARE) * self.infeasibility {
                    damped.get_or_insert(index);
                }
                if remaining <= 0.0 {
                    return damped
                        .filter(|damped| index - damped < LONG_STEP_FLIP_COUNT)
                        .or(Some(index));
                }
            }
            start += count;
        }
        None
    }

    /// Returns the largest pivot within the tolerance of breakpoint `last`, or an earlier one if
    /// that is much larger.
    fn select_stable_breakpoint(&self, last: usize) -> usize {
        let points = &self.breakpoints;
        let relaxed_ratios =
            points[last..].iter().map(|point| (point.slack + DUAL_TOLERANCE).max(0.0) / point.rate);
        let harris_step = relaxed_ratios.fold(f64::INFINITY, f64::min);
        let mut selected = last;
        for (index, point) in points.iter().enumerate().skip(last) {
            if point.slack <= harris_step * point.rate && point.rate > points[selected].rate {
                selected = index;
            }
        }
        // The earlier breakpoints that tie with `last` are not flipped, so they compete too.
        let (mut largest_rate, step) = (0.0, points[last].ratio);
        for (index, point) in points[..last].iter().enumerate() {
            largest_rate = point.rate.max(largest_rate);
            if point.slack + DUAL_TOLERANCE >= step * point.rate
                && point.rate > points[selected].rate
            {
                selected = index;
            }
        }
        let required_rate = RELATIVE_PIVOT_THRESHOLD * largest_rate.min(1.0);
        if points[selected].rate >= required_rate {
            return selected;
        }
        points[..last].iter().rposition(|point| point.rate >= required_rate).unwrap_or(selected)
    }
}
