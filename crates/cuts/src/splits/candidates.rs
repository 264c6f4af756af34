//! Sums of integer columns that are worth a split. A point that spreads over many columns has no
//! column near 0.5, but often such a sum.

use crate::{clusters::Cluster, point::Point};

/// The rows of one column that are combined in pairs.
const ROW_LIMIT: usize = 12;

/// Returns ascending sets of the window's columns that contain `column`: for each of its rows, those
/// with the same coefficient or sign; and for each pair of its rows, those in both (Ryan and Foster).
pub fn list_column_sets(
    point: &Point,
    window: &Cluster,
    model_row_count: usize,
    column: usize,
) -> Vec<Vec<usize>> {
    let rows = window.support_columns.get_vector(column).iter();
    let (mut sets, mut earlier_rows) = (Vec::new(), Vec::<Vec<usize>>::new());
    for (row, coefficient) in rows.take_while(|entry| entry.0 < model_row_count).take(ROW_LIMIT) {
        let select_columns = |is_selected: &dyn Fn(f64) -> bool| -> Vec<usize> {
            let entries = window.support.get_vector(row).iter().filter(|&(other, value)| {
                is_selected(value)
                    && window.positions[other].is_some()
                    && point.variables[other].is_integral
            });
            entries.map(|entry| entry.0).collect()
        };
        sets.push(select_columns(&|value| value == coefficient));
        sets.push(select_columns(&|value| value * coefficient > 0.0));
        let members = select_columns(&|_| true);
        for earlier in &earlier_rows {
            let common = earlier.iter().filter(|other| members.binary_search(other).is_ok());
            sets.push(common.copied().collect());
        }
        earlier_rows.push(members);
    }
    sets
}
