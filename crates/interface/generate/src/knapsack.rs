//! Binary knapsacks. The defaults give the family of Chu and Beasley.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Model, Sense};

use crate::{
    GenerateError, MAX_NONZERO_COUNT, Preset,
    builder::{BINARY, INFINITY, ModelBuilder},
    check_range,
};

/// How an item's profit depends on its mean weight `w`, with `R` the maximum weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Correlation {
    /// Uniform from 1 to R
    None,
    /// w plus a uniform value from 0 to R/2
    Weak,
    /// w + R/10, plus or minus up to R/500
    AlmostStrong,
    /// w + R/10
    Strong,
    /// w
    SubsetSum,
}

#[derive(Clone, Debug, clap::Args)]
pub struct KnapsackOptions {
    /// Random seed
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Sets --items and --rows
    #[arg(long, value_enum, default_value_t = Preset::Second)]
    pub preset: Preset,
    /// Number of items
    #[arg(long = "items", value_name = "COUNT")]
    pub item_count: Option<u32>,
    /// Number of capacity rows
    #[arg(long = "rows", value_name = "COUNT")]
    pub row_count: Option<u32>,
    /// Each capacity as a fraction of its row's total weight
    #[arg(long, default_value_t = 0.25)]
    pub tightness: f64,
    /// Profit by mean weight w; stronger correlation is harder
    #[arg(long, value_enum, default_value_t = Correlation::Weak)]
    pub correlation: Correlation,
    /// Weights are uniform from 1 to this value R
    #[arg(long, default_value_t = 1000)]
    pub max_weight: u64,
}

impl KnapsackOptions {
    pub fn generate_model(&self) -> Result<Model, GenerateError> {
        let (row_count, item_count) = match self.preset {
            Preset::Second => (10, 160),
            Preset::Minute => (10, 250),
            Preset::Hour => (10, 400),
            Preset::Cluster => (10, 1000),
        };
        let item_count =
            check_range("--items", self.item_count.unwrap_or(item_count), 1..=10_000_000)?;
        let row_count = check_range("--rows", self.row_count.unwrap_or(row_count), 1..=100_000)?;
        let (item_count, row_count) = (u64::from(item_count), u64::from(row_count));
        check_range("--items times --rows", item_count * row_count, 1..=MAX_NONZERO_COUNT)?;
        check_range("--tightness", self.tightness, 0.0..=1.0)?;
        // Keeps every total of weights or profits an exact f64.
        check_range("--max-weight", self.max_weight, 1..=(1 << 52) / item_count.max(row_count))?;

        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let mut builder = ModelBuilder::default();
        let mut weight_rows: Vec<Vec<u64>> = Vec::new();
        for row in 1..=row_count {
            let weights =
                Vec::from_iter((0..item_count).map(|_| rng.random_range(1..=self.max_weight)));
            let capacity = (weights.iter().sum::<u64>() as f64 * self.tightness).floor();
            builder.add_row(format!("capacity_{row}"), -INFINITY, capacity);
            weight_rows.push(weights);
        }
        for item in 0..item_count as usize {
            let weights = weight_rows.iter().map(|weights| weights[item]);
            let profit = self.draw_profit(&mut rng, weights.clone().sum::<u64>() / row_count);
            let entries = weights.map(|weight| weight as f64).enumerate();
            builder.add_column(format!("item_{}", item + 1), profit as f64, BINARY, entries);
        }
        Ok(builder
            .build(format!("knapsack_{row_count}x{item_count}_seed{}", self.seed), Sense::Maximize))
    }

    fn draw_profit(&self, rng: &mut impl Rng, mean_weight: u64) -> u64 {
        let range = self.max_weight;
        match self.correlation {
            Correlation::None => rng.random_range(1..=range),
            Correlation::Weak => mean_weight + rng.random_range(0..=range / 2),
            Correlation::AlmostStrong => {
                mean_weight + rng.random_range(range / 10 - range / 500..=range / 10 + range / 500)
            }
            Correlation::Strong => mean_weight + range / 10,
            Correlation::SubsetSum => mean_weight,
        }
    }
}
