//! A cut loop on the LP of one region.
//!
//! The whole LP takes seconds to react to new cuts, whatever the size of the cluster. That of a region
//! takes milliseconds and moves in a similar way, so its steps replace many rounds
//! (`journal/decisions/region-loops.md`). One thread owns the LP. Further threads may separate its latest solution, and
//! no thread waits for another (`journal/decisions/root-pipeline.md`).

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_cuts::{ApproximateSolution, Cut, PackedCut, SeparationMethod, Separator};
use shunter_first_order::RunOptions;
use shunter_model::Problem;

use crate::{
    method_scores::{BASE_METHOD_COUNT, CutOrigin, METHOD_COUNT, MethodCosts, MethodScores},
    packing::positional,
    region::Region,
};

/// In these rounds, each region starts with the base methods. Later, their scores decide.
const BASE_ROUND_COUNT: usize = 1;
const SLACK_TOLERANCE: f64 = 0.05;
const ITERATIONS_PER_STEP: u64 = 300;
/// A step starts further methods until they have taken this multiple of the time of its LP.
const SEPARATION_FACTOR: f64 = 3.0;
/// A loop ends after this many steps in a row without a cut, or this part of its limit, and frees its threads.
const EMPTY_STEP_LIMIT: usize = 3;
const EMPTY_STEP_DIVISOR: usize = 12;
const METHOD_TIMEOUT: Duration = Duration::from_millis(200);
/// A repetition of a method on one solution is expected to gain this many times less.
const REPETITION_PENALTY: f64 = 6.0;
const MAX_PENALTY: f64 = 1e9;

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
    /// Whether the LP limits the rounds, so that the regions go on after their deadline.
    pub is_continued: bool,
}

/// The result of the loop on one region.
#[derive(Serialize, Deserialize)]
pub struct SeparationResult {
    pub round_count: usize,
    pub objective_limit: f64,
    /// Whether the loop has sent an earlier result, and has gone on because no other region was waiting.
    pub is_continuation: bool,
    pub step_count: usize,
    /// Of all threads, the LP included.
    pub seconds: f64,
    pub costs: MethodCosts,
    #[serde(with = "positional")]
    pub cuts: Vec<(PackedCut, Option<CutOrigin>)>,
}

/// A solution of the LP of a region. The objective of `problem` has the reduced costs.
struct StepSolution {
    problem: Problem,
    values: Vec<f64>,
}

impl StepSolution {
    fn from_region(Region { lp, reduced_costs, .. }: &Region) -> Arc<Self> {
        let problem =
            Problem { objective: reduced_costs.clone(), ..lp.solver.get_problem().clone() };
        Arc::new(Self { problem, values: lp.solver.get_primal_values().to_vec() })
    }

    fn get_solution(&self) -> ApproximateSolution<'_> {
        ApproximateSolution {
            problem: &self.problem,
            values: &self.values,
            tolerance: SLACK_TOLERANCE,
        }
    }
}

struct StepState {
    /// `None` once the loop has ended.
    solution: Option<Arc<StepSolution>>,
    /// The methods that have started in all steps. Each region gets at least [`BASE_METHOD_COUNT`].
    call_count: usize,
    penalties: [f64; METHOD_COUNT],
    /// Found since the last selection, and the thread time that this took.
    cuts: Vec<(Cut, CutOrigin)>,
    duration: Duration,
    costs: MethodCosts,
}

/// The part of a [`RegionLoop`] that any thread can work on.
pub struct SharedSeparation {
    separator: Arc<Separator<'static>>,
    settings: RoundSettings,
    state: Mutex<StepState>,
}

impl SharedSeparation {
    /// Runs the next method on the latest solution. Returns false if the loop has ended.
    pub fn run_method(&self, random: &mut impl Rng, should_stop: &dyn Fn() -> bool) -> bool {
        let mut state = self.state.lock();
        let Some(solution) = state.solution.clone() else { return false };
        let method = match state.call_count {
            index @ ..BASE_METHOD_COUNT if self.settings.round_count <= BASE_ROUND_COUNT => index,
            _ => self.settings.scores.choose_method(&state.penalties, random),
        };
        state.call_count += 1;
        state.penalties[method] = MAX_PENALTY.min(REPETITION_PENALTY * state.penalties[method]);
        drop(state);
        let (started_at, size_factor) = (Instant::now(), self.settings.size_factor);
        let timeout = METHOD_TIMEOUT * size_factor.pow(2) as u32;
        let cuts = self.separator.separate_solution(
            &solution.get_solution(),
            SeparationMethod::ALL[method].scale_size(size_factor),
            random,
            &|| started_at.elapsed() > timeout || should_stop(),
        );
        let cuts = Vec::from_iter(cuts.into_iter().map(|cut| {
            let violation = cut.get_integer_scale() * cut.compute_violation(&solution.values);
            (cut, CutOrigin { method, violation: violation as f32 })
        }));
        let (duration, mut state) = (started_at.elapsed(), self.state.lock());
        state.cuts.extend(cuts);
        state.duration += duration;
        state.costs.seconds[method] += duration.as_secs_f64();
        state.costs.call_counts[method] += 1.0;
        true
    }
}

/// What decides when a [`RegionLoop`] sends its cuts, and when it ends.
pub struct LoopControl<'a> {
    pub get_deadline: &'a dyn Fn() -> Instant,
    pub may_continue: &'a dyn Fn() -> bool,
    pub should_stop: &'a dyn Fn() -> bool,
}

pub struct RegionLoop {
    region: Region,
    pub separation: Arc<SharedSeparation>,
}

impl RegionLoop {
    pub fn new(region: Region, settings: RoundSettings) -> Self {
        let state = Mutex::new(StepState {
            solution: Some(StepSolution::from_region(&region)),
            call_count: 0,
            penalties: [1.0; METHOD_COUNT],
            cuts: Vec::new(),
            duration: Duration::ZERO,
            costs: MethodCosts::default(),
        });
        let separation = SharedSeparation { separator: region.separator.clone(), settings, state };
        Self { region, separation: Arc::new(separation) }
    }

    /// Runs one step, and further ones until about the deadline. It then sends the cuts that are still useful, and
    /// those of the last step. After that it goes on while `may_continue`, so that its threads are not idle
    /// while the combiner solves the whole LP. `started_at` precedes the unpacking.
    pub fn run_steps(
        mut self,
        started_at: Instant,
        random: &mut impl Rng,
        control: &LoopControl,
        send_result: &mut dyn FnMut(SeparationResult),
    ) {
        let RoundSettings { round_count, objective_limit, step_limit, .. } =
            self.separation.settings;
        let (mut old_cut_count, mut sent_step_count) = (self.region.lp.cuts.len(), 0);
        let (mut step_started_at, mut total_lp_duration) = (started_at, Duration::ZERO);
        let mut empty_step_count = 0;
        for step_count in 1..=step_limit {
            let is_continuation = sent_step_count > 0;
            let should_stop =
                &|| (control.should_stop)() || is_continuation && !(control.may_continue)();
            let lp_duration = step_started_at.elapsed();
            total_lp_duration += lp_duration;
            let deadline = (!is_continuation).then(control.get_deadline);
            let remaining_step_count = 1 + step_limit - step_count;
            self.separate_solution(
                lp_duration,
                remaining_step_count,
                deadline,
                random,
                should_stop,
            );
            let cuts = self.select_cuts();
            let step_duration = std::mem::replace(&mut step_started_at, Instant::now()).elapsed();
            empty_step_count = if cuts.is_empty() { empty_step_count + 1 } else { 0 };
            let is_due =
                !is_continuation && Instant::now() + step_duration / 2 > (control.get_deadline)();
            let is_last = step_count == step_limit
                || empty_step_count == EMPTY_STEP_LIMIT.max(step_limit / EMPTY_STEP_DIVISOR)
                || should_stop()
                || is_due && !(control.may_continue)();
            if is_due || is_last {
                let costs = {
                    let mut state = self.separation.state.lock();
                    state.solution.take_if(|_| is_last);
                    std::mem::take(&mut state.costs)
                };
                let last_cuts =
                    cuts.iter().map(|(cut, origin)| (self.region.pack_cut(cut), *origin));
                send_result(SeparationResult {
                    round_count,
                    objective_limit,
                    is_continuation,
                    step_count: step_count - std::mem::replace(&mut sent_step_count, step_count),
                    cuts: self.list_useful_cuts(old_cut_count).chain(last_cuts).collect(),
                    seconds: std::mem::take(&mut total_lp_duration).as_secs_f64()
                        + costs.seconds.iter().sum::<f64>(),
                    costs,
                });
            }
            if is_last {
                break;
            }
            let removed_cuts = self.region.lp.replace_cuts(old_cut_count, cuts);
            self.region.lp.add_to_pool(removed_cuts);
            if is_due {
                old_cut_count = self.region.lp.cuts.len();
            }
            let options = RunOptions {
                iteration_limit: ITERATIONS_PER_STEP,
                tolerance: 0.0,
                should_stop: Some(should_stop),
                ..RunOptions::default()
            };
            self.region.lp.solver.run(&options, |_| {});
            let solution = StepSolution::from_region(&self.region);
            let state = &mut *self.separation.state.lock();
            (state.solution, state.penalties) = (Some(solution), [1.0; METHOD_COUNT]);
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

    /// Runs methods until they outweigh `lp_duration`, and for this step's part of the time until `deadline`.
    fn separate_solution(
        &self,
        lp_duration: Duration,
        remaining_step_count: usize,
        deadline: Option<Instant>,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) {
        let now = Instant::now();
        let earliest_end = now + (deadline.unwrap_or(now) - now) / remaining_step_count as u32;
        let is_method_due = || {
            let (state, now) = (self.separation.state.lock(), Instant::now());
            state.call_count < BASE_METHOD_COUNT
                || deadline.is_none_or(|deadline| now < deadline)
                    && (now < earliest_end
                        || state.duration < lp_duration.mul_f64(SEPARATION_FACTOR))
        };
        for _ in 0..METHOD_COUNT {
            self.separation.run_method(random, should_stop);
            if !is_method_due() || deadline.is_none() && should_stop() {
                break;
            }
        }
    }

    /// Returns the best cuts for the current solution, among the new and the pooled ones.
    fn select_cuts(&mut self) -> Vec<(Cut, Option<CutOrigin>)> {
        let (cuts, solution) = {
            let mut state = self.separation.state.lock();
            state.duration = Duration::ZERO;
            (std::mem::take(&mut state.cuts), state.solution.clone().expect("the loop is running"))
        };
        let origins = FxHashMap::from_iter(
            cuts.iter().rev().map(|(cut, origin)| (cut.compute_hash(), *origin)),
        );
        let Region { lp, separator, .. } = &mut self.region;
        let cuts = cuts.into_iter().map(|entry| entry.0).collect();
        let selected = separator.select_for_solution(&mut lp.pool, cuts, &solution.get_solution());
        let add_origin = |cut: Cut| {
            let origin = origins.get(&cut.compute_hash()).copied();
            (cut, origin)
        };
        selected.into_iter().map(add_origin).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{separate_source::RegionBatch, testing::RootFixture};

    fn unpack_first_region(batch: &RegionBatch, model: &Problem, separator: &Separator) -> Region {
        Region::unpack_region(&batch.regions[0].load_region().unwrap(), model, separator)
    }

    /// Runs `region_loop` with a deadline in `duration`, and returns its results.
    fn run_loop(
        region_loop: RegionLoop,
        random: &mut impl Rng,
        duration: Duration,
        may_continue: bool,
    ) -> Vec<SeparationResult> {
        let (started_at, mut results) = (Instant::now(), Vec::new());
        let control = LoopControl {
            get_deadline: &|| started_at + duration,
            may_continue: &|| may_continue,
            should_stop: &|| false,
        };
        region_loop.run_steps(started_at, random, &control, &mut |result| results.push(result));
        results
    }

    /// Returns what one round adds to the bound.
    fn compute_gain(step_limit: usize) -> f64 {
        let mut fixture = RootFixture::new();
        let batch = fixture.create_batch();
        let RootFixture { root, separator, random } = &mut fixture;
        let region = unpack_first_region(&batch, &root.lp.model, separator);
        let region_loop = RegionLoop::new(region, RoundSettings { step_limit, ..batch.settings });
        let results = run_loop(region_loop, random, Duration::from_secs(3600), false);
        assert_eq!(results[0].step_count, step_limit);
        let old_bound = root.get_bound().get_value();
        root.start_round(Vec::new(), &results, crate::schedule::RoundLength::Long);
        root.run_solver(1, 10_000, &|| false, &mut |_| {});
        root.get_bound().get_value() - old_bound
    }

    #[test]
    fn loop_that_may_continue_sends_its_cuts_at_the_deadline_and_then_only_new_ones() {
        let mut fixture = RootFixture::new();
        let batch = fixture.create_batch();
        let RootFixture { root, separator, random } = &mut fixture;
        let [ended, continued] = [false, true].map(|may_continue| {
            let region = unpack_first_region(&batch, &root.lp.model, separator);
            let settings = RoundSettings { step_limit: 3, ..batch.settings.clone() };
            run_loop(RegionLoop::new(region, settings), random, Duration::ZERO, may_continue)
        });
        let describe_results = |results: &[SeparationResult]| {
            Vec::from_iter(results.iter().map(|result| (result.is_continuation, result.step_count)))
        };
        assert_eq!(describe_results(&ended), [(false, 1)]);
        assert_eq!(describe_results(&continued), [(false, 1), (true, 2)]);
        let [first_cuts, later_cuts] = [0, 1].map(|index| {
            Vec::from_iter(continued[index].cuts.iter().map(|entry| entry.0.unpack_cut()))
        });
        let repeated_count = later_cuts.iter().filter(|cut| first_cuts.contains(cut)).count();
        assert!(10 * repeated_count < later_cuts.len(), "{repeated_count} of {}", later_cuts.len());
    }

    #[test]
    fn result_has_the_work_of_a_further_thread_and_ends_it() {
        let mut fixture = RootFixture::new();
        let batch = fixture.create_batch();
        let RootFixture { root, separator, random } = &mut fixture;
        let region = unpack_first_region(&batch, &root.lp.model, separator);
        let region_loop = RegionLoop::new(region, batch.settings);
        let separation = region_loop.separation.clone();
        std::thread::scope(|scope| {
            scope
                .spawn(|| (0..BASE_METHOD_COUNT).all(|_| separation.run_method(random, &|| false)));
        });
        let result = &run_loop(region_loop, random, Duration::ZERO, false)[0];
        assert!(result.costs.call_counts[..BASE_METHOD_COUNT].iter().all(|&count| count >= 1.0));
        assert!(result.cuts.len() > 10, "{} cuts", result.cuts.len());
        assert!(!separation.run_method(random, &|| false));
    }

    #[test]
    fn loop_ends_early_when_its_steps_find_no_cut() {
        let mut fixture = RootFixture::new();
        let batch = fixture.create_batch();
        let RootFixture { root, separator, random } = &mut fixture;
        let mut model = root.lp.model.clone();
        model.is_integer = vec![false; model.column_count()].into();
        *separator = Separator::new(&model, &Default::default(), &[], &[]).into_owned();
        let region = unpack_first_region(&batch, &model, separator);
        let settings = RoundSettings { step_limit: 20, ..batch.settings };
        let region_loop = RegionLoop::new(region, settings);
        let result = &run_loop(region_loop, random, Duration::from_secs(3600), false)[0];
        assert_eq!((result.step_count, result.cuts.len()), (EMPTY_STEP_LIMIT, 0));
    }

    #[test]
    fn later_steps_of_a_region_raise_the_bound_of_the_same_round() {
        let gains = [1, 4].map(compute_gain);
        assert!(gains[0] > 0.0 && gains[1] > 1.15 * gains[0], "{gains:?}");
    }
}
