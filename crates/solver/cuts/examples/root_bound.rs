//! Prints the bounds of a model before and after presolve and the root cut loop, as JSON.
//!
//! Usage: `root_bound MODEL [KIND...]`. With `CutKind` names, only those separators run.

use std::{error::Error, path::Path, sync::atomic::AtomicBool, time::Instant};

use shunter_cuts::{CutKind, RootLoopOptions, Separator};
use shunter_model::read_model;
use shunter_presolve::{Mode, Options, presolve};
use shunter_relax::{Limits, Simplex};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let model = read_model(Path::new(arguments.first().ok_or("missing MODEL")?), None)?;
    let presolved = presolve(&model.problem, &Options::new(Mode::Full), &AtomicBool::new(false))
        .map_err(|_| "the model is infeasible")?;
    let is_selected =
        |kind: &CutKind| arguments.len() == 1 || arguments.contains(&format!("{kind:?}"));
    let options = RootLoopOptions {
        kinds: CutKind::ALL.into_iter().filter(is_selected).collect(),
        is_concurrent: true,
        ..RootLoopOptions::default()
    };
    let start = Instant::now();
    let mut simplex = Simplex::new(&presolved.problem);
    simplex.solve(&Limits::default());
    let (lp_seconds, lp_bound) = (start.elapsed().as_secs_f64(), simplex.get_objective_value());
    let mut separator = Separator::new(
        &presolved.problem,
        &presolved.cliques,
        &presolved.implications,
        &presolved.is_implied_integer,
    );
    let result = separator.run_root_loop(&mut simplex, &options, &|| false, &mut |_| true);
    println!(
        r#"{{"lp_bound": {}, "bound": {}, "lp_seconds": {lp_seconds}, "seconds": {}, "rounds": {}, "cuts": {}, "nonzeros": [{}, {}], "status": "{:?}"}}"#,
        model.sense.convert_objective(lp_bound),
        model.sense.convert_objective(simplex.get_objective_value()),
        start.elapsed().as_secs_f64() - lp_seconds,
        result.round_count,
        result.cut_count,
        presolved.problem.nonzero_count(),
        simplex.get_problem().nonzero_count(),
        result.status,
    );
    Ok(())
}
