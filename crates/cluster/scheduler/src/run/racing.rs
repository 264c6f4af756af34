//! Racing ramp-up: several workers search the root with different settings, and one tree is kept.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use ordered_float::OrderedFloat;
use shunter_protocol::{Load, ToWorker};
use shunter_tree::LeafId;

use super::{Context, Run};
use crate::{ConnectionId, RampUp};

const MAX_RACER_COUNT: u32 = 32;
/// A root that branches within this time is cheap, and nobody races it.
const AUTOMATIC_ENTRY_DELAY: Duration = Duration::from_millis(200);
const FORCED_RACE_DURATION: Duration = Duration::from_secs(1);
/// After the first branching, the race continues for this fraction of the time until then.
const OVERTIME_FRACTION: f64 = 0.25;
/// After a restart, all racers have their root. They build the top of the tree for this fraction of the
/// time that the job has run, and the one with the highest bound keeps it.
const RESTART_RACE_FRACTION: f64 = 0.02;
const MAX_RESTART_RACE_DURATION: Duration = Duration::from_secs(20);

struct Racer {
    variant: u32,
    bound: f64,
    has_branched: bool,
}

pub(super) struct Race {
    racers: BTreeMap<ConnectionId, Racer>,
    entry_count: u32,
    started_at: Duration,
    /// When further racers may enter. `None` once that time has passed.
    entry_at: Option<Duration>,
    min_duration: Duration,
    /// Set by the first branching.
    end_at: Option<Duration>,
}

impl Race {
    pub fn racer_count(&self) -> usize {
        self.racers.len()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.end_at.or(self.entry_at)
    }

    /// Prefers the highest bound, and the default settings among equal bounds.
    fn find_winner(&self) -> Option<ConnectionId> {
        (self.racers.iter().filter(|(_, racer)| racer.has_branched))
            .max_by_key(|(_, racer)| (OrderedFloat(racer.bound), Reverse(racer.variant)))
            .map(|(&connection, _)| connection)
    }
}

impl Run {
    /// Assigns `leaves` as the start of a race and returns true, if they are the root of one.
    pub(super) fn start_race(
        &mut self,
        connection: ConnectionId,
        leaves: &[LeafId],
        context: &mut Context,
    ) -> bool {
        // A racer commits a bound for the whole root, which a counting job's closed nodes violate.
        if leaves[0] != context.tree.root_id() || context.job.record.spec.options.is_counting {
            return false;
        }
        let (entry_delay, min_duration) = match context.config.ramp_up {
            RampUp::Doubling => return false,
            RampUp::Automatic if context.job.search.root.tree_epoch > 0 => {
                let seconds = RESTART_RACE_FRACTION * context.job.record.running_seconds;
                (Duration::ZERO, Duration::from_secs_f64(seconds).min(MAX_RESTART_RACE_DURATION))
            }
            RampUp::Automatic => (AUTOMATIC_ENTRY_DELAY, Duration::ZERO),
            RampUp::Racing => (Duration::ZERO, FORCED_RACE_DURATION),
        };
        self.end_race(None, context);
        self.race = Some(Race {
            racers: BTreeMap::new(),
            entry_count: 0,
            started_at: context.now,
            entry_at: Some(context.now + entry_delay),
            min_duration,
            end_at: None,
        });
        self.enter_racer(connection, context);
        self.advance_race(context);
        true
    }

    pub(super) fn record_race_progress(
        &mut self,
        connection: ConnectionId,
        load: Load,
        now: Duration,
    ) {
        let Some(race) = &mut self.race else { return };
        let is_contested = race.racers.len() > 1;
        let Some(racer) = race.racers.get_mut(&connection) else { return };
        if load.is_root_solved && load.open_node_count > 1 {
            (racer.bound, racer.has_branched) = (load.lowest_bound, true);
            let overtime_fraction = if is_contested { OVERTIME_FRACTION } else { 0.0 };
            let end_at = now + (now - race.started_at).mul_f64(overtime_fraction);
            race.end_at.get_or_insert(end_at.max(race.started_at + race.min_duration));
        }
    }

    /// `has_failed_in_tree` holds for a crash or a failure after the root relaxation.
    pub(super) fn remove_racer(&mut self, connection: ConnectionId, has_failed_in_tree: bool) {
        if let Some(race) = &mut self.race
            && race.racers.remove(&connection).is_some()
        {
            // The root may be what crashed the racer, so only backups enter from now on.
            if has_failed_in_tree {
                race.entry_count = race.entry_count.max(MAX_RACER_COUNT);
            }
            race.end_at = race.end_at.filter(|_| race.find_winner().is_some());
        }
    }

    pub(super) fn advance_race(&mut self, context: &mut Context) {
        let Some(race) = &mut self.race else { return };
        let root_id = context.tree.root_id();
        if self.holdings.get_holders(root_id).is_empty() || !context.tree.is_open(root_id) {
            return self.end_race(None, context);
        }
        if let Some(end_at) = race.end_at {
            if context.now >= end_at {
                let winner = race.find_winner();
                self.end_race(winner, context);
            }
            return;
        }
        race.entry_at.take_if(|entry_at| context.now >= *entry_at);
        let is_open = |race: &Race| race.entry_at.is_none() && race.entry_count < MAX_RACER_COUNT;
        while self.race.as_ref().is_some_and(is_open)
            && let Some(connection) = self.searchers.find_worker_for_root()
        {
            self.enter_racer(connection, context);
        }
    }

    pub(super) fn enter_racer(&mut self, connection: ConnectionId, context: &mut Context) {
        let race = self.race.as_mut().expect("a race is in progress");
        let variant = race.entry_count;
        race.entry_count += 1;
        let racer = Racer { variant, bound: f64::NEG_INFINITY, has_branched: false };
        race.racers.insert(connection, racer);
        let leaves = self.record_assignment(connection, &[context.tree.root_id()], context);
        self.searchers.update_searcher(connection, |searcher| searcher.is_racing = true);
        let message = ToWorker::Assign { leaves, racing_variant: Some(variant) };
        context.outbox.send_message(connection, message);
    }

    /// Without a winner, the root is closed or has no holder left, so nothing has to be revoked.
    fn end_race(&mut self, winner: Option<ConnectionId>, context: &mut Context) {
        let Some(race) = self.race.take() else { return };
        if winner.is_some() && race.racers.len() > 1 {
            tracing::info!(racer_count = race.racers.len(), "a racer has won the root");
        }
        for (&connection, racer) in &race.racers {
            self.searchers.update_searcher(connection, |searcher| searcher.is_racing = false);
            if Some(connection) == winner {
                context.outbox.send_message(connection, ToWorker::WinRace);
            } else if winner.is_some() {
                if racer.has_branched {
                    context.outbox.send_message(connection, ToWorker::RequestHints);
                }
                self.revoke_leaves(vec![(connection, context.tree.root_id())], context);
            }
        }
    }
}
