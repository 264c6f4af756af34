//! Sorts the rows into classes by their coefficients.
//!
//! An integrated model is several submodels and their links, such as crew, vehicle flow and
//! qualifications. Each uses its own kind of row, so a search through some classes of rows stays
//! inside a submodel, where a neighbourhood of a given size reaches much further.

use rustc_hash::{FxHashMap, FxHashSet};
use shunter_model::Problem;

use crate::point::is_slack_candidate;

const CLASS_COUNT: u8 = 4;
const CHOICE_ROWS: u8 = 1;
const CAPACITY_ROWS: u8 = 2;
const FLOW_ROWS: u8 = 4;
const LINK_ROWS: u8 = 8;

/// A set of row classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClassSet(u8);

impl ClassSet {
    pub(crate) const LINKS: Self = Self(LINK_ROWS);
    pub const ALL: Self = Self((1 << CLASS_COUNT) - 1);
}

pub struct RowStructure {
    /// The bit of each row's class, or 0 for a row so long that it links the whole model.
    class_bits: Vec<u8>,
    pub(crate) max_row_length: usize,
    pub(crate) entry_count: usize,
    /// By row, the columns that have no other entry.
    pub(crate) singleton_columns: FxHashMap<usize, Vec<u32>>,
}

impl RowStructure {
    pub fn new(problem: &Problem) -> Self {
        let max_row_length = 20 + 10 * problem.nonzero_count() / problem.row_count().max(1);
        let classify_row = |row: usize| {
            let entries = problem.get_row(row);
            // A slack column does not change what the row is about.
            let iter_entries =
                || entries.iter().filter(|entry| !is_slack_candidate(problem, entry.0));
            let Some((_, first)) =
                iter_entries().next().filter(|_| entries.len() <= max_row_length)
            else {
                return 0;
            };
            let is_one_sign = iter_entries().all(|(_, value)| value * first > 0.0);
            let is_choice = |(column, value): (usize, f64)| {
                value == first && problem.column_upper[column] - problem.column_lower[column] == 1.0
            };
            match is_one_sign {
                true if iter_entries().all(is_choice) => CHOICE_ROWS,
                true => CAPACITY_ROWS,
                false if problem.row_lower[row] == problem.row_upper[row] => FLOW_ROWS,
                false => LINK_ROWS,
            }
        };
        let class_bits = (0..problem.row_count()).map(classify_row).collect();
        let mut singleton_columns = FxHashMap::<usize, Vec<u32>>::default();
        for column in 0..problem.column_count() {
            if let &[row] = problem.get_column(column).indices {
                singleton_columns.entry(row as usize).or_default().push(column as u32);
            }
        }
        Self { class_bits, max_row_length, entry_count: problem.nonzero_count(), singleton_columns }
    }

    /// Returns the sets worth searching: each common class alone, all but one class, and all.
    pub fn list_class_sets(&self) -> Vec<ClassSet> {
        let bits = (0..CLASS_COUNT).map(|class| 1 << class);
        let bits: Vec<u8> = bits.filter(|&bit| self.is_common(bit)).collect();
        let all = ClassSet::ALL.0;
        let partial_sets =
            bits.iter().flat_map(|&bit| [bit, all & !bit]).take(if bits.len() > 2 { 8 } else { 0 });
        let single_sets = bits.iter().copied().filter(|_| bits.len() == 2);
        partial_sets.chain(single_sets).chain([all]).map(ClassSet).collect()
    }

    /// Returns the sets worth a dive: all classes, and those without the links and the choices.
    pub fn list_dive_class_sets(&self) -> Vec<ClassSet> {
        let mut sets = vec![ClassSet::ALL];
        for bit in [LINK_ROWS, CHOICE_ROWS].into_iter().filter(|&bit| self.is_common(bit)) {
            let rest = sets[sets.len() - 1].0 & !bit;
            let has_class = |class: u8| rest & 1 << class != 0 && self.is_common(1 << class);
            sets.extend((0..CLASS_COUNT).any(has_class).then_some(ClassSet(rest)));
        }
        sets
    }

    /// Returns the class of the covering, partitioning and packing rows, if those are common.
    pub fn get_choice_classes(&self) -> Option<ClassSet> {
        self.is_common(CHOICE_ROWS).then_some(ClassSet(CHOICE_ROWS))
    }

    pub fn has_common_links(&self) -> bool {
        self.is_common(LINK_ROWS)
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns, in ascending order, `columns` and the singleton columns of their rows.
    pub(crate) fn add_singleton_columns(
        &self,
        problem: &Problem,
        mut columns: Vec<u32>,
    ) -> Vec<u32> {
        let list_rows = |&column: &u32| problem.get_column(column as usize).indices;
        let rows: FxHashSet<_> = columns.iter().flat_map(list_rows).collect();
        for row in rows.into_iter().map(|&row| row as usize) {
            columns.extend(self.singleton_columns.get(&row).into_iter().flatten());
        }
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    fn is_common(&self, bit: u8) -> bool {
        let count = self.class_bits.iter().filter(|&&class_bit| class_bit == bit).count();
        50 * count > self.class_bits.len()
    }

    #[inline]
    pub(crate) fn is_in_classes(&self, row: usize, classes: ClassSet) -> bool {
        self.class_bits[row] & classes.0 != 0
    }
}
