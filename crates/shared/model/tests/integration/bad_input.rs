//! Malformed input gives an error with its location and cause, and never a panic.

use std::io::Write;

use proptest::prelude::*;
use shunter_model::{Format, Model, ReadError, parse_model, parse_solution, read_model};

const MPS_PREFIX: &str = "NAME\nROWS\n N obj\n L c\nCOLUMNS\n x obj 1 c 1\n";

fn create_model() -> Model {
    parse_model(&b"min x + b + f + n\nend"[..], "model", None).unwrap().model
}

fn get_error(text: impl AsRef<[u8]>, format: Option<Format>) -> ReadError {
    parse_model(text.as_ref(), "model", format).unwrap_err()
}

fn assert_error(text: &str, format: Option<Format>, expected: &str) {
    let message = get_error(text, format).to_string();
    assert!(message.starts_with(expected), "{text:?} gives {message:?}, expected {expected:?}");
}

#[test]
fn mps_errors_name_the_line_and_the_value() {
    for (lines, expected) in [
        (" y c 1,5", "7: \"1,5\" is not a number"),
        (" y c nan", "7: \"nan\" is not a number"),
        (" y c 1e20", "7: coefficient 1e20 is too large"),
        (" y d 1", "7: row \"d\" is not defined"),
        (" y c 1 obj", "7: row \"obj\" has no value"),
        (" y c 1 obj 1 c", "7: unexpected field \"c\""),
        (" x c 2", "7: column \"x\" has two entries in row \"c\""),
        (" y c 1\n x c 1", "8: column \"x\" is defined twice"),
        ("RSH", "7: \"RSH\" is neither"),
        ("RHS\n R d 1", "8: row \"d\" is not defined"),
        ("RHS\n R c 1\n R c 2", "9: row \"c\" has two values"),
        ("RHS\n R c -1e30", "8: \"c\" has the bounds [-inf, -inf]"),
        ("BOUNDS\n UP B z 1", "8: column \"z\" is not defined"),
        ("BOUNDS\n UP B x", "8: the bound of column \"x\" has no value"),
        ("BOUNDS\n PI B x 1", "8: partial integer variables are not supported"),
        ("BOUNDS\n XX B x 1", "8: unknown bound type \"XX\""),
        ("BOUNDS\n LO B x inf", "8: \"x\" has the bounds [inf, inf]"),
        ("BOUNDS\n UP B x 9\n SC B x 2", "9: semicontinuous column \"x\" has the upper bounds"),
        ("INDICATORS\n IF c x 1", "8: the indicator column \"x\" is not binary"),
        ("INDICATORS\n IF c x 2", "8: the indicator value is 2"),
        ("INDICATORS\n IF c x 1\n IF c x 0", "9: the row already has an indicator on line 8"),
        ("SOS\n x 1", "8: expected S1 SET"),
        ("SOS\n S1 s\n z 1", "9: column \"z\" is not defined"),
        ("SOS\n S1 SOS s 5\n x:1\n s x 2", "8: set \"s\" lists column \"x\" twice"),
        (" y c 1\nSOS\n S2 s\n x 1\n y 1", "9: set \"s\" has the weight 1 twice"),
        ("OBJSENSE\n UP", "8: objective sense \"UP\""),
        ("ENDATA\nBOUNDS", "8: section \"BOUNDS\" follows ENDATA"),
    ] {
        assert_error(&format!("{MPS_PREFIX}{lines}\nENDATA\n"), None, &format!("model:{expected}"));
    }
}

#[test]
fn lp_errors_name_the_line_and_the_value() {
    for (line, expected) in [
        ("x y >= 1", "expected <=, >= or =, found \"y\""),
        ("x >= y", "expected a number, found \"y\""),
        ("x >= 1 + y", "expected the end of the line"),
        ("1,5 x >= 1", "\"1,5\" is not a number"),
        ("x >= 1 -> y = 0", "expected COLUMN = 0 or COLUMN = 1"),
        ("x + y = S1", "expected a number, found \"S1\""),
        ("1 <= x >= 0", "the two relations"),
        ("1e30 x >= 1", "coefficient 1e30 is too large"),
    ] {
        assert_error(
            &format!("min\n x\nst\n {line}\nend\n"),
            None,
            &format!("model:4: {expected}"),
        );
    }
    assert_error("min x + bin\nGenerals\nx\nbin\nEnd", None, "model:4: expected a word that");
    assert_error(
        "max: 3 x;",
        None,
        "model:1: expected Minimize or Maximize (CPLEX LP, not lp_solve",
    );
}

#[test]
fn unsupported_features_are_refused_by_name() {
    let mps = |lines: &str| format!("{MPS_PREFIX}{lines}\nENDATA\n");
    let lp = |lines: &str| format!("min\n x {lines}\nend\n");
    for (text, expected) in [
        (mps("QUADOBJ\n x x 1"), "quadratic"),
        (mps("QCMATRIX c\n x x 1"), "quadratic"),
        (mps("ENDATA\nQMATRIX\n x x 1"), "quadratic"),
        (mps(" S1 s 'MARKER' 'SOSORG'"), "SOS"),
        (mps("INDICATORS\n IFF c x 1"), "reverse"),
        (mps("GENCONS\n EXP g"), "general"),
        (lp("+ [ x^2 ] / 2"), "quadratic"),
        (lp("\nst\n x * y <= 1"), "quadratic"),
        (lp("\nst\n c: b = 1 <-> x <= 1"), "reverse"),
        (lp("\nPartial Integers\n x >= 2"), "partial"),
        (lp("\nGeneral Constraints\n g: x = EXP ( x )"), "general"),
        (mps("CSECTION k 0 QUAD\n x"), "cones"),
    ] {
        let error = get_error(&text, None);
        assert!(
            error.unsupported_feature.is_some_and(|name| name.starts_with(expected)),
            "{text}: {error}"
        );
    }
}

#[test]
fn unreadable_files_name_the_cause() {
    assert!(
        read_model("/nonexistent.mps", None)
            .unwrap_err()
            .to_string()
            .starts_with("/nonexistent.mps: cannot read")
    );
    assert_error("", None, "model: the file is empty");
    assert_error("2 3\n", None, "model:1: the file starts with a number");
    assert_error(
        "1 2\n1 1\n1 3",
        Some(Format::Scp),
        "model:3: column index 3 is not an integer in 1..=2",
    );
    assert!(get_error(b"\xff\xfeN\0A\0", None).message.contains("UTF-16"));
}

#[test]
fn limits_refuse_small_files_that_would_need_much_memory() {
    assert_error("90000000 0\n", Some(Format::Rail), "model:1: row count is 90000000");
    assert_error("1e15 1", Some(Format::Stein), "model:1: column count 1000000000000000 is not");
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(&vec![b' '; 4 << 20]).unwrap();
    let members = encoder.finish().unwrap().repeat(1000);
    assert!(get_error(members, None).message.contains("compression ratio"));
    for (header, row, expected) in [
        ("", "x>=1\n", " rows, which"),
        ("", "sos\n s1:: x:1\n", " rows, which"),
        ("\\FICO Xpress\n", "x + 2 y = S1\n", " rows, which"),
        ("", "a+b+c+d+e+f+g+h+i+j+k+l+m+n+o+p+q+r+s+t>1\n", " nonzeros, which"),
    ] {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        write!(encoder, "{header}min\n x\nst\n{}end", row.repeat(300_000)).unwrap();
        assert!(get_error(encoder.finish().unwrap(), None).message.contains(expected), "{row}");
    }
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all("x,1\n".repeat(1_200_000).as_bytes()).unwrap();
    let error =
        parse_solution(&encoder.finish().unwrap()[..], "start", &create_model()).unwrap_err();
    assert!(error.message.contains(" lines, which"), "{error}");
    let endless_line = parse_model(std::io::repeat(b'x'), "model", None).unwrap_err();
    assert!(endless_line.message.contains("limit of 256 MiB"), "{endless_line}");
}

const SAMPLES: [(&str, Option<Format>); 13] = [
    (include_str!("../data/writers/gurobi_logic.lp"), None),
    (include_str!("../data/writers/xpress_logic.lp"), None),
    (include_str!("../data/writers/xpress_logic.mps"), None),
    (include_str!("../data/highs.mps"), None),
    (include_str!("../data/pulp.mps"), None),
    (include_str!("../data/ortools.lp"), None),
    (include_str!("../data/pyomo.lp"), None),
    (include_str!("../data/cplex.sol"), None),
    (include_str!("../data/highs_sparse.sol"), None),
    (include_str!("../data/cbc.sol"), None),
    ("2 3\n2 2 5\n2 1 3\n2 2 3", Some(Format::Scp)),
    ("3 2\n1 2 1 2\n1 2 2 3", Some(Format::Spp)),
    ("1\n2 2 0\n5 4\n2 2\n1 3\n4 3", Some(Format::Mknap)),
];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn mutated_files_give_an_error_or_a_valid_problem(
        (text, format) in prop::sample::select(&SAMPLES[..]),
        edits in prop::collection::vec(
            (any::<prop::sample::Index>(), 0..12usize, "[ -~\t\n\r\0é]{0,2}|[-+ ](inf|1e30|0|free|n|cap)|\n(RANGES|ROWS|NAME|end|bounds|st)\n"),
            1..4,
        ),
    ) {
        let mut bytes = text.as_bytes().to_vec();
        for (index, length, replacement) in edits {
            let start = index.index(bytes.len() + 1);
            bytes.splice(start..bytes.len().min(start + length), replacement.bytes());
        }
        if let Ok(parsed) = parse_model(&bytes[..], "model", format) {
            prop_assert_eq!(parsed.model.problem.validate(), Ok(()));
        }
        if let Ok(solution) = parse_solution(&bytes[..], "solution", &create_model()) {
            prop_assert!(solution.values.iter().all(|(_, value)| value.is_finite()));
        }
    }
}
