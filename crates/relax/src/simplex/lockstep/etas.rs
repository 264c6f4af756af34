//! The basis changes of all lanes, in product form.
//!
//! Update `j` multiplies the inverse by `I - u_j e_p^T` for its position `p`. The entries of each
//! `u_j` at the positions of the later updates form a small triangular matrix, which gives the
//! multipliers of a solve without a pass over the `u_j`.

use super::lanes::{LANE_COUNT, Lanes};

pub type Positions = [usize; LANE_COUNT];

#[derive(Clone, Debug, Default)]
pub struct Etas {
    dimension: usize,
    count: usize,
    /// `u_j` at `j * dimension`. Storage beyond `count` vectors is stale.
    vectors: Vec<Lanes>,
    /// Has one more element than `count` between the two solves of an iteration.
    positions: Vec<Positions>,
    /// Row `t` holds `u_j` at position `t` for each `j < t`.
    triangle: Vec<Lanes>,
    multipliers: Vec<[Lanes; 2]>,
}

#[inline(always)]
fn gather(positions: &Positions, get_lanes: impl Fn(usize, usize) -> f32) -> Lanes {
    let mut result = Lanes::ZERO;
    for lane in 0..LANE_COUNT {
        result[lane] = get_lanes(positions[lane], lane);
    }
    result
}

#[inline(always)]
fn get_triangle_row(triangle: &[Lanes], row: usize) -> &[Lanes] {
    &triangle[row * row.saturating_sub(1) / 2..][..row]
}

impl Etas {
    pub fn reset(&mut self, dimension: usize) {
        (self.dimension, self.count) = (dimension, 0);
        self.positions.clear();
        self.triangle.clear();
    }

    /// Starts an update at `positions`. Adds `signs` times those rows of the updates' product to `result`.
    #[inline(always)]
    pub fn start_update(&mut self, positions: Positions, signs: Lanes, result: &mut [Lanes]) {
        for vector in self.vectors.chunks_exact(self.dimension).take(self.count) {
            self.triangle.push(gather(&positions, |position, lane| vector[position][lane]));
        }
        self.positions.push(positions);
        self.multipliers.clear();
        self.multipliers.resize(self.count, [Lanes::ZERO; 2]);
        self.multipliers.push([signs; 2]);
        for update in (0..=self.count).rev() {
            let multiplier = self.multipliers[update][0];
            for (earlier, &entry) in
                self.multipliers.iter_mut().zip(get_triangle_row(&self.triangle, update))
            {
                earlier[0] = earlier[0].subtract_product(multiplier, entry);
            }
            for (lane, &position) in self.positions[update].iter().enumerate() {
                result[position][lane] += multiplier[lane];
            }
        }
    }

    /// Multiplies two vectors per lane by the finished updates.
    #[inline(always)]
    pub fn apply(&mut self, values: &mut [[Lanes; 2]]) {
        self.multipliers.clear();
        for update in 0..self.count {
            let mut first =
                gather(&self.positions[update], |position, lane| values[position][0][lane]);
            let mut second =
                gather(&self.positions[update], |position, lane| values[position][1][lane]);
            for (earlier, &entry) in
                self.multipliers.iter().zip(get_triangle_row(&self.triangle, update))
            {
                (first, second) = (
                    first.subtract_product(earlier[0], entry),
                    second.subtract_product(earlier[1], entry),
                );
            }
            self.multipliers.push([first, second]);
        }
        let (groups, remainder) = self.multipliers.as_chunks::<6>();
        let mut vectors = &self.vectors[..];
        for &group in groups {
            vectors = subtract_vectors(values, group, vectors);
        }
        for &multiplier in remainder {
            vectors = subtract_vectors(values, [multiplier], vectors);
        }
    }

    /// Finishes the update. Returns the storage for its `u`.
    #[inline(always)]
    pub fn finish_update(&mut self) -> &mut [Lanes] {
        self.count += 1;
        let end = self.count * self.dimension;
        self.vectors.resize(self.vectors.len().max(end), Lanes::ZERO);
        &mut self.vectors[end - self.dimension..end]
    }
}

/// Subtracts multiples of the first `N` of `vectors` in one pass, and returns the other vectors.
#[inline(always)]
fn subtract_vectors<'a, const N: usize>(
    values: &mut [[Lanes; 2]],
    multipliers: [[Lanes; 2]; N],
    vectors: &'a [Lanes],
) -> &'a [Lanes] {
    let dimension = values.len();
    let group: [&[Lanes]; N] =
        std::array::from_fn(|index| &vectors[index * dimension..][..dimension]);
    for position in 0..dimension {
        let [mut first, mut second] = values[position];
        for index in 0..N {
            let entry = group[index][position];
            (first, second) = (
                first.subtract_product(multipliers[index][0], entry),
                second.subtract_product(multipliers[index][1], entry),
            );
        }
        values[position] = [first, second];
    }
    &vectors[N * dimension..]
}
