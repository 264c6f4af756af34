//! Large neighbourhood search for models too large for a tree: it selects neighbourhoods, states
//! them as small problems, and combines their improvements. The caller solves the problems.
//!
//! An improvement is a [`Move`], a sparse vector that is added to the point. It applies to any point
//! at which it breaks no row or bound, so the moves of many threads and workers combine.
//!
//! Invariants:
//! - A [`WorkingPoint`] satisfies the column bounds and integrality. It may violate rows. Only that of
//!   a [`TrialPoint`] may also violate bounds, or get worse.
//! - No move increases the violation of a row, so a feasible point stays feasible.
//! - The cost of an operation follows the size of the neighbourhood, not that of the model.

mod blocking;
mod closure;
mod corridor;
mod cutoff_rows;
mod difference;
mod elastic;
mod elastic_rows;
mod fusion;
mod guide;
mod merging;
mod network;
mod parts;
mod point;
mod relaxation;
mod selection;
mod snapping;
mod stations;
mod stocks;
mod structure;
mod subproblem;
mod trial;

pub use corridor::{Corridor, select_corridor};
pub use cutoff_rows::clear_cutoff_rows;
pub use difference::select_difference;
pub use elastic::VirtualSwitches;
pub use elastic_rows::{ElasticColumn, ElasticRows};
pub use fusion::{Fusion, find_fusion_move, rebase_move};
pub use guide::Guide;
pub use merging::MoveMerger;
pub use network::{ResidualArc, ResidualNetwork};
pub use point::{Move, WorkingPoint};
pub use relaxation::GuidedRelaxation;
pub use selection::{Region, Shape, select_columns, select_columns_around, select_columns_from};
pub use snapping::snap_values;
pub use stations::Stations;
pub use stocks::{ColumnRole, StockChain, Stocks, is_binary};
pub use trial::{TrialPoint, Violation};

pub use structure::{ClassSet, RowStructure};
pub use subproblem::{Subproblem, get_work_limit};
