//! The methods that search a neighbourhood. Each returns a feasible point of its subproblem, or a move.

mod annealing;
mod choice;
mod cycle;
mod dive;
mod passing;
mod sub_mip;
mod trial;

use shunter_heuristics::ChoiceMethod;
use shunter_model::Problem;
use shunter_settings::{Switch, define_switch};

pub(crate) use self::{
    choice::search_choices,
    cycle::ArcFailures,
    dive::{dive_near_start, find_dive_point},
    passing::pass_messages,
    sub_mip::solve_sub_mip,
    trial::TrialSearch,
};

use crate::selection::Selection;

define_switch!(SUB_MIP, "improve.sub_mip", true, "Sub-MIPs on regions");
define_switch!(CHOICE, "improve.choice", true, "Message passing on choice rows");
define_switch!(DIVE, "improve.dive", true, "First-order dives near the plan");
define_switch!(RESTART, "improve.restart", true, "Unbiased dives with a nested search");
define_switch!(ALTERNATION, "improve.alternation", true, "Searches that may violate link rows");
define_switch!(CYCLE, "improve.cycle", true, "Negative cycles with local repairs");
define_switch!(ANNEALING, "improve.annealing", true, "Sub-MIPs with random costs");
define_switch!(PASSING, "improve.passing", true, "Message passing on regions");

const FIRST_CHOICE_SIZE: usize = 40_000;
/// The largest size is about this multiple of the whole problem.
const MAX_SIZE_RATIO: usize = 16;
/// A series of sub-MIPs gains nothing from sizes beyond this.
const MAX_TRIAL_SIZE: usize = 18_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Method {
    SubMip,
    /// Message passing on choice rows.
    Choice(ChoiceMethod),
    /// The rounding of a first-order solution, with a bias toward the current point.
    Dive,
    /// A dive without that bias, and a nested search from its result.
    Restart,
    /// A nested search that may violate link rows at a rising price.
    Alternation,
    /// Negative cycles of a flow network, with local repairs.
    Cycle,
    /// Sub-MIPs with random costs that fall to zero.
    Annealing,
    /// Belief propagation over patterns and stocks.
    Passing,
}

impl Method {
    pub const FAMILY_COUNT: usize = 8;

    pub fn get_family_index(self) -> usize {
        match self {
            Self::SubMip => 0,
            Self::Choice(_) => 1,
            Self::Dive => 2,
            Self::Restart => 3,
            Self::Alternation => 4,
            Self::Cycle => 5,
            Self::Annealing => 6,
            Self::Passing => 7,
        }
    }

    pub fn get_switch(self) -> &'static Switch {
        match self {
            Self::SubMip => &SUB_MIP,
            Self::Choice(_) => &CHOICE,
            Self::Dive => &DIVE,
            Self::Restart => &RESTART,
            Self::Alternation => &ALTERNATION,
            Self::Cycle => &CYCLE,
            Self::Annealing => &ANNEALING,
            Self::Passing => &PASSING,
        }
    }

    /// Returns the factor on the time for exploration. The gains of restarts are too rare to be estimated.
    pub fn get_exploration_factor(self) -> f64 {
        match self {
            Self::Restart => 4.0,
            Self::Alternation => 0.3,
            _ => 1.0,
        }
    }

    pub fn is_nested(self) -> bool {
        matches!(self, Self::Restart | Self::Alternation)
    }

    /// Returns the duration to expect before the first attempt.
    pub fn estimate_seconds(self, size: usize) -> f64 {
        size as f64
            * match self {
                Self::SubMip | Self::Choice(_) => 1e-6,
                Self::Cycle | Self::Annealing => 2e-4,
                Self::Dive | Self::Passing => 1e-5,
                Self::Restart => 2e-5,
                Self::Alternation => 1e-4,
            }
    }

    pub fn get_size_growth(self) -> usize {
        match self {
            Self::SubMip | Self::Choice(_) => 2,
            Self::Dive | Self::Restart | Self::Alternation => 4,
            Self::Cycle | Self::Annealing | Self::Passing => 2,
        }
    }

    /// Returns the ascending sizes, in matrix entries, for a problem that has `entry_count`.
    pub fn list_sizes(
        self,
        selection: Selection,
        entry_count: usize,
    ) -> impl Iterator<Item = usize> {
        let first_size = match self {
            Self::SubMip => 1000,
            Self::Choice(_) => FIRST_CHOICE_SIZE,
            Self::Cycle => 800,
            Self::Annealing => 1200,
            Self::Dive => 12_000,
            Self::Passing => 20_000,
            // A part of this difference holds few of its cycles.
            Self::Restart if selection == Selection::RelaxationDifference => entry_count / 2 + 1,
            Self::Restart | Self::Alternation => 48_000,
        };
        let max_size = match self {
            Self::Cycle | Self::Annealing => MAX_TRIAL_SIZE.min(entry_count),
            _ => MAX_SIZE_RATIO * entry_count,
        };
        let get_next =
            move |&size: &usize| (size < max_size).then(|| self.get_size_growth() * size);
        std::iter::successors(Some(first_size), get_next)
    }

    /// Returns the factor on the iterations, for a neighbourhood of `size` that has `entry_count`.
    pub fn get_effort(self, size: usize, entry_count: usize) -> f64 {
        match self {
            Self::Choice(_) => (size as f64 / FIRST_CHOICE_SIZE as f64).powf(0.7),
            _ => (size as f64 / entry_count.max(1) as f64).clamp(1.0, 64.0).sqrt(),
        }
    }
}

/// Returns `problem` with `bias` as the cost of each unit by which a bounded integer column leaves
/// the bound at which `values` have it.
fn add_bias(problem: &Problem, values: &[f64], bias: f64) -> Problem {
    let compute_cost = |(column, &value): (usize, &f64)| {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        let is_biased = problem.is_integer[column] && (upper - lower).is_finite();
        let sign = f64::from(is_biased && value == lower) - f64::from(is_biased && value == upper);
        problem.objective[column] + sign * bias
    };
    Problem { objective: values.iter().enumerate().map(compute_cost).collect(), ..problem.clone() }
}
