//! Writes random models and prints their exact answers, for comparison with another solver:
//! `write_random_models OUTPUT_DIRECTORY COUNT`. The output has the columns of `optima.csv`.

use std::{error::Error, path::PathBuf};

use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_model::{Sense, write_mps};

fn main() -> Result<(), Box<dyn Error>> {
    let [directory, count]: [String; 2] = Vec::from_iter(std::env::args().skip(1))
        .try_into()
        .map_err(|_| "usage: write_random_models OUTPUT_DIRECTORY COUNT")?;
    println!("file,format,sense,status,objective,source_of_value");
    for seed in 0..count.parse()? {
        let model = generate_random_model(seed, &RandomOptions::default());
        let file_name = format!("{}.mps", model.name);
        let mut text = Vec::new();
        write_mps(&model, &mut text)?;
        std::fs::write(PathBuf::from(&directory).join(&file_name), text)?;
        let answer = match solve_by_enumeration(&model.problem) {
            Answer::Infeasible => "infeasible,".to_owned(),
            Answer::Unbounded => "unbounded,".to_owned(),
            Answer::Optimal(optimum) => {
                format!("optimal,{}", model.sense.convert_objective(optimum.objective))
            }
        };
        let sense = if model.sense == Sense::Maximize { "max" } else { "min" };
        println!("{file_name},mps,{sense},{answer},computed: exact enumeration");
    }
    Ok(())
}
