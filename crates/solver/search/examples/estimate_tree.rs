//! Estimates the nodes that the dense engine needs to prove a known optimum, without proving it.
//!
//! Each round searches every sampled leaf for a limited number of nodes, and keeps a weighted random
//! sample of the leaves that remain open. The weighted sums of nodes and seconds are unbiased.

use std::{path::PathBuf, sync::atomic::AtomicBool, time::Instant};

use clap::Parser;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_dense::DenseEngine;
use shunter_engine::{Request, SearchContext, Submission, explore_task};
use shunter_model::{Format, read_model};
use shunter_search::{PrepareOptions, prepare};
use shunter_tree::{CutoffRule, Decision, Exploration, Statistics, SubtreeNode};

/// A subtree grows about with this power of its gap. It affects only the variance.
const GAP_EXPONENT: i32 = 4;

#[derive(Parser)]
struct Arguments {
    model: PathBuf,
    #[arg(long)]
    format: Option<Format>,
    /// The optimum, or the best known objective, in the sense of the model.
    #[arg(long, allow_negative_numbers = true)]
    optimum: f64,
    /// The expected number of sampled leaves in each round.
    #[arg(long, default_value_t = 500.0)]
    sample_size: f64,
    /// The nodes for each leaf. A leaf lacks the fixings of its ancestors, so a small limit
    /// describes a larger tree than the real one.
    #[arg(long, default_value_t = 2000)]
    node_limit: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

struct SampledLeaf {
    path: Vec<Decision>,
    /// The number of leaves that this one represents.
    weight: f64,
    gap: f64,
}

impl SampledLeaf {
    fn get_importance(&self) -> f64 {
        self.weight * (1.0 + self.gap).powi(GAP_EXPONENT)
    }
}

/// Yields after `node_limit` nodes, and keeps the threshold constant.
struct LimitedContext {
    threshold: f64,
    node_limit: u64,
    node_count: u64,
}

impl SearchContext for LimitedContext {
    fn get_threshold(&self) -> f64 {
        self.threshold
    }

    fn poll_request(&mut self) -> Request {
        self.node_count += 1;
        if self.node_count < self.node_limit { Request::Continue } else { Request::Yield }
    }

    fn submit_solution(&mut self, _values: &[f64]) -> Submission {
        Submission::Rejected
    }

    fn record_statistics(&mut self, statistics: Statistics) {
        self.node_count = statistics.node_count;
    }

    fn share_work(&mut self, _exploration: Exploration, _retained_index: usize) {
        unreachable!("this context never requests a share");
    }
}

struct Estimator {
    engine: DenseEngine,
    context: LimitedContext,
    node_count: f64,
    seconds: f64,
}

impl Estimator {
    /// Adds the search of `leaf` to the estimate, and returns the leaves that replace it.
    fn search_leaf(&mut self, SampledLeaf { path, weight, .. }: SampledLeaf) -> Vec<SampledLeaf> {
        let start = Instant::now();
        self.context.node_count = 0;
        let subtree = explore_task(&mut self.engine, &mut self.context, &path, None).subtree;
        self.node_count += weight * self.context.node_count as f64;
        self.seconds += weight * start.elapsed().as_secs_f64();
        let mut leaves = Vec::new();
        subtree.walk_nodes(path, |node, mut path, decision| {
            path.extend(decision);
            if let (SubtreeNode::Open { bound }, Some(_)) = (node, decision) {
                let gap = self.context.threshold - bound;
                leaves.push(SampledLeaf { path: path.clone(), weight, gap });
            }
            path
        });
        leaves
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let model = read_model(&arguments.model, arguments.format)?;
    let prepared = prepare(&model.problem, &PrepareOptions::default(), &AtomicBool::new(false));
    let rule = CutoffRule { lattice: prepared.get_lattice(), ..CutoffRule::default() };
    let threshold =
        rule.get_cutoff(Some(model.sense.convert_objective(arguments.optimum))).threshold;
    let mut estimator = Estimator {
        engine: DenseEngine::new(prepared.get_problem()),
        context: LimitedContext { threshold, node_limit: arguments.node_limit, node_count: 0 },
        node_count: 0.0,
        seconds: 0.0,
    };
    let mut random = Xoshiro256PlusPlus::seed_from_u64(arguments.seed);
    let mut leaves = vec![SampledLeaf { path: Vec::new(), weight: 1.0, gap: 0.0 }];
    while !leaves.is_empty() {
        leaves = leaves.into_iter().flat_map(|leaf| estimator.search_leaf(leaf)).collect();
        let total_importance: f64 = leaves.iter().map(SampledLeaf::get_importance).sum();
        leaves.retain_mut(|leaf| {
            let probability =
                (arguments.sample_size * leaf.get_importance() / total_importance).min(1.0);
            leaf.weight /= probability;
            random.random_bool(probability)
        });
    }
    println!("{:.2e} nodes, {:.0} s", estimator.node_count, estimator.seconds);
    Ok(())
}
