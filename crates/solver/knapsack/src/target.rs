//! The profit that a solution has to reach, and the link to the search context.

use shunter_engine::{Request, SearchContext, Submission};

use crate::instance::Instance;

/// Why a dynamic program ended without a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    StateLimit,
    Stopped,
    /// The verifier refused a solution.
    Rejected,
}

pub struct Target<'a> {
    instance: &'a Instance,
    context: &'a mut dyn SearchContext,
    /// The lowest profit of flips that is still of interest.
    pub profit: f64,
    /// No flips have a higher profit, unless that is below `profit`.
    pub profit_bound: f64,
}

impl<'a> Target<'a> {
    pub fn new(instance: &'a Instance, context: &'a mut dyn SearchContext) -> Self {
        let profit = instance.convert_to_profit(context.get_threshold());
        Self { instance, context, profit, profit_bound: instance.get_profit_bound() }
    }

    pub fn is_unreachable(&self) -> bool {
        self.profit > self.profit_bound
    }

    /// Submits a feasible solution with `profit`, and raises the target above it.
    pub fn submit_flips(&mut self, flipped_items: &[u32], profit: f64) -> Result<(), Interruption> {
        match self.context.submit_solution(&self.instance.restore_point(flipped_items)) {
            Submission::Feasible { .. } => self.profit = self.profit.max(profit + 1.0),
            Submission::Rejected => return Err(Interruption::Rejected),
        }
        Ok(())
    }

    /// Takes over the solutions of other threads, and checks for a request to stop.
    pub fn poll_context(&mut self) -> Result<(), Interruption> {
        self.profit =
            self.profit.max(self.instance.convert_to_profit(self.context.get_threshold()));
        match self.context.poll_request() {
            Request::Stop => Err(Interruption::Stopped),
            _ => Ok(()),
        }
    }

    pub fn lower_profit_bound(&mut self, profit_bound: f64) {
        self.profit_bound = self.profit_bound.min(profit_bound);
    }
}
