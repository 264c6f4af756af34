//! The seeds of a randomized test.

/// `SHUNTER_FIRST_SEED` and `SHUNTER_SEED_COUNT` override 0 and `default_count`.
pub fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first_seed = read_variable("SHUNTER_FIRST_SEED", 0);
    first_seed..first_seed + read_variable("SHUNTER_SEED_COUNT", default_count)
}
