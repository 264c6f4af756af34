//! The constraints of a canonical model that the linear model of its job has in another form.

use serde::{Deserialize, Serialize};

use crate::{Indicator, OrderedSet, Semicontinuous};

/// Part of a model blob, for duals. No solver crate reads it. Sides and bounds include their allowances.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StatedConstraint {
    Sides {
        row: usize,
        lower: f64,
        upper: f64,
    },
    Bounds {
        column: usize,
        lower: f64,
        upper: f64,
    },
    Indicator {
        indicator: Indicator,
        /// The user's coefficient of the condition's column. The linear row may add a big-M to it.
        condition_coefficient: f64,
    },
    Semicontinuous(Semicontinuous),
    Set(OrderedSet),
}
