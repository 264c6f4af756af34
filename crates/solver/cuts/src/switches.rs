//! The switch of each separator. The loops of the simplex root and of the first-order root share them.

use shunter_settings::{Switch, define_switch, record_results};

use crate::generator::Generator;

define_switch!(pub IMPLIED_BOUNDS, "separator.implied_bounds", true, "Violated variable bounds");
define_switch!(pub CLIQUES, "separator.cliques", true, "Cliques of binary columns");
define_switch!(pub ROW_PATHS, "separator.row_paths", true, "Rounding, knapsack and flow covers");
define_switch!(pub ZERO_HALF, "separator.zero_half", true, "Zero-half cuts");
define_switch!(pub DESCENT, "separator.descent", true, "Local search over row multipliers");
define_switch!(pub NETWORK, "separator.network", true, "Cut sets of networks");
define_switch!(pub CYCLES, "separator.cycles", true, "Cycle inequalities");
define_switch!(pub SEQUENCING, "separator.sequencing", true, "Events that exclude each other");
define_switch!(pub FLIPS, "separator.flips", true, "Flip inequalities of periodic timetables");
define_switch!(pub GOMORY, "separator.gomory", true, "Rounding of tableau rows");
define_switch!(pub ELIMINATION, "separator.elimination", true, "Rounding after eliminating columns");
define_switch!(pub LOCAL_HULLS, "separator.local_hulls", true, "Exact hulls of windows of rows");
define_switch!(pub PRODUCTS, "separator.products", true, "Products of rows with a branch");
define_switch!(pub PROBING_HULLS, "separator.probing_hulls", true, "Hulls under propagation");
define_switch!(pub SPLITS, "separator.splits", true, "Lift-and-project on windows of rows");

impl Generator<'_> {
    /// Runs `separate` unless `switch` is off, and credits it with the cuts that it adds.
    pub fn run_separator(&mut self, switch: &Switch, separate: impl FnOnce(&mut Self)) {
        switch.run_method(|| {
            let start_count = self.cuts.len();
            separate(self);
            record_results(self.cuts.len().saturating_sub(start_count), 0.0);
        });
    }
}
