//! Elects the combiner of each kind by the processor time that the processes really get.

use std::time::Duration;

use crate::{ByKind, Diver, Report, TaskKind, get_report_interval, lifetimes::Lifetimes};

/// A change of the combiner repeats work, so a process needs this multiple of its capacity.
pub(crate) const REPLACEMENT_FACTOR: f64 = 1.9;
/// After a combiner is lost, a new process gets no role for this long. Each further loss doubles it,
/// so a process that keeps crashing stops taking roles.
const FIRST_PROBATION: Duration = Duration::from_secs(10);
const MAX_PROBATION: Duration = Duration::from_secs(600);
/// The weight of the earlier reports in the measured speed of a process.
const SPEED_DECAY: f64 = 0.7;
/// The same where idle reserved cores lower the speed. It averages over many serial phases.
const LONG_TERM_SPEED_DECAY: f64 = 0.98;
/// The threads of the relaxation sleep during its serial parts. Up to this share, that is no overload.
const MAX_RELAX_IDLE_SHARE: f32 = 0.5;
/// The relaxation avoids a process whose dive needs all of its life, as if that had this part of its capacity.
const DIVER_EFFICIENCY: f64 = 0.25;
/// A process that has sent no report for this many intervals loses capacity in proportion.
const OVERDUE_INTERVAL_COUNT: u32 = 4;

pub(crate) struct Member<Id> {
    pub id: Id,
    /// Whether it still dives on a poor schedule if the lost processes finished no dive. Every second one does.
    pub is_persistent_diver: bool,
    pub thread_count: usize,
    pub claims: ByKind<f32>,
    pub diver: Option<Diver>,
    /// When each current claim began, unless it is incremental.
    claimed_at: ByKind<Option<Duration>>,
    /// Whether a claim has ended or become incremental.
    has_finished_stage: ByKind<bool>,
    joined_at: Duration,
    reported_at: Duration,
    cpu_seconds: f64,
    thread_seconds: f64,
    long_term_speed: f64,
}

impl<Id> Member<Id> {
    pub fn new(id: Id, is_persistent_diver: bool, now: Duration) -> Self {
        let (cpu_seconds, thread_seconds) = (0.0, 0.0);
        Self {
            id,
            is_persistent_diver,
            thread_count: 0,
            claims: ByKind::default(),
            diver: None,
            claimed_at: ByKind::default(),
            has_finished_stage: ByKind::default(),
            joined_at: now,
            reported_at: now,
            cpu_seconds,
            thread_seconds,
            long_term_speed: 1.0,
        }
    }

    pub fn record_report(&mut self, report: &Report, has_peers: bool, now: Duration) {
        let thread_seconds: f32 = report.usage.values().map(|usage| usage.thread_seconds).sum();
        let thread_seconds =
            thread_seconds - MAX_RELAX_IDLE_SHARE * report.usage[TaskKind::Relax].thread_seconds;
        self.cpu_seconds = SPEED_DECAY * self.cpu_seconds
            + f64::from(report.cpu_seconds + report.reserved_seconds);
        self.thread_seconds = SPEED_DECAY * self.thread_seconds + f64::from(thread_seconds);
        let speed = compute_speed(report.cpu_seconds.into(), thread_seconds.into());
        self.long_term_speed = speed + LONG_TERM_SPEED_DECAY * (self.long_term_speed - speed);
        // The combiner of the relaxation suspends its dives.
        let is_suspended = has_peers && report.is_combiner[TaskKind::Relax];
        for (kind, claimed_at) in &mut self.claimed_at {
            if report.claims[kind] > 0.0 && !report.is_claim_incremental[kind] {
                claimed_at.get_or_insert(now);
            } else if !is_suspended {
                self.has_finished_stage[kind] |= claimed_at.take().is_some();
            }
        }
        (self.thread_count, self.claims, self.reported_at) =
            (report.thread_count, report.claims, now);
    }

    pub fn get_age(&self, now: Duration) -> Duration {
        now - self.joined_at
    }

    /// Returns the cores that the process is worth.
    fn estimate_capacity(&self, process_count: usize, now: Duration) -> f64 {
        let recent_speed = compute_speed(self.cpu_seconds, self.thread_seconds);
        self.estimate_recent_capacity(process_count, now)
            * (self.long_term_speed / recent_speed).min(1.0)
    }

    /// As [`Self::estimate_capacity`], but the reserved cores that a task leaves idle count as available.
    pub fn estimate_recent_capacity(&self, process_count: usize, now: Duration) -> f64 {
        let speed = compute_speed(self.cpu_seconds, self.thread_seconds);
        let timeout = OVERDUE_INTERVAL_COUNT * get_report_interval(process_count);
        let lateness = (now - self.reported_at).div_duration_f64(timeout).max(1.0);
        self.thread_count as f64 * speed / lateness.powi(2)
    }
}

/// Returns 1 for an idle process.
fn compute_speed(cpu_seconds: f64, thread_seconds: f64) -> f64 {
    ((cpu_seconds + 0.5) / (thread_seconds + 0.5)).min(1.0)
}

pub(crate) struct Roles<Id> {
    pub combiners: ByKind<Option<Id>>,
    probation: Duration,
    /// The processes that joined before the latest loss are not on probation.
    lost_at: Duration,
    pub lifetimes: Lifetimes,
}

impl<Id: Copy + Eq> Roles<Id> {
    pub fn new() -> Self {
        Self {
            combiners: ByKind::default(),
            probation: Duration::ZERO,
            lost_at: Duration::ZERO,
            lifetimes: Lifetimes::default(),
        }
    }

    pub fn remove_member(&mut self, member: &Member<Id>, now: Duration) {
        let claim_durations = member.claimed_at.map(|_, time| now - time.unwrap_or(now));
        self.lifetimes.record_loss(member.get_age(now), claim_durations, member.has_finished_stage);
        let id = member.id;
        let roles = self.combiners.values_mut().filter_map(|role| role.take_if(|held| *held == id));
        if roles.count() > 0 {
            self.probation = (2 * self.probation).clamp(FIRST_PROBATION, MAX_PROBATION);
            self.lost_at = now;
        }
    }

    pub fn elect_combiners(
        &mut self,
        members: &[Member<Id>],
        is_schedule_poor: bool,
        now: Duration,
    ) {
        use TaskKind::*;
        for kind in [Relax, Improve, Decompose, Tree, Construct] {
            let get_capacity = |member: &Member<Id>| {
                member.estimate_capacity(members.len(), now)
                    / (1.0 + self.sum_load(member.id, kind))
            };
            let holder = members.iter().find(|member| Some(member.id) == self.combiners[kind]);
            // A move costs as much before a loss as after it, so lifetimes count only for a vacant role.
            let get_efficiency = |member: &Member<Id>| {
                if holder.is_some() {
                    return 1.0;
                }
                let age = member.get_age(now);
                let ends_dive = kind == Relax
                    && is_schedule_poor
                    && member.is_persistent_diver
                    && self.lifetimes.find_long_stages(age)[Construct];
                self.lifetimes.estimate_efficiency(age)
                    * if ends_dive { DIVER_EFFICIENCY } else { 1.0 }
            };
            let get_rank = |member| {
                (!self.is_on_probation(member, now), get_capacity(member) * get_efficiency(member))
            };
            // Among equals, the earliest member wins.
            let ranked = members.iter().map(|member| (get_rank(member), member.id));
            let best = ranked.reduce(|best, next| if next.0 > best.0 { next } else { best });
            let Some(((is_trusted, capacity), id)) = best else { return };
            if holder.is_none_or(|holder| {
                is_trusted && capacity >= REPLACEMENT_FACTOR * get_capacity(holder)
            }) {
                self.combiners[kind] = Some(id);
            }
        }
        self.combiners[Separate] = self.combiners[Relax];
        self.combiners[PassMessages] = self.combiners[Construct];
        self.combiners[Satisfy] = self.combiners[Construct];
    }

    fn is_on_probation(&self, member: &Member<Id>, now: Duration) -> bool {
        member.joined_at >= self.lost_at && now < member.joined_at + self.probation
    }

    /// Returns how much the other roles of `id` hinder that of `kind`. The relaxation stays where it
    /// is, and the other roles avoid it.
    fn sum_load(&self, id: Id, kind: TaskKind) -> f64 {
        let get_load = |(other, holder): (TaskKind, &Option<Id>)| match other {
            _ if other == kind || kind == TaskKind::Relax || *holder != Some(id) => 0.0,
            TaskKind::Relax => 1.0,
            TaskKind::Improve | TaskKind::Decompose | TaskKind::Tree => 0.25,
            TaskKind::Separate
            | TaskKind::Construct
            | TaskKind::PassMessages
            | TaskKind::Satisfy => 0.0,
        };
        self.combiners.iter().map(get_load).sum()
    }
}
