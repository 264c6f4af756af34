//! Crew pairing as pure set cover, in the shape of OR-Library's `rail` instances: few rows, very many
//! columns, and costs of 1 or 2 days.

use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Model, Sense};

use crate::{
    GenerateError,
    builder::{BINARY, INFINITY, ModelBuilder},
    check_range,
};

const DAY_MINUTES: u32 = 1440;
const TRIPS_PER_STATION: usize = 60;
/// The stations lie on a ring, and a trip passes at most this many.
const MAX_HOP_COUNT: usize = 3;
/// A crew continues with one of this many next departures.
const SUCCESSOR_COUNT: usize = 6;
const ONE_DAY_PROBABILITY: f64 = 0.02;

#[derive(Clone, Debug, clap::Args)]
pub struct PairingOptions {
    /// Random seed
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Number of daily trips (rows)
    #[arg(long = "trips", value_name = "COUNT", default_value_t = 400)]
    pub trip_count: usize,
    /// Number of candidate pairings (columns) for each trip; 4000 trips give the full size
    #[arg(long, value_name = "COUNT", default_value_t = 250)]
    pub pairings_per_trip: usize,
    /// How unevenly the pairings use the trips. The default resembles real railways, and 0 is much harder
    #[arg(long, default_value_t = 2.0)]
    pub skew: f64,
}

struct Trip {
    origin: usize,
    destination: usize,
    departure: u32,
    /// The minute at which the crew is free again.
    release: u32,
}

impl PairingOptions {
    pub fn generate_model(&self) -> Result<Model, GenerateError> {
        let trip_count = check_range("--trips", self.trip_count, 1..=1_000_000)?;
        check_range("--pairings-per-trip", self.pairings_per_trip, 1..=10_000_000 / trip_count)?;
        check_range("--skew", self.skew, 0.0..=8.0)?;
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let (successors, mut builder) = (list_successors(trip_count, rng), ModelBuilder::default());
        let draw_weight = |_| (-rng.random_range(1e-9..0.999_999_f64).ln()).powf(self.skew);
        let weights: Vec<_> = (0..trip_count).map(draw_weight).collect();
        let first_trips = WeightedIndex::new(&weights).expect("the weights are positive");
        for trip in 1..=trip_count {
            builder.add_row(format!("trip_{trip}"), 1.0, INFINITY);
        }
        for index in 0..trip_count * self.pairings_per_trip {
            let (cost, lengths) =
                if rng.random_bool(ONE_DAY_PROBABILITY) { (1.0, 3..=6) } else { (2.0, 10..=12) };
            let length = rng.random_range(lengths);
            let first_trip = if index < trip_count { index } else { rng.sample(&first_trips) };
            let walk = std::iter::successors(Some(first_trip), |&trip| {
                successors[trip].choose_weighted(rng, |&next| weights[next]).ok().copied()
            });
            let mut trips: Vec<_> = walk.take(length).collect();
            trips.sort_unstable();
            trips.dedup();
            builder.add_column(
                format!("pairing_{}", index + 1),
                cost,
                BINARY,
                trips.into_iter().map(|trip| (trip, 1.0)),
            );
        }
        Ok(builder.build(format!("pairings_{trip_count}_seed{}", self.seed), Sense::Minimize))
    }
}

/// Draws the trips in pairs of opposite directions, and returns those that can follow each.
fn list_successors(trip_count: usize, rng: &mut impl Rng) -> Vec<Vec<usize>> {
    let station_count = trip_count / TRIPS_PER_STATION + MAX_HOP_COUNT + 1;
    let (mut trips, mut departures) = (Vec::<Trip>::new(), vec![Vec::new(); station_count]);
    for index in 0..trip_count {
        let first = rng.random_range(0..station_count);
        let (origin, destination) = match trips.last() {
            Some(outward) if index % 2 == 1 => (outward.destination, outward.origin),
            _ => (first, (first + rng.random_range(1..=MAX_HOP_COUNT)) % station_count),
        };
        let departure = rng.random_range(0..DAY_MINUTES);
        let release = (departure + rng.random_range(40..140)) % DAY_MINUTES;
        trips.push(Trip { origin, destination, departure, release });
        departures[origin].push(index);
    }
    let list_next = |trip: &Trip| {
        let mut next = departures[trip.destination].clone();
        next.sort_by_key(|&other| {
            (trips[other].departure + DAY_MINUTES - trip.release) % DAY_MINUTES
        });
        next.truncate(SUCCESSOR_COUNT);
        next
    };
    trips.iter().map(list_next).collect()
}
