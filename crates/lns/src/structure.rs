//! Sorts the rows into classes by their coefficients.
//!
//! An integrated model is several submodels and their links, such as crew, vehicle flow and
//! qualifications. Each uses its own kind of row, so a search through some classes of rows stays
//! inside a submodel, where a neighbourhood of a given size reaches much further.

use shunter_model::Problem;

const CLASS_COUNT: u8 = 4;
const CHOICE_ROWS: u8 = 1;
const CAPACITY_ROWS: u8 = 2;
const FLOW_ROWS: u8 = 4;
const LINK_ROWS: u8 = 8;

/// A set of row classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClassSet(u8);

impl ClassSet {
    pub const ALL: Self = Self((1 << CLASS_COUNT) - 1);

    /// Returns whether the set has the covering and partitioning rows and no flow rows, which no
    /// short sequence of flips can satisfy.
    pub(crate) fn suits_local_search(self) -> bool {
        self.0 & CHOICE_ROWS != 0 && self.0 & FLOW_ROWS == 0
    }
}

pub struct RowStructure {
    /// The bit of each row's class, or 0 for a row so long that it links the whole model.
    class_bits: Vec<u8>,
    pub(crate) max_row_length: usize,
}

impl RowStructure {
    pub fn new(problem: &Problem) -> Self {
        let max_row_length = 20 + 10 * problem.nonzero_count() / problem.row_count().max(1);
        let classify_row = |row: usize| {
            let entries = problem.get_row(row);
            let Some(first) = entries.values.first().filter(|_| entries.len() <= max_row_length)
            else {
                return 0;
            };
            let is_one_sign = entries.values.iter().all(|value| value * first > 0.0);
            let is_choice = |(column, value): (usize, f64)| {
                value == *first
                    && problem.column_upper[column] - problem.column_lower[column] == 1.0
            };
            match is_one_sign {
                true if entries.iter().all(is_choice) => CHOICE_ROWS,
                true => CAPACITY_ROWS,
                false if problem.row_lower[row] == problem.row_upper[row] => FLOW_ROWS,
                false => LINK_ROWS,
            }
        };
        Self { class_bits: (0..problem.row_count()).map(classify_row).collect(), max_row_length }
    }

    /// Returns the sets worth searching: each common class alone, all but one class, and all.
    pub fn list_class_sets(&self) -> Vec<ClassSet> {
        let is_common = |bit: &u8| {
            50 * self.class_bits.iter().filter(|&class_bit| class_bit == bit).count()
                > self.class_bits.len()
        };
        let bits: Vec<u8> = (0..CLASS_COUNT).map(|class| 1 << class).filter(is_common).collect();
        let all = ClassSet::ALL.0;
        let partial_sets =
            bits.iter().flat_map(|&bit| [bit, all & !bit]).take(if bits.len() > 2 { 8 } else { 0 });
        let single_sets = bits.iter().copied().filter(|_| bits.len() == 2);
        partial_sets.chain(single_sets).chain([all]).map(ClassSet).collect()
    }

    #[inline]
    pub(crate) fn is_in_classes(&self, row: usize, classes: ClassSet) -> bool {
        self.class_bits[row] & classes.0 != 0
    }
}
