//! Decides which method runs next, and with how much effort.

use std::time::Duration;

/// The first rounds of cuts make a dive some percent better.
const FIRST_CAREFUL_ROUND: usize = 6;
/// The next careful dive waits for this many times the rounds, or the age, of the last.
const CAREFUL_GROWTH: u32 = 3;
/// The effort of a method doubles after this many attempts of each thread that runs it.
const ATTEMPTS_PER_DOUBLING: f64 = 2.0;
const MAX_LEVEL: f64 = 1.5;
/// Until the relaxation arrives or this timeout, few attempts run, so that it gets the threads.
const RELAXATION_TIMEOUT: Duration = Duration::from_secs(8);
const EARLY_ATTEMPT_COUNT: usize = 3;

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
}

impl Method {
    /// The methods that look for a first solution, with their shares of the time.
    const FIRST: [(Self, f64); 5] = [
        (Self::QuickDive, 3.0),
        (Self::FeasibilityDive, 2.0),
        (Self::Rounding, 1.0),
        (Self::Origin, 0.5),
        (Self::Propagation, 0.5),
    ];

    pub fn needs_relaxation(self) -> bool {
        matches!(self, Self::QuickDive | Self::Rounding | Self::CarefulDive)
    }
}

/// The state of the job that the choice depends on.
#[derive(Clone, Copy, Debug)]
pub struct JobStatus {
    pub has_incumbent: bool,
    /// The rounds of cuts, if there is a relaxation.
    pub round_count: Option<usize>,
    /// Whether this process dives once there is an incumbent.
    pub is_diver: bool,
    pub age: Duration,
}

pub enum Outcome<State> {
    Finished,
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
}

pub struct Portfolio<State> {
    records: [Record; 6],
    /// The rounds and the age at the start of the last careful dive.
    last_careful_dive: Option<(usize, Duration)>,
    interrupted: Option<(Method, State)>,
}

impl<State> Default for Portfolio<State> {
    fn default() -> Self {
        Self { records: Default::default(), last_careful_dive: None, interrupted: None }
    }
}

impl<State> Portfolio<State> {
    /// Returns how many attempts can usefully run, the running ones included.
    pub fn get_demand(&self, status: JobStatus) -> usize {
        let running_count: usize = self.records.iter().map(|record| record.running_count).sum();
        if status.has_incumbent {
            running_count
                + usize::from(self.interrupted.is_some() || self.choose_method(status).is_some())
        } else if status.round_count.is_none() && status.age < RELAXATION_TIMEOUT {
            EARLY_ATTEMPT_COUNT
        } else {
            usize::MAX
        }
    }

    /// Returns the method, its effort, and the state if it continues an interrupted attempt.
    pub fn start_attempt(&mut self, status: JobStatus) -> Option<(Method, f64, Option<State>)> {
        let (method, state) = self.interrupted.take().unzip();
        let method = method.or_else(|| self.choose_method(status))?;
        if method == Method::CarefulDive && state.is_none() {
            self.last_careful_dive = Some((status.round_count?, status.age));
        }
        let record = &mut self.records[method as usize];
        record.running_count += 1;
        Some((method, record.level.exp2(), state))
    }

    pub fn finish_attempt(&mut self, method: Method, duration: Duration, outcome: Outcome<State>) {
        let record = &mut self.records[method as usize];
        if let Outcome::Interrupted(state) = outcome {
            if let Some(state) = state.filter(|_| method.needs_relaxation()) {
                self.interrupted.get_or_insert((method, state));
            }
        } else {
            let step = 1.0 / (ATTEMPTS_PER_DOUBLING * record.running_count as f64);
            (record.level, record.finished_count) =
                ((record.level + step).min(MAX_LEVEL), record.finished_count + 1);
        }
        record.running_count -= 1;
        record.seconds += duration.as_secs_f64();
    }

    fn choose_method(&self, status: JobStatus) -> Option<Method> {
        if status.has_incumbent {
            return self.choose_improving_method(status);
        }
        let get_usage = |&(method, share): &(Method, f64)| {
            let record = &self.records[method as usize];
            let running_seconds = record.running_count as f64 * (1.0 + status.age.as_secs_f64());
            (record.seconds + running_seconds) / share
        };
        (Method::FIRST.iter())
            .filter(|(method, _)| status.round_count.is_some() || !method.needs_relaxation())
            .min_by(|first, second| get_usage(first).total_cmp(&get_usage(second)))
            .map(|&(method, _)| method)
    }

    fn choose_improving_method(&self, status: JobStatus) -> Option<Method> {
        let round_count = status.round_count.filter(|_| status.is_diver)?;
        let [quick, careful] =
            [Method::QuickDive, Method::CarefulDive].map(|method| self.records[method as usize]);
        if quick.running_count + quick.finished_count == 0 {
            return Some(Method::QuickDive);
        }
        let is_due = match self.last_careful_dive {
            None => quick.finished_count > 0 || round_count >= FIRST_CAREFUL_ROUND,
            Some((rounds, age)) => {
                round_count > CAREFUL_GROWTH as usize * rounds || status.age > CAREFUL_GROWTH * age
            }
        };
        (is_due && careful.running_count == 0).then_some(Method::CarefulDive)
    }
}
