//! The sums of integer columns that a branch can name.
//!
//! A sum consists of the columns that share two attributes with one column: a coefficient in a row, the
//! cost, or a lower limit on the cost. Its id encodes that column and both attributes, so every process
//! derives the same members from the presolved problem, and nothing is stored or agreed on
//! (`journal/decisions/sum-branching.md`). Stored trees contain these ids, so their meaning must never change.

use shunter_model::{Problem, ProblemBuilder};
use shunter_tree::Branch;

const MAX_ATTRIBUTE_COUNT: usize = 128;
/// Keeps every sum of bounds exact.
const MAX_MEMBER_BOUND: f64 = 1e6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Attribute {
    /// The cost has this sign, and at least this magnitude.
    MinCost(f64),
    Cost(f64),
    Entry {
        row: u32,
        value: f64,
    },
}

/// The sums of one presolved problem.
#[derive(Clone, Copy)]
pub(crate) struct SumCatalog<'a> {
    pub problem: &'a Problem,
    /// The most attributes of a member.
    attribute_count: usize,
}

impl<'a> SumCatalog<'a> {
    pub fn new(problem: &'a Problem) -> Self {
        let id_count = Branch::FIRST_SUM_COLUMN as usize / problem.column_count().max(1);
        Self { problem, attribute_count: id_count.isqrt().min(MAX_ATTRIBUTE_COUNT) }
    }

    pub fn can_be_member(&self, column: usize) -> bool {
        let problem = self.problem;
        problem.is_integer[column]
            && problem.column_upper[column].max(-problem.column_lower[column]) <= MAX_MEMBER_BOUND
            && problem.get_column(column).len() + 2 <= self.attribute_count
    }

    /// Yields [`Attribute::MinCost`], [`Attribute::Cost`], and then the entries.
    pub fn iter_attributes(&self, column: usize) -> impl Iterator<Item = Attribute> + use<'a> {
        let (cost, entries) = (self.problem.objective[column], self.problem.get_column(column));
        let entries =
            entries.iter().map(|(row, value)| Attribute::Entry { row: row as u32, value });
        [Attribute::MinCost(cost), Attribute::Cost(cost)].into_iter().chain(entries)
    }

    fn has_attribute(&self, column: usize, attribute: Attribute) -> bool {
        let (cost, entries) = (self.problem.objective[column], self.problem.get_column(column));
        match attribute {
            Attribute::MinCost(limit) if limit < 0.0 => cost <= limit,
            Attribute::MinCost(limit) => cost >= limit,
            Attribute::Cost(value) => cost == value,
            Attribute::Entry { row, value } => entries
                .indices
                .binary_search(&row)
                .is_ok_and(|index| entries.values[index] == value),
        }
    }

    /// Returns the ascending columns that have both `attributes`.
    fn find_members(&self, attributes: [Attribute; 2]) -> Vec<u32> {
        let rows = attributes.iter().filter_map(|attribute| match *attribute {
            Attribute::Entry { row, .. } => Some(self.problem.get_row(row as usize).indices),
            _ => None,
        });
        let is_member = |&column: &u32| {
            attributes.iter().all(|&attribute| self.has_attribute(column as usize, attribute))
                && self.can_be_member(column as usize)
        };
        match rows.min_by_key(|columns| columns.len()) {
            Some(columns) => columns.iter().copied().filter(is_member).collect(),
            None => (0..self.problem.column_count() as u32).filter(is_member).collect(),
        }
    }

    /// Returns `None` unless `attributes` are those of a member.
    pub fn find_id(&self, attributes: [Attribute; 2]) -> Option<u32> {
        self.find_members(attributes).into_iter().find_map(|column| {
            let [first, second] = attributes.map(|expected| {
                self.iter_attributes(column as usize).position(|own| own == expected)
            });
            let (first, second) = (first?.min(second?), first?.max(second?));
            let index = (column as usize * self.attribute_count + first) * self.attribute_count;
            Some(Branch::FIRST_SUM_COLUMN + (index + second) as u32)
        })
    }

    /// Returns the ascending members of sum `id`. An id that names no attributes denotes the empty sum.
    pub fn list_members(&self, id: u32) -> Vec<u32> {
        let (index, count) =
            ((id - Branch::FIRST_SUM_COLUMN) as usize, self.attribute_count.max(1));
        let column =
            Some(index / count / count).filter(|&column| column < self.problem.column_count());
        match [index / count % count, index % count]
            .map(|index| self.iter_attributes(column?).nth(index))
        {
            [Some(first), Some(second)] => self.find_members([first, second]),
            _ => Vec::new(),
        }
    }
}

/// Returns `problem` with an integer column `members + constant` for each of `sums`. Their equations are
/// inserted before row `first_row`.
pub(crate) fn insert_sum_columns<'a>(
    problem: &Problem,
    sums: impl Iterator<Item = (&'a [u32], f64)>,
    first_row: usize,
) -> Problem {
    let mut builder = ProblemBuilder::default();
    builder.objective_offset = problem.objective_offset;
    for (column, &is_integer) in problem.is_integer.iter().enumerate() {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(problem.objective[column], lower, upper, is_integer);
    }
    let copy_row = |builder: &mut ProblemBuilder, row: usize| {
        builder.add_row(
            problem.row_lower[row],
            problem.row_upper[row],
            problem.get_row(row).iter(),
        );
    };
    (0..first_row).for_each(|row| copy_row(&mut builder, row));
    for (members, constant) in sums {
        let members = members.iter().map(|&column| column as usize);
        let lower: f64 = members.clone().map(|column| problem.column_lower[column].floor()).sum();
        let upper: f64 = members.clone().map(|column| problem.column_upper[column].ceil()).sum();
        let sum = builder.add_column(0.0, lower + constant, upper + constant, true);
        builder.add_row(
            -constant,
            -constant,
            members.map(|column| (column, 1.0)).chain([(sum, -1.0)]),
        );
    }
    (first_row..problem.row_count()).for_each(|row| copy_row(&mut builder, row));
    builder.build()
}

/// Returns `presolved` with a further column and row for each sum in `ids`, which a [`Branch`] names.
pub fn append_named_sums(presolved: &Problem, ids: &[u32]) -> Problem {
    if ids.is_empty() {
        return presolved.clone();
    }
    let sums = Vec::from_iter(ids.iter().map(|&id| SumCatalog::new(presolved).list_members(id)));
    insert_sum_columns(
        presolved,
        sums.iter().map(|members| (&members[..], 0.0)),
        presolved.row_count(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Columns 4 and 5 are continuous and unbounded.
    fn build_problem() -> Problem {
        let mut builder = ProblemBuilder::default();
        for (column, cost) in [3.0, 2.0, 3.0, -1.0, 3.0, 3.0].into_iter().enumerate() {
            builder.add_column(
                cost,
                0.0,
                if column == 5 { f64::INFINITY } else { 1.0 },
                column != 4,
            );
        }
        builder.add_row(1.0, 2.0, (0..6).map(|column| (column, 1.0)));
        builder.add_row(0.0, 3.0, [(1, 2.0), (2, 2.0), (3, 1.0), (4, 2.0)]);
        builder.build()
    }

    #[test]
    fn stored_ids_keep_their_members() {
        let problem = build_problem();
        let catalog = SumCatalog::new(&problem);
        let [first_row, second_row] =
            [(0, 1.0), (1, 2.0)].map(|(row, value)| Attribute::Entry { row, value });
        for (attributes, expected_id, expected_members) in [
            ([first_row; 2], 0x8000_0102, &[0, 1, 2, 3][..]),
            ([second_row, first_row], 0x8000_4103, &[1, 2]),
            ([Attribute::Cost(3.0); 2], 0x8000_0081, &[0, 2]),
            ([Attribute::Cost(3.0), second_row], 0x8000_8083, &[2]),
            ([Attribute::MinCost(2.0); 2], 0x8000_4000, &[0, 1, 2]),
            ([Attribute::MinCost(-1.0); 2], 0x8000_c000, &[3]),
        ] {
            assert_eq!(catalog.find_id(attributes), Some(expected_id), "{attributes:?}");
            assert_eq!(catalog.list_members(expected_id), expected_members, "{attributes:?}");
        }
        assert!(catalog.list_members(u32::MAX).is_empty());
    }
}
