//! The messages of one dive, and the sweep that updates them.

use std::{
    cell::RefCell,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use rand::Rng;
use shunter_first_order::Executor;
use shunter_simd::{Block, InstructionSet, LANE_COUNT, Simd, dispatch};

use crate::{
    FactorGraph,
    factors::{Factor, FactorState, Sweep, Workspace, borrow_blocks},
};

/// In units of [`Factor::estimate_work`], each of which takes about a nanosecond.
const TASK_WORK: usize = 30_000;
const MIN_MARGINAL: f32 = 1e-18;
/// Random fields up to this many bits break ties, and make dives differ.
const NOISE: f32 = 0.2;

thread_local! {
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

pub struct Messages {
    /// By slot, the last message of its factor. Threads read whichever version they find.
    values: Vec<AtomicU32>,
    /// For the scopes and for the rows: the first factor of each task, and the states from there on.
    tasks: [Vec<(usize, Vec<FactorState>)>; 2],
    pub instruction_set: InstructionSet,
}

impl Messages {
    pub fn new(graph: &FactorGraph, random: &mut impl Rng) -> Self {
        let (mut tasks, mut work, noise) = ([Vec::new(), Vec::new()], 0, NOISE);
        for (index, (factor, blocks)) in graph.factors.iter().enumerate() {
            let mut state = FactorState {
                multipliers: vec![Block::default(); blocks.len()],
                ..Default::default()
            };
            match factor {
                Factor::Table(table) => {
                    let draw_noise =
                        |_| Block(std::array::from_fn(|_| noise * random.random::<f32>()));
                    state.costs = table.costs.iter().map(draw_noise).collect();
                }
                Factor::Chain(chain) => state.costs = chain.create_boundary(),
                Factor::Price(price) => state.price[0] = price.initial_price,
            }
            let tasks = &mut tasks[usize::from(index >= graph.decoder.scopes.list.len())];
            if tasks.is_empty() || work >= TASK_WORK {
                tasks.push((index, Vec::new()));
                work = 0;
            }
            work += factor.estimate_work() + LANE_COUNT * blocks.len();
            tasks.last_mut().expect("there is a task").1.push(state);
        }
        let values = graph.peers.iter().map(|_| AtomicU32::new(0)).collect();
        Self { values, tasks, instruction_set: InstructionSet::detect_fastest() }
    }

    /// Updates each factor once.
    pub fn run_sweep(&mut self, graph: &FactorGraph, sweep: &Sweep, executor: &Executor) {
        for tasks in &mut self.tasks {
            shunter_clock::count_work(2 * TASK_WORK * tasks.len());
            executor.map(tasks.iter_mut(), |(first_index, states)| {
                WORKSPACE.with_borrow_mut(|workspace| {
                    dispatch!(self.instruction_set, simd => {
                        for (factor, state) in graph.factors[*first_index..].iter().zip(states) {
                            update_factor(simd, graph, &self.values, factor, sweep, state, workspace);
                        }
                    })
                })
            });
        }
    }

    /// Iterates in the order of the factors.
    pub fn iterate_states(&self) -> impl Iterator<Item = &FactorState> {
        self.tasks.iter().flatten().flat_map(|task| &task.1)
    }

    /// Returns the best tuple of each scope in the last sweep with [`Sweep::selects_tuples`].
    pub fn list_best_tuples(&self, graph: &FactorGraph) -> Vec<u16> {
        let tables =
            graph.factors[..graph.decoder.scopes.list.len()].iter().zip(self.iterate_states());
        Vec::from_iter(tables.map(|((factor, _), state)| match factor {
            Factor::Table(table) => table.labels.get(state.best_tuple).copied().unwrap_or(0),
            _ => unreachable!("the factor of a scope is a table"),
        }))
    }
}

#[inline(always)]
fn update_factor<S: Simd>(
    simd: S,
    graph: &FactorGraph,
    messages: &[AtomicU32],
    (factor, blocks): &(Factor, Range<usize>),
    sweep: &Sweep,
    state: &mut FactorState,
    workspace: &mut Workspace,
) {
    let own_messages = &messages.as_chunks::<LANE_COUNT>().0[blocks.clone()];
    let peers = &graph.peers.as_chunks::<LANE_COUNT>().0[blocks.clone()];
    let priced_masks = &graph.priced_masks[blocks.clone()];
    let own_blocks = borrow_blocks(&mut workspace.marginals, blocks.len());
    let peer_blocks = borrow_blocks(&mut workspace.default_marginals, blocks.len());
    for block in 0..blocks.len() {
        for lane in 0..LANE_COUNT {
            own_blocks[block].0[lane] = f32::from_bits(own_messages[block][lane].load(Relaxed));
            peer_blocks[block].0[lane] =
                f32::from_bits(messages[peers[block][lane] as usize].load(Relaxed));
        }
    }
    for (block, multipliers) in state.multipliers.iter_mut().enumerate() {
        let (own, peer) = (simd.load(&own_blocks[block]), simd.load(&peer_blocks[block]));
        let moved = sweep.move_multipliers(simd, simd.load(multipliers), own, peer);
        *multipliers = simd.store(simd.select(priced_masks[block], peer, moved));
    }
    match factor {
        Factor::Table(table) => table.compute_marginals(simd, sweep, state, workspace),
        Factor::Chain(chain) => chain.compute_marginals(simd, sweep, state, workspace),
        Factor::Price(price) => price.update_price(sweep, state, workspace),
    }
    for (block, multipliers) in state.multipliers.iter().enumerate() {
        let (marginals, floor) = (simd.load(&workspace.marginals[block]), simd.splat(MIN_MARGINAL));
        let default_marginals = simd.max(simd.load(&workspace.default_marginals[block]), floor);
        let beliefs = simd.sub(
            simd.estimate_log2(default_marginals),
            simd.estimate_log2(simd.max(marginals, floor)),
        );
        let cavities = simd.sub(beliefs, simd.load(multipliers));
        let output = simd.store(simd.select(priced_masks[block], marginals, cavities));
        for (message, value) in own_messages[block].iter().zip(output.0) {
            message.store(value.to_bits(), Relaxed);
        }
    }
}
