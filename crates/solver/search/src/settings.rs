//! The parameters in which searches of one problem may differ.

use shunter_settings::{define_number, define_switch};

use crate::Witness;

define_number!(HEURISTIC_SHARE: f64, "tree.heuristic_share", 0.06, 0.0..=10.0, "Heuristic work per unit of node work");
define_number!(CUT_ROUNDS: usize, "tree.cut_rounds", 400, 0..=10_000, "The most rounds of cuts at the simplex root");
define_number!(RELIABILITY: u32, "tree.reliability", 4, 0..=1000, "The samples that end strong branching on a column");
define_switch!(CUT_RACE, "tree.cut_race", true, "A provisional tree during the cut loop");
define_switch!(RESTARTS, "tree.restarts", true, "A new root after many fixings");
define_switch!(LOCAL_ROOTS, "tree.local_roots", true, "Presolve and cuts for large subtrees");
define_switch!(NODE_CUTS, "tree.node_cuts", true, "Cuts at expensive nodes");
define_switch!(SUM_BRANCHING, "tree.sum_branching", true, "Branching on sums of columns");
define_switch!(PASSES, "tree.passes", true, "Depth-first passes over a full frontier");
define_switch!(DUAL_PROOFS, "tree.dual_proofs", true, "Propagation of the duals of pruned nodes");
define_switch!(CONFLICTS, "tree.conflicts", true, "Conflict analysis of infeasible nodes");
define_switch!(
    FIRST_ORDER_PROBES,
    "tree.first_order_probes",
    true,
    "Strong branching by a first-order method"
);
define_switch!(DEFERRAL, "tree.deferral", true, "Strict best-first order for expensive nodes");
define_switch!(TOP_PROBING, "tree.top_probing", true, "More strong branching at the first nodes");

/// Whether the nodes of the general engine change the cuts of their LP.
#[derive(Clone, Copy, Debug, PartialEq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeCuts {
    Never,
    /// While a node costs several times as much as a change of its rows.
    WhereExpensive,
    /// For tests on small models, where it costs far more than it gains (`journal/decisions/node-cuts.md`).
    Always,
}

/// Whether strong branching ranks its candidates by a first-order method.
#[derive(Clone, Copy, Debug, PartialEq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FirstOrderProbes {
    Never,
    /// While it predicts the gains of solved children better than their first pivots do.
    WhereAccurate,
    /// For tests on small models, whose children take so few pivots that it only loses
    /// (`journal/decisions/first-order-probes.md`).
    Always,
}

/// None of these changes an answer, only the time that it takes.
#[derive(Clone, Debug, PartialEq, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The work for heuristics per unit of search work, before successes raise it.
    pub heuristic_share: f64,
    /// The limit on rounds of cuts at the root.
    pub cut_round_limit: usize,
    /// The limit on further rounds with lift-and-project and the other cuts on windows of rows. They
    /// shorten the proof of a block by a third, and are measured only there (`journal/decisions/decomposition.md`).
    /// Raise it for a small model with a slow tree.
    pub window_round_limit: usize,
    /// Whether those rounds may cost only as much as a few dozen nodes.
    pub limits_cut_work: bool,
    /// Whether the other threads search a provisional tree during the cut loop.
    pub races_cuts: bool,
    /// Strong branching skips a column with this many samples on both sides.
    pub reliability: u32,
    /// The weight of conflict activity in the branching score, relative to the objective gain.
    pub conflict_score_weight: f64,
    /// A deep plunge ends this far from the best queued bound toward the cutoff.
    pub plunge_gap_fraction: f64,
    /// The share of the search in deep plunges.
    pub deep_plunge_share: f64,
    /// Whether dense, knapsack and covering problems get their own engines.
    pub uses_special_engines: bool,
    /// Whether the root is solved again after its reduced costs have fixed many columns.
    pub uses_restarts: bool,
    /// A subtree gets its own presolve and cuts after this multiple of their cost was spent in it.
    pub local_root_work_factor: Option<f64>,
    pub node_cuts: NodeCuts,
    /// With node LPs above these estimated microseconds, no thread plunges, and a node returns to the queue
    /// after its LP unless it is still the best one.
    pub expensive_node_work: Option<f64>,
    pub first_order_probes: FirstOrderProbes,
    /// Whether the general engine selects sums of columns to branch on.
    pub branches_on_sums: bool,
    /// Whether passes under an artificial cutoff raise the bound of a full frontier.
    pub uses_passes: bool,
    /// Whether the duals of pruned nodes propagate at other nodes.
    pub uses_dual_proofs: bool,
    /// Whether infeasible nodes are analyzed for conflicts.
    pub learns_conflicts: bool,
    /// Whether a conflict-driven search without the LP runs beside the tree.
    pub uses_conflict_search: bool,
    /// Whether the heuristics include those that solve sub-MIPs.
    pub searches_neighbourhoods: bool,
    /// Whether the heuristics include searches of the whole problem: local, covering, core and kernel search.
    pub uses_auxiliary_searches: bool,
    /// Scales the iterations that strong branching may spend before the nodes have earned any.
    pub strong_branching_share: f64,
    /// Whether the first nodes of the tree get a further budget for strong branching.
    pub probes_top_nodes: bool,
    /// Whether the knapsack and dense engines get their short limits at the root.
    pub limits_engine_work: bool,
    /// Whether the root looks for conflicting rows, improving rays and infeasibility without the objective.
    pub diagnoses_root: bool,
    pub logs_progress: bool,
    /// Whether a panic of a heuristic or an optional task source only disables that method. It is off in a build
    /// with assertions, so that they fail a test.
    pub isolates_panics: bool,
    /// Whether the pool runs on a thread of another one. It then starts no thread, may end without a
    /// formulation, finishes the step that passes its work limit, and takes its objective limit as a threshold.
    #[serde(skip)]
    pub has_parent: bool,
    /// Whether this is a sub-MIP whose data have rounding errors. Its solutions are candidates, which its
    /// parent completes.
    #[serde(skip)]
    pub is_approximate: bool,
    /// Whether presolve made no dual reduction, so that a refused point stands for no other one.
    #[serde(skip)]
    pub keeps_every_point: bool,
    /// Turns on the debug mode, which names the step that loses this point. It is off because it
    /// needs a known solution and scans all columns at each node; use it to trace a wrong answer
    /// (`journal/decisions/general-search.md`). Not for counting.
    #[serde(skip)]
    pub witness: Option<Witness>,
}

impl Default for Settings {
    /// Takes the values of `--set` from the scope of this thread.
    fn default() -> Self {
        Self {
            heuristic_share: HEURISTIC_SHARE.get_value(),
            cut_round_limit: CUT_ROUNDS.get_value(),
            window_round_limit: 0,
            limits_cut_work: false,
            races_cuts: CUT_RACE.is_on(),
            reliability: RELIABILITY.get_value(),
            conflict_score_weight: 0.01,
            plunge_gap_fraction: 1.0,
            deep_plunge_share: 0.25,
            uses_special_engines: true,
            uses_restarts: RESTARTS.is_on(),
            local_root_work_factor: LOCAL_ROOTS.is_on().then_some(6.0),
            node_cuts: if NODE_CUTS.is_on() { NodeCuts::WhereExpensive } else { NodeCuts::Never },
            expensive_node_work: DEFERRAL.is_on().then_some(10_000.0),
            first_order_probes: match FIRST_ORDER_PROBES.is_on() {
                true => FirstOrderProbes::WhereAccurate,
                false => FirstOrderProbes::Never,
            },
            branches_on_sums: SUM_BRANCHING.is_on(),
            uses_passes: PASSES.is_on(),
            uses_dual_proofs: DUAL_PROOFS.is_on(),
            learns_conflicts: CONFLICTS.is_on(),
            uses_conflict_search: true,
            searches_neighbourhoods: true,
            uses_auxiliary_searches: true,
            strong_branching_share: 1.0,
            probes_top_nodes: TOP_PROBING.is_on(),
            limits_engine_work: false,
            diagnoses_root: true,
            logs_progress: true,
            isolates_panics: !cfg!(debug_assertions),
            has_parent: false,
            is_approximate: false,
            keeps_every_point: false,
            witness: None,
        }
    }
}

impl Settings {
    /// Turns off what no sub-MIP needs or can afford.
    pub(crate) fn restrict_to_sub_mip(self) -> Self {
        Self {
            deep_plunge_share: 1.0,
            node_cuts: NodeCuts::Never,
            expensive_node_work: None,
            first_order_probes: FirstOrderProbes::Never,
            branches_on_sums: false,
            uses_conflict_search: false,
            uses_auxiliary_searches: false,
            strong_branching_share: 1.0 / 21.0,
            probes_top_nodes: false,
            limits_engine_work: true,
            diagnoses_root: false,
            logs_progress: false,
            has_parent: true,
            ..self
        }
    }
}
