//! Splits a line of free or fixed MPS into fields, and recognizes section headers.

use std::ops::Range;

use super::general::QuadraticForm;
use crate::read::{
    error::{NONLINEAR, QUADRATIC, SCENARIOS},
    text::{parse_number, split_words},
};

/// One more than the longest data line has, so that an excess is detected.
const MAX_FIELD_COUNT: usize = 7;
/// The byte ranges of the six fields of fixed MPS. Numbers may overflow into the gap after them.
const FIXED_FIELDS: [Range<usize>; 6] = [1..3, 4..12, 14..22, 24..38, 39..47, 49..72];
/// Fixed MPS may have a sequence number here.
const SEQUENCE_FIELD: Range<usize> = 72..80;

/// Removes a last word that lies within `SEQUENCE_FIELD`.
#[inline]
pub(super) fn strip_sequence_number(line: &[u8]) -> &[u8] {
    match line.trim_ascii_end().split_at_checked(SEQUENCE_FIELD.start) {
        Some((fields @ [.., b' '], number))
            if number.len() <= SEQUENCE_FIELD.len() && split_words(number).count() == 1 =>
        {
            fields.trim_ascii_end()
        }
        _ => line,
    }
}

/// The nonempty fields of a line.
#[derive(Default)]
pub(super) struct Fields<'a> {
    fields: [&'a [u8]; MAX_FIELD_COUNT],
    count: usize,
}

impl<'a> Fields<'a> {
    #[inline]
    pub fn split_free(line: &'a [u8]) -> Self {
        Self::collect_fields(split_words(line))
    }

    /// Returns `None` if the line has text outside the fields of the fixed format. With
    /// `default_name`, that replaces a blank second field.
    pub fn split_fixed(line: &'a [u8], default_name: Option<&'a [u8]>) -> Option<Self> {
        let mut line = strip_sequence_number(line.trim_ascii_end());
        // The fifth field may start a comment, and a comment may also follow the last field.
        if line.get(FIXED_FIELDS[4].start) == Some(&b'$') && line.len() > FIXED_FIELDS[4].end {
            let value = split_words(&line[FIXED_FIELDS[4].end..]).next().unwrap_or_default();
            line = if parse_number(value).is_ok() { line } else { &line[..FIXED_FIELDS[4].start] };
        }
        if let Some((fields, excess)) = line.split_at_checked(SEQUENCE_FIELD.start) {
            let is_comment = matches!(excess.trim_ascii_start(), [] | [b'$' | b'*', ..]);
            line = is_comment.then_some(fields)?;
        }
        let get_text = |range: Range<usize>| {
            line[range.start.min(line.len())..range.end.min(line.len())].trim_ascii()
        };
        let gap_starts = [0].into_iter().chain(FIXED_FIELDS.map(|field| field.end));
        let has_blank_gaps = gap_starts
            .zip(FIXED_FIELDS)
            .all(|(start, field)| get_text(start..field.start).is_empty());
        let mut fields = FIXED_FIELDS.map(get_text);
        if let (Some(name), [[], [], [_, ..], ..]) = (default_name, fields) {
            fields[1] = name;
        }
        (has_blank_gaps && !line.iter().any(u8::is_ascii_control))
            .then(|| Self::collect_fields(fields.into_iter().filter(|field| !field.is_empty())))
    }

    #[inline]
    fn collect_fields(fields: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut result = Self::default();
        for field in fields.take(MAX_FIELD_COUNT) {
            result.fields[result.count] = field;
            result.count += 1;
        }
        result
    }

    #[inline]
    pub fn as_slice(&self) -> &[&'a [u8]] {
        &self.fields[..self.count]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Section {
    #[default]
    Start,
    Name,
    ObjectiveSense,
    ObjectiveName,
    Rows,
    Columns,
    RightHandSide,
    Ranges,
    Bounds,
    Sets,
    Indicators,
    GeneralConstraints,
    PiecewiseCosts,
    Quadratic(QuadraticForm),
    /// Refused at its first data line, because some writers emit empty sections.
    Unsupported(&'static str),
    End,
}

impl Section {
    /// Returns the section that the line opens. Columns may be named like sections, so a keyword
    /// with an argument counts only at the start of the line.
    #[inline]
    pub fn parse_header(line: &[u8], fields: &[&[u8]], current: Self) -> Option<Self> {
        // An operand of a general constraint is alone on its line.
        if (fields.len() > 1 || current == Self::GeneralConstraints && fields[0] != b"ENDATA")
            && line[0].is_ascii_whitespace()
        {
            return None;
        }
        let section = match fields[0].to_ascii_uppercase().as_slice() {
            b"NAME" if matches!(current, Self::Start | Self::ObjectiveSense) => {
                return Some(Self::Name);
            }
            b"CSECTION" => return Some(Self::Unsupported(NONLINEAR)),
            b"OBJSENSE" | b"OBJSENCE" => Self::ObjectiveSense,
            b"OBJNAME" if current != Self::ObjectiveName => Self::ObjectiveName,
            // Gurobi appends the laziness level.
            b"LAZYCONS" if matches!(fields, [_, [b'1'..=b'3']]) && current == Self::Rows => {
                return Some(Self::Rows);
            }
            b"ROWS" | b"LAZYCONS" | b"USERCUTS" | b"DELAYEDROWS" | b"MODELCUTS" => Self::Rows,
            b"COLUMNS" => Self::Columns,
            b"RHS" => Self::RightHandSide,
            b"RANGES" => Self::Ranges,
            b"BOUNDS" => Self::Bounds,
            b"QUADOBJ" => Self::Quadratic(QuadraticForm::Triangle),
            b"QMATRIX" => Self::Quadratic(QuadraticForm::Full),
            b"QCMATRIX" => Self::Quadratic(QuadraticForm::Row),
            b"QSECTION" => Self::Unsupported(QUADRATIC),
            b"SOS" | b"SETS" => Self::Sets,
            b"INDICATORS" => Self::Indicators,
            b"GENCONS" => Self::GeneralConstraints,
            b"PWLOBJ" => Self::PiecewiseCosts,
            b"PWLNAM" | b"PWLCON" | b"PWL" => Self::Unsupported(NONLINEAR),
            b"SCENARIOS" => Self::Unsupported(SCENARIOS),
            b"ENDATA" => Self::End,
            _ => return None,
        };
        let takes_argument = matches!(
            section,
            Self::ObjectiveSense | Self::ObjectiveName | Self::Quadratic(_) | Self::Unsupported(_)
        );
        (fields.len() <= 1 + usize::from(takes_argument)).then_some(section)
    }
}
