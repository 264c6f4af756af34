//! Passes short clauses between processes. Each sends a bounded batch to one random peer at a time, so the traffic
//! of a process does not grow with the cluster. A received clause is only a hint, which a searcher has to derive again.

use std::{collections::VecDeque, time::Duration};

use rand::Rng;
use rustc_hash::FxHashSet;
use shunter_clock::Instant;
use shunter_task::{Job, Recipient, TaskKind};

use crate::{literal::Literal, portfolio::Portfolio, proof::PackedClause};

const SEND_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BATCH_LITERAL_COUNT: usize = 1500;
const MAX_HINT_COUNT: usize = 2000;
const MAX_KNOWN_CLAUSE_COUNT: usize = 100_000;

/// Each clause holds for the assignments up to its cost limit.
type Batch = Vec<(PackedClause, i64)>;

#[derive(Default)]
pub(crate) struct Gossip {
    sent_at: Option<Instant>,
    read_clause_count: usize,
    /// The clauses that this process has sent or received.
    known_clauses: FxHashSet<PackedClause>,
    hints: VecDeque<PackedClause>,
}

impl Gossip {
    pub fn exchange_batches(&mut self, job: &Job, portfolio: &Portfolio, random: &mut impl Rng) {
        let cost_limit = portfolio.get_cost_limit();
        for message in job.take_messages(TaskKind::Satisfy) {
            let batch: Batch = postcard::from_bytes(&message.payload).unwrap_or_default();
            let clauses =
                batch.into_iter().rev().filter(|entry| entry.1 >= cost_limit).map(|entry| entry.0);
            self.hints.extend(clauses.filter(|clause| self.known_clauses.insert(clause.clone())));
        }
        self.hints.drain(..self.hints.len().saturating_sub(MAX_HINT_COUNT));
        if self.known_clauses.len() > MAX_KNOWN_CLAUSE_COUNT {
            self.known_clauses.clear();
        }
        let assignment = job.get_assignment();
        if assignment.process_count < 2
            || self.sent_at.is_some_and(|time| time.elapsed() < SEND_INTERVAL)
        {
            return;
        }
        let batch = self.build_batch(
            portfolio,
            portfolio.formula.convert_to_cost_limit(job.get_committed_threshold()),
        );
        if !batch.is_empty() {
            self.sent_at = Some(Instant::now());
            let index = (assignment.process_index
                + random.random_range(1..assignment.process_count))
                % assignment.process_count;
            let payload = postcard::to_stdvec(&batch).expect("postcard supports the type");
            job.send_message(TaskKind::Satisfy, Recipient::Process(index), payload.into());
        }
    }

    /// Selects the shortest new clauses that assume no limit below `committed_cost_limit`.
    fn build_batch(&mut self, portfolio: &Portfolio, committed_cost_limit: i64) -> Batch {
        let mut clauses = portfolio.list_unread_clauses(&mut self.read_clause_count);
        clauses.retain(|clause| clause.cost_limit >= committed_cost_limit);
        clauses.sort_by_key(|clause| clause.literals.len());
        let mut literal_count = 0;
        clauses.retain(|clause| {
            literal_count += clause.literals.len();
            literal_count <= MAX_BATCH_LITERAL_COUNT
        });
        let batch = Batch::from_iter(
            clauses
                .iter()
                .map(|clause| (PackedClause::pack_literals(&clause.literals), clause.cost_limit)),
        );
        self.known_clauses.extend(batch.iter().map(|entry| entry.0.clone()));
        batch
    }

    /// Returns the latest hint, unless it is malformed for a formula with `variable_count` variables.
    pub fn take_hint(&mut self, variable_count: usize) -> Option<Vec<Literal>> {
        self.hints.pop_back()?.unpack_literals(variable_count)
    }
}
