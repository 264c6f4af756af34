//! AMPL's `.sol` file, in its text form, which AMPL also reads after a binary `.nl` file.

use std::path::Path;

use shunter_client::{ApiError, JobState, format_objective};
use shunter_model::{AmplModel, write_file_atomically};

pub const SOLVER_NAME: &str = concat!("Shunter ", env!("CARGO_PKG_VERSION"));

pub struct Outcome {
    pub status: JobState,
    pub detail: Option<String>,
    pub values: Option<Vec<f64>>,
    /// Those of the minimization.
    pub row_duals: Option<Vec<f64>>,
}

impl Outcome {
    pub fn from_status(status: JobState) -> Self {
        Self { status, detail: None, values: None, row_duals: None }
    }

    /// Returns AMPL's `solve_result_num`.
    fn get_result_number(&self) -> u32 {
        match self.status {
            JobState::Optimal | JobState::GapLimit => 0,
            JobState::Infeasible => 200,
            JobState::Unbounded => 300,
            JobState::InfeasibleOrUnbounded => 450,
            JobState::Failed => 500,
            _ if self.values.is_some() => 400,
            _ => 470,
        }
    }

    fn format_message(&self, AmplModel { model, objective_count, .. }: &AmplModel) -> String {
        let mut message = format!("{SOLVER_NAME}: {}", self.status);
        if let Some(values) = &self.values {
            let objective = model.sense.convert_objective(model.problem.compute_objective(values));
            message += &format!("; objective {}", format_objective(Some(objective)));
        }
        // A blank line ends the message.
        message.extend(self.detail.iter().map(|detail| format!("\n{}", detail.replace('\n', " "))));
        message.extend(
            (*objective_count > 1)
                .then(|| format!("\nUsed the first of {objective_count} objectives")),
        );
        message
    }
}

/// Returns the message that the file starts with.
pub fn write_solution_file(
    path: &Path,
    ampl: &AmplModel,
    outcome: &Outcome,
) -> Result<String, ApiError> {
    let (model, message) = (&ampl.model, outcome.format_message(ampl));
    let duals = outcome.row_duals.iter().flatten().map(|&dual| model.sense.convert_objective(dual));
    let (duals, values) = (Vec::from_iter(duals), outcome.values.as_deref().unwrap_or_default());
    // The first number counts the options. If the second option is 3, a tolerance follows them, and adds 2 to the count.
    let option_count = (ampl.options.first().copied().unwrap_or(0.0) as usize)
        .min(ampl.options.len().saturating_sub(1));
    let options = ampl.options.get(1..=option_count).unwrap_or_default();
    let tolerance = ampl.options.get(option_count + 1).filter(|_| options.get(1) == Some(&3.0));
    write_file_atomically(path, |file| {
        writeln!(
            file,
            "{message}\n\nOptions\n{}",
            option_count + 2 * usize::from(tolerance.is_some())
        )?;
        options.iter().try_for_each(|option| writeln!(file, "{option}"))?;
        let counts = [model.row_names.len(), duals.len(), model.column_names.len(), values.len()];
        counts.iter().try_for_each(|count| writeln!(file, "{count}"))?;
        tolerance
            .into_iter()
            .chain(&duals)
            .chain(values)
            .try_for_each(|value| writeln!(file, "{value:?}"))?;
        writeln!(file, "objno 0 {}", outcome.get_result_number())
    })
    .map_err(ApiError::failed)?;
    Ok(message)
}
