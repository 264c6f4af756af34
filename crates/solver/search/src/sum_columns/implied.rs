//! Finds the sums of unbounded integer columns that several rows together keep bounded.
//!
//! A sum is bounded if it is 0 on every ray of the relaxation, and so a combination of the rows that are
//! tight on all rays. Any sum with integer coefficients is valid to branch on, so a numerical error here
//! cannot change an answer.

use std::collections::BTreeMap;

use shunter_model::{Problem, ProblemBuilder};
use shunter_presolve::find_integral_scale;
use shunter_relax::{Limits, LpStatus, Simplex};

use super::Terms;

/// Of the unbounded columns.
const MAX_NONZERO_COUNT: usize = 5000;
const LP_CYCLE_LIMIT: u64 = 200_000_000;
/// The entries that the eliminations of one cone may compute.
const WORK_LIMIT: usize = 1_000_000;
const MAX_COEFFICIENT: i128 = 1_000_000;

/// The nonzero coefficients, by column.
type Form = BTreeMap<usize, i128>;

/// A proof of infeasibility depends on all rays, and one of optimality on those without a cost.
pub(super) fn find_implied_sums(problem: &Problem) -> Vec<Terms> {
    let is_unbounded = |&column: &usize| {
        problem.column_lower[column].is_infinite() || problem.column_upper[column].is_infinite()
    };
    let columns = Vec::from_iter((0..problem.column_count()).filter(is_unbounded));
    if columns.iter().filter(|&&column| problem.is_integer[column]).count() < 2
        || columns.iter().map(|&column| problem.get_column(column).len().max(1)).sum::<usize>()
            > MAX_NONZERO_COUNT
    {
        return Vec::new();
    }
    let find_forms = |cost_limit| {
        let equations = find_tight_rows(problem, &columns, cost_limit)?;
        let mut work = 0;
        let mut forms = eliminate_continuous_columns(problem, equations.clone(), &mut work)?;
        forms.extend(complete_lattice_basis(&forms, &mut work).unwrap_or_default());
        forms.retain(|form| !equations.contains(form));
        Some(forms)
    };
    let mut forms =
        Vec::from_iter([f64::INFINITY, 0.0].into_iter().filter_map(find_forms).flatten());
    forms
        .retain(|form| form.len() > 1 && form.values().all(|value| value.abs() <= MAX_COEFFICIENT));
    forms.sort();
    forms.dedup();
    let convert_form =
        |form: Form| form.into_iter().map(|(column, value)| (column, value as f64)).collect();
    forms.into_iter().map(convert_form).collect()
}

/// Returns the rows that are 0 on each ray with a cost of at most `cost_limit`, without the columns that are.
fn find_tight_rows(problem: &Problem, columns: &[usize], cost_limit: f64) -> Option<Vec<Form>> {
    let mut rows = BTreeMap::<usize, Terms>::new();
    let (mut constraints, mut costs) = (Vec::new(), Vec::new());
    let mut builder = ProblemBuilder::default();
    for (index, &column) in columns.iter().enumerate() {
        builder.add_column(0.0, f64::NEG_INFINITY, f64::INFINITY, false);
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        constraints.push((lower, upper, vec![(index, 1.0)]));
        costs.extend(Some((index, problem.objective[column])).filter(|term| term.1 != 0.0));
        for (row, value) in problem.get_column(column).iter() {
            rows.entry(row).or_default().push((index, value));
        }
    }
    let add_sides =
        |(row, terms): (usize, Terms)| (problem.row_lower[row], problem.row_upper[row], terms);
    constraints.extend(rows.into_iter().map(add_sides));
    constraints.push((f64::NEG_INFINITY, cost_limit, costs));
    // A sum of rays is a ray, so the LP raises every slack that can be positive to 1.
    let mut slacks = Vec::new();
    for (lower, upper, terms) in &constraints {
        let slack = (lower.is_finite() != upper.is_finite())
            .then(|| builder.add_column(-1.0, 0.0, 1.0, false));
        let entry = slack.map(|slack| (slack, if lower.is_finite() { -1.0 } else { 1.0 }));
        let [lower, upper] =
            [*lower, *upper].map(|side: f64| if side.is_finite() { 0.0 } else { side });
        builder.add_row(lower, upper, terms.iter().copied().chain(entry));
        slacks.push((slack, lower == upper));
    }
    let mut lp = Simplex::new(&builder.build());
    if lp.solve_until_cycle(LP_CYCLE_LIMIT, &Limits::default()) != LpStatus::Optimal {
        return None;
    }
    let values = lp.get_column_values();
    let is_tight = |index: usize| {
        let (slack, is_equation) = slacks[index];
        is_equation || slack.is_some_and(|slack: usize| values[slack] < 0.5)
    };
    let create_form = |index: usize| {
        let terms = constraints[index].2.iter().filter(|term| !is_tight(term.0));
        let (denominator, _) = find_integral_scale(terms.clone().map(|term| term.1))?;
        let scale_term = |&(index, value): &(usize, f64)| {
            (columns[index], (value * denominator).round() as i128)
        };
        Some(normalize_form(terms.map(scale_term).collect()))
    };
    let tight_rows = (columns.len()..constraints.len()).filter(|&index| is_tight(index));
    Some(tight_rows.filter_map(create_form).collect())
}

fn eliminate_continuous_columns(
    problem: &Problem,
    mut equations: Vec<Form>,
    work: &mut usize,
) -> Option<Vec<Form>> {
    let mut integer_forms = Vec::new();
    while let Some(pivot) = equations.pop() {
        let Some((column, &value)) = pivot.iter().find(|entry| !problem.is_integer[*entry.0])
        else {
            integer_forms.push(pivot);
            continue;
        };
        for form in equations.iter_mut().filter(|form| form.contains_key(column)) {
            *form = normalize_form(combine_forms([(value, form), (-form[column], &pivot)], work)?);
        }
    }
    Some(integer_forms)
}

/// Returns further forms, so that each integer form in the span of `forms` is an integer combination of all.
/// For `x + y - 2 z` and `x - y`, that is one such as `x - z`.
fn complete_lattice_basis(forms: &[Form], work: &mut usize) -> Option<Vec<Form>> {
    // Unimodular column steps make `reduced` triangular. `basis` has the form of each pivot column.
    let (mut reduced, mut basis, mut additions) = (forms.to_vec(), BTreeMap::new(), Vec::new());
    for (index, form) in forms.iter().enumerate() {
        let pivot = loop {
            let entries = reduced[index].iter().map(|(&column, &value)| (column, value));
            let mut entries = Vec::from_iter(entries.filter(|entry| !basis.contains_key(&entry.0)));
            entries.sort_by_key(|entry| entry.1.unsigned_abs());
            let [(source, divisor), (target, value), ..] = entries[..] else { break entries.pop() };
            *work += entries.len() + reduced.len();
            for row in reduced[index..].iter_mut().filter(|row| row.contains_key(&source)) {
                let change = Form::from([(target, row[&source])]);
                *row = combine_forms([(1, row), (-(value / divisor), &change)], work)?;
            }
        };
        let Some((column, divisor)) = pivot else { continue };
        let mut remainder = form.clone();
        for (other, &factor) in reduced[index].iter().filter(|entry| *entry.0 != column) {
            remainder = combine_forms([(1, &remainder), (-factor, &basis[other])], work)?;
        }
        remainder.values_mut().for_each(|value| *value /= divisor);
        if divisor.abs() > 1 {
            additions.push(normalize_form(remainder.clone()));
        }
        basis.insert(column, remainder);
    }
    Some(additions)
}

/// Returns `None` on overflow or past the work limit.
fn combine_forms(parts: [(i128, &Form); 2], work: &mut usize) -> Option<Form> {
    let mut sum = Form::new();
    for (factor, form) in parts {
        *work += form.len();
        for (&column, value) in form {
            let entry = sum.entry(column).or_default();
            *entry =
                entry.checked_add(value.checked_mul(factor)?).filter(|&sum| sum != i128::MIN)?;
        }
    }
    sum.retain(|_, value| *value != 0);
    (*work <= WORK_LIMIT).then_some(sum)
}

/// Makes the coefficients coprime, and the first one positive.
fn normalize_form(mut form: Form) -> Form {
    form.retain(|_, value| *value != 0);
    let sign = form.values().next().map_or(1, |value| value.signum());
    let divisor = sign * form.values().copied().fold(0, num_integer::gcd);
    form.values_mut().for_each(|value| *value /= divisor);
    form
}
