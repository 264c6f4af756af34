//! Ends the factorizations of a thread whose results are no longer needed.
//!
//! One factorization with heavy fill can take minutes, and most of its callers have no stop signal.

use std::{cell::RefCell, rc::Rc};

type StopSignal = Rc<dyn Fn() -> bool>;

thread_local! {
    static SHOULD_STOP: RefCell<Option<StopSignal>> = const { RefCell::new(None) };
}

/// Once `should_stop` holds, a large factorization on the calling thread treats its remaining columns as
/// dependent. Logicals replace them, so the basis stays valid. Only the first call of a thread counts.
pub fn set_factorization_stop(should_stop: impl Fn() -> bool + 'static) {
    SHOULD_STOP.with_borrow_mut(|signal| _ = signal.get_or_insert_with(|| Rc::new(should_stop)));
}

/// As [`set_factorization_stop`], but only during `compute`, for a thread that later runs other tasks.
pub fn run_with_factorization_stop<T>(should_stop: StopSignal, compute: impl FnOnce() -> T) -> T {
    struct RestoreGuard(Option<StopSignal>);
    impl Drop for RestoreGuard {
        fn drop(&mut self) {
            SHOULD_STOP.set(self.0.take());
        }
    }
    let _guard = RestoreGuard(SHOULD_STOP.replace(Some(should_stop)));
    compute()
}

pub(crate) fn is_factorization_stopped() -> bool {
    SHOULD_STOP.with_borrow(|signal| signal.as_ref().is_some_and(|should_stop| should_stop()))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::factor::BasisSolver;

    #[test]
    fn stopped_factorization_ends_at_the_next_pivot() {
        const DIMENSION: usize = 2000;
        let count_replacements = || {
            let fill_columns = |columns: &mut crate::factor::VectorList| {
                for column in 0..DIMENSION {
                    columns.push_entry(column, 2.0);
                    columns.push_entry((column + 1) % DIMENSION, 1.0);
                    columns.finish_vector();
                }
            };
            BasisSolver::new(DIMENSION).factorize(0.1, fill_columns).replacements.len()
        };
        assert_eq!(count_replacements(), 0);
        let poll_count = Cell::new(0);
        set_factorization_stop(move || poll_count.replace(poll_count.get() + 1) >= 10);
        assert_eq!(count_replacements(), DIMENSION - 10);
    }
}
