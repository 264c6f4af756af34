//! The definitions of the settings.

use std::marker::PhantomData;

use crate::{Overrides, scope};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ValueKind {
    Switch,
    Number { min: f64, max: f64, is_integer: bool },
}

/// What the user sees of one setting. A switch has the values 0 and 1.
#[derive(Debug)]
pub struct Definition {
    pub name: &'static str,
    pub kind: ValueKind,
    pub default: f64,
    pub description: &'static str,
}

inventory::collect!(&'static Definition);

impl Definition {
    pub fn format_value(&self, value: f64) -> String {
        match self.kind {
            ValueKind::Switch => if value == 0.0 { "off" } else { "on" }.to_owned(),
            ValueKind::Number { .. } => value.to_string(),
        }
    }

    pub fn describe_range(&self) -> String {
        match self.kind {
            ValueKind::Switch => "on or off".to_owned(),
            ValueKind::Number { min, max, is_integer } => {
                format!(
                    "{} from {min} to {max}",
                    if is_integer { "an integer" } else { "a number" }
                )
            }
        }
    }

    pub(crate) fn parse_value(&self, text: &str) -> Option<f64> {
        match self.kind {
            ValueKind::Switch => match text.to_ascii_lowercase().as_str() {
                "on" | "true" | "1" => Some(1.0),
                "off" | "false" | "0" => Some(0.0),
                _ => None,
            },
            ValueKind::Number { min, max, is_integer } => (text.parse().ok())
                .filter(|value| (min..=max).contains(value))
                .filter(|value: &f64| !is_integer || value.fract() == 0.0),
        }
    }
}

/// Returns the settings of this program, ordered by name.
pub fn list_definitions() -> Vec<&'static Definition> {
    let mut definitions = Vec::from_iter(inventory::iter::<&Definition>().copied());
    definitions.sort_by_key(|definition| definition.name);
    definitions
}

/// See [`crate::define_switch`].
#[derive(Debug)]
pub struct Switch(#[doc(hidden)] pub Definition);

impl Switch {
    pub fn get_name(&self) -> &'static str {
        self.0.name
    }

    /// Returns the value in the scope of this thread.
    pub fn is_on(&self) -> bool {
        scope::get_value(&self.0) != 0.0
    }

    pub fn is_on_in(&self, overrides: &Overrides) -> bool {
        overrides.get_value(&self.0) != 0.0
    }

    /// Runs one call of the method of this switch with [`crate::run_timed`], unless the switch is off.
    pub fn run_method<R>(&self, run: impl FnOnce() -> R) -> Option<R> {
        self.is_on().then(|| crate::run_timed(self.0.name, run))
    }
}

/// The type of a [`Number`].
pub trait NumberType {
    const IS_INTEGER: bool;

    fn from_f64(value: f64) -> Self;
}

macro_rules! implement_number_types {
    ($($type:ty: $is_integer:literal),*) => {$(
        impl NumberType for $type {
            const IS_INTEGER: bool = $is_integer;

            fn from_f64(value: f64) -> Self {
                value as Self
            }
        }
    )*};
}

implement_number_types!(f32: false, f64: false, u32: true, u64: true, usize: true);

/// See [`crate::define_number`].
#[derive(Debug)]
pub struct Number<T>(#[doc(hidden)] pub Definition, #[doc(hidden)] pub PhantomData<T>);

impl<T: NumberType> Number<T> {
    /// Returns the value in the scope of this thread.
    pub fn get_value(&self) -> T {
        T::from_f64(scope::get_value(&self.0))
    }

    pub fn get_value_in(&self, overrides: &Overrides) -> T {
        T::from_f64(overrides.get_value(&self.0))
    }
}

/// Defines a static [`Switch`] from its name, its default and its description.
#[macro_export]
macro_rules! define_switch {
    ($(#[$attribute:meta])* $visibility:vis $item:ident, $name:literal, $default:literal, $description:literal $(,)?) => {
        $(#[$attribute])*
        #[doc = $description]
        $visibility static $item: $crate::Switch = $crate::Switch($crate::Definition {
            name: $name,
            kind: $crate::ValueKind::Switch,
            default: $default as u8 as f64,
            description: $description,
        });
        $crate::inventory::submit!(&$item.0);
    };
}

/// Defines a static [`Number`] from its name, its default, its range and its description.
#[macro_export]
macro_rules! define_number {
    ($(#[$attribute:meta])* $visibility:vis $item:ident: $type:ty, $name:literal, $default:literal, $range:expr, $description:literal $(,)?) => {
        $(#[$attribute])*
        #[doc = $description]
        $visibility static $item: $crate::Number<$type> = {
            const RANGE: ::std::ops::RangeInclusive<$type> = $range;
            let definition = $crate::Definition {
                name: $name,
                kind: $crate::ValueKind::Number {
                    min: *RANGE.start() as f64,
                    max: *RANGE.end() as f64,
                    is_integer: <$type as $crate::NumberType>::IS_INTEGER,
                },
                default: $default as f64,
                description: $description,
            };
            $crate::Number(definition, ::std::marker::PhantomData)
        };
        $crate::inventory::submit!(&$item.0);
    };
}
