//! Keys that identify the variables of `start_job` where their names do not.
//!
//! A modeling tool can give one name to different variables in two models, and different names to one.

use std::collections::{HashMap, HashSet};

use shunter_client::ApiError;
use shunter_model::{NamedSolution, VariableKeys};

/// The solution of a job, with the keys of its variables by name.
pub struct KeyedSolution {
    solution: NamedSolution,
    keys: HashMap<String, u64>,
}

impl KeyedSolution {
    pub fn new(solution: NamedSolution, column_names: &[String], keys: &VariableKeys) -> Self {
        let keys = keys.iter().map(|&(column, key)| (column_names[column].clone(), key));
        Self { solution, keys: keys.collect() }
    }

    /// Gives each variable the name that its key has in the model with `column_names` and `keys`.
    pub fn rename_variables(self, column_names: &[String], keys: &VariableKeys) -> NamedSolution {
        let names_by_key: HashMap<_, _> =
            keys.iter().map(|&(column, key)| (key, &column_names[column])).collect();
        let keyed_names: HashSet<_> = names_by_key.values().copied().collect();
        let mut solution = self.solution;
        for (name, _) in &mut solution.values {
            let Some(key) = self.keys.get(name) else { continue };
            if let Some(new_name) = names_by_key.get(key) {
                name.clone_from(new_name);
            } else if keyed_names.contains(name) {
                // The value of a removed variable must not pass to the one that now has its name.
                *name = format!("{name} with the key {key:016x}");
            }
        }
        solution
    }
}

/// Ignores the names that `column_names` lacks.
pub fn parse_variable_keys(
    content: &[u8],
    column_names: &[String],
) -> Result<VariableKeys, ApiError> {
    let text = str::from_utf8(content)
        .map_err(|error| ApiError::bad_file(format!("variable_keys: {error}")))?;
    let columns: HashMap<_, _> = column_names.iter().map(String::as_str).zip(0..).collect();
    let (mut used_names, mut used_keys, mut keys) = (HashSet::new(), HashSet::new(), Vec::new());
    for (line, number) in text.lines().zip(1..).filter(|(line, _)| !line.is_empty()) {
        let (name, key) = (line.rsplit_once(' '))
            .and_then(|(name, key)| Some((name, u64::from_str_radix(key, 16).ok()?)))
            .filter(|&(name, key)| used_names.insert(name) && used_keys.insert(key))
            .ok_or_else(|| {
                ApiError::bad_file(format!(
                    "variable_keys: line {number} is \"{line:.200}\"; expected a name and a \
                     hexadecimal key of 64 bits, neither of them repeated"
                ))
            })?;
        keys.extend(columns.get(name).map(|&column| (column, key)));
    }
    keys.sort_unstable();
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rename_variables(old_keys: &str, new_keys: &str) -> Vec<String> {
        let names = ["a", "b", "c"].map(String::from);
        let parse_keys = |text: &str| parse_variable_keys(text.as_bytes(), &names).unwrap();
        let values = names.iter().map(|name| (name.clone(), 1.0)).collect();
        let solution = NamedSolution { omits_zeros: true, values, ..NamedSolution::default() };
        let solution = KeyedSolution::new(solution, &names, &parse_keys(old_keys));
        let renamed = solution.rename_variables(&names, &parse_keys(new_keys));
        renamed.values.into_iter().map(|(name, _)| name).collect()
    }

    #[test]
    fn keys_decide_only_if_both_models_have_them() {
        assert_eq!(rename_variables("a 1\nb 2", "b 1\na 2"), ["b", "a", "c"]);
        assert_eq!(rename_variables("a 1", "a 2")[0], "a with the key 0000000000000001");
        assert_eq!(rename_variables("a 1\nb 2", ""), ["a", "b", "c"]);
        assert_eq!(rename_variables("", "a 1\nb 2"), ["a", "b", "c"]);
    }

    #[test]
    fn invalid_line_is_refused_by_number() {
        for line in ["a 2", "b 1", "b", "b x", "b 10000000000000000"] {
            let (text, names) = (format!("a 1\n{line}"), ["a", "b"].map(String::from));
            let error = parse_variable_keys(text.as_bytes(), &names).unwrap_err();
            assert!(error.message.contains(&format!("line 2 is \"{line}\"")), "{error}");
        }
    }
}
