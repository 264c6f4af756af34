//! The clauses of one solver. Literals never move within a clause, so those of the formula need no copy.

use super::{
    Solver,
    trail::Reason,
    watches::{TRIPLE_THRESHOLD, Watch, Watches},
};
use crate::{formula::Formula, literal::Literal, proof::StepReference};

/// A learned clause with at most this literal block distance (LBD) is never removed.
const MAX_PERMANENT_LBD: u32 = 2;
/// One with at most this LBD survives two reductions without a use.
const MAX_SECOND_TIER_LBD: u32 = 6;

#[derive(Clone, Copy)]
#[repr(align(32))]
pub(super) struct Header {
    pub watched: [Literal; 2],
    start: usize,
    /// It is 0 for a removed clause.
    pub length: u32,
    /// Where the last search for a literal to watch ended.
    pub search_position: u32,
}

#[derive(Default)]
pub(super) struct Lemma {
    pub step: StepReference,
    pub lbd: u32,
    /// The reductions that it survives without a further use.
    lifetime: u8,
    pub is_vivified: bool,
}

impl Lemma {
    pub fn record_use(&mut self, lbd: u32) {
        self.lbd = self.lbd.min(lbd);
        self.lifetime = 1 + u8::from(self.lbd <= MAX_SECOND_TIER_LBD);
    }
}

/// The clauses of the formula have the first indices, and the lemmas the others.
pub(super) struct Clauses {
    pub headers: Vec<Header>,
    pub watches: Watches,
    first_lemma_index: usize,
    lemmas: Vec<Lemma>,
    lemma_literals: Vec<Literal>,
    free_indices: Vec<u32>,
}

impl Clauses {
    pub fn new(formula: &Formula) -> Self {
        let clause_count = formula.clauses.count_lists();
        let mut clauses = Self {
            headers: Vec::with_capacity(clause_count),
            watches: Watches::default(),
            first_lemma_index: clause_count,
            lemmas: Vec::new(),
            lemma_literals: Vec::new(),
            free_indices: Vec::new(),
        };
        formula.upper_bounds.iter().for_each(|&upper| clauses.watches.add_variable(0, upper));
        for index in 0..clause_count {
            let start = formula.clauses.get_range(index).start;
            let header = clauses.watch_clause(index as u32, start, formula.clauses.get_list(index));
            clauses.headers.push(header);
        }
        clauses
    }

    fn watch_clause(&mut self, index: u32, start: usize, literals: &[Literal]) -> Header {
        self.add_watch(index, literals[0], literals[1]);
        self.add_watch(index, literals[1], literals[0]);
        Header {
            watched: [literals[0], literals[1]],
            start,
            length: literals.len() as u32,
            search_position: 2,
        }
    }

    #[inline]
    pub fn add_watch(&mut self, index: u32, literal: Literal, blocker: Literal) {
        let Literal { view, bound: threshold } = !literal;
        self.watches.add_watch(view, Watch { threshold, index, blocker });
    }

    #[inline]
    pub fn get_literals<'a>(&'a self, formula: &'a Formula, index: u32) -> &'a [Literal] {
        let Header { start, length, .. } = self.headers[index as usize];
        let is_lemma = index as usize >= self.first_lemma_index;
        let literals = if is_lemma { &self.lemma_literals } else { &formula.clauses.items };
        &literals[start..start + length as usize]
    }

    /// Returns `None` for a clause of the formula.
    #[inline]
    pub fn get_lemma(&mut self, index: u32) -> Option<&mut Lemma> {
        self.lemmas.get_mut((index as usize).wrapping_sub(self.first_lemma_index))
    }

    /// Watches the first two of `literals`, and returns the index of the clause.
    pub fn add_lemma(&mut self, literals: &[Literal], lbd: u32, step: StepReference) -> u32 {
        let index = self.free_indices.pop().unwrap_or(self.headers.len() as u32);
        let header = self.watch_clause(index, self.lemma_literals.len(), literals);
        self.lemma_literals.extend_from_slice(literals);
        if index as usize == self.headers.len() {
            self.headers.push(header);
            self.lemmas.push(Lemma::default());
        }
        self.headers[index as usize] = header;
        let lifetime = u8::from(lbd <= MAX_SECOND_TIER_LBD);
        self.lemmas[index as usize - self.first_lemma_index] =
            Lemma { step, lbd, lifetime, is_vivified: false };
        index
    }

    /// The lemma must not be the reason of an entry. Its index is free after [`Self::collect_garbage`].
    pub fn remove_lemma(&mut self, index: u32) {
        self.headers[index as usize].length = 0;
        self.lemmas[index as usize - self.first_lemma_index] = Lemma::default();
    }

    pub fn collect_garbage(&mut self) {
        let Self { headers, watches, lemma_literals, free_indices, .. } = self;
        let (mut literals, mut stale_lists) =
            (Vec::with_capacity(lemma_literals.len()), Vec::new());
        free_indices.clear();
        for (index, header) in headers.iter_mut().enumerate().skip(self.first_lemma_index) {
            let start = std::mem::replace(&mut header.start, literals.len());
            literals.extend_from_slice(&lemma_literals[start..start + header.length as usize]);
            if header.length == 0 {
                free_indices.push(index as u32);
                stale_lists.extend(
                    header
                        .watched
                        .map(|literal| watches.find_list(-literal.view, (!literal).bound)),
                );
            }
        }
        *lemma_literals = literals;
        stale_lists.sort_unstable();
        stale_lists.dedup();
        for list in stale_lists {
            watches.get_list(list).retain(|watch| {
                watch.threshold == TRIPLE_THRESHOLD || headers[watch.index as usize].length > 0
            });
        }
    }

    /// Returns the lemmas of the first two tiers that are not vivified, with the lowest LBD last.
    pub fn list_vivification_candidates(&self) -> Vec<u32> {
        let get_lemma = |index: u32| &self.lemmas[index as usize - self.first_lemma_index];
        let mut indices = Vec::from_iter(self.first_lemma_index as u32..self.headers.len() as u32);
        indices.retain(|&index| {
            let lemma = get_lemma(index);
            self.headers[index as usize].length > 2
                && !lemma.is_vivified
                && lemma.lbd <= MAX_SECOND_TIER_LBD
        });
        indices.sort_by_key(|&index| std::cmp::Reverse(get_lemma(index).lbd));
        indices
    }
}

impl Solver {
    pub fn discard_proof(&mut self) {
        if std::mem::take(&mut self.proof).is_enabled() {
            self.clauses.lemmas.iter_mut().for_each(|lemma| lemma.step = None);
        }
    }

    /// Removes the worse three quarters of the lemmas that no recent conflict has used.
    pub(super) fn reduce_lemmas(&mut self) {
        let clauses = &mut self.clauses;
        for entry in &self.trail.entries {
            if let Reason::Clause(index) = entry.reason
                && let Some(lemma) = clauses.get_lemma(index)
            {
                lemma.lifetime = lemma.lifetime.max(1);
            }
        }
        let mut candidates = Vec::new();
        for (lemma, index) in clauses.lemmas.iter_mut().zip(clauses.first_lemma_index..) {
            if lemma.lifetime == 0 && lemma.lbd > MAX_PERMANENT_LBD {
                candidates.push((lemma.lbd, clauses.headers[index].length, index as u32));
            }
            lemma.lifetime = lemma.lifetime.saturating_sub(1);
        }
        candidates.sort_unstable();
        candidates[candidates.len() / 4..]
            .iter()
            .for_each(|candidate| clauses.remove_lemma(candidate.2));
        clauses.collect_garbage();
    }
}
