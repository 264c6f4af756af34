//! The inputs of one certification, from which any process can repeat it.

use shunter_model::Problem;

use super::{Certifier, ray_duals::correct_duals};
use crate::{CertifiedBound, exact::DoubtfulColumn};

/// Holds no bound, so [`Self::evaluate_bound`] is the only way to get one.
#[derive(Clone, Debug, PartialEq)]
pub struct DualCertificate {
    /// By row. A positive one multiplies the lower side.
    pub multipliers: Vec<f64>,
    /// Whether `multipliers` are a Farkas ray.
    pub is_ray: bool,
    /// `column_bounds` hold for the feasible points up to this objective, so it caps the bound.
    pub objective_limit: f64,
    /// The implied `(column, lower, upper)` of the columns whose own bounds give no finite term.
    pub column_bounds: Vec<(usize, f64, f64)>,
    /// The fields of a [`DoubtfulColumn`] for each column whose reduced cost may need an exact correction.
    pub corrected_columns: Vec<(usize, bool, [bool; 2])>,
}

impl Certifier {
    /// Describes the last certification, which was that of `multipliers` within the problem's column
    /// bounds, and has returned `bound`.
    pub fn export_certificate(
        &self,
        multipliers: &[f64],
        is_ray: bool,
        bound: CertifiedBound,
    ) -> DualCertificate {
        let implied = match bound == CertifiedBound::INFEASIBLE {
            true => self.row_implied_bounds.as_ref(),
            false => self.objective_implied_bounds.as_ref(),
        };
        let implied = implied.filter(|_| !self.unbounded_columns.is_empty());
        let column_bounds = implied.into_iter().flat_map(|implied| {
            let columns = self.unbounded_columns.iter().map(|cost| cost.column);
            columns.map(|column| (column, implied.lower[column], implied.upper[column]))
        });
        let corrected_columns = self.ray_duals.iter().flat_map(|duals| &duals.columns);
        DualCertificate {
            multipliers: multipliers.to_vec(),
            is_ray,
            objective_limit: implied.map_or(f64::INFINITY, |implied| implied.objective_limit),
            column_bounds: column_bounds.collect(),
            corrected_columns: corrected_columns
                .map(|doubtful| (doubtful.column, doubtful.is_basic, doubtful.has_near_bounds))
                .collect(),
        }
    }
}

impl DualCertificate {
    /// Returns the bound on all feasible points of `problem`, which has one row for each multiplier.
    pub fn evaluate_bound(&self, problem: &Problem) -> CertifiedBound {
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        self.tighten_bounds(&mut lower, &mut upper);
        let mut certifier = Certifier::new(problem);
        let mut bound = match self.is_ray {
            true => certifier.certify_ray(&lower, &upper, &self.multipliers),
            false => certifier.certify_duals(&lower, &upper, &self.multipliers),
        };
        if bound == CertifiedBound::TRIVIAL && !self.is_ray {
            let columns = Vec::from_iter(self.corrected_columns.iter().map(
                |&(column, is_basic, has_near_bounds)| DoubtfulColumn {
                    column,
                    is_basic,
                    has_near_bounds,
                },
            ));
            let (lower, upper) = (&problem.column_lower, &problem.column_upper);
            if let Some(mut enclosed) =
                correct_duals(problem, lower, upper, &self.multipliers, &columns)
            {
                self.tighten_bounds(&mut enclosed.lower, &mut enclosed.upper);
                bound = certifier.certify_enclosure(&enclosed, false);
            }
        }
        bound.min(CertifiedBound::from_remote_bound(self.objective_limit))
    }

    fn tighten_bounds(&self, lower: &mut [f64], upper: &mut [f64]) {
        for &(column, implied_lower, implied_upper) in &self.column_bounds {
            lower[column] = lower[column].max(implied_lower);
            upper[column] = upper[column].min(implied_upper);
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    /// `min x + y` with `x + y >= 3` and `x + y <= upper_side`, over nonnegative columns.
    fn build_problem(upper_side: f64) -> Problem {
        let mut builder = ProblemBuilder::default();
        let entries = [(); 2].map(|()| (builder.add_column(1.0, 0.0, f64::INFINITY, false), 1.0));
        builder.add_row(3.0, f64::INFINITY, entries);
        builder.add_row(f64::NEG_INFINITY, upper_side, entries);
        builder.build()
    }

    #[test]
    fn certificate_repeats_a_bound_that_needs_implied_column_bounds() {
        let (problem, duals) = (build_problem(f64::INFINITY), [1.0 + 1e-6, 0.0]);
        let mut certifier = Certifier::new(&problem);
        let bound = certifier.certify_duals(&problem.column_lower, &problem.column_upper, &duals);
        let certificate = certifier.export_certificate(&duals, false, bound);
        assert!((2.99..3.0).contains(&bound.get_value()), "{bound:?}");
        assert_eq!(certificate.column_bounds.len(), 2);
        assert_eq!(certificate.evaluate_bound(&problem), bound);
    }

    #[test]
    fn ray_proves_infeasibility_only_for_an_infeasible_problem() {
        let (problem, ray) = (build_problem(2.0), [1.0, -1.0]);
        let mut certifier = Certifier::new(&problem);
        let bound = certifier.certify_ray(&problem.column_lower, &problem.column_upper, &ray);
        let certificate = certifier.export_certificate(&ray, true, bound);
        assert_eq!(certificate.evaluate_bound(&problem), CertifiedBound::INFEASIBLE);
        assert_eq!(certificate.evaluate_bound(&build_problem(4.0)), CertifiedBound::TRIVIAL);
    }
}
