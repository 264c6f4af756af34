//! Separation at a node of the tree, within its bounds.

use std::borrow::Cow;

use shunter_relax::{RayColumns, Simplex};

use crate::{Cut, CutKind, CutPool, Separator, separator::SIMPLEX_SELECTION};

/// Serves all nodes of one root, on any thread.
pub struct NodeSeparator {
    root: Separator<'static>,
    ray_columns: RayColumns,
}

/// The kinds that are found together. Detecting a network would take longer than a round.
const GROUPS: [&[CutKind]; NodeSeparator::GROUP_COUNT] = [
    &[CutKind::ImpliedBound, CutKind::Clique, CutKind::Cycle],
    &[CutKind::MixedIntegerRounding, CutKind::KnapsackCover, CutKind::FlowCover],
    &[CutKind::ZeroHalf],
    &[CutKind::Gomory],
];

impl NodeSeparator {
    pub const GROUP_COUNT: usize = 4;

    /// Returns the index of the group of separators that has found `cut`.
    pub fn get_group(cut: &Cut) -> usize {
        GROUPS
            .iter()
            .position(|kinds| kinds.contains(&cut.kind))
            .expect("a node has no other kinds")
    }

    /// `root` has the rows of the model, without cuts.
    pub fn new(root: Separator<'static>, ray_columns: RayColumns) -> Self {
        Self { root, ray_columns }
    }

    /// Returns a selection of cuts for the optimal solution of `simplex` from the groups with `is_due`,
    /// and the estimated microseconds of each group.
    /// The cuts hold wherever its rows and bounds do. It may have further rows and bounded integer columns
    /// after those of the root. `rotation` varies where the separators start.
    pub fn separate_cuts(
        &self,
        simplex: &mut Simplex,
        is_due: [bool; Self::GROUP_COUNT],
        rotation: usize,
        should_stop: &dyn Fn() -> bool,
    ) -> (Vec<Cut>, [f64; Self::GROUP_COUNT]) {
        let (root, problem) = (&self.root, simplex.get_problem());
        let column_count = problem.column_count();
        let mut separator = Separator {
            is_integral: root.is_integral.clone(),
            magnitudes: root.magnitudes.clone(),
            cliques: Cow::Borrowed(&root.cliques),
            variable_bounds: root.variable_bounds.clone(),
            round_count: rotation,
            pool: CutPool::default(),
            lp_cuts: Vec::new(),
            network: None,
            flips: root.flips.clone(),
            witness: None,
            ..*root
        };
        separator.is_integral.extend(&problem.is_integer[root.is_integral.len()..]);
        separator.magnitudes.resize(column_count, f64::INFINITY);
        let (mut cuts, mut works) = (Vec::new(), [0.0; Self::GROUP_COUNT]);
        for group in (0..Self::GROUP_COUNT).filter(|&group| is_due[group]) {
            cuts.extend(separator.separate_cuts(
                simplex,
                GROUPS[group].iter().copied().collect(),
                should_stop,
            ));
            works[group] = std::mem::take(&mut separator.work);
        }
        let point = separator.create_point(simplex.get_problem(), simplex);
        let mut cuts = separator.select_cuts(cuts, &point, SIMPLEX_SELECTION);
        cuts.retain(|cut| self.ray_columns.allows_cut(cut.get_vector()));
        (cuts, works)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use shunter_model::{Problem, ProblemBuilder};
    use shunter_relax::{Limits, LpStatus};

    use super::*;

    const COLUMN_COUNT: usize = 7;
    const VALUE_COUNT: usize = 3;

    /// With `has_sum`, a last column and row hold the sum of the first four columns.
    fn generate_problem(seed: u64, has_sum: bool) -> Problem {
        let random = &mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut builder = ProblemBuilder::default();
        for _ in 0..COLUMN_COUNT {
            builder.add_column(random.random_range(-9..3).into(), 0.0, 2.0, true);
        }
        for _ in 0..5 {
            let values = [(); COLUMN_COUNT].map(|()| f64::from(random.random_range(-3..8)));
            let entries = values.into_iter().enumerate().filter(|entry| entry.1 != 0.0);
            builder.add_row(f64::NEG_INFINITY, random.random_range(8..20).into(), entries);
        }
        if has_sum {
            let sum = builder.add_column(0.0, 0.0, 8.0, true);
            builder.add_row(0.0, 0.0, (0..4).map(|column| (column, 1.0)).chain([(sum, -1.0)]));
        }
        builder.build()
    }

    #[test]
    fn cuts_keep_every_point_within_the_bounds_of_the_node() {
        let (mut cut_count, mut local_count) = (0, 0);
        for seed in 0..200 {
            let [root, problem] = [false, true].map(|has_sum| generate_problem(seed, has_sum));
            let cliques = Default::default();
            let separator = Separator::new(&root, &cliques, &[], &[]).into_owned();
            let separator = NodeSeparator::new(separator, RayColumns::default());
            let mut simplex = Simplex::new(&problem);
            simplex.set_column_bounds(seed as usize % COLUMN_COUNT, 0.0, 1.0);
            simplex.set_column_bounds(COLUMN_COUNT, (seed % 4) as f64, (2 + seed % 4) as f64);
            if simplex.solve(&Limits::default()) != LpStatus::Optimal {
                continue;
            }
            let (cuts, _) =
                separator.separate_cuts(&mut simplex, [true; _], seed as usize, &|| false);
            cut_count += cuts.len();
            for code in 0..VALUE_COUNT.pow(COLUMN_COUNT as u32) {
                let get_value = |column| (code / VALUE_COUNT.pow(column) % VALUE_COUNT) as f64;
                let mut point = Vec::from_iter((0..COLUMN_COUNT as u32).map(get_value));
                point.push(point[..4].iter().sum());
                let is_satisfied = |row| {
                    problem.compute_activity_and_magnitude(row, &point).0 <= problem.row_upper[row]
                };
                let (lower, upper) = (simplex.get_column_lower(), simplex.get_column_upper());
                let is_inside =
                    |column: usize| (lower[column]..=upper[column]).contains(&point[column]);
                if (0..root.row_count()).all(is_satisfied)
                    && let Some(cut) = cuts.iter().find(|cut| cut.compute_violation(&point) > 1e-9)
                {
                    assert!(!(0..point.len()).all(is_inside), "seed={seed} {point:?} {cut:?}");
                    local_count += 1;
                }
            }
        }
        assert!(
            cut_count > 200 && local_count > 0,
            "cut_count={cut_count} local_count={local_count}"
        );
    }
}
