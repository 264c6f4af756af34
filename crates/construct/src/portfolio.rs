//! Decides which method runs next, and with how much effort.

use std::time::Duration;

/// The first rounds of cuts make a dive some percent better.
const FIRST_CAREFUL_ROUND: usize = 6;
/// The next careful dive waits for this many times the rounds, or the age, of the last.
const CAREFUL_GROWTH: u32 = 3;
/// The effort of a method doubles after this many failures of each thread that runs it.
const FAILURES_PER_DOUBLING: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    QuickDive,
    /// Repairs the rounded relaxation.
    Rounding,
    /// Repairs the point nearest to the origin.
    Origin,
    Propagation,
    CarefulDive,
}

impl Method {
    /// The methods that look for a first solution, with their shares of the time.
    const FIRST: [(Self, f64); 4] = [
        (Self::QuickDive, 3.0),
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

#[derive(Clone, Copy, Default)]
struct Record {
    running_count: usize,
    /// The base-2 logarithm of the effort.
    level: f64,
    seconds: f64,
}

#[derive(Default)]
pub struct Portfolio {
    records: [Record; 5],
    /// The rounds and the age at the start of the last careful dive.
    last_careful_dive: Option<(usize, Duration)>,
}

impl Portfolio {
    /// Returns how many attempts can usefully run, the running ones included.
    pub fn get_demand(&self, status: JobStatus) -> usize {
        let running_count: usize = self.records.iter().map(|record| record.running_count).sum();
        match status.has_incumbent {
            true => running_count + usize::from(self.choose_method(status).is_some()),
            false => usize::MAX,
        }
    }

    /// Returns the method and its effort.
    pub fn start_attempt(&mut self, status: JobStatus) -> Option<(Method, f64)> {
        let method = self.choose_method(status)?;
        if method == Method::CarefulDive {
            self.last_careful_dive = Some((status.round_count?, status.age));
        }
        let record = &mut self.records[method as usize];
        record.running_count += 1;
        Some((method, record.level.exp2()))
    }

    pub fn finish_attempt(&mut self, method: Method, duration: Duration, is_success: bool) {
        let record = &mut self.records[method as usize];
        if !is_success {
            record.level += 1.0 / (FAILURES_PER_DOUBLING * record.running_count as f64);
            record.level = record.level.min(20.0);
        }
        record.running_count -= 1;
        record.seconds += duration.as_secs_f64();
    }

    fn choose_method(&self, status: JobStatus) -> Option<Method> {
        if status.has_incumbent {
            return self.choose_dive(status);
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

    fn choose_dive(&self, status: JobStatus) -> Option<Method> {
        let round_count = status.round_count.filter(|_| status.is_diver)?;
        let quick = &self.records[Method::QuickDive as usize];
        if quick.running_count == 0 && quick.seconds == 0.0 {
            return Some(Method::QuickDive);
        }
        let is_due = match self.last_careful_dive {
            None => round_count >= FIRST_CAREFUL_ROUND || quick.running_count == 0,
            Some((rounds, age)) => {
                round_count > CAREFUL_GROWTH as usize * rounds || status.age > CAREFUL_GROWTH * age
            }
        };
        let is_idle = self.records[Method::CarefulDive as usize].running_count == 0;
        (is_due && is_idle).then_some(Method::CarefulDive)
    }
}
