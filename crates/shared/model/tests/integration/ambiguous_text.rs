//! Text that people type or paste is read as meant, or refused with its line and cause.

use shunter_model::{Model, parse_model, parse_solution};

const MODEL: &str = "Maximize\n profit: 5 tram + 4 bus\nSubject To\n budget: 6 tram + 4 bus <= 9\n\
    Bounds\n tram <= 1\n bus <= 1\nGenerals\n tram bus\nEnd\n";
const GUROBI_HEADER: &str = "\\ LP format - for model browsing. Use MPS format.\n";

fn parse_text(text: &str) -> Result<Model, String> {
    let parsed = parse_model(text.as_bytes(), "model", None);
    parsed.map(|parsed| parsed.model).map_err(|error| error.to_string())
}

fn assert_refusal<T: std::fmt::Debug>(result: Result<T, String>, line_number: u64, cause: &str) {
    let message = result.expect_err(cause);
    let has_line_number = message.contains(&format!(":{line_number}: "));
    assert!(
        has_line_number && message.contains(cause),
        "{message}; expected {line_number}: {cause}"
    );
}

#[test]
fn expressions_and_lists_are_not_names() {
    for (original, replacement, line_number, cause) in [
        ("6 tram", "4(tram + bus)", 4, "parentheses"),
        ("6 tram", "4(tram+bus)", 4, "parentheses"),
        ("6 tram", "6 (tram)", 4, "parentheses"),
        ("6 tram", "bus(tram+1)", 4, "expression of other columns"),
        ("6 tram", "6 abs(tram)", 4, "expression of other columns"),
        ("6 tram", "MAX(tram,bus)", 4, "expression of other columns"),
        ("6 tram", "50%tram", 4, "expression of other columns"),
        ("6 tram", "tram/2", 4, "division"),
        ("6 tram", "tram / 2", 4, "division"),
        ("6 tram", "1/2tram", 4, "division"),
        ("6 tram", "tram/bus", 4, "expression of other columns"),
        ("6 tram", "tram * 6", 4, "coefficient before the column"),
        ("6 tram", "6×tram", 4, "U+00D7"),
        ("6 tram", "−tram", 4, "U+2212"),
        ("6 tram", "tram²", 4, "U+00B2"),
        ("6 tram", "tram–bus", 4, "expression of other columns"),
        ("6 tram", "6\u{a0}tram", 4, "U+00A0"),
        ("6 tram", "6 tr\u{200b}am", 4, "U+200B"),
        ("<= 9", "<=\u{202f}9", 4, "U+202F"),
        ("<= 9", "≤ 9", 4, "U+2264"),
        ("<= 9", "<= 9;", 4, "semicolon"),
        ("6 tram", "6 ICE-1", 4, "\"ICE-1\" is either a name with a hyphen"),
        ("6 tram", "6 night-bus", 4, "\"night-bus\" is either"),
        (" tram <= 1", " tram-1 <= 1", 6, "\"tram-1\" is either"),
        ("tram bus", "tram, bus", 9, "commas"),
        ("tram bus", "tram,bus", 9, "list of columns"),
        ("tram bus", "tram bus;", 9, "semicolons"),
        ("tram bus", "tram # bus", 9, "backslash"),
        ("tram bus", "tram\nBinarys\n bus", 10, "expected a section keyword"),
        ("Subject To", "Subject To:", 3, "no colon"),
        ("Bounds", "Bounds:", 5, "no colon"),
        ("Bounds\n", "bounds : ", 5, "no colon"),
        ("Generals", "Generals:", 8, "no colon"),
    ] {
        assert_refusal(parse_text(&MODEL.replace(original, replacement)), line_number, cause);
    }
    assert_refusal(parse_text("min\n gen\nst\n c: gen >= 1\nend"), 2, "both a column and");
    assert_refusal(parse_text("min x + sos\nGenerals\nsos\nEnd"), 3, "both a column and");
}

#[test]
fn unambiguous_spellings_give_the_same_model() {
    for replacement in ["6 * tram", "6*tram", "7 tram-tram", "5tram+tram"] {
        assert_eq!(parse_text(&MODEL.replace("6 tram", replacement)), parse_text(MODEL));
    }
    assert_eq!(parse_text("min x+y\nst\n x-s = 1\nend").unwrap().column_names, ["x", "y", "s"]);
}

#[test]
fn edits_of_a_generated_file_are_not_names() {
    for (replacement, cause) in [
        ("6tram", "expression of other columns"),
        ("tram-bus", "expression of other columns"),
        ("4(tram+bus)", "expression of other columns"),
        ("4(tram + bus)", "parentheses"),
        ("tram/2", "expression of other columns"),
        ("4711", "a column whose name is a number"),
    ] {
        let text = format!("{GUROBI_HEADER}{}", MODEL.replace("6 tram", replacement));
        assert_refusal(parse_text(&text), 5, cause);
    }
    let model = parse_text(&format!("{GUROBI_HEADER}{}", MODEL.replace("tram", "3rd+4th")));
    assert_eq!(model.unwrap().column_names, ["3rd+4th", "bus"]);
}

fn match_text(text: &str) -> Result<Vec<Option<f64>>, String> {
    let model = parse_text(&MODEL.replace("bus", "x[a,1]"))?;
    let solution =
        parse_solution(text.as_bytes(), "fix", &model).map_err(|error| error.to_string())?;
    let matched = model.match_solution(&solution);
    assert_eq!(matched.unknown_names, [""; 0], "{text:?}");
    Ok(matched.values)
}

#[test]
fn solutions_may_have_comments_or_be_tables() {
    for text in [
        "tram 0 # week 12\nx[a,1] 1.5 // 7",
        "tram = 0\nx[a,1]\u{a0}1.5",
        "name,value\ntram,0 # week 12\n\"x[a,1]\",1.5",
        "tram, 0\n\"x[a,1]\", 1.5",
        "\u{feff}sep=;\r\nWoche 12;\r\n;\r\nZug;Anzahl\r\ntram;0\r\nx[a,1];1,5\r\n;\r\n",
        "Week 12\n,Value,Cost,Variable\n0,FALSE,5,tram\n1,\"1,5\",4,\"x[a,1]\"\n2,,4,other",
        "name\tvalue\tnote\ntram\t0\t7\nx[a,1]\t1,5\t",
        "\"tram\";\"0\";\nx[a,1];1.5;",
    ] {
        assert_eq!(match_text(text), Ok(vec![Some(0.0), Some(1.5)]), "{text:?}");
    }
}

#[test]
fn ambiguous_solution_lines_are_refused() {
    for (text, line_number, cause) in [
        ("x[a,1] 1\ntram 0 week 12", 2, "\"tram 0 week\" is not a column"),
        ("tram 0 5", 1, "only a name, a value"),
        ("tram: 0", 1, "only a name, a value"),
        ("tram\u{200b} 0", 1, "invisible"),
        ("tram 0,5", 1, "is not a column"),
        ("tram;1.000", 1, "decimals or thousands"),
        ("tram,\"1,000\"", 1, "decimals or thousands"),
        ("name,value\ntram,0,5", 2, "in 2 cells"),
        ("0,tram,1", 1, "needs a header"),
        ("tram;no\nx[a,1];1", 1, "no value cell for column \"tram\""),
        ("x[a,1];1\ntram 0", 2, "expected a name cell"),
        ("\"tram,1\nx,1", 1, "quoted cell does not end"),
        ("NAME a\n C tram 1", 2, "without ENDATA"),
    ] {
        assert_refusal(match_text(text), line_number, cause);
    }
}

#[test]
fn upper_bound_alone_has_no_lower_bound_only_if_or_tools_wrote_it() {
    let text = "Minimize\n x + y\nSubject to\n x + y >= -9\nBounds\n x <= 4\n 0 <= y <= 4\nEnd\n";
    for (header, expected) in
        [("", 0.0), ("\\ Generated by MPModelProtoExporter\n", f64::NEG_INFINITY)]
    {
        let model = parse_text(&format!("{header}{text}")).unwrap();
        assert_eq!(*model.problem.column_lower, [expected, 0.0]);
    }
}

#[test]
fn continuous_column_is_an_indicator_only_if_it_is_fixed_at_0_or_1() {
    let text = "Minimize\n x\nSubject To\n c: on = 1 -> x >= 2\nBounds\n on = 1\nEnd\n";
    assert_eq!(*parse_text(text).unwrap().problem.is_integer, [false, true]);
    assert_refusal(parse_text(&text.replace("on = 1\n", "on <= 1\n")), 4, "is not binary");
}
