//! The BOUNDS section.

use super::{INFINITY, MpsParser, is_comment};
use crate::read::{
    draft::UNUSED_COLUMN_WARNING,
    error::{PARTIAL_INTEGERS, ParseError, ParseResult, bail, try_push},
    text::{check_bounds, normalize_bound, parse_number, quote_text},
};

/// Returns the bound type in upper case, and whether it needs a value.
pub(super) fn parse_bound_kind(field: &[u8]) -> ParseResult<([u8; 2], bool)> {
    let kind = <[u8; 2]>::try_from(field).unwrap_or_default().map(|byte| byte & !0x20);
    match &kind {
        b"UP" | b"LO" | b"FX" | b"UI" | b"LI" => Ok((kind, true)),
        b"FR" | b"MI" | b"PL" | b"BV" | b"SC" | b"SI" => Ok((kind, false)),
        b"PI" => Err(ParseError::refuse_feature(PARTIAL_INTEGERS)),
        _ => bail!("unknown bound type {}", quote_text(field)),
    }
}

impl MpsParser {
    pub(super) fn handle_bound(&mut self, kind_field: &[u8], fields: &[&[u8]]) -> ParseResult {
        let (kind, needs_value) = parse_bound_kind(kind_field)?;
        if let [_, name, rest @ ..] = fields
            && rest.len() == usize::from(needs_value || matches!(&kind, b"SC" | b"SI"))
        {
            self.add_omitted_column(name)?;
        }
        let (set_name, (column, value)) = match self.resolve_bound(&fields[1..], needs_value) {
            Ok(bound) => (Some(fields[0]), bound),
            Err(error) => match self.resolve_bound(fields, needs_value) {
                Ok(bound) => (None, bound),
                Err(error_without_set) if fields.len() == 1 => return Err(error_without_set),
                Err(_) => return Err(error),
            },
        };
        self.set_bound(kind, set_name, column, value)
    }

    /// Adds the column `name` if the writer may have omitted it from COLUMNS, as OR-Tools does for a column
    /// without entries, and Xpress with several objectives. In other files an unknown name is a typing error.
    pub(super) fn add_omitted_column(&mut self, name: &[u8]) -> ParseResult {
        if (self.has_or_tools_comment || self.has_xpress_objectives())
            && self.draft.column_names.find_index(name).is_none()
        {
            self.draft.add_column(name)?;
            self.draft.start_vector()?;
            self.draft.add_warning(UNUSED_COLUMN_WARNING, self.line_number, name);
            try_push(&mut self.columns, Default::default())?;
        }
        Ok(())
    }

    pub(super) fn set_bound(
        &mut self,
        kind: [u8; 2],
        set_name: Option<&[u8]>,
        column: usize,
        value: f64,
    ) -> ParseResult {
        if !self.select_set(set_name)? {
            return Ok(());
        }
        let (lower, upper) = match &kind {
            b"UP" | b"UI" | b"SC" | b"SI" => (None, Some(value)),
            b"LO" | b"LI" => (Some(value), None),
            b"FX" => (Some(value), Some(value)),
            b"FR" => (Some(-INFINITY), Some(INFINITY)),
            b"MI" => (Some(-INFINITY), None),
            b"PL" => (None, Some(INFINITY)),
            // Gurobi and Xpress write a fixed binary as FX and then BV.
            _ => (
                Some(self.draft.column_lower[column].max(0.0)),
                Some(self.draft.column_upper[column].min(1.0)),
            ),
        };
        let (draft, state) = (&mut self.draft, &mut self.columns[column]);
        if matches!(&kind, b"SC" | b"SI") {
            draft.logic.semicontinuous_columns.insert(column);
        }
        let previous = draft.column_upper[column];
        if let Some(upper) = upper.filter(|&upper| previous < INFINITY && upper != previous)
            && draft.logic.semicontinuous_columns.contains(&column)
        {
            let name = quote_text(draft.column_names.get_name(column));
            bail!(
                "semicontinuous column {name} has the upper bounds {previous} and {upper}; give \
                 the threshold as LO and the upper bound as SC"
            );
        }
        if &kind == b"FR" && previous < INFINITY {
            let name = quote_text(draft.column_names.get_name(column));
            bail!(
                "column {name} has the upper bound {previous} and then FR, which solvers read \
                 differently; write MI to keep the upper bound, or remove that bound"
            );
        }
        state.line_number = self.line_number;
        state.has_bound = true;
        state.has_lower_bound |= lower.is_some();
        draft.is_integer[column] |= matches!(&kind, b"UI" | b"LI" | b"BV" | b"SI");
        draft.column_lower[column] = lower.unwrap_or(draft.column_lower[column]);
        draft.column_upper[column] = upper.unwrap_or(draft.column_upper[column]);
        let name = draft.column_names.get_name(column);
        check_bounds(draft.column_lower[column], draft.column_upper[column], name)
    }

    /// Resolves `COLUMN [VALUE] [COMMENT]`.
    fn resolve_bound(&self, fields: &[&[u8]], needs_value: bool) -> ParseResult<(usize, f64)> {
        let [name, rest @ ..] = fields else { bail!("the bound has no column") };
        let column = self.resolve_column(name)?;
        match &rest[..rest.iter().take_while(|field| !is_comment(field)).count()] {
            [] if needs_value => bail!("the bound of column {} has no value", quote_text(name)),
            [] => Ok((column, INFINITY)),
            [value] => Ok((column, normalize_bound(parse_number(value)?))),
            [_, field, ..] => bail!("unexpected field {}", quote_text(field)),
        }
    }
}
