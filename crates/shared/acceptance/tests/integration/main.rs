mod acceptance;
mod check;

use shunter_model::{ParsedModel, parse_model};

fn parse_lp(text: &str) -> ParsedModel {
    parse_model(text.as_bytes(), "model", None).unwrap()
}
