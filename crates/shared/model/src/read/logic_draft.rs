//! The logical constraints of a file as it states them, and their validation.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    draft::ModelDraft,
    error::{ParseError, ParseResult, bail, try_push},
    text::{check_name_length, decode_text, quote_text},
};
use crate::{Condition, Indicator, Logic, OrderedSet, Semicontinuous};

#[derive(Default)]
pub(super) struct LogicDraft {
    /// The condition of a row, and its line number.
    pub indicators: BTreeMap<usize, (Condition, u64)>,
    pub sets: Vec<SetDraft>,
    pub set_name_bytes: usize,
    pub member_count: usize,
    pub semicontinuous_columns: BTreeSet<usize>,
}

pub(super) struct SetDraft {
    pub name: Vec<u8>,
    order: usize,
    line_number: u64,
    /// `(column, weight)`.
    members: Vec<(usize, f64)>,
}

/// Returns 1 for `S1` and 2 for `S2`.
pub(super) fn parse_set_order(word: &[u8]) -> Option<usize> {
    match word {
        [b'S' | b's', digit @ (b'1' | b'2')] => Some(usize::from(digit - b'0')),
        _ => None,
    }
}

impl LogicDraft {
    /// Appends an empty set and returns its index.
    pub fn add_set(
        &mut self,
        name: Option<&[u8]>,
        order: usize,
        line_number: u64,
    ) -> ParseResult<usize> {
        name.map_or(Ok(()), check_name_length)?;
        self.set_name_bytes += name.map_or(0, <[u8]>::len);
        let index = self.sets.len();
        let name = name.map_or_else(|| format!("unnamed set {}", index + 1).into(), Vec::from);
        try_push(&mut self.sets, SetDraft { name, order, line_number, members: Vec::new() })?;
        Ok(index)
    }

    pub fn add_member(&mut self, set: usize, member: (usize, f64)) -> ParseResult {
        self.member_count += 1;
        try_push(&mut self.sets[set].members, member)
    }

    pub fn add_indicator(
        &mut self,
        row: usize,
        (column, value): (usize, f64),
        line_number: u64,
    ) -> ParseResult {
        if value != 0.0 && value != 1.0 {
            bail!("the indicator value is {value}; expected 0 or 1");
        }
        let condition = Condition { column, value: value == 1.0 };
        match self.indicators.insert(row, (condition, line_number)) {
            Some((_, first)) => bail!("the row already has an indicator on line {first}"),
            None => Ok(()),
        }
    }
}

impl ModelDraft {
    /// Validates the logical constraints, and leaves their relaxation in the draft.
    pub fn extract_logic(&mut self) -> ParseResult<Logic> {
        let (draft, mut logic) = (std::mem::take(&mut self.logic), Logic::default());
        for column in draft.semicontinuous_columns {
            let (lower, upper) = (self.column_lower[column], self.column_upper[column]);
            logic.semicontinuous.push(Semicontinuous { column, lower, upper });
            (self.column_lower[column], self.column_upper[column]) =
                (lower.min(0.0), upper.max(0.0));
        }
        for (row, (condition @ Condition { column, .. }, line_number)) in draft.indicators {
            let bounds @ [lower, upper] = [self.column_lower[column], self.column_upper[column]];
            // Xpress writes a fixed binary as a continuous column.
            self.is_integer[column] |= bounds == [0.0; 2] || bounds == [1.0; 2];
            if !(self.is_integer[column] && lower >= 0.0 && upper <= 1.0) {
                let name = quote_text(self.column_names.get_name(column));
                let message = format!("the indicator column {name} is not binary");
                return Err(ParseError::new(message).with_line_number(line_number));
            }
            let lower = std::mem::replace(&mut self.row_lower[row], f64::NEG_INFINITY);
            let upper = std::mem::replace(&mut self.row_upper[row], f64::INFINITY);
            logic.indicators.push(Indicator { condition, row, lower, upper });
        }
        for set in draft.sets {
            let line_number = set.line_number;
            logic
                .sets
                .push(self.sort_set(set).map_err(|error| error.with_line_number(line_number))?);
        }
        Ok(logic)
    }

    fn sort_set(&self, set: SetDraft) -> ParseResult<OrderedSet> {
        let SetDraft { name, order, mut members, .. } = set;
        let name = decode_text(name);
        members.sort_by_key(|member| member.0);
        if let Some(pair) = members.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            let column = quote_text(self.column_names.get_name(pair[0].0));
            bail!("set {name:?} lists column {column} twice");
        }
        members.sort_by(|first, second| first.1.total_cmp(&second.1));
        if let Some(pair) = members.windows(2).find(|pair| order > 1 && pair[0].1 == pair[1].1) {
            bail!("set {name:?} has the weight {} twice, so its order is undefined", pair[0].1);
        }
        Ok(OrderedSet { name, order, columns: members.iter().map(|member| member.0).collect() })
    }
}
