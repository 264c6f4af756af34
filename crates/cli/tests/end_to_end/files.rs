//! The commands that need no solver, and the errors of bad input.

use crate::{
    models::SMALL_MODEL,
    process::{Sandbox, assert_contains},
};

#[test]
fn malformed_file_names_file_line_and_cause() {
    let sandbox = Sandbox::new();
    sandbox.write_file("bad.mps", "NAME x\nROWS\n N obj\nCOLUMNS\n x obj 1.2.3\nENDATA\n");
    for command in ["solve bad.mps", "inspect bad.mps", "convert bad.mps out.mps"] {
        let message = sandbox.expect_error(command, 2, "bad_file");
        assert_contains(&message, "bad.mps:5:");
        assert_contains(&message, "1.2.3");
    }
    let outcome = sandbox.run_command("solve bad.mps");
    assert_eq!((outcome.exit_code, outcome.stdout.as_str()), (Some(2), ""));
    assert_contains(&outcome.stderr, "error: bad.mps:5:");
    assert_eq!(sandbox.get_path("tmp").read_dir().unwrap().count(), 0);
}

#[test]
fn usage_errors_are_json_with_exit_code_2() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    for (command, error, expected) in [
        ("solve absent.mps", "bad_file", "absent.mps"),
        ("solve small.lp --gap -1", "bad_input", "0 or more"),
        ("solve small.lp --cutoff nan", "bad_input", "finite"),
        ("solve small.lp --threads 0", "bad_input", "--threads"),
        ("solve small.lp --deadline tomorrow", "bad_input", "--deadline"),
        ("solve small.lp --count", "bad_input", "overtime is continuous"),
        ("solve small.lp --solution absent/best.sol", "bad_input", "directory does not exist"),
        ("solve small.lp --solution ./small.lp", "bad_input", "is the model file"),
        ("status", "bad_input", "--cluster"),
        ("status --cluster absent.toml", "bad_input", "shunter init"),
        ("generate knapsack --seed 1", "bad_input", "--output"),
        ("init --coordinators host-without-port --output out", "bad_input", "HOST:PORT"),
        ("recover --data-dir absent", "bad_input", "stopped coordinator"),
    ] {
        assert_contains(&sandbox.expect_error(command, 2, error), expected);
    }
}

#[test]
fn check_names_violated_rows_and_columns() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    sandbox.write_file("good.sol", "=obj= 13\nexpress 1\n");
    let result = sandbox.run_json("check small.lp good.sol");
    assert_eq!((&result["feasible"], &result["objective"]), (&true.into(), &13.0.into()));

    sandbox.write_file("bad.sol", "=obj= 0\nexpress 2\nfreight 1\nghost 1\n");
    let outcome = sandbox.run_command("check small.lp bad.sol");
    assert_eq!(outcome.exit_code, Some(1));
    for expected in ["row hours", "column express", "column ghost"] {
        assert_contains(&outcome.stdout, expected);
    }
}

#[test]
fn generated_and_converted_models_keep_their_content() {
    let sandbox = Sandbox::new();
    sandbox.run_json("generate knapsack --seed 3 --items 20 --rows 2 --output a.mps.gz");
    sandbox.run_json("convert a.mps.gz b.mps");
    let summary = sandbox.run_json("inspect b.mps");
    assert_eq!((&summary["binary_count"], &summary["row_count"]), (&20.into(), &2.into()));
    assert_eq!(sandbox.run_json("inspect a.mps.gz"), summary);
}

#[test]
fn output_to_a_redirected_stream_keeps_the_file() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    sandbox.write_file("log", "earlier line\n");
    let mut shell = sandbox.build_command("sh");
    shell.args([
        "-c",
        r#""$0" convert small.lp /dev/stdout >> log"#,
        env!("CARGO_BIN_EXE_shunter"),
    ]);
    assert!(shell.output().unwrap().status.success());
    assert_contains(&sandbox.read_file("log"), "earlier line\nNAME");
}

#[test]
fn inspect_names_an_unsupported_feature() {
    let sandbox = Sandbox::new();
    sandbox.write_file("q.lp", "Minimize\n obj: x + [ x^2 ] / 2\nSubject To\n c: x >= 1\nEnd\n");
    assert_contains(&sandbox.expect_error("inspect q.lp", 2, "bad_file"), "quadratic");
}
