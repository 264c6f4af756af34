//! The projection of a point on a polyhedron that is given by points and rays, which arrive one by one.
//!
//! It is a nonnegative least-squares problem (Lawson and Hanson): with the target as the origin, a
//! point `p` is the atom `(p, 1)`, a ray `r` is `(r, 0)`, and their combination approximates `(0, 1)`.
//! The result only proposes the weights of a cut, so its rounding errors are harmless.

/// An atom this close to the span of the others is not added.
const PIVOT_TOLERANCE: f64 = 1e-11;

pub struct Projection {
    atoms: Vec<Vec<f64>>,
    multipliers: Vec<f64>,
    /// The rows of the Cholesky factor of the Gram matrix of `atoms`.
    factor: Vec<Vec<f64>>,
    /// The combination of the atoms.
    sum: Vec<f64>,
}

pub fn compute_dot(first: &[f64], second: &[f64]) -> f64 {
    let length = first.len().min(second.len());
    let ((first, first_rest), (second, second_rest)) =
        (first[..length].as_chunks::<4>(), second[..length].as_chunks::<4>());
    let sums = first.iter().zip(second).fold([0.0; 4], |sums, (first, second)| {
        std::array::from_fn(|lane| sums[lane] + first[lane] * second[lane])
    });
    sums.iter().sum::<f64>() + first_rest.iter().zip(second_rest).map(|(a, b)| a * b).sum::<f64>()
}

impl Projection {
    pub fn new(dimension: usize) -> Self {
        let sum = vec![0.0; dimension + 1];
        Self { atoms: Vec::new(), multipliers: Vec::new(), factor: Vec::new(), sum }
    }

    /// Returns a positive multiple of the vector from the target to its projection.
    pub fn get_direction(&self) -> &[f64] {
        &self.sum[..self.sum.len() - 1]
    }

    pub fn get_distance(&self) -> f64 {
        let direction = self.get_direction();
        compute_dot(direction, direction).sqrt() / self.sum[direction.len()]
    }

    /// Adds a point, relative to the target, or a ray. Returns false if that brings no progress.
    pub fn add_atom(&mut self, mut atom: Vec<f64>, is_point: bool) -> bool {
        atom.push(f64::from(is_point));
        let mut row = self.solve_forward(self.atoms.iter().map(|other| compute_dot(other, &atom)));
        let pivot = compute_dot(&atom, &atom) - compute_dot(&row, &row);
        if pivot < PIVOT_TOLERANCE {
            return false;
        }
        row.push(pivot.sqrt());
        self.factor.push(row);
        self.atoms.push(atom);
        self.multipliers.push(0.0);
        while let Some(blocking_index) = self.step_to_least_squares() {
            let is_new_atom = self.multipliers[blocking_index + 1..].is_empty();
            self.remove_atom(blocking_index);
            if is_new_atom {
                return false;
            }
        }
        self.sum.fill(0.0);
        for (atom, multiplier) in self.atoms.iter().zip(&self.multipliers) {
            self.sum.iter_mut().zip(atom).for_each(|(sum, value)| *sum += multiplier * value);
        }
        true
    }

    fn solve_forward(&self, sides: impl Iterator<Item = f64>) -> Vec<f64> {
        let mut solution = Vec::with_capacity(self.factor.len() + 1);
        for (row, side) in self.factor.iter().zip(sides) {
            solution.push((side - compute_dot(row, &solution)) / row[solution.len()]);
        }
        solution
    }

    /// Moves the multipliers toward the unconstrained optimum. Returns the one that reaches 0 first.
    fn step_to_least_squares(&mut self) -> Option<usize> {
        let mut optimum = self.solve_forward(self.atoms.iter().map(|atom| atom[atom.len() - 1]));
        for (index, row) in self.factor.iter().enumerate().rev() {
            optimum[index] /= row[index];
            let value = optimum[index];
            optimum[..index].iter_mut().zip(row).for_each(|(other, entry)| *other -= value * entry);
        }
        let blocking = (self.multipliers.iter().zip(&optimum).enumerate())
            .filter(|(_, (_, new))| **new < 0.0)
            .map(|(index, (old, new))| (old / (old - new), index))
            .min_by(|first, second| first.0.total_cmp(&second.0));
        let step = blocking.map_or(1.0, |blocking| blocking.0);
        self.multipliers.iter_mut().zip(optimum).for_each(|(old, new)| *old += step * (new - *old));
        blocking.map(|blocking| blocking.1)
    }

    /// Restores the triangular form of the factor with Givens rotations.
    fn remove_atom(&mut self, index: usize) {
        self.atoms.remove(index);
        self.multipliers.remove(index);
        self.factor.remove(index);
        for position in index..self.factor.len() {
            let (first, second) =
                (self.factor[position][position], self.factor[position][position + 1]);
            let norm = (first * first + second * second).sqrt();
            let (cosine, sine) = (first / norm, second / norm);
            for row in &mut self.factor[position..] {
                let (first, second) = (row[position], row[position + 1]);
                (row[position], row[position + 1]) =
                    (cosine * first + sine * second, cosine * second - sine * first);
            }
            self.factor[position].pop();
        }
    }
}
