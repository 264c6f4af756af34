//! Flip inequalities (Lindner and Masing) for the cycles of a periodic timetable.
//!
//! Around a cycle, the signed *tensions* sum to a constant modulo the period. Count each tension from one of its
//! bounds, and let those bounds miss the constant by `a`. The tensions that count upwards then have to add `a`, or the
//! others have to remove `period - a`. All numbers of that inequality are integers, so it is exact.

mod search;
mod system;
mod tableau;

use parking_lot::Mutex;
use shunter_model::Problem;

pub use self::{
    search::{FlipCut, FlipSearch},
    system::{Cycle, CycleRow, CycleSystem, MIN_PERIOD, Tension, is_time},
    tableau::Tableau,
};
use crate::{CutKind, accumulator::Inequality, generator::Generator};

/// Serves any number of threads, each with a search of its own.
pub(crate) struct FlipSeparator {
    system: CycleSystem,
    first_search: FlipSearch,
    idle_searches: Mutex<Vec<FlipSearch>>,
}

impl FlipSeparator {
    pub fn new(problem: &Problem) -> Option<Self> {
        let system = CycleSystem::detect(problem, |_| true)?;
        let first_search = FlipSearch::new(&system, Tableau::new(&system)?);
        Some(Self { system, first_search, idle_searches: Mutex::default() })
    }
}

impl Generator<'_> {
    pub(crate) fn separate_flips(&mut self, separator: &FlipSeparator) {
        let (point, system) = (self.point, &separator.system);
        let get_variable = |index: usize| match system.tensions[index] {
            Tension::Column(column) => column as usize,
            Tension::Activity(row) => point.problem.column_count() + row as usize,
        };
        let variables =
            (0..system.tensions.len()).map(|index| point.variables[get_variable(index)]);
        let bounds = variables.clone().zip(&system.bounds).map(|(variable, [lower, upper])| {
            [variable.lower.floor().max(*lower), variable.upper.ceil().min(*upper)]
        });
        let (values, bounds) =
            (Vec::from_iter(variables.map(|variable| variable.value)), Vec::from_iter(bounds));
        let search = separator.idle_searches.lock().pop();
        let mut search = search.unwrap_or_else(|| separator.first_search.clone());
        for FlipCut { cycle, values, lower } in search.find_cuts(&values, &bounds) {
            let terms = cycle
                .entries
                .iter()
                .zip(values)
                .map(|(entry, value)| (get_variable(entry.0 as usize), -value));
            self.add_inequality(
                &Inequality { terms: terms.collect(), upper: -lower },
                CutKind::Cycle,
            );
        }
        self.work += search.take_work();
        separator.idle_searches.lock().push(search);
    }
}
