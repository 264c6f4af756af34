//! The parsing of settings, their scopes, and the statistics of methods.

use std::{panic::catch_unwind, time::Duration};

use shunter_settings::{
    Overrides, Scope, SettingError, define_number, define_switch, record_results,
    run_as_part_of_caller, run_timed,
};

define_switch!(DIVING, "heuristic.diving", true, "Dives");
define_switch!(ROUNDING, "heuristic.rounding", true, "Rounds");
define_switch!(PROBING, "presolve.probing", false, "Probes");
define_number!(DEPTH: usize, "heuristic.depth", 4, 1..=9, "The depth of a dive");

fn create_scope(entries: &[(&str, &str)]) -> Scope {
    Scope::new(Overrides::parse_entries(entries.iter().copied()).unwrap())
}

#[test]
fn a_thread_reads_the_values_of_its_innermost_scope() {
    let read_values = || (DIVING.is_on(), PROBING.is_on(), DEPTH.get_value());
    create_scope(&[("heuristic.diving", "off"), ("heuristic.depth", "7")]).run_inside(|| {
        let inner = create_scope(&[("presolve.probing", "True")]);
        assert_eq!(inner.run_inside(read_values), (true, true, 4));
        assert_eq!(read_values(), (false, false, 7));
        assert_eq!(DIVING.run_method(|| unreachable!()), None::<()>);
    });
    assert_eq!(read_values(), (true, false, 4));
}

#[test]
fn a_specific_name_has_precedence_over_a_prefix() {
    let entries = [("heuristic.rounding", "on"), ("heuristic.*", "off"), ("*", "on")];
    let text = Overrides::parse_entries(entries).unwrap().encode_text();
    assert_eq!(text, "heuristic.diving=off,presolve.probing=on");
}

#[test]
fn an_unknown_name_is_refused_with_the_nearest_ones() {
    for (name, expected) in
        [("probing", "presolve.probing"), ("heuristics.dive", DIVING.get_name())]
    {
        let Err(SettingError::UnknownName { nearest_names, .. }) =
            Overrides::parse_entries([(name, "on")])
        else {
            panic!("{name} was not refused as unknown");
        };
        assert_eq!(nearest_names[0], expected);
    }
}

#[test]
fn a_value_outside_its_range_is_refused() {
    for value in ["0", "10", "2.5", "NaN", "", "on"] {
        let error = Overrides::parse_entries([("heuristic.depth", value)]).unwrap_err();
        assert!(error.to_string().ends_with("expected an integer from 1 to 9"), "{error}");
    }
}

#[test]
fn stored_settings_of_another_version_are_skipped() {
    let overrides = Overrides::decode_text("deleted=on,heuristic.depth=99,heuristic.rounding=off");
    assert_eq!((ROUNDING.is_on_in(&overrides), DEPTH.get_value_in(&overrides)), (false, 4));
}

#[test]
fn time_and_results_belong_to_the_innermost_method_outside_a_nested_solve() {
    let (scope, duration) = (Scope::default(), Duration::from_millis(5));
    let started_at = std::time::Instant::now();
    scope.run_inside(|| {
        DIVING.run_method(|| {
            assert!(catch_unwind(|| run_timed("failing", || panic!("a defect"))).is_err());
            ROUNDING.run_method(|| (std::thread::sleep(duration), record_results(2, 1.5)));
            run_as_part_of_caller(|| ROUNDING.run_method(|| record_results(10, 10.0)));
            record_results(1, f64::INFINITY);
        })
    });
    let (totals, elapsed) = (scope.take_statistics().0, started_at.elapsed());
    let [diving, rounding] = [&DIVING, &ROUNDING].map(|switch| totals[switch.get_name()]);
    assert_eq!((diving.call_count, diving.result_count, diving.gain), (1, 1, 0.0));
    assert_eq!((rounding.call_count, rounding.result_count, rounding.gain), (1, 2, 1.5));
    assert!(rounding.thread_seconds >= duration.as_secs_f64());
    assert!(diving.thread_seconds + rounding.thread_seconds <= elapsed.as_secs_f64());
    assert!(scope.take_statistics().is_empty());
}

#[test]
fn a_running_call_is_reported() {
    let scope = Scope::default();
    scope.run_inside(|| {
        DIVING.run_method(|| {
            std::thread::sleep(Duration::from_millis(2));
            assert!(scope.take_statistics().0[DIVING.get_name()].thread_seconds >= 0.002);
        })
    });
}
