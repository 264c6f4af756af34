//! Crew and locomotive planning over a synthetic timetable. `docs/user/generators.md` states the model.
//!
//! Invariants: agency drivers, light engine moves and leasing make every model feasible. A name
//! denotes the same train, duty or depot in every week of one seed.

mod crew;
mod duties;
mod locomotives;
mod pairings;
mod timetable;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Model, Sense};

pub use self::pairings::PairingOptions;
use self::{crew::Staffing, duties::DutyPool, timetable::Timetable};
use crate::{GenerateError, builder::ModelBuilder, check_range};

/// The options that `crew` and `rail` share.
#[derive(Clone, Debug, clap::Args)]
pub struct TimetableOptions {
    /// Random seed
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Week N is week N-1 with some trains retimed, cancelled or added; names stay the same
    #[arg(long, default_value_t = 0)]
    pub week: u32,
    /// Percentage of the trains that change from one week to the next
    #[arg(long, default_value_t = 3.0)]
    pub changed_percent: f64,
    /// Percentage of the trains that no second crew may ride (partitioning rows)
    #[arg(long, default_value_t = 30.0)]
    pub partition_percent: f64,
}

#[derive(Clone, Debug, clap::Args)]
pub struct CrewOptions {
    #[command(flatten)]
    pub timetable: TimetableOptions,
    /// Number of candidate duties, which is the number of variables
    #[arg(long = "duties", value_name = "COUNT", default_value_t = 3000)]
    pub duty_count: u32,
    /// Candidate duties per train; fewer give more rows
    #[arg(long, default_value_t = 30)]
    pub duties_per_train: u32,
    /// Days in the timetable
    #[arg(long = "days", value_name = "COUNT", default_value_t = 1)]
    pub day_count: u32,
}

#[derive(Clone, Debug, clap::Args)]
pub struct RailOptions {
    #[command(flatten)]
    pub timetable: TimetableOptions,
    /// Number of variables; 400000 is the full size
    #[arg(long = "variables", value_name = "COUNT", default_value_t = 2000)]
    pub variable_count: u32,
    /// Candidate duties per train; fewer give more rows
    #[arg(long, default_value_t = 7)]
    pub duties_per_train: u32,
}

/// The timetable and duties of the requested week, with the staffing of week 0.
struct WeeklyPlan {
    timetable: Timetable,
    pool: DutyPool,
    staffing: Staffing,
}

impl TimetableOptions {
    fn create_timetable(
        &self,
        train_count: u32,
        day_count: u32,
    ) -> Result<(Timetable, Xoshiro256PlusPlus), GenerateError> {
        check_range("--week", self.week, 0..=520)?;
        check_range("--changed-percent", self.changed_percent, 0.0..=50.0)?;
        let partition_percent =
            check_range("--partition-percent", self.partition_percent, 0.0..=100.0)?;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let timetable =
            Timetable::generate(&mut rng, train_count, day_count, partition_percent / 100.0);
        Ok((timetable, rng))
    }

    fn plan_week(
        &self,
        rng: &mut Xoshiro256PlusPlus,
        mut timetable: Timetable,
        mut pool: DutyPool,
    ) -> WeeklyPlan {
        let staffing = Staffing::from_schedules(rng, &timetable, &pool);
        for week in 1..=self.week {
            let is_changed = timetable.change_trains(rng, week, self.changed_percent / 100.0);
            pool.update_duties(rng, &timetable, &is_changed);
        }
        WeeklyPlan { timetable, pool, staffing }
    }

    fn format_model_name(&self, family: &str, size: u32) -> String {
        format!("{family}_{size}_seed{}_week{}", self.seed, self.week)
    }
}

impl CrewOptions {
    pub fn generate_model(&self) -> Result<Model, GenerateError> {
        let duty_count = check_range("--duties", self.duty_count, 100..=10_000_000)?;
        let train_count =
            duty_count / check_range("--duties-per-train", self.duties_per_train, 2..=1000)?;
        let day_count = check_range("--days", self.day_count, 1..=7)?;
        let (timetable, mut rng) = self.timetable.create_timetable(train_count, day_count)?;
        // Each train also has an agency duty.
        let pool_size = (duty_count as usize).saturating_sub(timetable.trains.len());
        let pool = DutyPool::generate(&mut rng, &timetable, pool_size, false);
        let plan = self.timetable.plan_week(&mut rng, timetable, pool);
        let mut builder = ModelBuilder::default();
        crew::add_crew(&mut builder, &plan, None);
        Ok(builder.build(self.timetable.format_model_name("crew", duty_count), Sense::Minimize))
    }
}

impl RailOptions {
    pub fn generate_model(&self) -> Result<Model, GenerateError> {
        /// Haul, parking and light engine variables, and the agency duty.
        const OTHER_VARIABLES_PER_TRAIN: u32 = 7;
        let variable_count = check_range("--variables", self.variable_count, 1000..=10_000_000)?;
        let duties_per_train = check_range("--duties-per-train", self.duties_per_train, 2..=1000)?;
        let train_count = variable_count / (duties_per_train + OTHER_VARIABLES_PER_TRAIN);
        let (timetable, mut rng) = self.timetable.create_timetable(train_count, 7)?;
        let fleet = locomotives::estimate_fleet(&timetable);

        let mut without_duties = ModelBuilder::default();
        locomotives::add_locomotives(&mut without_duties, &timetable, &fleet);
        let other_count =
            without_duties.column_count() + timetable.trains.len() + timetable.depot_count;
        let pool_size = (variable_count as usize).saturating_sub(other_count);
        let pool = DutyPool::generate(&mut rng, &timetable, pool_size, true);
        let plan = self.timetable.plan_week(&mut rng, timetable, pool);

        let mut builder = ModelBuilder::default();
        let licence_rows = locomotives::add_locomotives(&mut builder, &plan.timetable, &fleet);
        crew::add_crew(&mut builder, &plan, Some(&licence_rows));
        Ok(builder.build(self.timetable.format_model_name("rail", variable_count), Sense::Minimize))
    }
}
