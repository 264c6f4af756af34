//! A random synthetic problem, and the ground truth about its regions.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shunter_emulate::{Fault, Region, SyntheticTree, TreeParameters};
use shunter_tree::Decision;

use crate::context::Context;

#[derive(Clone)]
pub struct Instance(Arc<SyntheticTree>);

impl Instance {
    /// Draws a tree that takes one thread from half a second to about a minute.
    pub fn draw(context: &Context) -> Self {
        let point_count = context.draw_log_uniform(100..10_000);
        let mut parameters = TreeParameters {
            min_node_time: Duration::from_micros(200),
            solution_count: context.draw_number(1..60) as u32,
            has_pruning: context.draw_bool(0.4),
            root_time: Duration::from_millis(context.draw_log_uniform(1..2000)),
            presolved_bytes: context.draw_log_uniform(8..100_000) as usize,
            has_tasks: context.draw_bool(0.6),
            reformulation_time: (context.draw_bool(0.5))
                .then(|| Duration::from_millis(context.draw_log_uniform(1..10_000))),
            max_presolve_count: context.draw_number(0..3) as usize,
            ..TreeParameters::new(context.draw_seed(), point_count)
        };
        if context.draw_bool(0.1) {
            context.count_event("fault: a node that crashes every worker");
            let start = SyntheticTree::new(parameters.clone())
                .choose_split_point(Region { start: 0, end: point_count });
            let region = Region { start, end: point_count };
            parameters.fault =
                Some(Fault::CrashAtNode(region)).filter(|_| region.count_points() > 20);
        }
        Self(Arc::new(SyntheticTree::new(parameters)))
    }

    pub fn encode_model(&self) -> Bytes {
        self.0.encode_model().into()
    }

    pub fn get_seed(&self) -> u64 {
        self.0.parameters.seed
    }

    pub fn get_optimum(&self) -> f64 {
        self.find_best_objective(&[])
    }

    /// Returns infinity for an empty region.
    pub fn find_best_objective(&self, path: &[Decision]) -> f64 {
        let best = self.0.find_best_point(self.0.get_region(path));
        best.map_or(f64::INFINITY, |(_, objective)| objective)
    }

    pub fn count_points(&self, path: &[Decision]) -> u128 {
        self.0.get_region(path).count_points().into()
    }

    /// Returns the true objective of the point that `values` names.
    pub fn evaluate_solution(&self, values: &[f64]) -> Option<f64> {
        let point = *values.first()? as u64;
        Some(self.0.find_best_point(Region { start: point, end: point + 1 })?.1)
    }
}
