//! Seeded defects that show that the fault checks can fail.
//!
//! Without the Cargo feature `enabled`, [`is_enabled`] is constant `false` and the compiler removes
//! every defect. With it, the environment variable `SHUNTER_DEFECT` selects one by its variant name.

use std::sync::LazyLock;

/// A deliberate violation of one promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    DropReleasedLeaf,
    DropStolenNode,
    ApplyRefinementTwice,
    AcceptUncommittedCutoff,
    GrantEveryRestart,
    AcknowledgeWithoutBlob,
    SkipRecoveryBarrier,
    IgnoreHistories,
    IgnoreConfiguredMembers,
    SkipFsync,
    AnswerFromDeposedLeader,
    IgnorePresolveRounding,
    IgnoreCutRounding,
    IgnoreCertificateRounding,
    DropBlockLeaf,
    RepeatSharedCost,
    CommitClaimedBound,
    CloseOpenLeaves,
    IgnoreLaterLevels,
}

/// Returns whether this process runs with `defect`.
#[inline]
pub fn is_enabled(defect: Defect) -> bool {
    static SELECTED_NAME: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("SHUNTER_DEFECT").ok());
    cfg!(feature = "enabled")
        && SELECTED_NAME.as_ref().is_some_and(|name| *name == format!("{defect:?}"))
}
