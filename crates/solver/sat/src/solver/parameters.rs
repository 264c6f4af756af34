//! The choices in which the solvers of a portfolio differ.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RestartMode {
    #[default]
    Alternating,
    /// Rare restarts and target phases, which suit a satisfiable search.
    Stable,
    /// Frequent restarts, which suit a refutation.
    Focused,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Parameters {
    pub restart_mode: RestartMode,
    /// Whether a decision halves a wide domain instead of moving a bound to the phase.
    pub bisects_domains: bool,
    /// The first phase of each variable without a cost: 0 or 1.
    pub initial_phase: i32,
    /// A wider variable is usually a function of narrower ones, and decisions on it enumerate its values.
    pub max_bumped_width: i32,
}

impl Parameters {
    /// Consecutive values of `variant` differ in as many choices as possible.
    pub fn select_variant(variant: usize) -> Self {
        use RestartMode::*;
        Self {
            restart_mode: [Stable, Alternating, Stable, Stable, Focused, Alternating][variant % 6],
            bisects_domains: variant % 3 == 1,
            max_bumped_width: if variant % 6 == 4 { 20 } else { 20_000 },
            initial_phase: (variant % 4 == 3).into(),
        }
    }
}
