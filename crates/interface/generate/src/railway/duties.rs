//! Candidate duties and the working-time rules.
//!
//! The pool is the union of many randomized greedy schedules, as a planner's pool is the union of
//! many pricing rounds. Its duties therefore fit together, yet no schedule in it is near optimal.

use std::collections::BTreeMap;

use rand::{Rng, seq::SliceRandom};

use super::timetable::{DAY, Minutes, Timetable};

const SIGN_ON_AND_OFF_TIME: Minutes = 30;
const MIN_CONNECTION_TIME: Minutes = 8;
const MAX_CONNECTION_TIME: Minutes = 240;
const MAX_DUTY_LENGTH: Minutes = 10 * 60;
const MAX_TIME_WITHOUT_BREAK: Minutes = 330;
const MIN_BREAK: Minutes = 30;
const GUARANTEED_PAID_TIME: Minutes = 6 * 60;
/// Costs are in minutes of base pay.
const FIXED_DUTY_COST: u32 = 240;
const LICENCE_COST: u32 = 25;
/// The next train is drawn from this many earliest connections.
const CONNECTION_CHOICE_COUNT: usize = 4;
const PASSENGER_RIDE_PROBABILITY: f64 = 0.15;
const EARLY_END_PROBABILITY: f64 = 0.06;
/// A small timetable may have fewer legal duties than requested.
const MAX_UNPRODUCTIVE_ROUND_COUNT: u32 = 100;

/// The number of locomotive classes that need a licence of their own.
pub(super) const LICENCE_COUNT: usize = 2;

#[derive(Clone)]
pub(super) struct Duty {
    pub depot: usize,
    pub licences: [bool; LICENCE_COUNT],
    pub trains: Vec<usize>,
}

impl Duty {
    /// The time by taxi or as a passenger, before the first and after the last train.
    fn compute_positioning_time(&self, timetable: &Timetable) -> Minutes {
        let [first, last] =
            [0, self.trains.len() - 1].map(|index| &timetable.trains[self.trains[index]]);
        timetable.compute_travel_time(self.depot, first.origin)
            + timetable.compute_travel_time(last.destination, self.depot)
    }

    /// The departure of the first train and the arrival of the last.
    fn get_span(&self, timetable: &Timetable) -> (Minutes, Minutes) {
        let last = self.trains[self.trains.len() - 1];
        (timetable.trains[self.trains[0]].departure, timetable.trains[last].arrival)
    }

    pub fn get_day(&self, timetable: &Timetable) -> usize {
        timetable.trains[self.trains[0]].get_day()
    }

    pub fn compute_length(&self, timetable: &Timetable) -> Minutes {
        let (start, end) = self.get_span(timetable);
        end - start + self.compute_positioning_time(timetable) + SIGN_ON_AND_OFF_TIME
    }

    pub fn compute_cost(&self, timetable: &Timetable) -> u32 {
        let (start, end) = self.get_span(timetable);
        let midnight = start / DAY * DAY;
        let night_time =
            (midnight + 6 * 60).saturating_sub(start) + end.saturating_sub(midnight + 22 * 60);
        FIXED_DUTY_COST
            + self.compute_length(timetable).max(GUARANTEED_PAID_TIME)
            + night_time / 2
            + self.compute_positioning_time(timetable)
            + self
                .licences
                .map(|has_licence| u32::from(has_licence) * LICENCE_COST)
                .iter()
                .sum::<u32>()
    }

    fn is_legal(&self, timetable: &Timetable) -> bool {
        let mut work_start = self.get_span(timetable).0;
        let has_legal_connections = self.trains.windows(2).all(|pair| {
            let (previous, next) = (&timetable.trains[pair[0]], &timetable.trains[pair[1]]);
            let connection_time = next.departure.saturating_sub(previous.arrival);
            if connection_time >= MIN_BREAK {
                work_start = next.departure;
            }
            (MIN_CONNECTION_TIME..=MAX_CONNECTION_TIME).contains(&connection_time)
                && next.arrival - work_start <= MAX_TIME_WITHOUT_BREAK
        });
        has_legal_connections
            && self.trains.iter().all(|&train| !timetable.trains[train].is_cancelled)
            && self.compute_length(timetable) <= MAX_DUTY_LENGTH
    }

    /// The first train and an FNV-1a hash of the content, so equal duties have equal names in all weeks.
    fn format_name(&self, timetable: &Timetable) -> String {
        let content = (self.licences.map(usize::from).into_iter().chain([self.depot]))
            .chain(self.trains.iter().copied())
            .flat_map(|number| (number as u32).to_le_bytes());
        let hash = content
            .fold(0x811c_9dc5u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
        format!("d_{}_{hash:08x}", timetable.trains[self.trains[0]].name)
    }
}

pub(super) struct DutyPool {
    /// In name order, which does not reveal the schedule that a duty came from.
    pub duties: BTreeMap<String, Duty>,
    /// One of the schedules of week 0. It sizes the depots.
    pub sample_schedule: Vec<Duty>,
    target_size: usize,
    has_licences: bool,
}

impl DutyPool {
    pub fn generate(
        rng: &mut impl Rng,
        timetable: &Timetable,
        target_size: usize,
        has_licences: bool,
    ) -> Self {
        let sample_schedule = ScheduleBuilder::new(timetable, has_licences).build_schedule(rng);
        let mut pool = Self { duties: BTreeMap::new(), sample_schedule, target_size, has_licences };
        pool.fill_pool(rng, timetable, |_| true);
        pool
    }

    /// Replaces the duties that a timetable change made illegal with duties on the changed trains.
    pub fn update_duties(
        &mut self,
        rng: &mut impl Rng,
        timetable: &Timetable,
        is_changed: &[bool],
    ) {
        self.duties.retain(|_, duty| duty.is_legal(timetable));
        self.fill_pool(rng, timetable, |duty| duty.trains.iter().any(|&train| is_changed[train]));
    }

    fn fill_pool(
        &mut self,
        rng: &mut impl Rng,
        timetable: &Timetable,
        is_candidate: impl Fn(&Duty) -> bool,
    ) {
        let builder = ScheduleBuilder::new(timetable, self.has_licences);
        let mut unproductive_round_count = 0;
        while self.duties.len() < self.target_size
            && unproductive_round_count < MAX_UNPRODUCTIVE_ROUND_COUNT
        {
            let previous_size = self.duties.len();
            let mut schedule = builder.build_schedule(rng);
            schedule.shuffle(rng);
            for duty in schedule.into_iter().filter(&is_candidate) {
                if self.duties.len() < self.target_size {
                    self.duties.insert(duty.format_name(timetable), duty);
                }
            }
            // A round that adds under 0.1% of the target shows that few new duties remain.
            let added_count = self.duties.len() - previous_size;
            unproductive_round_count += u32::from(added_count * 1000 <= self.target_size);
        }
    }
}

struct ScheduleBuilder<'a> {
    timetable: &'a Timetable,
    has_licences: bool,
    /// All running trains, and those that leave each station, by departure time.
    trains: Vec<usize>,
    departures: Vec<Vec<usize>>,
}

impl<'a> ScheduleBuilder<'a> {
    fn new(timetable: &'a Timetable, has_licences: bool) -> Self {
        let mut trains: Vec<usize> =
            timetable.iter_running_trains().map(|(index, _)| index).collect();
        trains.sort_by_key(|&train| timetable.trains[train].departure);
        let mut departures = vec![Vec::new(); timetable.stations.len()];
        for &train in &trains {
            departures[timetable.trains[train].origin].push(train);
        }
        Self { timetable, has_licences, trains, departures }
    }

    /// Starts a duty at each train that is still uncovered, in order of departure.
    fn build_schedule(&self, rng: &mut impl Rng) -> Vec<Duty> {
        let mut is_covered = vec![false; self.timetable.trains.len()];
        let mut schedule = Vec::new();
        for &first in &self.trains {
            if is_covered[first] {
                continue;
            }
            let train = &self.timetable.trains[first];
            let home = if rng.random_bool(0.85) { train.origin } else { train.destination };
            let mut duty = Duty {
                depot: self.timetable.stations[home].hub,
                licences: [(); LICENCE_COUNT].map(|()| self.has_licences && rng.random_bool(0.7)),
                trains: vec![first],
            };
            while !rng.random_bool(EARLY_END_PROBABILITY)
                && self.extend_duty(rng, &mut duty, &is_covered)
            {}
            duty.trains.iter().for_each(|&train| is_covered[train] = true);
            schedule.push(duty);
        }
        schedule
    }

    /// Appends one of the earliest legal connections; returns false if there is none.
    fn extend_duty(&self, rng: &mut impl Rng, duty: &mut Duty, is_covered: &[bool]) -> bool {
        let trains = &self.timetable.trains;
        let last = &trains[duty.trains[duty.trains.len() - 1]];
        let departures = &self.departures[last.destination];
        let first_index =
            departures.partition_point(|&train| trains[train].departure < last.arrival);
        let may_ride = rng.random_bool(PASSENGER_RIDE_PROBABILITY);
        let connections: Vec<usize> = (departures[first_index..].iter().copied())
            .take_while(|&train| trains[train].departure <= last.arrival + MAX_CONNECTION_TIME)
            .filter(|&train| !is_covered[train] || may_ride && !trains[train].is_partitioned)
            .filter(|&train| {
                duty.trains.push(train);
                let is_legal = duty.is_legal(self.timetable);
                duty.trains.pop();
                is_legal
            })
            .take(CONNECTION_CHOICE_COUNT)
            .collect();
        if !connections.is_empty() {
            let [a, b] = [(); 2].map(|()| rng.random_range(0..connections.len()));
            duty.trains.push(connections[a.min(b)]);
        }
        !connections.is_empty()
    }
}
