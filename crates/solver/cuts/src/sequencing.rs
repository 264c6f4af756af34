//! Cuts for events that exclude each other in pairs, such as the trains on one track.
//!
//! Two big-M rows on one binary state that one event follows the other. Their relaxation lets all events start at once.
//! A *machine* is a set of events of which each two are ordered, so that they occupy disjoint intervals. The
//! intervals before an event then add up, which gives the cuts of Queyranne, and of Applegate and Cook.

use std::collections::{BTreeMap, BTreeSet};

use shunter_presolve::is_integer;

use crate::{CutKind, accumulator::Inequality, generator::Generator, point::Point};

/// All times are multiples of this inverse, up to `MAX_TIME`, so that their sums and differences are exact.
const GRID_SCALE: f64 = 1024.0;
const MAX_TIME: f64 = 1e10;
const MAX_MACHINE_SIZE: usize = 200;
const MAX_PROPAGATION_PASS_COUNT: usize = 20;
const MIN_VIOLATION: f64 = 1e-4;

/// A binary column, and the value that switches an arc on.
type Literal = (usize, bool);

/// The head follows the tail by at least `length`, if `literal` is true or `None`.
#[derive(Clone, Copy)]
struct Arc {
    length: f64,
    literal: Option<Literal>,
}

/// The arcs by tail and head, which are columns.
struct Graph(BTreeMap<(usize, usize), Arc>);

/// An event of a machine, which occupies it from `column` for `duration`.
struct Event {
    column: usize,
    duration: f64,
    release_time: f64,
}

/// Rounds `value`, which has a rounding error relative to `magnitude` unless `is_exact`, down to the grid.
fn round_time_down(value: f64, magnitude: f64, is_exact: bool) -> Option<f64> {
    let error = if is_exact { 0.0 } else { 8.0 * f64::EPSILON * magnitude };
    (magnitude <= MAX_TIME).then(|| ((value - error) * GRID_SCALE).floor() / GRID_SCALE)
}

impl Graph {
    fn new(point: &Point, model_row_count: usize) -> Self {
        let (problem, mut graph) = (point.problem, Self(BTreeMap::new()));
        let is_binary = |column: usize| {
            let variable = &point.variables[column];
            problem.is_integer[column] && variable.lower >= 0.0 && variable.upper <= 1.0
        };
        for row in (0..model_row_count).filter(|&row| (2..=3).contains(&problem.get_row(row).len()))
        {
            let entries = problem.get_row(row).iter();
            let mut times = entries.clone().filter(|entry| !is_binary(entry.0));
            let (Some(first), Some(second), None) = (times.next(), times.next(), times.next())
            else {
                continue;
            };
            let switch = entries.clone().find(|entry| is_binary(entry.0));
            for (sign, side) in [(1.0, problem.row_lower[row]), (-1.0, -problem.row_upper[row])] {
                let (head, tail) =
                    if sign * first.1 > 0.0 { (first, second) } else { (second, first) };
                let (scale, shift) =
                    (first.1.abs(), switch.map_or(0.0, |entry| (-sign * entry.1).max(0.0)));
                let is_exact = scale == 1.0 && is_integer(side) && is_integer(shift);
                let length =
                    round_time_down((side + shift) / scale, (side.abs() + shift) / scale, is_exact);
                if let Some(length) = length.filter(|&length| length > 0.0 && first.1 == -second.1)
                {
                    let literal = switch.map(|(column, value)| (column, sign * value < 0.0));
                    graph.insert_arc(tail.0, head.0, Arc { length, literal });
                }
            }
        }
        graph
    }

    /// Of parallel arcs, it keeps one without a literal, or else the longest.
    fn insert_arc(&mut self, tail: usize, head: usize, arc: Arc) {
        let rank = |arc: &Arc| (arc.literal.is_none(), arc.length);
        let known = self.0.entry((tail, head)).or_insert(arc);
        if rank(&arc) > rank(known) {
            *known = arc;
        }
    }

    fn get_arc(&self, tail: usize, head: usize) -> Option<Arc> {
        self.0.get(&(tail, head)).copied()
    }

    /// Returns whether the two values of one binary column switch the two arcs on.
    fn is_disjunction(&self, first: usize, second: usize) -> bool {
        let get_literal = |tail, head| self.get_arc(tail, head)?.literal;
        get_literal(first, second)
            .is_some_and(|(column, value)| get_literal(second, first) == Some((column, !value)))
    }

    /// Returns whether one of the two arcs holds at each feasible point.
    fn are_ordered(&self, first: usize, second: usize) -> bool {
        let is_fixed =
            |tail, head| self.get_arc(tail, head).is_some_and(|arc| arc.literal.is_none());
        self.is_disjunction(first, second) || is_fixed(first, second) || is_fixed(second, first)
    }

    /// Returns the lower bounds of the events, raised along the arcs that hold within the bounds of `point`.
    fn compute_release_times(&self, point: &Point) -> BTreeMap<usize, f64> {
        let get_time = |column: usize| {
            let lower = point.variables[column].lower;
            (
                column,
                round_time_down(lower, lower.abs(), is_integer(lower)).unwrap_or(f64::NEG_INFINITY),
            )
        };
        let mut times =
            BTreeMap::from_iter(self.0.keys().flat_map(|&(tail, head)| [tail, head]).map(get_time));
        let is_true = |(column, value): Literal| {
            let variable = &point.variables[column];
            if value { variable.lower >= 1.0 } else { variable.upper <= 0.0 }
        };
        let arcs = Vec::from_iter(self.0.iter().filter(|(_, arc)| arc.literal.is_none_or(is_true)));
        for _ in 0..MAX_PROPAGATION_PASS_COUNT {
            let mut has_changed = false;
            for &(&(tail, head), arc) in &arcs {
                let time = MAX_TIME.min(times[&tail] + arc.length);
                if time > times[&head] {
                    has_changed = true;
                    times.insert(head, time);
                }
            }
            if !has_changed {
                break;
            }
        }
        times
    }

    /// Grows a machine from each event that has a disjunction and no machine yet, with the nearest values first.
    fn list_machines(&self, point: &Point, work: &mut u64) -> Vec<Vec<usize>> {
        let (mut machines, mut covered) = (Vec::new(), BTreeSet::new());
        let pairs =
            Vec::from_iter(self.0.keys().filter(|&&(tail, head)| self.is_disjunction(tail, head)));
        for pairs in pairs.chunk_by(|first, second| first.0 == second.0) {
            let mut machine = vec![pairs[0].0];
            if covered.contains(&machine[0]) {
                continue;
            }
            let get_distance = |column: &usize| {
                (point.variables[*column].value - point.variables[pairs[0].0].value).abs()
            };
            let mut candidates = Vec::from_iter(pairs.iter().map(|pair| pair.1));
            candidates
                .sort_by(|first, second| get_distance(first).total_cmp(&get_distance(second)));
            for candidate in candidates.into_iter().take(MAX_MACHINE_SIZE) {
                *work += 10 * machine.len() as u64;
                if machine.iter().all(|&member| self.are_ordered(member, candidate)) {
                    machine.push(candidate);
                }
            }
            covered.extend(machine.iter().copied());
            machines.push(machine);
        }
        machines
    }

    /// An event without an arc to the others is the last of them, and needs no duration.
    fn describe_events(
        &self,
        machine: &[usize],
        release_times: &BTreeMap<usize, f64>,
    ) -> Vec<Event> {
        let describe_event = |&column: &usize| {
            let lengths =
                machine.iter().filter_map(|&head| Some(self.get_arc(column, head)?.length));
            Event {
                column,
                duration: lengths.reduce(f64::min).unwrap_or(0.0),
                release_time: release_times[&column],
            }
        };
        machine.iter().map(describe_event).filter(|event| event.release_time.is_finite()).collect()
    }
}

impl Generator<'_> {
    pub fn separate_sequences(&mut self, model_row_count: usize) {
        let (graph, work_limit) = (Graph::new(self.point, model_row_count), self.get_work_limit());
        let machines = graph.list_machines(self.point, &mut self.work);
        self.work += 20 * graph.0.len() as u64;
        if machines.iter().all(|machine| machine.len() < 3) {
            return;
        }
        let release_times = graph.compute_release_times(self.point);
        for machine in machines.iter().filter(|machine| machine.len() >= 3) {
            let mut events = graph.describe_events(machine, &release_times);
            let get_value = |event: &Event| self.point.variables[event.column].value;
            events.sort_by(|first, second| get_value(first).total_cmp(&get_value(second)));
            for event in &events {
                if self.should_stop(work_limit) {
                    return;
                }
                self.work += (events.len() * (events.len() + 10)) as u64;
                self.separate_interval_sum(&events, event.release_time);
                self.separate_predecessors(&graph, &events, event);
            }
        }
    }

    /// In any order of events that start from `start_time` on, the sum of `duration * time` is at least that of the
    /// order without a pause. The most violated set is a prefix of `events`, which are sorted by their values.
    fn separate_interval_sum(&mut self, events: &[Event], start_time: f64) {
        let events = events.iter().filter(|event| event.release_time >= start_time);
        let (mut end_time, mut side, mut magnitude, mut activity) = (start_time, 0.0, 0.0, 0.0);
        let mut best = (MIN_VIOLATION, 0, 0.0);
        for (event, count) in events.clone().zip(1..) {
            side += event.duration * end_time;
            magnitude += (event.duration * end_time).abs();
            activity += event.duration * self.point.variables[event.column].value;
            end_time += event.duration;
            if side - activity > best.0 {
                best =
                    (side - activity, count, side - f64::EPSILON * (count + 2) as f64 * magnitude);
            }
        }
        let terms =
            Vec::from_iter(events.take(best.1).map(|event| (event.column, -event.duration)));
        if terms.len() > 1 {
            self.add_inequality(&Inequality { terms, upper: -best.2 }, CutKind::Cycle);
        }
    }

    /// The time of `target` is at least a start time plus what its predecessors occupy from then on. The start time is
    /// the release time of one event. If that is after the release of `target`, it counts only while that event is before.
    fn separate_predecessors(&mut self, graph: &Graph, events: &[Event], target: &Event) {
        let variables = &self.point.variables;
        let predecessors = Vec::from_iter(events.iter().filter_map(|event| {
            let literal = graph.get_arc(event.column, target.column)?.literal;
            let get_value =
                |(column, value): Literal| (f64::from(!value) - variables[column].value).abs();
            Some((event, literal, literal.map_or(1.0, get_value)))
        }));
        let get_weight = |event: &Event, first: &Event| {
            let occupied = (event.release_time + event.duration - first.release_time)
                .clamp(0.0, event.duration);
            let delay = if event.column == first.column {
                first.release_time - target.release_time
            } else {
                0.0
            };
            occupied + delay.max(0.0)
        };
        let get_constant = |first: &Event| first.release_time.min(target.release_time);
        let evaluate = |first: &Event| {
            let terms =
                predecessors.iter().map(|&(event, _, value)| get_weight(event, first) * value);
            get_constant(first) + terms.sum::<f64>()
        };
        let starts = predecessors.iter().map(|entry| entry.0).chain([target]);
        let best = starts
            .map(|first| (evaluate(first), first))
            .max_by(|left, right| left.0.total_cmp(&right.0));
        let Some((_, first)) =
            best.filter(|best| best.0 > variables[target.column].value + MIN_VIOLATION)
        else {
            return;
        };
        let mut cut =
            Inequality { terms: vec![(target.column, -1.0)], upper: -get_constant(first) };
        for &(event, literal, _) in &predecessors {
            let weight = get_weight(event, first);
            if literal.is_none_or(|literal| !literal.1) {
                cut.upper -= weight;
            }
            let term =
                literal.map(|(column, value)| (column, if value { weight } else { -weight }));
            cut.terms.extend(term.filter(|_| weight > 0.0));
        }
        self.add_inequality(&cut, CutKind::Cycle);
    }
}
