//! Finds the parts of the factor graph in the matrix, whatever the order of its rows and columns.

mod enumeration;
mod groups;
mod lists;
mod row_costs;
mod scopes;
mod stocks;
mod variables;

pub(crate) use groups::Groups;
pub(crate) use lists::Lists;
pub(crate) use row_costs::RowCost;
pub(crate) use scopes::{Scope, Scopes};
pub use stocks::Stocks;
pub(crate) use stocks::{ColumnRole, StockChain};
pub(crate) use variables::{Peer, SlotTable, Variables};
