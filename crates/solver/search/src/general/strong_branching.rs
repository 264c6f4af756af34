//! The stages of strong branching at one node: each gives fewer candidates more iterations.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_engine::{Request, SearchContext};
use shunter_relax::{CertifiedBound, GainEstimator, State};

use super::{
    calibration::Scales,
    history::History,
    lockstep::GroupProber,
    probing::{Child, Method, Outcome, Prober, SharedProbes, WarmStart},
};
use crate::{
    FirstOrderProbes,
    domain::BoundChange,
    pool::Shared,
    relaxation::{Fractional, Relaxation},
};

/// Cheaper strong branching, in estimated microseconds per node, is not worth a copy of the LP.
pub(super) const MIN_SHARED_WORK: f64 = 1000.0;
/// The estimated simplex iterations for creating a [`GainEstimator`].
const ESTIMATOR_ITERATION_COUNT: f64 = 20.0;

/// First-order probes of many candidates, and longer ones of the best.
const SCREENING: Stage = Stage { iteration_limit: 20, own_count: 64, max_count: 512 };
const REFINEMENT: Stage = Stage { iteration_limit: 96, own_count: 8, max_count: 32 };
/// A child counts as solved after this stage. The children of the best candidate are solved anyway.
const SOLUTION: Stage = Stage { iteration_limit: 1000, own_count: 1, max_count: 16 };
/// The same for a comparison of the probes.
const TRIAL: Stage = Stage { own_count: 4, max_count: 8, ..SOLUTION };

#[derive(Clone, Copy)]
struct Stage {
    iteration_limit: u64,
    /// The thread of the node probes this many candidates. Others help until then, up to `max_count` in all.
    own_count: usize,
    max_count: usize,
}

/// Returns whether a thread that looks for a node finds none.
pub(super) fn has_free_threads(shared: &Shared) -> bool {
    shared.thread_count > 1 && shared.signals.available_work_count.load(Relaxed) == 0
}

#[derive(Clone, Copy)]
pub(super) struct ProbePlan {
    pub uses_lockstep: bool,
    /// For each child.
    pub iteration_limit: u64,
    /// The probes end after this many candidates without a better one.
    pub lookahead: usize,
    /// Whether a sum with a pruned side becomes the branch. Only the path keeps its bound in other
    /// processes and under other roots (`journal/decisions/class-cuts.md`).
    pub records_sums: bool,
    /// Whether other probes may replace or follow those with `iteration_limit`.
    pub has_stages: bool,
}

/// A branch with what is known about its children.
#[derive(Clone)]
pub(super) struct Candidate {
    pub score: f64,
    pub fractional: Fractional,
    pub children: [Child; 2],
}

/// The result of strong branching.
pub(super) struct Findings {
    pub best: Option<Candidate>,
    /// The other sides of the pruned children. With any, the node has to be solved again.
    pub changes: Vec<BoundChange>,
    /// A start for that solve.
    pub restart: Option<WarmStart>,
    pub node_bound: CertifiedBound,
    /// The work for solving children, which has a budget of its own.
    pub exact_work: f64,
}

impl Default for Findings {
    fn default() -> Self {
        Self {
            best: None,
            changes: Vec::new(),
            restart: None,
            node_bound: CertifiedBound::TRIVIAL,
            exact_work: 0.0,
        }
    }
}

pub(super) struct StrongBranching<'a> {
    pub shared: &'a Arc<Shared>,
    pub history: &'a History,
    pub lockstep: Option<&'a mut GroupProber>,
    pub relaxation: &'a mut Relaxation,
    /// The LP state of the node, which each probe restores.
    pub state: &'a State,
    pub context: &'a mut dyn SearchContext,
    pub plan: ProbePlan,
    /// Takes the gains by side.
    pub compute_score: &'a dyn Fn(Fractional, [f64; 2]) -> f64,
    pub findings: Findings,
}

fn iter_fractionals(ranking: &[Candidate]) -> impl Iterator<Item = Fractional> {
    ranking.iter().map(|entry| entry.fractional)
}

impl StrongBranching<'_> {
    /// `candidates` are in the order of their promise. One with `unprobed_score` needs no probe.
    pub fn probe_candidates(mut self, candidates: &[Fractional], unprobed_score: f64) -> Findings {
        let ProbePlan { uses_lockstep, iteration_limit, lookahead, .. } = self.plan;
        let truncated = Prober {
            history: self.history.clone(),
            objective: self.relaxation.lp.get_objective_value(),
            iteration_limit,
            method: if uses_lockstep { Method::Lockstep } else { Method::Simplex },
        };
        if self.plan.has_stages {
            self.run_stages(&truncated, candidates, unprobed_score);
        } else {
            self.probe_list(&truncated, candidates, (lookahead, unprobed_score));
        }
        self.findings
    }

    /// Returns `None` if a stage has ended strong branching.
    fn run_stages(
        &mut self,
        truncated: &Prober,
        candidates: &[Fractional],
        unprobed_score: f64,
    ) -> Option<()> {
        let is_forced = self.shared.settings.first_order_probes == FirstOrderProbes::Always;
        let scales = self.shared.calibration.lock().select_first_order(is_forced);
        let ranking = match scales {
            Some(scales) => {
                let prober = self.create_first_order_prober(truncated, scales);
                let ranking = self.run_stage(&prober, SCREENING, candidates.iter().copied())?;
                self.run_stage(&prober, REFINEMENT, iter_fractionals(&ranking))?
            }
            None => {
                self.probe_list(truncated, candidates, (self.plan.lookahead, unprobed_score))?
            }
        };
        let exact = Prober { method: Method::Simplex, ..truncated.clone() };
        let start_work = self.relaxation.get_work();
        if self.shared.calibration.lock().claim_trial() {
            if let Some(solved) = self.run_stage(&exact, TRIAL, iter_fractionals(&ranking)) {
                self.compare_probes(truncated, &solved, &ranking, scales.is_some());
            }
            let work = self.relaxation.get_work() - start_work;
            self.shared
                .calibration
                .lock()
                .finish_trial(work / self.relaxation.get_iteration_work());
        } else if self.shared.signals.idle_count.load(Relaxed) > 0 {
            self.run_stage(&exact, SOLUTION, iter_fractionals(&ranking));
        }
        self.findings.exact_work = self.relaxation.get_work() - start_work;
        Some(())
    }

    fn create_first_order_prober(&mut self, template: &Prober, scales: Scales) -> Prober {
        self.relaxation.push_bounds_to_lp();
        let estimator =
            GainEstimator::new(&mut self.relaxation.lp, scales.typical_gain, scales.dual_weight);
        self.relaxation.add_work(ESTIMATOR_ITERATION_COUNT * self.relaxation.get_iteration_work());
        let method = Method::FirstOrder(estimator.into());
        Prober { method, iteration_limit: REFINEMENT.iteration_limit, ..template.clone() }
    }

    /// Probes the `solved` candidates in the way that `ranking` lacks, and records the errors of both ways.
    fn compare_probes(
        &mut self,
        truncated: &Prober,
        solved: &[Candidate],
        ranking: &[Candidate],
        is_first_order: bool,
    ) -> Option<()> {
        let list_gains = |ranking: &[Candidate]| {
            let find_gains = |fractional: Fractional| {
                let entry =
                    ranking.iter().find(|entry| entry.fractional.column == fractional.column)?;
                Some(entry.children.each_ref().map(|child| child.gain))
            };
            let gains = solved.iter().map(|entry| find_gains(entry.fractional));
            Some(gains.collect::<Option<Vec<_>>>()?.concat())
        };
        let gains = list_gains(solved)?;
        let scales = self.shared.calibration.lock().record_gains(&gains)?;
        let prober = if is_first_order {
            truncated.clone()
        } else {
            self.create_first_order_prober(truncated, scales)
        };
        let best = self.findings.best.take();
        let stage =
            Stage { iteration_limit: prober.iteration_limit, own_count: TRIAL.max_count, ..TRIAL };
        let other = self.run_stage(&prober, stage, iter_fractionals(solved));
        self.findings.best = self.findings.best.take().filter(|_| other.is_none()).or(best);
        let mut estimates = [list_gains(ranking)?, list_gains(&other?)?];
        estimates.rotate_left(usize::from(is_first_order));
        self.shared.calibration.lock().record_errors(&gains, &estimates[0], &estimates[1]);
        Some(())
    }

    fn run_stage(
        &mut self,
        prober: &Prober,
        stage: Stage,
        candidates: impl Iterator<Item = Fractional>,
    ) -> Option<Vec<Candidate>> {
        let prober = Prober { iteration_limit: stage.iteration_limit, ..prober.clone() };
        self.probe_list(
            &prober,
            &Vec::from_iter(candidates.take(stage.max_count)),
            (stage.own_count, f64::INFINITY),
        )
    }

    /// Probes `candidates` until this thread has probed `lookahead` of them since one passed the best score,
    /// which starts at `best_score`. Returns the probed ones by descending score, or `None` if strong
    /// branching ends.
    fn probe_list(
        &mut self,
        prober: &Prober,
        candidates: &[Fractional],
        (lookahead, mut best_score): (usize, f64),
    ) -> Option<Vec<Candidate>> {
        let work = prober.estimate_work(self.relaxation, candidates.len().min(lookahead));
        let is_divisible = work > MIN_SHARED_WORK && candidates.len() > prober.get_group_size();
        let mut shared_probes = (is_divisible && has_free_threads(self.shared)).then(|| {
            SharedProbes::offer(
                self.shared,
                prober,
                self.relaxation,
                self.state,
                candidates.to_vec(),
            )
        });
        let (mut groups, mut ranking) = (candidates.chunks(prober.get_group_size()), Vec::new());
        let (mut failure_count, mut is_stopped) = (0, false);
        while !is_stopped {
            let is_open = failure_count < lookahead && self.findings.changes.is_empty();
            let group = match &mut shared_probes {
                Some(probes) => probes.claim_group(is_open),
                None => groups.next().filter(|_| is_open),
            };
            failure_count += group.map_or(0, <[_]>::len);
            let lockstep = self.lockstep.as_deref_mut();
            let results = match group {
                Some(group) => Some(prober.probe_group(
                    self.relaxation,
                    self.state,
                    group,
                    lockstep,
                    self.context,
                )),
                None => {
                    shared_probes.as_mut().and_then(|probes| probes.wait_for_results(self.context))
                }
            };
            let Some(results) = results else { break };
            let mut later_count = results.len();
            for (fractional, outcome) in results {
                later_count -= 1;
                match outcome {
                    Outcome::Pruned { side, start }
                        if self.plan.records_sums && self.history.is_sum(fractional.column) =>
                    {
                        let mut children = [Child::UNKNOWN; 2];
                        children[side as usize].bound = CertifiedBound::INFEASIBLE;
                        children[side.get_opposite() as usize].start = start;
                        self.findings.best =
                            Some(Candidate { score: f64::INFINITY, fractional, children });
                        self.findings.changes.clear();
                        return None;
                    }
                    Outcome::Pruned { side, start } => {
                        self.findings.changes.push(fractional.get_change(side.get_opposite()));
                        self.findings.restart = start.or(self.findings.restart.take());
                    }
                    Outcome::Open(children) => {
                        let bound = children[0].bound.min(children[1].bound);
                        self.findings.node_bound = self.findings.node_bound.max(bound);
                        let score = (self.compute_score)(
                            fractional,
                            children.each_ref().map(|child| child.gain),
                        );
                        if score > best_score {
                            (best_score, failure_count) = (score, later_count);
                        }
                        ranking.push(Candidate { score, fractional, children });
                    }
                }
            }
            is_stopped = self.context.poll_request() == Request::Stop;
        }
        ranking.sort_by(|first, second| second.score.total_cmp(&first.score));
        if let Some(best) = ranking.first() {
            self.findings.best = Some(best.clone());
        }
        (self.findings.changes.is_empty() && !is_stopped).then_some(ranking)
    }
}
