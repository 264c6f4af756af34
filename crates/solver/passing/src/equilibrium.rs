//! Belief propagation without reinforcement, from which dives start.
//!
//! The value of a vehicle at each station and time is far from the duals of a weak relaxation, and
//! spreads slowly. How near it is to its fixed point decides the quality of a dive.

use rand::Rng;

use crate::{FactorGraph, Threads, factors::Sweep, messages::Messages};

/// At 0.85, the messages of crew duties and of dense networks can diverge.
const STEP: f32 = 0.65;
/// The first temperature as a multiple of the last, without and with [`FactorGraph::has_choices`].
/// Messages move faster at a higher one.
const HEATS: [f64; 2] = [2.0, 1.0];
/// The cost of an infeasible state, in vehicles. With less, a conflict replaces a vehicle.
const CONFLICT_COST: f64 = 1.5;
/// The limits of that cost, in bits. Below, the last conflicts lose their direction, and above they spread.
const CONFLICT_BITS: (f64, f64) = (150.0, 800.0);
/// In typical costs.
const MAX_RAISED_TEMPERATURE: f64 = 0.12;
/// A fleet grows while the tables freeze, and then no longer follows its price. So this share of it is
/// reserved.
const RESERVE: f64 = 0.04;
/// With [`Equilibrium::has_tight_budgets`]: a further share that stays reserved to the end, and the gain of the prices.
const LASTING_RESERVE: f64 = 0.06;
const TIGHT_PRICE_GAIN: f64 = 3.0;
/// The sweeps between two extrapolations.
const INTERVAL: usize = 10;

pub struct Equilibrium {
    pub(crate) messages: Messages,
    /// The latest one.
    pub(crate) sweep: Sweep,
    /// Makes the dives meet fleet limits without a margin, and costs them 0.4 to 0.9%.
    pub has_tight_budgets: bool,
}

impl Equilibrium {
    pub fn new(graph: &FactorGraph, random: &mut impl Rng) -> Self {
        Self {
            messages: Messages::new(graph).fork_messages(random),
            sweep: plan_sweep(graph, 1.0, 0.0),
            has_tight_budgets: false,
        }
    }

    pub(crate) fn get_lasting_reserve(&self) -> f64 {
        if self.has_tight_budgets { LASTING_RESERVE } else { 0.0 }
    }

    /// Ends at `temperature`, in typical costs.
    pub async fn run_sweeps(
        &mut self,
        graph: &FactorGraph,
        sweep_count: usize,
        temperature: f64,
        threads: &mut Threads,
    ) {
        let (mut previous, interval_count) = (Vec::new(), sweep_count.div_ceil(INTERVAL));
        for remaining_count in (0..interval_count).rev() {
            let heat = HEATS[usize::from(graph.has_choices)]
                .powf((2.0 * remaining_count as f64 / interval_count as f64).min(1.0));
            let sweep = Sweep {
                reserve: RESERVE + self.get_lasting_reserve(),
                price_gain: if self.has_tight_budgets { TIGHT_PRICE_GAIN } else { 1.0 },
                ..plan_sweep(graph, temperature * heat, self.messages.get_max_premium(graph))
            };
            let scale = self.sweep.temperature / sweep.temperature;
            let executor = threads.request_executor().await;
            self.messages.extrapolate_values(graph, &mut previous, scale, executor);
            self.sweep = sweep;
            for _ in 0..INTERVAL {
                self.messages.run_sweep(graph, &sweep, threads.request_executor().await);
            }
        }
    }
}

/// A scarce vehicle raises the temperature, so that a conflict still costs more.
fn plan_sweep(graph: &FactorGraph, temperature: f64, premium: f64) -> Sweep {
    let conflict_cost = CONFLICT_COST * (graph.vehicle_cost + premium);
    let min_temperature =
        (conflict_cost / CONFLICT_BITS.1).min(MAX_RAISED_TEMPERATURE * graph.cost_scale);
    let temperature = (temperature * graph.cost_scale).max(min_temperature);
    let conflict_bits = conflict_cost / temperature;
    Sweep {
        temperature: temperature as f32,
        max_belief: conflict_bits.max(CONFLICT_BITS.0).min(CONFLICT_BITS.1) as f32,
        reserve: RESERVE,
        price_gain: 1.0,
        coupling: 1.0,
        step: STEP,
        reinforcement: 0.0,
        max_skip_count: 0.0,
    }
}
