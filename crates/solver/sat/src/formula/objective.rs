//! The objective as a sum of terms, the *cost*, and the conversion between the two.

use std::{cmp::Reverse, collections::BinaryHeap};

use shunter_model::Problem;
use shunter_propagate::get_representation_error;
use shunter_relax::CertifiedBound;

use super::{
    Builder, Definition, Formula, INFINITE_LIMIT, columns::ScaledSum, rounding::RoundingError,
};
use crate::literal::{Term, View};

const MAX_REVERSAL_COUNT: usize = 4;

pub(super) struct ObjectiveScale {
    sum: ScaledSum,
    rounding: RoundingError,
    offset: f64,
    limit: f64,
    /// The terms of `sum` and its constant add up to a multiple of this.
    step: i64,
}

impl ObjectiveScale {
    /// `sum` has the cost as its terms. The formula has an optimal point, unless the optimum is at least `limit`.
    pub fn new(
        problem: &Problem,
        (sum, rounding): (ScaledSum, RoundingError),
        step: i64,
        limit: f64,
    ) -> Self {
        Self { sum, rounding, offset: problem.objective_offset, limit, step }
    }
}

impl Formula {
    /// Returns false if the variables only cover a subset of the points, so that a search proves no bound.
    pub fn can_prove_bounds(&self) -> bool {
        self.objective_scale.limit > f64::NEG_INFINITY
    }

    /// Returns whether the weights of the cost are rounded, so that an exhausted search can leave a gap.
    pub(crate) fn has_rounded_costs(&self) -> bool {
        self.objective_scale.sum.error > 0.0
    }

    /// Returns a limit on the cost of the points whose objective is at most `threshold`.
    pub(crate) fn convert_to_cost_limit(&self, threshold: f64) -> i64 {
        let ObjectiveScale { sum, rounding, offset, .. } = &self.objective_scale;
        let error = 2.0 * f64::EPSILON * (threshold.abs() + offset.abs());
        let value = threshold - offset + error;
        // With twice the error, the bound of the next cost exceeds `threshold`.
        let limit =
            sum.scale_limit_with_error(value, 2.0 * rounding.compute_limit(value) * sum.factor);
        if limit > INFINITE_LIMIT / 2 {
            INFINITE_LIMIT
        } else {
            self.round_cost_down(limit).max(-INFINITE_LIMIT)
        }
    }

    /// Returns the highest cost up to `cost` that an assignment can have.
    pub(crate) fn round_cost_down(&self, cost: i64) -> i64 {
        let ObjectiveScale { sum, step, .. } = &self.objective_scale;
        cost - (cost + sum.constant).rem_euclid(*step)
    }

    /// Returns the lowest cost from `cost` on that an assignment can have.
    pub(crate) fn round_cost_up(&self, cost: i64) -> i64 {
        self.round_cost_down(cost - 1) + self.objective_scale.step
    }

    /// Returns the bound on the objective, given that no assignment costs less than `cost`.
    pub(crate) fn convert_to_bound(&self, cost: i64) -> CertifiedBound {
        let ObjectiveScale { sum, rounding, offset, limit, step } = &self.objective_scale;
        let value = (self.round_cost_up(cost) + sum.constant) as f64 / sum.factor;
        let is_exact = sum.factor == *step as f64
            && [value, *offset, value + offset]
                .into_iter()
                .all(|value| get_representation_error(value) == 0.0);
        let rounding_error =
            if is_exact { 0.0 } else { 3.0 * f64::EPSILON * (value.abs() + offset.abs()) };
        let bound = match cost > INFINITE_LIMIT {
            true => CertifiedBound::INFEASIBLE,
            false => CertifiedBound::from_value_and_error(
                value + offset,
                rounding_error + rounding.compute_limit(value),
            ),
        };
        bound.min(CertifiedBound::from_leaf_bound(*limit))
    }
}

impl Builder {
    /// Replaces the terms of disjoint cliques by one binary variable for each distinct cost of a clique. Clause
    /// learning would need a core for each member to find the bound that the clique gives at once. Returns the new
    /// terms, and the constant by which the old sum exceeds theirs.
    pub(super) fn group_objective(&mut self, mut terms: Vec<Term>) -> (Vec<Term>, i64) {
        // By view: the change of the cost when it rises by 1.
        let mut costs = vec![0; 2 * self.upper_bounds.len()];
        for &Term { view, weight } in &terms {
            (costs[view.get_index()], costs[(-view).get_index()]) = (weight, -weight);
        }
        let candidates = [false, true]
            .map(|prefers_disjoint| self.select_cliques(costs.clone(), &[], prefers_disjoint));
        let mut best = candidates.into_iter().max().unwrap_or_default();
        // An early clique that only took members from later ones vanishes in the reverse order.
        for _ in 0..MAX_REVERSAL_COUNT {
            let reversed = Vec::from_iter(best.1.iter().rev().copied());
            let selection = self.select_cliques(costs.clone(), &reversed, true);
            if selection.0 <= best.0 {
                break;
            }
            best = selection;
        }
        let (mut group_terms, mut constant) = (Vec::new(), 0);
        for clique in best.1 {
            let mut members = Vec::new();
            for &view in self.cliques.get_list(clique) {
                let cost = std::mem::take(&mut costs[view.get_index()]);
                costs[(-view).get_index()] = 0;
                constant += cost * self.get_lower(view);
                members.push((cost, view));
            }
            constant += self.add_cost_levels(members, self.is_partition[clique], &mut group_terms);
        }
        terms.retain(|term| costs[term.view.get_index()] != 0);
        terms.extend(group_terms);
        (terms, constant)
    }

    /// Selects cliques greedily by what they add to the bound, and returns that total too. If `prefers_disjoint`,
    /// a clique that has lost members to earlier ones comes last, which recovers a partition among overlapping cliques.
    /// The `first_cliques` precede all others, if they still have half of their gain.
    fn select_cliques(
        &self,
        mut costs: Vec<i64>,
        first_cliques: &[usize],
        prefers_disjoint: bool,
    ) -> (i64, Vec<usize>) {
        let compute_gain = |costs: &[i64], clique: usize| {
            let costs = self.cliques.get_list(clique).iter().map(|view| costs[view.get_index()]);
            let lowest_cost =
                costs.clone().chain((!self.is_partition[clique]).then_some(0)).min()?;
            Some(lowest_cost - costs.map(|cost| cost.min(0)).sum::<i64>()).filter(|&gain| gain > 0)
        };
        let (mut total_gain, mut cliques) = (0, Vec::new());
        let mut select_clique = |costs: &mut [i64], clique: usize, gain: i64| {
            for &view in self.cliques.get_list(clique) {
                (costs[view.get_index()], costs[(-view).get_index()]) = (0, 0);
            }
            total_gain += gain;
            cliques.push(clique);
        };
        let full_gains =
            Vec::from_iter(first_cliques.iter().map(|&clique| compute_gain(&costs, clique)));
        for (&clique, full_gain) in first_cliques.iter().zip(full_gains) {
            if let Some(gain) =
                compute_gain(&costs, clique).filter(|gain| Some(2 * gain) >= full_gain)
            {
                select_clique(&mut costs, clique, gain);
            }
        }
        let mut queue: BinaryHeap<_> = (0..self.cliques.count_lists())
            .filter_map(|clique| Some((true, compute_gain(&costs, clique)?, Reverse(clique))))
            .collect();
        while let Some((_, queued_gain, Reverse(clique))) = queue.pop() {
            match compute_gain(&costs, clique) {
                Some(gain) if gain == queued_gain => select_clique(&mut costs, clique, gain),
                gain => queue.extend(gain.map(|gain| (!prefers_disjoint, gain, Reverse(clique)))),
            }
        }
        (total_gain, cliques)
    }

    /// Appends terms for the cost of the one view of `members` that holds. Returns the rest of that cost, a constant.
    fn add_cost_levels(
        &mut self,
        mut members: Vec<(i64, View)>,
        is_partition: bool,
        terms: &mut Vec<Term>,
    ) -> i64 {
        members.sort_unstable();
        let default_cost = if is_partition { members[members.len() - 1].0 } else { 0 };
        let (cheap_members, other_members) =
            members.split_at(members.partition_point(|member| member.0 < default_cost));
        let mut levels = cheap_members.chunk_by(|first, second| first.0 == second.0).peekable();
        let mut previous_indicator = None;
        while let Some(level) = levels.next() {
            // The indicator holds if and only if a member of this level or a cheaper one holds.
            let mut views =
                Vec::from_iter(level.iter().map(|member| member.1).chain(previous_indicator));
            let members = views.iter().map(|&view| (1, view)).collect();
            let indicator =
                self.add_variable(1, Definition::Selection { members, default_value: 0 });
            previous_indicator = Some(indicator);
            views.iter().for_each(|&view| self.add_clause(&[-view, indicator]));
            views.push(-indicator);
            self.add_clause(&views);
            let next_cost = levels.peek().map_or(default_cost, |level| level[0].0);
            terms.push(Term { view: -indicator, weight: next_cost - level[0].0 });
        }
        let mut constant = default_cost;
        for &(weight, view) in other_members.iter().filter(|member| member.0 > default_cost) {
            terms.push(Term { view, weight });
            constant -= weight * self.get_lower(view);
        }
        constant
    }
}
