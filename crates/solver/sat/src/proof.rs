//! The derivation of each lemma, as a graph of reference-counted steps. A step that no live lemma depends on is freed.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use serde::{Deserialize, Serialize};

use crate::literal::{Literal, MAX_BOUND, Term, View};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Rule {
    /// Propagation refutes the negation of this clause.
    Clause(PackedClause),
    /// The first view is a new variable that equals the sum of the two others.
    Sum([View; 3]),
    /// The sum of these terms equals the cost, so the cost limit bounds each of them.
    Cost(Box<[Term]>),
}

/// Literals by ascending view, as variable-length integers: twice the increment of the view, plus 1 if a bound follows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PackedClause(Box<[u8]>);

impl PackedClause {
    pub fn pack_literals(literals: &[Literal]) -> Self {
        let mut literals = literals.to_vec();
        literals.sort_unstable_by_key(|literal| literal.view);
        let (mut bytes, mut previous_view) = (Vec::with_capacity(4 * literals.len()), View(0));
        for literal in literals {
            let code = 2 * (literal.view.0 - std::mem::replace(&mut previous_view, literal.view).0);
            let result = match literal == literal.view.to_binary_literal() {
                true => postcard::to_extend(&code, bytes),
                false => postcard::to_extend(&(code + 1, literal.bound), bytes),
            };
            bytes = result.expect("a vector takes any number of bytes");
        }
        Self(bytes[..].into())
    }

    /// Returns `None` unless the views are distinct and below `variable_count`, and no bound can overflow.
    pub fn unpack_literals(&self, variable_count: usize) -> Option<Vec<Literal>> {
        let (mut bytes, mut view, mut literals) = (&self.0[..], View(0), Vec::new());
        while !bytes.is_empty() {
            let code: u32;
            (code, bytes) = postcard::take_from_bytes(bytes).ok()?;
            view = View(view.0.checked_add(code / 2)?);
            let mut literal = view.to_binary_literal();
            if code % 2 == 1 {
                (literal.bound, bytes) = postcard::take_from_bytes(bytes).ok()?;
            }
            let is_valid = (code > 1 || literals.is_empty())
                && view.get_variable() < variable_count
                && (-MAX_BOUND..=MAX_BOUND + 1).contains(&literal.bound);
            literals.push(is_valid.then_some(literal)?);
        }
        Some(literals)
    }
}

/// What the proofs of one process share.
pub struct ProofStore {
    step_count: AtomicU64,
    byte_count: AtomicUsize,
    max_byte_count: usize,
    is_full: AtomicBool,
}

impl ProofStore {
    pub fn new(max_byte_count: usize) -> Arc<Self> {
        Arc::new(Self {
            step_count: 0.into(),
            byte_count: 0.into(),
            max_byte_count,
            is_full: false.into(),
        })
    }

    pub(crate) fn count_steps(&self) -> u64 {
        self.step_count.load(Relaxed)
    }

    /// Returns whether the steps have ever exceeded their memory. From then on, the solvers log no proofs.
    pub(crate) fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }
}

pub(crate) struct Step {
    /// It is higher than those of the antecedents.
    pub id: u64,
    /// Each solver numbers its own sum variables.
    pub solver_id: u64,
    /// `None` only joins the antecedents, whose consequences hold at the root.
    pub rule: Option<Rule>,
    pub antecedents: Box<[Arc<Step>]>,
    store: Arc<ProofStore>,
}

/// It is `None` in a solver that logs no proof.
pub(crate) type StepReference = Option<Arc<Step>>;

impl Step {
    fn count_bytes(&self) -> usize {
        let rule_byte_count = match &self.rule {
            Some(Rule::Clause(clause)) => clause.0.len(),
            Some(Rule::Cost(terms)) => size_of_val(&terms[..]),
            _ => 0,
        };
        size_of::<Self>() + 32 + rule_byte_count + size_of_val(&self.antecedents[..])
    }
}

impl Drop for Step {
    /// A recursive drop would overflow the stack.
    fn drop(&mut self) {
        self.store.byte_count.fetch_sub(self.count_bytes(), Relaxed);
        let mut steps = std::mem::take(&mut self.antecedents).into_vec();
        while let Some(step) = steps.pop() {
            if let Some(mut step) = Arc::into_inner(step) {
                self.store.byte_count.fetch_sub(size_of_val(&step.antecedents[..]), Relaxed);
                steps.extend(std::mem::take(&mut step.antecedents));
            }
        }
    }
}

/// The proof of one solver. The default logs nothing.
#[derive(Default)]
pub(crate) struct ProofLog {
    store: Option<Arc<ProofStore>>,
    solver_id: u64,
    /// It proves the root bounds and defines the sum variables.
    root_step: StepReference,
    /// Those of the next step, apart from `root_step`.
    antecedents: Vec<Arc<Step>>,
}

impl ProofLog {
    pub fn new(store: &Arc<ProofStore>) -> Self {
        Self {
            store: Some(store.clone()),
            solver_id: store.step_count.fetch_add(1, Relaxed),
            ..Self::default()
        }
    }

    #[inline]
    pub fn add_antecedent(&mut self, step: &StepReference) {
        self.antecedents.extend(step.clone());
    }

    pub fn is_enabled(&self) -> bool {
        self.store.is_some()
    }

    pub fn discard_antecedents(&mut self) {
        self.antecedents.clear();
    }

    pub fn add_clause_step(&mut self, literals: &[Literal]) -> StepReference {
        let rule =
            self.store.is_some().then(|| Rule::Clause(PackedClause::pack_literals(literals)));
        self.create_step(rule)
    }

    /// Adds a step on which all later steps of this solver depend.
    pub fn add_root_step(&mut self, rule: Option<Rule>) {
        if rule.is_some() || !self.antecedents.is_empty() {
            self.root_step = self.create_step(rule);
        }
    }

    pub fn create_step(&mut self, rule: Option<Rule>) -> StepReference {
        let antecedents = self.antecedents.drain(..).chain(self.root_step.clone()).collect();
        let store = self.store.clone()?;
        let step = Step {
            id: store.step_count.fetch_add(1, Relaxed),
            solver_id: self.solver_id,
            rule,
            antecedents,
            store,
        };
        if step.store.byte_count.fetch_add(step.count_bytes(), Relaxed) > step.store.max_byte_count
        {
            step.store.is_full.store(true, Relaxed);
        }
        Some(Arc::new(step))
    }
}
