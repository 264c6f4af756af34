//! Finds integer blocks, the sums that enable their columns, and the choices whose flows supply them.

use shunter_model::Problem;
use shunter_parallel::{filter_map_indices, map_indices};

use super::dominant::{IntegerRow, MAX_DIMENSION, System};
use crate::{
    choices::{Choices, is_binary},
    inequality::Inequality,
    steps::Context,
};

shunter_settings::define_switch!(
    /// It gives `rail`, `hiring` and `outsourcing` the bound of their first two cut rounds at once. It is off because the
    /// longer rows delay the first good plan by more. Turn it on for a bound within seconds, or beside a good start
    /// (`journal/decisions/reformulation-stage.md`).
    ENABLING_SUMS,
    "structure.enabling_sums",
    false,
    "Hulls also of blocks whose columns need a sum of other columns, such as licensed duties"
);

/// A longer row is a resource that many blocks share.
const MAX_ROW_LENGTH: usize = 256;
/// A longer column belongs to no single block.
const MAX_COLUMN_LENGTH: usize = 64;

/// Ascending columns, which stand for their sum.
pub(super) type ColumnSum = Vec<u32>;

/// A covering row on a few integer columns, with the other rows that restrict those columns.
pub(super) struct Block {
    /// The columns of the covering row, and then the enabling sums: `sum` in a row `x <= M * sum`.
    pub coordinates: Vec<ColumnSum>,
    pub system: System,
    /// The rows from which `system` follows.
    pub premises: Vec<u32>,
    pub alternatives: Vec<Alternative>,
}

/// If `switch` is 1, the columns of a block are at most some flows.
pub(super) struct Alternative {
    pub switch: u32,
    /// Ascending.
    pub flows: Vec<ColumnSum>,
    /// For each of `flows`, the coordinates of the block whose sum it bounds.
    pub masks: Vec<u8>,
    /// The coordinates that no flow supplies, which are therefore 0.
    pub unsupplied_mask: u8,
    /// The choice, its supply rows, and the rows that switch their flows.
    pub premises: std::sync::Arc<[u32]>,
}

/// A row `sum(flows) >= sum(columns of a block)`, whose flows are 0 unless their switch in one choice is 1.
struct Supply {
    choice: u32,
    mask: u8,
    /// `(switch, flow)`.
    flows: Vec<(u32, u32)>,
    /// The row itself, and the rows that switch its flows.
    premises: Vec<u32>,
}

struct Detector<'a> {
    problem: &'a Problem,
    choices: &'a Choices,
    has_enabling_sums: bool,
    /// Whether each row is short, and has only nonnegative columns.
    is_usable: Vec<bool>,
}

/// Returns the blocks that have an enabling sum or an alternative. Presolve finds the hulls of the others.
pub(super) fn detect_blocks(context: &Context) -> Vec<Block> {
    let problem = &context.problem;
    let is_usable = map_indices(problem.row_count(), |row| {
        let columns = problem.get_row(row).indices;
        columns.len() <= MAX_ROW_LENGTH
            && columns.iter().all(|&column| problem.column_lower[column as usize] >= 0.0)
    });
    let has_enabling_sums = ENABLING_SUMS.is_on();
    let detector =
        Detector { problem, choices: context.get_choices(), has_enabling_sums, is_usable };
    filter_map_indices(problem.row_count(), |row| {
        let columns = detector.find_covering_columns(row).filter(|_| !context.should_stop())?;
        detector.create_block(row, &columns)
    })
}

impl<'a> Detector<'a> {
    fn iterate_sides(&self, row: usize) -> impl Iterator<Item = Inequality<'a>> {
        let is_usable = self.is_usable[row];
        Inequality::iterate_sides(self.problem, row).filter(move |_| is_usable)
    }

    /// Returns the positive terms of a side of `row` that a few integer columns have to cover.
    fn find_covering_columns(&self, row: usize) -> Option<Vec<usize>> {
        let problem = self.problem;
        let inequality = self.iterate_sides(row).find(|inequality| inequality.get_side() > 0.0)?;
        let columns = inequality.iterate_positive_terms().map(|term| term.0);
        let is_local = |column: usize| {
            problem.is_integer[column] && problem.get_column(column).len() <= MAX_COLUMN_LENGTH
        };
        let is_block = (2..=MAX_DIMENSION).contains(&columns.clone().take(MAX_DIMENSION + 1).count())
            && columns.clone().all(is_local)
            // Probing finds what a block of binaries implies.
            && !columns.clone().all(|column| is_binary(problem, column));
        is_block.then(|| columns.collect())
    }

    /// Returns `None` if an earlier row than `seed` gives the same block, or a longer covering row contains it.
    fn create_block(&self, seed: usize, columns: &[usize]) -> Option<Block> {
        let problem = self.problem;
        let rows = columns.iter().flat_map(|&column| problem.get_column(column).indices);
        let mut rows =
            Vec::from_iter(rows.map(|&row| row as usize).filter(|&row| self.is_usable[row]));
        rows.sort_unstable();
        rows.dedup();
        let contains_block = |row: usize| {
            self.find_covering_columns(row).is_some_and(|others| {
                (others.len() > columns.len() || row < seed)
                    && columns.iter().all(|column| others.contains(column))
            })
        };
        if rows.iter().any(|&row| row != seed && contains_block(row)) {
            return None;
        }
        let inequalities = Vec::from_iter(rows.iter().flat_map(|&row| self.iterate_sides(row)));
        let is_inner = |inequality: &Inequality| {
            inequality.iterate_positive_terms().all(|term| columns.contains(&term.0))
        };
        let (inner, outer): (Vec<_>, Vec<_>) = inequalities.into_iter().partition(is_inner);
        let columns = &sort_columns(columns, &inner);
        let supplies =
            Vec::from_iter(outer.iter().filter_map(|&row| self.find_supply(row, columns)));
        let links =
            outer.iter().filter_map(|&row| Some((row, self.find_enabling_sum(row, columns)?)));
        let mut links = Vec::from_iter(links.take(MAX_DIMENSION - columns.len()));
        if supplies.is_empty() && links.is_empty() {
            return None;
        }
        links.sort_by_key(|link| {
            columns.iter().position(|&column| link.0.get_coefficient(column) < 0.0)
        });
        let mut coordinates = Vec::from_iter(columns.iter().map(|&column| vec![column as u32]));
        let convert_bounds = |&column: &usize| {
            (
                problem.column_lower[column].ceil() as u32,
                problem.column_upper[column].floor() as u32,
            )
        };
        let mut system =
            System { bounds: columns.iter().map(convert_bounds).collect(), rows: Vec::new() };
        let mut premises = Vec::new();
        let inner = inner.into_iter().map(|inequality| (inequality, ColumnSum::new()));
        for (inequality, sum) in inner.chain(links) {
            let mut coefficients = [0.0; MAX_DIMENSION];
            for (coefficient, &column) in coefficients.iter_mut().zip(columns) {
                *coefficient = inequality.get_coefficient(column);
            }
            if let Some(&column) = sum.first() {
                coefficients[coordinates.len()] = inequality.get_coefficient(column as usize);
                coordinates.push(sum);
                system.bounds.push((0, u32::MAX));
            }
            if let Some(row) = IntegerRow::from_decimals(&coefficients, inequality.get_side()) {
                system.rows.push(row);
                premises.push(inequality.row as u32);
            }
        }
        system.rows.sort_unstable();
        let alternatives = list_alternatives(supplies);
        Some(Block { coordinates, system, premises, alternatives })
    }

    /// Returns the other positive terms of `inequality`, if they are integer and share a big-M coefficient.
    fn find_enabling_sum(&self, inequality: Inequality, columns: &[usize]) -> Option<ColumnSum> {
        let terms = inequality.iterate_positive_terms().filter(|term| !columns.contains(&term.0));
        let (_, weight) = terms.clone().next()?;
        // Presolve lowers the coefficient for a binary column.
        let is_enabled = |&column: &usize| {
            (-weight..0.0).contains(&inequality.get_coefficient(column))
                && inequality.get_coefficient(column) != -weight
                && !is_binary(self.problem, column)
        };
        let is_sum = self.has_enabling_sums
            && columns.iter().any(is_enabled)
            && terms
                .clone()
                .all(|(column, value)| value == weight && self.problem.is_integer[column]);
        is_sum.then(|| terms.map(|term| term.0 as u32).collect())
    }

    fn find_supply(&self, inequality: Inequality, columns: &[usize]) -> Option<Supply> {
        let terms = inequality.iterate_positive_terms();
        let (first_flow, weight) = terms.clone().next()?;
        let is_supplied = |axis: &usize| inequality.get_coefficient(columns[*axis]) <= -weight;
        let mask = (0..columns.len()).filter(is_supplied).fold(0, |mask, axis| mask | 1 << axis);
        let is_integral = terms.clone().all(|term| self.problem.is_integer[term.0]);
        if mask == 0
            || !inequality.has_nonnegative_side(weight, is_integral)
            || terms.clone().any(|term| term.1 != weight)
        {
            return None;
        }
        let switches = self.iterate_switches(first_flow);
        let rows = switches.flat_map(|(switch, _)| self.problem.get_column(switch).indices);
        rows.filter(|&&row| self.choices.get_kind(row as usize).is_some()).find_map(|&choice| {
            let members = self.problem.get_row(choice as usize).indices;
            let (mut flows, mut premises) = (Vec::new(), vec![inequality.row as u32]);
            for (flow, _) in terms.clone() {
                let is_member =
                    |entry: &(usize, usize)| members.binary_search(&(entry.0 as u32)).is_ok();
                let (switch, row) = self.iterate_switches(flow).find(is_member)?;
                flows.push((switch as u32, flow as u32));
                premises.push(row as u32);
            }
            let has_alternatives = flows.iter().any(|entry| entry.0 != flows[0].0);
            has_alternatives.then_some(Supply { choice, mask, flows, premises })
        })
    }

    /// Yields each binary column whose value 0 forces `flow` to 0, with the row that does so.
    fn iterate_switches(&self, flow: usize) -> impl Iterator<Item = (usize, usize)> {
        let entries = self.problem.get_column(flow).iter().take(MAX_COLUMN_LENGTH);
        entries.filter_map(move |(row, value)| {
            let inequality =
                self.iterate_sides(row).find(|side| side.convert_coefficient(value) < 0.0)?;
            inequality
                .has_nonnegative_side(value.abs(), self.problem.is_integer[flow])
                .then_some(())?;
            let mut terms = inequality.iterate_positive_terms();
            let (switch, _) = terms.next()?;
            (terms.next().is_none() && is_binary(self.problem, switch)).then_some((switch, row))
        })
    }
}

/// Orders `columns` by their coefficients, so that equal blocks get equal systems in any order of the file.
fn sort_columns(columns: &[usize], inequalities: &[Inequality]) -> Vec<usize> {
    let mut columns = columns.to_vec();
    columns.sort_by_cached_key(|&column| {
        let get_bits = |inequality: &Inequality| inequality.get_coefficient(column).to_bits();
        let mut coefficients = Vec::from_iter(inequalities.iter().map(get_bits));
        coefficients.sort_unstable();
        coefficients
    });
    columns
}

fn list_alternatives(mut supplies: Vec<Supply>) -> Vec<Alternative> {
    supplies.sort_by_key(|supply| (supply.choice, supply.mask));
    let mut alternatives = Vec::new();
    for supplies in supplies.chunk_by(|first, second| first.choice == second.choice) {
        let supplies = &supplies[..supplies.len().min(MAX_DIMENSION)];
        let premises = supplies.iter().flat_map(|supply| &supply.premises);
        let premises = sort_distinct(premises.copied().chain([supplies[0].choice])).into();
        let flows = supplies.iter().flat_map(|supply| &supply.flows);
        for switch in sort_distinct(flows.map(|entry| entry.0)) {
            let (mut sums, mut unsupplied_mask) = (Vec::new(), 0);
            for supply in supplies {
                let flows = supply.flows.iter().filter(|entry| entry.0 == switch);
                match ColumnSum::from_iter(flows.map(|entry| entry.1)) {
                    sum if sum.is_empty() => unsupplied_mask |= supply.mask,
                    sum => sums.push((sum, supply.mask)),
                }
            }
            sums.sort_unstable();
            let (flows, masks) = sums.into_iter().unzip();
            let premises = std::sync::Arc::clone(&premises);
            alternatives.push(Alternative { switch, flows, masks, unsupplied_mask, premises });
        }
    }
    alternatives
}

pub(super) fn sort_distinct(indices: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut indices = Vec::from_iter(indices);
    indices.sort_unstable();
    indices.dedup();
    indices
}
