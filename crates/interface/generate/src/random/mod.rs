//! Small random MIPs and their exact answers, for property tests.
//!
//! ```
//! use shunter_generate::random::{RandomOptions, generate_random_model, solve_by_enumeration};
//!
//! let model = generate_random_model(7, &RandomOptions::default());
//! if let Some(mut optimum) = solve_by_enumeration(&model.problem).into_optimum() {
//!     let objective = shunter_acceptance::accept_solution(&model.problem, &mut optimum.values).unwrap();
//!     assert!((objective - optimum.objective).abs() < 1e-6);
//! }
//! ```

mod enumerate;
mod exact_lp;

pub use enumerate::{Answer, Optimum, enumerate_feasible_points, solve_by_enumeration};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Model, ProblemBuilder, Sense};

const INFINITY: f64 = f64::INFINITY;

/// Upper limits on the size, and the features that may occur. The seed chooses among them.
#[derive(Clone, Copy, Debug)]
pub struct RandomOptions {
    pub max_integer_count: usize,
    pub max_continuous_count: usize,
    /// Rows that express a big-M link or imply a column bound come on top.
    pub max_row_count: usize,
    /// Limits the product of the integer domain sizes, and so the oracle's time.
    pub max_point_count: u64,
    pub allows_general_integers: bool,
    /// Continuous columns may be unbounded, and an integer column's bound may be only implied by a row.
    pub allows_infinite_bounds: bool,
    /// Big-M rows up to 1e9, and pure integer models with coefficients near 1e10.
    pub allows_large_coefficients: bool,
}

impl Default for RandomOptions {
    fn default() -> Self {
        Self {
            max_integer_count: 10,
            max_continuous_count: 3,
            max_row_count: 6,
            max_point_count: 4096,
            allows_general_integers: true,
            allows_infinite_bounds: true,
            allows_large_coefficients: true,
        }
    }
}

struct RandomModelBuilder {
    rng: Xoshiro256PlusPlus,
    options: RandomOptions,
    problem: ProblemBuilder,
    /// A point within the column bounds. Most rows are placed near it, so that most models are feasible.
    anchor: Vec<f64>,
    has_large_coefficients: bool,
    /// Coefficients are multiples of this power of two, so every activity at `anchor` is exact.
    granularity: f64,
}

/// Returns a model with equality, inequality and range rows. It may be infeasible, unbounded or a
/// maximization. [`solve_by_enumeration`] can always solve it.
pub fn generate_random_model(seed: u64, options: &RandomOptions) -> Model {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let has_large_coefficients = options.allows_large_coefficients && rng.random_bool(0.12);
    let granularity = if !has_large_coefficients && rng.random_bool(0.3) { 0.25 } else { 1.0 };
    let mut builder = RandomModelBuilder {
        rng,
        options: *options,
        problem: ProblemBuilder::default(),
        anchor: Vec::new(),
        has_large_coefficients,
        granularity,
    };
    builder.add_columns();
    for _ in 0..builder.draw_count(options.max_row_count) {
        builder.add_row();
    }
    if options.allows_large_coefficients && !has_large_coefficients && builder.rng.random_bool(0.3)
    {
        builder.add_big_m_rows();
    }
    if options.allows_infinite_bounds && builder.rng.random_bool(0.2) {
        builder.move_bound_to_row();
    }
    if builder.rng.random_bool(0.3) {
        builder.problem.objective_offset = builder.draw_integer(-40, 40) * 0.5;
    }
    let sense = if builder.rng.random_bool(0.5) { Sense::Maximize } else { Sense::Minimize };
    let problem = builder.problem.build();
    Model {
        name: format!("random_{seed}"),
        sense,
        column_names: (1..=problem.column_count()).map(|index| format!("x{index}")).collect(),
        row_names: (1..=problem.row_count()).map(|index| format!("r{index}")).collect(),
        problem,
    }
}

impl RandomModelBuilder {
    fn draw_integer(&mut self, minimum: i64, maximum: i64) -> f64 {
        self.rng.random_range(minimum..=maximum) as f64
    }

    /// Draws from `0..=maximum`, favouring large counts.
    fn draw_count(&mut self, maximum: usize) -> usize {
        self.rng.random_range(0..=maximum).max(self.rng.random_range(0..=maximum))
    }

    fn draw_coefficient(&mut self) -> f64 {
        if self.has_large_coefficients {
            // Nearly equal values differ by less than any relative tolerance.
            let spread = if self.rng.random_bool(0.5) { 3 } else { 1_000_000_000 };
            self.draw_integer(1, 4) * 2.5e9 + self.draw_integer(-spread, spread)
        } else {
            self.draw_integer(1, (9.0 / self.granularity) as i64) * self.granularity
        }
    }

    fn draw_sign(&mut self, negative_probability: f64) -> f64 {
        if self.rng.random_bool(negative_probability) { -1.0 } else { 1.0 }
    }

    fn add_column(&mut self, lower: f64, upper: f64, is_integer: bool) -> usize {
        let anchor = self.draw_integer(lower as i64, upper as i64);
        self.anchor.push(anchor);
        let has_cost = self.rng.random_bool(0.85);
        let cost = if has_cost { self.draw_sign(0.5) * self.draw_coefficient() } else { 0.0 };
        self.problem.add_column(cost, lower, upper, is_integer)
    }

    fn add_columns(&mut self) {
        let mut integer_count = self.draw_count(self.options.max_integer_count);
        let is_pure_integer = self.has_large_coefficients || self.rng.random_bool(0.4);
        let mut continuous_count = match self.options.max_integer_count {
            1.. if is_pure_integer => 0,
            _ => self.draw_count(self.options.max_continuous_count),
        };
        if self.options.max_integer_count == 0 {
            (self.has_large_coefficients, continuous_count) = (false, continuous_count.max(1));
        } else if continuous_count == 0 {
            integer_count = integer_count.max(1);
        }
        let has_general_integers =
            self.options.allows_general_integers && self.rng.random_bool(0.5);
        // Each assignment of a mixed model costs the oracle a rational LP.
        let mut point_budget =
            self.options.max_point_count / if continuous_count > 0 { 16 } else { 1 };
        while integer_count + continuous_count > 0 {
            if self.rng.random_range(0..integer_count + continuous_count) < continuous_count {
                continuous_count -= 1;
                self.add_continuous_column();
                continue;
            }
            integer_count -= 1;
            let is_general = has_general_integers && self.rng.random_bool(0.4);
            let (lower, size) = if is_general {
                (self.draw_integer(-4, 2), self.rng.random_range(1..=8))
            } else {
                (0.0, 2)
            };
            let size = size.min(point_budget.max(1));
            point_budget /= size;
            self.add_column(lower, lower + (size - 1) as f64, true);
        }
    }

    fn add_continuous_column(&mut self) {
        let lower = if self.rng.random_bool(0.6) { 0.0 } else { self.draw_integer(-6, 3) };
        let upper = lower + self.draw_integer(0, 12);
        let column = self.add_column(lower, upper, false);
        if self.options.allows_infinite_bounds && self.rng.random_bool(0.2) {
            self.problem.column_lower[column] = -INFINITY;
        }
        if self.options.allows_infinite_bounds && self.rng.random_bool(0.4) {
            self.problem.column_upper[column] = INFINITY;
        }
    }

    fn add_row(&mut self) {
        let density = *[0.3, 0.6, 1.0].choose(&mut self.rng).expect("the array is not empty");
        let negative_probability = if self.rng.random_bool(0.5) { 0.0 } else { 0.4 };
        // Unit rows give cliques, covers and flow conservation.
        let is_unit = self.rng.random_bool(0.25);
        let mut entries = Vec::new();
        for column in 0..self.anchor.len() {
            if self.rng.random_bool(density) {
                let magnitude = if is_unit { 1.0 } else { self.draw_coefficient() };
                entries.push((column, self.draw_sign(negative_probability) * magnitude));
            }
        }
        let mut center: f64 =
            entries.iter().map(|&(column, value)| value * self.anchor[column]).sum();
        if self.rng.random_bool(0.15) {
            center += self.draw_integer(-5, 5) * self.granularity;
        }
        let [lower_slack, upper_slack] = [(); 2].map(|()| match self.rng.random_range(0..3) {
            0 => 0.0,
            1 if !is_unit => self.draw_coefficient(),
            _ => self.granularity,
        });
        let (lower, upper) = match self.rng.random_range(0..10) {
            0..4 => (-INFINITY, center + upper_slack),
            4..7 => (center - lower_slack, INFINITY),
            7 => (center, center),
            _ => (center - lower_slack, center + upper_slack),
        };
        self.problem.add_row(lower, upper, entries);
    }

    /// Adds `x <= M y` for some columns `x` and one binary `y`.
    fn add_big_m_rows(&mut self) {
        let problem = &self.problem;
        let is_binary = |&column: &usize| {
            problem.is_integer[column]
                && (problem.column_lower[column], problem.column_upper[column]) == (0.0, 1.0)
        };
        let Some(indicator) = (0..self.anchor.len()).find(is_binary) else { return };
        for column in (0..self.anchor.len()).filter(|&column| column != indicator) {
            if self.rng.random_bool(if self.problem.is_integer[column] { 0.2 } else { 0.7 }) {
                let big_m = 10u64.pow(self.rng.random_range(3..=9)) as f64;
                self.problem.add_row(-INFINITY, 0.0, [(column, 1.0), (indicator, -big_m)]);
            }
        }
    }

    /// Removes the upper bound of one integer column, and implies it with a row over two columns.
    fn move_bound_to_row(&mut self) {
        let integers: Vec<usize> =
            (0..self.anchor.len()).filter(|&column| self.problem.is_integer[column]).collect();
        let [other, .., column] = integers[..] else { return };
        let upper = std::mem::replace(&mut self.problem.column_upper[column], INFINITY);
        let limit = 3.0 * upper + self.problem.column_lower[other] + 2.0;
        self.problem.add_row(-INFINITY, limit, [(column, 3.0), (other, 1.0)]);
    }
}
