//! The model families.

use std::collections::{BTreeMap, BTreeSet};

use shunter_generate::Generator;
use shunter_model::{Model, parse_model, read_model, write_mps};

fn generate_model(arguments: &str) -> Model {
    Generator::parse_arguments(arguments).unwrap().generate_model().unwrap()
}

#[test]
fn models_depend_only_on_their_options_and_survive_mps() {
    for family in
        ["knapsack", "set-cover --rows 50 --columns 300 --skew 1", "crew --days 2", "rail --week 2"]
    {
        let model = generate_model(&format!("{family} --seed 3"));
        assert_eq!(model.problem.validate(), Ok(()));
        assert_eq!(model, generate_model(&format!("{family} --seed 3")));
        assert_ne!(model.problem, generate_model(&format!("{family} --seed 4")).problem);
        let mut text = Vec::new();
        write_mps(&model, &mut text).unwrap();
        assert_eq!(parse_model(&text[..], "model", None).unwrap().model, model, "{family}");
    }
}

#[test]
fn bundled_examples_match_their_documented_commands() {
    for (name, arguments) in [
        ("crew", "crew --duties 1200 --duties-per-train 15 --seed 1"),
        ("knapsack", "knapsack --rows 10 --items 100 --seed 1"),
    ] {
        let path = format!("{}/../../../examples/{name}.mps", env!("CARGO_MANIFEST_DIR"));
        assert!(read_model(path, None).unwrap() == generate_model(arguments), "{name}");
    }
}

#[test]
fn sizes_follow_the_options() {
    for (arguments, column_count) in [
        ("crew --duties 10000", 10_000),
        ("rail --variables 1000", 1000),
        ("rail --variables 30000", 30_000),
    ] {
        assert_eq!(generate_model(arguments).problem.column_count(), column_count);
    }
    let cover =
        generate_model("set-cover --rows 40 --columns 100 --density 0.2 --max-cost 1").problem;
    assert_eq!((cover.nonzero_count(), cover.objective.iter().sum()), (800, 100.0));
    let knapsack =
        generate_model("knapsack --rows 1 --items 50 --correlation strong --tightness 0.5").problem;
    assert!(
        knapsack
            .get_row(0)
            .iter()
            .all(|(item, weight)| -knapsack.objective[item] == weight + 100.0)
    );
    assert_eq!(knapsack.row_upper[0], (knapsack.rows.values.iter().sum::<f64>() / 2.0).floor());
}

#[test]
fn options_out_of_range_are_named() {
    for (arguments, option) in [
        ("knapsack --tightness NaN", "--tightness"),
        ("rail --variables 5", "--variables"),
        ("crew --days 8", "--days"),
    ] {
        let error = Generator::parse_arguments(arguments).unwrap().generate_model().unwrap_err();
        assert!(error.to_string().starts_with(option), "{error}");
    }
}

/// Builds the plan that always exists: an agency driver and two heavy locomotives on every train,
/// which return light on the last night.
fn build_fallback_plan(model: &Model) -> Vec<f64> {
    let problem = &model.problem;
    let columns: BTreeMap<&str, usize> =
        model.column_names.iter().map(String::as_str).zip(0..).collect();
    let list_flow_rows = |column: usize, sign: f64| {
        let entries = problem.get_column(column).iter();
        entries
            .filter(move |&(row, value)| value == sign && model.row_names[row].starts_with("flow_"))
            .map(|(row, _)| row)
    };
    // The flow rows of one station and class are consecutive, and the last one's name ends in `_end`.
    let find_network = |row: usize| (row..).find(|&row| model.row_names[row].ends_with("_end"));
    let get_route = |column: usize| {
        [-1.0, 1.0].map(|sign| list_flow_rows(column, sign).next().and_then(find_network))
    };
    let last_light_moves: BTreeMap<_, usize> = (columns.iter())
        .filter(|(name, _)| {
            !name.starts_with("park_") && name.contains("_light_") && name.ends_with("sun")
        })
        .map(|(_, &column)| (get_route(column), column))
        .collect();
    let mut values = vec![0.0; problem.column_count()];
    for (train, &agency) in
        columns.iter().filter_map(|(name, column)| Some((name.strip_prefix("agency_")?, column)))
    {
        values[agency] = 1.0;
        if let Some(&haul) =
            ["E64", "D33"].iter().find_map(|class| columns.get(&*format!("{class}_{train}")))
        {
            let [origin, destination] = get_route(haul);
            values[haul] = 2.0;
            values[last_light_moves[&[destination, origin]]] += 2.0;
        }
    }
    let mut parked_count = 1e6;
    for (row, name) in model.row_names.iter().enumerate() {
        if let Some(node) = name.strip_prefix("flow_") {
            let movements = problem
                .get_row(row)
                .iter()
                .filter(|&(column, _)| !model.column_names[column].starts_with("park_"));
            parked_count += movements.map(|(column, sign)| sign * values[column]).sum::<f64>();
            values[columns[&*format!("park_{node}")]] = parked_count;
        }
    }
    columns
        .iter()
        .filter(|(name, _)| name.starts_with("lease_"))
        .for_each(|(_, &column)| values[column] = 1e9);
    values
}

#[test]
fn railway_models_are_feasible() {
    for seed in 0..10 {
        for family in [
            "crew --partition-percent 100",
            "rail --variables 1000",
            "rail --variables 9000 --week 3 --changed-percent 30",
        ] {
            let model = generate_model(&format!("{family} --seed {seed}"));
            let violations =
                shunter_acceptance::find_violations(&model.problem, &build_fallback_plan(&model));
            assert_eq!(
                violations.first().map(|violation| model.describe_violation(violation)),
                None,
                "{family}, seed {seed}"
            );
        }
    }
}

#[test]
fn next_week_keeps_most_duties_with_the_same_trains() {
    let list_duties = |week: u32| -> BTreeMap<String, BTreeSet<String>> {
        let model = generate_model(&format!("rail --variables 20000 --week {week}"));
        let get_rows = |column| {
            model
                .problem
                .get_column(column)
                .iter()
                .map(|(row, _)| model.row_names[row].clone())
                .collect()
        };
        let duties = model.column_names.iter().zip(0..).filter(|(name, _)| name.starts_with("d_"));
        duties.map(|(name, column)| (name.clone(), get_rows(column))).collect()
    };
    let (this_week, next_week) = (list_duties(0), list_duties(1));
    let kept: Vec<&String> =
        this_week.keys().filter(|name| next_week.contains_key(*name)).collect();
    assert!(kept.iter().all(|&name| this_week[name] == next_week[name]));
    assert!((this_week.len() * 85 / 100..this_week.len()).contains(&kept.len()), "{}", kept.len());
    assert_eq!(this_week.len(), next_week.len());
}
