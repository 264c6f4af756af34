//! Local search whose moves are ejection chains: each move repairs a row that an earlier one violated.
//! A chain can follow a path through a network, and open the switches along it.

mod costs;
mod descent;
mod point;
mod potentials;
mod repair;
mod search;
mod structure;
mod team;
#[cfg(test)]
mod tests;

pub use costs::Prices;
pub use descent::{improve_point, list_first_moves};
pub use point::WeightedPoint;
pub use repair::{ChainRepair, RepairState, RepairStyle};
pub use structure::ChainStructure;
pub use team::SearchTeam;
