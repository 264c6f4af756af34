# The leads of 0.3.0

The testers of 0.3.0 left suspicions without a script. This table has each one that could be lost data, a wrong answer or a security hole.
Those about [levels, guides, starts and the pool](leads_of_levels.md) have their own. "Read" means that only the code was checked.

| Lead | Result |
|---|---|
| A forbidden `--replace` takes the solution lock of another user's job | [Confirmed and fixed](forbidden_replace_blocks_owner.md) |
| A submitter gets the stored success of another user's request | [Fixed](request_id_of_other_user_decides_outcome.md) |
| A revocation during `replica remove` | [Fixed](revoked_token_completes_replica_add.md) together with `replica add` |
| A Kubernetes secret takes longer than the 5 s between two stages of a rotation | Not run, for lack of Kubernetes. The procedure now waits for the log line of each pod. |
| A lost `BeginTerm` hides a rollback | [Fixed](lost_term_entry_hides_rollback.md) |
| Log ids are reused after a growth | [Fixed](k16_restored_replica_diverges_after_growth.md), and [again](term_skip_lets_old_image_overrule_majority.md) for an old image. A growth from 3 to 5 was not run. |
| `recover` takes a log whose indices repeat for intact | [Fixed](replica_writes_into_recreated_directory.md) |
| The second copy of a snapshot is replaced too early | [Fixed](crash_in_snapshot_leaves_no_second_copy.md) |
| Root counts the reserved blocks as free | [Fixed](root_counts_unusable_ext4_blocks.md) |
| Concurrent clients lower the commit mark | [Fixed](concurrent_client_lowers_commit_mark.md) |
| Python keeps its marks in `~` or a relative directory | [Confirmed and fixed](python_marks_use_relative_directory.md) |
| A delayed cancel of `--absolute-gap` stops a resumed job | [Fixed](absolute_gap_cancel_applies_twice.md) |
| A refutation or a last bound is lost with its leader | [Fixed](confirmed_bound_is_lost_with_leader.md) |
| The successor of a local solve drops `--audit` | [Confirmed and fixed](local_successor_drops_audit.md) |
| A resumed solve ignores `--pool-size`, and a temporary one deletes its pool | [Fixed](local_resume_ignores_pool_size.md); [now warns](temporary_solve_deletes_pool_silently.md) |
| Ctrl-C before a resume gives an error instead of the stored result | Read: that error is true, and the directory is unchanged |
| A restart for a smaller gap reports a weaker bound than the run before | As designed: it is a new job, and each of its bounds is valid |
| Costs of 17 digits count as exact fractions | [Confirmed and fixed](long_costs_miss_objective_lattice.md): `failed`, but no wrong optimum in 500 models |
| A count passes its cutoff by the error of the constant | [Fixed](count_passes_cutoff_with_rounded_constant.md) |
| A repeated count refutes a correct leaf | [Fixed](repetition_refutes_correct_count.md) |
| A stated penalty charges less than the violation | [Fixed](penalty_is_lowered_below_violation.md) |
| A leaf that presolve has widened fails a large job | See [its entry](epoch_leaf_repeats_search_without_presolve.md) |
| Semicontinuous variables with negative domains or derived bounds | Refuted: 400 random models agree with HiGHS on each choice of the zero variables |
| Two shortest decimals tie, as for -849999999998999.2 | No fix is possible in binary64: that number and -849999999998999.3 are one value. The solver takes the larger magnitude, and the oracle the even digit. |
| A flipped bit in the threshold that engines read prunes too much | Read: it can, until the next change of the pool. That is a faulty worker closing its own leaf, which the [assumptions](../../docs/user/guarantees.md#assumptions) exclude. Not changed. |
| Closed leaves of a window tree were never checked one by one | Not examined here |
| A valid clause proof fails its check at a full trail, or at another fixpoint | Read: the lower of the two values commits, so no bound is false. The author can be excluded for a while. |
| `ReleaseCertificate` names no job | [Confirmed and fixed](release_of_guest_ends_offer_of_other_job.md) |
| The conflict of a full-size model is not verified | Refuted: HiGHS finds the conflicts of a rail model with 400,000 variables infeasible, two of about 100,000 rows and one of 33 |
| A semicontinuous variable has no reduced cost, and an indicator's includes the big-M | Fixed by 8503a415. A variable at its threshold has its cost as its reduced cost (one model). |
| `compare` of a count of 0, and of Pyomo's labels | Fixed: [count](compare_calls_empty_count_unproven.md), [labels](compare_ignores_variable_keys.md) |
| `thread_seconds` exceeds the threads times `elapsed_seconds` after a failover | Read: the job's clock pauses without commits, while connected threads still count |
| `check` refuses the solution of Gurobi's MPS export on its LP export | Refuted. Only the LP file has the column `Constant`, and the solution states that each omitted variable is 0. Gurobi's own solution passes on both. |
| `status` exits with 0 for a failed job | [Fixed](status_of_failed_job_exits_with_zero.md) |
| PuLP: `GapLimit` beyond the cutoff, no duals with a penalty, a false `infeasible` in `sequentialSolve` | Fixed: [status](pulp_reports_gap_limit_beyond_cutoff.md), [duals](pulp_omits_duals_of_relaxed_program.md), [sequence](sequential_solve_excludes_own_solution.md) |
| A Pyomo variable removes the dual of a row | [Confirmed and fixed](pyomo_variable_hides_dual_of_row.md): the dual of a range was wrong |
| The audit refutes a job of 0.3.0 that stopped at a level which its lattice proves | [Confirmed and fixed](audit_refutes_stopped_level_proven_by_lattice.md) |
| The audit refutes an unbounded job whose start is beyond the cutoff | Refuted: such a start is `ignored`, also after the ray is committed |
| The check of a dual certificate takes the sides of ranges from HiGHS | [Fixed](audit_refutes_solution_at_side_of_range_row.md): all models have one reader |
| An archive is released during a long export | Read: the reply then breaks off, the client repeats the request, and the checker refuses a file without its last line |
| Two exports of a cancelled job differ | Refuted by its tester: only `worker_count` differed |

## Hangs, crashes and misbehaviour

Fixed with these leads: a [shallow ray](shallow_ray_never_ends.md), [padded files](padded_compressed_file_refused.md), the [message for 1e20](large_coefficient_is_reported_as_infinite.md),
[`inspect`](inspect_accepts_refused_model.md), the [process ids](stopped_up_keeps_processes_file.md) and the [exit code](group_signal_fails_starting_up.md) of `up`, a [paused solve](paused_solve_asks_for_worker.md),
[Python's probes](python_probes_exhaust_file_descriptors.md) and an [inherited exclusion](reconnecting_worker_inherits_exclusion.md).

| Left as it is | State |
|---|---|
| The row limit of a file in xz | 1.2 million numbered rows are read. They take 10.5 rows for each byte, so about 4.5 million would pass the documented limit, and the message says to decompress the file. |
| `shunter audit` and the checker hold the whole export in memory | Read, and true |
| The leader holds a certificate of each worker, and a guest downloads two models before its memory check | Read, and true. Not reproduced as a crash. |
| Workers of another job stay sources of a blob | Read: after two failures the leader serves it, unless it already runs six transfers |
| The limits of a lender's process, `protect_reserve` of a borrower, a missing topology, and `look_up_token` | Not examined |
