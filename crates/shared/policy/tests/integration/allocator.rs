//! The threads of one process on virtual time.

use std::time::Duration;

use shunter_assignment::{ByKind, Share, TaskKind, TaskKind::*};
use shunter_policy::{Slot, ThreadAllocator};

/// Each entry is a kind with its demand and its weight.
fn set_demands(allocator: &mut ThreadAllocator, time_ms: u64, entries: &[(TaskKind, usize, f32)]) {
    let (mut demands, mut weights) = (ByKind::default(), ByKind::from_fn(|_| 1.0));
    for &(kind, demand, weight) in entries {
        (demands[kind], weights[kind]) = (demand, weight);
    }
    allocator.advance_time(Duration::from_millis(time_ms));
    allocator.set_demands(demands, weights.map(|_, weight| Share { weight, ..Share::default() }));
}

fn start_next_slot(allocator: &mut ThreadAllocator, thread_index: usize) -> Slot {
    allocator.finish_task(thread_index);
    let slot = allocator.choose_slot(|_| true).unwrap();
    allocator.occupy_slot(thread_index, slot);
    slot
}

#[test]
fn one_thread_is_shared_by_weight_whatever_the_lengths_of_the_tasks() {
    let (mut allocator, mut time_ms) = (ThreadAllocator::new(1), 0);
    while time_ms < 400_000 {
        set_demands(&mut allocator, time_ms, &[(Relax, 1, 1.0), (Improve, 1, 3.0)]);
        time_ms += if start_next_slot(&mut allocator, 0) == Slot::Task(Relax) { 5000 } else { 20 };
    }
    let seconds = allocator.take_thread_seconds();
    // The weights have 80% of the time, and the rest is divided equally.
    assert!((2.2..2.5).contains(&(seconds[Improve] / seconds[Relax])), "{seconds:?}");
}

#[test]
fn threads_that_a_kind_cannot_use_go_to_the_others() {
    let mut allocator = ThreadAllocator::new(8);
    set_demands(&mut allocator, 0, &[(Relax, 1, 100.0), (Improve, 8, 1.0)]);
    (0..8).for_each(|index| _ = start_next_slot(&mut allocator, index));
    assert_eq!([Relax, Improve].map(|kind| allocator.get_task_count(kind)), [1, 7]);
}

#[test]
fn only_the_youngest_task_is_preempted_and_only_after_a_delay() {
    let mut allocator = ThreadAllocator::new(4);
    // The first task of a kind would preempt at once.
    allocator.occupy_slot(0, Slot::Task(Relax));
    for index in 0..4 {
        set_demands(&mut allocator, 1000 * index as u64, &[(Construct, 4, 1.0)]);
        start_next_slot(&mut allocator, index);
    }
    for (time_ms, expected) in [(5000, &[][..]), (6900, &[]), (7000, &[3]), (60_000, &[3])] {
        set_demands(&mut allocator, time_ms, &[(Construct, 4, 1.0), (Relax, 1, 1.0)]);
        allocator.preempt_tasks();
        assert_eq!(Vec::from_iter((0..4).filter(|&index| allocator.is_preempted(index))), expected);
    }
}

#[test]
fn a_reservation_is_limited_to_the_share_and_ends_soon_after_its_task() {
    let (mut allocator, entries) = (ThreadAllocator::new(8), [(Relax, 1, 1.0), (Improve, 8, 1.0)]);
    allocator.occupy_slot(0, Slot::Task(Relax));
    allocator.reserve_threads(0, 7);
    set_demands(&mut allocator, 0, &entries);
    assert_eq!(allocator.reserve_threads(0, 7), (0, true));
    (1..8).for_each(|index| _ = start_next_slot(&mut allocator, index));
    assert_eq!(allocator.reserve_threads(0, 7), (3, false));
    allocator.finish_task(0);
    for (time_ms, expected) in [(10, false), (100, true)] {
        set_demands(&mut allocator, time_ms, &entries);
        assert_eq!(allocator.try_release_thread(Relax), expected);
    }
}

#[test]
fn parked_threads_lose_their_tasks_and_their_share() {
    let mut allocator = ThreadAllocator::new(4);
    set_demands(&mut allocator, 0, &[(Improve, 4, 1.0)]);
    (0..4).for_each(|index| _ = start_next_slot(&mut allocator, index));
    allocator.set_usable_thread_count(2);
    assert_eq!([0, 1, 2, 3].map(|index| allocator.is_preempted(index)), [false, false, true, true]);
    (0..4).for_each(|index| allocator.finish_task(index));
    set_demands(&mut allocator, 0, &[(Construct, 4, 1.0), (Improve, 4, 2.0)]);
    (0..2).for_each(|index| _ = start_next_slot(&mut allocator, index));
    assert_eq!([Construct, Improve].map(|kind| allocator.get_task_count(kind)), [1, 1]);
}

#[test]
fn a_task_that_restarts_at_each_preemption_ends_beside_a_larger_share() {
    let (mut allocator, entries) =
        (ThreadAllocator::new(1), [(Decompose, 1, 1.0), (Improve, 1, 4.0)]);
    let (mut slot, mut started_ms) = (None, 0);
    let is_finished = (0..60_000).step_by(20).any(|time_ms| {
        set_demands(&mut allocator, time_ms, &entries);
        allocator.preempt_tasks();
        if slot != Some(Slot::Task(Decompose)) || allocator.is_preempted(0) {
            (slot, started_ms) = (Some(start_next_slot(&mut allocator, 0)), time_ms);
        }
        time_ms - started_ms > 6000
    });
    assert!(is_finished);
}

#[test]
fn first_tasks_precede_a_reserved_one_instead_of_preempting_it() {
    let mut allocator = ThreadAllocator::new(1);
    let (mut demands, mut shares) = (ByKind::default(), ByKind::<Share>::default());
    (demands[Relax], demands[Improve], shares[Relax].reserved) = (1, 1, 1.0);
    allocator.set_demands(demands, shares);
    assert_eq!(start_next_slot(&mut allocator, 0), Slot::Task(Improve));
    allocator.finish_task(0);
    assert_eq!(start_next_slot(&mut allocator, 0), Slot::Task(Relax));
    allocator.preempt_tasks();
    assert!(!allocator.is_preempted(0));
}
