//! The crew rows and columns: covering, depot capacities and overtime.

use rand::Rng;

use super::{
    WeeklyPlan,
    duties::{DutyPool, LICENCE_COUNT},
    locomotives::{LicenceRows, MAX_CLASS_COUNT_PER_TRAIN},
    timetable::{DAY_NAMES, Timetable},
};
use crate::builder::{BINARY, Domain, INFINITY, ModelBuilder};

/// An agency driver for one train costs about as much as two duties.
const AGENCY_BASE_COST: u32 = 1300;
const OVERTIME_COST_PER_HOUR: f64 = 30.0;

/// The size of each depot.
pub(super) struct Staffing {
    /// Duties per day.
    capacities: Vec<f64>,
    /// Working minutes per week before overtime.
    contract_minutes: Vec<f64>,
}

impl Staffing {
    /// Sizes each depot a little below what a greedy schedule needs, so that some limits bind.
    pub fn from_schedules(rng: &mut impl Rng, timetable: &Timetable, pool: &DutyPool) -> Self {
        let mut duty_counts = vec![[0u32; 7]; timetable.depot_count];
        let mut minutes = vec![0.0; timetable.depot_count];
        for duty in &pool.sample_schedule {
            duty_counts[duty.depot][duty.get_day(timetable)] += 1;
            minutes[duty.depot] += f64::from(duty.compute_length(timetable));
        }
        let peak_counts =
            duty_counts.iter().map(|counts| f64::from(counts.iter().copied().fold(1, u32::max)));
        Self {
            capacities: peak_counts
                .map(|count| (count * rng.random_range(0.8..1.0)).ceil())
                .collect(),
            contract_minutes: minutes
                .iter()
                .map(|total| (total * rng.random_range(0.7..0.9)).round())
                .collect(),
        }
    }
}

/// Adds the crew model. With `licence_rows`, it is linked to the locomotives and has overtime.
pub(super) fn add_crew(
    builder: &mut ModelBuilder,
    plan: &WeeklyPlan,
    licence_rows: Option<&LicenceRows>,
) {
    let timetable = &plan.timetable;
    let mut cover_rows = vec![usize::MAX; timetable.trains.len()];
    for (index, train) in timetable.iter_running_trains() {
        let upper = if train.is_partitioned { 1.0 } else { INFINITY };
        cover_rows[index] = builder.add_row(format!("crew_{}", train.name), 1.0, upper);
    }
    let list_train_entries = |train: usize, licences: [bool; LICENCE_COUNT]| {
        let rows = licence_rows.map_or([None; LICENCE_COUNT], |rows| rows[train]);
        let links = rows
            .into_iter()
            .zip(licences)
            .filter_map(|(row, has_licence)| row.filter(|_| has_licence));
        links.map(|row| (row, -MAX_CLASS_COUNT_PER_TRAIN)).chain([(cover_rows[train], 1.0)])
    };
    let depots: Vec<DepotRows> = (0..timetable.depot_count)
        .map(|depot| add_depot(builder, plan, depot, licence_rows.is_some()))
        .collect();
    for (name, duty) in &plan.pool.duties {
        let depot = &depots[duty.depot];
        let entries =
            (duty.trains.iter().flat_map(|&train| list_train_entries(train, duty.licences)))
                .chain([(depot.capacity_rows[duty.get_day(timetable)], 1.0)])
                .chain(depot.time_row.map(|row| (row, f64::from(duty.compute_length(timetable)))));
        builder.add_column(name.clone(), f64::from(duty.compute_cost(timetable)), BINARY, entries);
    }
    for (index, train) in timetable.iter_running_trains() {
        let cost = f64::from(AGENCY_BASE_COST + 2 * (train.arrival - train.departure));
        let entries = list_train_entries(index, [true; LICENCE_COUNT]);
        builder.add_column(format!("agency_{}", train.name), cost, BINARY, entries);
    }
}

struct DepotRows {
    /// One per day.
    capacity_rows: Vec<usize>,
    time_row: Option<usize>,
}

fn add_depot(
    builder: &mut ModelBuilder,
    plan: &WeeklyPlan,
    depot: usize,
    has_overtime: bool,
) -> DepotRows {
    let name = &plan.timetable.stations[depot].name;
    let capacity_rows = DAY_NAMES[..plan.timetable.day_count as usize]
        .iter()
        .map(|day| {
            builder.add_row(
                format!("depot_{name}_{day}"),
                -INFINITY,
                plan.staffing.capacities[depot],
            )
        })
        .collect();
    let time_row = has_overtime.then(|| {
        let row = builder.add_row(
            format!("hours_{name}"),
            -INFINITY,
            plan.staffing.contract_minutes[depot],
        );
        builder.add_column(
            format!("overtime_{name}"),
            OVERTIME_COST_PER_HOUR,
            Domain::Continuous,
            [(row, -60.0)],
        );
        row
    });
    DepotRows { capacity_rows, time_row }
}
