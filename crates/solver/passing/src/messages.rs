//! The messages of one dive, and the sweep that updates them.

use std::{
    cell::RefCell,
    ops::Range,
    sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed},
};

use rand::Rng;
use shunter_first_order::Executor;
use shunter_simd::{
    Block, InstructionSet, LANE_COUNT, Simd, dispatch, iterate_lanes, prefetch_slice,
};

use crate::{
    FactorGraph,
    factors::{Factor, FactorState, Sweep, Table, Workspace, borrow_blocks, convert_to_logarithms},
};

/// In units of [`Factor::estimate_work`], each of which takes about a nanosecond.
const TASK_WORK: usize = 30_000;
/// Messages around a frozen cycle confirm each other, and would outgrow single precision.
const MAX_CAVITY: f32 = 1500.0;
/// Random fields up to this many bits break ties, and make dives differ.
const NOISE: f32 = 0.2;
/// An extrapolation adds this share of the drift, which has a limit in bits. It saves three sweeps in four.
const DRIFT_SHARE: f32 = 0.7;
const MAX_DRIFT: f32 = 20.0;
/// A factor skips one sweep for each of these margins of its least certain slot, in bits, up to a limit.
const MARGIN_PER_SKIP: f32 = 30.0;
/// A message that changes by this share of [`Sweep::max_belief`] makes both of its factors due.
const MIN_JUMP: f32 = 0.1;
/// The slots of one task of an extrapolation.
const CHUNK_LENGTH: usize = 1 << 14;

thread_local! {
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

/// Threads read whichever version of an element they find.
struct SharedArrays {
    /// By slot, the last message of its factor.
    values: Vec<AtomicU32>,
    /// By factor, the sweeps that leave it out, because it is decided.
    skip_counts: Vec<AtomicU8>,
}

impl SharedArrays {
    fn new(values: impl Iterator<Item = u32>, factor_count: usize) -> Self {
        let skip_counts = (0..factor_count).map(|_| 0.into()).collect();
        Self { values: values.map(AtomicU32::new).collect(), skip_counts }
    }
}

pub struct Messages {
    shared: SharedArrays,
    /// For the scopes and for the rows: the first factor of each task, and the states from there on.
    tasks: [Vec<(usize, Vec<FactorState>)>; 2],
    pub instruction_set: InstructionSet,
}

impl Messages {
    pub fn new(graph: &FactorGraph) -> Self {
        let (mut tasks, mut work) = ([Vec::new(), Vec::new()], 0);
        for (index, (factor, blocks)) in graph.factors.iter().enumerate() {
            let mut state = FactorState {
                multipliers: vec![Block::default(); blocks.len()],
                ..Default::default()
            };
            match factor {
                Factor::Table(table) => state.fields = vec![Block::default(); table.costs.len()],
                Factor::Chain(chain) => state.best_index = chain.relaxed_first_lane,
                Factor::Price(price) => state.price = price.initial_price,
            }
            let tasks = &mut tasks[usize::from(index >= graph.decoder.scopes.list.len())];
            if tasks.is_empty() || work >= TASK_WORK {
                tasks.push((index, Vec::new()));
                work = 0;
            }
            work += factor.estimate_work() + LANE_COUNT * blocks.len();
            tasks.last_mut().expect("there is a task").1.push(state);
        }
        let shared = SharedArrays::new(graph.peers.iter().map(|_| 0), graph.factors.len());
        Self { shared, tasks, instruction_set: InstructionSet::detect_fastest() }
    }

    /// Updates each factor once.
    pub fn run_sweep(&mut self, graph: &FactorGraph, sweep: &Sweep, executor: &Executor) {
        for tasks in &mut self.tasks {
            shunter_clock::count_work(2 * TASK_WORK * tasks.len());
            executor.map(tasks.iter_mut(), |(first_index, states)| {
                WORKSPACE.with_borrow_mut(|workspace| {
                    dispatch!(self.instruction_set, simd => {
                        let factors = graph.factors[*first_index..].iter().zip(&self.shared.skip_counts[*first_index..]);
                        let mut due_factors = factors.zip(states).filter(|((_, count), _)| advance_skip_count(count)).peekable();
                        while let Some(((factor, count), state)) = due_factors.next() {
                            if let Some(((factor, _), state)) = due_factors.peek() {
                                prefetch_factor(graph, &self.shared.values, factor, state);
                            }
                            let skip_count = update_factor(simd, graph, &self.shared, factor, sweep, state, workspace);
                            count.store(skip_count, Relaxed);
                        }
                    })
                })
            });
        }
    }

    /// Multiplies the messages by `scale`, after continuing their drift since `previous`, which
    /// receives the result.
    pub fn extrapolate_values(
        &mut self,
        graph: &FactorGraph,
        previous: &mut Vec<f32>,
        scale: f32,
        executor: &Executor,
    ) {
        let share = if previous.is_empty() { 0.0 } else { DRIFT_SHARE };
        previous.resize(self.shared.values.len(), 0.0);
        let chunks = self.shared.values.chunks(CHUNK_LENGTH).zip(previous.chunks_mut(CHUNK_LENGTH));
        let masks = graph.priced_masks.chunks(CHUNK_LENGTH / LANE_COUNT);
        executor.map(chunks.zip(masks), |((values, previous), masks)| {
            for (slot, (message, previous)) in values.iter().zip(previous).enumerate() {
                if masks[slot / LANE_COUNT] >> (slot % LANE_COUNT) & 1 == 0 {
                    let value = f32::from_bits(message.load(Relaxed));
                    let drift = (value - *previous).clamp(-MAX_DRIFT, MAX_DRIFT);
                    *previous = scale * (value + share * drift);
                    message.store(previous.to_bits(), Relaxed);
                }
            }
        });
        // A multiplier follows the message of its peer.
        for tasks in &mut self.tasks {
            executor.map(tasks.iter_mut(), |(first_index, states)| {
                for ((_, blocks), state) in graph.factors[*first_index..].iter().zip(states) {
                    let peers = &graph.peers[blocks.start * LANE_COUNT..];
                    for (multiplier, &peer) in
                        bytemuck::cast_slice_mut::<_, f32>(&mut state.multipliers)
                            .iter_mut()
                            .zip(peers)
                    {
                        *multiplier =
                            f32::from_bits(self.shared.values[peer as usize].load(Relaxed));
                    }
                }
            });
        }
    }

    /// Returns a copy whose tables have new random fields.
    pub fn fork_messages(&self, random: &mut impl Rng) -> Self {
        let mut tasks = self.tasks.clone();
        let states = tasks.iter_mut().flatten().flat_map(|task| &mut task.1);
        for field in states.flat_map(|state| &mut state.fields) {
            *field = Block(std::array::from_fn(|_| NOISE * random.random::<f32>()));
        }
        let values = self.shared.values.iter().map(|value| value.load(Relaxed));
        let shared = SharedArrays::new(values, self.shared.skip_counts.len());
        Self { shared, tasks, instruction_set: self.instruction_set }
    }

    /// Returns the highest [`Price::get_premium`](crate::factors::Price::get_premium), or 0.
    pub fn get_max_premium(&self, graph: &FactorGraph) -> f64 {
        let factors = &graph.factors[graph.decoder.scopes.list.len()..];
        let pairs = factors.iter().zip(self.tasks[1].iter().flat_map(|task| &task.1));
        let premiums = pairs.map(|((factor, _), state)| match factor {
            Factor::Price(price) => price.get_premium(state),
            _ => 0.0,
        });
        premiums.fold(0.0, f64::max)
    }

    fn iterate_scopes<'a>(
        &'a self,
        graph: &'a FactorGraph,
    ) -> impl Iterator<Item = (&'a Table, &'a FactorState)> {
        let pairs = graph.factors.iter().zip(self.tasks[0].iter().flat_map(|task| &task.1));
        pairs.map(|((factor, _), state)| match factor {
            Factor::Table(table) => (table, state),
            _ => unreachable!("the factor of a scope is a table"),
        })
    }

    /// Returns the best tuple of each scope in the last sweep.
    pub fn list_best_tuples(&self, graph: &FactorGraph) -> Vec<u16> {
        let labels =
            self.iterate_scopes(graph).map(|(table, state)| table.labels.get(state.best_index));
        labels.map(|label| label.copied().unwrap_or(0)).collect()
    }
}

/// The arrays of a table are too short for the hardware's prefetcher.
#[inline(always)]
fn prefetch_factor(
    graph: &FactorGraph,
    messages: &[AtomicU32],
    (factor, blocks): &(Factor, Range<usize>),
    state: &FactorState,
) {
    if let Factor::Table(table) = factor {
        table.prefetch_tuples();
        prefetch_slice(&state.fields);
        prefetch_slice(&state.multipliers);
        let slots = blocks.start * LANE_COUNT..blocks.end * LANE_COUNT;
        for &peer in graph.peers[slots.clone()].iter().step_by(4) {
            prefetch_slice(&messages[peer as usize..][..1]);
        }
        let next_slots = slots.end..messages.len().min(slots.end + slots.len());
        prefetch_slice(&graph.peers[next_slots.clone()]);
        prefetch_slice(&messages[next_slots]);
    }
}

/// Returns whether this sweep updates the factor with `skip_count`.
#[inline(always)]
fn advance_skip_count(skip_count: &AtomicU8) -> bool {
    let count = skip_count.load(Relaxed);
    if count > 0 {
        skip_count.store(count - 1, Relaxed);
    }
    count == 0
}

/// Returns how many sweeps may skip the factor.
#[inline(always)]
fn update_factor<S: Simd>(
    simd: S,
    graph: &FactorGraph,
    SharedArrays { values: messages, skip_counts }: &SharedArrays,
    (factor, blocks): &(Factor, Range<usize>),
    sweep: &Sweep,
    state: &mut FactorState,
    workspace: &mut Workspace,
) -> u8 {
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
    let (floor, max_cavity) = (simd.splat(-sweep.max_belief), MAX_CAVITY);
    let (mut runners_up, mut has_jumped) = (floor, false);
    let min_jump =
        simd.splat(if sweep.max_skip_count > 0.0 { MIN_JUMP * sweep.max_belief } else { f32::MAX });
    for (block, multipliers) in state.multipliers.iter().enumerate() {
        let marginals = simd.load(&workspace.marginals[block]);
        let default_logarithms =
            convert_to_logarithms(simd, simd.load(&workspace.default_marginals[block]));
        let logarithms = convert_to_logarithms(simd, marginals);
        let beliefs = simd.sub(simd.max(default_logarithms, floor), simd.max(logarithms, floor));
        let is_likely = simd.compare_greater(logarithms, simd.splat(-0.5));
        let alternatives = simd.select(is_likely, default_logarithms, logarithms);
        runners_up =
            simd.select(priced_masks[block], runners_up, simd.max(runners_up, alternatives));
        let cavities = simd.sub(beliefs, simd.load(multipliers));
        let cavities =
            simd.min(simd.max(cavities, simd.splat(-max_cavity)), simd.splat(max_cavity));
        let previous = Block(
            own_messages[block].each_ref().map(|message| f32::from_bits(message.load(Relaxed))),
        );
        let change = simd.sub(cavities, simd.load(&previous));
        let jumps = simd
            .compare_greater(simd.max(change, simd.sub(simd.splat(0.0), change)), min_jump)
            & !priced_masks[block];
        for lane in iterate_lanes(jumps) {
            let count =
                &skip_counts[graph.owners[peers[block][lane] as usize / LANE_COUNT] as usize];
            // A store would take the cache line from the other threads.
            if count.load(Relaxed) > 0 {
                count.store(0, Relaxed);
            }
            has_jumped = true;
        }
        let output = simd.store(simd.select(priced_masks[block], marginals, cavities));
        for (message, value) in own_messages[block].iter().zip(output.0) {
            message.store(value.to_bits(), Relaxed);
        }
    }
    if has_jumped || matches!(factor, Factor::Price(_)) {
        return 0;
    }
    (-simd.reduce_max(runners_up) / MARGIN_PER_SKIP).min(sweep.max_skip_count) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_factor_is_due_after_its_skip_count() {
        let skip_count = AtomicU8::new(2);
        assert_eq!([(); 4].map(|()| advance_skip_count(&skip_count)), [false, false, true, true]);
    }
}
