//! Times the reader, the blob encoding and the verifier: `read_model MODEL [SOLUTION]`.

use std::{error::Error, time::Instant};

use shunter_acceptance::accept_solution;
use shunter_model::{Array, Problem, encode_solution, read_model, read_solution};

fn measure_time<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    println!("{label}: {:.4} s", start.elapsed().as_secs_f64());
    result
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("usage: read_model MODEL [SOLUTION]")?;
    let model = measure_time("read", || read_model(path, None))?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    let blob: Array<u8> = measure_time("encode blob", || model.encode_blob()).into();
    println!("blob: {} bytes", blob.len());
    let problem = measure_time("decode and validate problem", || Problem::decode_blob(blob))?;
    if let Some(path) = arguments.next() {
        let mut values = model.match_solution(&read_solution(path, &model)?).to_dense();
        let result = measure_time("verify", || accept_solution(&problem, &mut values));
        println!(
            "objective or violation count: {:?}",
            result.map_err(|violations| violations.len())
        );
        println!("encoded solution: {} bytes", encode_solution(&values).len());
    }
    Ok(())
}
