//! Ends the factorizations of a thread whose results are no longer needed.
//!
//! One factorization with heavy fill can take minutes, and most of its callers have no stop signal.

use std::cell::OnceCell;

thread_local! {
    static SHOULD_STOP: OnceCell<Box<dyn Fn() -> bool>> = const { OnceCell::new() };
}

/// Once `should_stop` holds, a large factorization on the calling thread treats its remaining columns as
/// dependent. Logicals replace them, so the basis stays valid. Only the first call of a thread counts.
pub fn set_factorization_stop(should_stop: impl Fn() -> bool + 'static) {
    SHOULD_STOP.with(|cell| _ = cell.set(Box::new(should_stop)));
}

pub(crate) fn is_factorization_stopped() -> bool {
    SHOULD_STOP.with(|cell| cell.get().is_some_and(|should_stop| should_stop()))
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
