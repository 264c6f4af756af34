//! The list of the separators that need no basis. The first-order root, the slow jobs of the simplex root and
//! the window rounds all take their methods from it, so a new separator is one function and one entry here.

use rand::{Rng, RngCore};

use crate::{CutKind, Separator, generator::Generator, local::LocalSeparator, switches};

/// What a method gets beside its [`Generator`], which has the point and takes the cuts.
pub(crate) struct Request<'a> {
    separator: &'a Separator<'a>,
    /// The further rows of the point's problem are earlier cuts.
    model_row_count: usize,
    size: usize,
    /// For a method that starts at another row in each call.
    rotation: usize,
    random: &'a mut dyn RngCore,
}

/// A separator with its size.
#[derive(Clone, Copy, Debug)]
pub struct SeparationMethod {
    /// Stored root states list their scores under this name.
    pub name: &'static str,
    /// The rows or columns of a window.
    pub size: usize,
    /// Whether `size` grows with the effort of the rounds.
    is_scalable: bool,
    /// Whether [`crate::WindowRounds`] use it.
    pub(crate) joins_window_rounds: bool,
    /// The share of all gains that it counts as having too. The measured gains understate the methods whose cuts
    /// last longer (`journal/decisions/region-loops.md`).
    pub prior_share: f64,
    pub(crate) work_factor: u64,
    /// The work between two polls for a stop request.
    pub(crate) poll_nanoseconds: usize,
    separate: fn(&mut Generator, Request),
}

impl SeparationMethod {
    /// In ascending order of their typical cost.
    pub const ALL: &[Self] = &[
        ROWS.in_window_rounds(),
        ZERO_HALF.in_window_rounds(),
        ELIMINATION.in_window_rounds(),
        PRODUCTS,
        PROBING_HULLS.with_size("probing_row_hulls", 0).with_prior(0.08).in_window_rounds(),
        SPLITS.with_size("splits_24", 24).with_prior(0.08).in_window_rounds(),
        LOCAL_HULLS.with_size("local_hulls_6", 6),
        DESCENT,
        CHOICE_HULLS.with_size("choice_hulls_20", 20).in_window_rounds(),
        SPLITS.with_size("splits_64", 64).with_prior(0.08).in_window_rounds(),
        Self { work_factor: 3, ..ZERO_HALF }.with_size("zero_half_2000", 2000).with_prior(0.03),
        PROBING_HULLS.with_size("probing_hulls_18", 18).with_prior(0.08),
        LOCAL_HULLS.with_size("local_hulls_14", 14).in_window_rounds(),
        SPLITS.with_size("splits_160", 160).with_prior(0.08).in_window_rounds(),
        PROBING_HULLS.with_size("probing_hulls_36", 36),
        CHOICE_HULLS.with_size("choice_hulls_36", 36),
        SPLITS.with_size("splits_480", 480).in_window_rounds(),
    ];

    const fn new(name: &'static str, separate: fn(&mut Generator, Request)) -> Self {
        Self {
            name,
            size: 0,
            is_scalable: false,
            joins_window_rounds: false,
            prior_share: 0.0,
            work_factor: 1,
            poll_nanoseconds: 8000,
            separate,
        }
    }

    const fn with_size(self, name: &'static str, size: usize) -> Self {
        Self { name, size, ..self }
    }

    const fn with_prior(self, prior_share: f64) -> Self {
        Self { prior_share, ..self }
    }

    const fn in_window_rounds(self) -> Self {
        Self { joins_window_rounds: true, ..self }
    }

    /// Returns the entry of [`Self::ALL`] with `name`. Panics if there is none.
    pub fn find_by_name(name: &str) -> Self {
        let method = Self::ALL.iter().find(|method| method.name == name);
        *method.unwrap_or_else(|| panic!("no separation method has the name {name:?}"))
    }

    pub fn replace_size(self, size: usize) -> Self {
        Self { size, ..self }
    }

    /// Multiplies the size of a window. Local hulls are at the limit of their diagrams.
    pub fn scale_size(self, factor: usize) -> Self {
        self.replace_size(self.size * if self.is_scalable { factor } else { 1 })
    }

    pub(crate) fn add_cuts(
        self,
        separator: &Separator,
        generator: &mut Generator,
        random: &mut impl Rng,
    ) {
        let (model_row_count, size) = (separator.model_row_count, self.size);
        let rotation = usize::from(random.random::<u16>());
        (self.separate)(generator, Request { separator, model_row_count, size, rotation, random });
    }
}

/// Cliques, implied bounds, and the rounding of short paths of rows. Each has a switch of its own.
const ROWS: SeparationMethod = SeparationMethod::new("rows", |generator, request| {
    generator.kinds = CutKind::ALL.into_iter().filter(|&kind| kind != CutKind::ZeroHalf).collect();
    request.separator.run_row_separators(generator, &[], request.rotation);
});

/// Large blocks find odd cycles of long paths.
const ZERO_HALF: SeparationMethod = SeparationMethod::new("zero_half", |generator, request| {
    generator.block_row_count = generator.block_row_count.max(request.size);
    generator.run_separator(&switches::ZERO_HALF, |generator| {
        generator.separate_zero_half(request.rotation)
    });
});

const ELIMINATION: SeparationMethod = SeparationMethod::new("elimination", |generator, request| {
    generator.run_separator(&switches::ELIMINATION, |generator| {
        generator.separate_eliminated_rows(request.rotation)
    });
});

/// Local search over row multipliers.
const DESCENT: SeparationMethod = SeparationMethod::new("descent", |generator, request| {
    generator.run_separator(&switches::DESCENT, |generator| {
        generator.separate_by_descent(request.model_row_count, request.rotation)
    });
});

/// Products of rows with the branch on each fractional column.
const PRODUCTS: SeparationMethod = SeparationMethod {
    poll_nanoseconds: 2000,
    ..SeparationMethod::new("products", |generator, mut request| {
        generator.run_separator(&switches::PRODUCTS, |generator| {
            generator.separate_products(request.model_row_count, &mut request.random)
        });
    })
};

/// Hulls of `size` columns, or of one short row, under the propagation of all rows.
const PROBING_HULLS: SeparationMethod = SeparationMethod {
    is_scalable: true,
    poll_nanoseconds: 200_000,
    ..SeparationMethod::new("probing_hulls", |generator, mut request| {
        generator.run_separator(&switches::PROBING_HULLS, |generator| {
            let Request { model_row_count, size, random, .. } = &mut request;
            generator.separate_probing_hulls(*model_row_count, *size, random)
        });
    })
};

/// Lift-and-project cuts on windows of `size` rows.
const SPLITS: SeparationMethod = SeparationMethod {
    is_scalable: true,
    poll_nanoseconds: 2000,
    ..SeparationMethod::new("splits", |generator, mut request| {
        generator.run_separator(&switches::SPLITS, |generator| {
            generator.separate_splits(request.model_row_count, request.size, &mut request.random)
        });
    })
};

/// Exact hulls of windows of `size` rows.
const LOCAL_HULLS: SeparationMethod = SeparationMethod {
    poll_nanoseconds: 200_000,
    ..SeparationMethod::new("local_hulls", separate_local_hulls::<false>)
};

/// The same for windows of choice rows.
const CHOICE_HULLS: SeparationMethod =
    SeparationMethod { separate: separate_local_hulls::<true>, ..LOCAL_HULLS };

fn separate_local_hulls<const IS_CHOICE_ONLY: bool>(generator: &mut Generator, request: Request) {
    let Request { model_row_count, size, mut random, .. } = request;
    generator.run_separator(&switches::LOCAL_HULLS, |generator| {
        let separator = LocalSeparator::new(generator.point, model_row_count);
        let should_stop = || generator.should_stop(u64::MAX);
        generator.cuts =
            separator.separate_windows(IS_CHOICE_ONLY, size, &mut random, &should_stop);
    });
}
