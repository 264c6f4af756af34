//! The settings of `--set NAME=VALUE`, and the calls, time and gain of each method.
//!
//! A setting is one line beside the code that reads it. The linker collects the list.
//!
//! ```
//! use shunter_settings::{Overrides, Scope, define_number, define_switch};
//!
//! define_switch!(ODD_CYCLES, "separator.odd_cycles", true, "Cuts from odd cycles of conflicts");
//! define_number!(MAX_LENGTH: usize, "separator.max_length", 9, 3..=99, "The longest odd cycle");
//!
//! let scope = Scope::new(Overrides::parse_entries([("separator.max_length", "5")]).unwrap());
//! scope.run_inside(|| {
//!     ODD_CYCLES.run_method(|| shunter_settings::record_results(MAX_LENGTH.get_value(), 0.0));
//! });
//! assert_eq!(scope.take_statistics().0["separator.odd_cycles"].result_count, 5);
//! ```
//!
//! Invariants:
//! - No setting changes an answer, only the time that it takes. So a process ignores the stored
//!   settings that its version lacks.
//! - A thread reads the values of its [`Scope`], or else the defaults. The search threads, the presolve and
//!   the loops of `shunter-parallel` are inside the scope of their job. Any other thread has to enter it.

mod definition;
mod overrides;
mod scope;
mod statistics;

pub use definition::{Definition, Number, NumberType, Switch, ValueKind, list_definitions};
#[doc(hidden)]
pub use inventory;
pub use overrides::{Overrides, SettingError};
pub use scope::{Scope, record_results, record_solution, run_as_part_of_caller, run_timed};
pub use statistics::{MethodStatistics, MethodTotals};
