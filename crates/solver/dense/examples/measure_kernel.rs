//! Proves a known optimum on each instruction set, and prints the time of a node and of a pivot.

use std::{path::PathBuf, time::Instant};

use clap::Parser;
use shunter_dense::{DenseEngine, InstructionSet};
use shunter_engine::testing::search_to_completion;
use shunter_model::{Format, read_model};
use shunter_tree::CutoffRule;

#[derive(Parser)]
struct Arguments {
    model: PathBuf,
    #[arg(long)]
    format: Option<Format>,
    /// The optimum in the sense of the model. It is the cutoff, so that the tree is only the proof.
    #[arg(long, allow_negative_numbers = true)]
    optimum: f64,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let model = read_model(&arguments.model, arguments.format)?;
    let objective_limit = Some(model.sense.convert_objective(arguments.optimum));
    let rule = CutoffRule { objective_limit, ..CutoffRule::default() };
    for instruction_set in InstructionSet::list_supported() {
        let mut engine = DenseEngine::with_instruction_set(&model.problem, instruction_set);
        let start = Instant::now();
        let outcome = search_to_completion(&mut engine, &model.problem, rule, None);
        let (seconds, counters) = (start.elapsed().as_secs_f64(), engine.get_counters());
        anyhow::ensure!(outcome.unsolvable_leaf_count == 0, "the engine abandoned a node");
        anyhow::ensure!(
            outcome.objective.is_some(),
            "no solution reaches --optimum {}",
            arguments.optimum
        );
        println!(
            "{instruction_set:?}: {seconds:.3} s, {} nodes, {:.0} ns and {:.2} pivots a node, {} enumerations",
            counters.node_count,
            1e9 * seconds / counters.node_count as f64,
            counters.pivot_count as f64 / counters.node_count as f64,
            counters.enumeration_count,
        );
    }
    Ok(())
}
