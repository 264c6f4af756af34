//! Lists the combinations of patterns that satisfy the rows within a set of groups.

use shunter_model::Problem;

use super::{Groups, Lists, Scope, groups::collect_distinct};

const MAX_TUPLE_COUNT: usize = 4000;
/// Counts the patterns that are tested.
const MAX_WORK: usize = 2_000_000;
const TOLERANCE: f64 = 1e-6;

/// The activities of the patterns of one group.
struct Activities {
    /// The index of each row in the search, and the least and greatest activity in it.
    rows: Vec<(usize, f64, f64)>,
    /// By pattern and row.
    values: Vec<f64>,
    pattern_count: usize,
}

struct TupleSearch<'a> {
    activities: &'a [Activities],
    /// By row: how far its activity may rise above the least one, and fall below the greatest one.
    slacks: Vec<[f64; 2]>,
    patterns: Vec<Option<u16>>,
    tuples: Lists<(u16, u16)>,
    work: usize,
}

/// Returns `None` if `members` have no tuple or too many. `members` is in ascending order.
pub fn enumerate_scope(problem: &Problem, groups: &Groups, members: Vec<u32>) -> Option<Scope> {
    let mut rows = collect_distinct(
        members.iter().flat_map(|&group| groups.list_rows(problem, group as usize)),
    );
    rows.retain(|&row| {
        groups.is_discrete_row[row]
            && groups.by_row.get_list(row).iter().all(|group| members.binary_search(group).is_ok())
    });
    let joining_rows =
        Vec::from_iter(rows.iter().copied().filter(|&row| groups.by_row.get_list(row).len() > 1));
    let activities = Vec::from_iter(
        members
            .iter()
            .map(|&group| compute_activities(problem, groups, &joining_rows, group as usize)),
    );
    let mut slacks = Vec::from_iter(joining_rows.iter().map(|&row| {
        let base = groups.compute_base_activity(problem, row);
        [problem.row_upper[row] - base + TOLERANCE, base - problem.row_lower[row] + TOLERANCE]
    }));
    for &(index, least, greatest) in activities.iter().flat_map(|group| &group.rows) {
        slacks[index] = [slacks[index][0] - least, slacks[index][1] + greatest];
    }
    let patterns = vec![None; members.len()];
    let mut search = TupleSearch {
        activities: &activities,
        slacks,
        patterns,
        tuples: Lists::default(),
        work: 0,
    };
    search.extend_tuple()?;
    let rows = rows.iter().map(|&row| row as u32).collect();
    (search.tuples.count_lists() > 0).then_some(Scope {
        groups: members,
        rows,
        tuples: search.tuples,
    })
}

fn compute_activities(
    problem: &Problem,
    groups: &Groups,
    rows: &[usize],
    group: usize,
) -> Activities {
    let indices = groups.list_rows(problem, group).filter_map(|row| rows.binary_search(&row).ok());
    let (indices, patterns) = (collect_distinct(indices), groups.iterate_patterns(group));
    let mut values = vec![0.0; patterns.len() * indices.len()];
    for (position, &column) in groups.columns.get_list(group).iter().enumerate() {
        for (row, value) in problem.get_column(column as usize).iter() {
            let Some(offset) = indices.iter().position(|&index| rows[index] == row) else {
                continue;
            };
            for (sums, changes) in values.chunks_exact_mut(indices.len()).zip(patterns.clone()) {
                sums[offset] += value * f64::from(changes[position]);
            }
        }
    }
    let get_range = |(offset, &index): (usize, &usize)| {
        let sums = values[offset..].iter().step_by(indices.len()).copied();
        (index, sums.clone().fold(0.0, f64::min), sums.fold(0.0, f64::max))
    };
    let rows = indices.iter().enumerate().map(get_range).collect();
    Activities { rows, values, pattern_count: patterns.len() }
}

impl Activities {
    /// Iterates over the row indices, with the parts of their slacks that `pattern` takes.
    fn iterate_usages(&self, pattern: usize) -> impl Iterator<Item = (usize, [f64; 2])> {
        let entries = self.rows.iter().zip(&self.values[pattern * self.rows.len()..]);
        entries.map(|(&(index, least, greatest), value)| (index, [value - least, greatest - value]))
    }

    fn is_feasible(&self, pattern: usize, slacks: &[[f64; 2]]) -> bool {
        self.iterate_usages(pattern)
            .all(|(index, usage)| usage[0] <= slacks[index][0] && usage[1] <= slacks[index][1])
    }

    fn change_slacks(&self, pattern: usize, sign: f64, slacks: &mut [[f64; 2]]) {
        for (index, usage) in self.iterate_usages(pattern) {
            slacks[index] = [0, 1].map(|side| slacks[index][side] + sign * usage[side]);
        }
    }
}

impl TupleSearch<'_> {
    /// Branches on the group with the fewest feasible patterns. Returns `None` at a limit.
    fn extend_tuple(&mut self) -> Option<()> {
        let mut open_members =
            (0..self.patterns.len()).filter(|&member| self.patterns[member].is_none());
        let count_feasible = |&member: &usize| {
            let group = &self.activities[member];
            (0..group.pattern_count)
                .filter(|&pattern| group.is_feasible(pattern, &self.slacks))
                .count()
        };
        self.work +=
            open_members.clone().map(|member| self.activities[member].pattern_count).sum::<usize>();
        let member = match open_members.clone().count() {
            0 | 1 => open_members.next(),
            _ => open_members.min_by_key(count_feasible),
        };
        let Some(member) = member else {
            let patterns = (0..).zip(self.patterns.iter().flatten().copied());
            self.tuples.push_list(patterns.filter(|&(_, pattern)| pattern > 0));
            return (self.tuples.count_lists() <= MAX_TUPLE_COUNT).then_some(());
        };
        let group = Some(&self.activities[member]).filter(|_| self.work <= MAX_WORK)?;
        for pattern in 0..group.pattern_count {
            if group.is_feasible(pattern, &self.slacks) {
                self.patterns[member] = Some(pattern as u16);
                group.change_slacks(pattern, -1.0, &mut self.slacks);
                self.extend_tuple()?;
                group.change_slacks(pattern, 1.0, &mut self.slacks);
            }
        }
        self.patterns[member] = None;
        Some(())
    }
}
