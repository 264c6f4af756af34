//! The settings of each kind of dive, and how they vary from one attempt to the next.

use shunter_first_order::RoundingSchedule;
use shunter_model::Problem;

use crate::{
    attempt::{Attempt, compute_gap},
    dive::{DiveStart, RepairedDive},
    portfolio::{Method, Plan, QUICK_DIVE_GAP},
};

/// The variants of each dive take turns with these margins.
const FEASIBILITY_MARGIN_SHARES: [f64; 4] = [0.13, 0.22, 0.06, 0.0];
const QUICK_MARGIN_SHARES: [f64; 4] = [0.1, 0.05, 0.18, 0.0];
/// By the number of failed dives. A margin costs about half its own share of the objective.
const IMPROVING_MARGIN_SHARES: [f64; 4] = [0.005, 0.06, 0.11, 0.02];

/// A dive that starts before the first round of the root solves the relaxation itself.
const COLD_EPOCH_COUNT: usize = 8;
const FIRST_COLD_EPOCH_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub struct DiveSettings {
    pub schedule: RoundingSchedule,
    /// The share of each budget that the dive leaves to the repair.
    pub margin_share: f64,
    /// See [`shunter_first_order::RoundingRequest::cold_epoch_count`].
    pub cold_epoch_count: usize,
    pub repairs_early: bool,
    /// The dive ends with a solution once one in this many columns is unsettled.
    pub columns_per_unsettled: usize,
}

pub const QUICK_DIVE: DiveSettings = DiveSettings {
    schedule: RoundingSchedule {
        warm_up_epoch_count: 6,
        warm_up_pull: 0.0,
        first_level: 0.1,
        level_growth: 1.1,
        epoch_length: 36,
        phase_epoch_count: 25,
        stall_epoch_count: 75,
        epoch_limit: 600,
    },
    margin_share: 0.0,
    cold_epoch_count: 0,
    repairs_early: true,
    columns_per_unsettled: 200,
};
/// Reaches its first repair in half the iterations (`journal/decisions/first-schedule.md`).
const FIRST_DIVE: DiveSettings = DiveSettings {
    schedule: RoundingSchedule { warm_up_epoch_count: 0, first_level: 0.5, ..QUICK_DIVE.schedule },
    ..QUICK_DIVE
};
pub const CAREFUL_DIVE: DiveSettings = DiveSettings {
    schedule: RoundingSchedule {
        first_level: 0.02,
        level_growth: 1.03,
        warm_up_epoch_count: 3,
        epoch_length: 40,
        phase_epoch_count: 40,
        stall_epoch_count: 120,
        epoch_limit: 1200,
        ..QUICK_DIVE.schedule
    },
    margin_share: 0.0,
    cold_epoch_count: 0,
    repairs_early: false,
    columns_per_unsettled: 1000,
};
/// The first dive with cuts usually closes most of the gap, so it has to end soon on few threads too.
const MEDIUM_DIVE: DiveSettings = DiveSettings {
    schedule: RoundingSchedule { level_growth: 1.04, epoch_length: 34, ..CAREFUL_DIVE.schedule },
    columns_per_unsettled: 400,
    ..CAREFUL_DIVE
};
/// Holds each column at the plan's value, so the plan changes only where that is needed or pays.
pub const START_DIVE: DiveSettings = DiveSettings {
    schedule: RoundingSchedule {
        warm_up_epoch_count: 12,
        warm_up_pull: 1.0,
        first_level: 0.05,
        level_growth: 1.05,
        epoch_length: 22,
        ..QUICK_DIVE.schedule
    },
    repairs_early: false,
    ..QUICK_DIVE
};

pub fn create_dive(
    attempt: &mut Attempt,
    plan: &Plan<RepairedDive>,
    variant: usize,
    warm_up_factor: usize,
) -> RepairedDive {
    let Plan { method, failed_dive_count, .. } = *plan;
    let (problem, root) = match attempt.capped_problem.filter(|_| method == Method::QuickDive) {
        Some(problem) => (problem, None),
        None => (attempt.problem, attempt.job.get_relaxation()),
    };
    let is_time_short = attempt.job.get_incumbent().is_none()
        || (attempt.is_urgent && attempt.job.get_assignment().is_short_lived);
    let is_first = plan.index == 0 && warm_up_factor == 1 && is_time_short;
    let mut settings = match method {
        Method::CarefulDive if variant == 0 => MEDIUM_DIVE,
        Method::CarefulDive => CAREFUL_DIVE,
        _ if is_first => FIRST_DIVE,
        _ => QUICK_DIVE,
    };
    let (shares, index) = match method {
        Method::FeasibilityDive => (&FEASIBILITY_MARGIN_SHARES[..], variant),
        Method::QuickDive if !attempt.has_useful_incumbent() => (&QUICK_MARGIN_SHARES[..], variant),
        // At a large gap, a success counts more than the cost of a margin.
        _ if compute_gap(attempt.job) > QUICK_DIVE_GAP
            && (method == Method::QuickDive
                || attempt.job.get_assignment().process_index % 2 == 1) =>
        {
            (&IMPROVING_MARGIN_SHARES[1..], variant)
        }
        _ => (&IMPROVING_MARGIN_SHARES[..], failed_dive_count),
    };
    settings.margin_share = shares[index % shares.len()];
    let factor = attempt.effort.sqrt();
    let schedule = &mut settings.schedule;
    schedule.warm_up_epoch_count *= warm_up_factor;
    for count in
        [&mut schedule.epoch_length, &mut schedule.epoch_limit, &mut schedule.warm_up_epoch_count]
    {
        *count = (*count as f64 * factor) as usize;
    }
    schedule.level_growth = schedule.level_growth.powf(factor.recip() as f32);
    let (values, duals) = (&vec![0.0; problem.column_count()], &vec![0.0; problem.row_count()]);
    if method == Method::FeasibilityDive {
        settings.cold_epoch_count = FIRST_COLD_EPOCH_COUNT;
        let relaxation = &Problem { objective: values.clone().into(), ..problem.clone() };
        let start = DiveStart { relaxation, values, duals };
        return RepairedDive::new(attempt, relaxation, start, settings);
    }
    if root.as_ref().is_none_or(|root| root.round_count == 0) {
        settings.cold_epoch_count =
            if is_first { FIRST_COLD_EPOCH_COUNT } else { COLD_EPOCH_COUNT };
    }
    let start = match &root {
        Some(root) => {
            DiveStart { relaxation: &root.problem, values: &root.values, duals: &root.duals }
        }
        None => DiveStart { relaxation: problem, values, duals },
    };
    RepairedDive::new(attempt, problem, start, settings)
}
