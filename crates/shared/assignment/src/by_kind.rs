//! For `#[serde(with)]`: a [`ByKind`] as pairs of kind and value. An absent kind has the default value.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ByKind, TaskKind};

pub fn serialize<T: Serialize, S: Serializer>(
    values: &ByKind<T>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(values)
}

pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<ByKind<T>, D::Error> {
    let mut values = BTreeMap::<TaskKind, T>::deserialize(deserializer)?;
    Ok(ByKind::from_fn(|kind| values.remove(&kind).unwrap_or_default()))
}
