//! A cut loop on the LP of one region.
//!
//! The whole LP takes seconds to react to new cuts, whatever the size of the cluster. That of a region
//! takes milliseconds and moves in a similar way, so its steps replace many rounds
//! (`journal/region-loops.md`).

use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_cuts::{ApproximateSolution, Cut, SeparationMethod};
use shunter_first_order::RunOptions;
use shunter_model::Problem;

use crate::{
    method_scores::{BASE_METHOD_COUNT, CutOrigin, METHOD_COUNT, MethodCosts, MethodScores},
    packing::PackedCut,
    region::Region,
};

const SLACK_TOLERANCE: f64 = 0.05;
const ITERATIONS_PER_STEP: u64 = 500;
/// A step starts further methods until they have taken this multiple of the time of its LP.
const SEPARATION_FACTOR: f64 = 5.0;
const METHOD_TIMEOUT: Duration = Duration::from_millis(200);
/// A repetition of a method on one solution is expected to gain this many times less.
const REPETITION_PENALTY: f64 = 6.0;

/// What all regions of a round share.
#[derive(Clone, Serialize, Deserialize)]
pub struct RoundSettings {
    pub round_count: usize,
    /// The cuts of the regions, and those derived from them, hold up to this objective.
    pub objective_limit: f64,
    pub scores: MethodScores,
    pub step_limit: usize,
    /// Multiplies the sizes of the methods.
    pub size_factor: usize,
}

/// The result of the loop on one region.
#[derive(Serialize, Deserialize)]
pub struct SeparationResult {
    pub round_count: usize,
    pub objective_limit: f64,
    pub step_count: usize,
    /// Includes the LP.
    pub seconds: f64,
    pub costs: MethodCosts,
    pub cuts: Vec<(PackedCut, Option<CutOrigin>)>,
}

pub struct RegionLoop<'a> {
    region: Region,
    settings: &'a RoundSettings,
    costs: MethodCosts,
}

impl<'a> RegionLoop<'a> {
    pub fn new(region: Region, settings: &'a RoundSettings) -> Self {
        Self { region, settings, costs: MethodCosts::default() }
    }

    /// Runs one step, and further ones until about the deadline. The result has the
    /// cuts that are still useful, and those of the last step. `started_at` precedes the unpacking.
    pub fn run_steps(
        mut self,
        started_at: Instant,
        random: &mut impl Rng,
        get_deadline: &dyn Fn() -> Instant,
        should_stop: &dyn Fn() -> bool,
    ) -> SeparationResult {
        let (old_cut_count, mut step_count) = (self.region.lp.cuts.len(), 1);
        let mut step_started_at = started_at;
        let last_cuts = loop {
            let remaining_count = 1 + self.settings.step_limit - step_count;
            let duration = (get_deadline().saturating_duration_since(Instant::now())
                / remaining_count as u32)
                .max(step_started_at.elapsed().mul_f64(SEPARATION_FACTOR));
            let deadline = get_deadline().min(Instant::now() + duration);
            let base_count = if step_count == 1 { BASE_METHOD_COUNT } else { 0 };
            let cuts = self.separate_solution(base_count, deadline, random, should_stop);
            let step_duration = std::mem::replace(&mut step_started_at, Instant::now()).elapsed();
            if step_count == self.settings.step_limit
                || Instant::now() + step_duration / 2 > get_deadline()
                || should_stop()
            {
                break cuts;
            }
            step_count += 1;
            self.region.lp.replace_cuts(old_cut_count, cuts);
            let options = RunOptions {
                iteration_limit: ITERATIONS_PER_STEP,
                tolerance: 0.0,
                should_stop: Some(should_stop),
                ..RunOptions::default()
            };
            self.region.lp.solver.run(&options, |_| {});
        };
        let last_cuts = last_cuts.iter().map(|(cut, origin)| (self.region.pack_cut(cut), *origin));
        SeparationResult {
            round_count: self.settings.round_count,
            objective_limit: self.settings.objective_limit,
            step_count,
            costs: self.costs.clone(),
            cuts: self.list_useful_cuts(old_cut_count).chain(last_cuts).collect(),
            seconds: started_at.elapsed().as_secs_f64(),
        }
    }

    fn list_useful_cuts(
        &self,
        first_index: usize,
    ) -> impl Iterator<Item = (PackedCut, Option<CutOrigin>)> {
        let lp = &self.region.lp;
        let indices = (first_index..lp.cuts.len()).filter(|&index| lp.is_cut_useful(index));
        indices.map(|index| (self.region.pack_cut(&lp.cuts[index]), lp.origins[index]))
    }

    /// Runs the first `base_count` methods, then the most promising ones until `deadline`, and returns a
    /// selection of their cuts.
    fn separate_solution(
        &mut self,
        base_count: usize,
        deadline: Instant,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<(Cut, Option<CutOrigin>)> {
        let Region { lp, reduced_costs, separator, .. } = &mut self.region;
        let (values, size_factor) = (lp.solver.get_primal_values(), self.settings.size_factor);
        let problem =
            &Problem { objective: reduced_costs.clone(), ..lp.solver.get_problem().clone() };
        let solution = ApproximateSolution { problem, values, tolerance: SLACK_TOLERANCE };
        let mut origins = FxHashMap::default();
        let (mut cuts, mut penalties) = (Vec::new(), [1.0; METHOD_COUNT]);
        for index in (0..METHOD_COUNT)
            .take_while(|&index| index < base_count.max(1) || Instant::now() < deadline)
        {
            let method = if index < base_count {
                index
            } else {
                self.settings.scores.choose_method(&penalties, random)
            };
            let (started_at, timeout) =
                (Instant::now(), METHOD_TIMEOUT * size_factor.pow(2) as u32);
            let should_stop = || started_at.elapsed() > timeout || should_stop();
            let scaled_method = SeparationMethod::ALL[method].scale_size(size_factor);
            for cut in separator.separate_solution(&solution, scaled_method, random, &should_stop) {
                let violation = (cut.get_integer_scale() * cut.compute_violation(values)) as f32;
                origins.entry(cut.compute_hash()).or_insert(CutOrigin { method, violation });
                cuts.push(cut);
            }
            penalties[method] *= REPETITION_PENALTY;
            self.costs.seconds[method] += started_at.elapsed().as_secs_f64();
            self.costs.call_counts[method] += 1.0;
        }
        let selected = separator.select_for_solution(&mut lp.pool, cuts, &solution).into_iter();
        let add_origin = |cut: Cut| {
            let origin = origins.get(&cut.compute_hash()).copied();
            (cut, origin)
        };
        selected.map(add_origin).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::RootFixture;

    /// Returns what one round adds to the bound.
    fn compute_gain(step_limit: usize) -> f64 {
        let mut fixture = RootFixture::new();
        let batch = fixture.create_batch();
        let RootFixture { root, separator, random } = &mut fixture;
        let region = Region::unpack_region(&batch.regions[0], &root.lp.model, separator);
        let settings = RoundSettings { step_limit, ..batch.settings };
        let get_deadline = || Instant::now() + Duration::from_secs(3600);
        let result = RegionLoop::new(region, &settings).run_steps(
            Instant::now(),
            random,
            &get_deadline,
            &|| false,
        );
        assert_eq!(result.step_count, step_limit);
        let old_bound = root.get_bound().get_value();
        root.start_round(separator, &[result]);
        root.run_solver(1, 10_000, &|| false, &mut |_| {});
        root.get_bound().get_value() - old_bound
    }

    #[test]
    fn later_steps_of_a_region_raise_the_bound_of_the_same_round() {
        let gains = [1, 4].map(compute_gain);
        assert!(gains[0] > 0.0 && gains[1] > 1.15 * gains[0], "{gains:?}");
    }
}
