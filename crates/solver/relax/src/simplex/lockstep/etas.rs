//! The basis changes of all lanes, in product form.
//!
//! Update `j` multiplies the inverse by `I - u_j e_p^T` for its position `p`. The entries of each
//! `u_j` at the positions of the later updates form a small triangular matrix, which gives the
//! multipliers of a solve without a pass over the `u_j`.
//!
//! The positions are indices of the batch's rows. Those only grow, so `u_j` is 0 beyond its length.

use super::lanes::{LANE_COUNT, Lanes};

pub type Positions = [usize; LANE_COUNT];

#[derive(Clone, Debug, Default)]
pub struct Etas {
    count: usize,
    /// Those from `count` on are unused storage.
    vectors: Vec<Vec<Lanes>>,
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
    pub fn count_entries(&self) -> usize {
        self.vectors[..self.count].iter().map(Vec::len).sum()
    }

    pub fn reset(&mut self) {
        self.count = 0;
        self.positions.clear();
        self.triangle.clear();
    }

    /// Starts an update at `positions`. Adds `signs` times those rows of the updates' product to `result`,
    /// in which a position has the index `targets[position]`.
    #[inline(always)]
    pub fn start_update(
        &mut self,
        (positions, signs): (Positions, Lanes),
        targets: &[u32],
        result: &mut [Lanes],
    ) {
        for vector in &self.vectors[..self.count] {
            let get_entry =
                |position, lane| vector.get(position).map_or(0.0, |entry: &Lanes| entry[lane]);
            self.triangle.push(gather(&positions, get_entry));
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
                result[targets[position] as usize][lane] += multiplier[lane];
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
        let mut vectors = &mut self.vectors[..];
        for &group in groups {
            vectors = subtract_vectors(values, group, vectors);
        }
        for &multiplier in remainder {
            vectors = subtract_vectors(values, [multiplier], vectors);
        }
    }

    /// Finishes the update. Returns the storage for its `u`, which has `length` stale entries.
    #[inline(always)]
    pub fn finish_update(&mut self, length: usize) -> &mut [Lanes] {
        self.count += 1;
        self.vectors.resize(self.vectors.len().max(self.count), Vec::new());
        let vector = &mut self.vectors[self.count - 1];
        vector.resize(length, Lanes::ZERO);
        vector
    }
}

/// Subtracts multiples of the first `N` of `vectors` in one pass, and returns the other vectors.
#[inline(always)]
fn subtract_vectors<'a, const N: usize>(
    values: &mut [[Lanes; 2]],
    multipliers: [[Lanes; 2]; N],
    vectors: &'a mut [Vec<Lanes>],
) -> &'a mut [Vec<Lanes>] {
    let dimension = vectors[N - 1].len();
    vectors[..N].iter_mut().for_each(|vector| vector.resize(dimension, Lanes::ZERO));
    let group: [&[Lanes]; N] = std::array::from_fn(|index| &vectors[index][..dimension]);
    let values = &mut values[..dimension];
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
    &mut vectors[N..]
}
