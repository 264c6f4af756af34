//! Connects a thread to the settings and the statistics of its job.

use std::{cell::RefCell, sync::Arc, time::Instant};

use parking_lot::Mutex;

use crate::{Definition, MethodStatistics, MethodTotals, Overrides};

thread_local! {
    static CURRENT: RefCell<Option<Membership>> = const { RefCell::new(None) };
}

/// The settings of one job, and the statistics of the threads that work on it in this process.
#[derive(Clone, Debug, Default)]
pub struct Scope(Arc<SharedScope>);

#[derive(Debug, Default)]
struct SharedScope {
    overrides: Overrides,
    accounts: Mutex<Vec<Arc<Mutex<Account>>>>,
}

/// The statistics of one thread.
#[derive(Debug, Default)]
struct Account {
    totals: Vec<(&'static str, MethodTotals)>,
    /// The index in `totals` of the innermost method, and the time up to which it is charged.
    running: Option<(usize, Instant)>,
    is_closed: bool,
}

impl Account {
    /// Charges the running method up to now, and returns its index.
    fn switch_method(&mut self, index: Option<usize>) -> Option<usize> {
        let now = Instant::now();
        let (previous_index, since) =
            std::mem::replace(&mut self.running, index.map(|index| (index, now)))?;
        self.totals[previous_index].1.thread_seconds += (now - since).as_secs_f64();
        Some(previous_index)
    }

    fn add_results(&mut self, count: usize, gain: f64) {
        let Some((index, _)) = self.running else { return };
        let gain = if gain.is_finite() { gain.max(0.0) } else { 0.0 };
        self.totals[index].1 +=
            MethodTotals { result_count: count as u64, gain, ..MethodTotals::default() };
    }

    fn find_or_insert(&mut self, name: &'static str) -> usize {
        self.totals.iter().position(|entry| entry.0 == name).unwrap_or_else(|| {
            self.totals.push((name, MethodTotals::default()));
            self.totals.len() - 1
        })
    }
}

struct Membership {
    scope: Scope,
    account: Arc<Mutex<Account>>,
    /// See [`run_as_part_of_caller`].
    is_recording: bool,
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.account.lock().is_closed = true;
    }
}

/// Calls its function also when a panic unwinds.
struct RunOnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for RunOnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl Scope {
    pub fn new(overrides: Overrides) -> Self {
        Self(Arc::new(SharedScope { overrides, accounts: Mutex::default() }))
    }

    /// Returns the scope of this thread, or else a new one with the default values.
    pub fn get_current() -> Self {
        CURRENT
            .with_borrow(|current| current.as_ref().map(|member| member.scope.clone()))
            .unwrap_or_default()
    }

    pub fn get_overrides(&self) -> &Overrides {
        &self.0.overrides
    }

    /// Runs `run` on this thread, with the settings and for the statistics of this scope.
    pub fn run_inside<R>(&self, run: impl FnOnce() -> R) -> R {
        let account = Arc::<Mutex<Account>>::default();
        self.0.accounts.lock().push(account.clone());
        let mut outer =
            CURRENT.replace(Some(Membership { scope: self.clone(), account, is_recording: true }));
        let _restore = RunOnDrop(|| {
            CURRENT.set(outer.take());
            self.0.accounts.lock().retain(|account| {
                let account = account.lock();
                !(account.is_closed && account.totals.is_empty())
            });
        });
        run()
    }

    /// Returns the statistics since the previous call, with the time of the calls that are still running.
    pub fn take_statistics(&self) -> MethodStatistics {
        let mut statistics = MethodStatistics::default();
        self.0.accounts.lock().retain(|account| {
            let account = &mut *account.lock();
            account.switch_method(account.running.map(|running| running.0));
            for (name, totals) in &mut account.totals {
                if *totals != MethodTotals::default() {
                    statistics.add_totals(name, std::mem::take(totals));
                }
            }
            !account.is_closed
        });
        statistics
    }
}

pub(crate) fn get_value(definition: &Definition) -> f64 {
    CURRENT.with_borrow(|current| match current {
        Some(member) => member.scope.0.overrides.get_value(definition),
        None => definition.default,
    })
}

fn update_account<R>(update: impl FnOnce(&mut Account) -> R) -> Option<R> {
    CURRENT.with_borrow(|current| {
        let member = current.as_ref().filter(|member| member.is_recording)?;
        Some(update(&mut member.account.lock()))
    })
}

/// Runs `run` as one call of the method `name`. It costs two readings of the clock.
pub fn run_timed<R>(name: &'static str, run: impl FnOnce() -> R) -> R {
    let outer_index = update_account(|account| {
        let index = account.find_or_insert(name);
        account.totals[index].1.call_count += 1;
        account.switch_method(Some(index))
    });
    let _restore = RunOnDrop(|| {
        outer_index.and_then(|index| update_account(|account| account.switch_method(index)));
    });
    run()
}

/// Credits the innermost method of this thread with `count` results, which move the incumbent or the bound by `gain`.
pub fn record_results(count: usize, gain: f64) {
    update_account(|account| account.add_results(count, gain));
}

/// Credits a new incumbent of the job to the innermost method, even from inside [`run_as_part_of_caller`].
pub fn record_solution(gain: f64) {
    CURRENT.with_borrow(|current| {
        current.iter().for_each(|member| member.account.lock().add_results(1, gain))
    });
}

/// Runs a nested solve, such as a sub-MIP. Its time belongs to the calling method, and its results are not the job's.
pub fn run_as_part_of_caller<R>(run: impl FnOnce() -> R) -> R {
    let set_recording = |is_recording| {
        CURRENT.with_borrow_mut(|current| {
            (current.as_mut())
                .is_some_and(|member| std::mem::replace(&mut member.is_recording, is_recording))
        })
    };
    let was_recording = set_recording(false);
    let _restore = RunOnDrop(|| _ = set_recording(was_recording));
    run()
}
