//! Merges rows that differ only in one binary each, if a set packing row contains those binaries.
//!
//! The time windows `t >= a[j] * x[j]` of the alternatives `j` become `t >= sum(a[j] * x[j])`, which implies them all.

use std::collections::BTreeMap;

use crate::{number::Number, working::WorkingProblem};

/// The most entries of a row, with its binary.
const MAX_ROW_LENGTH: u32 = 4;

/// A row `common + weight * column <= side` with a positive weight.
#[derive(Clone, Copy)]
struct Member {
    row: usize,
    column: usize,
    side: f64,
    /// `side - weight`
    switched_side: f64,
}

/// The columns and the coefficient bits of `common`.
type CommonTerms = Vec<(usize, u64)>;

impl WorkingProblem<'_> {
    pub fn merge_exclusive_rows(&mut self, work_limit: u64) {
        let mut groups = BTreeMap::<CommonTerms, Vec<Member>>::new();
        for (terms, member) in (0..self.rows.len()).filter_map(|row| self.split_switched_row(row)) {
            groups.entry(terms).or_default().push(member);
        }
        groups.retain(|_, members| members.len() > 1);
        if groups.is_empty() {
            return;
        }
        let is_clique = Vec::from_iter((0..self.rows.len()).map(|row| self.is_packing_row(row)));
        for (terms, members) in groups {
            if self.should_stop(work_limit) {
                break;
            }
            let side = members.iter().map(|member| member.side).fold(f64::INFINITY, f64::min);
            let mut members_by_clique = BTreeMap::<usize, Vec<Member>>::new();
            for member in members {
                self.work += u64::from(self.columns[member.column].length);
                for (row, _) in self.iterate_column(member.column) {
                    if is_clique.get(row) == Some(&true) {
                        members_by_clique.entry(row).or_default().push(member);
                    }
                }
            }
            let mut subsets = Vec::from_iter(members_by_clique.into_values());
            subsets.sort_by_key(|subset| usize::MAX - subset.len());
            for mut subset in subsets {
                subset.retain(|member| self.is_row_active[member.row]);
                if subset.len() > 1 {
                    self.replace_members(&terms, side, &subset);
                }
            }
        }
    }

    fn split_switched_row(&self, row: usize) -> Option<(CommonTerms, Member)> {
        let state = &self.rows[row];
        if !(2..=MAX_ROW_LENGTH).contains(&state.length) || !self.is_row_exact(row) {
            return None;
        }
        let mut binaries = self.iterate_row(row).filter(|entry| self.columns[entry.0].is_binary());
        let (Some((column, value)), None) = (binaries.next(), binaries.next()) else { return None };
        let sign = value.signum();
        let side = Some(state.get_side(sign))
            .filter(|side| side.is_finite() && state.get_side(-sign).is_infinite())?;
        let switched_side = (Number::from(side) - value.abs()).get_exact_value()?;
        let common = self.iterate_row(row).filter(|entry| entry.0 != column);
        let terms = common.map(|(column, value)| (column, (sign * value).to_bits())).collect();
        Some((terms, Member { row, column, side, switched_side }))
    }

    /// `side` bounds `terms` at every feasible point. Changes nothing unless all results are exact.
    fn replace_members(
        &mut self,
        terms: &CommonTerms,
        side: f64,
        members: &[Member],
    ) -> Option<()> {
        let mut weights = BTreeMap::new();
        for member in members {
            let weight = (Number::from(side) - member.switched_side).get_exact_value()?;
            let max_weight = weights.entry(member.column).or_insert(0.0);
            *max_weight = weight.max(*max_weight);
        }
        let common = terms.iter().map(|&(column, bits)| (column, f64::from_bits(bits)));
        self.add_row(f64::NEG_INFINITY, side, common.chain(weights), members[0].row);
        members.iter().for_each(|member| self.remove_row(member.row));
        Some(())
    }
}
