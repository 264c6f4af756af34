//! The root of a small railway model after its first round.

use std::time::Duration;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_cuts::Separator;
use shunter_generate::Generator;

use crate::{cut_loop::FirstOrderRoot, separate_source::RegionBatch};

pub struct RootFixture {
    pub root: FirstOrderRoot,
    pub separator: Separator<'static>,
    pub random: Xoshiro256PlusPlus,
}

impl RootFixture {
    pub fn new() -> Self {
        let generator = Generator::parse_arguments("rail --variables 2000 --seed 1").unwrap();
        let problem = generator.generate_model().unwrap().problem;
        let mut root = FirstOrderRoot::new(&problem);
        root.run_solver(1, 20_000, &|| false, &mut |_| {});
        let separator = Separator::new(&problem, &Default::default(), &[], &[]).into_owned();
        Self { root, separator, random: Xoshiro256PlusPlus::seed_from_u64(1) }
    }

    pub fn create_batch(&mut self) -> RegionBatch {
        self.root.create_batch(Duration::ZERO, Default::default(), &mut self.random)
    }
}
