//! Compares the kernels with enumeration, on every instruction set.

use bytemuck::cast_slice;
use rand::Rng;
use shunter_simd::{InstructionSet, dispatch};

use super::*;
use crate::{structure::Lists, testing::create_random};

const VARIABLE_COUNT: usize = 6;
const SWEEP: Sweep = Sweep {
    temperature: 1.0,
    coupling: 1.0,
    step: 1.0,
    reinforcement: 0.0,
    max_skip_count: 0.0,
    price_gain: 1.0,
    max_belief: 800.0,
    reserve: 0.0,
};

/// State 0 of each variable is its default, and the two others have slots.
fn list_assignments() -> impl Iterator<Item = [usize; VARIABLE_COUNT]> {
    (0..3_usize.pow(VARIABLE_COUNT as u32))
        .map(|code| std::array::from_fn(|index| code / 3_usize.pow(index as u32) % 3))
}

fn list_slots(states: [usize; VARIABLE_COUNT]) -> impl Iterator<Item = usize> {
    (0..VARIABLE_COUNT)
        .filter(move |&index| states[index] > 0)
        .map(move |index| 2 * index + states[index] - 1)
}

/// Large multipliers reach the marginals below [`MIN_MARGINAL`], which count only the best assignment.
fn assert_beliefs(factor: &Factor, assignments: &[([usize; VARIABLE_COUNT], f64)]) {
    for (seed, (magnitude, tolerance)) in
        (0..20).zip([(2.0, 0.05), (60.0, 1.5)].into_iter().cycle())
    {
        let mut random = create_random(seed);
        let multipliers =
            [(); 2 * VARIABLE_COUNT].map(|_| random.random_range(-magnitude..magnitude));
        let mut weights = [[0.0; 3]; VARIABLE_COUNT];
        for &(states, cost) in assignments {
            let energy =
                cost + list_slots(states).map(|slot| f64::from(multipliers[slot])).sum::<f64>();
            (0..VARIABLE_COUNT).for_each(|index| weights[index][states[index]] += (-energy).exp2());
        }
        for instruction_set in InstructionSet::list_supported() {
            let state = &mut FactorState {
                multipliers: pack_blocks(multipliers, 0.0),
                fields: vec![Block::default(); 64],
                best_index: seed as usize % 7,
                ..Default::default()
            };
            let workspace = &mut Workspace {
                marginals: vec![Block::default()],
                default_marginals: vec![Block::default()],
                ..Default::default()
            };
            dispatch!(instruction_set, simd => match factor {
                Factor::Table(table) => table.compute_marginals(simd, &SWEEP, state, workspace),
                Factor::Chain(chain) => chain.compute_marginals(simd, &SWEEP, state, workspace),
                Factor::Price(_) => unreachable!("a price has no marginals"),
            });
            // A cycle omits its unlikely first stocks.
            let max_belief = if matches!(factor, Factor::Chain(_)) { 5.0 } else { 800.0 };
            for slot in 0..2 * VARIABLE_COUNT {
                let [default, own] =
                    [&workspace.default_marginals, &workspace.marginals].map(|blocks| {
                        let marginal = f64::from(cast_slice::<_, f32>(blocks)[slot]);
                        if marginal > 0.0 { marginal.log2() } else { marginal }
                    });
                let total: f64 = weights[slot / 2].iter().sum();
                for (actual, weight) in
                    [(default, weights[slot / 2][0]), (own, weights[slot / 2][1 + slot % 2])]
                {
                    let expected = (weight / total).log2();
                    assert!(
                        (actual.max(-max_belief) - expected.max(-max_belief)).abs() < tolerance,
                        "seed {seed}, slot {slot}, {instruction_set:?}: logarithm {actual}, expected {expected}"
                    );
                }
            }
        }
    }
}

#[test]
fn table_marginals_match_enumeration() {
    let (mut random, mut tuples) = (create_random(1), Lists::default());
    let assignments = Vec::from_iter(list_assignments().filter_map(|states| {
        let is_feasible = random.random_bool(0.1);
        is_feasible.then(|| (states, random.random_range(0.0..5.0)))
    }));
    assignments
        .iter()
        .for_each(|entry| tuples.push_list(list_slots(entry.0).map(|slot| slot as u32)));
    let table =
        Table::new(&tuples, [2; VARIABLE_COUNT].into_iter(), |index| (0, assignments[index].1));
    assert_beliefs(&Factor::Table(table), &assignments);
}

#[test]
fn cycle_marginals_match_enumeration() {
    let (signs, unit_costs, max_stock) =
        ([1.0, -1.0, -1.0, 1.0, 1.0, -1.0], [0.0, 0.3, 0.0, 1.0, 0.0, 0.5], 4.0);
    let mut nodes =
        Vec::from_iter(signs.iter().zip(unit_costs).map(|(&sign, unit_cost)| ChainNode {
            terms: vec![Term {
                first_slot: 0,
                activities: vec![sign, 2.0 * sign],
                relaxed_activity: 0.0,
            }],
            constant: 0.0,
            bounds: [0.0, max_stock],
            unit_cost,
            relaxed_sum: 0.0,
            priced_entries: Vec::new(),
        }));
    let pairs = list_assignments()
        .flat_map(|states| (0..=4).map(move |first_stock| (states, f64::from(first_stock))));
    let assignments = Vec::from_iter(pairs.filter_map(|(states, first_stock)| {
        let (mut stock, mut cost) = (first_stock, 0.0);
        for index in 0..VARIABLE_COUNT {
            stock += signs[index] * states[index] as f64;
            cost += unit_costs[index]
                * Some(stock).filter(|stock| (0.0..=max_stock).contains(stock))?;
        }
        (stock == first_stock).then_some((states, cost))
    }));
    assert_beliefs(
        &Factor::Chain(Chain::create_layout(&mut nodes, ChainEnd::Cycle).chain),
        &assignments,
    );
}

#[test]
fn priced_stock_of_a_cycle_has_its_mean() {
    // Three vehicles leave and return for certain, and a fourth one with a probability of one half.
    let create_node = |sign: f64, priced_entries| ChainNode {
        terms: vec![Term { first_slot: 0, activities: vec![sign], relaxed_activity: 0.0 }],
        constant: 3.0 * sign,
        bounds: [0.0, 9.0],
        unit_cost: 20.0 * f64::from(sign > 0.0),
        relaxed_sum: 0.0,
        priced_entries,
    };
    let mut nodes = [create_node(-1.0, Vec::new()), create_node(1.0, vec![(0, 1.0)])];
    let layout = Chain::create_layout(&mut nodes, ChainEnd::Cycle);
    let multipliers = pack_blocks([-20.0], 0.0);
    let state = &mut FactorState { multipliers, best_index: 3, ..Default::default() };
    let blocks = vec![Block::default()];
    let workspace = &mut Workspace {
        marginals: blocks.clone(),
        default_marginals: blocks,
        ..Default::default()
    };
    dispatch!(InstructionSet::detect_fastest(), simd => {
        layout.chain.compute_marginals(simd, &SWEEP, state, workspace)
    });
    let mean = workspace.marginals[0].0[layout.priced_terms[0].1.first_slot as usize];
    assert!((mean - 3.5).abs() < 0.05, "mean stock {mean}, expected 3.5");
}
