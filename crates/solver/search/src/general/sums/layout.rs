//! The position of each sum in a relaxation, and the conversion between two such layouts.

use shunter_relax::Basis;
use shunter_tree::Branch;

/// The sums follow the columns of a root. Their equations follow its rows, and precede its cuts.
pub(crate) struct SumLayout {
    pub root_column_count: usize,
    pub root_row_count: usize,
    pub ids: Vec<u32>,
}

impl SumLayout {
    fn find_index(&self, id: u32) -> Option<usize> {
        self.ids.binary_search(&id).ok()
    }

    /// Converts a column of the root or the id of a sum. Returns `None` for a sum outside this layout.
    #[inline]
    pub fn import_column(&self, column: u32) -> Option<u32> {
        match column < Branch::FIRST_SUM_COLUMN {
            true => Some(column),
            false => Some((self.root_column_count + self.find_index(column)?) as u32),
        }
    }

    /// The inverse of [`Self::import_column`].
    #[inline]
    pub fn export_column(&self, column: u32) -> u32 {
        (column as usize)
            .checked_sub(self.root_column_count)
            .map_or(column, |index| self.ids[index])
    }

    /// Iterates over the sums that are at a bound in `basis`, so that it is no basis without them.
    pub fn iter_nonbasic_ids(&self, basis: &Basis) -> impl Iterator<Item = u32> {
        let sums = (self.root_column_count..).zip(&self.ids);
        sums.filter(|&(column, _)| !basis.is_basic(column)).map(|(_, &id)| id)
    }

    /// Converts `basis` of this layout to the layout of the same root with the sums `target_ids`.
    pub fn convert_basis(&self, basis: &Basis, target_ids: &[u32]) -> Basis {
        if self.ids == target_ids {
            return basis.clone();
        }
        let first_logical = self.root_column_count + self.ids.len();
        let first_equation = first_logical + self.root_row_count;
        let indices = target_ids.iter().map(|&id| self.find_index(id));
        // A variable beyond the basis is nonbasic.
        let get_equation =
            |index: Option<usize>| Some(index.map_or(usize::MAX, |index| first_equation + index));
        let sources = ((0..self.root_column_count).map(Some))
            .chain(indices.clone().map(|index| Some(self.root_column_count + index?)))
            .chain((first_logical..first_equation).map(Some))
            .chain(indices.map(get_equation))
            .chain((first_equation + self.ids.len()..basis.get_variable_count()).map(Some));
        basis.select_weighted_variables(&Vec::from_iter(sources))
    }
}
