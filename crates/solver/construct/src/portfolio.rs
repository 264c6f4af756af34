//! Decides which method runs next, and with how much effort.

use std::{collections::VecDeque, time::Duration};

use shunter_settings::{Switch, define_switch};

define_switch!(QUICK_DIVE, "construct.quick_dive", true, "Fast first-order dives");
define_switch!(ROUNDING, "construct.rounding", true, "Repair of the rounded relaxation");
define_switch!(ORIGIN, "construct.origin", true, "Repair of the point nearest to zero");
define_switch!(PROPAGATION, "construct.propagation", true, "Fixing with propagation and repair");
define_switch!(CAREFUL_DIVE, "construct.careful_dive", true, "Slow first-order dives with cuts");
define_switch!(FEASIBILITY_DIVE, "construct.feasibility_dive", true, "Dives without the objective");
define_switch!(CONTINUATION, "construct.continuation", true, "More repair of the nearest point");

/// A quick dive is unlikely to beat an incumbent with a smaller gap, such as a repaired start.
pub const QUICK_DIVE_GAP: f64 = 0.15;
/// The share of the threads for the first dive of a method. Later ones get less and less.
const FIRST_DIVE_SHARE: f32 = 0.7;
/// The same before the job has any solution, in the time in which most dives succeed, and after it.
const URGENT_DIVE_SHARES: [f32; 2] = [0.9, 0.6];
const SECOND_DIVE_SHARE: f32 = 0.4;
const MAX_QUICK_DIVE_COUNT: usize = 3;
/// The first rounds of cuts make a dive some percent better. The divers take turns with these.
const FIRST_CAREFUL_ROUNDS: [usize; 4] = [3, 2, 5, 1];
/// Above this gap, the first careful dive keeps its claim beside a tree.
const TREE_GAP: f64 = 0.05;
/// The next careful dive waits for this many times the age of the job at the start of the last,
const AGE_GROWTH: f64 = 1.5;
/// and for this many beside a tree, which has dives of its own.
const AGE_GROWTH_WITH_TREE: f64 = 6.0;
/// The effort of a method doubles after this many attempts of each thread that runs it.
const ATTEMPTS_PER_DOUBLING: f64 = 1.5;
const NEAR_VIOLATION_COUNT: usize = 5;
const MAX_LEVEL: f64 = 1.5;
/// A repair with more violated rows is not continued beside the lanes.
const MAX_CONTINUED_VIOLATION_COUNT: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    QuickDive,
    /// Repairs the rounded relaxation.
    Rounding,
    /// Repairs the point nearest to the origin.
    Origin,
    Propagation,
    CarefulDive,
    /// Dives without the objective, which leaves slack in the rows that the optimum fills.
    FeasibilityDive,
    /// Continues the repair that came nearest to a solution.
    Continuation,
    /// Repairs the start of the job.
    Start,
}

impl Method {
    /// The methods that look for a first solution, with their shares of the time.
    const FIRST: [(Self, f64); 6] = [
        (Self::QuickDive, 3.0),
        (Self::FeasibilityDive, 3.0),
        (Self::Continuation, 2.0),
        (Self::Rounding, 1.0),
        (Self::Origin, 0.5),
        (Self::Propagation, 0.5),
    ];

    fn get_switch(self) -> Option<&'static Switch> {
        match self {
            Self::QuickDive => Some(&QUICK_DIVE),
            Self::Rounding => Some(&ROUNDING),
            Self::Origin => Some(&ORIGIN),
            Self::Propagation => Some(&PROPAGATION),
            Self::CarefulDive => Some(&CAREFUL_DIVE),
            Self::FeasibilityDive => Some(&FEASIBILITY_DIVE),
            Self::Continuation => Some(&CONTINUATION),
            Self::Start => None,
        }
    }

    fn is_on(self) -> bool {
        self.get_switch().is_none_or(Switch::is_on)
    }

    pub fn get_name(self) -> &'static str {
        self.get_switch().map_or("start repair", Switch::get_name)
    }

    pub fn is_single_threaded(self) -> bool {
        matches!(self, Self::Origin | Self::Propagation)
    }

    /// Returns whether the method starts from the relaxation, and so can beat an incumbent.
    pub fn follows_objective(self) -> bool {
        matches!(self, Self::QuickDive | Self::Rounding | Self::CarefulDive | Self::Start)
    }
}

/// The state of the job that the choice depends on.
#[derive(Clone, Copy, Debug)]
pub struct JobStatus {
    pub has_incumbent: bool,
    /// The rounds of cuts, if there is a relaxation.
    pub round_count: Option<usize>,
    /// The index of this process among those that dive once there is an incumbent.
    pub diver_index: Option<usize>,
    /// Whether the process has no other work than its dives.
    pub is_dedicated: bool,
    pub has_tree: bool,
    /// Whether the careful dives come near enough to the incumbent to pass it once they are polished.
    pub is_dive_promising: bool,
    /// Whether a start waits for its repair.
    pub has_start: bool,
    /// The relative gap, if there is an incumbent.
    pub gap: f64,
    /// See [`crate::attempt::get_urgent_gap`].
    pub urgent_gap: f64,
    /// The violated rows of the point that a continuation would repair.
    pub violation_count: Option<usize>,
    /// The dive that this process starts first, and that therefore gets most of its threads.
    pub first_dive: Method,
    /// The attempts that it takes to use all threads of the process.
    pub lane_count: usize,
    /// Whether the other kind of dive starts even without a free lane.
    pub is_second_dive_due: bool,
    /// Whether the dives wait for the index of the process.
    pub is_early: bool,
    pub are_cuts_expected: bool,
    pub age: Duration,
}

pub struct Plan<State> {
    pub method: Method,
    /// The number of earlier attempts of the method.
    pub index: usize,
    /// The dives with the objective that have ended without a solution.
    pub failed_dive_count: usize,
    pub effort: f64,
    /// That of the interrupted attempt which this one continues.
    pub state: Option<State>,
}

pub enum Outcome<State> {
    /// With the fewest violated rows of any of its points.
    Finished(usize),
    /// With the state from which the attempt can continue.
    Interrupted(Option<State>),
}

#[derive(Clone, Copy, Default)]
struct Record {
    running_count: usize,
    finished_count: usize,
    /// The base-2 logarithm of the effort.
    level: f64,
    seconds: f64,
    fewest_violations: Option<usize>,
}

impl Record {
    fn is_untried(&self) -> bool {
        self.running_count == 0 && self.finished_count == 0 && self.seconds == 0.0
    }
}

pub struct Portfolio<State> {
    records: [Record; 8],
    /// The age at the start of the last careful dive.
    last_careful_dive: Option<Duration>,
    failed_dive_count: usize,
    interrupted: VecDeque<(Method, State)>,
}

impl<State> Default for Portfolio<State> {
    fn default() -> Self {
        Self {
            records: Default::default(),
            last_careful_dive: None,
            failed_dive_count: 0,
            interrupted: VecDeque::new(),
        }
    }
}

impl<State> Portfolio<State> {
    /// Returns the numbers of single-threaded attempts and of the others.
    pub fn count_running_attempts(&self) -> [usize; 2] {
        let total: usize = self.records.iter().map(|record| record.running_count).sum();
        let [origin, propagation] = [Method::Origin, Method::Propagation]
            .map(|method| self.records[method as usize].running_count);
        [origin + propagation, total - origin - propagation]
    }

    pub fn is_careful_dive_running(&self) -> bool {
        self.records[Method::CarefulDive as usize].running_count > 0
    }

    /// Returns how many attempts can usefully run, the running ones included.
    pub fn get_demand(&self, status: JobStatus) -> usize {
        let running_count: usize = self.count_running_attempts().iter().sum();
        let has_next = self.find_next_method(status).is_some();
        let lane_count =
            if status.has_incumbent || status.is_early { 0 } else { status.lane_count };
        lane_count.max(running_count + usize::from(has_next))
    }

    /// Returns the share of the threads that the running or due dives claim. A dive gains nothing before its
    /// end, and then often replaces the incumbent that the other threads have been polishing.
    pub fn get_dive_share(&self, status: JobStatus) -> f32 {
        let next = self.find_next_method(status);
        let get_share = |(method, is_promising): (Method, bool)| {
            let record = &self.records[method as usize];
            match record.finished_count {
                _ if !is_promising
                    || (status.has_tree
                        && !(method == Method::CarefulDive
                            && record.finished_count == 0
                            && status.gap > TREE_GAP))
                    || (record.running_count == 0 && next != Some(method)) =>
                {
                    0.0
                }
                0 if !status.has_incumbent => {
                    URGENT_DIVE_SHARES[usize::from(status.is_second_dive_due)]
                }
                0 => FIRST_DIVE_SHARE,
                count => SECOND_DIVE_SHARE / (count as f32).sqrt(),
            }
        };
        let dives = [
            (Method::QuickDive, status.gap > QUICK_DIVE_GAP && self.last_careful_dive.is_none()),
            (Method::CarefulDive, status.is_dive_promising),
            (Method::Start, true),
            (Method::FeasibilityDive, !status.has_incumbent),
        ];
        dives.map(get_share).into_iter().fold(0.0, f32::max)
    }

    fn find_next_method(&self, status: JobStatus) -> Option<Method> {
        if self.is_start_due(status) {
            return Some(Method::Start);
        }
        let mut methods = self.interrupted.iter().map(|entry| entry.0);
        methods
            .find(|&method| self.is_resumable(method, status))
            .or_else(|| self.choose_method(status))
    }

    fn is_resumable(&self, method: Method, status: JobStatus) -> bool {
        match method {
            Method::QuickDive => !self.is_quick_dive_superseded(status),
            _ => method.follows_objective() || !status.has_incumbent,
        }
    }

    pub fn start_attempt(&mut self, status: JobStatus) -> Option<Plan<State>> {
        let mut interrupted = std::mem::take(&mut self.interrupted);
        interrupted.retain(|entry| self.is_resumable(entry.0, status));
        self.interrupted = interrupted;
        let untried = self.find_untried_dive(status).filter(|_| !self.interrupted.is_empty());
        // A start precedes the interrupted dives.
        let index = match self.is_start_due(status) {
            true => self.interrupted.iter().position(|entry| entry.0 == Method::Start),
            false => untried.is_none().then_some(0),
        };
        let (method, state) = index.and_then(|index| self.interrupted.remove(index)).unzip();
        let method = method.or(untried).or_else(|| self.choose_method(status))?;
        if method == Method::CarefulDive && state.is_none() {
            self.last_careful_dive = Some(status.age);
        }
        let record = &mut self.records[method as usize];
        let index = record.running_count + record.finished_count;
        record.running_count += 1;
        Some(Plan {
            method,
            index,
            failed_dive_count: self.failed_dive_count,
            effort: record.level.exp2(),
            state,
        })
    }

    pub fn finish_attempt(&mut self, method: Method, duration: Duration, outcome: Outcome<State>) {
        let record = &mut self.records[method as usize];
        match outcome {
            Outcome::Interrupted(state) => {
                self.interrupted.extend(state.map(|state| (method, state)))
            }
            Outcome::Finished(count) => {
                let step = 1.0 / (ATTEMPTS_PER_DOUBLING * record.running_count as f64);
                if method != Method::CarefulDive || count == 0 || record.finished_count > 0 {
                    record.level = (record.level + step).min(MAX_LEVEL);
                }
                record.finished_count += 1;
                self.failed_dive_count += usize::from(
                    count > 0 && matches!(method, Method::QuickDive | Method::CarefulDive),
                );
                record.fewest_violations =
                    Some(record.fewest_violations.unwrap_or(count).min(count));
            }
        }
        record.running_count -= 1;
        record.seconds += duration.as_secs_f64();
    }

    /// Returns a dive for a first solution that is due and has not started. It can lack a thread.
    fn find_untried_dive(&self, status: JobStatus) -> Option<Method> {
        let is_untried =
            |&method: &Method| method.is_on() && self.records[method as usize].is_untried();
        let is_due = status.is_second_dive_due && !status.has_incumbent && !status.has_start;
        [Method::FeasibilityDive, Method::QuickDive].into_iter().find(is_untried).filter(|_| is_due)
    }

    /// Returns whether a dive whose repair has failed should let another one use its threads.
    pub fn is_dive_waiting(&self, status: JobStatus) -> bool {
        self.find_untried_dive(status).is_some()
            || (!status.has_incumbent && !self.interrupted.is_empty())
    }

    /// Beside a careful dive, a quick one would take half of the threads for a worse result.
    pub fn is_quick_dive_superseded(&self, status: JobStatus) -> bool {
        let careful = &self.records[Method::CarefulDive as usize];
        (!status.has_incumbent || status.gap <= status.urgent_gap)
            && match careful.fewest_violations {
                None => self.is_careful_dive_due(status) || self.last_careful_dive.is_some(),
                Some(count) => count == 0 || (careful.finished_count == 1 && status.has_incumbent),
            }
    }

    fn is_careful_dive_due(&self, status: JobStatus) -> bool {
        let (Some(round_count), Some(index)) = (status.round_count, status.diver_index) else {
            return false;
        };
        let careful = &self.records[Method::CarefulDive as usize];
        match self.last_careful_dive {
            _ if !Method::CarefulDive.is_on() => false,
            // Its point is far easier to repair than those of the dives that have failed.
            _ if !status.has_incumbent => {
                let feasibility = &self.records[Method::FeasibilityDive as usize];
                careful.running_count == 0
                    && careful.finished_count < 2
                    && status.is_second_dive_due
                    && !feasibility.is_untried()
                    && round_count >= FIRST_CAREFUL_ROUNDS[0]
            }
            None => {
                round_count >= FIRST_CAREFUL_ROUNDS[index % FIRST_CAREFUL_ROUNDS.len()]
                    || !status.are_cuts_expected
            }
            // The second dive has a larger margin.
            Some(_) if careful.finished_count == 1 && careful.fewest_violations != Some(0) => true,
            Some(_) if status.is_dedicated && status.is_dive_promising => true,
            Some(age) if status.has_tree => status.age > age.mul_f64(AGE_GROWTH_WITH_TREE),
            Some(age) => status.age > age.mul_f64(AGE_GROWTH),
        }
    }

    fn is_start_due(&self, status: JobStatus) -> bool {
        status.has_start && self.records[Method::Start as usize].running_count == 0
    }

    fn choose_method(&self, status: JobStatus) -> Option<Method> {
        let is_start_running = self.records[Method::Start as usize].running_count > 0;
        if self.is_start_due(status) {
            return Some(Method::Start);
        } else if is_start_running
            && !status.is_second_dive_due
            && (status.has_incumbent || status.lane_count == 1)
        {
            return None;
        } else if status.has_incumbent {
            return self.choose_improving_method(status);
        } else if self.is_careful_dive_due(status) {
            return Some(Method::CarefulDive);
        } else if self.is_continuation_due(status) && !self.is_feasibility_dive_overdue() {
            return Some(Method::Continuation);
        }
        let get_usage = |&(method, share): &(Method, f64)| {
            let record = &self.records[method as usize];
            let running_seconds = record.running_count as f64 * (1.0 + status.age.as_secs_f64());
            // A method that stays far from feasibility gets less time.
            let count = if method == Method::Continuation {
                status.violation_count
            } else {
                record.fewest_violations
            };
            let distance = (count.unwrap_or(0) + NEAR_VIOLATION_COUNT) as f64;
            let delay = if method == status.first_dive { 0.0 } else { 1e-6 };
            (record.seconds + running_seconds + delay) * distance.sqrt() / share
        };
        let [single_count, mut count] = self.count_running_attempts();
        // A repair tends to end soon or never, so a long one does not hold up the next dive.
        if status.is_second_dive_due {
            count -= self.records[Method::Continuation as usize].running_count.min(1);
        }
        let has_free_lane =
            !status.is_early && count + single_count.saturating_sub(1) < status.lane_count;
        let dives = [Method::QuickDive, Method::FeasibilityDive];
        let dive_count: usize =
            dives.iter().map(|&dive| self.records[dive as usize].running_count).sum();
        let can_start = |method: Method| {
            let record = &self.records[method as usize];
            match method {
                // One such attempt runs beside the lanes, at first and whenever a lane is free.
                Method::Origin | Method::Propagation => {
                    let is_due = record.finished_count == 0 || status.is_early;
                    (single_count == 0 && (is_due || has_free_lane))
                        || (has_free_lane && status.lane_count > 3)
                }
                Method::QuickDive if self.is_quick_dive_superseded(status) => false,
                Method::Continuation => has_free_lane && status.violation_count.is_some(),
                Method::Rounding => has_free_lane && status.round_count.is_some(),
                // A dive can go on for long without success, where the other kind needs seconds.
                _ => {
                    has_free_lane
                        || (status.is_second_dive_due
                            && dive_count < 2
                            && record.running_count + record.finished_count == 0)
                }
            }
        };
        (Method::FIRST.iter())
            .filter(|(method, _)| method.is_on() && can_start(*method))
            .min_by(|first, second| get_usage(first).total_cmp(&get_usage(second)))
            .map(|&(method, _)| method)
    }

    /// Continuations can follow each other without end, so they wait while no dive runs and this one is untried.
    fn is_feasibility_dive_overdue(&self) -> bool {
        let [quick, feasibility] = [Method::QuickDive, Method::FeasibilityDive]
            .map(|method| self.records[method as usize]);
        quick.running_count + feasibility.running_count + feasibility.finished_count == 0
    }

    fn is_continuation_due(&self, status: JobStatus) -> bool {
        if !Method::Continuation.is_on() {
            return false;
        }
        self.records[Method::Continuation as usize].running_count == 0
            && status.violation_count.is_some_and(|count| count <= MAX_CONTINUED_VIOLATION_COUNT)
    }

    fn choose_improving_method(&self, status: JobStatus) -> Option<Method> {
        if status.diver_index.is_none() {
            return None;
        } else if status.gap > status.urgent_gap && self.is_continuation_due(status) {
            return Some(Method::Continuation);
        }
        let [quick, careful] =
            [Method::QuickDive, Method::CarefulDive].map(|method| self.records[method as usize]);
        let awaits_relaxation = quick.finished_count > 0
            && status.are_cuts_expected
            && status.round_count.is_none_or(|count| count == 0);
        // The first quick dive can have paid dearly for its margins, so its success ends nothing.
        if status.gap > QUICK_DIVE_GAP
            && Method::QuickDive.is_on()
            && quick.running_count == 0
            && !self.is_quick_dive_superseded(status)
            && !awaits_relaxation
            && (quick.fewest_violations != Some(0) || quick.finished_count == 1)
            && quick.finished_count < MAX_QUICK_DIVE_COUNT
        {
            return Some(Method::QuickDive);
        }
        (self.is_careful_dive_due(status) && careful.running_count == 0)
            .then_some(Method::CarefulDive)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATUS: JobStatus = JobStatus {
        has_incumbent: true,
        round_count: Some(FIRST_CAREFUL_ROUNDS[0]),
        diver_index: Some(0),
        is_dedicated: false,
        has_tree: false,
        is_dive_promising: true,
        has_start: false,
        gap: 0.05,
        urgent_gap: 0.4,
        violation_count: None,
        first_dive: Method::QuickDive,
        lane_count: 8,
        is_second_dive_due: false,
        is_early: false,
        are_cuts_expected: true,
        age: Duration::from_secs(10),
    };

    #[test]
    fn an_interrupted_dive_continues_and_the_next_one_waits_and_is_slower() {
        let mut portfolio = Portfolio::default();
        let method = portfolio.start_attempt(STATUS).unwrap().method;
        assert_eq!(method, Method::CarefulDive);
        portfolio.finish_attempt(method, Duration::ZERO, Outcome::Interrupted(Some("state")));
        assert_eq!(portfolio.start_attempt(STATUS).unwrap().state, Some("state"));
        portfolio.finish_attempt(method, Duration::ZERO, Outcome::Finished(3));
        let retry = portfolio.start_attempt(STATUS).unwrap();
        assert!(retry.method == method && retry.effort == 1.0 && retry.failed_dive_count == 1);
        portfolio.finish_attempt(method, Duration::ZERO, Outcome::Finished(3));
        assert_eq!(portfolio.get_demand(STATUS), 0);
        let later = JobStatus { age: 2 * STATUS.age, ..STATUS };
        assert_eq!(portfolio.get_demand(JobStatus { has_tree: true, ..later }), 0);
        let plan = portfolio.start_attempt(later).unwrap();
        assert!(plan.effort > 1.0 && plan.failed_dive_count == 2);
    }

    #[test]
    fn an_untried_feasibility_dive_precedes_a_continuation() {
        let (mut portfolio, mut status) = (
            Portfolio::<()>::default(),
            JobStatus { has_incumbent: false, lane_count: 1, ..STATUS },
        );
        for expected in [Method::QuickDive, Method::FeasibilityDive, Method::Continuation] {
            assert_eq!(portfolio.start_attempt(status).unwrap().method, expected);
            portfolio.finish_attempt(expected, Duration::from_secs(1), Outcome::Finished(2));
            status.violation_count = Some(2);
        }
    }

    #[test]
    fn two_dives_take_turns_on_one_thread() {
        let mut portfolio = Portfolio::default();
        let status = JobStatus {
            has_incumbent: false,
            is_second_dive_due: true,
            round_count: Some(1),
            lane_count: 1,
            ..STATUS
        };
        for expected in [Method::QuickDive, Method::FeasibilityDive, Method::QuickDive] {
            assert_eq!(portfolio.start_attempt(status).unwrap().method, expected);
            assert!(portfolio.is_dive_waiting(status));
            portfolio.finish_attempt(
                expected,
                Duration::from_secs(1),
                Outcome::Interrupted(Some(())),
            );
        }
    }

    #[test]
    fn a_due_careful_dive_supersedes_the_quick_one() {
        let mut portfolio = Portfolio::<()>::default();
        let early = JobStatus { round_count: Some(1), gap: 0.3, ..STATUS };
        assert_eq!(portfolio.start_attempt(early).unwrap().method, Method::QuickDive);
        assert!(!portfolio.is_quick_dive_superseded(early));
        assert!(portfolio.is_quick_dive_superseded(JobStatus { gap: 0.3, ..STATUS }));
        assert!(!portfolio.is_quick_dive_superseded(JobStatus { gap: 0.9, ..STATUS }));
        portfolio.finish_attempt(Method::QuickDive, Duration::ZERO, Outcome::Interrupted(Some(())));
        assert_eq!(portfolio.get_dive_share(STATUS), FIRST_DIVE_SHARE);
        assert_eq!(portfolio.start_attempt(STATUS).unwrap().method, Method::CarefulDive);
    }

    #[test]
    fn the_careful_dive_does_not_wait_for_a_solution() {
        let mut portfolio = Portfolio::<()>::default();
        let status =
            JobStatus { has_incumbent: false, is_second_dive_due: true, lane_count: 1, ..STATUS };
        for expected in [Method::QuickDive, Method::FeasibilityDive] {
            let plan = portfolio.start_attempt(JobStatus { round_count: Some(1), ..status });
            assert_eq!(plan.unwrap().method, expected);
        }
        assert_eq!(portfolio.start_attempt(status).unwrap().method, Method::CarefulDive);
        assert!(portfolio.is_quick_dive_superseded(status));
    }

    #[test]
    fn different_methods_run_side_by_side_without_an_incumbent() {
        let (mut portfolio, status) =
            (Portfolio::<()>::default(), JobStatus { has_incumbent: false, ..STATUS });
        let mut methods = [(); 5].map(|()| portfolio.start_attempt(status).unwrap().method as u8);
        methods.sort_unstable();
        assert!(methods.is_sorted_by(|first, second| first < second), "{methods:?}");
    }
}
