//! Roles and weights on virtual time.

use std::time::Duration;

use shunter_assignment::{Assignment, Report, TaskKind, TaskKind::*};
use shunter_policy::Policy;

const STEP: Duration = Duration::from_millis(600);

struct Fixture {
    policy: Policy<u32>,
    now: Duration,
    objective: Option<f64>,
    assignments: Vec<(u32, Assignment)>,
}

/// Returns the report of a busy process that gets `speed` of its threads' time.
fn create_report(thread_count: usize, speed: f32) -> Report {
    let thread_seconds = thread_count as f32 * STEP.as_secs_f32();
    let mut report =
        Report { thread_count, cpu_seconds: speed * thread_seconds, ..Report::default() };
    report.usage[Improve].thread_seconds = thread_seconds;
    report
}

impl Fixture {
    fn new() -> Self {
        Self {
            policy: Policy::new(Duration::ZERO),
            now: Duration::ZERO,
            objective: Some(1000.0),
            assignments: Vec::new(),
        }
    }

    /// Sends `reports` in each step. Returns the combiner of the relaxation.
    fn run_steps(&mut self, step_count: u32, reports: &[(u32, Report)]) -> u32 {
        for _ in 0..step_count {
            self.now += STEP;
            for (id, report) in reports {
                self.policy.handle_report(*id, report, self.now);
            }
            self.assignments = self.policy.poll_assignments(900.0, self.objective, self.now);
        }
        self.policy.get_combiner(Relax).unwrap()
    }

    fn get_weight(&self, kind: TaskKind) -> f32 {
        self.assignments[0].1.shares[kind].weight
    }
}

#[test]
fn the_strongest_process_solves_the_relaxation_and_the_other_roles_avoid_it() {
    let (mut fixture, report) = (Fixture::new(), create_report(8, 1.0));
    assert_eq!(fixture.run_steps(1, &[(0, create_report(1, 1.0))]), 0);
    assert_eq!(fixture.run_steps(1, &[(1, report), (2, report)]), 1);
    assert_eq!(fixture.policy.get_combiner(Improve), Some(2));
    let indices = fixture.assignments.iter().map(|(_, assignment)| assignment.first_thread_index);
    assert!(indices.eq([0, 1, 9]));
}

#[test]
fn a_stopped_or_silent_process_loses_its_roles() {
    let healthy = (1, create_report(4, 1.0));
    for reports in [&[(0, create_report(16, 0.025)), healthy][..], &[healthy]] {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.run_steps(10, &[(0, create_report(16, 1.0)), healthy]), 0);
        assert_eq!(fixture.run_steps(10, reports), 1);
    }
}

#[test]
fn a_process_that_keeps_crashing_gets_no_role_until_it_is_stable() {
    let (mut fixture, healthy) = (Fixture::new(), (0, create_report(4, 1.0)));
    for boot in 1..10 {
        let combiner = fixture.run_steps(7, &[healthy, (boot, create_report(16, 1.0))]);
        assert_eq!(combiner, u32::from(boot == 1));
        fixture.policy.remove_process(boot, fixture.now);
    }
    assert_eq!(fixture.run_steps(20, &[healthy, (10, create_report(16, 1.0))]), 10);
}

#[test]
fn serial_parts_of_the_relaxation_do_not_move_its_role() {
    for (speed, expected_combiner) in [(0.4, 0), (0.1, 1)] {
        let (mut fixture, report, mut serial) =
            (Fixture::new(), create_report(8, 1.0), create_report(8, speed));
        (serial.usage[Relax], serial.usage[Improve]) = (report.usage[Improve], report.usage[Relax]);
        assert_eq!(fixture.run_steps(5, &[(0, report), (1, report)]), 0);
        assert_eq!(fixture.run_steps(20, &[(0, serial), (1, report)]), expected_combiner);
    }
}

#[test]
fn a_new_policy_confirms_the_roles_that_the_processes_hold() {
    let (report, mut holder) = (create_report(8, 1.0), create_report(8, 1.0));
    holder.is_combiner[Relax] = true;
    assert_eq!(Fixture::new().run_steps(5, &[(0, report), (1, holder)]), 1);
}

#[test]
fn a_serial_phase_keeps_a_role_and_a_lasting_overload_loses_it() {
    let (mut fixture, healthy) = (Fixture::new(), create_report(8, 1.0));
    assert_eq!(fixture.run_steps(1, &[(0, healthy), (1, healthy)]), 0);
    let serial = Report { reserved_seconds: 7.0 * STEP.as_secs_f32(), ..create_report(8, 0.125) };
    assert_eq!(fixture.run_steps(20, &[(0, serial), (1, healthy)]), 0);
    assert_eq!(fixture.run_steps(60, &[(0, serial), (1, healthy)]), 1);
}

#[test]
fn only_a_bound_above_that_of_the_job_is_a_gain_of_the_relaxation_and_its_cuts() {
    for (first_bound, is_gain) in [(800.0, false), (900.0, true)] {
        let (mut fixture, mut report) = (Fixture::new(), create_report(8, 1.0));
        for step in 0..30 {
            report.usage[Relax].bound = first_bound + f64::from(step);
            fixture.run_steps(1, &[(0, report)]);
        }
        assert_eq!(fixture.get_weight(Relax) > fixture.get_weight(Improve), is_gain);
        assert_eq!(fixture.get_weight(Relax), fixture.get_weight(Separate));
    }
}

#[test]
fn a_cutoff_defines_the_gap_before_the_first_solution() {
    for objective_limit in [None, Some(1000.0)] {
        let mut fixture = Fixture { objective: None, ..Fixture::new() };
        fixture.policy.record_objective_limit(objective_limit);
        let mut report = create_report(8, 1.0);
        for step in 0..10 {
            report.usage[Relax].bound = 900.0 + f64::from(step);
            fixture.run_steps(1, &[(0, report)]);
        }
        let is_gain = fixture.get_weight(Relax) > fixture.get_weight(Construct);
        assert_eq!(is_gain, objective_limit.is_some());
    }
}

#[test]
fn the_improvement_is_expected_to_replace_the_poor_plan_of_an_earlier_level() {
    for (objective, is_later_level, expected) in
        [(1150.0, true, true), (1100.0, true, false), (1150.0, false, false)]
    {
        let mut fixture = Fixture { objective: Some(objective), ..Fixture::new() };
        is_later_level.then(|| fixture.policy.record_later_level());
        fixture.run_steps(3, &[(0, create_report(8, 1.0))]);
        assert_eq!(fixture.get_weight(Improve) > 0.9, expected);
    }
}

#[test]
fn a_vacant_role_goes_to_the_process_that_is_likely_to_live_longest() {
    for (stable_ids, max_move_count) in [(&[][..], 10), (&[100], 0)] {
        let (mut fixture, report) = (Fixture::new(), create_report(8, 1.0));
        // Process `id` lives from step `25 * id` to step `25 * id + 75`.
        let mut run_period = |period: u32| {
            let ids = (period.saturating_sub(2)..=period).chain(stable_ids.iter().copied());
            period.checked_sub(3).inspect(|&id| fixture.policy.remove_process(id, fixture.now));
            fixture.run_steps(25, &Vec::from_iter(ids.map(|id| (id, report))))
        };
        let combiners = Vec::from_iter((0..30).map(&mut run_period));
        let move_count = combiners[10..].windows(2).filter(|pair| pair[0] != pair[1]).count();
        assert!(move_count <= max_move_count, "{combiners:?}");
    }
}

#[test]
fn a_dive_that_outlasts_the_workers_loses_its_claim_once_there_is_a_schedule() {
    for (claim, objective, is_allowed) in
        [(0.75, 1000.0, false), (0.75, 9000.0, false), (0.0, 1000.0, true)]
    {
        let mut fixture = Fixture { objective: Some(objective), ..Fixture::new() };
        let mut report = create_report(8, 1.0);
        report.claims[PassMessages] = claim;
        for id in 0..3 {
            fixture.run_steps(50, &[(id, report)]);
            fixture.policy.remove_process(id, fixture.now);
        }
        fixture.run_steps(10, &[(3, report)]);
        assert_eq!(fixture.assignments[0].1.shares[PassMessages].is_claim_allowed, is_allowed);
        fixture.run_steps(50, &[(3, report)]);
        assert!(fixture.assignments[0].1.shares[PassMessages].is_claim_allowed);
    }
}

/// Of every three lost processes, one solves the relaxation, one has not created its sources, and one dives.
#[test]
fn short_lived_processes_either_improve_a_trivial_schedule_or_run_one_dive() {
    for is_dive_finished in [false, true] {
        let mut fixture = Fixture { objective: Some(9000.0), ..Fixture::new() };
        let idle = Report { thread_count: 1, ..Report::default() };
        let (mut combiner, mut diver) = (idle, idle);
        combiner.is_combiner[Relax] = true;
        (diver.claims[Construct], diver.claims[PassMessages]) = (0.7, 0.75);
        for first_id in [0, 3, 6] {
            let reports = [(first_id, combiner), (first_id + 1, idle), (first_id + 2, diver)];
            fixture.run_steps(10, &reports);
            fixture.run_steps(is_dive_finished.into(), &[(first_id + 2, idle)]);
            reports.iter().for_each(|(id, _)| fixture.policy.remove_process(*id, fixture.now));
        }
        fixture.run_steps(2, &[(9, combiner), (10, diver), (11, diver), (12, diver)]);
        let is_improvement_first =
            |(_, Assignment { shares, .. }): &&(u32, Assignment)| shares[Improve].claim == 0.7;
        let improving_count = fixture.assignments.iter().filter(is_improvement_first).count();
        assert_eq!(improving_count, if is_dive_finished { 0 } else { 2 });
        for assignment @ (_, Assignment { shares, is_short_lived, .. }) in &fixture.assignments {
            assert_eq!(*is_short_lived, !is_dive_finished);
            assert_eq!(shares[Construct].is_claim_allowed, !is_improvement_first(&assignment));
            assert_eq!(shares[PassMessages].is_claim_allowed, is_dive_finished);
        }
    }
}

/// Returns a fixture with a trivial schedule that has lost a diving process after each of `step_counts`, and its report.
fn lose_diving_processes(step_counts: &[u32]) -> (Fixture, Report) {
    let mut fixture = Fixture { objective: Some(9000.0), ..Fixture::new() };
    let mut report = create_report(1, 1.0);
    report.claims[Construct] = 0.7;
    for (id, &step_count) in (0..).zip(step_counts) {
        fixture.run_steps(step_count, &[(id, report)]);
        fixture.policy.remove_process(id, fixture.now);
    }
    (fixture, report)
}

#[test]
fn one_long_life_does_not_hide_that_no_dive_ends() {
    let (mut fixture, report) = lose_diving_processes(&[10, 10, 10, 30]);
    fixture.run_steps(2, &[(4, report)]);
    assert!(fixture.assignments[0].1.is_short_lived);
}

#[test]
fn an_incremental_claim_is_no_unfinished_dive() {
    for is_incremental in [false, true] {
        let mut fixture = Fixture { objective: Some(1000.0), ..Fixture::new() };
        let mut report = create_report(1, 1.0);
        (report.claims[Construct], report.is_claim_incremental[Construct]) = (0.6, is_incremental);
        fixture.run_steps(50, &[(0, report), (1, report), (2, report)]);
        (0..3).for_each(|id| fixture.policy.remove_process(id, fixture.now));
        fixture.run_steps(2, &[(3, report)]);
        assert_eq!(fixture.assignments[0].1.shares[Construct].is_claim_allowed, is_incremental);
    }
}

#[test]
fn the_relaxation_avoids_the_short_lived_process_that_dives() {
    let (mut fixture, report) = lose_diving_processes(&[10, 10, 10]);
    let combiner = fixture.run_steps(1, &[(3, report), (4, report)]);
    let (_, Assignment { shares, .. }) = fixture.assignments[combiner as usize - 3];
    assert!(!shares[Construct].is_claim_allowed);
}

#[test]
fn the_relaxation_loses_its_minimum_share_once_it_lags_behind_the_bound() {
    for (relaxation_bound, expected) in [(898.0, 0.4), (896.0, 0.0)] {
        let (mut fixture, mut report) = (Fixture::new(), create_report(8, 1.0));
        report.usage[Relax].bound = relaxation_bound;
        fixture.run_steps(3, &[(0, report)]);
        assert_eq!(fixture.assignments[0].1.shares[Relax].guaranteed, expected);
    }
}

#[test]
fn a_gain_in_the_first_second_outlasts_the_next_report() {
    let (mut fixture, idle) = (Fixture::new(), create_report(8, 1.0));
    let mut report = idle;
    report.usage[Improve].gain = 100.0;
    fixture.run_steps(1, &[(0, idle)]);
    fixture.run_steps(1, &[(0, report)]);
    let first_weight = fixture.get_weight(Improve);
    fixture.run_steps(1, &[(0, idle)]);
    let retention = fixture.get_weight(Improve) / first_weight;
    assert!((0.48..0.54).contains(&retention), "{retention}");
}

#[test]
fn only_a_kind_that_uses_threads_lowers_the_share_of_the_regions() {
    for (time_share, is_lowered) in [(0.003, false), (0.007, true)] {
        let (mut fixture, mut report) = (Fixture::new(), create_report(8, 1.0));
        report.usage[Construct].thread_seconds = time_share * report.usage[Improve].thread_seconds;
        report.usage[Construct].gain = 10.0;
        for step in 0..10 {
            report.usage[Relax].bound = 900.0 + f64::from(step);
            fixture.run_steps(1, &[(0, report), (1, report)]);
        }
        let share = fixture.assignments[1].1.shares[Separate].reserved;
        assert_eq!(share < 0.5, is_lowered, "{share}");
    }
}

#[test]
fn the_improvement_is_expected_to_gain_on_the_plan_of_another_kind() {
    let (mut fixture, mut report) = (Fixture::new(), create_report(8, 1.0));
    report.usage[PassMessages] = report.usage[Improve];
    report.usage[PassMessages].gain = 2.0;
    fixture.run_steps(10, &[(0, report)]);
    let ratio = fixture.get_weight(Improve) / fixture.get_weight(PassMessages);
    assert!((0.48..0.56).contains(&ratio), "{ratio}");
}
