//! Maps solutions between the columns before and after one step.

use serde::{Deserialize, Serialize};
use shunter_presolve::Postsolve;

use crate::{
    diagrams::DiagramMap,
    extension::Definitions,
    line_options::OptionMap,
    networks::{paths::PathMap, projection::ProjectionMap},
    timetables::{cycles::CycleMap, tensions::TensionMap},
};

/// It is stored in the presolved blob by the index of its variant: append variants, and never change a released one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ColumnMap {
    /// The step keeps all columns, and appends defined ones.
    Extension(Definitions),
    /// A presolve whose result was presolved again. It may have appended `Definitions` for sums.
    Presolve(Postsolve, Definitions),
    Projection(ProjectionMap),
    Paths(PathMap),
    Diagrams(DiagramMap),
    LineOptions(OptionMap),
    Tensions(TensionMap),
    Cycles(CycleMap),
}

impl ColumnMap {
    /// Maps a feasible point after the step to a feasible point before it, with the same objective.
    /// The integer columns of `values` are integral.
    pub fn restore_solution(&self, values: &[f64]) -> Vec<f64> {
        match self {
            Self::Extension(definitions) => definitions.remove_values(values).to_vec(),
            Self::Presolve(postsolve, sums) => {
                postsolve.restore_solution(sums.remove_values(values))
            }
            Self::Projection(map) => map.restore_solution(values),
            Self::Paths(map) => map.restore_solution(values),
            Self::Diagrams(map) => map.restore_solution(values),
            Self::LineOptions(map) => map.restore_solution(values),
            Self::Tensions(map) => map.restore_solution(values),
            Self::Cycles(map) => map.restore_solution(values),
        }
    }

    /// Maps any point before the step to a point after it. The result may be infeasible if `values` is, or if the
    /// step has discarded `values` as dominated.
    pub fn reduce_solution(&self, values: &[f64]) -> Vec<f64> {
        match self {
            Self::Extension(definitions) => definitions.append_values(values.to_vec()),
            Self::Presolve(postsolve, sums) => {
                sums.append_values(postsolve.reduce_solution(values))
            }
            Self::Projection(map) => map.reduce_solution(values),
            Self::Paths(map) => map.reduce_solution(values),
            Self::Diagrams(map) => map.reduce_solution(values),
            Self::LineOptions(map) => map.reduce_solution(values),
            Self::Tensions(map) => map.reduce_solution(values),
            Self::Cycles(map) => map.reduce_solution(values),
        }
    }
}
