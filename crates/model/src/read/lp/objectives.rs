//! The objective section: one objective, or several with priorities.

use super::{
    LpParser,
    keywords::{Keyword, Section, strip_comment},
};
use crate::read::{
    error::{ParseResult, bail, try_push},
    objectives::{ATTRIBUTES, add_objective},
    text::{check_coefficient, is_keyword, parse_number, quote_text},
};

fn find_attribute(name: &[u8]) -> Option<usize> {
    ATTRIBUTES.iter().position(|(attribute, _)| is_keyword(name.trim_ascii(), &[attribute]))
}

/// Parses `NAME=VALUE NAME=VALUE ...` into `attributes`.
fn parse_attributes(text: &[u8], attributes: &mut [f64; 4]) -> ParseResult {
    let words = strip_comment(text).split(|&byte| byte == b'=' || byte.is_ascii_whitespace());
    let mut words = words.filter(|word| !word.is_empty());
    while let Some(name) = words.next() {
        let Some((index, value)) = find_attribute(name).zip(words.next()) else {
            bail!(
                "expected Priority=, Weight=, AbsTol= or RelTol= with a number, found {}; the terms \
                 of an objective start on the next line",
                quote_text(name)
            );
        };
        attributes[index] = parse_number(value)?;
    }
    Ok(())
}

impl LpParser<'_, '_> {
    pub(super) fn parse_objective(&mut self) -> ParseResult {
        let is_objective =
            |keyword: &Keyword| matches!(keyword.section, Section::Minimize | Section::Maximize);
        let Some(keyword) = self.get_keyword().filter(is_objective) else {
            return self.lexer.reject_token("Minimize or Maximize (CPLEX LP, not lp_solve LP)");
        };
        self.draft.is_maximization = keyword.section == Section::Maximize;
        self.lexer.skip_keyword(keyword)?;
        let rest = strip_comment(self.lexer.get_text_and_rest()).trim_ascii();
        let is_multiple = !self.lexer.starts_line && is_keyword(rest, &["multi-objectives"]);
        if is_multiple {
            self.lexer.skip_line()?;
        }
        let mut label = self.parse_label()?;
        // Xpress omits the word `multi-objectives`.
        if !is_multiple && !self.is_at_attribute() {
            self.draft.objective_offset =
                check_coefficient(self.parse_expression(false)?.to_f64())?;
            for (column, cost) in &self.terms {
                self.draft.objective[*column] = check_coefficient(cost.to_f64())?;
            }
            return Ok(());
        }
        if label.is_none() {
            return self.lexer.reject_token("the name of an objective and a colon");
        }
        while let Some(name) = label {
            self.parse_prioritized_objective(&name)?;
            label = self.parse_label()?;
        }
        Ok(())
    }

    fn is_at_attribute(&self) -> bool {
        let text = self.lexer.get_text_and_rest();
        memchr::memchr(b'=', text).is_some_and(|end| find_attribute(&text[..end]).is_some())
    }

    fn parse_prioritized_objective(&mut self, name: &[u8]) -> ParseResult {
        let mut attributes = ATTRIBUTES.map(|(_, default)| default);
        while self.is_at_attribute() {
            parse_attributes(self.lexer.get_text_and_rest(), &mut attributes)
                .map_err(|error| self.lexer.locate_error(error))?;
            self.lexer.skip_line()?;
        }
        add_objective(&mut self.draft.objectives, name, attributes)?;
        let offset = check_coefficient(self.parse_expression(false)?.to_f64())?;
        let objective = self.draft.objectives.last_mut().expect("an objective was added");
        objective.offset = offset;
        for (column, cost) in &self.terms {
            try_push(&mut objective.entries, (*column, check_coefficient(cost.to_f64())?))?;
        }
        self.draft.check_density(self.lexer.get_lines())
    }
}
