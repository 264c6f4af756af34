//! The sums that the threads currently add to one root.

use std::sync::Arc;

use parking_lot::Mutex;
use shunter_model::Problem;

use super::SumLayout;
use crate::{
    atomic_float::AtomicFloat,
    domain::Domain,
    relaxation::Relaxation,
    root::RootModel,
    sum_columns::{SumCatalog, insert_sum_columns},
};

/// The limits on the sums that the current node does not need. The entries are relative to those of the LP.
const MAX_OPTIONAL_COUNT: usize = 200;
const MAX_OPTIONAL_ENTRY_SHARE: f64 = 0.5;

/// Each fixed member changes a bound of its sum, and so rescans the equation. Only the LP has a longer one.
const MAX_PROPAGATED_LENGTH: usize = 100;

/// A sum in the columns of a root.
struct Sum {
    id: u32,
    members: Vec<u32>,
    /// The value of the members that the root fixes.
    constant: f64,
    /// The search work at which a branch or a task last used it.
    used_at_work: AtomicFloat,
}

impl Sum {
    fn new(catalog: SumCatalog, root: &RootModel, id: u32) -> Self {
        let (domain, mut members, mut constant) = (&root.relaxation.domain, Vec::new(), 0.0);
        for full_column in catalog.list_members(id) {
            match root.columns.get_restricted_column(full_column) {
                None => constant += root.columns.get_fixed_value(full_column),
                Some(column) if domain.is_fixed(column as usize) => {
                    constant += domain.get_lower()[column as usize]
                }
                Some(column) => members.push(column),
            }
        }
        Self { id, members, constant, used_at_work: AtomicFloat::new(f64::NEG_INFINITY) }
    }
}

/// The sums of one relaxation, by ascending id.
#[derive(Clone)]
pub(in crate::general) struct SumSet {
    pub layout: Arc<SumLayout>,
    sums: Arc<[Arc<Sum>]>,
}

impl SumSet {
    pub fn empty(root: &RootModel) -> Self {
        Self::from_sums(root, Vec::new())
    }

    fn from_sums(root: &RootModel, mut sums: Vec<Arc<Sum>>) -> Self {
        sums.sort_by_key(|sum| sum.id);
        let layout = SumLayout {
            root_column_count: root.relaxation.problem.column_count(),
            root_row_count: root.relaxation.problem.row_count(),
            ids: sums.iter().map(|sum| sum.id).collect(),
        };
        Self { layout: layout.into(), sums: sums.into() }
    }

    fn find_sum(&self, id: u32) -> Option<&Arc<Sum>> {
        Some(&self.sums[self.layout.ids.binary_search(&id).ok()?])
    }

    pub fn contains_all(&self, ids: &[u32]) -> bool {
        ids.iter().all(|&id| self.find_sum(id).is_some())
    }

    pub fn record_use(&self, id: u32, search_work: f64) {
        self.find_sum(id).inspect(|sum| sum.used_at_work.store(search_work));
    }

    /// Returns the set of `required_ids`, and within the limits of `optional_ids` and of the sums that were
    /// used at `min_work` or later.
    pub fn derive_set(
        &self,
        (catalog, root): (SumCatalog, &RootModel),
        [required_ids, optional_ids]: [&[u32]; 2],
        min_work: f64,
    ) -> Self {
        let get_sum = |&id: &u32| {
            self.find_sum(id).cloned().unwrap_or_else(|| Sum::new(catalog, root, id).into())
        };
        let mut sums = Vec::from_iter(required_ids.iter().map(get_sum));
        let mut recent =
            Vec::from_iter(self.sums.iter().map(|sum| (sum.used_at_work.load(), sum.id)));
        recent.retain(|&(work, _)| work >= min_work);
        recent.sort_by(|first, second| second.0.total_cmp(&first.0));
        let nonzero_count = root.relaxation.lp.get_problem().nonzero_count();
        let mut entry_limit = 1000 + (MAX_OPTIONAL_ENTRY_SHARE * nonzero_count as f64) as usize;
        let optional_ids = optional_ids.iter().chain(recent.iter().map(|(_, id)| id));
        for sum in optional_ids.take(MAX_OPTIONAL_COUNT).map(get_sum) {
            if sum.members.len() <= entry_limit && sums.iter().all(|other| other.id != sum.id) {
                entry_limit -= sum.members.len();
                sums.push(sum);
            }
        }
        Self::from_sums(root, sums)
    }

    /// Returns the unsolved relaxation of `root` with these sums, and with its cuts if `has_cuts`.
    pub fn build_relaxation(&self, root: &RootModel, has_cuts: bool) -> Relaxation {
        let Relaxation { problem, lp, domain, .. } = &root.relaxation;
        let (lower, upper) = domain.get_integer_bounds();
        let bounded =
            Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem.clone() };
        let insert_sums = |rows: &Problem| {
            let (column_lower, column_upper) =
                (bounded.column_lower.clone(), bounded.column_upper.clone());
            let sums = self.sums.iter().map(|sum| (&sum.members[..], sum.constant));
            insert_sum_columns(
                &Problem { column_lower, column_upper, ..rows.clone() },
                sums,
                problem.row_count(),
            )
        };
        let extended = insert_sums(problem);
        let lp = lp.create_extension(&if has_cuts {
            insert_sums(lp.get_problem())
        } else {
            extended.clone()
        });
        let (mut row_lower, mut row_upper) =
            (extended.row_lower.to_vec(), extended.row_upper.to_vec());
        for (row, sum) in (problem.row_count()..).zip(self.sums.iter()) {
            if sum.members.len() > MAX_PROPAGATED_LENGTH {
                (row_lower[row], row_upper[row]) = (f64::NEG_INFINITY, f64::INFINITY);
            }
        }
        let propagated = Problem {
            row_lower: row_lower.into(),
            row_upper: row_upper.into(),
            ..extended.clone()
        };
        Relaxation::from_parts(&extended, lp, Domain::new(&propagated))
    }
}

/// The latest set of a root with its relaxation, which the other threads copy.
#[derive(Default)]
pub(crate) struct SumTable(Mutex<Option<(SumSet, Arc<Relaxation>)>>);

impl SumTable {
    pub(super) fn get_latest(&self) -> Option<(SumSet, Arc<Relaxation>)> {
        self.0.lock().clone()
    }

    pub(super) fn publish_set(&self, set: SumSet, relaxation: Arc<Relaxation>) {
        *self.0.lock() = Some((set, relaxation));
    }
}
