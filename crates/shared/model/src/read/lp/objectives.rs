//! The objective section: one objective, or several with priorities.

use super::{
    LpParser,
    keywords::{Keyword, Section, find_keyword, strip_comment},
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
fn parse_attributes(text: &[u8], attributes: &mut [Option<f64>; 4]) -> ParseResult {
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
        if attributes[index].replace(parse_number(value)?).is_some() {
            bail!("the objective has two values of {}", ATTRIBUTES[index].0);
        }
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
                self.columns[*column].has_cost = true;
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
        let (line_number, mut attributes) = (self.lexer.previous_line_number, [None; 4]);
        let may_be_keyword = !self.is_at_attribute();
        while self.is_at_attribute() {
            parse_attributes(self.lexer.get_text_and_rest(), &mut attributes)
                .map_err(|error| self.lexer.locate_error(error))?;
            self.lexer.skip_line()?;
        }
        let offset = check_coefficient(self.parse_expression(false)?.to_f64())?;
        let attributes =
            std::array::from_fn(|index| attributes[index].unwrap_or(ATTRIBUTES[index].1));
        (if may_be_keyword { self.check_objective_name(name) } else { Ok(()) })
            .and_then(|()| add_objective(&mut self.draft.objectives, name, attributes, line_number))
            .map_err(|error| error.with_line_number(line_number))?;
        let objective = self.draft.objectives.last_mut().expect("an objective was added");
        objective.offset = offset;
        for (column, cost) in &self.terms {
            try_push(&mut objective.entries, (*column, check_coefficient(cost.to_f64())?))?;
            self.columns[*column].has_cost = true;
        }
        self.draft.check_density(self.lexer.get_lines())
    }

    /// Refuses the `name` of an objective without attributes, and with the current `terms`, if it may be an
    /// attribute or a sense with a colon.
    fn check_objective_name(&self, name: &[u8]) -> ParseResult {
        let follows_label =
            self.draft.objectives.last().is_some_and(|last| last.entries.is_empty());
        let is_sense = find_keyword(name).is_some_and(|keyword| {
            matches!(keyword.section, Section::Minimize | Section::Maximize)
        });
        let cause = if is_sense {
            "a sense; all objectives have the sense of the section, so write Weight=-1 for the other one"
        } else if find_attribute(name).is_some() && (follows_label || self.terms.is_empty()) {
            "an attribute; write an attribute as in Priority=2, before the terms"
        } else if follows_label && !self.lexer.has_writer_comment {
            "a part of the objective before it, which has no terms"
        } else {
            return Ok(());
        };
        bail!(
            "{} is either the name of an objective or {cause}. If it is a name, add Priority=0 after it",
            quote_text(name)
        )
    }
}
