//! Confines a panic to the heuristic or task source that raised it, if the search is complete without that.
//!
//! Such a method only proposes solutions, which are verified, or bounds with a certificate.

use std::panic::{AssertUnwindSafe, catch_unwind};

use super::Shared;

impl Shared {
    /// Runs `run` as the method `name`. Returns false after a panic, which the panic hook has logged. The
    /// caller then must not run that method again.
    #[must_use]
    pub(crate) fn run_optional_method(&self, name: &'static str, run: impl FnOnce()) -> bool {
        shunter_task::run_as_method(name, || {
            if !self.settings.isolates_panics || self.settings.witness.is_some() {
                run();
                return true;
            }
            let is_complete = catch_unwind(AssertUnwindSafe(run)).is_ok();
            if !is_complete {
                tracing::error!(
                    method = name,
                    "continuing the search without a method that panicked"
                );
                self.add_log_line(format_args!("{name}: disabled after an internal error"), None);
            }
            is_complete
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use crate::{
        Settings,
        pool::{Heuristic, ThreadContext, schedule::Funding},
        root::testing::{create_pool, generate_rail, run_job},
    };

    struct PanickingHeuristic(AtomicUsize);

    impl Heuristic for PanickingHeuristic {
        fn get_name(&self) -> &'static str {
            "test"
        }

        fn is_applicable(&self, _has_solution: bool) -> bool {
            true
        }

        fn run_attempt(&self, _context: &mut ThreadContext, _call_index: u64) {
            self.0.fetch_add(1, Relaxed);
            panic!("a defect of the heuristic");
        }
    }

    #[test]
    fn panic_disables_only_its_heuristic() {
        let settings = Settings { isolates_panics: true, ..Settings::default() };
        let shared = create_pool(&generate_rail(1), 0, |_| settings, None);
        let heuristic = Arc::new(PanickingHeuristic(0.into()));
        shared.lock_state().heuristics.register_heuristic(heuristic.clone());
        run_job(&shared, |context| {
            for _ in 0..3 {
                let attempt = context.shared.lock_state().start_attempt(Funding::Job);
                attempt.into_iter().for_each(|attempt| context.run_attempt(attempt));
            }
        });
        assert_eq!(heuristic.0.load(Relaxed), 1);
        assert!(!shared.lock_state().is_stopped);
    }
}
