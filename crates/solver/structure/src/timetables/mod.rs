//! Periodic timetables: around each cycle of activities, their durations sum to a multiple of the period.
//!
//! The duration of an activity is its *tension*, and that multiple is the *offset* of the cycle. All cycles follow
//! from a basis, but cuts and branches on an offset are only strong if its cycle is short and tight.

pub(crate) mod cycles;

pub(crate) mod tensions;
mod tight_cycles;

/// Returns the least and the greatest `k` for which `period * k` is within the integers `range`.
fn compute_offset_range(range: [f64; 2], period: f64) -> [f64; 2] {
    let period = period as i64;
    [-(-range[0] as i64).div_euclid(period), (range[1] as i64).div_euclid(period)]
        .map(|offset| offset as f64)
}

/// Returns the range of the sum of `terms`, each with its sign and its bounds, minus `side`.
fn compute_sum_range(terms: impl Iterator<Item = (f64, [f64; 2])>, side: f64) -> [f64; 2] {
    terms.fold([-side; 2], |sum, (sign, [lower, upper])| match sign > 0.0 {
        true => [sum[0] + lower, sum[1] + upper],
        false => [sum[0] - upper, sum[1] - lower],
    })
}
