//! Line counts: replaces long rows with few distinct coefficients by short rows on integer count columns.
//!
//! In a line plan, the rows of a track section list all lines that use it, and only a few frequencies and
//! capacities occur. With a count for each of these classes, a cut or a branch covers all lines of a class at once.
//! Adjacent sections share most lines, so each count is defined by its difference from the most similar one.

use rustc_hash::FxHashMap;
use shunter_model::Problem;

use crate::{
    extension::Extension,
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(
    pub(crate) SWITCH,
    "structure.line_counts",
    true,
    "Integer counts for the columns that have equal coefficients in long rows"
);

shunter_settings::define_number!(
    MIN_SECTION_LENGTH: usize,
    "structure.min_section_length",
    50,
    4..=1_000_000,
    "The fewest integer columns of a row that gets counts. Cuts handle a shorter one directly"
);

shunter_settings::define_number!(
    MIN_COLUMNS_PER_COUNT: usize,
    "structure.min_columns_per_count",
    5,
    0..=1_000_000,
    "A model with fewer columns for each count gets no counts, whose rows would slow its LP down"
);

/// A section has this many columns for each class, on average.
const MIN_MEAN_CLASS_SIZE: usize = 4;
/// Sections with several classes have at least this part of the nonzeros. Elsewhere they are side constraints.
const MIN_NONZERO_FRACTION: f64 = 0.2;
/// The search for a similar count reads only this many of the latest counts of each column.
const MAX_CANDIDATE_COUNT: usize = 32;

/// The rows that have the same free integer columns.
struct Section {
    rows: Vec<u32>,
    /// The ascending columns of each class, which have equal coefficients in each of `rows`.
    classes: Vec<Vec<u32>>,
}

impl Section {
    fn count_columns(&self) -> usize {
        self.classes.iter().map(Vec::len).sum()
    }
}

struct Count<'a> {
    rows: &'a [u32],
    members: &'a [u32],
    /// The index of the earlier count from which it differs least.
    parent: Option<usize>,
    /// An estimate of the nonzeros of its definition.
    length: usize,
}

pub(crate) fn is_line_plan(context: &Context) -> bool {
    SWITCH.is_on() && detect_line_plan(context).is_some()
}

fn detect_line_plan(context: &Context) -> Option<Vec<Section>> {
    let (problem, sections) = (&context.problem, detect_sections(context));
    let mixed_sections = sections.iter().filter(|section| section.classes.len() > 1);
    let nonzero_count: usize =
        mixed_sections.map(|section| section.rows.len() * section.count_columns()).sum();
    let class_count: usize = sections.iter().map(|section| section.classes.len()).sum();
    let is_line_plan = nonzero_count as f64 > MIN_NONZERO_FRACTION * problem.nonzero_count() as f64
        && class_count * MIN_COLUMNS_PER_COUNT.get_value() <= problem.column_count();
    is_line_plan.then_some(sections)
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let (problem, mut sections) = (&context.problem, detect_line_plan(context)?);
    sections.sort_by_key(Section::count_columns);
    let counts = plan_counts(problem, &sections);
    let removed_count: usize =
        counts.iter().map(|count| count.rows.len() * (count.members.len() - 1)).sum();
    let added_count: usize = counts.iter().map(|count| count.length).sum();
    if 3 * removed_count < 3 * added_count + problem.nonzero_count() {
        return None;
    }
    let (mut extension, mut columns) = (Extension::new(context), Vec::new());
    for count in counts.iter().take_while(|_| !context.should_stop()) {
        let parent = count.parent.map(|index| (columns[index], counts[index].members));
        let column = define_count(&mut extension, count.members, parent);
        for &row in count.rows {
            extension.substitute_definition(
                row,
                column,
                get_coefficient(problem, row, count.members[0]),
            );
        }
        columns.push(column);
    }
    extension.finish(format!("{} counts in {} sections", counts.len(), sections.len()))
}

fn plan_counts<'a>(problem: &Problem, sections: &'a [Section]) -> Vec<Count<'a>> {
    let (mut counts, mut counts_by_column) = (Vec::new(), vec![Vec::new(); problem.column_count()]);
    for Section { rows, classes } in sections {
        for members in classes {
            let similar = find_similar_count(members, &counts, &counts_by_column)
                .filter(|similar| similar.0 < members.len());
            members.iter().for_each(|&member| counts_by_column[member as usize].push(counts.len()));
            let (length, parent) =
                similar.map_or((members.len(), None), |(length, index)| (length, Some(index)));
            counts.push(Count { rows, members, parent, length: length + 1 });
        }
    }
    counts
}

fn get_coefficient(problem: &Problem, row: u32, column: u32) -> f64 {
    let entries = problem.get_row(row as usize);
    entries.values[entries.indices.binary_search(&column).expect("the row has the column")]
}

fn detect_sections(context: &Context) -> Vec<Section> {
    let (problem, choices) = (&context.problem, context.get_choices());
    let min_length = MIN_SECTION_LENGTH.get_value();
    let is_member = |column: usize| {
        problem.is_integer[column] && problem.column_lower[column] < problem.column_upper[column]
    };
    let find_members = |row: usize| {
        let entries = problem.get_row(row);
        (entries.len() >= min_length && choices.get_kind(row).is_none()).then_some(())?;
        let terms = entries.iter().filter(|term| is_member(term.0));
        let is_positive = terms.clone().next()?.1 > 0.0;
        let has_one_sign = terms.clone().all(|term| (term.1 > 0.0) == is_positive);
        has_one_sign.then(|| (Vec::from_iter(terms.map(|term| term.0 as u32)), row as u32))
    };
    let mut rows_by_members = FxHashMap::<Vec<u32>, Vec<u32>>::default();
    for (members, row) in shunter_parallel::filter_map_indices(problem.row_count(), find_members) {
        rows_by_members.entry(members).or_default().push(row);
    }
    let mut groups =
        Vec::from_iter(rows_by_members.into_iter().filter(|group| group.0.len() >= min_length));
    groups.sort_unstable_by_key(|group| group.1[0]);
    let sections = shunter_parallel::map_items(groups, |(members, rows)| {
        let mut classes = vec![members.clone()];
        for &row in &rows {
            let get_key = |&column: &u32| get_coefficient(problem, row, column).to_bits();
            classes.iter_mut().for_each(|class| class.sort_by_cached_key(get_key));
            let parts = classes.iter().flat_map(|class| {
                class.chunk_by(|first, second| get_key(first) == get_key(second))
            });
            classes = parts.map(<[u32]>::to_vec).collect();
            (classes.len() * MIN_MEAN_CLASS_SIZE <= members.len()).then_some(())?;
        }
        Some(Section { rows, classes })
    });
    sections.into_iter().flatten().collect()
}

/// Returns the fewest terms that define `members` by its difference from one of `counts`, and the index of that.
fn find_similar_count(
    members: &[u32],
    counts: &[Count],
    counts_by_column: &[Vec<usize>],
) -> Option<(usize, usize)> {
    let mut overlaps = FxHashMap::<usize, usize>::default();
    for &member in members {
        for &index in counts_by_column[member as usize].iter().rev().take(MAX_CANDIDATE_COUNT) {
            *overlaps.entry(index).or_default() += 1;
        }
    }
    let count_terms = |(index, overlap): (usize, usize)| {
        (members.len() + counts[index].members.len() - 2 * overlap + 3, index)
    };
    overlaps.into_iter().map(count_terms).min()
}

/// Returns the column for the sum of `members`. With `parent`, a column and its members, two more columns count
/// the added and the dropped members.
fn define_count(extension: &mut Extension, members: &[u32], parent: Option<(u32, &[u32])>) -> u32 {
    let mut define_sum = |columns: &[u32]| {
        extension.append_defined_column(&Vec::from_iter(columns.iter().map(|&column| (column, 1))))
    };
    let Some((parent_column, parent_members)) = parent else { return define_sum(members) };
    if parent_members == members {
        return parent_column;
    }
    let mut terms = vec![(parent_column, 1.0)];
    for (first, second, sign) in [(members, parent_members, 1.0), (parent_members, members, -1.0)] {
        let difference =
            first.iter().copied().filter(|column| second.binary_search(column).is_err());
        let difference = Vec::from_iter(difference);
        terms.extend((difference.len() > 1).then(|| (define_sum(&difference), sign)));
    }
    let column = define_sum(members);
    let row = extension.get_next_row() - 1;
    terms.into_iter().for_each(|(term, sign)| _ = extension.substitute_definition(row, term, sign));
    column
}
