//! Divides thread time between the tree search and the primal heuristics.
//!
//! Budgets are in work units, estimated microseconds that follow from iteration and node counts
//! rather than from a clock, so that a one-thread solve is reproducible.

use std::sync::Arc;

use shunter_policy::rule;
use shunter_settings::Switch;
use shunter_tree::Frontier;

use super::{ThreadContext, shared::Job};

/// The search counts as having done this much more work, so that its first gains outlast a few attempts.
const INITIAL_WORK: f64 = 1e4;
/// Smaller pools ignore [`Heuristic::needs_thread`].
const MIN_DEDICATING_THREAD_COUNT: usize = 4;

/// A repeatable attempt to improve the incumbent. This is the plug-in point for background work.
pub(crate) trait Heuristic: Send + Sync {
    fn get_name(&self) -> &'static str;

    /// Returns `None` if some jobs cannot end without this method.
    fn get_switch(&self) -> Option<&'static Switch> {
        None
    }

    fn is_applicable(&self, has_solution: bool) -> bool;

    /// Returns the share of the work that this heuristic deserves before its gains are known.
    fn get_weight(&self, _has_solution: bool) -> f64 {
        1.0
    }

    /// Returns a factor on the work that all heuristics together may spend.
    fn get_share_factor(&self) -> f64 {
        1.0
    }

    /// Returns whether a pool with many threads should run an attempt even without credit.
    fn needs_thread(&self) -> bool {
        false
    }

    /// Returns whether a pool with many threads should run one attempt ahead of all other kinds of task.
    fn is_urgent(&self) -> bool {
        false
    }

    /// Is told after each task that `frontier` may have changed. It runs under the pool's lock.
    fn observe_frontier(&self, _frontier: &Frontier, _search_work: f64) {}

    /// Is told the presolved columns that are fractional in the LP of each root. It runs under the pool's lock.
    fn observe_fractional_columns(&self, _columns: &[usize]) {}

    /// Returns whether this heuristic has evidence that the tree will be finished.
    fn predicts_proof(&self) -> bool {
        false
    }

    /// Makes one attempt, and reports its cost through [`ThreadContext::add_work`]. `call_index`
    /// counts the earlier attempts. It returns soon after [`ThreadContext::should_stop`].
    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64);
}

/// Replaces the heuristic of this name after its panic.
struct DisabledHeuristic(&'static str);

impl Heuristic for DisabledHeuristic {
    fn get_name(&self) -> &'static str {
        self.0
    }

    fn is_applicable(&self, _has_solution: bool) -> bool {
        false
    }

    fn run_attempt(&self, _context: &mut ThreadContext, _call_index: u64) {}
}

#[derive(Default)]
struct Record {
    name: &'static str,
    call_count: u64,
    running_count: u32,
    work: f64,
    /// These two decay with the work of the pool.
    recent_work: f64,
    recent_gain: f64,
}

impl Record {
    fn is_urgent(&self, heuristic: &dyn Heuristic) -> bool {
        self.running_count == 0 && heuristic.is_urgent()
    }

    /// Lower is better. A running call is charged in advance, so that threads choose differently.
    fn get_priority(&self, share: f64) -> f64 {
        let mean_work = (self.work + 1.0) / (self.call_count as f64 + 1.0);
        (self.recent_work + f64::from(self.running_count) * mean_work.max(1e3)) / share
    }
}

/// What a pool knows of the best solution.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Incumbent {
    None,
    ObjectiveOnly,
    Vector,
}

/// Whose time an attempt uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Funding {
    /// The share that the tree search has earned.
    Credit,
    /// That of the job that runs it, or nobody's for an urgent heuristic.
    Job,
    /// That of a thread without a node. The attempt ends when one is queued.
    IdleThread,
}

/// One scheduled call of a heuristic.
pub(crate) struct Attempt {
    pub heuristic: Arc<dyn Heuristic>,
    pub call_index: u64,
    pub funding: Funding,
    record_index: usize,
}

#[derive(Default)]
pub(crate) struct HeuristicSchedule {
    /// A record outlives the replacement of its heuristic by one of the same name.
    entries: Vec<(Arc<dyn Heuristic>, Record)>,
    /// The runs that precede the tree if the first leaf of this pool is the root.
    pub root_leaf_jobs: Vec<Job>,
    /// The heuristic work per unit of search work, before gains raise it.
    pub base_share: f64,
    /// The work that heuristics may still spend.
    credit: f64,
    charged_running_count: usize,
    /// Of the nodes and the heuristics: in all, and when the records last decayed.
    total_work: f64,
    decayed_at_work: f64,
}

impl HeuristicSchedule {
    pub fn new(base_share: f64) -> Self {
        Self { base_share, ..Self::default() }
    }

    /// Adds `heuristic`, or replaces the one of the same name, unless its switch is off.
    pub fn register_heuristic(&mut self, heuristic: Arc<dyn Heuristic>) {
        if heuristic.get_switch().is_some_and(|switch| !switch.is_on()) {
            return;
        }
        let name = heuristic.get_name();
        match self.entries.iter_mut().find(|(_, record)| record.name == name) {
            Some(entry) => entry.0 = heuristic,
            None => self.entries.push((heuristic, Record { name, ..Record::default() })),
        }
    }

    /// Returns nothing until `frontier` has a leaf, and drops the jobs if that is not the root.
    pub fn take_root_leaf_jobs(&mut self, frontier: &Frontier) -> Vec<Job> {
        if self.root_leaf_jobs.is_empty() || frontier.iter_held_leaves().len() == 0 {
            return Vec::new();
        }
        self.root_leaf_jobs.drain(..).filter(|_| frontier.get_transfer_count() == 0).collect()
    }

    /// Lasts until a new root registers the heuristic `name` again.
    pub fn disable_heuristic(&mut self, name: &'static str) {
        self.register_heuristic(Arc::new(DisabledHeuristic(name)));
    }

    /// Returns the heuristic work that one unit of search work earns.
    fn get_share(&self) -> f64 {
        let factors = self.entries.iter().map(|(heuristic, _)| heuristic.get_share_factor());
        let gain: f64 = self.entries.iter().map(|(_, record)| record.recent_gain).sum();
        let earned_share = gain / (gain + rule::get_proof_gain());
        // A search without a base share runs no heuristic beside its nodes.
        self.base_share * factors.fold(1.0, f64::max)
            + f64::from(self.base_share > 0.0) * earned_share
    }

    pub fn grant_credit(&mut self, work: f64) {
        self.credit = self.credit.max(0.0) + work;
    }

    pub fn has_applicable_heuristic(&self, has_solution: bool) -> bool {
        self.entries.iter().any(|(heuristic, _)| heuristic.is_applicable(has_solution))
    }

    pub fn is_proof_predicted(&self) -> bool {
        self.entries.iter().any(|(heuristic, _)| heuristic.predicts_proof())
    }

    pub fn record_fractional_columns(&self, columns: &[usize]) {
        for (heuristic, _) in &self.entries {
            heuristic.observe_fractional_columns(columns);
        }
    }

    pub fn record_search_work(&mut self, work: f64, frontier: &Frontier) {
        self.entries.iter().for_each(|(heuristic, _)| heuristic.observe_frontier(frontier, work));
        self.credit += work * self.get_share();
        self.total_work += work;
    }

    /// Returns whether a thread should run a heuristic although nodes are queued.
    pub fn is_due(&self, thread_count: usize) -> bool {
        let share = self.get_share();
        let max_running_count = thread_count as f64 * share / (1.0 + share);
        (self.credit > 0.0 && (self.charged_running_count as f64) < max_running_count)
            || (thread_count >= MIN_DEDICATING_THREAD_COUNT
                && self.entries.iter().any(|(heuristic, _)| heuristic.needs_thread()))
    }

    pub fn has_urgent_heuristic(&self, thread_count: usize) -> bool {
        thread_count >= MIN_DEDICATING_THREAD_COUNT
            && self.entries.iter().any(|(heuristic, record)| record.is_urgent(&**heuristic))
    }

    /// Without the incumbent's vector, only a share of the search time goes to heuristics, and none to
    /// those for a first solution. On shared cores they would take the time of searching processes.
    pub fn start_attempt(&mut self, incumbent: Incumbent, funding: Funding) -> Option<Attempt> {
        let has_solution = incumbent == Incumbent::Vector;
        let is_allowed = |heuristic: &dyn Heuristic| {
            incumbent != Incumbent::ObjectiveOnly
                || (funding != Funding::IdleThread && heuristic.is_applicable(true))
        };
        let recent_work = self.entries.iter().map(|(_, record)| record.recent_work).sum::<f64>();
        let estimate_gain = |(heuristic, record): &(Arc<dyn Heuristic>, Record)| match heuristic
            .is_applicable(has_solution)
            && is_allowed(&**heuristic)
        {
            true => {
                rule::estimate_gain(record.recent_gain, record.recent_work / (recent_work + 1.0))
            }
            false => 0.0,
        };
        let mut shares = Vec::from_iter(self.entries.iter().map(estimate_gain));
        rule::divide_time(&mut shares);
        let (record_index, (heuristic, record)) = (self.entries.iter_mut().enumerate())
            .filter(|&(index, _)| shares[index] > 0.0)
            .min_by_key(|(index, (heuristic, record))| {
                let priority =
                    record.get_priority(shares[*index]) / heuristic.get_weight(has_solution);
                (!record.is_urgent(&**heuristic), priority as u64)
            })?;
        let call_index = record.call_count;
        record.call_count += 1;
        record.running_count += 1;
        self.charged_running_count += usize::from(funding == Funding::Credit);
        Some(Attempt { heuristic: heuristic.clone(), call_index, funding, record_index })
    }

    /// `gain` is the fraction of the gap that the attempt has closed.
    pub fn finish_attempt(&mut self, attempt: &Attempt, work: f64, gain: f64) {
        self.total_work += work;
        let previous_work = std::mem::replace(&mut self.decayed_at_work, self.total_work);
        let retention =
            rule::compute_retention(INITIAL_WORK + previous_work, INITIAL_WORK + self.total_work);
        for (_, record) in &mut self.entries {
            record.recent_work *= retention;
            record.recent_gain *= retention;
        }
        let record = &mut self.entries[attempt.record_index].1;
        record.recent_work += work;
        record.recent_gain += gain;
        record.running_count -= 1;
        record.work += work;
        if attempt.funding == Funding::Credit {
            self.charged_running_count -= 1;
            self.credit -= work;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies always if it holds true, and otherwise only without a solution.
    struct TestHeuristic(bool);

    impl Heuristic for TestHeuristic {
        fn get_name(&self) -> &'static str {
            "test"
        }

        fn is_applicable(&self, has_solution: bool) -> bool {
            self.0 || !has_solution
        }

        fn run_attempt(&self, _context: &mut ThreadContext, _call_index: u64) {}
    }

    struct NamedHeuristic(&'static str);

    impl Heuristic for NamedHeuristic {
        fn get_name(&self) -> &'static str {
            self.0
        }

        fn is_applicable(&self, _has_solution: bool) -> bool {
            true
        }

        fn run_attempt(&self, _context: &mut ThreadContext, _call_index: u64) {}
    }

    #[test]
    fn work_follows_the_size_of_the_gains_and_not_their_number() {
        for (gain, expected_counts, expected_shares) in
            [(1e-9, 480..=520, 0.1..0.101), (0.01, 880..=920, 0.8..1.1)]
        {
            let mut schedule = HeuristicSchedule::new(0.1);
            for name in ["gaining", "failing"] {
                schedule.register_heuristic(Arc::new(NamedHeuristic(name)));
            }
            let mut gaining_count = 0;
            for _ in 0..1000 {
                let attempt = schedule.start_attempt(Incumbent::Vector, Funding::Job).unwrap();
                let is_gaining = attempt.heuristic.get_name() == "gaining";
                gaining_count += usize::from(is_gaining);
                schedule.finish_attempt(&attempt, 1e4, f64::from(is_gaining) * gain);
            }
            assert!(expected_counts.contains(&gaining_count), "{gaining_count} with {gain}");
            assert!(expected_shares.contains(&schedule.get_share()), "{}", schedule.get_share());
        }
    }

    #[test]
    fn an_objective_without_a_vector_ends_idle_and_first_solution_heuristics() {
        let can_start = |is_general, incumbent, funding| {
            let mut schedule = HeuristicSchedule::new(0.1);
            schedule.register_heuristic(Arc::new(TestHeuristic(is_general)));
            schedule.start_attempt(incumbent, funding).is_some()
        };
        assert!(can_start(false, Incumbent::None, Funding::IdleThread));
        assert!(!can_start(false, Incumbent::ObjectiveOnly, Funding::Credit));
        assert!(!can_start(true, Incumbent::ObjectiveOnly, Funding::IdleThread));
        assert!(can_start(true, Incumbent::ObjectiveOnly, Funding::Credit));
        assert!(can_start(true, Incumbent::Vector, Funding::IdleThread));
    }
}
