//! The verifier and solution files.

use std::{fs, io, path::Path};

use shunter_generate::random::{RandomOptions, enumerate_feasible_points, generate_random_model};
use shunter_model::{
    Model, ViolationKind, parse_model, parse_solution, read_model, read_solution,
    write_file_atomically, write_solution,
};

fn parse_lp(text: &str) -> Model {
    parse_model(text.as_bytes(), "model", None).unwrap().model
}

fn is_accepted(model: &Model, values: &[f64]) -> bool {
    model.problem.verify_solution(&mut values.to_vec()).is_ok()
}

#[test]
fn verifier_agrees_with_the_oracle_on_every_binary_point() {
    let options = RandomOptions {
        max_integer_count: 7,
        max_continuous_count: 0,
        allows_general_integers: false,
        allows_infinite_bounds: false,
        ..RandomOptions::default()
    };
    for seed in 0..1000 {
        let model = generate_random_model(seed, &options);
        let (feasible_points, count) =
            (enumerate_feasible_points(&model.problem), model.problem.column_count());
        for bits in 0..1u32 << count {
            let point: Vec<f64> = (0..count).map(|column| f64::from(bits >> column & 1)).collect();
            let expected = feasible_points.contains(&point);
            assert_eq!(is_accepted(&model, &point), expected, "seed {seed}, {point:?}");
            assert!(expected || !model.problem.is_exactly_feasible(&point), "seed {seed}");
        }
    }
}

#[test]
fn integer_columns_are_rounded_before_a_big_m_row_is_checked() {
    let model = parse_lp("min y\nst\n x - 1e9 y <= 0\nbin\n y\nend");
    assert!(!is_accepted(&model, &[1e-7, 50.0]));
    let mut values = [0.999_999_9, 50.0];
    assert_eq!((model.problem.verify_solution(&mut values), values), (Ok(1.0), [1.0, 50.0]));
}

#[test]
fn integer_rows_are_exact_beyond_the_precision_of_f64() {
    let model = parse_lp("min\nst\n 1e18 a + b - 1e18 c <= 0\ngen\n a b c\nend");
    assert!(is_accepted(&model, &[3.0, 0.0, 3.0]));
    assert!(!is_accepted(&model, &[3.0, 1.0, 3.0]));
    assert!(!is_accepted(&parse_lp("min\nst\n a <= 2.9999999\ngen\n a\nend"), &[3.0]));
}

#[test]
fn continuous_rows_and_bounds_have_the_tolerance() {
    let model = parse_lp("min\nst\n x + y = 1\nend");
    assert!(is_accepted(&model, &[0.5, 0.500_000_9]) && is_accepted(&model, &[-9e-7, 1.0]));
    assert!(!is_accepted(&model, &[0.5, 0.500_001_1]) && !is_accepted(&model, &[-2e-6, 1.000_002]));
    assert!(!model.problem.is_exactly_feasible(&[0.5, 0.500_000_9]));
    assert!(model.problem.is_exactly_feasible(&[0.0, 1.0]));
}

#[test]
fn values_that_are_not_numbers_are_rejected() {
    let model = parse_lp("min 1e10 x\nst\n 1e10 y - 1e10 z <= 0\nbounds\n x free\nend");
    for value in [f64::NAN, f64::NEG_INFINITY, -1e300] {
        let violations = model.problem.verify_solution(&mut [value, 0.0, 0.0]).unwrap_err();
        assert_eq!(violations[0].kind, ViolationKind::NotFinite);
    }
    assert!(!is_accepted(&model, &[0.0, 2e300, 1e300]) && !is_accepted(&model, &[0.0]));
}

#[test]
fn objective_survives_cancellation() {
    let model = parse_lp("min 1e17 a + b - 1e17 c + 0.5\nend");
    assert_eq!(model.problem.verify_solution(&mut [1.0; 3]), Ok(1.5));
}

#[test]
fn check_names_the_violations() {
    let model = parse_lp("max x + y\nst\n cover: x + y >= 9\nbounds\n y <= 2\ngen\n x\nend");
    let violations = model.check_solution(&[1.25, 3.0]).unwrap_err();
    assert_eq!(
        Vec::from_iter(violations.iter().map(|violation| model.describe_violation(violation))),
        [
            "column x: value 1.25 is not an integer",
            "column y: value 3 is above its upper bound 2",
            "row cover: activity 4 is below its lower bound 9"
        ]
    );
    assert_eq!(model.check_solution(&[8.0, 2.0]), Ok(10.0));
}

#[test]
fn solution_files_of_other_solvers_are_read() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data");
    let model = read_model(directory.join("highs.mps"), None).unwrap();
    for (name, omits_zeros) in [
        ("highs", false),
        ("highs_sparse", true),
        ("scip", true),
        ("cbc", true),
        ("gurobi", false),
        ("cplex", false),
    ] {
        let solution = read_solution(directory.join(format!("{name}.sol")), &model).unwrap();
        assert_eq!((solution.omits_zeros, solution.values.len()), (omits_zeros, 4), "{name}");
        assert_eq!(solution.objective, Some(if name == "cbc" { 10.0 } else { 17.0 }), "{name}");
        assert_eq!(
            model.check_solution(&model.match_solution(&solution).to_dense()),
            Ok(17.0),
            "{name}"
        );
    }
}

#[test]
fn omitted_columns_are_zero_only_with_an_objective_line() {
    let model = parse_lp("min x1 + x2\nend");
    let match_text = |text: &str| {
        model.match_solution(&parse_solution(text.as_bytes(), "start", &model).unwrap())
    };
    let partial = match_text("# start\r\nx2\t3\r\nx9 1");
    assert_eq!((partial.values, partial.missing_columns), (vec![None, Some(3.0)], vec![0]));
    assert_eq!((partial.unknown_names, partial.has_positional_names), (vec!["x9".into()], true));
    assert_eq!(match_text("=obj= 3\nx2 3").values, [Some(0.0), Some(3.0)]);
    assert!(!match_text("duty_7 1").has_positional_names);
}

#[test]
fn malformed_solution_files_name_the_line() {
    for (text, expected) in [
        ("x 1\ny", "start:2: expected NAME VALUE"),
        ("x 1\nx 2", "start:2: \"x\" has two values"),
        ("x inf", "start:1: \"x\" has the value inf"),
        ("=infeas=", "start:1: the file states"),
        ("", "start: the file contains no solution"),
        ("Model status\n# Columns 2\nx 1", "start:3: the file is truncated"),
        (
            "<CPLEXSolution>\n<variable name=\"x\" value=\"a\"/>\n\n",
            "start:2: \"a\" is not a number",
        ),
        ("<CPLEXSolution>\n<variable name=\"x\" value=\"1\"/>", "start:2: the file ends before"),
    ] {
        let message = parse_solution(text.as_bytes(), "start", &parse_lp("min x\nend"))
            .unwrap_err()
            .to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn solution_file_is_replaced_atomically_and_reads_back() {
    let model = parse_lp("max #a + b + c + 1\nend");
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("plan.sol");
    let values = [2.0, 0.0, 0.1 + 0.2];
    write_file_atomically(&path, |output| write_solution(&model, &values, output)).unwrap();
    let write_part = |output: &mut dyn io::Write| {
        output.write_all(b"part").and(Err(io::Error::other("disk full")))
    };
    assert!(write_file_atomically(&path, write_part).unwrap_err().to_string().contains("plan.sol"));
    assert_eq!(fs::read_to_string(&path).unwrap(), "=obj= 3.3\n#a 2\nc 0.30000000000000004\n");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    assert_eq!(read_solution(&path, &model).unwrap(), model.name_solution(&values));
}
