//! Reads rows `sum(sign * tension) - period * offset = side` as congruences on the tensions.

use std::cmp::Ordering;

use rustc_hash::FxHashMap;
use shunter_model::{Problem, is_integer, multiply_decimals_exactly};

/// With a smaller coefficient, an integer column is more likely a parity than a period.
pub const MIN_PERIOD: f64 = 4.0;
/// Sums of the products of such times are exact.
const MAX_TIME: f64 = (1 << 18) as f64;
/// The cycles have to be one row of this many.
const MAX_ROW_COUNT_PER_CYCLE: usize = 4;

/// Returns whether `value` can be a period, a side or a bound of a tension.
pub fn is_time(value: f64) -> bool {
    is_integer(value) && value.abs() <= MAX_TIME
}

/// The congruence `sum(sign * tension) = side` modulo the period.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cycle {
    /// Ascending indices of tensions. The first sign is 1.
    pub entries: Vec<(u32, i8)>,
    /// From 0 to below the period.
    pub side: i64,
}

impl Cycle {
    pub(super) fn new(entries: Vec<(u32, i8)>, side: i64, period: i64) -> Self {
        let mut cycle = Self { entries, side };
        cycle.normalize_signs(period);
        cycle
    }

    fn normalize_signs(&mut self, period: i64) {
        let sign = self.entries.first().map_or(1, |entry| entry.1);
        self.entries.iter_mut().for_each(|entry| entry.1 *= sign);
        self.side = (self.side * i64::from(sign)).rem_euclid(period);
    }

    /// Becomes `first + sign * second`. Returns `None` if a tension would count twice.
    pub(super) fn assign_sum(
        &mut self,
        first: &Self,
        second: &Self,
        sign: i8,
        period: i64,
    ) -> Option<()> {
        self.entries.clear();
        let mut left = first.entries.iter().copied().peekable();
        let mut right =
            second.entries.iter().map(|&(tension, value)| (tension, sign * value)).peekable();
        while let Some((left_entry, right_entry)) = left.peek().zip(right.peek()) {
            match left_entry.0.cmp(&right_entry.0) {
                Ordering::Less => self.entries.extend(left.next()),
                Ordering::Greater => self.entries.extend(right.next()),
                Ordering::Equal => (left.next() != right.next()).then_some(())?,
            }
        }
        self.entries.extend(left.chain(right));
        self.side = first.side + i64::from(sign) * second.side;
        self.normalize_signs(period);
        Some(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tension {
    Column(u32),
    /// The activity of a range, from which presolve has removed a tension without a cost.
    Activity(u32),
}

/// A row, scaled to `sum(sign * tension) + sum(coefficient * offset) = side`.
pub struct CycleRow {
    pub row: u32,
    /// Ascending.
    pub terms: Vec<(Tension, f64)>,
    /// Integer columns with integer coefficients.
    pub offsets: Vec<(u32, f64)>,
    pub side: f64,
}

impl CycleRow {
    fn read_row(problem: &Problem, row: usize) -> Option<Self> {
        let (entries, lower, upper) =
            (problem.get_row(row), problem.row_lower[row], problem.row_upper[row]);
        (lower.is_finite() && upper.is_finite()).then_some(())?;
        let is_tension = |column: usize| {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            is_time(lower.floor())
                && is_time(upper.ceil())
                && !(problem.is_integer[column] && (lower, upper) == (0.0, 1.0))
        };
        let unit = entries.values.iter().map(|value| value.abs()).reduce(f64::min)?;
        let scale_value = |value: f64| {
            let quotient = (value / unit).round();
            let is_exact = || {
                if unit == 1.0 {
                    quotient == value
                } else {
                    multiply_decimals_exactly(quotient, unit) == Some(value)
                }
            };
            (is_time(quotient) && is_exact()).then_some(quotient)
        };
        let (mut terms, mut offsets) = (Vec::new(), Vec::new());
        for (column, value) in entries.iter() {
            if value.abs() == unit {
                terms.push((
                    Tension::Column(is_tension(column).then_some(column as u32)?),
                    value.signum(),
                ));
            } else {
                (problem.is_integer[column] && value.abs() >= MIN_PERIOD * unit).then_some(())?;
                offsets.push((column as u32, scale_value(value)?));
            }
        }
        if lower != upper {
            (unit == 1.0 && is_time(lower.floor()) && is_time(upper.ceil())).then_some(())?;
            terms.push((Tension::Activity(row as u32), -1.0));
        }
        Some(Self {
            row: row as u32,
            terms,
            offsets,
            side: if lower == upper { scale_value(upper)? } else { 0.0 },
        })
    }
}

pub struct CycleSystem {
    pub period: i64,
    pub rows: Vec<CycleRow>,
    /// Ascending.
    pub tensions: Vec<Tension>,
    /// Those of `tensions`, rounded outward.
    pub bounds: Vec<[f64; 2]>,
}

impl CycleSystem {
    /// Returns the rows of the most frequent period, and those without an offset that share a tension with them.
    /// It takes only the rows for which `is_allowed` holds.
    pub fn detect(problem: &Problem, is_allowed: impl Fn(&CycleRow) -> bool) -> Option<Self> {
        let read_row = |row| CycleRow::read_row(problem, row);
        // Most problems end here, without an allocation for each of their flow rows.
        let has_offset = |&row: &usize| {
            let values = problem.get_row(row).values;
            (problem.row_upper[row] - problem.row_lower[row]).is_finite()
                && values.iter().any(|value| value.abs() != values[0].abs())
        };
        (0..problem.row_count()).filter(has_offset).filter_map(read_row).nth(1)?;
        let rows = (0..problem.row_count()).filter_map(read_row);
        let mut rows = Vec::from_iter(rows.filter(is_allowed));
        let mut counts = FxHashMap::<i64, usize>::default();
        rows.iter()
            .flat_map(|row| &row.offsets)
            .for_each(|offset| *counts.entry(offset.1.abs() as i64).or_default() += 1);
        let (period, _) = counts
            .into_iter()
            .filter(|entry| entry.1 > 1)
            .max_by_key(|&(period, count)| (count, period))?;
        rows.retain(|row| row.offsets.iter().all(|offset| offset.1 as i64 % period == 0));
        let list_tensions = |rows: &mut dyn Iterator<Item = &CycleRow>| {
            let mut tensions = Vec::from_iter(rows.flat_map(|row| &row.terms).map(|term| term.0));
            tensions.sort_unstable();
            tensions.dedup();
            tensions
        };
        let periodic_tensions =
            list_tensions(&mut rows.iter().filter(|row| !row.offsets.is_empty()));
        rows.retain(|row| {
            row.terms.iter().any(|term| periodic_tensions.binary_search(&term.0).is_ok())
        });
        let tensions = list_tensions(&mut rows.iter());
        let bounds = Vec::from_iter(tensions.iter().map(|&tension| match tension {
            Tension::Column(column) => [
                problem.column_lower[column as usize].floor(),
                problem.column_upper[column as usize].ceil(),
            ],
            Tension::Activity(row) => {
                [problem.row_lower[row as usize].floor(), problem.row_upper[row as usize].ceil()]
            }
        }));
        (rows.len() * MAX_ROW_COUNT_PER_CYCLE >= problem.row_count()).then_some(Self {
            period,
            rows,
            tensions,
            bounds,
        })
    }

    pub fn convert_row(&self, row: &CycleRow) -> Cycle {
        let find_index = |tension| {
            self.tensions.binary_search(tension).expect("the system has the tension") as u32
        };
        let entries = Vec::from_iter(
            row.terms.iter().map(|(tension, sign)| (find_index(tension), *sign as i8)),
        );
        Cycle::new(entries, row.side as i64, self.period)
    }
}
