//! Replaces the event times of a periodic timetable by the tensions of its activities, and a basis of cycles.
//!
//! An activity is `lower <= head - tail + period * offset <= upper`. Shifting some times by a period changes their
//! offsets and nothing else, so a branch on such an offset gains little. The cycles have no such symmetry.
//!
//! Each timetable has tensions of the same cost. Conversely, the tensions of a tree give times, which can be rounded
//! to integers at no higher cost because all sides are integers, and then be shifted into their period.

use indexmap::IndexMap;
use petgraph::unionfind::UnionFind;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shunter_cuts::flips::{MIN_PERIOD, is_time};
use shunter_model::{Problem, multiply_decimals_exactly, sum_decimals_downward};
use shunter_parallel::map_indices;

use super::{compute_offset_range, compute_sum_range};
use crate::{
    column_map::ColumnMap,
    integer_row::IntegerRow,
    rewrite::{KeptColumns, NewColumn, NewRow, Rewrite},
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(pub(crate) SWITCH, "structure.tensions", true, "Replaces the event times of a periodic timetable by tensions and cycles");

/// The fundamental cycles may have this many tensions each, on average.
const MAX_MEAN_CYCLE_LENGTH: usize = 500;
/// Closer fractions of times are one number with rounding noise.
const MIN_FRACTION_GAP: f64 = 1e-6;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Activity {
    offset: u32,
    /// The columns of the tail and the head, and later their indices among the events.
    ends: [u32; 2],
    bounds: [f64; 2],
    /// The cost of a unit of tension.
    weight: f64,
}

/// Returns the activity that `row` bounds, and its period.
fn read_activity(problem: &Problem, row: usize) -> Option<(Activity, f64)> {
    let mut entries: [(usize, f64); 3] =
        Vec::from_iter(problem.get_row(row).iter().take(4)).try_into().ok()?;
    entries.sort_by(|first, second| first.1.abs().total_cmp(&second.1.abs()));
    let [first, second, (offset, value)] = entries;
    (first.1 == -second.1 && problem.is_integer[offset]).then_some(())?;
    let scaled =
        IntegerRow::new(problem, row).filter(|scaled| scaled.has_exact_sides(problem, row))?;
    let period = scaled.scale_coefficient(value).abs();
    let ends =
        if (first.1 > 0.0) == (value > 0.0) { [second.0, first.0] } else { [first.0, second.0] };
    let bounds =
        if value > 0.0 { [scaled.lower, scaled.upper] } else { [-scaled.upper, -scaled.lower] };
    let activity =
        Activity { offset: offset as u32, ends: ends.map(|end| end as u32), bounds, weight: 0.0 };
    (scaled.scale_coefficient(first.1).abs() == 1.0 && period >= MIN_PERIOD && is_time(period))
        .then_some((activity, period))
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Event {
    column: u32,
    /// Its time is restored to less than a period from here.
    lower: f64,
    is_fixed: bool,
}

/// Maps solutions across [`reformulate`]. The new columns are the tensions, and then the offsets of the cycles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TensionMap {
    kept: KeptColumns,
    period: f64,
    events: Vec<Event>,
    activities: Vec<Activity>,
    /// Each event after its parent, with the activity between them. A fixed event has no parent.
    tree: Vec<(u32, Option<u32>)>,
    /// The signed activities of each cycle.
    cycles: Vec<Vec<(u32, f64)>>,
}

impl TensionMap {
    pub fn reduce_solution(&self, values: &[f64]) -> Vec<f64> {
        let get_time = |event: u32| values[self.events[event as usize].column as usize];
        let tensions = Vec::from_iter(self.activities.iter().map(
            |&Activity { offset, ends: [tail, head], .. }| {
                get_time(head) - get_time(tail) + self.period * values[offset as usize]
            },
        ));
        let offsets = self.cycles.iter().map(|cycle| {
            let sum: f64 =
                cycle.iter().map(|&(activity, sign)| sign * tensions[activity as usize]).sum();
            (sum / self.period).round()
        });
        [self.kept.gather_values(values), tensions.clone(), offsets.collect()].concat()
    }

    /// Rounds `times` at one common threshold, which keeps all integer bounds on their differences. The mean cost over
    /// all thresholds is that of `times`, so the best one costs no more.
    fn round_times(&self, times: &[f64]) -> Vec<f64> {
        let mut costs = vec![0.0; times.len()];
        for &Activity { ends: [tail, head], weight, .. } in &self.activities {
            costs[head as usize] += weight;
            costs[tail as usize] -= weight;
        }
        let get_fraction = |time: f64| time - (time + MIN_FRACTION_GAP).floor();
        let mut fractions = Vec::from_iter(times.iter().map(|&time| get_fraction(time)).zip(costs));
        fractions.sort_by(|first, second| second.0.total_cmp(&first.0));
        // The cost and the threshold above which fractions are rounded up.
        let (mut best, mut cost) = ((0.0, 1.0), 0.0);
        for pair in fractions.windows(2) {
            cost += pair[0].1;
            if pair[0].0 - pair[1].0 > MIN_FRACTION_GAP && cost < best.0 {
                best = (cost, pair[1].0);
            }
        }
        Vec::from_iter(times.iter().map(|&time| {
            (time + MIN_FRACTION_GAP).floor() + f64::from(get_fraction(time) > best.1)
        }))
    }

    pub fn restore_solution(&self, new_values: &[f64]) -> Vec<f64> {
        let (mut values, tensions) =
            (self.kept.scatter_values(new_values), &new_values[self.kept.columns.len()..]);
        let (mut times, mut roots) =
            (vec![0.0; self.events.len()], Vec::from_iter(0..self.events.len()));
        for (event, activity) in
            self.tree.iter().filter_map(|&(event, activity)| Some((event, activity? as usize)))
        {
            let [tail, head] = self.activities[activity].ends;
            let (parent, sign) = if event == head { (tail, 1.0) } else { (head, -1.0) };
            times[event as usize] = times[parent as usize] + sign * tensions[activity];
            roots[event as usize] = roots[parent as usize];
        }
        // Each root has the least fraction, and so keeps the time 0.
        let rounded = self.round_times(&times);
        for (index, event) in self.events.iter().enumerate() {
            let time = self.events[roots[index]].lower + rounded[index];
            values[event.column as usize] =
                event.lower + (time - event.lower).rem_euclid(self.period);
        }
        for (activity, tension) in self.activities.iter().zip(tensions) {
            let [tail, head] = activity.ends.map(|event| {
                let event = event as usize;
                values[self.events[event].column as usize] - rounded[event] + times[event]
            });
            values[activity.offset as usize] =
                ((tension - head + tail) / self.period).round() + 0.0;
        }
        values
    }
}

/// The activities of a problem whose times and offsets occur in no other row, and have no restrictive bounds.
struct Timetable {
    period: f64,
    rows: Vec<usize>,
    events: Vec<Event>,
    activities: Vec<Activity>,
}

impl Timetable {
    fn detect(problem: &Problem) -> Option<Self> {
        let row_activities = map_indices(problem.row_count(), |row| read_activity(problem, row));
        let period = row_activities.iter().flatten().next()?.1;
        let mut activities = IndexMap::<u32, Activity, FxBuildHasher>::default();
        for &(activity, row_period) in row_activities.iter().flatten() {
            let merged = activities.entry(activity.offset).or_insert(activity);
            (merged.ends == activity.ends && row_period == period).then_some(())?;
            merged.bounds = [
                merged.bounds[0].max(activity.bounds[0]),
                merged.bounds[1].min(activity.bounds[1]),
            ];
        }
        let is_private = |column: u32| {
            problem.get_column(column as usize).iter().all(|(row, _)| row_activities[row].is_some())
        };
        let get_bounds = |column: u32| {
            [problem.column_lower[column as usize], problem.column_upper[column as usize]]
        };
        let mut events = IndexMap::<u32, (Event, Vec<f64>), FxBuildHasher>::default();
        for activity in activities.values_mut() {
            let cost = problem.objective[activity.offset as usize];
            activity.weight = divide_exactly(cost, period)?;
            let mut ranges = vec![(1.0, activity.bounds)];
            for (end, sign) in activity.ends.iter_mut().zip([1.0, -1.0]) {
                let ([lower, upper], index) =
                    (get_bounds(*end), events.get_index_of(end).unwrap_or(events.len()));
                let event = Event { column: *end, lower, is_fixed: lower == upper };
                (is_time(lower) && (event.is_fixed || upper >= lower + period - 1.0))
                    .then_some(())?;
                let (_, costs) = events
                    .entry(*end)
                    .or_insert_with(|| (event, vec![problem.objective[*end as usize]]));
                costs.push(sign * activity.weight);
                ranges.push((sign, [lower, upper.min(lower + period - 1.0)]));
                *end = index as u32;
            }
            (activity.bounds.into_iter().all(is_time) && activity.bounds[0] <= activity.bounds[1])
                .then_some(())?;
            let [least, greatest] =
                compute_offset_range(compute_sum_range(ranges.into_iter(), 0.0), period);
            let [lower, upper] = get_bounds(activity.offset);
            (is_private(activity.offset) && lower <= least && greatest <= upper).then_some(())?;
        }
        // The weights of the tensions have to explain the costs of the times.
        let is_free = |(event, costs): &(Event, Vec<f64>)| {
            is_private(event.column)
                && !activities.contains_key(&event.column)
                && sum_decimals_downward(costs.iter().copied()) == (0.0, true)
        };
        events.values().all(is_free).then(|| Self {
            period,
            rows: Vec::from_iter(
                (0..problem.row_count()).filter(|&row| row_activities[row].is_some()),
            ),
            events: Vec::from_iter(events.into_values().map(|entry| entry.0)),
            activities: Vec::from_iter(activities.into_values()),
        })
    }

    /// Returns a spanning forest of least span in the form of [`TensionMap::tree`], unless it joins two fixed events.
    fn find_tree(&self) -> Option<Vec<(u32, Option<u32>)>> {
        let mut order = Vec::from_iter(0..self.activities.len());
        order.sort_by_key(|&index| {
            (self.activities[index].bounds[1] - self.activities[index].bounds[0]) as i64
        });
        let (mut components, mut neighbours) =
            (UnionFind::new(self.events.len()), vec![Vec::new(); self.events.len()]);
        for index in order {
            let [tail, head] = self.activities[index].ends;
            if components.union(tail, head) {
                neighbours[tail as usize].push((head, index as u32));
                neighbours[head as usize].push((tail, index as u32));
            }
        }
        let mut roots = Vec::from_iter(0..self.events.len() as u32);
        roots.sort_by_key(|&event| !self.events[event as usize].is_fixed);
        let (mut tree, mut is_visited) = (Vec::new(), vec![false; self.events.len()]);
        for root in roots {
            let mut stack = Vec::from_iter((!is_visited[root as usize]).then_some((root, None)));
            while let Some((event, activity)) = stack.pop() {
                (activity.is_none() || !self.events[event as usize].is_fixed).then_some(())?;
                is_visited[event as usize] = true;
                tree.push((event, activity));
                let children =
                    neighbours[event as usize].iter().filter(|child| !is_visited[child.0 as usize]);
                stack.extend(children.map(|&(child, activity)| (child, Some(activity))));
            }
        }
        Some(tree)
    }

    /// Returns the cycle of each activity outside `tree`, which it begins with.
    fn list_cycles(&self, tree: &[(u32, Option<u32>)]) -> Option<Vec<Vec<(u32, f64)>>> {
        let (mut ranks, mut is_in_tree) = (vec![0; tree.len()], vec![false; self.activities.len()]);
        for (rank, &(event, activity)) in tree.iter().enumerate() {
            ranks[event as usize] = rank;
            activity.into_iter().for_each(|activity| is_in_tree[activity as usize] = true);
        }
        let (mut cycles, mut size_limit) =
            (Vec::new(), MAX_MEAN_CYCLE_LENGTH * self.activities.len());
        for index in (0..self.activities.len()).filter(|&index| !is_in_tree[index]) {
            // The path so far leads from `ends[0]` to `ends[1]`.
            let (mut cycle, mut ends) = (vec![(index as u32, 1.0)], self.activities[index].ends);
            while ends[0] != ends[1] {
                let side = usize::from(ranks[ends[1] as usize] > ranks[ends[0] as usize]);
                let activity =
                    tree[ranks[ends[side] as usize]].1.expect("both ends are in one tree");
                let [tail, head] = self.activities[activity as usize].ends;
                let is_head = ends[side] == head;
                cycle.push((activity, if is_head == (side == 0) { 1.0 } else { -1.0 }));
                ends[side] = if is_head { tail } else { head };
            }
            size_limit = size_limit.checked_sub(cycle.len())?;
            cycles.push(cycle);
        }
        Some(cycles)
    }
}

/// Returns the `f64` that stands for the decimal quotient, if there is one of at most 15 digits.
fn divide_exactly(value: f64, divisor: f64) -> Option<f64> {
    let quotient = format!("{:.14e}", value / divisor).parse().ok()?;
    (multiply_decimals_exactly(quotient, divisor)? == value).then_some(quotient)
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let timetable = Timetable::detect(&context.problem)?;
    let tree = timetable.find_tree()?;
    let cycles = timetable.list_cycles(&tree).filter(|cycles| !cycles.is_empty())?;
    let Timetable { period, rows, events, activities } = timetable;

    let mut rewrite = Rewrite::new(&context.problem);
    rows.into_iter().for_each(|row| rewrite.is_row_removed[row] = true);
    let columns = events
        .iter()
        .map(|event| event.column)
        .chain(activities.iter().map(|activity| activity.offset));
    columns.for_each(|column| rewrite.is_column_removed[column as usize] = true);
    let first_tension = rewrite.get_next_column();
    rewrite.columns.extend(activities.iter().map(
        |&Activity { bounds: [lower, upper], weight, .. }| NewColumn {
            cost: weight,
            lower,
            upper,
            is_integer: false,
            entries: Vec::new(),
        },
    ));
    for cycle in &cycles {
        let terms =
            cycle.iter().map(|&(activity, sign)| (sign, activities[activity as usize].bounds));
        let [lower, upper] = compute_offset_range(compute_sum_range(terms, 0.0), period);
        let entries = cycle.iter().map(|&(activity, sign)| (first_tension + activity, sign));
        let entries = Vec::from_iter(entries.chain([(rewrite.get_next_column(), -period)]));
        rewrite.rows.push(NewRow { lower: 0.0, upper: 0.0, entries });
        // An empty range leaves a row that no point satisfies.
        rewrite.columns.push(NewColumn {
            lower,
            ..NewColumn::create_integer(0.0, upper.max(lower), Vec::new())
        });
    }
    let (problem, kept) = rewrite.build_problem();
    let proof = context.is_audited.then(|| {
        let offsets = Vec::from_iter(activities.iter().map(|activity| activity.offset));
        rewrite.create_proof("tensions", json!({"period": period as i64, "offsets": offsets}))
    });
    Some(StepResult {
        problem,
        kept_columns: Vec::new(),
        summary: format!(
            "replaced {} event times by {} tensions and {} cycles",
            events.len(),
            activities.len(),
            cycles.len()
        ),
        proof,
        map: ColumnMap::Tensions(TensionMap { kept, period, events, activities, tree, cycles }),
    })
}
