//! Merges the fractional columns that tight rows force to move together.
//!
//! A fractional path through a network is a chain of rows with two fractional columns each. As one column,
//! it takes no room in a window (`journal/decisions/overlapping-divisions.md`).

use rustc_hash::FxHashMap;
use shunter_model::SparseMatrix;

use crate::{clusters::Cluster, point::Point};

/// A row with a larger slack, relative to its coefficients, is not contracted.
const MAX_SLACK: f64 = 2e-3;
/// Merged columns have the same distances from their bounds within this tolerance.
const DISTANCE_TOLERANCE: f64 = 0.02;

/// The position of a column in the spanning tree of its class.
#[derive(Clone, Copy)]
struct Member {
    root: u32,
    /// The change of the column if `root` changes by 1, which is 1 or -1.
    sign: f64,
    /// The contracted row toward `root`, its other column, and its coefficient of this one.
    link: Option<(u32, u32, f64)>,
}

pub struct Contraction {
    /// That of the cluster before the contraction.
    support: SparseMatrix,
    /// By column.
    members: Vec<Member>,
}

/// Returns the other column of `row`, its change if `column` changes by 1, and its coefficient, provided
/// that it can replace `column`.
fn find_partner(
    point: &Point,
    support: &SparseMatrix,
    row: usize,
    column: usize,
) -> Option<(usize, f64, f64)> {
    let entries = support.get_vector(row);
    let (&[first, second], values) = (entries.indices, entries.values) else { return None };
    let (partner, value) = if first as usize == column {
        (second as usize, values[1])
    } else {
        (first as usize, values[0])
    };
    let sign = -values[0] / values[1];
    let [own, other] = [column, partner].map(|column| &point.variables[column]);
    let mut distances = [other.value - other.lower, other.upper - other.value];
    distances.rotate_left(usize::from(sign < 0.0));
    let is_close =
        |first: f64, second: f64| first == second || (first - second).abs() < DISTANCE_TOLERANCE;
    (sign.abs() == 1.0
        && own.is_integral == other.is_integral
        && point.get_row_variable(row).get_bound_distance() < MAX_SLACK * value.abs()
        && is_close(own.value - own.lower, distances[0])
        && is_close(own.upper - own.value, distances[1]))
    .then_some((partner, sign, value))
}

impl Contraction {
    /// Leaves only the root of each class in the support of `cluster`.
    pub fn new(point: &Point, cluster: &mut Cluster, model_row_count: usize) -> Self {
        let create_root = |root| Member { root, sign: 1.0, link: None };
        let mut members = Vec::from_iter((0..point.problem.column_count() as u32).map(create_root));
        let mut stack = Vec::new();
        for root in 0..members.len() {
            stack.extend(members[root].link.is_none().then_some(root));
            while let Some(column) = stack.pop() {
                let rows = cluster.support_columns.get_vector(column).iter().map(|entry| entry.0);
                for row in rows.take_while(|&row| row < model_row_count) {
                    if let Some((partner, sign, value)) =
                        find_partner(point, &cluster.support, row, column)
                        && partner > root
                        && members[partner].link.is_none()
                    {
                        let link = Some((row as u32, column as u32, value));
                        members[partner] =
                            Member { root: root as u32, sign: sign * members[column].sign, link };
                        stack.push(partner);
                    }
                }
            }
        }
        let support = merge_columns(&cluster.support, &members);
        cluster.support_columns = support.transpose(members.len());
        Self { support: std::mem::replace(&mut cluster.support, support), members }
    }

    pub fn is_root(&self, column: usize) -> bool {
        self.members[column].link.is_none()
    }

    /// Appends the multipliers of the contracted rows that leave one column of each class in the sum.
    pub fn expand_multipliers(&self, multipliers: &mut Vec<(usize, f64)>) {
        let mut coefficients = FxHashMap::<usize, f64>::default();
        for &(row, multiplier) in &*multipliers {
            for (column, value) in self.support.get_vector(row).iter() {
                *coefficients.entry(column).or_default() +=
                    multiplier * value * self.members[column].sign;
            }
        }
        // By root: the sum of the class, and its largest term with its column. Few rows move the others there.
        let mut classes = FxHashMap::<u32, (f64, f64, usize)>::default();
        for (&column, &coefficient) in &coefficients {
            let class = classes.entry(self.members[column].root).or_insert((0.0, 0.0, column));
            class.0 += coefficient;
            if coefficient.abs() > class.1 {
                (class.1, class.2) = (coefficient.abs(), column);
            }
        }
        for (sum, _, column) in classes.into_values() {
            *coefficients.entry(column).or_default() -= sum;
        }
        let mut link_multipliers = FxHashMap::<usize, f64>::default();
        for (mut column, coefficient) in
            coefficients.into_iter().filter(|entry| entry.1.abs() > 1e-9)
        {
            while let Member { sign, link: Some((row, parent, value)), .. } = self.members[column] {
                *link_multipliers.entry(row as usize).or_default() -= coefficient * sign / value;
                column = parent as usize;
            }
        }
        multipliers.extend(link_multipliers.into_iter().filter(|entry| entry.1.abs() > 1e-9));
    }
}

/// Returns `support` with the entries of each class added up in its root.
fn merge_columns(support: &SparseMatrix, members: &[Member]) -> SparseMatrix {
    let (mut starts, mut indices, mut values) = (vec![0], Vec::new(), Vec::new());
    let mut sums = vec![0.0; members.len()];
    for row in 0..support.vector_count() {
        let entries =
            support.get_vector(row).iter().map(|(column, value)| (members[column], value));
        entries
            .clone()
            .for_each(|(member, value)| sums[member.root as usize] += member.sign * value);
        for (member, _) in entries {
            let sum = std::mem::take(&mut sums[member.root as usize]);
            if sum != 0.0 {
                indices.push(member.root);
                values.push(sum);
            }
        }
        starts.push(indices.len() as u32);
    }
    SparseMatrix { starts: starts.into(), indices: indices.into(), values: values.into() }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use shunter_model::ProblemBuilder;

    use crate::{ApproximateSolution, SeparationMethod, Separator};

    /// Returns the largest violation of the cuts for three paths that exclude each other in pairs. Each path
    /// alternates between equal and complemented binaries, and its rows have an unused column too.
    fn separate_odd_cycle(row_count: usize) -> f64 {
        const LENGTH: usize = 41;
        let mut builder = ProblemBuilder::default();
        let paths =
            [(); 3].map(|()| [(); LENGTH].map(|()| builder.add_column(0.0, 0.0, 1.0, true)));
        let unused = builder.add_column(1.0, 0.0, 1.0, true);
        for (index, path) in paths.iter().enumerate() {
            for (position, pair) in path.windows(2).enumerate() {
                let side = (position % 2) as f64;
                let entries = [(pair[0], 1.0), (pair[1], 2.0 * side - 1.0), (unused, 1.0)];
                builder.add_row(side, side, entries);
            }
            builder.add_row(0.0, 1.0, [(path[LENGTH - 1], 1.0), (paths[(index + 1) % 3][0], 1.0)]);
        }
        let (problem, mut values) = (builder.build(), vec![0.5; unused + 1]);
        values[unused] = 0.0;
        let cuts = Separator::new(&problem, &Default::default(), &[], &[]).separate_solution(
            &ApproximateSolution { problem: &problem, values: &values, tolerance: 0.05 },
            SeparationMethod::find_by_name("splits_24").replace_size(row_count),
            &mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1),
            &|| false,
        );
        cuts.iter().map(|cut| cut.compute_violation(&values)).fold(0.0, f64::max)
    }

    #[test]
    fn window_of_three_rows_separates_an_odd_cycle_of_long_paths() {
        assert!(separate_odd_cycle(3) > 1e-3);
    }
}
