use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::*;
use shunter_model::ProblemBuilder;

/// Returns the share of the later time that goes to the strategies for which `is_gaining` holds.
fn measure_time_share(table: &mut StrategyTable, is_gaining: impl Fn(&Strategy) -> bool) -> f64 {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    let (mut elapsed, mut gaining_seconds) = (0.0, 0.0);
    while elapsed < 200.0 {
        let strategy = table.choose_strategy(&mut random);
        let seconds = 2e-6 * strategy.region.size as f64;
        let rate = if is_gaining(&strategy) { 100.0 } else { 1.0 };
        table.record_attempt(strategy, rate * seconds, seconds);
        elapsed += seconds;
        gaining_seconds += if elapsed > 100.0 && is_gaining(&strategy) { seconds } else { 0.0 };
    }
    gaining_seconds / 100.0
}

#[test]
fn time_follows_the_gain_to_a_large_size_and_then_to_another_method() {
    let mut builder = ProblemBuilder::default();
    for _ in 0..20_000 {
        let columns = [1.0, 2.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, columns.map(|column| (column, 1.0)));
    }
    let mut table = StrategyTable::new(&RowStructure::new(&builder.build()));
    assert!(measure_time_share(&mut table, |strategy| strategy.region.size == 32_000) > 0.8);
    assert!(measure_time_share(&mut table, |strategy| strategy.method == Method::Wedelin) > 0.8);
}
