//! Finds the parts of the factor graph in the matrix, whatever the order of its rows and columns.

mod enumeration;
mod groups;
mod lists;
mod row_costs;
mod scopes;
mod variables;

pub(crate) use groups::Groups;
pub(crate) use lists::Lists;
pub(crate) use row_costs::RowCost;
pub(crate) use scopes::{Scope, Scopes};
pub(crate) use shunter_lns::{ColumnRole, StockChain, Stocks};
pub(crate) use variables::{Peer, SlotTable, Variables};

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    #[test]
    fn finds_one_cycle_for_each_station_and_type_in_a_shuffled_problem() {
        for problem in (0..10).map(build_circulation) {
            let chains = Stocks::detect_chains(&problem).chains;
            assert_eq!(
                Vec::from_iter(chains.iter().map(Vec::len)),
                [PERIOD_COUNT; STATION_COUNT * TYPE_COUNT]
            );
            assert!(chains.iter().flatten().all(|node| !problem.is_integer[node.stock.unwrap()]));
        }
    }
}
