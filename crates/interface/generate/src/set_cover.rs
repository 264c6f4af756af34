//! Set cover. Without skew, this is the family of Balas and Ho and of Beasley.

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Model, Sense};

use crate::{
    GenerateError, MAX_NONZERO_COUNT, Preset,
    builder::{BINARY, INFINITY, ModelBuilder},
    check_range,
};

#[derive(Clone, Debug, clap::Args)]
pub struct SetCoverOptions {
    /// Random seed
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Sets --rows, --columns and --density, for the default costs
    #[arg(long, value_enum, default_value_t = Preset::Second)]
    pub preset: Preset,
    /// Number of elements to cover
    #[arg(long = "rows", value_name = "COUNT")]
    pub row_count: Option<u32>,
    /// Number of sets
    #[arg(long = "columns", value_name = "COUNT")]
    pub column_count: Option<u32>,
    /// Fraction of the matrix that is nonzero
    #[arg(long)]
    pub density: Option<f64>,
    /// Costs are uniform from 1 to this value; 1 is unicost, which is much harder
    #[arg(long, default_value_t = 100)]
    pub max_cost: u32,
    /// The k-th most frequent row has a frequency proportional to k^-SKEW
    #[arg(long, default_value_t = 0.0)]
    pub skew: f64,
}

impl SetCoverOptions {
    pub fn generate_model(&self) -> Result<Model, GenerateError> {
        let (row_count, column_count, density) = match self.preset {
            Preset::Second => (500, 5000, 0.1),
            Preset::Minute => (800, 8000, 0.08),
            Preset::Hour => (1000, 10_000, 0.05),
            Preset::Cluster => (1500, 15_000, 0.04),
        };
        let row_count = check_range("--rows", self.row_count.unwrap_or(row_count), 1..=10_000_000)?;
        let column_count =
            check_range("--columns", self.column_count.unwrap_or(column_count), 2..=10_000_000)?;
        let density = check_range("--density", self.density.unwrap_or(density), 0.0..=1.0)?;
        let nonzero_count = f64::from(row_count) * f64::from(column_count) * density;
        check_range("the nonzero count", nonzero_count as u64, 0..=MAX_NONZERO_COUNT)?;
        check_range("--max-cost", self.max_cost, 1..=1_000_000_000)?;
        check_range("--skew", self.skew, 0.0..=4.0)?;

        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let mut weights =
            Vec::from_iter((1..=row_count).map(|rank| f64::from(rank).powf(-self.skew)));
        weights.shuffle(&mut rng);
        let scale = nonzero_count / weights.iter().sum::<f64>();
        let mut builder = ModelBuilder::default();
        let mut sets = vec![Vec::new(); column_count as usize];
        for (index, weight) in weights.into_iter().enumerate() {
            let row = builder.add_row(format!("element_{}", index + 1), 1.0, INFINITY);
            let set_count = ((weight * scale).round() as usize).clamp(2, sets.len());
            for set in rand::seq::index::sample(&mut rng, sets.len(), set_count) {
                sets[set].push(row);
            }
        }
        for (index, mut rows) in sets.into_iter().enumerate() {
            if rows.is_empty() {
                rows.push(rng.random_range(0..row_count as usize));
            }
            let cost = f64::from(rng.random_range(1..=self.max_cost));
            let entries = rows.into_iter().map(|row| (row, 1.0));
            builder.add_column(format!("set_{}", index + 1), cost, BINARY, entries);
        }
        let name = format!("set_cover_{row_count}x{column_count}_seed{}", self.seed);
        Ok(builder.build(name, Sense::Minimize))
    }
}
