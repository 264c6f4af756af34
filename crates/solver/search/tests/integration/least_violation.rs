//! Without a stated penalty, the optimum has the least violation, and the least cost for it.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{ParsedModel, parse_model};
use shunter_reformulate::{Evaluation, LevelSolution, Options, reformulate_model};
use shunter_search::{SolveOptions, SolveStatus, complete_levels, solve};

/// Solves each level with the rows `demand*` relaxed. Also returns the number of nodes.
fn solve_levels(text: &str) -> (Evaluation, u64) {
    let ParsedModel { model, logic, .. } = parse_model(text.as_bytes(), "model", None).unwrap();
    let options = Options { relaxed_rows: vec!["demand*".parse().unwrap()], ..Options::default() };
    let mut job = reformulate_model(model, &logic, &options).unwrap();
    let (mut node_count, mut level_index) = (0, 0);
    loop {
        let result = solve(&job.linear.problem, &SolveOptions::default());
        assert_eq!(result.status, SolveStatus::Optimal, "level {level_index}\n{text}");
        let values = result.values.unwrap();
        node_count += result.statistics.node_count;
        if level_index + 1 >= job.get_levels().len() {
            return (job.evaluate_solution(&values), node_count);
        }
        let completion = job.build_completion_problem(level_index, &job.literal_sides, &values);
        let completion = completion.map(|lp| complete_levels(&lp, &values, &|| false).unwrap());
        let objective = result.objective.unwrap();
        let solution =
            LevelSolution { objective, values: &values, completion: completion.as_ref() };
        job = job.build_next_level(level_index, solution);
        level_index += 1;
    }
}

fn assert_plan(text: &str, expected_violation: f64, expected_cost: f64) {
    let (plan, _) = solve_levels(text);
    let violation: f64 = plan.violations.iter().map(|row| row.amount).sum();
    assert!(
        (violation - expected_violation).abs() <= 1e-8 + 1e-12 * expected_violation,
        "{plan:?}, {expected_violation}\n{text}"
    );
    let tolerance = 1e-6 + 1e-9 * expected_cost.abs();
    assert!(
        (plan.true_cost - expected_cost).abs() <= tolerance,
        "{plan:?}, {expected_cost}\n{text}"
    );
}

#[test]
fn cost_of_a_chain_of_unbounded_columns_is_paid() {
    for relation in [">=", "="] {
        for integers in ["", "service", "service tonnes litres"] {
            for (demand, limit) in [(3.0, 10.0), (3.0, 2.0), (0.25, 10.0), (40.0, f64::INFINITY)] {
                let text = format!(
                    "min\n litres\nst\n fuel: litres - 3000 tonnes {relation} 0\n \
                     load: tonnes - 4000 service {relation} 0\n demand: service >= {demand}\n\
                     bounds\n service <= {limit}\ngenerals\n {integers}\nend\n"
                );
                let service = limit.min(if integers.is_empty() { demand } else { demand.ceil() });
                assert_plan(&text, (demand - service).max(0.0), 1.2e7 * service);
            }
        }
    }
}

#[test]
fn small_coefficient_and_small_remainder_are_served() {
    let text = "min\n 900 x + y\nst\n demand: 0.00001 x + y >= 2\nbounds\n y <= 1\nend\n";
    assert_plan(text, 0.0, 9e7 + 1.0);
    let text = "min\n fee\nst\n rent: fee - 500000 trucks >= 0\n room: load - 100 trucks <= 0\n \
                demand: load >= 100.01\ngenerals\n trucks\nend\n";
    assert_plan(text, 0.0, 1e6);
}

#[test]
fn cost_that_is_spread_over_many_columns_is_paid() {
    for column_count in [3000, 6000] {
        let (mut costs, mut rows) = (String::new(), String::new());
        for column in 0..column_count {
            costs += &format!(" + 900 y{column}\n");
            rows += &format!(" need{column}: y{column} - x >= 0\n");
        }
        let text = format!("min\n{costs}st\n{rows} demand: x >= 1\nbinaries\n x\nend\n");
        assert_plan(&text, 0.0, 900.0 * f64::from(column_count));
    }
}

#[test]
fn whole_lot_of_an_unbounded_column_is_bought() {
    let text = "min\n fee\nst\n rent: fee - 3000 tonnes = 0\n load: tonnes - 4000 trains = 0\n \
                room: wagons - 100000 trains <= 0\n demand: wagons >= 1\ngenerals\n wagons trains\nend\n";
    assert_plan(text, 0.0, 1.2e7);
}

#[test]
fn violation_does_not_make_a_bounded_model_unbounded() {
    let text =
        "max\n profit\nst\n sales: profit - 50000000 output <= 0\n demand: output <= 4\nend\n";
    assert_plan(text, 0.0, 2e8);
}

#[test]
fn indicator_that_switches_a_large_cost_on_is_met() {
    let text = "min\n fee\nst\n rent: open = 1 -> fee >= 70000000\n shut: open = 0 -> x <= 0\n \
                demand: x >= 2\nbounds\n x <= 5\nbinaries\n open\nend\n";
    assert_plan(text, 0.0, 7e7);
}

#[test]
fn integer_models_have_the_lexicographic_optimum() {
    for seed in 0..300 {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let scale: i64 = *[1, 1000, 1_000_000].choose(rng).unwrap();
        let mut draw_row = |lower: i64, upper: i64| [0; 4].map(|_| rng.random_range(lower..=upper));
        // The last element is the side. Those of the demands, and their coefficients, are tenths.
        let (mut usage, capacity) = (draw_row(-2, 9), draw_row(0, 4));
        let demands = [draw_row(-9, 25), draw_row(-9, 25)];
        usage.iter_mut().for_each(|value| *value *= scale);
        let format_terms = |row: &[i64; 4], divisor: f64| {
            String::from_iter((0..3).map(|j| format!(" {:+} x{j}", row[j] as f64 / divisor)))
        };
        let mut text =
            format!("min\n fuel\nst\n usage:{} - fuel <= 0\n", format_terms(&usage, 1.0));
        text += &format!(" capacity:{} <= {}\n", format_terms(&capacity, 1.0), 3 * capacity[3]);
        for (row, (name, relation)) in demands.iter().zip([("demand_a", ">="), ("demand_b", "=")]) {
            let (terms, side) = (format_terms(row, 10.0), (3 * row[3]) as f64 / 10.0);
            text += &format!(" {name}:{terms} {relation} {side}\n");
        }
        text += "bounds\n x0 <= 3\n x1 <= 3\n x2 <= 3\ngenerals\n x0 x1 x2\nend\n";
        let evaluate_point = |code: i64| {
            let activity =
                |row: &[i64; 4]| (0..3).map(|j| row[j] * (code >> (2 * j) & 3)).sum::<i64>();
            let [first, second] = demands.map(|row| 3 * row[3] - activity(&row));
            (activity(&capacity) <= 3 * capacity[3])
                .then_some((first.max(0) + second.abs(), activity(&usage).max(0)))
        };
        let (violation, cost) = (0..64).filter_map(evaluate_point).min().unwrap();
        assert_plan(&text, violation as f64 / 10.0, cost as f64);
    }
}

/// A continuous violation has no smallest step, so a fixed charge can outweigh any estimated penalty.
#[test]
fn tiny_continuous_violation_is_avoided() {
    for capacity in [99.99999, 99.9999, 99.999] {
        for (fee, shortfall) in [(5e5, 0.0), (5e5, 3.0), (7e8, 0.0), (20.0, 1.0)] {
            let text = format!(
                "min\n fee\nst\n rent: fee - {fee} trucks >= 0\n room: load - {capacity} trucks <= 0\n \
                 demand: load >= 100\n demand_extra: extra >= {shortfall}\nbounds\n extra <= 0\n\
                 generals\n trucks\nend\n"
            );
            assert_plan(&text, shortfall, 2.0 * fee);
        }
    }
}

/// Solves a fixed-charge model with 30,000 further rows, each of which also has `term`.
fn has_violation_in_large_model(term: &str) -> bool {
    let mut text = String::from("min\n fee\nst\n rent: fee - 500000 trucks >= 0\n");
    (0..30_000).for_each(|row| text += &format!(" pad{row}: a{row} + b{row} {term} <= 1\n"));
    text += " room: load - 99.99999 trucks <= 0\n demand: load >= 100\ngenerals\n trucks\nend\n";
    !solve_levels(&text).0.violations.is_empty()
}

#[test]
fn tiny_violation_of_large_model_is_avoided() {
    assert!(!has_violation_in_large_model(""));
}

#[test]
fn tiny_violation_of_large_connected_model_is_avoided() {
    assert!(!has_violation_in_large_model("- trucks"));
}

#[test]
fn big_m_schedule_has_the_least_violation_of_all_orders() {
    // The release time, duration, due time and cost of lateness of each job.
    let jobs = [
        [370, 540, 350, 11_000],
        [330, 700, 400, 15_000],
        [220, 200, 1700, 18_000],
        [250, 780, -20, 47_000],
        [480, 770, -150, 11_000],
        [85, 250, 1450, 21_000],
    ];
    let [mut costs, mut rows, mut bounds, mut binaries]: [String; 4] = Default::default();
    (0..jobs.len()).for_each(|j| costs += &format!(" + 0 start{j}"));
    for (j, [release, duration, due, cost]) in jobs.into_iter().enumerate() {
        costs += &format!(" + {cost} late{j}");
        rows += &format!(" demand{j}: start{j} - late{j} <= {due}\n");
        bounds += &format!(" start{j} >= {release}\n late{j} <= 100\n");
        for (i, [_, other_duration, ..]) in jobs[..j].iter().enumerate() {
            let (order, side) = (format!("order{j}_{i}"), duration - 1_000_000);
            costs += &format!(" + 0 {order}");
            rows += &format!(" start{j} - start{i} + 1000000 {order} >= {other_duration}\n");
            rows += &format!(" start{i} - start{j} - 1000000 {order} >= {side}\n");
            binaries += &format!(" {order}");
        }
    }
    let text = format!("min\n{costs}\nst\n{rows}bounds\n{bounds}binaries\n{binaries}\nend\n");
    let evaluate_order = |mut code: usize| {
        let (mut remaining, mut time, mut violation, mut total_cost) = (jobs.to_vec(), 0, 0, 0);
        for count in (1..=jobs.len()).rev() {
            let [release, duration, due, cost]: [i32; 4] = remaining.remove(code % count);
            let start = release.max(time);
            violation += (start - due - 100).max(0);
            total_cost += cost * (start - due).clamp(0, 100);
            (time, code) = (start + duration, code / count);
        }
        (violation, total_cost)
    };
    let (violation, cost) = (0..720).map(evaluate_order).min().unwrap();
    assert_plan(&text, violation.into(), cost.into());
}

/// The least violation is no floating-point number.
#[test]
fn rounded_violation_excludes_no_plan() {
    for (divisor, side) in [(3.0, 1.0), (7.0, 1.0), (3.0, 1e6), (7.0, 0.001), (11.0, 13.0)] {
        let text = format!(
            "min\n 3 a + b + 2 c\nst\n supply: {divisor} a + {divisor} b + {divisor} c <= {side}\n \
             demand: a + b + c >= {side}\nend\n"
        );
        assert_plan(&text, side - side / divisor, side / divisor);
    }
}

#[test]
fn flows_beside_fixed_charges_are_not_enumerated() {
    let costs = [[6, 4, 9, 6, 9, 9], [0, 8, 8, 9, 8, 2]];
    let mut text = String::from("min\n 700000 t0 + 8900000 t1");
    let mut rows = String::new();
    for (depot, costs) in costs.iter().enumerate() {
        rows += &format!(" room{depot}: -99 t{depot}");
        for (station, cost) in costs.iter().enumerate() {
            text += &format!(" + {cost} f{depot}_{station}");
            rows += &format!(" + f{depot}_{station}");
        }
        rows += " <= 0\n";
    }
    for (j, side) in [">= 200", ">= 500", "= 600", "= 600", "= 500", ">= 200"].iter().enumerate() {
        rows += &format!(" demand{j}: f0_{j} + f1_{j} {side}\n");
    }
    text += &format!("\nst\n{rows}bounds\n t0 <= 1\n t1 <= 4\ngenerals\n t0 t1\nend\n");
    let (_, node_count) = solve_levels(&text);
    assert!(node_count < 100, "{node_count}");
}
