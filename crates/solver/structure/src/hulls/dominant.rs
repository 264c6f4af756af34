//! The dominant of a small integer system: the convex hull of the points at or above one of its solutions.

use num_integer::{Integer, gcd};
use shunter_model::Decimal;
use shunter_presolve::compute_facets;

/// The most coordinates of a point.
pub(super) const MAX_DIMENSION: usize = 8;
/// The largest coordinate. `is_at_most` needs the highest bit of each byte.
const MAX_COORDINATE: i128 = 127;
/// Keeps the sums of a row within `i128`.
const MAX_COEFFICIENT: i128 = 10i128.pow(30);

/// Unused coordinates are 0.
pub(super) type Point = [u8; MAX_DIMENSION];

/// `coefficients * x >= side`, with coprime coefficients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct IntegerRow {
    pub coefficients: [i128; MAX_DIMENSION],
    pub side: i128,
}

impl IntegerRow {
    /// Returns the row with the same integer points, or `None` if its numbers are too far apart or all 0.
    pub fn from_decimals(coefficients: &[f64], side: f64) -> Option<Self> {
        let decimals = coefficients.iter().map(|&value| Decimal::from_f64(value));
        let exponents =
            decimals.clone().filter(|value| value.mantissa != 0).map(|value| value.exponent);
        let exponent = exponents.min()?;
        // Rounds up, which changes only the side.
        let scale_number = |value: Decimal| {
            let power = 10i128.checked_pow(value.exponent.abs_diff(exponent))?;
            let mantissa = i128::from(value.mantissa);
            match value.exponent >= exponent {
                true => mantissa.checked_mul(power).filter(|value| value.abs() <= MAX_COEFFICIENT),
                false => Some(Integer::div_ceil(&mantissa, &power)),
            }
        };
        // A larger integer stands for its binary value, and not for its shortest decimal.
        coefficients.iter().chain([&side]).all(|value| value.abs() < 1e18).then_some(())?;
        let mut scaled = [0; MAX_DIMENSION];
        for (target, value) in scaled.iter_mut().zip(decimals) {
            *target = scale_number(value)?;
        }
        let divisor = scaled.iter().fold(0, |divisor, &value| gcd(divisor, value));
        let side = Integer::div_ceil(&scale_number(Decimal::from_f64(side))?, &divisor);
        Some(Self { coefficients: scaled.map(|value| value / divisor), side })
    }
}

/// The integer points of `rows` within `bounds`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct System {
    /// The nonnegative lower bound and the upper bound of each coordinate. `u32::MAX` is infinite.
    pub bounds: Vec<(u32, u32)>,
    pub rows: Vec<IntegerRow>,
}

impl System {
    /// Returns the solutions that are above no other one, or `None` after `work_limit` steps.
    pub fn list_minimal_points(&self, work_limit: usize) -> Option<Vec<Point>> {
        let bounds = self.bound_minimal_points()?;
        let compute_suffix_sums = |select: &dyn Fn(i128, (i128, i128)) -> i128| {
            let sum_from = |row: &IntegerRow, start: usize| {
                (start..bounds.len()).map(|axis| select(row.coefficients[axis], bounds[axis])).sum()
            };
            let list_sums = |start| self.rows.iter().map(|row| sum_from(row, start)).collect();
            (0..=bounds.len()).map(list_sums).collect()
        };
        let mut search = Enumeration {
            rows: &self.rows,
            largest_sums: compute_suffix_sums(&|value, (lower, upper)| {
                (value * lower).max(value * upper)
            }),
            base_sums: compute_suffix_sums(&|value, (lower, _)| value * lower),
            deficits: self.rows.iter().map(|row| row.side).collect(),
            point: std::array::from_fn(|axis| bounds.get(axis).map_or(0, |bound| bound.0 as u8)),
            points: Vec::new(),
            remaining_work: work_limit,
            bounds,
        };
        search.extend_point(0)?;
        Some(select_minimal_points(search.points))
    }

    /// A coordinate of a minimal point is at most the value that satisfies its rows alone.
    fn bound_minimal_points(&self) -> Option<Vec<(i128, i128)>> {
        let mut bounds =
            Vec::from_iter(self.bounds.iter().map(|&(lower, upper)| (lower.into(), upper.into())));
        // The second pass has the bounds of the negative terms.
        for axis in (0..bounds.len()).chain(0..bounds.len()) {
            let compute_sufficient_value = |row: &IntegerRow| {
                let others = (0..bounds.len()).filter(|&other| other != axis);
                let mut deficit = row.side;
                for other in others {
                    let (value, (lower, upper)): (i128, (i128, i128)) =
                        (row.coefficients[other], bounds[other]);
                    if value < 0 && upper > MAX_COORDINATE {
                        return i128::MAX;
                    }
                    deficit -= value * if value < 0 { upper } else { lower.min(MAX_COORDINATE) };
                }
                Integer::div_ceil(&deficit, &row.coefficients[axis])
            };
            let rows = self.rows.iter().filter(|row| row.coefficients[axis] > 0);
            let limit = rows.map(compute_sufficient_value).fold(bounds[axis].0, i128::max);
            bounds[axis].1 = bounds[axis].1.min(limit);
        }
        bounds
            .iter()
            .all(|&(lower, upper)| lower <= upper && upper <= MAX_COORDINATE)
            .then_some(bounds)
    }
}

/// A depth-first search that lists a superset of the minimal points.
struct Enumeration<'a> {
    rows: &'a [IntegerRow],
    bounds: Vec<(i128, i128)>,
    /// For each axis and row: the largest sum of the terms from that axis on.
    largest_sums: Vec<Vec<i128>>,
    /// The same sum at the lower bounds.
    base_sums: Vec<Vec<i128>>,
    /// The side of each row, less the terms before the current axis.
    deficits: Vec<i128>,
    point: Point,
    points: Vec<Point>,
    remaining_work: usize,
}

impl Enumeration<'_> {
    /// Returns whether `point` is a solution with the lower bounds from `axis` on.
    fn extend_point(&mut self, axis: usize) -> Option<bool> {
        self.remaining_work = self.remaining_work.checked_sub(self.rows.len())?;
        let is_covered_by =
            |sums: &[i128]| self.deficits.iter().zip(sums).all(|(deficit, sum)| deficit <= sum);
        if is_covered_by(&self.base_sums[axis]) {
            self.points.push(self.point);
            return Some(true);
        } else if !is_covered_by(&self.largest_sums[axis]) {
            return Some(false);
        }
        let (lower, upper) = self.bounds[axis];
        for value in lower..=upper {
            self.point[axis] = value as u8;
            self.subtract_term(axis, value);
            let is_solution = self.extend_point(axis + 1)?;
            self.subtract_term(axis, -value);
            if is_solution {
                break;
            }
        }
        self.point[axis] = lower as u8;
        Some(false)
    }

    fn subtract_term(&mut self, axis: usize, value: i128) {
        for (deficit, row) in self.deficits.iter_mut().zip(self.rows) {
            *deficit -= row.coefficients[axis] * value;
        }
    }
}

fn is_at_most(first: Point, second: Point) -> bool {
    const HIGH_BITS: u64 = u64::from_le_bytes([0x80; MAX_DIMENSION]);
    ((u64::from_le_bytes(second) | HIGH_BITS) - u64::from_le_bytes(first)) & HIGH_BITS == HIGH_BITS
}

/// Returns the distinct points that are above no other one, in ascending order.
pub(super) fn select_minimal_points(mut points: Vec<Point>) -> Vec<Point> {
    // A point precedes all points above it.
    points.sort_unstable_by_key(|&point| u64::from_be_bytes(point));
    let mut minimal: Vec<Point> = Vec::new();
    for point in points {
        if !minimal.iter().any(|&other| is_at_most(other, point)) {
            minimal.push(point);
        }
    }
    minimal
}

/// Returns the minimal points that are at or above one of `first` and one of `second`.
pub(super) fn intersect_dominants(first: &[Point], second: &[Point]) -> Vec<Point> {
    let mut points = Vec::new();
    for &point in first {
        if second.iter().any(|&other| is_at_most(other, point)) {
            points.push(point);
        } else {
            let join = |other: &Point| std::array::from_fn(|axis| point[axis].max(other[axis]));
            points.extend(second.iter().map(join));
        }
    }
    select_minimal_points(points)
}

/// Returns the point whose coordinates are the sums of `point` over the axes in each of `masks`.
/// A sum above the largest coordinate is lowered to it, which only enlarges the dominant.
pub(super) fn project_point(point: Point, masks: &[u8]) -> Point {
    std::array::from_fn(|index| {
        let mask = masks.get(index).copied().unwrap_or(0);
        let axes = (0..MAX_DIMENSION).filter(|axis| mask >> axis & 1 == 1);
        axes.map(|axis| i128::from(point[axis])).sum::<i128>().min(MAX_COORDINATE) as u8
    })
}

/// `coefficients * x >= side`, with nonnegative coefficients and a positive side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Facet {
    pub coefficients: [i64; MAX_DIMENSION],
    pub side: i64,
}

/// Returns the facets of the dominant of `points` other than `x >= 0`, or none if it is too complex.
pub(super) fn compute_dominant_facets(points: &[Point]) -> Vec<Facet> {
    if points.is_empty() {
        return vec![Facet { coefficients: [0; MAX_DIMENSION], side: 1 }];
    }
    let rays = (0..MAX_DIMENSION).map(|axis| std::array::from_fn(|index| i64::from(index == axis)));
    let homogenize =
        |point: &Point| std::array::from_fn(|axis| point.get(axis).map_or(1, |&x| x.into()));
    let generators: Vec<[i64; MAX_DIMENSION + 1]> =
        rays.chain(points.iter().map(homogenize)).collect();
    let vectors = compute_facets(&generators, MAX_DIMENSION).unwrap_or_default();
    // The side comes from the points, so a facet is valid whatever its normal is.
    let create_facet = |vector: [i64; MAX_DIMENSION + 1]| {
        let coefficients: [i64; MAX_DIMENSION] = std::array::from_fn(|axis| vector[axis]);
        coefficients.iter().all(|value| (0..1 << 20).contains(value)).then_some(())?;
        let evaluate =
            |point: &Point| coefficients.iter().zip(point).map(|(a, &x)| a * i64::from(x)).sum();
        let side = points.iter().map(evaluate).min().filter(|&side| side > 0)?;
        Some(Facet { coefficients, side })
    };
    let mut facets = Vec::from_iter(vectors.into_iter().filter_map(create_facet));
    facets.sort_unstable();
    facets
}
