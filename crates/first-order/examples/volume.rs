//! The volume algorithm (Barahona and Anbil), for comparison with PDHG.
//!
//! Usage: `volume MODEL OPTIMUM COLUMN_CAP ITERATION_COUNT`. Infinite column bounds are replaced by
//! `COLUMN_CAP`, which favours the method: its value is then not a proven bound.

use std::{error::Error, path::Path, time::Instant};

use shunter_model::{Problem, read_model};

/// Returns the Lagrangian value of `duals`, and writes the activities of its minimizer.
fn solve_subproblem(problem: &Problem, cap: f64, duals: &[f64], activities: &mut [f64]) -> f64 {
    let mut value = problem.objective_offset;
    activities.fill(0.0);
    for column in 0..problem.column_count() {
        let entries = problem.get_column(column);
        let price: f64 = entries.iter().map(|(row, entry)| entry * duals[row]).sum();
        let cost = problem.objective[column] - price;
        let bounds = if cost < 0.0 { &problem.column_upper } else { &problem.column_lower };
        let level = bounds[column].clamp(-cap, cap);
        if level != 0.0 {
            value += cost * level;
            entries.iter().for_each(|(row, entry)| activities[row] += entry * level);
        }
    }
    for (row, &dual) in duals.iter().enumerate().filter(|entry| *entry.1 != 0.0) {
        value += dual * if dual > 0.0 { problem.row_lower[row] } else { problem.row_upper[row] };
    }
    value
}

/// Returns the subgradient of `row` at `activity`, projected on the range of its dual.
fn get_violation(problem: &Problem, row: usize, dual: f64, activity: f64) -> f64 {
    let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
    match dual {
        0.0 => activity.clamp(lower, upper) - activity,
        0.0.. => lower - activity,
        _ => upper - activity,
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, optimum, cap, iteration_count] = &arguments[..] else {
        return Err("expected MODEL OPTIMUM COLUMN_CAP ITERATION_COUNT".into());
    };
    let (optimum, cap): (f64, f64) = (optimum.parse()?, cap.parse()?);
    let (problem, start) = (read_model(Path::new(path), None)?.problem, Instant::now());
    let rows = 0..problem.row_count();
    let get_weight = |row| 1.0 / problem.get_row(row).values.iter().map(|a| a * a).sum::<f64>();
    let weights: Vec<f64> = rows.clone().map(get_weight).collect();
    let (mut duals, mut activities) = (vec![0.0; rows.len()], vec![0.0; rows.len()]);
    let mut best = solve_subproblem(&problem, cap, &duals, &mut activities);
    let (mut averages, mut trial) = (activities.clone(), duals.clone());
    let (mut step_factor, mut share_limit, mut red_count, mut checkpoint) = (0.1, 0.1, 0, best);
    let mut gaps = vec![0.001, 0.01, 0.05];
    for iteration in 1..=iteration_count.parse()? {
        let get_direction = |row: usize| get_violation(&problem, row, duals[row], averages[row]);
        let direction: Vec<f64> = rows.clone().map(get_direction).collect();
        let norm: f64 = rows.clone().map(|row| weights[row] * direction[row].powi(2)).sum();
        let step = step_factor * (1.02 * optimum - best) / norm;
        for row in rows.clone() {
            let dual = duals[row] + step * weights[row] * direction[row];
            let side = if dual > 0.0 { problem.row_lower[row] } else { problem.row_upper[row] };
            trial[row] = if side.is_finite() { dual } else { 0.0 };
        }
        let value = solve_subproblem(&problem, cap, &trial, &mut activities);
        let (mut product, mut new_norm) = (0.0, 0.0);
        for row in rows.clone() {
            let violation = get_violation(&problem, row, trial[row], activities[row]);
            product += weights[row] * violation * direction[row];
            new_norm += weights[row] * violation * violation;
        }
        let share = (norm - product) / (norm + new_norm - 2.0 * product);
        let share = share.max(0.1 * share_limit).min(share_limit);
        rows.clone().for_each(|row| averages[row] += share * (activities[row] - averages[row]));
        if value > best {
            (best, red_count) = (value, 0);
            duals.clone_from(&trial);
            step_factor = f64::min(2.0, step_factor * if product >= 0.0 { 1.1 } else { 1.0 });
        } else {
            red_count += 1;
            step_factor =
                f64::max(5e-6, step_factor * if red_count % 20 == 0 { 0.66 } else { 1.0 });
        }
        if iteration % 200 == 0 && best - std::mem::replace(&mut checkpoint, best) < 0.01 * optimum
        {
            share_limit = f64::max(1e-3, share_limit / 2.0);
        }
        if let Some(gap) = gaps.pop_if(|gap| best >= optimum * (1.0 - *gap)) {
            println!("within {gap} after {iteration} iterations, {:.2?}", start.elapsed());
        }
    }
    println!("final value {best:.2}, {:.3}% below the optimum", 100.0 * (1.0 - best / optimum));
    Ok(())
}
