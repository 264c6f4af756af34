//! A network of hubs and branch lines, and the trains on it.

use rand::Rng;

/// Minutes since midnight of the first day.
pub(super) type Minutes = u32;

pub(super) const DAY: Minutes = 24 * 60;
pub(super) const DAY_NAMES: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
/// No train departs in the night gap between these times of day.
const FIRST_DEPARTURE: Minutes = 5 * 60;
const LAST_DEPARTURE: Minutes = 23 * 60;
/// Coordinates are in minutes of running time.
const HUB_SPACING: i32 = 50;
const LINES_PER_HUB: usize = 5;
const DAILY_TRAINS_PER_LINE: u32 = 26;
const WEEKEND_SERVICE_PROBABILITY: f64 = 0.75;

pub(super) struct Station {
    pub name: String,
    position: (i32, i32),
    /// The hub of its region. A hub's index is also its depot's index.
    pub hub: usize,
}

pub(super) struct Line {
    pub ends: [usize; 2],
    pub running_time: Minutes,
    pub is_electrified: bool,
    /// Its share of the trains, relative to other lines.
    weight: u32,
}

#[derive(Clone)]
pub(super) struct Train {
    pub name: String,
    pub line: usize,
    pub origin: usize,
    pub destination: usize,
    pub departure: Minutes,
    pub arrival: Minutes,
    /// In units of 100 kW.
    pub required_power: u32,
    /// Exactly one crew may be on board.
    pub is_partitioned: bool,
    /// A cancelled train keeps its index.
    pub is_cancelled: bool,
}

pub(super) struct Timetable {
    pub day_count: u32,
    /// The first `depot_count` stations are the hubs.
    pub depot_count: usize,
    pub stations: Vec<Station>,
    pub lines: Vec<Line>,
    pub trains: Vec<Train>,
}

impl Train {
    pub fn get_day(&self) -> usize {
        (self.departure / DAY) as usize
    }

    /// Moves the train by `shift` minutes, within its day's service hours.
    fn shift_times(&mut self, shift: i32) {
        let time_of_day = (self.departure % DAY).saturating_add_signed(shift);
        let departure =
            self.departure / DAY * DAY + time_of_day.clamp(FIRST_DEPARTURE, LAST_DEPARTURE);
        (self.departure, self.arrival) = (departure, departure + self.arrival - self.departure);
    }
}

impl Timetable {
    /// Generates about `train_count` trains over `day_count` days.
    pub fn generate(
        rng: &mut impl Rng,
        train_count: u32,
        day_count: u32,
        partition_probability: f64,
    ) -> Self {
        let weekend_day_count = f64::from(day_count.saturating_sub(5));
        let daily_train_count = f64::from(train_count)
            / (f64::from(day_count) - weekend_day_count * (1.0 - WEEKEND_SERVICE_PROBABILITY));
        let line_count = (daily_train_count as u32 / DAILY_TRAINS_PER_LINE).max(2) as usize;
        let depot_count = line_count.div_ceil(LINES_PER_HUB).max(2);
        let mut timetable = Self {
            day_count,
            depot_count,
            stations: Vec::new(),
            lines: Vec::new(),
            trains: Vec::new(),
        };
        timetable.add_hubs(rng);
        while timetable.lines.len() < line_count {
            timetable.add_branch_line(rng);
        }
        let total_weight: u32 = timetable.lines.iter().map(|line| line.weight).sum();
        for line in 0..timetable.lines.len() {
            let share = f64::from(timetable.lines[line].weight) / f64::from(total_weight);
            let service_count = ((daily_train_count * share / 2.0).round() as u32).max(1);
            for direction in 0..2 {
                timetable.add_services(rng, line, direction, service_count, partition_probability);
            }
        }
        timetable
    }

    /// The travel time between any two stations by road, or as a passenger.
    pub fn compute_travel_time(&self, from: usize, to: usize) -> Minutes {
        let (a, b) = (self.stations[from].position, self.stations[to].position);
        ((a.0 - b.0).pow(2) + (a.1 - b.1).pow(2)).isqrt() as Minutes
    }

    pub fn iter_running_trains(&self) -> impl Iterator<Item = (usize, &Train)> {
        self.trains.iter().enumerate().filter(|(_, train)| !train.is_cancelled)
    }

    fn add_line(&mut self, ends: [usize; 2], is_electrified: bool, weight: u32) {
        let running_time = 10 + self.compute_travel_time(ends[0], ends[1]);
        self.lines.push(Line { ends, running_time, is_electrified, weight });
    }

    /// Places the hubs on a perturbed grid, with trunk lines between neighbours.
    fn add_hubs(&mut self, rng: &mut impl Rng) {
        let width = (self.depot_count - 1).isqrt() + 1;
        for hub in 0..self.depot_count {
            let [x, y] = [hub % width, hub / width]
                .map(|index| index as i32 * HUB_SPACING + rng.random_range(-14..=14));
            self.stations.push(Station { name: format!("hub{}", hub + 1), position: (x, y), hub });
            let left = (hub % width > 0).then(|| hub - 1);
            for neighbour in left.into_iter().chain(hub.checked_sub(width)) {
                self.add_line([neighbour, hub], rng.random_bool(0.9), rng.random_range(4..=8));
            }
        }
    }

    fn add_branch_line(&mut self, rng: &mut impl Rng) {
        // The minimum of two draws makes some hubs much busier than others.
        let hub = rng.random_range(0..self.depot_count).min(rng.random_range(0..self.depot_count));
        let [dx, dy] =
            [(); 2].map(|()| rng.random_range(8..=32) * if rng.random() { 1 } else { -1 });
        let (x, y) = self.stations[hub].position;
        let name = format!("stn{}", self.stations.len() + 1);
        self.stations.push(Station { name, position: (x + dx, y + dy), hub });
        self.add_line(
            [hub, self.stations.len() - 1],
            rng.random_bool(0.55),
            rng.random_range(2..=6),
        );
    }

    /// Adds evenly spread daily services in one direction of a line.
    fn add_services(
        &mut self,
        rng: &mut impl Rng,
        line_index: usize,
        direction: usize,
        service_count: u32,
        partition_probability: f64,
    ) {
        let line = &self.lines[line_index];
        let span = LAST_DEPARTURE - FIRST_DEPARTURE;
        for service in 0..service_count {
            let time_of_day =
                FIRST_DEPARTURE + (service * span + rng.random_range(0..span)) / service_count;
            let is_freight = rng.random_bool(0.3);
            let running_time = line.running_time * if is_freight { 13 } else { 10 } / 10;
            let is_partitioned = rng.random_bool(partition_probability);
            let power_range = match (is_freight, line.is_electrified) {
                (false, true) => 20..=50,
                (false, false) => 12..=30,
                (true, true) => 45..=120,
                (true, false) => 25..=64,
            };
            for day in 0..self.day_count {
                if day >= 5 && !rng.random_bool(WEEKEND_SERVICE_PROBABILITY) {
                    continue;
                }
                let (direction_name, day_name) = (["a", "b"][direction], DAY_NAMES[day as usize]);
                self.trains.push(Train {
                    name: format!("L{}{direction_name}{}{day_name}", line_index + 1, service + 1),
                    line: line_index,
                    origin: line.ends[direction],
                    destination: line.ends[1 - direction],
                    departure: day * DAY + time_of_day,
                    arrival: day * DAY + time_of_day + running_time,
                    required_power: rng.random_range(power_range.clone()),
                    is_partitioned,
                    is_cancelled: false,
                });
            }
        }
    }

    /// Retimes, cancels or duplicates `fraction` of the trains. Returns which trains are new or changed.
    pub fn change_trains(&mut self, rng: &mut impl Rng, week: u32, fraction: f64) -> Vec<bool> {
        let running: Vec<usize> = self.iter_running_trains().map(|(index, _)| index).collect();
        let change_count = (running.len() as f64 * fraction).ceil() as usize;
        let mut is_changed = vec![false; self.trains.len()];
        for (number, choice) in
            rand::seq::index::sample(rng, running.len(), change_count).iter().enumerate()
        {
            let index = running[choice];
            let shift = rng.random_range(5..=45) * if rng.random() { 1 } else { -1 };
            match rng.random_range(0..5) {
                0 => {
                    let mut extra = self.trains[index].clone();
                    extra.name = format!("W{week}x{}{}", number + 1, DAY_NAMES[extra.get_day()]);
                    extra.shift_times(shift);
                    self.trains.push(extra);
                    is_changed.push(true);
                    continue;
                }
                1 => self.trains[index].is_cancelled = true,
                _ => self.trains[index].shift_times(shift),
            }
            is_changed[index] = true;
        }
        is_changed
    }
}
