//! Integer locomotive flow by class on a cyclic weekly time-space network.
//!
//! A station has one node per departure and class, and one at the end of the week. An arriving
//! locomotive joins the first node after its turnaround. Only parking arcs cross the end of the week,
//! so their flow is the fleet in use.

use super::{
    duties::LICENCE_COUNT,
    timetable::{DAY, DAY_NAMES, Line, Minutes, Timetable},
};
use crate::builder::{Domain, INFINITY, ModelBuilder};

pub(super) const MAX_CLASS_COUNT_PER_TRAIN: f64 = 2.0;
const MAX_CONSIST_SIZE: f64 = 3.0;
const TURNAROUND_TIME: Minutes = 25;
/// Light engines run in the night gap, at 02:00 after each service day.
const LIGHT_MOVE_TIME: Minutes = DAY + 2 * 60;
const LIGHT_MOVE_BASE_COST: u32 = 150;

/// For each train and licence, the row that allows the class only with a licensed crew.
pub(super) type LicenceRows = Vec<[Option<usize>; LICENCE_COUNT]>;

struct Class {
    name: &'static str,
    /// In units of 100 kW.
    power: u32,
    cost_per_hour: u32,
    weekly_cost: f64,
    runs_on_electrified_lines: bool,
    runs_on_other_lines: bool,
    licence: Option<usize>,
}

/// Two heavy locomotives can haul every train on their kind of line.
#[rustfmt::skip]
const CLASSES: [Class; 4] = [
    Class { name: "E42", power: 42, cost_per_hour: 60, weekly_cost: 2600.0, runs_on_electrified_lines: true, runs_on_other_lines: false, licence: None },
    Class { name: "E64", power: 64, cost_per_hour: 82, weekly_cost: 3500.0, runs_on_electrified_lines: true, runs_on_other_lines: false, licence: Some(0) },
    Class { name: "D22", power: 22, cost_per_hour: 58, weekly_cost: 1700.0, runs_on_electrified_lines: false, runs_on_other_lines: true, licence: None },
    Class { name: "D33", power: 33, cost_per_hour: 76, weekly_cost: 2200.0, runs_on_electrified_lines: true, runs_on_other_lines: true, licence: Some(1) },
];

impl Class {
    fn can_run_on(&self, line: &Line) -> bool {
        if line.is_electrified { self.runs_on_electrified_lines } else { self.runs_on_other_lines }
    }
}

/// A train or a light engine move that a class can make.
struct Movement {
    name: String,
    origin: usize,
    destination: usize,
    departure: Minutes,
    arrival: Minutes,
    base_cost: u32,
    domain: Domain,
    /// The entries outside the flow rows.
    entries: Vec<(usize, f64)>,
}

/// Returns the owned locomotives of each class: somewhat fewer than the running hours need.
pub(super) fn estimate_fleet(timetable: &Timetable) -> [f64; CLASSES.len()] {
    const WEEKLY_RUNNING_MINUTES: f64 = 60.0 * 60.0;
    let mut running_minutes = [0.0; CLASSES.len()];
    for train in &timetable.trains {
        let line = &timetable.lines[train.line];
        let classes = CLASSES.iter().enumerate().filter(|(_, class)| class.can_run_on(line));
        let share = 1.0 / classes.clone().count() as f64;
        for (index, _) in classes {
            running_minutes[index] += share * f64::from(train.arrival - train.departure);
        }
    }
    running_minutes.map(|minutes| (minutes / WEEKLY_RUNNING_MINUTES).ceil())
}

pub(super) fn add_locomotives(
    builder: &mut ModelBuilder,
    timetable: &Timetable,
    fleet: &[f64],
) -> LicenceRows {
    let mut licence_rows = vec![[None; LICENCE_COUNT]; timetable.trains.len()];
    let mut movements = CLASSES.each_ref().map(|class| list_light_moves(timetable, class));
    for (index, train) in timetable.iter_running_trains() {
        let name = &train.name;
        let traction_row =
            builder.add_row(format!("power_{name}"), f64::from(train.required_power), INFINITY);
        let consist_row = builder.add_row(format!("consist_{name}"), -INFINITY, MAX_CONSIST_SIZE);
        for (class, movements) in CLASSES.iter().zip(&mut movements) {
            if !class.can_run_on(&timetable.lines[train.line]) {
                continue;
            }
            let mut entries = vec![(traction_row, f64::from(class.power)), (consist_row, 1.0)];
            if let Some(licence) = class.licence {
                let row = builder.add_row(format!("lic_{}_{name}", class.name), -INFINITY, 0.0);
                licence_rows[index][licence] = Some(row);
                entries.push((row, 1.0));
            }
            movements.push(Movement {
                name: format!("{}_{name}", class.name),
                origin: train.origin,
                destination: train.destination,
                departure: train.departure,
                arrival: train.arrival,
                base_cost: 0,
                domain: Domain::Integer(MAX_CLASS_COUNT_PER_TRAIN),
                entries,
            });
        }
    }
    for ((class, movements), &owned_count) in CLASSES.iter().zip(movements).zip(fleet) {
        add_class_network(builder, timetable, class, movements, owned_count);
    }
    licence_rows
}

/// Every line can be run light in both directions each night, so any train's locomotives can return.
fn list_light_moves(timetable: &Timetable, class: &Class) -> Vec<Movement> {
    let mut movements = Vec::new();
    for (index, line) in
        timetable.lines.iter().enumerate().filter(|(_, line)| class.can_run_on(line))
    {
        for (day, day_name) in (0..).zip(DAY_NAMES) {
            for (direction, direction_name) in ["a", "b"].into_iter().enumerate() {
                let departure = day * DAY + LIGHT_MOVE_TIME;
                movements.push(Movement {
                    name: format!("{}_light_L{}{direction_name}{day_name}", class.name, index + 1),
                    origin: line.ends[direction],
                    destination: line.ends[1 - direction],
                    departure,
                    arrival: departure + line.running_time,
                    base_cost: LIGHT_MOVE_BASE_COST,
                    domain: Domain::Integer(INFINITY),
                    entries: Vec::new(),
                });
            }
        }
    }
    movements
}

fn add_class_network(
    builder: &mut ModelBuilder,
    timetable: &Timetable,
    class: &Class,
    mut movements: Vec<Movement>,
    owned_count: f64,
) {
    let fleet_row = builder.add_row(format!("fleet_{}", class.name), -INFINITY, owned_count);
    let lease_name = format!("lease_{}", class.name);
    builder.add_column(
        lease_name,
        class.weekly_cost / 2.0,
        Domain::Continuous,
        [(fleet_row, -1.0)],
    );

    movements.sort_by_key(|movement| movement.departure);
    let mut events: Vec<Vec<(Minutes, String)>> = vec![Vec::new(); timetable.stations.len()];
    let mut departure_nodes = Vec::new();
    for movement in &movements {
        departure_nodes.push(events[movement.origin].len());
        events[movement.origin].push((movement.departure, movement.name.clone()));
    }
    let mut flow_rows: Vec<Vec<usize>> = vec![Vec::new(); events.len()];
    for (station, events) in events.iter_mut().enumerate().filter(|(_, events)| !events.is_empty())
    {
        events.push((
            Minutes::MAX,
            format!("{}_{}_end", class.name, timetable.stations[station].name),
        ));
        let rows: Vec<usize> = events
            .iter()
            .map(|(_, name)| builder.add_row(format!("flow_{name}"), 0.0, 0.0))
            .collect();
        for (node, (_, name)) in events.iter().enumerate() {
            let is_week_end = node + 1 == rows.len();
            let entries = [(rows[node], -1.0), (rows[(node + 1) % rows.len()], 1.0)];
            builder.add_column(
                format!("park_{name}"),
                if is_week_end { class.weekly_cost } else { 0.0 },
                Domain::Integer(INFINITY),
                entries.into_iter().chain(is_week_end.then_some((fleet_row, 1.0))),
            );
        }
        flow_rows[station] = rows;
    }
    for (mut movement, departure_node) in movements.into_iter().zip(departure_nodes) {
        let ready_time = movement.arrival + TURNAROUND_TIME;
        let arrival_node =
            events[movement.destination].partition_point(|&(time, _)| time < ready_time);
        movement.entries.push((flow_rows[movement.origin][departure_node], -1.0));
        movement.entries.push((flow_rows[movement.destination][arrival_node], 1.0));
        let cost =
            movement.base_cost + class.cost_per_hour * (movement.arrival - movement.departure) / 60;
        builder.add_column(movement.name, f64::from(cost), movement.domain, movement.entries);
    }
}
