//! Selects the columns along a flow cycle that would save a vehicle.
//!
//! A region that spans the planning period is too large for a sub-MIP. A corridor spans it with the columns
//! beside one cycle, such as the other vehicle types of its trains, and with the whole stocks that they touch.

use fixedbitset::FixedBitSet;
use rand::{Rng, seq::SliceRandom};

use crate::{ClassSet, Guide, ResidualNetwork, RowStructure, WorkingPoint, point::TOLERANCE};

/// In matrix entries.
const NETWORK_SIZE: usize = 300_000;
/// The penalty on a blocked arc is log-uniform within these shares of the gain of the first arc.
const PENALTY_SHARES: (f64, f64) = (0.003, 0.1);

/// The cycle changes the flow `column` by one unit, which is worth `gain`.
pub struct Corridor {
    pub column: usize,
    pub is_increase: bool,
    pub gain: f64,
    /// The matrix entries beside the cycle and the stocks.
    pub size: usize,
}

/// Returns the columns in ascending order, or `None` if there is no such cycle.
pub fn select_corridor(
    point: &WorkingPoint,
    guide: &Guide,
    structure: &RowStructure,
    Corridor { column, is_increase, gain, size }: Corridor,
    random: &mut impl Rng,
) -> Option<Vec<u32>> {
    let problem = &point.problem;
    let (first_row, _) =
        problem.get_column(column).iter().find(|entry| structure.is_node(entry.0))?;
    let mut network = ResidualNetwork::around_row(point, structure, NETWORK_SIZE, Some(first_row));
    network.evaluate_arcs(point, structure, guide);
    let first_arc = *network
        .arcs
        .iter()
        .find(|arc| (arc.column as usize, arc.is_increase) == (column, is_increase))?;
    for arc in network.arcs.iter_mut().filter(|arc| arc.violation_count > 0) {
        let share = PENALTY_SHARES.0 * (PENALTY_SHARES.1 / PENALTY_SHARES.0).powf(random.random());
        arc.penalty = match point.measure_bound_violation(arc.column as usize, arc.get_change())
            > TOLERANCE
        {
            true => f64::INFINITY,
            false => share * gain,
        };
    }
    let mut columns = network.find_shortest_cycle(first_arc)?;
    let mut is_selected = FixedBitSet::with_capacity(problem.column_count());
    let mut is_open = FixedBitSet::with_capacity(problem.row_count());
    columns.retain(|&column| !is_selected.put(column as usize));
    let list_rows = |&column: &u32| problem.get_column(column as usize).iter().map(|entry| entry.0);
    let (mut layer_start, mut entry_count) = (0, 0);
    while layer_start < columns.len() && entry_count < size {
        let mut rows: Vec<_> = columns[layer_start..].iter().flat_map(list_rows).collect();
        rows.retain(|&row| structure.is_in_classes(row, ClassSet::ALL) && !is_open.put(row));
        rows.shuffle(random);
        rows.sort_by_key(|&row| structure.is_node(row));
        // One missing side row of the cycle would block it.
        let is_first_layer = std::mem::replace(&mut layer_start, columns.len()) == 0;
        for row in rows {
            if entry_count >= size && (!is_first_layer || structure.is_node(row)) {
                break;
            }
            for (other, _) in problem.get_row(row).iter().filter(|entry| !is_selected.put(entry.0))
            {
                columns.push(other as u32);
                entry_count += problem.get_column(other).len();
            }
        }
    }
    is_open.clear();
    let mut rows: Vec<_> = columns.iter().flat_map(list_rows).collect();
    while let Some(row) = rows.pop() {
        if structure.is_node(row) && !is_open.put(row) {
            let stocks = problem
                .get_row(row)
                .indices
                .iter()
                .filter(|&&other| is_free_stock(point, structure, other as usize));
            for other in stocks.filter(|&&other| !is_selected.put(other as usize)) {
                columns.push(*other);
                rows.extend(list_rows(other));
            }
        }
    }
    Some(structure.add_auxiliary_columns(point, columns))
}

/// A light engine move also has flow rows only, but would connect all stations. It has a cost, which a
/// stock has only where it is counted or in use.
fn is_free_stock(point: &WorkingPoint, structure: &RowStructure, column: usize) -> bool {
    let problem = &point.problem;
    structure.is_stock(column)
        && (problem.objective[column] == 0.0
            || !problem.is_integer[column]
            || problem.get_column(column).len() > 2)
}
