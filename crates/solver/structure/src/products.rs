//! Products of choices: multiplies a choice row by a binary column, where the model already has the products.
//!
//! A row `z >= x + y - 1` makes `z` at least the product of two binaries, such as the transfer between the tracks
//! of two trains. At `x = y = 1/2` it is void. But the columns `x` of a choice exclude each other, so all their
//! products with one `y` satisfy `sum(z) >= y + sum(x) - 1`. With `z <= x` and `z <= y`, they also sum to at most `y`.

use shunter_model::Problem;
use shunter_parallel::{filter_map_indices, map_indices, sort_unstable};

use crate::{
    choices::{ChoiceKind, is_binary},
    extension::{Extension, Row},
    inequality::Inequality,
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(
    pub(crate) SWITCH,
    "structure.products",
    true,
    "Products of a choice row with a binary column"
);

/// Each product joins the rows of at most this many choices of each of its factors.
const MAX_CHOICE_COUNT: usize = 4;
/// With a smaller part of the rows, products are too rare to decide the bound.
const MIN_ROW_FRACTION: f64 = 0.1;

/// The row `row` makes `column` at least the product of `factors`.
struct Product {
    row: u32,
    column: u32,
    factors: [u32; 2],
}

/// A product, as that of `factor` with `member`, which is a column of the row `choice`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Term {
    factor: u32,
    choice: u32,
    member: u32,
    column: u32,
    row: u32,
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let problem = &context.problem;
    let products = filter_map_indices(problem.row_count(), |row| detect_product(problem, row));
    if (products.len() as f64) < MIN_ROW_FRACTION * problem.row_count() as f64 {
        return None;
    }
    let choices = context.get_choices();
    let choices_by_column = map_indices(problem.column_count(), |column| {
        let rows = problem.get_column(column).indices.iter().copied();
        Vec::from_iter(
            rows.filter(|&row| choices.get_kind(row as usize).is_some()).take(MAX_CHOICE_COUNT),
        )
    });
    let mut terms = Vec::new();
    for &Product { row, column, factors: [first, second] } in &products {
        for (factor, member) in [(first, second), (second, first)] {
            let choices = choices_by_column[member as usize].iter();
            terms.extend(choices.map(|&choice| Term { factor, choice, member, column, row }));
        }
    }
    sort_unstable(&mut terms);
    terms.dedup_by_key(|term| (term.factor, term.choice, term.member));
    let (mut extension, mut group_count) = (Extension::new(context), 0);
    for terms in terms
        .chunk_by(|first, second| (first.factor, first.choice) == (second.factor, second.choice))
    {
        let Term { factor, choice, .. } = terms[0];
        let has_factor = problem.get_row(choice as usize).indices.binary_search(&factor).is_ok();
        if terms.len() > 1 && !has_factor {
            group_count += 1;
            append_product_rows(&mut extension, context, terms);
        }
    }
    extension.finish(format!("{group_count} products of a choice with a binary column"))
}

fn detect_product(problem: &Problem, row: usize) -> Option<Product> {
    let entries = problem.get_row(row);
    let weight = entries.values.first().filter(|_| entries.len() == 3)?.abs();
    let is_usable = |(column, value): (usize, f64)| {
        value.abs() == weight && problem.column_lower[column] >= 0.0
    };
    entries.iter().all(is_usable).then_some(())?;
    Inequality::iterate_sides(problem, row).find_map(|inequality| {
        let (column, _) = inequality.iterate_positive_terms().next()?;
        let is_factor = |&other: &u32| {
            inequality.get_coefficient(other as usize) < 0.0 && is_binary(problem, other as usize)
        };
        let mut factors = entries.indices.iter().copied().filter(is_factor);
        let factors = [factors.next()?, factors.next()?];
        (inequality.get_side() == -weight).then_some(Product {
            row: row as u32,
            column: column as u32,
            factors,
        })
    })
}

/// `terms` have one factor, one choice and ascending members.
fn append_product_rows(extension: &mut Extension, context: &Context, terms: &[Term]) {
    let (problem, Term { factor, choice, .. }) = (&context.problem, terms[0]);
    let create_row = |lower, upper, entries: &mut dyn Iterator<Item = (u32, f64)>| {
        let products = terms.iter().map(|term| (term.column, 1.0));
        Row::from_terms(lower, upper, products.chain([(factor, -1.0)]).chain(entries))
    };
    let members = problem.get_row(choice as usize).indices;
    let is_exact = context.get_choices().get_kind(choice as usize) == Some(ChoiceKind::ExactlyOne);
    // In an equation, the members without a product may give the shorter row.
    let row = if is_exact && members.len() < 2 * terms.len() {
        let has_no_product =
            |member: &&u32| terms.binary_search_by_key(*member, |term| term.member).is_err();
        create_row(
            0.0,
            f64::INFINITY,
            &mut members.iter().filter(has_no_product).map(|&member| (member, 1.0)),
        )
    } else {
        create_row(-1.0, f64::INFINITY, &mut terms.iter().map(|term| (term.member, -1.0)))
    };
    extension.append_implied_rows(
        vec![row],
        terms.iter().map(|term| term.row).chain([choice]).collect(),
    );
    let limits = terms.iter().flat_map(|term| {
        [factor, term.member].map(|limit| find_limit_row(problem, term.column, limit))
    });
    if let Some(premises) = limits.chain([Some(choice)]).collect() {
        extension.append_implied_rows(
            vec![create_row(f64::NEG_INFINITY, 0.0, &mut std::iter::empty())],
            premises,
        );
    }
}

/// Returns a row that states `column <= limit`, if that is one of the first rows of `column`.
fn find_limit_row(problem: &Problem, column: u32, limit: u32) -> Option<u32> {
    const MAX_ROW_COUNT: usize = 16;
    let is_limit = |inequality: Inequality| {
        let weight = inequality.get_coefficient(limit as usize);
        weight > 0.0
            && inequality.get_coefficient(column as usize) == -weight
            && inequality.get_side() >= 0.0
    };
    problem.get_column(column as usize).indices.iter().copied().take(MAX_ROW_COUNT).find(|&row| {
        problem.get_row(row as usize).len() == 2
            && Inequality::iterate_sides(problem, row as usize).any(is_limit)
    })
}
