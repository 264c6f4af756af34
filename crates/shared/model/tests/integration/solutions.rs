//! Solution files.

use std::{fs, io, path::Path};

use shunter_acceptance::check_solution;
use shunter_model::{
    Model, parse_model, parse_solution, read_model, read_solution, write_file_atomically,
    write_solution,
};

fn parse_lp(text: &str) -> Model {
    parse_model(text.as_bytes(), "model", None).unwrap().model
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
            check_solution(
                &model,
                &Default::default(),
                &model.match_solution(&solution).to_dense(),
                None
            )
            .get_feasible_objective(),
            Some(17.0),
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
