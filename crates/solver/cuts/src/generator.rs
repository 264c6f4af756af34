//! Turns valid inequalities into cuts: the step that all separators share.

use crate::{
    Cut, CutKind, CutKinds,
    accumulator::{Accumulator, Inequality},
    flow_cover::find_flow_cover,
    knapsack_cover::find_cover_cut,
    mir::find_mir_cut,
    mixed_knapsack::{MixedKnapsack, Substitution},
    point::Point,
    variable_bounds::{TightestBounds, VariableBound},
};

const MINIMUM_EFFICACY: f64 = 1e-4;

/// A work limit that grows while its separator finds cuts.
pub struct Budget {
    start_work: u64,
    start_cut_count: usize,
}

impl Budget {
    pub fn is_exhausted(&self, generator: &Generator) -> bool {
        let cut_count = (generator.cuts.len() - self.start_cut_count) as f64;
        let factor = (0.25 + 0.1 * cut_count).min(4.0);
        generator.should_stop(self.start_work + (factor * generator.work_budget as f64) as u64)
    }
}

pub struct Generator<'a> {
    pub point: &'a Point<'a>,
    pub bounds: TightestBounds<'a>,
    pub kinds: CutKinds,
    pub cuts: Vec<Cut>,
    /// Work outside `sum`, in terms visited.
    pub work: u64,
    /// The work that each phase of a separator may do.
    pub work_budget: u64,
    pub length_limit: usize,
    /// For the separators that eliminate columns.
    pub block_row_count: usize,
    sum: Accumulator,
    should_stop: &'a dyn Fn() -> bool,
}

impl<'a> Generator<'a> {
    pub fn new(
        point: &'a Point<'a>,
        variable_bounds: &'a [VariableBound],
        kinds: CutKinds,
        work_budget: u64,
        should_stop: &'a dyn Fn() -> bool,
    ) -> Self {
        Self {
            point,
            bounds: TightestBounds::new(variable_bounds, point),
            kinds,
            cuts: Vec::new(),
            work: 0,
            work_budget,
            block_row_count: crate::blocks::BLOCK_ROW_LIMIT,
            length_limit: (500 + point.problem.column_count() / 10).min(3000),
            sum: Accumulator::new(point),
            should_stop,
        }
    }

    /// Returns the work count at which one separator that starts now has to stop.
    pub fn get_work_limit(&self) -> u64 {
        self.get_work() + self.work_budget
    }

    pub fn create_budget(&self) -> Budget {
        Budget { start_work: self.get_work(), start_cut_count: self.cuts.len() }
    }

    pub fn get_work(&self) -> u64 {
        self.work + self.sum.work
    }

    pub fn should_stop(&self, work_limit: u64) -> bool {
        self.get_work() > work_limit || (self.should_stop)()
    }

    /// Adds `inequality` itself if it is violated.
    pub fn add_inequality(&mut self, inequality: &Inequality, kind: CutKind) {
        self.sum.clear();
        self.sum.add_constant(-inequality.upper);
        inequality
            .terms
            .iter()
            .for_each(|&(variable, value)| self.sum.add_term(self.point, variable, value));
        let cut = self.finish_cut(kind);
        self.cuts.extend(cut.map(|(_, cut)| cut));
    }

    /// Adds the best cut that rounding or a cover derives from either direction of the identity in
    /// `aggregation`, and returns whether there is one. `kind` names the source of the aggregation.
    pub fn round_aggregation(&mut self, aggregation: &mut Accumulator, kind: CutKind) -> bool {
        self.work += std::mem::take(&mut aggregation.work);
        let mut best: Option<(f64, Cut)> = None;
        // Both directions of an identity round to the same cut, apart from ties between bounds.
        let sign_count = if kind == CutKind::MixedIntegerRounding { 2 } else { 1 };
        for sign in [1.0, -1.0].into_iter().take(sign_count) {
            let base = aggregation.create_inequality(self.point, sign);
            self.work += 100 + 8 * base.terms.len() as u64;
            if Substitution::is_relaxing_distinct(&base, self.point, &self.bounds) {
                // Its efficacy is often the lower one, but the LP cannot evade it with an unused column.
                let candidates =
                    self.derive_cuts(&base, kind, Substitution::Relaxing).into_iter().flatten();
                self.cuts.extend(
                    candidates
                        .max_by(|first, second| first.0.total_cmp(&second.0))
                        .map(|best| best.1),
                );
            }
            for candidate in
                self.derive_cuts(&base, kind, Substitution::Closest).into_iter().flatten()
            {
                if best.as_ref().is_none_or(|best| candidate.0 > best.0 * (1.0 + 1e-6)) {
                    best = Some(candidate);
                }
            }
        }
        best.map(|(_, cut)| self.cuts.push(cut)).is_some()
    }

    fn derive_cuts(
        &mut self,
        base: &Inequality,
        kind: CutKind,
        substitution: Substitution,
    ) -> [Option<(f64, Cut)>; 3] {
        let mut cuts = [None, None, None];
        if base.upper.is_infinite() {
            return cuts;
        }
        let is_row = kind == CutKind::MixedIntegerRounding;
        if is_row
            && substitution == Substitution::Closest
            && self.kinds.contains(CutKind::FlowCover)
            && find_flow_cover(base, self.point, &self.bounds, &mut self.sum).is_some()
        {
            cuts[2] = self.finish_cut(CutKind::FlowCover);
        }
        let Some(mut knapsack) =
            MixedKnapsack::new(base, self.point, &self.bounds, substitution, &mut self.sum)
        else {
            return cuts;
        };
        if self.kinds.contains(kind)
            && let Some(cut) = find_mir_cut(&mut knapsack)
        {
            knapsack.expand_cut(&cut, self.point, &mut self.sum);
            cuts[1] = self.finish_cut(kind);
        }
        if self.kinds.contains(CutKind::KnapsackCover)
            && (is_row || base.terms.len() <= 100)
            && let Some(cut) = find_cover_cut(&mut knapsack)
        {
            knapsack.expand_cut(&cut, self.point, &mut self.sum);
            cuts[0] = self.finish_cut(CutKind::KnapsackCover);
        }
        cuts
    }

    /// Converts `sum <= 0` to a cut in columns, and returns it with its efficacy if it is of use.
    fn finish_cut(&mut self, kind: CutKind) -> Option<(f64, Cut)> {
        let (point, column_count) = (self.point, self.point.problem.column_count());
        let inequality = self.sum.create_inequality(point, 1.0);
        let activity: f64 = inequality
            .terms
            .iter()
            .map(|&(variable, value)| value * point.variables[variable].value)
            .sum();
        if activity <= inequality.upper {
            return None;
        }
        self.sum.clear();
        self.sum.add_constant(-inequality.upper);
        for (variable, value) in inequality.terms {
            match variable.checked_sub(column_count) {
                Some(row) => self.sum.add_row_terms(point, row, value),
                None => self.sum.add_term(point, variable, value),
            }
        }
        let mut inequality = self.sum.create_inequality(point, 1.0);
        self.work += 8 * inequality.terms.len() as u64;
        shorten_inequality(&mut inequality, point, self.length_limit)?;
        let cut = Cut::from_inequality(inequality, point, kind)?;
        let efficacy = cut.compute_efficacy(point);
        (efficacy > MINIMUM_EFFICACY).then_some((efficacy, cut))
    }
}

/// Relaxes the smallest terms at their minimizing bounds away, which keeps the violation.
fn shorten_inequality(
    inequality: &mut Inequality,
    point: &Point,
    length_limit: usize,
) -> Option<()> {
    let Some(surplus) = inequality.terms.len().checked_sub(length_limit).filter(|&count| count > 0)
    else {
        return Some(());
    };
    let get_minimizer = |&(column, value): &(usize, f64)| {
        if value > 0.0 { point.variables[column].lower } else { point.variables[column].upper }
    };
    let get_key = |term: &(usize, f64)| {
        let is_at_bound = (point.variables[term.0].value - get_minimizer(term)).abs() <= 1e-9;
        if is_at_bound { term.1.abs() } else { f64::INFINITY }
    };
    let (_, last, _) = inequality
        .terms
        .select_nth_unstable_by(surplus - 1, |a, b| get_key(a).total_cmp(&get_key(b)));
    get_key(last).is_finite().then_some(())?;
    for term in inequality.terms.drain(..surplus) {
        let shift = term.1 * get_minimizer(&term);
        inequality.upper += f64::EPSILON * (shift.abs() + inequality.upper.abs()) - shift;
    }
    Some(())
}
