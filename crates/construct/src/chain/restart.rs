//! Returns the surroundings of a row to the start of the repair.
//!
//! Of hundreds of similar parts, such as crew districts, a few reach a state that no weights get them out
//! of. A restart of the whole repair would only fail in other parts.

use rustc_hash::FxHashSet;

use super::search::{ChainSearch, ColumnMove};

const MAX_MOVE_COUNT: usize = 300;
const MAX_ROW_LENGTH: usize = 100;

/// Returns the moves to `start` in `row`, and in each short row that those violate in turn.
pub fn find_restart_moves(search: &mut ChainSearch, row: u32, start: &[f64]) -> Vec<ColumnMove> {
    let ChainSearch { problem, point, .. } = search;
    let (mut rows, mut visited_rows) = (vec![row], FxHashSet::default());
    let (mut moves, mut index) = (Vec::new(), 0);
    while let Some(&row) = rows.get(index).filter(|_| moves.len() < MAX_MOVE_COUNT) {
        index += 1;
        let entries = problem.get_row(row as usize);
        let is_violated = point.rows[row as usize].base_violation > 0.0;
        if !is_violated || entries.len() > MAX_ROW_LENGTH || !visited_rows.insert(row) {
            continue;
        }
        for (column, _) in entries.iter() {
            let (previous_value, value) = (point.values[column], start[column]);
            if previous_value != value {
                point.set_value(problem, column, value);
                moves.push(ColumnMove { column: column as u32, previous_value, value });
                rows.extend(problem.get_column(column).indices);
            }
        }
    }
    for step in &moves {
        point.set_value(problem, step.column as usize, step.previous_value);
    }
    moves
}
