//! Closes a region of the job's problem with a sub-MIP.

use crate::{pool::ThreadContext, sub_mip::SubMipSearch};

/// Runs `search`, which has the columns of `context`, and submits its solutions. Returns whether its
/// region has no point left within the threshold.
pub(crate) fn exhaust_region(context: &mut ThreadContext, search: &SubMipSearch) -> bool {
    let submit_solution = context.create_solution_sink();
    let outcome = search.run_search(context, move |values| _ = submit_solution(values));
    // The sub-MIP prunes with its own objectives, which the completion may have raised.
    context.shared.is_pruned(outcome.bound.get_value())
}
