//! Selects the free columns of a neighbourhood.

use std::sync::Arc;

use rand::{Rng, seq::IndexedRandom};
use shunter_lns::{
    ClassSet, Guide, Region, RowStructure, Shape, WorkingPoint, select_columns_around,
    select_columns_from, select_difference,
};

/// Enough to contain a column in which two points differ.
const SEED_COLUMN_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Selection {
    /// A connected region in the rows of some classes.
    Region(ClassSet),
    /// Connected columns in which the point differs from the relaxation.
    RelaxationDifference,
    /// Connected columns in which it differs from other solutions of the population.
    PopulationDifference,
    /// Neighbouring stations through the whole period.
    Stations,
}

/// The immutable inputs of a selection.
#[derive(Clone, Copy)]
pub(crate) struct Selector<'a> {
    pub structure: &'a RowStructure,
    pub guide: &'a Guide,
    /// Other solutions, for recombination.
    pub donors: &'a [Arc<[f64]>],
    /// Where the neighbourhoods of this process start. If there are none, they start anywhere.
    pub owned_columns: &'a [u32],
}

impl Selector<'_> {
    /// Returns columns with about `size` matrix entries. `seed` is a column, and optionally one of its
    /// rows, to start from.
    pub fn select_free_columns(
        &self,
        point: &WorkingPoint,
        (selection, size): (Selection, usize),
        seed: Option<(u32, Option<usize>)>,
        random: &mut impl Rng,
    ) -> Vec<u32> {
        let Self { structure, guide, donors, owned_columns } = *self;
        let targets = match selection {
            Selection::Region(classes) => {
                let shape = *Shape::ALL.choose(random).expect("there is a shape");
                let region = Region { shape, classes, size };
                let is_usable = |&(column, row): &(u32, Option<usize>)| {
                    row.is_some() || structure.has_row_in_classes(column as usize, classes)
                };
                return match seed.filter(is_usable) {
                    Some(seed) => {
                        select_columns_around(point, guide, structure, region, seed, random)
                    }
                    None => {
                        select_columns_from(point, guide, structure, region, owned_columns, random)
                    }
                };
            }
            Selection::Stations => {
                let (problem, stations) = (point.get_problem(), structure.stations.as_ref());
                let rows =
                    owned_columns.choose(random).map(|&column| problem.get_column(column as usize));
                let rows = rows.map_or(&[][..], |rows| rows.indices);
                return stations.map_or(Vec::new(), |stations| {
                    stations.select_columns(problem, size, rows, random)
                });
            }
            Selection::RelaxationDifference => vec![guide.get_values()],
            Selection::PopulationDifference => {
                let donor_count = random.random_range(1..=donors.len());
                donors.choose_multiple(random, donor_count).map(|donor| &donor[..]).collect()
            }
        };
        let seed_columns = match seed {
            Some((_, Some(row))) => point.get_problem().get_row(row).indices.to_vec(),
            Some((column, None)) => vec![column],
            None if guide.seed_columns.is_empty() => {
                owned_columns.choose_multiple(random, SEED_COLUMN_COUNT).copied().collect()
            }
            None => guide.draw_seed_columns(SEED_COLUMN_COUNT, random),
        };
        select_difference(point, &targets, &seed_columns, structure, size, random)
    }
}
