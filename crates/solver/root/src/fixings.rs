//! Tightens the bounds of integer columns by the certified reduced costs of the rounds.

use std::{collections::BTreeMap, sync::Arc};

use shunter_settings::define_switch;
use shunter_task::Fixings;

use crate::cut_loop::FirstOrderRoot;

define_switch!(FIXINGS, "root.fixings", true, "Reduced-cost fixing in the first-order root");

impl FirstOrderRoot {
    /// Adds what the duals of the current round prove for the points up to `threshold`. Each round has other
    /// duals, so together they fix more than the last one.
    pub fn update_fixings(&mut self, threshold: f64) {
        let threshold = threshold.min(self.fixings.threshold);
        let (model, reduced_costs) = (&self.lp.model, self.lp.solver.get_reduced_costs());
        let old_bounds = self.fixings.bounds.iter();
        let mut bounds =
            BTreeMap::from_iter(old_bounds.map(|&(column, lower, upper)| (column, (lower, upper))));
        // The cuts say nothing about a point above their objective limit.
        if threshold <= self.objective_limit && FIXINGS.is_on() {
            for tightening in reduced_costs.get_tightenings(threshold.next_up()) {
                let column = tightening.column;
                let (lower, upper) = bounds
                    .entry(column)
                    .or_insert((model.column_lower[column], model.column_upper[column]));
                (*lower, *upper) = (lower.max(tightening.lower), upper.min(tightening.upper));
            }
        }
        let bounds = bounds.into_iter().map(|(column, (lower, upper))| (column, lower, upper));
        self.fixings = Arc::new(Fixings { threshold, bounds: bounds.collect() });
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use shunter_model::ProblemBuilder;

    use super::*;

    const COLUMN_COUNT: usize = 7;

    /// Each column has the values 0 to 2. The costs are integers, so many points lie exactly on a threshold.
    #[test]
    fn fixings_keep_every_point_up_to_their_threshold() {
        let mut tightened_count = 0;
        for seed in 0..40 {
            let (mut random, mut builder) =
                (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
            for _ in 0..COLUMN_COUNT {
                builder.add_column(random.random_range(-3..12).into(), 0.0, 2.0, true);
            }
            for _ in 0..3 {
                let entries =
                    (0..COLUMN_COUNT).map(|column| (column, random.random_range(1..5).into()));
                builder.add_row(9.0, 30.0, Vec::from_iter(entries));
            }
            let problem = builder.build();
            let decode_point = |code: usize| {
                Vec::from_iter(
                    (0..COLUMN_COUNT as u32).map(|digit| (code / 3usize.pow(digit) % 3) as f64),
                )
            };
            let is_feasible = |point: &Vec<f64>| {
                (0..3).all(|row| {
                    let terms =
                        problem.get_row(row).iter().map(|(column, value)| value * point[column]);
                    (9.0..=30.0).contains(&terms.sum::<f64>())
                })
            };
            let points = Vec::from_iter((0..3usize.pow(7)).map(decode_point).filter(is_feasible));
            let objectives = points.iter().map(|point| problem.compute_objective(point));
            let optimum = objectives.fold(f64::INFINITY, f64::min);
            let mut root = FirstOrderRoot::new(&problem);
            for threshold in [optimum + 9.0, optimum + 3.0, optimum] {
                root.run_solver(1, 100, &|| false, &mut |_| {});
                root.update_fixings(threshold);
                assert_eq!(root.fixings.threshold, threshold);
                for point in
                    points.iter().filter(|point| problem.compute_objective(point) <= threshold)
                {
                    for &(column, lower, upper) in &root.fixings.bounds {
                        assert!((lower..=upper).contains(&point[column]), "seed {seed}, {point:?}");
                    }
                }
            }
            tightened_count += root.fixings.bounds.len();
            (root.objective_limit, root.fixings) = (optimum - 1.0, Arc::default());
            root.update_fixings(optimum);
            assert_eq!(root.fixings.bounds, [], "seed {seed}");
        }
        assert!(tightened_count > 100, "tightened_count={tightened_count}");
    }
}
