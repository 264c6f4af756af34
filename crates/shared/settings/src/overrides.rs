//! The values that one job gives to settings.

use std::collections::BTreeMap;

use crate::{Definition, ValueKind, list_definitions};

const SUGGESTION_COUNT: usize = 3;
/// An error repeats at most this many bytes of a name or a value.
const MAX_QUOTED_BYTES: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingError {
    #[error(
        "unknown setting {name:?}; the nearest are {}. `shunter settings` lists all",
        nearest_names.join(", ")
    )]
    UnknownName { name: String, nearest_names: Vec<&'static str> },
    #[error("setting {name} is {value:?}; expected {expected}")]
    InvalidValue { name: &'static str, value: String, expected: String },
}

/// The settings of a job that differ from their defaults.
#[derive(Clone, Debug, Default)]
pub struct Overrides(Vec<(&'static Definition, f64)>);

impl Overrides {
    /// Parses pairs of a name and a value. A name that ends with `*` selects every switch with that prefix, and a
    /// more specific name has precedence. Among equal names, the last one applies.
    pub fn parse_entries<'a>(
        entries: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<Self, SettingError> {
        let (definitions, mut values) = (list_definitions(), BTreeMap::new());
        // `*` precedes every character of a name.
        for (name, text) in BTreeMap::from_iter(entries) {
            let is_selected = |definition: &&&Definition| match name.strip_suffix('*') {
                Some(prefix) => {
                    definition.kind == ValueKind::Switch && definition.name.starts_with(prefix)
                }
                None => definition.name == name,
            };
            let selected = Vec::from_iter(definitions.iter().filter(is_selected));
            if selected.is_empty() {
                let name = shorten_text(name);
                let nearest_names = find_nearest_names(&name, &definitions);
                return Err(SettingError::UnknownName { name, nearest_names });
            }
            for &definition in selected {
                let value =
                    definition.parse_value(text).ok_or_else(|| SettingError::InvalidValue {
                        name: definition.name,
                        value: shorten_text(text),
                        expected: definition.describe_range(),
                    })?;
                values.insert(definition.name, (definition, value));
            }
        }
        let values = values.into_values();
        Ok(Self(values.filter(|(definition, value)| *value != definition.default).collect()))
    }

    /// Returns the form in which a job stores these values: `NAME=VALUE,NAME=VALUE`.
    pub fn encode_text(&self) -> String {
        let format_entry = |&(definition, value): &(&Definition, f64)| {
            format!("{}={}", definition.name, definition.format_value(value))
        };
        Vec::from_iter(self.0.iter().map(format_entry)).join(",")
    }

    /// Decodes the result of [`Self::encode_text`], and skips the entries that this version does not accept.
    pub fn decode_text(text: &str) -> Self {
        let entries = text.split(',').filter_map(|entry| entry.split_once('='));
        let accepted = entries.filter_map(|entry| Self::parse_entries([entry]).ok());
        Self(accepted.flat_map(|overrides| overrides.0).collect())
    }

    pub(crate) fn get_value(&self, definition: &Definition) -> f64 {
        let entry = self.0.iter().find(|entry| std::ptr::eq(entry.0, definition));
        entry.map_or(definition.default, |entry| entry.1)
    }
}

fn shorten_text(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_QUOTED_BYTES)].to_owned()
}

/// Compares `name` with each whole name, and with the part after its group.
fn find_nearest_names(name: &str, definitions: &[&'static Definition]) -> Vec<&'static str> {
    let name = name.to_ascii_lowercase();
    let mut names = Vec::from_iter(definitions.iter().map(|definition| definition.name));
    names.sort_by_cached_key(|candidate| {
        let suffix = candidate.split_once('.').map_or(*candidate, |parts| parts.1);
        let [whole, partial] =
            [candidate, suffix].map(|text| strsim::normalized_damerau_levenshtein(&name, text));
        std::cmp::Reverse(whole.max(partial).to_bits())
    });
    names.truncate(SUGGESTION_COUNT);
    names
}
