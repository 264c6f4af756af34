//! The crate's integration tests, in one binary that is linked once.

mod amplified_tolerance;
mod decimal_data;
mod exact_data;
mod large_integers;
mod large_models;
mod least_violation;
mod logical_conflicts;
mod objective_limit;
mod perturbed_models;
mod planted_points;
mod planted_witness;
mod pool;
mod random_models;
mod regressions;
mod seeds;
mod targets;
mod tree_features;
mod unbounded_integers;
mod zero_cost_rays;
