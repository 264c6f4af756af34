//! Elects the processes of a large cluster that run whole dives (`journal/decisions/dedicated-divers.md`).

use std::time::Duration;

use ordered_float::OrderedFloat;

use crate::{
    Diver, MIN_DEDICATING_PROCESS_COUNT, TaskKind,
    roles::{Member, REPLACEMENT_FACTOR, Roles},
};

/// For each kind: the processes for one diver, and the factor on the square root of all that limits the divers.
/// The best of many dives is little better than the best of a few.
const DIVER_DENSITIES: [(TaskKind, usize, f64); 2] =
    [(TaskKind::PassMessages, 6, 1.8), (TaskKind::Construct, 10, 1.0)];

/// A dive is lost with its role, so a member keeps that unless it is slow or has become a combiner.
pub(crate) fn elect_divers<Id: Copy + Eq>(
    members: &mut [Member<Id>],
    roles: &Roles<Id>,
    now: Duration,
) {
    let process_count = members.len();
    let get_capacity = |member: &Member<Id>| {
        let is_combiner = [TaskKind::Relax, TaskKind::Improve]
            .map(|kind| roles.combiners[kind])
            .contains(&Some(member.id));
        if is_combiner { 0.0 } else { member.estimate_recent_capacity(process_count, now) }
    };
    let find_successor = |members: &[Member<Id>]| {
        let candidates = (0..process_count).filter(|&index| members[index].diver.is_none());
        candidates.max_by_key(|&index| {
            let efficiency = roles.lifetimes.estimate_efficiency(members[index].get_age(now));
            OrderedFloat(get_capacity(&members[index]) * efficiency)
        })
    };
    for (kind, process_count_per_diver, root_factor) in DIVER_DENSITIES {
        let max_count = (root_factor * (process_count as f64).sqrt()) as usize;
        let diver_count = match process_count {
            ..MIN_DEDICATING_PROCESS_COUNT => 0,
            _ => process_count.div_ceil(process_count_per_diver).min(max_count),
        };
        let spare_capacity =
            find_successor(members).map_or(0.0, |index| get_capacity(&members[index]));
        let mut is_vacant = vec![true; diver_count];
        for member in members.iter_mut() {
            let Some(Diver { index, .. }) = member.diver.filter(|diver| diver.kind == kind) else {
                continue;
            };
            // A cluster that shrinks by less than half keeps its running dives.
            if index >= 2 * diver_count
                || REPLACEMENT_FACTOR * get_capacity(member) <= spare_capacity
            {
                member.diver = None;
            } else if let Some(is_vacant) = is_vacant.get_mut(index) {
                *is_vacant = false;
            }
        }
        for index in (0..diver_count).filter(|&index| is_vacant[index]) {
            let Some(successor_index) = find_successor(members) else { return };
            members[successor_index].diver = Some(Diver { kind, index });
        }
    }
}
