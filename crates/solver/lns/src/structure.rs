//! Sorts the rows into classes by their coefficients.
//!
//! An integrated model is several submodels and their links, such as crew, vehicle flow and
//! qualifications. Each uses its own kind of row, so a search through some classes of rows stays
//! inside a submodel, where a neighbourhood of a given size reaches much further.

use fixedbitset::FixedBitSet;
use petgraph::unionfind::UnionFind;
use rustc_hash::{FxHashMap, FxHashSet};
use shunter_model::Problem;

use crate::{Stations, WorkingPoint, point::is_slack_candidate};

const CLASS_COUNT: u8 = 4;
const CHOICE_ROWS: u8 = 1;
const CAPACITY_ROWS: u8 = 2;
const FLOW_ROWS: u8 = 4;
const LINK_ROWS: u8 = 8;
const MAX_AUXILIARY_GROUP_SIZE: usize = 8;
const MAX_AUXILIARY_COUNT_PER_ROW: usize = 32;
/// A penalty column costs this multiple of a mean cost, to offset the largest coefficient of its row.
const MIN_PENALTY_RATIO: f64 = 100.0;

/// A set of row classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClassSet(pub u8);

impl ClassSet {
    pub(crate) const CHOICES: Self = Self(CHOICE_ROWS);
    pub(crate) const LINKS: Self = Self(LINK_ROWS);
    pub const ALL: Self = Self((1 << CLASS_COUNT) - 1);
}

pub struct RowStructure {
    /// The bit of each row's class, or 0 for a row so long that it links the whole model.
    class_bits: Vec<u8>,
    /// By column, the union of the `class_bits` of its rows.
    column_class_bits: Vec<u8>,
    /// By row, whether it is a flow row whose coefficients have one magnitude.
    is_node: Vec<bool>,
    /// The indices of those rows.
    pub(crate) node_rows: Vec<usize>,
    /// See [`find_penalty_columns`].
    pub(crate) is_penalty: FixedBitSet,
    pub(crate) max_row_length: usize,
    pub(crate) entry_count: usize,
    /// See [`find_auxiliary_columns`].
    pub(crate) auxiliary_columns: FxHashMap<usize, Vec<u32>>,
    /// If the problem has stock chains.
    pub stations: Option<Stations>,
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
                false if problem.is_narrow_row(row) => FLOW_ROWS,
                false => LINK_ROWS,
            }
        };
        let class_bits: Vec<_> = (0..problem.row_count()).map(classify_row).collect();
        let is_node = |row: usize| {
            let values = problem.get_row(row).values;
            class_bits[row] == FLOW_ROWS
                && values.iter().all(|value| value.abs() == values[0].abs())
        };
        let is_node: Vec<_> = (0..problem.row_count()).map(is_node).collect();
        let node_rows = (0..problem.row_count()).filter(|&row| is_node[row]).collect();
        let auxiliary_columns = find_auxiliary_columns(problem, max_row_length);
        Self {
            column_class_bits: unite_class_bits(problem, &class_bits),
            class_bits,
            is_node,
            node_rows,
            is_penalty: find_penalty_columns(problem),
            max_row_length,
            entry_count: problem.nonzero_count(),
            auxiliary_columns,
            stations: Stations::detect_cells(problem),
        }
    }

    /// Treats `rows` as links of the whole model, however short they are.
    pub fn without_rows(mut self, problem: &Problem, rows: impl Iterator<Item = usize>) -> Self {
        rows.for_each(|row| (self.class_bits[row], self.is_node[row]) = (0, false));
        self.node_rows.retain(|&row| self.is_node[row]);
        self.column_class_bits = unite_class_bits(problem, &self.class_bits);
        self
    }

    /// Returns the sets worth searching: each common class alone, all but one class, and all. Among
    /// three or more classes, the capacity rows alone connect too little.
    pub fn list_class_sets(&self) -> Vec<ClassSet> {
        let bits = (0..CLASS_COUNT).map(|class| 1 << class);
        let bits: Vec<u8> = bits.filter(|&bit| self.is_common(bit)).collect();
        let all = ClassSet::ALL.0;
        let partial_sets =
            bits.iter().flat_map(|&bit| [bit, all & !bit]).take(if bits.len() > 2 { 8 } else { 0 });
        let single_sets = bits.iter().copied().filter(|_| bits.len() == 2);
        partial_sets
            .filter(|&set| set != CAPACITY_ROWS)
            .chain(single_sets)
            .chain([all])
            .map(ClassSet)
            .collect()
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

    pub fn has_network(&self) -> bool {
        self.is_common(FLOW_ROWS) && !self.node_rows.is_empty()
    }

    #[inline]
    pub(crate) fn is_node(&self, row: usize) -> bool {
        self.is_node[row]
    }

    /// Returns whether all short rows of `column` are flow rows, as for the vehicles that wait at a station.
    pub(crate) fn is_stock(&self, column: usize) -> bool {
        self.column_class_bits[column] & !FLOW_ROWS == 0
    }

    pub fn has_common_links(&self) -> bool {
        self.is_common(LINK_ROWS)
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns, in ascending order, `columns` and the auxiliary columns of their rows. The penalty columns
    /// stay fixed if `point` is feasible and uses none of them.
    pub(crate) fn add_auxiliary_columns(
        &self,
        point: &WorkingPoint,
        mut columns: Vec<u32>,
    ) -> Vec<u32> {
        let problem = &point.problem;
        let list_rows = |&column: &u32| problem.get_column(column as usize).indices;
        let rows: FxHashSet<_> = columns.iter().flat_map(list_rows).collect();
        for row in rows.into_iter().map(|&row| row as usize) {
            columns.extend(self.auxiliary_columns.get(&row).into_iter().flatten());
        }
        columns.sort_unstable();
        columns.dedup();
        let is_used_penalty = |column: usize| {
            self.is_penalty[column] && point.values[column] > problem.column_lower[column]
        };
        if point.is_feasible() && !columns.iter().any(|&column| is_used_penalty(column as usize)) {
            columns.retain(|&column| !self.is_penalty[column as usize]);
        }
        columns
    }

    pub fn has_row_in_classes(&self, column: usize, classes: ClassSet) -> bool {
        self.column_class_bits[column] & classes.0 != 0
    }

    fn is_common(&self, bit: u8) -> bool {
        let count = self.class_bits.iter().filter(|&&class_bit| class_bit == bit).count();
        50 * count > self.class_bits.len()
    }

    #[inline]
    pub fn is_in_classes(&self, row: usize, classes: ClassSet) -> bool {
        self.class_bits[row] & classes.0 != 0
    }
}

fn unite_class_bits(problem: &Problem, class_bits: &[u8]) -> Vec<u8> {
    let unite_rows =
        |column| problem.get_column(column).iter().fold(0, |bits, (row, _)| bits | class_bits[row]);
    (0..problem.column_count()).map(unite_rows).collect()
}

/// Returns the columns with one entry and a prohibitive cost, which make a row a soft constraint.
fn find_penalty_columns(problem: &Problem) -> FixedBitSet {
    let (singletons, others): (Vec<_>, Vec<_>) = (0..problem.column_count())
        .filter(|&column| problem.objective[column] != 0.0)
        .partition(|&column| problem.get_column(column).len() == 1);
    let mean_cost = others.iter().map(|&column| problem.objective[column].abs()).sum::<f64>()
        / others.len() as f64;
    let find_largest = |row| {
        problem.get_row(row).values.iter().fold(0.0, |largest, value| value.abs().max(largest))
    };
    let largest_values: Vec<_> = (0..problem.row_count()).map(find_largest).collect();
    let mut is_penalty = FixedBitSet::with_capacity(problem.column_count());
    is_penalty.extend(singletons.into_iter().filter(|&column| {
        problem.get_column(column).iter().all(|(row, value)| {
            problem.objective[column] * largest_values[row]
                > MIN_PENALTY_RATIO * mean_cost * value.abs()
        })
    }));
    is_penalty
}

/// Returns, by row, the columns that are free whenever another column of the row is: those with no other
/// entry, and for a long row the small groups that no short row leads to, such as staff and its overtime.
fn find_auxiliary_columns(problem: &Problem, max_row_length: usize) -> FxHashMap<usize, Vec<u32>> {
    let list_columns = |row| problem.get_row(row).indices;
    let (short_rows, long_rows): (Vec<_>, Vec<_>) =
        (0..problem.row_count()).partition(|&row| list_columns(row).len() <= max_row_length);
    let mut components = UnionFind::<u32>::new(problem.column_count());
    short_rows
        .into_iter()
        .flat_map(|row| list_columns(row).windows(2))
        .for_each(|pair| _ = components.union(pair[0], pair[1]));
    let (labels, mut groups) = (components.into_labeling(), FxHashMap::<u32, Vec<u32>>::default());
    (0..).zip(&labels).for_each(|(column, &label)| groups.entry(label).or_default().push(column));
    let mut auxiliary_columns = FxHashMap::<usize, Vec<u32>>::default();
    for row in long_rows {
        let row_groups = list_columns(row).iter().map(|&column| &groups[&labels[column as usize]]);
        let columns: Vec<_> = row_groups
            .filter(|group| group.len() <= MAX_AUXILIARY_GROUP_SIZE)
            .flatten()
            .copied()
            .collect();
        if (1..=MAX_AUXILIARY_COUNT_PER_ROW).contains(&columns.len()) {
            auxiliary_columns.insert(row, columns);
        }
    }
    for column in 0..problem.column_count() {
        if let &[row] = problem.get_column(column).indices {
            auxiliary_columns.entry(row as usize).or_default().push(column as u32);
        }
    }
    auxiliary_columns
}
