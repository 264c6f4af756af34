//! The input of a root solve, and the snapshot of its result that engines and heuristics start from.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shunter_cuts::Separator;
use shunter_model::Problem;
use shunter_presolve::{Mode, Options, Presolved, presolve_with_bounds};
use shunter_relax::{Basis, ReducedCosts, State};

use crate::{
    domain::{BoundChange, Domain, Infeasible},
    general::SumLayout,
    relaxation::{Relaxation, compute_reduced_costs},
    restriction::Restriction,
};

/// A restart pays for itself once this fraction of the integer columns is fixed.
const RESTART_FIXED_FRACTION: f64 = 0.25;

/// The presolved problem, or what the cutoff has left of it.
#[derive(Clone)]
pub(crate) struct RootInput {
    pub presolved: Arc<Presolved>,
    /// Maps the columns of this problem to those of the job's tree.
    pub columns: Arc<Restriction>,
    /// Its rows are the cuts of an earlier root.
    pub cuts: Option<Problem>,
    /// The basis of an earlier root.
    pub basis: Option<Basis>,
    /// False once cuts have turned out not to pay.
    pub should_separate: bool,
}

impl RootInput {
    /// Returns the input for the first root of a job.
    pub fn from_presolved(presolved: &Arc<Presolved>, should_separate: bool) -> Self {
        let columns = Arc::new(Restriction::identity(presolved.problem.column_count()));
        Self { presolved: presolved.clone(), columns, cuts: None, basis: None, should_separate }
    }

    /// Presolves `problem` within `domain`, keeping each point and the meaning of each column.
    pub fn from_domain(
        problem: &Problem,
        domain: &Domain,
        stop: &AtomicBool,
    ) -> Result<Self, Infeasible> {
        let ((lower, upper), options) =
            (domain.get_integer_bounds(), Options::new(Mode::ColumnPreserving));
        // The domain of an engine also has sum columns.
        let [lower, upper] = [&lower, &upper].map(|bounds| &bounds[..problem.column_count()]);
        let presolved =
            presolve_with_bounds(problem, lower, upper, &options, stop).or(Err(Infeasible))?;
        let columns = Arc::new(Restriction::from_presolved(&presolved));
        Ok(Self {
            presolved: Arc::new(presolved),
            columns,
            cuts: None,
            basis: None,
            should_separate: true,
        })
    }

    /// As [`Self::from_domain`], and keeps the cuts and as much as possible of the basis.
    pub fn from_relaxation(
        Relaxation { problem, lp, .. }: &Relaxation,
        domain: &Domain,
        stop: &AtomicBool,
    ) -> Result<Self, Infeasible> {
        let (input, with_cuts) = (Self::from_domain(problem, domain, stop)?, lp.get_problem());
        let (columns, restricted) = (&input.columns, &input.presolved.problem);
        let has_kept_column = |&row: &usize| {
            with_cuts
                .get_row(row)
                .indices
                .iter()
                .any(|&column| columns.get_restricted_column(column).is_some())
        };
        let cut_rows = (problem.row_count()..with_cuts.row_count()).filter(has_kept_column);
        let rows =
            match_rows(problem, restricted, columns).into_iter().chain(cut_rows.clone().map(Some));
        let sources = ((0..restricted.column_count())
            .map(|column| Some(columns.get_full_column(column))))
        .chain(rows.map(|row| Some(problem.column_count() + row?)));
        let basis = Some(lp.get_basis().select_variables(&Vec::from_iter(sources)));
        Ok(Self { cuts: Some(columns.restrict_rows(with_cuts, cut_rows)), basis, ..input })
    }

    /// `problem` is the presolved one, possibly with cuts.
    pub fn create_separator(&self, problem: &Problem) -> Separator<'_> {
        let Presolved { cliques, implications, is_implied_integer, .. } = &*self.presolved;
        Separator::new(problem, cliques, implications, is_implied_integer)
    }

    pub fn create_relaxation(&self) -> Relaxation {
        let mut relaxation = Relaxation::new(&self.presolved.problem);
        if let Some(cuts) = &self.cuts {
            let get_cut = |row| (cuts.row_lower[row], cuts.row_upper[row], cuts.get_row(row));
            relaxation.lp.add_rows((0..cuts.row_count()).map(get_cut));
        }
        self.basis.iter().for_each(|basis| relaxation.lp.set_basis(basis));
        relaxation
    }
}

/// A solved root. It is immutable apart from the fields that threads use to coordinate.
pub(crate) struct RootModel {
    pub relaxation: Relaxation,
    presolved: Arc<Presolved>,
    pub columns: Arc<Restriction>,
    pub lp_state: State,
    pub reduced_costs: ReducedCosts,
    /// The uncertified reduced cost of each column, for ordering columns in heuristics.
    pub column_prices: Vec<f64>,
    /// Whether another root is being solved to replace this one.
    pub is_superseded: AtomicBool,
    /// [`RootInput::should_separate`] for a restart.
    pub should_separate: AtomicBool,
    /// Whether the nodes below this root separate cuts of their own.
    pub has_node_cuts: AtomicBool,
    node_sample: Mutex<Option<Arc<NodeSample>>>,
    /// Whether a heuristic has read `node_sample`, so that the tree should replace it.
    is_sample_used: AtomicBool,
}

/// A solved node of the tree, from which heuristics start.
pub(crate) struct NodeSample {
    pub values: Vec<f64>,
    /// The bounds of integer columns in which the node differs from the root.
    pub changes: Vec<BoundChange>,
    pub basis: Basis,
}

impl RootModel {
    /// Copies `relaxation`, whose LP was just solved and certified.
    pub fn new(input: &RootInput, relaxation: &mut Relaxation) -> Self {
        let mut lp_state = State::default();
        relaxation.lp.save_state(&mut lp_state);
        Self {
            column_prices: compute_reduced_costs(&mut relaxation.lp),
            reduced_costs: relaxation.lp.get_reduced_costs().clone(),
            node_sample: Mutex::default(),
            is_sample_used: AtomicBool::new(true),
            relaxation: relaxation.clone(),
            columns: input.columns.clone(),
            presolved: input.presolved.clone(),
            has_node_cuts: AtomicBool::new(false),
            is_superseded: AtomicBool::new(false),
            should_separate: AtomicBool::new(input.should_separate),
            lp_state,
        }
    }

    /// Returns the input for a root that continues from a copy of `relaxation`.
    pub fn get_input(&self) -> RootInput {
        let (presolved, columns) = (self.presolved.clone(), self.columns.clone());
        RootInput {
            basis: None,
            presolved,
            columns,
            cuts: None,
            should_separate: self.should_separate.load(Relaxed),
        }
    }

    /// Offers the solved node in `relaxation` to the heuristics. Its basis is of use only if it `has_root_cuts`.
    pub fn publish_node_sample(
        &self,
        Relaxation { problem, lp, domain, .. }: &Relaxation,
        sums: &SumLayout,
        has_root_cuts: bool,
    ) {
        if self.is_sample_used.load(Relaxed) && self.is_sample_used.swap(false, Relaxed) {
            let changes = (domain.iter_changes(0..domain.get_trail_length()))
                .filter(|change| (change.column as usize) < sums.root_column_count)
                .filter(|change| problem.is_integer[change.column as usize])
                .collect();
            let values = lp.get_column_values()[..sums.root_column_count].to_vec();
            let basis = match has_root_cuts {
                true => sums.convert_basis(&lp.get_basis(), &[]),
                false => self.lp_state.get_basis(),
            };
            *self.node_sample.lock() = Some(Arc::new(NodeSample { values, changes, basis }));
        }
    }

    pub fn get_node_sample(&self) -> Option<Arc<NodeSample>> {
        self.is_sample_used.store(true, Relaxed);
        self.node_sample.lock().clone()
    }

    pub fn is_restart_worthwhile(&self, domain: &Domain) -> bool {
        self.get_fixed_fraction(domain) > RESTART_FIXED_FRACTION
    }

    /// Returns the fraction of the integer columns that `domain` fixes.
    pub fn get_fixed_fraction(&self, domain: &Domain) -> f64 {
        let problem = &self.relaxation.problem;
        let integer_columns =
            (0..problem.column_count()).filter(|&column| problem.is_integer[column]);
        let fixed_count = integer_columns.clone().filter(|&column| domain.is_fixed(column)).count();
        fixed_count as f64 / integer_columns.count().max(1) as f64
    }

    /// Presolves this root within `domain`, keeping each point and the meaning of each column.
    pub fn restrict_to_domain(
        &self,
        domain: &Domain,
        stop: &AtomicBool,
    ) -> Result<RootInput, Infeasible> {
        let input = RootInput::from_relaxation(&self.relaxation, domain, stop)?;
        let columns = Arc::new(self.columns.compose(&input.columns));
        Ok(RootInput { columns, should_separate: self.should_separate.load(Relaxed), ..input })
    }
}

/// Returns for each row of `restricted` a distinct row of `problem` that has the same kept columns.
fn match_rows(
    problem: &Problem,
    restricted: &Problem,
    columns: &Restriction,
) -> Vec<Option<usize>> {
    let mut rows_by_support = FxHashMap::<Vec<u32>, Vec<usize>>::default();
    for row in (0..problem.row_count()).rev() {
        let indices = problem.get_row(row).indices.iter();
        let support = indices.filter_map(|&column| columns.get_restricted_column(column));
        rows_by_support.entry(support.collect()).or_default().push(row);
    }
    (0..restricted.row_count())
        .map(|row| rows_by_support.get_mut(restricted.get_row(row).indices)?.pop())
        .collect()
}
