//! Seeded instance generators, and small random MIPs with an exact oracle.
//!
//! Invariants: the same options and seed give the same model. Every model of a [`Generator`] is
//! feasible and bounded, and none has a planted optimum.

mod builder;
mod knapsack;
pub mod planted;
mod railway;
pub mod random;
mod set_cover;

pub use knapsack::{Correlation, KnapsackOptions};
pub use railway::{CrewOptions, PairingOptions, RailOptions, TimetableOptions};
pub use set_cover::SetCoverOptions;
use shunter_model::Model;

/// Keeps a generated model within about 10 GB of memory.
const MAX_NONZERO_COUNT: u64 = 200_000_000;

/// A model family with its options: the subcommands of `shunter generate`.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Generator {
    /// Binary knapsack with one or more capacity rows
    Knapsack(KnapsackOptions),
    /// Weighted or unicost set cover
    SetCover(SetCoverOptions),
    /// Crew duties over a synthetic timetable, with depot capacities
    Crew(CrewOptions),
    /// Crew pairings as pure set cover, with very many columns
    Pairings(PairingOptions),
    /// Weekly crew and locomotive plan
    Rail(RailOptions),
}

impl Generator {
    pub fn generate_model(&self) -> Result<Model, GenerateError> {
        match self {
            Self::Knapsack(options) => options.generate_model(),
            Self::SetCover(options) => options.generate_model(),
            Self::Crew(options) => options.generate_model(),
            Self::Pairings(options) => options.generate_model(),
            Self::Rail(options) => options.generate_model(),
        }
    }

    /// Parses the arguments of `shunter generate`, such as `rail --variables 2000 --seed 1`.
    pub fn parse_arguments(arguments: &str) -> Result<Self, clap::Error> {
        #[derive(clap::Parser)]
        #[command(no_binary_name = true)]
        struct Arguments {
            #[command(subcommand)]
            generator: Generator,
        }
        <Arguments as clap::Parser>::try_parse_from(arguments.split_whitespace())
            .map(|arguments| arguments.generator)
    }
}

/// A size, named after the rough time to a proven optimum. The time varies widely between seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Preset {
    /// About a second on one core
    Second,
    /// About a minute on one core
    Minute,
    /// About an hour on one core (extrapolated)
    Hour,
    /// Hours on 1,000 cores (extrapolated)
    Cluster,
}

/// An option is out of range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct GenerateError(String);

fn check_range<T: PartialOrd + std::fmt::Display>(
    option: &str,
    value: T,
    range: std::ops::RangeInclusive<T>,
) -> Result<T, GenerateError> {
    if range.contains(&value) {
        return Ok(value);
    }
    let (minimum, maximum) = range.into_inner();
    Err(GenerateError(format!("{option} is {value}; it must be from {minimum} to {maximum}")))
}
