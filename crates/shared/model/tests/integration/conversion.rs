//! Written MPS reads back as the same model.

use proptest::prelude::*;
use shunter_model::{ParsedModel, parse_model, write_mps_with_logic};

fn convert_text(text: &str) -> (ParsedModel, String, ParsedModel) {
    let source = parse_model(text.as_bytes(), "model", None).unwrap();
    let mut written = Vec::new();
    write_mps_with_logic(&source.model, &source.logic, &mut written).unwrap();
    let target = parse_model(&written[..], "model", None).unwrap();
    (source, String::from_utf8(written).unwrap(), target)
}

#[test]
fn constructs_that_other_solvers_misread_are_avoided() {
    let (_, written, _) = convert_text(
        "max BND + S1 + n + 2 name + 3 $a\nst\n RHS: BND + S1 + n <= 9\nbounds\n BND <= 4\n 2 <= n <= 5\n\
         generals\n n\nsemi\n n\nsos\n 1: S1:: S1:1 BND:2\nend",
    );
    let lines = Vec::from_iter(written.lines().map(|line| Vec::from_iter(line.split_whitespace())));
    for expected in [
        "RHS_ RHS 9",
        "UP BND_ BND 4",
        "SI BND_ n 5",
        "S1 set_1",
        "S1_ 1",
        "name_ obj 2",
        "_$a obj 3",
    ] {
        assert!(lines.iter().any(|words| words.join(" ") == expected), "{expected}: {written}");
    }
}

const COLUMN_NAMES: [&str; 8] = ["S1", "S2", "s1", "SOS1", "RHS", "BND", "MARKER", "obj"];

fn generate_decimal() -> impl Strategy<Value = f64> {
    (-99_999..99_999, 0..5u32)
        .prop_map(|(digits, scale)| f64::from(digits) / f64::from(10i32.pow(scale)))
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    /// Equal arrays and logical constraints have the same optimum.
    #[test]
    fn conversion_keeps_the_model(
        rows in prop::collection::vec([generate_decimal(), generate_decimal(), generate_decimal()], 1..5),
        sets in prop::collection::vec(
            ("[12]|S[12]|s[12]|SOS|inf", 1..3, prop::sample::subsequence(&COLUMN_NAMES[..], 1..5)),
            0..4,
        ),
        domains in prop::sample::subsequence(&COLUMN_NAMES[..], 0..3),
        integers in prop::sample::subsequence(&COLUMN_NAMES[..], 0..8),
    ) {
        let mut text = format!("max {} + flag\nst\n", COLUMN_NAMES.join(" + "));
        for (index, [first, second, constant]) in rows.into_iter().enumerate() {
            let (lower, upper, name) = (first.min(second), first.max(second), COLUMN_NAMES[7 - index]);
            let condition = ["", "flag = 1 ->"][index % 2];
            text += &format!(" {name}: {condition} {lower} <= S1 + {constant} + RHS <= {upper}\n");
        }
        text += "bounds\n";
        text.extend(domains.iter().map(|name| format!(" 1.5 <= {name} <= 7\n")));
        text += &format!("bin\n flag\ngen\n {}\nsemi\n {}\nsos\n", integers.join(" "), domains.join(" "));
        for (name, order, members) in sets {
            text += &format!(" {name}: S{order}::");
            text.extend(members.iter().zip(1..).map(|(name, weight)| format!(" {name}:{weight}")));
            text += "\n";
        }
        let (mut source, _, mut target) = convert_text(&(text + "end"));
        source.logic.sets.iter_mut().chain(&mut target.logic.sets).for_each(|set| set.name.clear());
        prop_assert_eq!((source.model.problem, source.logic), (target.model.problem, target.logic));
    }

    #[test]
    fn integer_side_of_a_range_reads_back_exactly(side in -1000..1000i32, other in -1000.0..1000.0f64) {
        let (lower, upper) = (f64::min(other, side.into()), f64::max(other, side.into()));
        let problem = convert_text(&format!("min\nst\n {lower} <= x <= {upper}\nend")).2.model.problem;
        prop_assert!([problem.row_lower[0], problem.row_upper[0]].contains(&side.into()));
        prop_assert!((problem.row_lower[0] - lower).abs() + (problem.row_upper[0] - upper).abs() < 1e-12);
    }
}
