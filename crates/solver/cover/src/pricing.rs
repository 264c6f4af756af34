//! Selects a core: the few columns of each row that have the lowest reduced costs.

use shunter_relax::{CertifiedBound, Certifier};

use crate::{CoverProblem, kernels::Kernels, relaxation::Relaxation, subproblem::Subproblem};

pub const COLUMNS_PER_ROW: usize = 12;
const PRICING_ROUND_LIMIT: usize = 12;

/// Returns a core with converged multipliers. `is_stopped` ends the pricing early. After the
/// first few pricings, each is followed by up to `round_limit` rounds of multiplier updates.
pub fn build_core(
    cover: &CoverProblem,
    relaxation: &mut Relaxation,
    round_limit: usize,
    mut is_stopped: impl FnMut(&Subproblem) -> bool,
) -> Subproblem {
    let (costs, column_count) = (&cover.problem.objective, cover.problem.column_count());
    let mut keys: Vec<_> = (0..column_count)
        .map(|column| costs[column] as f32 / cover.get_rows(column).len() as f32)
        .collect();
    let mut core = Subproblem::build_root(cover, select_columns(cover, &keys));
    relaxation.converge_multipliers(&mut core, f32::MAX, 2);
    for round in 0..PRICING_ROUND_LIMIT {
        if is_stopped(&core) {
            break;
        }
        for (column, key) in keys.iter_mut().enumerate() {
            let rows = cover.get_rows(column).iter();
            *key =
                costs[column] as f32 - rows.map(|&row| core.multipliers[row as usize]).sum::<f32>();
        }
        let mut values = vec![0.0; column_count];
        core.column_ids
            .iter()
            .zip(&core.values)
            .for_each(|(&id, &value)| values[id as usize] = value);
        let mut column_ids = select_columns(cover, &keys);
        let has_new_columns = column_ids
            .iter()
            .any(|&id| keys[id as usize] < 0.0 && core.column_ids.binary_search(&id).is_err());
        if !has_new_columns && round > 3 {
            break;
        }
        column_ids.extend(core.column_ids.iter().filter(|&&id| values[id as usize] > 0.0));
        column_ids.sort_unstable();
        column_ids.dedup();
        let multipliers = core.multipliers;
        core = Subproblem { multipliers, ..Subproblem::build_root(cover, column_ids) };
        core.column_ids
            .iter()
            .zip(&mut core.values)
            .for_each(|(&id, value)| *value = values[id as usize]);
        relaxation.converge_multipliers(
            &mut core,
            f32::MAX,
            if round < 3 { 2 } else { round_limit },
        );
    }
    core
}

/// Passes a Lagrangian bound to `on_bound` after each pricing, until that returns false. The core is
/// priced more accurately than that of a heuristic.
pub fn compute_bounds(cover: &CoverProblem, mut on_bound: impl FnMut(CertifiedBound) -> bool) {
    let (problem, mut certifier) = (&cover.problem, Certifier::new(&cover.problem));
    build_core(cover, &mut Relaxation::new(Kernels::detect_best()), 4, |core| {
        let get_dual =
            |row: usize| f64::from(core.multipliers[row]) / problem.get_row(row).values[0];
        let duals: Vec<_> = (0..problem.row_count()).map(get_dual).collect();
        !on_bound(certifier.certify_duals(&problem.column_lower, &problem.column_upper, &duals))
    });
}

/// Returns in ascending order the columns that are among the lowest `keys` of a row, or of all.
fn select_columns(cover: &CoverProblem, keys: &[f32]) -> Vec<u32> {
    let mut is_selected = vec![false; keys.len()];
    let mut select_lowest = |mut columns: Vec<u32>, count: usize| {
        if columns.len() > count {
            columns.select_nth_unstable_by(count, |&a, &b| {
                keys[a as usize].total_cmp(&keys[b as usize])
            });
        }
        columns.iter().take(count).for_each(|&column| is_selected[column as usize] = true);
    };
    let row_count = cover.problem.row_count();
    (0..row_count).for_each(|row| select_lowest(cover.get_columns(row).to_vec(), COLUMNS_PER_ROW));
    select_lowest((0..keys.len() as u32).collect(), COLUMNS_PER_ROW / 2 * row_count);
    (0..keys.len() as u32).filter(|&column| is_selected[column as usize]).collect()
}
