# Journal

Each entry describes the project at the time of its writing; the [manual](../README.md#documentation) describes it today.
The entry of a bug has the name of its test, with underscores. `scripts/index-journal` writes this index.

## Design decisions

- [The constants of the allowance rule](decisions/allowance-rule.md)
- [Input with two readings is refused](decisions/ambiguous-input.md)
- [Text that could be a name or an expression](decisions/ambiguous-text.md)
- [The barrier after membership changes](decisions/barrier-witnesses.md)
- [The baseline commit](decisions/baseline.md)
- [Build profiles](decisions/build-profiles.md)
- [One canonical model](decisions/canonical-model.md)
- [Certifying LP bounds](decisions/certification.md)
- [The checks that changed after 0.4.0](decisions/changed-tests-after-0.4.0.md)
- [Refinements against other checkpoints](decisions/checkpoint-schemes.md)
- [Rounding the classes of a quota row](decisions/class-cuts.md)
- [How clients find the leader, and what `no_quorum` may claim](decisions/client-failover.md)
- [Collecting: what moves between workers, and from whom](decisions/collecting.md)
- [Improvement on many threads: ownership and latency](decisions/column-ownership.md)
- [Commit marks](decisions/commit-marks.md)
- [Entries that were appended during a snapshot never counted towards the next one](decisions/compaction-trigger.md)
- [A conflict-driven search for rosters](decisions/conflict-driven-search.md)
- [Conflict learning and the conflict search](decisions/conflict-learning.md)
- [A first schedule whatever the formulation](decisions/construction.md)
- [Noise in continuous columns made the search refuse its own moves](decisions/continuous-noise.md)
- [Jobs of earlier versions: continue or retire](decisions/converted-jobs.md)
- [What the numerical fixes cost on the MIPLIB models](decisions/cost-on-public-models.md)
- [Improving the covering part of a large schedule](decisions/covering-search.md)
- [Credentials rotate in three stages of files](decisions/credential-rotation.md)
- [A basis from the first-order method](decisions/crossover.md)
- [Step sizes for cuts, and what else limits the bound](decisions/cut-step-sizes.md)
- [Cuts](decisions/cuts.md)
- [The dashboard under failures and interaction](decisions/dashboard.md)
- [The objective and its limit as decimal numbers](decisions/decimal-objective.md)
- [Decomposition](decisions/decomposition.md)
- [Dedicated divers, and the threads of dives on one machine](decisions/dedicated-divers.md)
- [Branching in the dense engine](decisions/dense-branching.md)
- [Early incumbents for the dense engine](decisions/dense-core-search.md)
- [Enumerating the bottom of the tree](decisions/dense-enumeration.md)
- [The dense simplex kernel](decisions/dense-kernel.md)
- [When the dense engine is used](decisions/dense-selection.md)
- [The systemd units gave up, and the Slurm script left its cache](decisions/deployment-files.md)
- [Differential testing](decisions/differential-testing.md)
- [The end of a dive, and its way into the job](decisions/dive-endings.md)
- [Dives start from an equilibrium](decisions/dive-equilibrium.md)
- [The threads of a dive](decisions/dive-threads.md)
- [A working set for the dive, and what the careful dive waits for](decisions/dive-working-set.md)
- [From a first-order solution to a schedule](decisions/diving.md)
- [The lag of the first-order bound](decisions/dual-polishing.md)
- [Two live processes with one replica id](decisions/duplicate-replicas.md)
- [Dives for crew models with side constraints](decisions/elastic-dives.md)
- [Tiny violations decided answers](decisions/exact-completion.md)
- [Checking the promises from outside](decisions/fault-checks.md)
- [Scenarios for restores, requests and progress](decisions/fault-scenarios.md)
- [The reformulations, the new allocation and the short rounds together, against 0.4.0](decisions/first-comparison-with-0.4.0.md)
- [First-order probes, and what else an expensive node spends](decisions/first-order-probes.md)
- [The first-order LP engine](decisions/first-order.md)
- [The time to the first schedule](decisions/first-schedule.md)
- [Commands that changed files that were not theirs](decisions/foreign-files.md)
- [A tree at full size](decisions/full-size-tree.md)
- [What a gap target may prune](decisions/gap-target.md)
- [General constraints and the AMPL driver](decisions/general-constraints.md)
- [The general engine and its heuristics](decisions/general-search.md)
- [Best-first order across workers](decisions/global-best-first.md)
- [Who confirms the bound of a job with one worker](decisions/guest-confirmation.md)
- [Histories](decisions/histories.md)
- [One meaning for integer bounds and all-integer rows](decisions/integer-normalization.md)
- [A job as a file](decisions/job-export.md)
- [One-row knapsacks](decisions/knapsack.md)
- [The bound of the full-size model](decisions/large-bound.md)
- [Schedules for the full-size model](decisions/large-models.md)
- [Choosing split disjunctions](decisions/lattice-splits.md)
- [What one leader can commit](decisions/leader-load.md)
- [Leaders that cannot write, and elections that cannot finish](decisions/leader-that-cannot-write.md)
- [One command selects the ledger's rules](decisions/ledger-rules.md)
- [The limit of an objective level](decisions/level-limit.md)
- [A model in memory, and linear programs that stay loaded](decisions/loaded-linear-programs.md)
- [Leaving local optima](decisions/local-optima.md)
- [Cuts below the root, restarts, and node LPs](decisions/local-roots.md)
- [Strong branching in lockstep](decisions/lockstep-probing.md)
- [A margin beside a number with 4 or 5 decimal places](decisions/margins.md)
- [Merging on 1,000 cores, and what the surplus threads gain](decisions/merging-at-scale.md)
- [Message passing over patterns and stocks](decisions/message-passing.md)
- [Model readers](decisions/model-readers.md)
- [Replacing the searched model](decisions/model-replacement.md)
- [Uploading a model](decisions/model-upload.md)
- [Dives as a neighbourhood method](decisions/neighbourhood-dives.md)
- [Cuts at expensive nodes](decisions/node-cuts.md)
- [Cheaper trees: plunges, kernels and branching](decisions/node-selection.md)
- [Objective levels in place of the default penalty](decisions/objective-levels.md)
- [One completion replaces eleven passes](decisions/one-completion.md)
- [Strength on one machine](decisions/one-machine.md)
- [One refinement operation at every level](decisions/one-refinement-operation.md)
- [Tasks on one thread](decisions/one-thread-tasks.md)
- [The ledger's open tree: speed, snapshots and stalls](decisions/open-tree.md)
- [A first outside check of the mechanisms after 0.4.0](decisions/outside-check-of-reformulations.md)
- [More bound in each round of cuts](decisions/overlapping-divisions.md)
- [A job's own solution was refused as a cutoff, as fixings or as a start](decisions/own-solution-round-trip.md)
- [Rows that exclude two binaries](decisions/pair-rows.md)
- [Presolve on several threads](decisions/parallel-presolve.md)
- [Parallel test stages](decisions/parallel-test-stages.md)
- [A local search for partitionings with a weak relaxation](decisions/partition-search.md)
- [Path networks: projection, paths and decision diagrams](decisions/path-networks.md)
- [Task data from worker to worker](decisions/peer-links.md)
- [Periodic timetables: cycles with their own offsets, and flip inequalities at the nodes](decisions/periodic-timetables.md)
- [One order for the plans of a job with levels](decisions/plan-order.md)
- [A repair that keeps a plan's quality](decisions/plan-repair.md)
- [Models and starts that the Python package changed or misreported](decisions/plugin-conversions.md)
- [Regressions of the plugins' new handling of names](decisions/plugin-regressions.md)
- [Telling a poison leaf from bad luck](decisions/poison-leaves.md)
- [A population of solutions](decisions/population.md)
- [Presolve, cuts and certificates on exact data](decisions/presolve-on-exact-data.md)
- [Presolve](decisions/presolve.md)
- [Cuts from probing](decisions/probing-cuts.md)
- [The leader's linear programs](decisions/programs-on-workers.md)
- [Suspected stalls and lost trees](decisions/progress-leads.md)
- [The wheel and the plugins](decisions/python-packaging.md)
- [Raft log, snapshots and blobs](decisions/raft-storage.md)
- [Crew and rail generators](decisions/railway-generator.md)
- [Ramp-up: doubling, racing, or both](decisions/ramp-up.md)
- [A verified solution waited for two LPs, and was lost at the time limit](decisions/re-solve-withholds-solution.md)
- [Recovery barrier](decisions/recovery-barrier.md)
- [Cores on the reduced costs](decisions/reduced-cost-cores.md)
- [The reformulation stage, and lifted hulls](decisions/reformulation-stage.md)
- [Logical constraints, relaxed rows and change penalties](decisions/reformulation.md)
- [Strict models that ended as `failed`](decisions/refused-leaves.md)
- [Dives on regions of stations](decisions/region-dives.md)
- [Cut loops in regions](decisions/region-loops.md)
- [A suspected regression of `--relax-rows` was variation between runs](decisions/relaxed-rows-gap.md)
- [The missing cuts of line planning](decisions/relaxing-substitution.md)
- [Repeating closed leaves on another worker](decisions/repeated-leaves.md)
- [Roles and events](decisions/roles-and-events.md)
- [A stronger root from many cut loops](decisions/root-generations.md)
- [A root that uses a whole cluster, and threads by marginal gain](decisions/root-pipeline.md)
- [Cuts that use more cores](decisions/root-separation.md)
- [Root strength on public models](decisions/root-strength.md)
- [The rounding of a solution put its objective on the wrong side of the bound](decisions/rounding-crosses-bound.md)
- [Scenarios, the log and explanations](decisions/scenarios-and-explanations.md)
- [Presolve for schedules](decisions/scheduling-presolve.md)
- [The thread pool, the root and the frontier](decisions/search-pool.md)
- [Seeded defects](decisions/seeded-defects.md)
- [From a model file to the first task](decisions/serial-path.md)
- [Bounding and heuristics for set cover](decisions/set-cover.md)
- [A switch and statistics for every method](decisions/settings-and-ablation.md)
- [Several jobs at once](decisions/several-jobs.md)
- [Each worker process held its own copy of the model](decisions/shared-model-memory.md)
- [One root for all workers](decisions/shared-root.md)
- [Trains that share a track, and independent blocks](decisions/shared-tracks.md)
- [Short jobs beside a long one](decisions/short-jobs.md)
- [Short rounds on one LP, against regions that keep their cuts](decisions/short-rounds.md)
- [The simplex method can miss a ray](decisions/simplex-misses-ray.md)
- [The simulator accepted every restart of a tree](decisions/simulated-restarts.md)
- [Simulator](decisions/simulator.md)
- [A leader with slow syncs hands over](decisions/slow-leader.md)
- [Small models that took seconds](decisions/small-model-stalls.md)
- [Finding leaks with a soak run](decisions/soak.md)
- [The model alone decides which solutions are accepted](decisions/solution-acceptance.md)
- [Merging the improvements of many workers](decisions/solution-merging.md)
- [One rule for a shortage of disk space](decisions/space-budget.md)
- [The sparse dual simplex](decisions/sparse-simplex.md)
- [Disagreements between the documents, and their exceptions](decisions/stated-exceptions.md)
- [A job is identified by its inputs](decisions/submission-identity.md)
- [Branching on sums](decisions/sum-branching.md)
- [An encoding that lets stored types grow](decisions/tagged-encoding.md)
- [One policy for the work outside the tree](decisions/task-policy.md)
- [One cluster fixture for the regression tests](decisions/test-cluster-fixture.md)
- [Weekly models on 1,000 cores](decisions/thousand-cores.md)
- [The run on 1,000 machines](decisions/thousand-machines.md)
- [Many small workers on one machine](decisions/thread-lending.md)
- [Reservations, ordered claims and turns](decisions/thread-placement.md)
- [Threads follow gain](decisions/threads-follow-gain.md)
- [`--time-limit` omitted the preparation and counted a stalled disk; a factorization ignored the stop](decisions/time-limit-accounting.md)
- [Tolerances in presolve, propagation and cuts](decisions/tolerances.md)
- [The tree of a large model waits for its memory](decisions/tree-memory.md)
- [The tree-size estimate, restarts, and probing on many machines](decisions/tree-size.md)
- [Where the time of a tree goes](decisions/tree-time.md)
- [Jobs of 0.3.0: keep, restart or retire](decisions/upgraded-jobs.md)
- [Where the time of the weekly job goes](decisions/where-the-time-goes.md)
- [Workers that live for 30 to 60 s](decisions/worker-churn.md)
- [Failures count against the worker first](decisions/worker-failures.md)
- [The memory of a worker](decisions/worker-memory.md)

## Bugs

- [An abandoned read makes the upgrade retire a running job](bugs/abandoned_read_during_restart_stops_job.md)
- [After a submit without a job, a model that fitted was refused as too large](bugs/abandoned_submit_causes_false_space_refusal.md)
- [Abandoned submits keep their upload permits, and block every submit](bugs/abandoned_submits_keep_upload_permits.md)
- [A delayed cancel of `--absolute-gap` stops a resumed job](bugs/absolute_gap_cancel_applies_twice.md)
- [The command line refuses a coordinator whose host name ends in a period](bugs/absolute_host_name_fails_verification.md)
- [A cheaper start that tied the first level was not kept](bugs/accepted_start_is_not_kept_before_its_level.md)
- [The models of active jobs and a request together exceed a coordinator's cgroup](bugs/active_models_exceed_resident_limit.md)
- [A scenario lost its start on nearly full disks](bugs/after_drops_start_on_full_disks.md)
- [`--after` kept an earlier plan of a job with levels](bugs/after_keeps_stale_start_of_job_with_levels.md)
- [Three disks that fill together](bugs/all_disks_full_prevent_delete.md)
- [The allowance of a side above 2^32 can round away (open)](bugs/allowance_of_large_side_rounds_away.md)
- [`solve` refused rounded capacities, and `check` accepted what `solve` refused](bugs/amplification_rule_disagrees_with_check.md)
- [The audit checker passes a false count](bugs/audit_accepts_false_count.md)
- [The audit checker passed false results of a job with levels](bugs/audit_accepts_false_result_with_levels.md)
- [The audit checker passes a false `infeasible` of a job with a cutoff](bugs/audit_accepts_infeasible_beyond_cutoff.md)
- [The audit checker accepted `optimal` without a proof](bugs/audit_accepts_unproven_optimum.md)
- [The audit archives of an earlier level were deleted](bugs/audit_archives_of_earlier_levels.md)
- [The audit checker excused a false proof as a rounding error](bugs/audit_excuses_false_proof_as_rounding.md)
- [The audit export panicked on a row with crossed sides](bugs/audit_export_panics_on_crossed_sides.md)
- [A slow audit export never arrived](bugs/audit_export_times_out_before_first_byte.md)
- [`--audit` grew the coordinator's memory with the running time](bugs/audit_grows_coordinator_memory.md)
- [With `--audit`, an early clause proof was dropped, and the job never ended](bugs/audit_loses_first_clause_proof.md)
- [The audit checker refutes a true result with a change penalty of 1e12](bugs/audit_misses_rounded_constant_of_change_penalty.md)
- [The audit checker passes a false claim if a row has a tiny coefficient](bugs/audit_passes_false_claim_with_tiny_coefficient.md)
- [The audit checker passes a solution that is worse than its reported objective](bugs/audit_passes_worse_solution_at_epoch_times.md)
- [The audit refutes a true `cutoff` with a point that violates a row by 1e-17](bugs/audit_refutes_cutoff_beside_fixed_column.md)
- [The audit refutes a true `cutoff` whose optimum misses it by a rounding error](bugs/audit_refutes_cutoff_beside_lattice_point.md)
- [The audit checker refutes a true result whose objective is a difference of epoch times](bugs/audit_refutes_difference_of_epoch_times.md)
- [The audit checker refuted models with very small or large coefficients](bugs/audit_refutes_extreme_coefficients.md)
- [The audit checker refutes true results with `AbsTol=1e30` or coefficients of 1e-13](bugs/audit_refutes_extreme_numbers.md)
- [The audit checker refuted jobs with a large presolved constant](bugs/audit_refutes_large_change_penalty.md)
- [The audit checker's lattice arithmetic merged or skipped points](bugs/audit_refutes_large_decimal_objective.md)
- [The audit checker refutes a leaf that was closed on the original model](bugs/audit_refutes_leaf_closed_without_presolve.md)
- [A level that its lattice proved had no proof in its tree](bugs/audit_refutes_level_proven_by_lattice.md)
- [The audit checker refuted an optimum with Unix timestamps](bugs/audit_refutes_optimum_with_epoch_times.md)
- [audit_refutes_optimum_with_lowered_offset, audit_lattice_offset_hides_wrong_optimum](bugs/audit_refutes_optimum_with_lowered_offset.md)
- [The audit export named a column in two ways](bugs/audit_refutes_penalty_and_sos_jobs.md)
- [The status and the export had different bounds for a proven level](bugs/audit_refutes_proven_fractional_level.md)
- [The export of a retired job of 0.2.0 had the wrong format version](bugs/audit_refutes_retired_job.md)
- [The audit checker misread a decimal range row](bugs/audit_refutes_solution_at_side_of_range_row.md)
- [The audit checker refuted a feasible solution with large row terms](bugs/audit_refutes_solution_with_large_row.md)
- [The audit refuted a job of 0.3.0 that stopped at a proven level](bugs/audit_refutes_stopped_level_proven_by_lattice.md)
- [After a timeout, the audit refuted a true result with an inexact point (partly open)](bugs/audit_refutes_true_result_after_timeout.md)
- [The audit refutes `unbounded` at an earlier level](bugs/audit_refutes_unbounded_earlier_level.md)
- [The cluster's CA can sign for any site](bugs/authority_enters_no_trust_store.md)
- [The check of a backup passed an incomplete copy](bugs/backup_check_passes_incomplete_copy.md)
- [`worker --advertise ::1` disabled transfers between workers](bugs/bare_ipv6_advertise_disables_peer_transfer.md)
- [A big-M of 1e6 beside times in hours repeats the search without presolve, and fails the job](bugs/big_m_leaf_repeats_search.md)
- [Big-M rows with their own slack stall](bugs/big_m_rows_with_own_slack_stall.md)
- [A binary model with a ray stayed undecided](bugs/binary_model_with_ray_is_undecided.md)
- [One flipped bit proves a false optimum](bugs/bit_flip_proves_false_optimum.md)
- [The transfer of one model deposed the leader](bugs/blob_on_shared_link_deposes_leader.md)
- [The bound of a decomposition omitted the decimal error of the model's numbers](bugs/block_bound_omits_decimal_error.md)
- [block_without_solution_starves_proofs](bugs/block_without_solution_starves_proofs.md)
- [A blocked restore ran at the next election](bugs/blocked_restore_runs_at_next_election.md)
- [A pinned worker kept the cores that it had borrowed](bugs/borrower_keeps_cores_of_lenders.md)
- [Reported bounds that were not the proven ones](bugs/bound_passes_feasible_point.md)
- [A nested proof closed the root with a better objective than its solution had](bugs/bound_passes_optimum_with_cancelling_terms.md)
- [A client reports a broken reply as a lost quorum](bugs/broken_reply_reports_lost_quorum.md)
- [A worker evicted the model of another worker's running job](bugs/cache_evicts_running_job_of_other_process.md)
- [A worker that was killed during a cache write left a file for ever](bugs/cache_keeps_partial_downloads.md)
- [A job with levels cannot be resumed after a cancel in the queue](bugs/cancel_of_resumed_gap_limit_job_is_final.md)
- [A merged cost that cancels gave a false `cutoff` and a count of 0](bugs/cancelled_cost_hides_points_within_cutoff.md)
- [Two shifts in epoch seconds that cancel left a row inexact](bugs/cancelling_shift_leaves_row_inexact.md)
- [Solution files of CBC and Xpress were misread](bugs/cbc_solution_with_rows_reported_infeasible.md)
- [Shortages whose conflict had all rows](bugs/certified_conflict_is_discarded.md)
- [A change penalty excluded the plan at the cutoff](bugs/change_penalty_excludes_plan_at_cutoff.md)
- [`--change-penalty` left a large rail model without a bound](bugs/change_penalty_leaves_rail_model_without_bound.md)
- [A constant above 2^63 gave an integral objective a tolerance](bugs/change_penalty_loses_integral_optimum.md)
- [`duals` and `conflict` listed the internal rows of a change penalty](bugs/change_penalty_rows_appear_in_results.md)
- [`replica check-stop` allows a second stop](bugs/check_stop_allows_second_stop.md)
- [`replica check-stop` ignores a full disk](bugs/check_stop_ignores_full_disk.md)
- [`replica check-stop` misses a disk that filled while its replica ran](bugs/check_stop_misses_disk_that_filled_later.md)
- [Under churn, the replicas' write rate and the workers' caches kept growing](bugs/churn_raises_write_rate_and_caches.md)
- [After a restore, the Python client deletes another job with the id of a compared one](bugs/client_forgets_compared_job.md)
- [A jump of the leader's clock forgets request ids](bugs/clock_jump_forgets_request_id.md)
- [A clock that stepped back dropped the record of a deleted job](bugs/clock_step_drops_deleted_record.md)
- [Workers on cloned machines fetched each blob one after another](bugs/cloned_cache_serializes_transfers.md)
- [On four or more equal workers, last week's plan was not repaired](bugs/cluster_never_repairs_start_of_large_model.md)
- [The peaks of independent budgets end a small coordinator](bugs/coinciding_peaks_abort_coordinator.md)
- [A product that is typed into a solver's LP file became a column](bugs/compact_product_in_solver_file_becomes_column.md)
- [`compare` called two different proven optima `equal`](bugs/compare_calls_different_optima_equal.md)
- [`compare` called a count of 0 `unproven`](bugs/compare_calls_empty_count_unproven.md)
- [`compare` calls a job `better` than the same model without its start](bugs/compare_calls_repeated_job_better.md)
- [`compare` called an unbounded job `unproven`](bugs/compare_calls_unbounded_job_unproven.md)
- [`compare` matched the variables of Pyomo jobs by label](bugs/compare_ignores_variable_keys.md)
- [The range of `compare` excluded the true difference under an unproven level](bugs/compare_range_excludes_true_difference.md)
- [One `compare` request aborted two coordinators](bugs/compare_request_aborts_coordinators.md)
- [After a restore, a comparison used another job with the scenario's id](bugs/compare_uses_reissued_job_id.md)
- [A complete fixing beside a total of 1e9 was infeasible](bugs/complete_fix_with_margin_and_large_total_is_infeasible.md)
- [A slow client lowers the stored commit mark](bugs/concurrent_client_lowers_commit_mark.md)
- [Jobs that start together end the coordinator](bugs/concurrent_jobs_exceed_coordinator_memory.md)
- [Two overlapping `replica remove` commands stopped the cluster](bugs/concurrent_removals_leave_no_quorum.md)
- [A repeated submit that overlapped the first one dropped its start](bugs/concurrent_repeated_submit_drops_start.md)
- [The solutions of four concurrent jobs end a small coordinator](bugs/concurrent_solutions_exceed_coordinator_memory.md)
- [A bound that was confirmed just before the leader lost its quorum was lost for good](bugs/confirmed_bound_is_lost_with_leader.md)
- [One conflict analysis blocked a thread for minutes](bugs/conflict_analysis_blocks_workers.md)
- [Naming a conflict delayed `infeasible`](bugs/conflict_delays_infeasible.md)
- [A conflict of the tree search omitted the fixed variables](bugs/conflict_of_tree_search_omits_fixings.md)
- [The shortening of one conflict kept a thread after the job's end](bugs/conflict_shortening_outlasts_job.md)
- [A conflict of a model with logical constraints had a solution](bugs/conflict_with_logical_constraint_is_feasible.md)
- [Rounding in presolve failed a job that connects epoch times to a hard problem](bugs/connected_epoch_leaf_repeats_search.md)
- [Contradictions between the documents](bugs/contradictions_of_documents.md)
- [HiGHS read a converted semi-integer column as semicontinuous](bugs/converted_semi_integer_is_continuous_in_highs.md)
- [The factors of a start, the caches and a reformulation exceed a coordinator's memory](bugs/coordinator_memory_outside_budget.md)
- [A task of the leader could panic without any effect on its leadership](bugs/coordinator_task_panics_silently.md)
- [The dense engine stalled on rows with several big-M terms](bugs/core_search_delays_big_m_schedule.md)
- [The core search held a timetable of 19 columns at the root for 43 s](bugs/core_search_delays_small_timetable.md)
- [A model of 4 rows and 8 columns never left the root](bugs/core_search_never_ends_on_small_model.md)
- [One corrupt blob on the last copy discarded the other jobs](bugs/corrupt_blob_discards_other_jobs.md)
- [A corrupt `https.pem` keeps a replica from starting](bugs/corrupt_https_pem_blocks_start.md)
- [A damaged end of a single replica's log](bugs/corrupt_last_frame_loses_job.md)
- [A blob that changed under the running leader gave a wrong optimum](bugs/corrupt_mapped_blob_gives_wrong_optimum.md)
- [A corrupt snapshot on the last disk discarded all jobs](bugs/corrupt_snapshot_discards_all_jobs.md)
- [A flipped bit in a worker's cache file gave a wrong optimum](bugs/corrupt_worker_cache_gives_wrong_optimum.md)
- [The margin for rounded costs forces an empty train](bugs/cost_margin_forces_empty_train.md)
- [A count excluded a fractional member of an SOS1](bugs/count_excludes_fractional_member_of_sos.md)
- [`--count` failed on a bounded polygon without column bounds](bugs/count_fails_without_upper_bounds.md)
- [A count included a value beyond a shifted side](bugs/count_includes_value_beyond_shifted_side.md)
- [A count passed its cutoff by the error of the objective constant](bugs/count_passes_cutoff_with_rounded_constant.md)
- [A count includes the points just beyond its cutoff if the objective has a large constant](bugs/count_rounds_cutoff_to_large_constant.md)
- [A count included points that only a widened row admits](bugs/count_trusts_widened_row.md)
- [A `counted` job had no solution](bugs/counted_job_without_solution.md)
- [A crash during a snapshot leaves no second copy](bugs/crash_in_snapshot_leaves_no_second_copy.md)
- [A range row with crossed sides could not be relaxed](bugs/crossed_range_row_cannot_be_relaxed.md)
- [csv_hash_row_with_bad_value_dropped](bugs/csv_hash_row_with_bad_value_dropped.md)
- [The CSV reader guessed, and skipped what did not fit](bugs/csv_header_detection_drops_fixings.md)
- [The row numbers of a CSV file were read as names](bugs/csv_row_numbers_read_as_names.md)
- [`GET /v1/token` refuses the cluster's own token](bugs/current_token_refuses_cluster_token.md)
- [A backslash or a space in a name changed the optimum of a solver's LP file](bugs/cut_name_in_solver_file_changes_optimum.md)
- [A cutoff excluded an optimum that needs the tolerance](bugs/cutoff_above_rounded_optimum_has_no_solution.md)
- [A cutoff excluded the reported optimum of a model with times near 1.7e9](bugs/cutoff_at_optimum_with_epoch_times.md)
- [A cutoff at the reported optimum had no solution](bugs/cutoff_at_reported_optimum_has_no_solution.md)
- [A cutoff at the optimum stalled a model with long costs and wide ties](bugs/cutoff_at_tied_optimum_stalls.md)
- [A point that moved to the cutoff skipped the strict rule](bugs/cutoff_becomes_objective_with_capped_penalties.md)
- [An unattainable cutoff became the objective](bugs/cutoff_becomes_objective_with_relaxed_rows.md)
- [A cutoff just below the optimum stalled after a merged cost dropped the lattice](bugs/cutoff_below_merged_optimum_stalls.md)
- [A cutoff below the optimum left the strict rule undecided](bugs/cutoff_below_optimum_stalls_share_model.md)
- [The bound of a `cutoff` job passed the optimum by a whole step](bugs/cutoff_bound_skips_lattice_point.md)
- [`--cutoff` excluded a tie if a cost or the constant has over 15 digits](bugs/cutoff_excludes_tie_with_long_constant.md)
- [A cutoff improved the optimum of a model with rounded batch sizes](bugs/cutoff_improves_optimum_of_rounded_batches.md)
- [A cutoff two ulps below the optimum failed the job](bugs/cutoff_just_below_optimum_fails_job.md)
- [A valid cutoff made a lot-sizing model of 5 rows fail](bugs/cutoff_quarantines_unbounded_integer_model.md)
- [A cutoff stalls a model with free columns](bugs/cutoff_stalls_model_with_free_columns.md)
- [`cutoff` rested on an unproven level](bugs/cutoff_status_rests_on_unproven_level.md)
- [A cutoff at the reported optimum excludes it near 1.7e9](bugs/cutoff_still_excludes_optimum_near_1e9.md)
- [The dashboard and the report misstated jobs](bugs/dashboard_and_report_misstate_jobs.md)
- [The dashboard followed a job id through a restore](bugs/dashboard_follows_job_id_through_restore.md)
- [The dashboard and the report showed what a job no longer claimed](bugs/dashboard_shows_outdated_claims.md)
- [No data directory worked without /proc](bugs/data_directory_needs_proc.md)
- [A job with a deadline got no worker behind 64 others](bugs/deadline_job_behind_64_gets_no_worker.md)
- [A large decimal offset gave a false bound, a false objective or a failed job](bugs/decimal_offset_passes_for_binary_fraction.md)
- [The default penalty left violations that the model can avoid](bugs/default_penalty_avoidable_violation.md)
- [The default penalty delays a solve and its stop](bugs/default_penalty_delays_stop.md)
- [The default penalty depended on the machine's speed](bugs/default_penalty_depends_on_machine_speed.md)
- [`--relax-rows '*'` ended a feasible network as `failed`](bugs/default_penalty_fails_feasible_network.md)
- [A cutoff delays the first solution of a small relaxed model](bugs/default_penalty_slows_small_model.md)
- [Relaxed equations stalled a model with 3 wide integer columns](bugs/default_penalty_stalls_wide_integers.md)
- [A delayed answer admitted a dead process](bugs/delayed_answer_admits_dead_process.md)
- [A delayed `replica remove` undid a later `replica add`](bugs/delayed_replica_remove_undoes_add.md)
- [After a refusal, `delete` freed no space for up to 10 minutes](bugs/delete_after_refusal_frees_no_space.md)
- [`delete` freed no disk space](bugs/delete_frees_no_disk_space.md)
- [Deleting a base job took its plan from the scenarios that waited for it](bugs/delete_of_base_job_drops_starts_of_scenarios.md)
- [A dense column blocked the selection of a neighbourhood](bugs/dense_column_blocks_neighbourhood_selection.md)
- [The dense engine enumerated a tie](bugs/dense_engine_stalls_inside_limits.md)
- [Directed rounding failed a small LP](bugs/directed_rounding_fails_small_lp.md)
- [Without its objective lattice, a model of six epoch times never ends](bugs/dropped_lattice_stalls_epoch_times.md)
- [Without its objective lattice, a model of five wide integers never ended](bugs/dropped_lattice_stalls_wide_integers.md)
- [The dual correction stalled the conflict search of a full-size shortage](bugs/dual_correction_stalls_conflict_search.md)
- [Drifting duals stalled the first-order bound](bugs/dual_drift_stalls_first_order_bound.md)
- [`duals` called the fixed model of an optimal job infeasible](bugs/duals_call_feasible_chain_infeasible.md)
- [`duals` missed a small violation in a row with epoch times](bugs/duals_miss_small_violation_at_epoch_times.md)
- [`duals` omitted the lower side of an indicator equation](bugs/duals_omit_lower_side_of_indicator_equation.md)
- [`duals` gave 0 for a violated relaxed row of integer variables](bugs/duals_omit_penalty_of_integer_row.md)
- [One `duals` request aborted two coordinators](bugs/duals_request_aborts_coordinators.md)
- [`duals` waited for another request beyond its time limit](bugs/duals_wait_outside_time_limit.md)
- [A cost on the duration between unbounded event times left a large model without a bound](bugs/duration_cost_leaves_large_model_without_bound.md)
- [A replacement with a full disk kept the files of deleted jobs](bugs/empty_replica_keeps_deleted_jobs.md)
- [One pass could take a worker's only thread without end](bugs/endless_pass_takes_only_thread.md)
- [Branching on unbounded integers that cancel did not end](bugs/endless_search_on_integer_ray.md)
- [One leaf with epoch times repeats the search without presolve, and fails the job](bugs/epoch_leaf_repeats_search_without_presolve.md)
- [Levels with equal tolerances lose a tie, and pay a fixed charge](bugs/equal_tolerances_lose_tie.md)
- [An error after a submit names no job](bugs/error_after_submit_names_no_job.md)
- [A stated tolerance that is used in full counted as a spent margin](bugs/exhausted_tolerance_counts_as_spent_margin.md)
- [A process of root voids the space reserve on ext4 (open)](bugs/ext4_root_writer_voids_space_reserve.md)
- [After a failover, a job has more threads than `--max-threads` for a second](bugs/failover_exceeds_max_threads.md)
- [A failover lost the conflict of an infeasible job](bugs/failover_loses_conflict_rows.md)
- [The far side of a range gave a wrong optimum](bugs/far_side_of_range_gives_wrong_optimum.md)
- [A node's fatal error was not JSON](bugs/fatal_error_breaks_json_log.md)
- [Starts that were dropped, or had a false outcome](bugs/feasible_start_is_dropped_when_job_stops.md)
- [A firewall rejection made a worker exit as `unauthorized`](bugs/firewall_reject_stops_worker_for_good.md)
- [The first one-thread worker of a run never lent or borrowed](bugs/first_worker_never_lends.md)
- [`--fix` of a solution that `check` accepts is `infeasible`](bugs/fix_of_checked_highs_solution_is_infeasible.md)
- [`--fix` of a job's own solution stalled on large values](bugs/fix_of_own_large_solution_stalls.md)
- [`--fix` with the job's own solution was infeasible](bugs/fix_of_own_rounded_solution_is_infeasible.md)
- [A fixed charge hid a penalty from the choice of the engine](bugs/fixed_charge_hides_penalty_from_engine_choice.md)
- [A job with `--fix` returned a plan that `check` refused](bugs/fixed_job_returns_point_that_check_refuses.md)
- [Fixed MPS with a blank column name was refused](bugs/fixed_mps_blank_column_name_refused.md)
- [A strict threshold that `--fix` supplied was undone](bugs/fixed_threshold_is_undone.md)
- [A partial `--fix` lost its strict threshold if the other variables could be 0](bugs/fixed_threshold_is_undone_if_zero_is_feasible.md)
- [Fixing a job's own solution forgave a violation below 1e-6](bugs/fixing_forgives_small_violation.md)
- [A follower times out a small submit](bugs/follower_times_out_small_submit.md)
- [A follower turned the leader's refusal into `outcome_unknown`](bugs/follower_turns_bad_request_into_outcome_unknown.md)
- [Forbidden deletes use up the space reserve](bugs/forbidden_deletes_exhaust_space_reserve.md)
- [A forbidden `--replace` held back the solutions of another user](bugs/forbidden_replace_blocks_owner.md)
- [Long polls at followers used up the leader's connections](bugs/forwarded_polls_exhaust_leader_connections.md)
- [Free columns stalled the root in rational arithmetic](bugs/free_columns_stall_root_in_exact_certification.md)
- [Free event times kept the bound of a large model weak](bugs/free_event_times_weaken_large_bound.md)
- [Under `ulimit -d`, a coordinator could not allocate a reply that fits](bugs/freed_arenas_exhaust_address_limit.md)
- [A worker did not start on a full cache disk](bugs/full_cache_disk_stops_worker.md)
- [`delete` could not free a disk without any free block](bugs/full_disk_prevents_release_of_deleted_jobs.md)
- [On full disks, a later attempt of an answered submit recreated a deleted job](bugs/full_disks_forget_answered_submit.md)
- [On full disks, a repeated submit got `no_quorum` although its job existed](bugs/full_disks_refuse_submit_whose_job_exists.md)
- [With one replica down, a follower whose log filled its disk stopped the solve](bugs/full_follower_never_compacts_log.md)
- [A full disk of `log_file` ends a Python solve with a plain `OSError`](bugs/full_log_disk_ends_python_solve.md)
- [`solve > FILE` on a full disk deleted the finished solve](bugs/full_output_disk_discards_local_solve.md)
- [`delete` could not free a replica that a full disk had stopped](bugs/full_replica_keeps_deleted_jobs.md)
- [The greedy point was committed without a completion](bugs/greedy_point_skips_completion.md)
- [Ctrl-C during the start of `up` gave the exit code 1](bugs/group_signal_fails_starting_up.md)
- [A guide replaced a plan by one with a worse second level](bugs/guide_replaces_plan_with_worse_second_level.md)
- [Two continuous columns of gurobipy with one name are merged silently (open)](bugs/gurobi_columns_without_evidence_are_merged.md)
- [`check` refused Gurobi's solution of a model with a constant](bugs/gurobi_solution_with_constant_reported_infeasible.md)
- [A handshake's estimate of the round trip deposed a slow leader](bugs/handshake_estimate_deposes_slow_leader.md)
- [A header comment changed a bound without a message](bugs/header_comment_changes_optimum.md)
- [A heuristic's proof omitted the margin above a cutoff](bugs/heuristic_proof_omits_margin_above_cutoff.md)
- [A huge lattice step rounded the threshold below the optimum](bugs/huge_lattice_step_rounds_threshold.md)
- [After the rise of the cluster version, a read waited for each job that had improved](bugs/improved_job_has_stale_verdict.md)
- [The big-M of an indicator rounded its side](bugs/indicator_big_m_gains_from_rounding.md)
- [Presolve excluded the optimum of an indicator equation](bugs/indicator_equation_gives_wrong_optimum.md)
- [One inexact reduction left a whole count unreduced](bugs/inexact_presolve_leaves_count_unreduced.md)
- [A start with rounded values waited for a cold LP](bugs/inexact_start_stays_pending.md)
- [An infeasible leaf repeats the search of an independent knapsack without presolve, and fails the job](bugs/infeasible_leaf_repeats_search.md)
- [The solve of a small infeasible model with values near 1e9 does not end](bugs/infeasible_model_near_1e9_never_ends.md)
- [`inspect` accepted a file that `solve` refuses](bugs/inspect_accepts_refused_model.md)
- [Small models stall if the result of an SOS must be integer](bugs/integer_results_of_sos_stall.md)
- [A large coefficient kept tied nodes open](bugs/integer_share_quantities_never_end.md)
- [An interrupted catch-up had removed a solution](bugs/interrupted_catch_up_removes_solution.md)
- [An interrupted `rotate 3` blocked every later stage](bugs/interrupted_rotation_blocks_every_stage.md)
- [Ctrl-C during a submit printed nothing, and left a running job](bugs/interrupted_submit_leaves_unreported_job.md)
- [After a restore, `replace` stopped a job that got the id during the upload](bugs/job_identity_is_checked_before_upload.md)
- [`jobs` is refused as `too_large` while submits are still accepted](bugs/job_list_is_too_large.md)
- [A job's name forges rows of `shunter jobs`](bugs/job_name_forges_rows_of_job_list.md)
- [This version certified the wrong proof of an earlier one](bugs/job_of_earlier_version_keeps_wrong_bound.md)
- [A guest that had joined the job got no release](bugs/joined_guest_gets_no_release.md)
- [A restored replica rejoins with other jobs under the same log ids](bugs/k16_restored_replica_diverges_after_growth.md)
- [A solve that had lost a blob failed at every repetition](bugs/k19_lost_root_state_fails_every_resume.md)
- [A flipped bit in a worker's best objective stopped all improvement](bugs/k1_flipped_objective_stops_improvement.md)
- [A fault run with 36 workers did not end (K20)](bugs/k20_fault_run_with_two_groups_stalls.md)
- [Completions stalled the core search](bugs/k21_completions_stall_core_search.md)
- [A large system of unbounded integers need not end](bugs/k22_large_system_of_unbounded_integers.md)
- [The tree waited for memory without a `waiting_reason`](bugs/k23_tree_waits_for_memory_without_reason.md)
- [A dense column exhausted the memory of a worker](bugs/k24_dense_column_exhausts_memory.md)
- [Relaxed rows gave a feasible model a violated row](bugs/k2_relaxed_rows_violate_feasible_model.md)
- [One confirmed block let a false bound exit with 0](bugs/k5_audit_passes_false_bound_after_one_easy_block.md)
- [Fixing a job's own solution lowered its objective](bugs/k7_fixing_lowers_relaxed_objective.md)
- [Kept cuts slowed a small schedule](bugs/kept_cuts_stall_small_schedule.md)
- [`Priority: 2` and `max:` started another objective](bugs/keyword_with_colon_becomes_objective.md)
- [A killed Python process left its solver running](bugs/killed_python_leaves_solver_running.md)
- [After SIGKILL, a local solve with `--stall-time` ended at once](bugs/killed_solve_keeps_stall_clock.md)
- [Killing workers in order failed a healthy job](bugs/killed_workers_fail_healthy_job.md)
- [A knapsack submitted 100,000 solutions in one step](bugs/knapsack_completion_blocks_thread.md)
- [The knapsack engine ignored `--memory-limit`](bugs/knapsack_exceeds_memory_limit.md)
- [Rows of large amounts lost the dense engine](bugs/large_amounts_with_slack_lose_dense_engine.md)
- [large_change_penalty_rounds_objective](bugs/large_change_penalty_rounds_objective.md)
- [The LP reader reported the coefficient 1e20 as `inf`](bugs/large_coefficient_is_reported_as_infinite.md)
- [An integral objective was not solved exactly from 5.1e14 on](bugs/large_integer_objective_not_exact.md)
- [An integer row with a side above 1.5e15 ended as `failed`](bugs/large_integer_side_fails.md)
- [A model that did not fit `ulimit -v` aborted the process](bugs/large_model_aborts_under_address_limit.md)
- [The bound of a large model was capped at 100 times its LP bound](bugs/large_model_bound_capped.md)
- [The size of a model decided which points presolve kept](bugs/large_model_loses_tolerance.md)
- [A large penalty made the duals suboptimal](bugs/large_penalty_makes_duals_suboptimal.md)
- [A small rounded model stalls at the penalty 1e15](bugs/large_penalty_stalls_rounded_model.md)
- [Terms from 1e10 on made a relaxed job infeasible](bugs/large_values_make_relaxed_job_infeasible.md)
- [A job with levels returned an integer plan beyond its cutoff as optimal](bugs/last_level_begins_beyond_cutoff.md)
- [The violation of the plan could rise again](bugs/later_plan_never_counts_for_earlier_level.md)
- [A second start ends the repair of the first one](bugs/later_start_ends_repair_of_earlier_start.md)
- [The lattice of a refused fixing hid the optimum](bugs/lattice_of_refused_fixing_hides_optimum.md)
- [A start within the cutoff was ignored after presolve](bugs/lattice_rejects_start_within_cutoff.md)
- [The slack of a lattice exceeds the optimality tolerance by a rounding error (open)](bugs/lattice_slack_exceeds_optimality_tolerance.md)
- [A leader whose entries did not arrive kept leading](bugs/leader_that_cannot_append_keeps_leading.md)
- [A leader with a closed port kept leading](bugs/leader_with_closed_port_keeps_leading.md)
- [The leads of 0.3.0](bugs/leads_of_0_3_0.md)
- [Leads that remain at version 0.4.0](bugs/leads_of_0_4_0.md)
- [Leads on answers that were no bug of the solver](bugs/leads_of_answers.md)
- [Leads about levels, guides, starts and the pool](bugs/leads_of_levels.md)
- [Leads in a coordinator's memory, the clients and the allocator](bugs/leads_of_memory_and_clients.md)
- [Leads in replication, the API and the upgrade](bugs/leads_of_operations.md)
- [Leads about the audit, errors and the status](bugs/leads_of_reports.md)
- [Leads of the search that were refuted](bugs/leads_of_search.md)
- [Leads on progress that gave no bug](bugs/leads_of_the_progress_review.md)
- [Leads about upgrades and recovery](bugs/leads_of_upgrades.md)
- [Connected lenders stayed idle while their borrower was cut off from the leader](bugs/lenders_wait_for_borrower_without_leader.md)
- [Workers in separate containers lent their threads to one of them](bugs/lending_crosses_container_cgroups.md)
- [Lent threads exceeded the address limit of the borrower](bugs/lent_threads_exceed_address_limit.md)
- [A later level worsened a profit beyond its tolerance](bugs/level_limit_exceeds_tolerance_with_cancelling_terms.md)
- [Coefficients with 12 digits left the next level empty](bugs/level_limit_makes_feasible_job_infeasible.md)
- [The margin of a level forces an empty train](bugs/level_margin_forces_empty_train.md)
- [A start that arrived during a level switch was accepted and lost](bugs/level_switch_drops_accepted_start.md)
- [A level switch replaced a plan with continuous variables by a worse one](bugs/level_switch_replaces_plan_with_continuous_variables.md)
- [A level switch waited for disk space without a reason](bugs/level_switch_waits_on_full_disks_without_reason.md)
- [A level that sums to 0 put the leader into an endless loop](bugs/level_that_cancels_to_zero_hangs_leader.md)
- [A model with several objectives aborts coordinators](bugs/levels_exceed_coordinator_memory.md)
- [The exports of a local solve needed a writable directory](bugs/local_exports_need_writable_directory.md)
- [A local solve that repeats its `--data-dir`](bugs/local_restart_discards_start.md)
- [A local restart drops `--audit`, `--seed` and `--name`](bugs/local_restart_drops_audit.md)
- [A local restart for a smaller gap forgot the value of an earlier level](bugs/local_restart_forgets_earlier_level.md)
- [A repeated local solve ignored `--pool-size`](bugs/local_resume_ignores_pool_size.md)
- [The kernel killed a solve in a cgroup in which one thread fits](bugs/local_solve_killed_in_cgroup.md)
- [A local solve waits for ever for the memory of its next level](bugs/local_solve_waits_for_level_memory.md)
- [A local solve on a full disk waited 120 s for a quorum](bugs/local_solve_waits_on_full_disk.md)
- [The successor of a retired local solve lost `--audit`](bugs/local_successor_drops_audit.md)
- [On several workers, the log credited the schedules of the neighbourhood search to the tree](bugs/log_credits_merged_moves_to_tree.md)
- [The log omitted the solution that ended a job](bugs/log_omits_solution_that_ends_job.md)
- [The log stated a guide's values as those of its level](bugs/log_shows_guide_bound_as_level_bound.md)
- [The log printed a fractional violation 1,024 times too large](bugs/log_shows_scaled_violation.md)
- [Long choice rows blocked the growth of a region](bugs/long_choice_rows_block_region_growth.md)
- [A long compression window gave a misleading error](bugs/long_compression_window_refused.md)
- [Costs of 17 digits missed their objective lattice](bugs/long_costs_miss_objective_lattice.md)
- [A long queue made every command slow](bugs/long_queue_slows_restart.md)
- [Explanations by a long row were quadratic](bugs/long_row_explanations_block_thread.md)
- [Fixing all columns of a long row was quadratic](bugs/long_rows_slow_fixing_heuristics.md)
- [Two loosened checks](bugs/loosened_count_and_reference.md)
- [Tests that had been loosened](bugs/loosened_tests.md)
- [The advice after a lost model could not be followed](bugs/lost_model_advice_cannot_be_followed.md)
- [A lost `BeginTerm` hides a rollback by one command](bugs/lost_term_entry_hides_rollback.md)
- [A rollback that loses a user's token is not noticed](bugs/lost_token_hides_rollback.md)
- [A lot sizing model with a large production rate stalls](bugs/lot_sizing_with_large_rate_stalls.md)
- [`free` dropped an upper bound](bugs/lp_free_after_upper_bound_drops_bound.md)
- [A reversed LP inequality absorbed the next row](bugs/lp_reversed_row_absorbs_next_row.md)
- [An LP row with the prefix `#` or `//` stayed active](bugs/lp_row_with_comment_prefix_stays_active.md)
- [Sections that the LP reader did not know](bugs/lp_scenarios_applied_to_base_model.md)
- [Typed expressions and misspelled bounds became columns](bugs/lp_typed_expression_becomes_new_column.md)
- [lp_with_free_columns_fails](bugs/lp_with_free_columns_fails.md)
- [Hundreds of contradicting sums of unbounded integers never ended](bugs/many_contradicting_sums_never_end.md)
- [Eight wagon types made message passing panic](bugs/many_vehicle_types_panic_message_passing.md)
- [Many workers hid that presolve fits into none of them](bugs/many_workers_hide_memory_shortage.md)
- [Hundreds of workers on one machine starved the coordinators](bugs/many_workers_starve_coordinators.md)
- [After a stated tolerance, a margin forces an empty train](bugs/margin_above_stated_tolerance_forces_empty_train.md)
- [The optimum of a Markov model exceeds a point that `check` accepts](bugs/markov_optimum_exceeds_checked_solution.md)
- [`--memory-limit` was exceeded without an error](bugs/memory_limit_below_minimum_gives_no_error.md)
- [A job that waited for memory preempted the next job every minute](bugs/memory_retries_preempt_other_job_every_minute.md)
- [A memory shortage passed to another job after a restore](bugs/memory_shortage_blocks_other_job_after_restore.md)
- [A memory test counted the peak of pytest](bugs/memory_test_counts_its_parent.md)
- [The rounding of a merged cost gave a false `cutoff`, a low count or a failed job](bugs/merged_costs_exclude_own_optimum.md)
- [`shunter.milp` differed from SciPy at infinity](bugs/milp_differs_from_scipy_at_infinity.md)
- [A cost total with a minimum spend gets no good solution](bugs/minimum_spend_total_prevents_good_solution.md)
- [A model that fitted only the leader's disk prevented delete](bugs/model_that_fits_only_the_leader_prevents_delete.md)
- [A member address that moves from one live process to another](bugs/moved_address_splits_cluster.md)
- [The objective lattice lost a fractional constant beside a large penalty](bugs/moved_penalty_absorbs_objective_constant.md)
- [The objective lattice lost a small cost beside a large penalty](bugs/moved_penalty_absorbs_small_cost.md)
- [The MPS bound type `PI` was refused as unknown](bugs/mps_partial_integer_bound_is_unknown.md)
- [Presolve panicked on a NaN bound](bugs/nan_panic_in_presolve.md)
- [Negative penalty columns improved the objective](bugs/negative_penalty_columns_improve_objective.md)
- [Negative shortages meet a budget below the least cost](bugs/negative_shortages_meet_infeasible_budget.md)
- [network_cut_excludes_optimum, network_cut_on_generated_rail_model](bugs/network_cut_excludes_optimum.md)
- [A new combiner took the block bound for weak](bugs/new_combiner_rates_blocks_as_weak.md)
- [A new leader promotes the learner of a revoked token](bugs/new_leader_promotes_learner_of_revoked_token.md)
- [A new start of a job with `--fix` gets 0 for an omitted constant](bugs/new_start_of_fixed_job_omits_constant.md)
- [The rounding error of an incumbent raised the bound past the optimum](bugs/noisy_incumbent_raises_lattice_bound.md)
- [objective_charges_violations_that_plan_lacks, tiny_violation_charged_but_not_listed](bugs/objective_charges_violations_that_plan_lacks.md)
- [Long names of objectives aborted a coordinator](bugs/objective_names_abort_coordinator.md)
- [A variable for the total cost left a large model without a usable bound](bugs/objective_variable_ruins_large_bound.md)
- [The error of a merged cost failed a job at an objective of 6e15](bugs/offset_shift_spans_lattice_step.md)
- [One start of an old image pauses a majority with higher terms](bugs/old_image_pauses_restarted_majority.md)
- [An omitted sum column stalled a batch model](bugs/omitted_sum_column_stalls_batch_model.md)
- [A search exceeded a stated `--memory-limit` for seconds](bugs/one_search_thread_exceeds_memory_limit.md)
- [One thread found no schedule of a weekly model](bugs/one_thread_finds_no_schedule.md)
- [Two kinds of one-thread solve depended on timing](bugs/one_thread_results_depend_on_timing.md)
- [One-thread solves differed once the tree restarted](bugs/one_thread_solve_differs_after_tree_restart.md)
- [One-thread solves differed with a gap or a start](bugs/one_thread_solve_differs_with_gap_or_start.md)
- [One thread idled for 5 s after its proof](bugs/one_thread_solve_idles_after_its_proof.md)
- [An optimal start that is 1e-6 above its lattice point stalled the job](bugs/optimal_start_beside_lattice_point_stalls.md)
- [The oracle of the tolerance rule ignored computed numbers](bugs/oracle_ignores_data_noise.md)
- [An override erased the jobs of an answering replica](bugs/override_erases_diverged_log.md)
- [An override discarded the most recent log because of one corrupt blob](bugs/override_ignores_log_with_corrupt_blob.md)
- [The override of an old image leads beside a leader with a quorum](bugs/override_of_old_image_ignores_leader.md)
- [A submit that fitted on no disk stopped a majority of the coordinators](bugs/oversized_submit_stops_equal_disks.md)
- [A job with its own plan as the start and its own objective as the cutoff ends as `cutoff`](bugs/own_plan_as_start_gives_cutoff.md)
- [Shunter refused its own solution file](bugs/own_solution_file_refused.md)
- [A job's own solution could not be fixed again if no allowance covered its rounding error](bugs/own_solution_with_short_value_cannot_be_fixed.md)
- [A job's own start hides the margin that it has spent](bugs/own_start_hides_spent_margin.md)
- [A job's own plan, as a start, is beyond its own objective as the cutoff](bugs/own_start_is_beyond_its_cutoff.md)
- [Valid gzip and bzip2 files were refused](bugs/padded_compressed_file_refused.md)
- [pandas_series_csv_refused, highs_status_line_taken_for_column](bugs/pandas_series_csv_refused.md)
- [Two concurrent removals passed the leadership back and forth](bugs/parallel_removals_exchange_leadership.md)
- [During the transfer of a large model, a small one that fitted was refused](bugs/partial_transfer_causes_false_space_refusal.md)
- [A suspended client reports a lost quorum](bugs/paused_client_reports_lost_quorum.md)
- [A few pauses of their machine ended the lending of threads](bugs/paused_machine_ends_thread_lending.md)
- [A paused replica blocks all writers of the scenario `requests`](bugs/paused_replica_blocks_all_test_writers.md)
- [A paused local solve told the user to start a worker](bugs/paused_solve_asks_for_worker.md)
- [A stated penalty charged less than the violation](bugs/penalty_is_lowered_below_violation.md)
- [A penalty on the last digit of a computed number stalled a job](bugs/penalty_on_data_noise_stalls_job.md)
- [The trials of a default penalty overran `--time-limit`](bugs/penalty_trials_overrun_time_limit.md)
- [PuLP and Pyomo lose a finished plan if the disk of `violations` is full](bugs/plugin_loses_plan_after_disk_error.md)
- [Large constants and fixed integers cut off the optimum in PuLP and Pyomo](bugs/plugins_large_decimal_constant_cuts_off_optimum.md)
- [The plugins passed on estimates as duals](bugs/plugins_pass_on_estimated_duals.md)
- [`count` refused fixed continuous columns](bugs/plugins_refuse_count_of_integer_model.md)
- [A better start removed the best solution of the search from the pool](bugs/pool_loses_incumbent_replaced_by_start.md)
- [One `pool` request aborted two coordinators](bugs/pool_request_aborts_coordinators.md)
- [A solution that `pool` omits takes the slot of another (open)](bugs/pool_slot_of_omitted_solution.md)
- [A job with a postponed restart is shown as retired, and cannot be exported](bugs/postponed_job_is_shown_as_retired.md)
- [A client's power loss erases its commit mark](bugs/power_loss_erases_commit_mark.md)
- [A capacity with 11 or 12 digits failed a facility job](bugs/precise_capacity_fails_facility_job.md)
- [Presolve underestimated the error of scaling a row](bugs/presolve_caps_scaling_error.md)
- [A leaf closed on a completion that was worse than its presolved bound](bugs/presolve_drops_margin_at_epoch_times.md)
- [Loading and presolve exceeded a stated `--memory-limit`](bugs/presolve_exceeds_memory_limit.md)
- [Rounding errors of presolve changed optima and counts from 1e11 on](bugs/presolve_rounds_large_numbers.md)
- [Probing cuts ignored their timeout on one thread](bugs/probing_cuts_stall_one_thread_solve.md)
- [A typed product of a name with an index in parentheses became a column](bugs/product_of_indexed_name_becomes_column.md)
- [A proven optimum in cents ended as `gap_limit`](bugs/proven_optimum_in_cents_ends_as_gap_limit.md)
- [PuLP 3 dropped a decimal side that was no integer](bugs/pulp_decimal_side_is_dropped.md)
- [The decimal subtraction of the PuLP 3 plugin cut off the optimum](bugs/pulp_decimal_subtraction_turns_error_into_margin.md)
- [A failed write of PuLP's `NAME-pulp.sol` names no job](bugs/pulp_keep_files_error_names_no_job.md)
- [PuLP got no duals for a linear program with a stated penalty](bugs/pulp_omits_duals_of_relaxed_program.md)
- [PuLP 4 reported `GapLimit` for a plan beyond the cutoff](bugs/pulp_reports_gap_limit_beyond_cutoff.md)
- [In PuLP 3, a member of an SOS replaced another variable with its name](bugs/pulp_set_member_replaces_namesake.md)
- [The solve of a Pyomo block does not round the fixed integers of its parent](bugs/pyomo_block_keeps_unrounded_fixed_integer.md)
- [A parameter such as 2/3 cut off the optimum in Pyomo](bugs/pyomo_computed_parameter_cuts_off_optimum.md)
- [Pyomo constraints with equal names were refused](bugs/pyomo_constraints_with_equal_names.md)
- [A count omitted the variables that have no coefficient](bugs/pyomo_count_omits_unreferenced_variables.md)
- [A Pyomo variable with a discrete domain was solved as continuous](bugs/pyomo_discrete_domain_solved_as_continuous.md)
- [Variables that Pyomo's writer omits, and values that the plugins replaced](bugs/pyomo_fixed_variables_missing_from_solution.md)
- [After Ctrl-C, each further Pyomo solve raises `AssertionError`](bugs/pyomo_interrupt_breaks_later_solves.md)
- [A Pyomo variable's label depends on the other variables](bugs/pyomo_label_depends_on_other_variables.md)
- [The Pyomo plugin takes a large computed number as typed](bugs/pyomo_large_computed_number_counts_as_typed.md)
- [A row with a long side still expands a named expression at each use](bugs/pyomo_long_side_expands_shared_expression.md)
- [A Pyomo quotient of timestamps kept its binary error](bugs/pyomo_microsecond_quotient_keeps_binary_error.md)
- [Timestamps with microseconds cut off the optimum in Pyomo](bugs/pyomo_microsecond_timestamps_cut_off_optimum.md)
- [Names that the plugins wrote and the readers refused](bugs/pyomo_names_give_bad_file.md)
- [Pyomo's `options_string` converted job ids, names and paths to numbers](bugs/pyomo_options_string_converts_text.md)
- [A quotient of epoch times cut off the optimum in Pyomo](bugs/pyomo_quotient_of_epoch_times_cuts_off_optimum.md)
- [Pyomo refused `fix` after `Var.fix` changed a value](bugs/pyomo_refixed_variable_refuses_fix.md)
- [The Pyomo plugin raises an exception for a row without an `expr`](bugs/pyomo_refuses_row_without_expression.md)
- [The Pyomo plugin computes a side from a fixed integer's unrounded value](bugs/pyomo_side_uses_unrounded_fixed_integer.md)
- [A Pyomo variable with the label of an SOS got no value](bugs/pyomo_sos_label_hides_variable.md)
- [A start gave one Pyomo index the value of another](bugs/pyomo_start_guesses_shared_label.md)
- [Pyomo's `timelimit` lost to the solver's options](bugs/pyomo_timelimit_loses_to_solver_options.md)
- [A Pyomo variable removed the dual of a constraint](bugs/pyomo_variable_hides_dual_of_row.md)
- [The Pyomo plugin walks a named expression once for each use](bugs/pyomo_walks_shared_expression_for_each_use.md)
- [Pyomo patterns were matched against lossy labels](bugs/pyomo_wildcard_skips_rows_with_colliding_labels.md)
- [A Python client forgot a job that it had listed or awaited](bugs/python_client_forgets_listed_or_awaited_job.md)
- [The Python client waited for ever on a silent connection](bugs/python_client_hangs_on_silent_connection.md)
- [A credential file that does not load ended a running Python client](bugs/python_client_raises_on_unloadable_credentials.md)
- [A Python solve on a cluster lacked the local one's handling of files and options](bugs/python_cluster_solve_skips_path_checks.md)
- [Python mappings that the solution reader misread](bugs/python_mapping_misread.md)
- [The Python client kept commit marks below the working directory](bugs/python_marks_use_relative_directory.md)
- [The check of an output path raises a plain `OSError`](bugs/python_path_check_raises_os_error.md)
- [The Python client held a socket for each request at a paused replica](bugs/python_probes_exhaust_file_descriptors.md)
- [Python refused a `cluster.toml` with a byte order mark](bugs/python_refuses_cluster_file_with_bom.md)
- [A committed write was reported as `unauthorized`](bugs/python_reports_committed_write_as_unauthorized.md)
- [Python reset the mode of a row file](bugs/python_row_file_loses_permissions.md)
- [A local Python solve deletes its solution if the first solution file does not fit](bugs/python_solve_deletes_first_solution.md)
- [A local Python solve deleted its solution after an error](bugs/python_solve_deletes_state_after_disk_error.md)
- [A repeated Python solve with a smaller gap was reported as optimal, without a warning](bugs/python_solve_drops_submit_warnings.md)
- [A standard stream as an output replaced the log file](bugs/python_stdout_output_replaces_log_file.md)
- [The upgraded Python client could not repeat a submit of 0.3.0](bugs/python_upgrade_refuses_repeated_submit.md)
- [`start=result.values` was a partial start](bugs/python_values_omit_zeros_of_reference.md)
- [Python's `wait_for_job` could return a running job](bugs/python_wait_returns_running_job.md)
- [The files of pzstd were taken for text](bugs/pzstd_file_is_not_read.md)
- [A small LP file kept a parser busy for minutes](bugs/quadratic_lp_line_blocks_all_submits.md)
- [The fault checker reported a job with a deadline as overtaking](bugs/queue_check_ignores_deadline.md)
- [Every attempt of a `replica add` was refused, and the replica became a voter](bugs/queued_refusal_overrides_replica_add.md)
- [A raised cluster version stopped the admission of workers](bugs/raised_version_stops_admission.md)
- [A strict rule solved large components in rational arithmetic](bugs/rational_completion_of_large_component_stalls_job.md)
- [A job was `queued` 4.4 s after its deadline](bugs/read_shows_job_past_its_deadline.md)
- [`/readyz` succeeded on a replica that had missed a restore](bugs/readyz_succeeds_after_missed_restore.md)
- [A worker that reconnected inherited the exclusion of its neighbour](bugs/reconnecting_worker_inherits_exclusion.md)
- [After `sudo shunter recover`, the replica could not start](bugs/recover_as_root_blocks_start.md)
- [The reduced lattice basis stalls small goal programs](bugs/reduced_basis_stalls_goal_program.md)
- [`duals` subtracted the change penalty from a variable that had increased](bugs/reduced_cost_has_wrong_change_penalty.md)
- [A shortage of space frees no superseded root state](bugs/refusal_keeps_superseded_blobs.md)
- [A job stalled on disks that only their log had filled](bugs/refused_blob_never_compacts_log.md)
- [Refused deletes bypassed the limit of the log on full disks](bugs/refused_deletes_bypass_full_disk_log_limit.md)
- [A refused membership change was reported as a failure](bugs/refused_membership_change_is_failure.md)
- [A refused submit keeps a deleted model on the leader](bugs/refused_replan_retains_deleted_model.md)
- [`replica add` was refused, and then took effect](bugs/refused_replica_add_takes_effect.md)
- [A refused resume did not say how to get the stored solution](bugs/refused_resume_omits_recover.md)
- [A refused solve converts the directory of an earlier version](bugs/refused_solve_converts_directory.md)
- [Refused submits use up the space reserve](bugs/refused_submits_exhaust_space_reserve.md)
- [The solution that refuted a guide was lost](bugs/refuted_guide_loses_better_plan.md)
- [A refuted job reported its objective as its bound](bugs/refuted_job_reports_objective_as_bound.md)
- [The upgrade skipped a job that 0.3.0 had retired after a refuted leaf](bugs/refuted_job_skips_upgrade_check.md)
- [A refuted leaf left the bounds of the other levels](bugs/refuted_leaf_keeps_bound_of_other_level.md)
- [A rehearsed restore pauses the running cluster](bugs/rehearsed_restore_pauses_running_cluster.md)
- [A pattern matched the generated number of a row](bugs/relax_rows_matches_generated_row_number.md)
- [Each violated row earned a discount](bugs/relax_rows_prefers_more_violated_rows.md)
- [A feasibility tolerance kept the least violation from being proven](bugs/relax_rows_with_tolerance_never_ends.md)
- [The default penalty raised the cost of a rounded model](bugs/relax_rows_worsens_feasible_rounded_model.md)
- [`duals --relaxation` gave a relaxed row a dual above its penalty](bugs/relaxation_dual_exceeds_penalty.md)
- [`duals --relaxation` solved a model with rounded sides](bugs/relaxation_duals_use_rounded_sides.md)
- [Relaxed demand rows stalled the bound of a lot-sizing model](bugs/relaxed_demand_rows_stall_bound.md)
- [A feasible model with all rows relaxed kept its root bound](bugs/relaxed_lot_sizing_keeps_root_bound.md)
- [An LP with large penalties ended as `failed` at its optimum](bugs/relaxed_lp_fails_at_its_optimum.md)
- [The release of a guest ends the offer of its own job](bugs/release_of_guest_ends_offer_of_other_job.md)
- [Over slow links, the leader with the highest id could not be removed](bugs/removed_leader_wins_its_handover.md)
- [A test required an improvement of a local optimum](bugs/repair_test_ends_at_local_optimum.md)
- [A start whose repair ended the job was reported as `ignored`](bugs/repair_that_ends_its_job_is_ignored.md)
- [A repaired start beat the optimum by using the tolerance](bugs/repaired_start_gains_from_tolerance.md)
- [A repaired start stayed `pending`](bugs/repaired_start_stays_pending.md)
- [A repaired start that ties the current level was not the plan](bugs/repaired_start_that_ties_is_not_the_plan.md)
- [A repeated `solve` with `--fix` reported its accepted start as violated](bugs/repeated_fixed_solve_ignores_accepted_start.md)
- [Distinct columns of a gurobipy file were merged](bugs/repeated_labels_merge_gurobi_columns.md)
- [A one-thread solve waited for a checkpoint at each repeated optimum](bugs/repeated_optimum_waits_for_checkpoints.md)
- [A repeated proof contradicted the stored optimum, and `solve` printed that optimum](bugs/repeated_proof_confirms_contradicted_optimum.md)
- [A repeated proof replaced a plan that `check` accepts with a worse one](bugs/repeated_proof_replaces_checked_plan_with_worse.md)
- [The repeated proof used another default penalty](bugs/repeated_proof_uses_other_default_penalty.md)
- [A second restore waited for running replicas](bugs/repeated_restore_waits_without_cause.md)
- [Repeating a solve of 6533434 with its own `--start` ended as `failed`](bugs/repeated_start_fails_upgraded_solve.md)
- [The retry of a submit was refused, because its model counted twice](bugs/repeated_submit_counts_its_model_twice.md)
- [A repeated submit ignored options without a warning](bugs/repeated_submit_drops_limits_silently.md)
- [A repeated submit dropped its new start](bugs/repeated_submit_drops_start.md)
- [A repeated submit did not return a lost model](bugs/repeated_submit_leaves_model_lost.md)
- [A repeated submit reported another start](bugs/repeated_submit_misreports_start.md)
- [Sums in a model file were binary](bugs/repeated_terms_leave_rounding_residue.md)
- [Healthy workers refuted a correct count](bugs/repetition_refutes_correct_count.md)
- [A replacement blocks the solutions of another job](bugs/replace_blocks_solutions_of_other_job.md)
- [`--replace` missed the last plan of a guide](bugs/replace_misses_last_plan_of_guide.md)
- [After a worker restart, the tree of a large job was never searched again](bugs/replaced_worker_never_searches.md)
- [A replaced worker returns to its job beyond `--max-threads` (open)](bugs/replaced_worker_returns_beyond_max_threads.md)
- [`--replace` started from an older plan than the replaced job's last](bugs/replacement_starts_from_outdated_plan.md)
- [Repeated submits that were refused, or silently kept the job's limits](bugs/replanning_retry_refused_after_upgrade.md)
- [`replica add` failed at a round trip of 0.8 s](bugs/replica_add_fails_over_slow_link.md)
- [A replica continues without a task that has panicked](bugs/replica_ignores_task_panic.md)
- [A replica writes into the next directory at its path](bugs/replica_writes_into_recreated_directory.md)
- [report_after_restart_compares_with_wrong_plan](bugs/report_after_restart_compares_with_wrong_plan.md)
- [The report compared the plan with a later start](bugs/report_compares_with_later_start.md)
- [The report of a scenario compared with an intermediate plan](bugs/report_compares_with_superseded_start.md)
- [A report mixed two solutions](bugs/report_mixes_two_solutions.md)
- [A report omitted the change of a fixed variable that is in no row](bugs/report_omits_fixed_variable_without_rows.md)
- [One request could exhaust a coordinator's memory](bugs/request_exhausts_coordinator_memory.md)
- [All users shared the request ids](bugs/request_id_of_other_user_decides_outcome.md)
- [Writes that took effect twice, or were reported wrongly](bugs/request_ids.md)
- [A space check counted the reserve as free during its resize](bugs/reserve_resize_passes_space_check.md)
- [An infeasible model had endless infeasible leaves](bugs/restart_admits_ray_of_infeasible_leaves.md)
- [A node that restarted itself lost a SIGTERM](bugs/restart_loses_sigterm.md)
- [A restarting worker loses SIGTERM if it is process 1 of a container](bugs/restart_of_container_process_loses_sigterm.md)
- [A restart of an empty replica blocked a restore](bugs/restart_of_empty_replica_blocks_restore.md)
- [A restart of an unemptied replica blocks a restore](bugs/restart_of_unemptied_replica_blocks_restore.md)
- [The restart of an upgraded job published a worse plan than an accepted start](bugs/restart_omits_accepted_start.md)
- [One restart of three workers stops the elastic dives](bugs/restarted_workers_stop_elastic_dives.md)
- [Restarting followers bypassed the space check](bugs/restarting_followers_bypass_space_check.md)
- [A restore during an election erased a running cluster](bugs/restore_during_election_erases_cluster.md)
- [`recover --restore` failed on a full disk](bugs/restore_fails_on_full_disk.md)
- [A restore from a damaged backup erased the intact disks](bugs/restore_of_damaged_backup_erases_intact_disks.md)
- [A rehearsed restore erases the commit mark of the real cluster](bugs/restore_rehearsal_erases_commit_mark.md)
- [A power loss after a restore destroys the restored cluster](bugs/restored_blobs_are_never_synced.md)
- [A restored decomposition stayed idle](bugs/restored_decomposition_stays_idle.md)
- [A restored replica stays without a leader, and logs no refusal](bugs/restored_replica_stays_without_leader.md)
- [`resume` of a retired job changed an unrelated job](bugs/resume_changes_job_with_reused_request_id.md)
- [`resume` or a worker restart discarded the whole tree](bugs/resume_discards_tree.md)
- [A local solve offered its directory before it was synced](bugs/resume_hint_before_sync.md)
- [The log of a Python solve named a removed directory](bugs/resume_hint_names_deleted_directory.md)
- [No `resume` returned to an unproven level after `gap_limit`](bugs/resume_never_returns_to_unproven_level.md)
- [`resume` of a retired job ignored three options](bugs/resume_of_retired_job_drops_options.md)
- [`resume` turned a refuted proof into `optimal`](bugs/resume_turns_refuted_proof_into_optimal.md)
- [A level that had begun never tried a later start](bugs/resumed_level_never_tries_partial_start.md)
- [A resumed local solve lost a part of its time limit](bugs/resumed_solve_loses_time_limit.md)
- [A resumed successor reported no allowances](bugs/resumed_successor_hides_allowances.md)
- [An integer total cost, or one with a further row, left a large model without a usable bound](bugs/retained_total_cost_ruins_large_bound.md)
- [The retry of a membership change failed, although the change took effect](bugs/retried_membership_change_fails.md)
- [A repeated request fails after the deletion of its job](bugs/retry_after_delete_changes_outcome.md)
- [The repeated submit of a retired job applies its relations again](bugs/retry_of_retired_submit_replaces_again.md)
- [A reused space check let a model stop both followers](bugs/reused_space_check_stops_followers.md)
- [A revoked token completes a membership change](bugs/revoked_token_completes_replica_add.md)
- [A revoked token gets `no_quorum`, and its `wait` never ends](bugs/revoked_token_reports_no_quorum.md)
- [A job with a very deep tree ran for minutes past its time limit](bugs/revoking_leaves_of_deep_tree_hangs.md)
- [Coordinators that run as root never see a full ext4 disk](bugs/root_counts_unusable_ext4_blocks.md)
- [Root cuts froze the bound of a small timetable](bugs/root_cuts_freeze_bound_of_timetable.md)
- [The root's dives delayed the tree of a resumed job](bugs/root_dives_delay_resumed_tree.md)
- [The write rate of a long job doubled within an hour](bugs/root_states_fill_the_disks.md)
- [`sudo shunter rotate` leaves the old token valid](bugs/rotate_as_root_keeps_old_token.md)
- [The replaced cluster token completes a write after `rotate 3`](bugs/rotated_token_completes_write.md)
- [A credential rotation stopped workers for good under systemd](bugs/rotation_stops_worker_for_good.md)
- [A rounded blend took minutes, and its optimum varied](bugs/rounded_blend_takes_minutes.md)
- [Rounded costs ended the conflict-driven search short of its proof](bugs/rounded_costs_retire_clause_search.md)
- [The bound passed an optimum whose values cancel](bugs/rounded_exact_optimum_closes_leaf.md)
- [Rounded fixings erased a real shortage](bugs/rounded_fixing_erases_real_shortage.md)
- [Rounded fixings made a job `infeasible` or `failed`](bugs/rounded_fixings.md)
- [Probabilities with 9 digits ended a Markov model as `failed`](bugs/rounded_probabilities_fail_maintenance_job.md)
- [The re-solve of an inexact solution blocked workers](bugs/rounded_start_freezes_every_worker.md)
- [A small model with continuous costs of 1e15 got no proof](bugs/rounding_at_large_values_prevents_proof.md)
- [A later plan's rounding error improved an earlier level, and emptied the next one](bugs/rounding_error_improves_earlier_level.md)
- [A row that is missed by 1e-17 stalls a small job (open)](bugs/row_missed_by_rounding_error_stalls.md)
- [A row with many slacks made each sweep quadratic](bugs/row_with_many_slacks_blocks_message_passing.md)
- [One name in two encodings was two columns](bugs/same_name_in_two_encodings_is_two_columns.md)
- [A row of integer variables that a point missed by 1e-15 kept the root open](bugs/scaled_integer_row_never_closes.md)
- [An `and` constraint hid that SCIP had omitted a constraint from an MPS file](bugs/scip_and_constraint_hides_omitted_constraint.md)
- [Two variables of a SCIP file with one name are merged (open)](bugs/scip_columns_with_one_name_are_merged.md)
- [An MPS file of SCIP with a row without a finite side is refused (open)](bugs/scip_file_with_free_row_is_refused.md)
- [A file in which SCIP had omitted a constraint was solved without it](bugs/scip_omits_constraints_silently.md)
- [Workers and a local search aborted under `ulimit -v` or `ulimit -d`](bugs/search_aborts_under_address_limit.md)
- [On a full disk, only the first `delete` frees space](bugs/second_delete_frees_nothing_on_full_disk.md)
- [When the disks filled a second time, a repeated submit was refused](bugs/second_full_disk_refuses_existing_job.md)
- [The second successor of a job with a violation below 1e-9 lacks its later levels](bugs/second_successor_with_tiny_violation_loses_plan.md)
- [PuLP's `sequentialSolve` ended as `infeasible`](bugs/sequential_solve_excludes_own_solution.md)
- [An unbounded job never ended if its ray gained little](bugs/shallow_ray_never_ends.md)
- [A worker waited for a fetch that another had dropped](bugs/shared_cache_worker_waits_for_dropped_fetch.md)
- [Threads that shared a plugin's solver got each other's results](bugs/shared_pulp_solver_mixes_results.md)
- [A fixed 0.5 was violated and amplified beside a long fixing](bugs/short_fixing_is_amplified.md)
- [Short-lived workers kept a trivial schedule for good](bugs/short_lived_workers_keep_trivial_schedule.md)
- [Workers that lived less than 90 s never searched a large job](bugs/short_lived_workers_never_start_window_tree.md)
- [A side above 2^53 is rounded, which makes a feasible model `infeasible`](bugs/side_above_exact_integers_is_rounded.md)
- [A signed number in a name changed the optimum of SCIP's LP file](bugs/signed_number_in_scip_name_changes_optimum.md)
- [SIGTERM lost up to 40 s of the decomposition](bugs/sigterm_loses_decomposition_results.md)
- [The bound of a slack excluded the largest activity](bugs/slack_bound_excludes_largest_activity.md)
- [A slow download keeps another job from its next level](bugs/slow_download_starves_level_switch.md)
- [A blob never crossed a link with a low rate](bugs/slow_link_never_replicates_blob.md)
- [Slow links delayed requests beyond 10 s, and `bootstrap` failed](bugs/slow_links_delay_requests.md)
- [Slow links between all replicas refused every write](bugs/slow_links_refuse_all_writes.md)
- [A worker waited for a slow peer although the leader was idle](bugs/slow_peer_delays_healthy_workers.md)
- [A start whose check outlasted its request was ignored](bugs/slow_start_check_is_ignored.md)
- [A solution that took over 4.2 s to send was never committed](bugs/slow_uplink_never_commits_solution.md)
- [One slow upload blocks the duals and reports of other users](bugs/slow_upload_blocks_duals.md)
- [A worker with a slow link keeps other jobs from their models](bugs/slow_worker_blocks_other_transfers.md)
- [A slow worker kept the root while healthy workers had no node](bugs/slow_worker_keeps_root_after_other_restarts.md)
- [A coefficient below 0.001 left the next level empty](bugs/small_coefficient_makes_later_level_infeasible.md)
- [The bound passed the optimum by the uncorrected deviation of long costs](bugs/small_cost_deviation_lifts_bound.md)
- [Tie-breaking costs kept mas74 and mas76 from the dense engine](bugs/small_costs_disable_dense_engine.md)
- [A small start file exhausted the coordinators](bugs/small_csv_start_aborts_quorum.md)
- [A small integer model named no conflict](bugs/small_integer_model_names_no_conflict.md)
- [A small job waited for the trivial solutions of all queued jobs](bugs/small_job_waits_for_trivial_solutions.md)
- [A coordinator with less memory refused a request that had committed](bugs/smaller_coordinator_refuses_committed_request.md)
- [A restart for a smaller gap chose another default penalty](bugs/smaller_gap_changes_default_penalty.md)
- [A smaller gap replaced a plan of an earlier version with a worse one](bugs/smaller_gap_replaces_checked_plan_with_worse.md)
- [A restart for a smaller gap warned about positional names](bugs/smaller_gap_warns_about_positional_names.md)
- [A snapshot exceeds the reserve on full disks](bugs/snapshot_exceeds_reserve_on_full_disks.md)
- [A snapshot hides that a log lacks a committed entry](bugs/snapshot_hides_diverged_disk.md)
- [Options that a repeated local solve could not honor](bugs/solution_file_overwrites_reference_of_resume.md)
- [A flood of solutions held the loop of a worker](bugs/solution_flood_blocks_worker_loop.md)
- [A large coefficient turned the tolerance into a large gain](bugs/solution_gains_from_tolerance_in_cost_row.md)
- [A message above the frame limit was repeated for ever](bugs/solution_over_frame_limit_never_commits.md)
- [A solution whose fixed value has moved beyond its bound could not be fixed again](bugs/solution_with_fixing_beyond_bound_cannot_be_fixed.md)
- [The solution of a job that has moved a fixed value could not be fixed again](bugs/solution_with_moved_fixing_cannot_be_fixed.md)
- [A client followed a job id through a restore](bugs/solve_prints_other_models_result_after_restore.md)
- [A solver's name with an unbalanced bracket was refused](bugs/solver_name_with_unbalanced_bracket_refused.md)
- [A line of the MPS section `SOS` was a member if it could be one, and otherwise a header](bugs/sos_line_misread_as_header_or_member.md)
- [sos_member_with_tab_becomes_header](bugs/sos_member_with_tab_becomes_header.md)
- [Missing limits of the model readers](bugs/sos_name_multiplies_memory.md)
- [Over slow links, an update with a start never committed through a follower](bugs/space_checks_time_out_forwarded_start.md)
- [The search of a speed profile quarantined leaves](bugs/speed_profile_quarantines_leaves.md)
- [The admission of a dead process restarted a healthy voter](bugs/stale_admission_restarts_needed_voter.md)
- [One outdated credential file blocked the clients](bugs/stale_credential_on_one_replica_blocks_clients.md)
- [A stale poll reply restarts a replica that has passed the barrier](bugs/stale_poll_restarts_admitted_replica.md)
- [A leader with an outdated token refused all clients](bugs/stale_token_on_the_leader_refuses_clients.md)
- [A worker carried the state of a lost job into another one](bugs/stale_worker_ends_reused_job_id_as_optimal.md)
- [The notice of a stall hid that of an unproven level](bugs/stall_detail_hides_unproven_level.md)
- [`--stall-time` never stopped the proof of an earlier level](bugs/stall_time_ignored_with_unproven_level.md)
- [A worker whose cache disk stalled kept its job without working on it](bugs/stalled_cache_disk_blocks_job.md)
- [A learner with a stalled disk was never removed](bugs/stalled_learner_is_never_removed.md)
- [A stalled stderr prevented the handover](bugs/stalled_log_file_prevents_handover.md)
- [A stalled retry refused a committed submit](bugs/stalled_retry_refuses_committed_write.md)
- [A start below the bound failed a job whose worker had just started](bugs/start_below_bound_fails_resumed_job.md)
- [A start changed the optimum of a later level](bugs/start_changes_optimum_of_later_level.md)
- [With `--relax-rows`, a start changes the optimum of a feasible model](bugs/start_changes_optimum_of_relaxed_feasible_model.md)
- [A start decides the status of a model that is infeasible by 1e-30 (open)](bugs/start_decides_status_of_barely_infeasible_model.md)
- [A start for an earlier level failed a stopped job](bugs/start_fails_stopped_job_with_levels.md)
- [A start gets a stated tolerance again, which gives a false cutoff](bugs/start_gets_stated_tolerance_again.md)
- [A start improves the optimum of a model with share limits](bugs/start_improves_optimum_of_share_limits.md)
- [A start kept a gain of up to one optimality tolerance](bugs/start_keeps_small_gain.md)
- [With a tolerance of 0, `--relax-rows` keeps a violation of 1e-16 in a feasible model (open)](bugs/start_keeps_tiny_violation_of_feasible_model.md)
- [A start turned a violation of 1e-16 into 0](bugs/start_rounds_violation_to_zero.md)
- [A start that committed beside a worker's solution skipped the pool](bugs/start_skips_pool_during_commit.md)
- [A start that has spent the margin of a costly level forces an empty train](bugs/start_spends_margin_of_costly_level.md)
- [A start that improved a large integral level by 1 counted as a tie](bugs/start_that_improves_large_level_counts_as_tie.md)
- [A start that has spent a margin forces an empty train](bugs/start_with_spent_margin_forces_empty_train.md)
- [A start with a suboptimal continuous value stalled the job](bugs/start_with_suboptimal_continuous_value_stalls.md)
- [A stated tolerance counts as a spent margin](bugs/stated_tolerance_counts_as_spent_margin.md)
- [`status` exits with 0 for a failed job](bugs/status_of_failed_job_exits_with_zero.md)
- [The command line printed "uncovered: 0 (proven)" for a plan that leaves a train uncovered](bugs/status_text_hides_plan_value_of_level.md)
- [A stopped completion still built two LPs](bugs/stopped_completion_builds_two_lps.md)
- [A stopped replica counted as having space, so the last reserve was used up](bugs/stopped_replica_counts_as_having_space.md)
- [A stopped `up` left `processes.json`](bugs/stopped_up_keeps_processes_file.md)
- [The default penalty of an earlier version keeps a job above the optimum of a new one](bugs/stored_default_penalty_raises_cost.md)
- [The stored options of jobs aborted all coordinators](bugs/stored_patterns_abort_all_coordinators.md)
- [`stream_incumbents` omitted plans that changed no objective](bugs/stream_incumbents_omits_guide_plans.md)
- [A strict inequality in an indicator on integer columns was undone](bugs/strict_indicator_on_integers_is_undone.md)
- [A completion of least violation ignored the costs](bugs/strict_row_changes_optimum_of_rounded_transport.md)
- [A strict row kept an unrelated search from ending](bugs/strict_row_makes_unrelated_search_endless.md)
- [Under `ulimit -v`, an admitted submit ends the coordinator after a `duals`](bugs/submit_after_duals_aborts_coordinator.md)
- [Under `ulimit -v` or `ulimit -d`, admitted submits still ended the coordinator](bugs/submits_beside_duals_abort_coordinator.md)
- [A submitter could resume the retired job of another user](bugs/submitter_resumes_retired_job_of_other_user.md)
- [A successor proves the wrong optimum for which its job was retired](bugs/successor_keeps_wrong_solution.md)
- [The successor of a refuted job lost its objective levels](bugs/successor_of_refuted_job_loses_levels.md)
- [The successor of a refuted job got allowances a second time](bugs/successor_of_refuted_job_widens_rows.md)
- [The pool of a successor kept the wrong solutions of its retired job](bugs/successor_pool_keeps_wrong_solutions.md)
- [A start makes a successor optimal with a needless violation](bugs/successor_start_skips_feasibility_guide.md)
- [The successor of a job with a violation below 1e-9 lacks its later levels](bugs/successor_with_tiny_violation_loses_plan.md)
- [A solve without `--data-dir` deleted its pool without a warning](bugs/temporary_solve_deletes_pool_silently.md)
- [One start of an old image makes it overrule the majority](bugs/term_skip_lets_old_image_overrule_majority.md)
- [The thread count changed the optimum of a blend](bugs/thread_count_changes_optimum_of_blend.md)
- [A thread that does not fit `ulimit -v` still aborts a worker, or fails its job](bugs/thread_start_fails_under_address_limit.md)
- [A number with two shortest decimals was read as the other one](bugs/tie_of_shortest_decimals_changes_number.md)
- [Root heuristics solved the same point again and again](bugs/tied_solutions_stall_root_heuristics.md)
- [`--time-limit` did not limit the LPs of a default penalty](bugs/time_limit_does_not_interrupt_penalty_lp.md)
- [The time limit ran while the last worker was silent](bugs/time_limit_runs_while_workers_are_cut_off.md)
- [A violation below 1e-9 changed the optimum of a feasible model](bugs/tiny_violation_changes_optimum_of_feasible_model.md)
- [A start with a violation of 2e-10 lowers the optimum of a feasible blend](bugs/tiny_violation_of_blend_lowers_optimum.md)
- [A reservoir plan with integer volumes enumerated its ties](bugs/tolerance_cover_stalls_integer_volumes.md)
- [Further forms of a total cost left a large model without a usable bound](bugs/total_cost_variants_ruin_large_bound.md)
- [The trivial solutions of compressed models end the coordinator](bugs/trivial_solutions_exceed_coordinator_memory.md)
- [`resume` proves a wrong optimum for a job of 0.2.0 that 0.3.0 has retired](bugs/twice_upgraded_job_resumes_altered_model.md)
- [Two tests of processor time once failed in CI](bugs/two_ci_failures_without_a_cause.md)
- [Parentheses that are typed into an LP file of Gurobi became columns](bugs/typed_parentheses_in_gurobi_file_become_columns.md)
- [An unbounded job with a cutoff ended undecided](bugs/unbounded_job_with_cutoff_between_lattice_points.md)
- [Jobs with an unbounded relaxation did not end](bugs/unbounded_relaxation_never_ends.md)
- [Six event times without an upper bound left a large model without any bound](bugs/unbounded_time_columns_leave_large_model_without_bound.md)
- [A disk that was not emptied cancelled a restore](bugs/unemptied_disk_cancels_restore.md)
- [A repeated solve failed if only `--fix` bounded an indicator](bugs/unfixed_check_fails_stored_job.md)
- [`outcome_unknown` of an HTTP submit names a generated request id](bugs/unknown_submit_names_generated_id.md)
- [An I/O error on one blob made the whole directory unreadable](bugs/unreadable_blob_hides_all_jobs.md)
- [A level of 2e13 ended as `failed`, 10 above its bound](bugs/unreduced_search_misses_lattice_of_large_level.md)
- [Unrelated rows delay the status `infeasible` by 10 s](bugs/unrelated_rows_delay_infeasible_status.md)
- [A start that cannot be repaired delayed each later one](bugs/unrepairable_start_delays_later_start.md)
- [A worker whose threads did not stop went on as healthy](bugs/unstoppable_thread_keeps_worker_core.md)
- [Three ordinary files were refused](bugs/unused_column_named_like_keyword_refused.md)
- [Unused overtime removes the margin for a tie](bugs/unused_overtime_removes_tie_margin.md)
- [`up` on a copy announces the original cluster](bugs/up_announces_nodes_that_exit.md)
- [`up` deleted the process ids of running nodes](bugs/up_deletes_ids_of_running_nodes.md)
- [`up` cannot start after a submit has filled its disk](bugs/up_exits_if_replica_lacks_space.md)
- [`up` waits silently on a full disk](bugs/up_waits_silently_on_full_disk.md)
- [A change of limits waits for the restarts of an upgrade](bugs/update_waits_for_upgrade_restart.md)
- [The upgrade's check of one solution blocks all jobs of earlier versions](bugs/upgrade_check_of_solution_blocks_all_jobs.md)
- [A level switch deadlocks with the upgrade of its job](bugs/upgrade_deadlocks_level_switch.md)
- [After the rise of the cluster version, `jobs` waited for every stored model](bugs/upgrade_delays_job_list.md)
- [The upgrade discarded the tree of a job with a scaled row](bugs/upgrade_discards_tree_of_scaled_row.md)
- [The upgrade of a job discarded valid results, and missed an indicator's side](bugs/upgrade_discards_valid_rounded_solution.md)
- [The upgrade kept an inexact lattice if the incumbent was far from the bound](bugs/upgrade_judges_lattice_at_poor_incumbent.md)
- [The upgrade kept a block bound that a rounded constant had raised](bugs/upgrade_keeps_block_bound_of_rounded_constant.md)
- [The upgrade kept four kinds of false bounds and cutoffs](bugs/upgrade_keeps_bound_of_rounded_lattice.md)
- [The upgrade kept a false `cutoff` that rested on a row's rounding error](bugs/upgrade_keeps_cutoff_of_rounded_row.md)
- [The upgrade kept a false `infeasible` of a fixed plan with a relaxed row](bugs/upgrade_keeps_infeasible_fixed_plan.md)
- [The upgrade keeps a wrong optimum if a second equation links the penalty to the slack](bugs/upgrade_keeps_lattice_of_linked_penalty.md)
- [The upgrade kept the lattice of a refused fixing](bugs/upgrade_keeps_lattice_of_refused_fixing.md)
- [The upgrade kept a wrong optimum if a scaled equation or an inequality linked the penalty](bugs/upgrade_keeps_lattice_of_scaled_penalty.md)
- [A job of 0.2.0 stays `optimal` beyond an integer's bound (open)](bugs/upgrade_keeps_optimum_beyond_integer_bound.md)
- [A job of 0.2.0 stays `optimal` although its file has allowances](bugs/upgrade_keeps_optimum_of_model_with_allowances.md)
- [The upgrade keeps an optimum of 0.2.0 that gains from rounding errors](bugs/upgrade_keeps_optimum_that_gains_from_rounding.md)
- [The upgrade kept an optimum of 0.2.0 beyond its cutoff](bugs/upgrade_keeps_point_beyond_cutoff.md)
- [The upgrade keeps results that a rounded objective constant made wrong](bugs/upgrade_keeps_result_of_rounded_constant.md)
- [The upgrade kept results that rounded costs made wrong](bugs/upgrade_keeps_result_of_rounded_costs.md)
- [The upgrade kept the result of a big-M or slack bound that was too small](bugs/upgrade_keeps_result_of_short_big_m.md)
- [The upgrade of a local solve runs out of memory despite its guard](bugs/upgrade_of_local_solve_exhausts_data_limit.md)
- [After an upgrade on full disks, an active job cannot be read, cancelled or deleted](bugs/upgrade_on_full_disks_blocks_delete.md)
- [The unchanged command of a fully fixed job of 0.2.0 was refused](bugs/upgrade_refuses_fully_fixed_plan.md)
- [A new field made every stored job a different model](bugs/upgrade_refuses_repeated_solve.md)
- [A stored job of 0.2.0 with a change penalty refuses its own command](bugs/upgrade_refuses_solve_with_change_penalty.md)
- [An upgrade refuses the unchanged model of a `--data-dir`](bugs/upgrade_refuses_unchanged_model.md)
- [The upgrade replaced an acknowledged plan by that of the first level](bugs/upgrade_replaces_plan_within_tolerance.md)
- [The upgrade's restart drops a pool whose check is slow](bugs/upgrade_restart_drops_slow_pool.md)
- [The upgrade's restart drops a plan that it cannot confirm](bugs/upgrade_restart_drops_unconfirmed_plan.md)
- [The upgrade's restart of a job overwrites what its release has reported](bugs/upgrade_restart_overwrites_release.md)
- [The upgrade restarted a job with levels without their weights](bugs/upgrade_restarts_levels_without_weights.md)
- [The rule search of an upgrade ignored a stop, and fails a valid job with `--fix`](bugs/upgrade_rule_search_blocks_fixed_job.md)
- [The upgrade turned an optimum with `--change-penalty` into a false `cutoff`](bugs/upgrade_searches_rounded_change_penalty.md)
- [A rolling upgrade keeps a lattice that 0.3.0 commits after the verdict](bugs/upgrade_verdict_ignores_later_lattice.md)
- [An upgraded job with `--fix` ended as `optimal` with a plan that `check` refused](bugs/upgraded_fixed_job_returns_point_that_check_refuses.md)
- [A file with a further objective was taken for the model of an upgraded job](bugs/upgraded_job_ignores_added_objectives.md)
- [Another request's memory drops the pool of a successor](bugs/upload_during_resume_drops_pool.md)
- [A submit during the upgrade's check withdraws the proof of another job](bugs/upload_during_upgrade_withdraws_proof.md)
- [An upload made the client's own probes fail](bugs/upload_starves_leader_probes.md)
- [Uploads were held whole in the leader's memory](bugs/uploads_queue_in_leader_memory.md)
- [A solution with a moved fixed value and a violated relaxed row could not be fixed again](bugs/violating_solution_with_moved_fixing_cannot_be_fixed.md)
- [A least violation of 3e-16 is taken as 0, and the cost level keeps its first plan](bugs/violation_rounded_to_zero_empties_next_level.md)
- [`wait --solution` took the upgrade of its job for a restore](bugs/wait_takes_upgrade_for_restore.md)
- [`pip install --target` lost the wheel's binary](bugs/wheel_in_target_directory_loses_binary.md)
- [A schedule of 4 jobs in whole seconds was not solved in 11 million nodes](bugs/wide_integer_slack_stalls_dense_engine.md)
- [The violations of many rows undid a margin of 1e-5](bugs/wider_ray_undoes_strict_inequality.md)
- [New workers left a window tree alone for 90 s](bugs/window_tree_pauses_after_worker_restart.md)
- [Short-lived one-thread workers never gave a large model a bound](bugs/worker_churn_stalls_rail.md)
- [After an outage, a worker did not log that it was refused](bugs/worker_hides_refusal_after_outage.md)
- [A restart of the idle worker changed the result of a one-thread job](bugs/worker_restart_changes_one_thread_result.md)
- [Workers and clients never learned of new replicas](bugs/workers_orphaned_after_replica_replacement.md)
- [A worse completion gave a feasible model a violation of 1.85](bugs/worse_completion_widens_limit_of_feasible_model.md)
- [wrong_optimum_uncertified_bound, false_infeasible_ray, wrong_optimum_huge_value](bugs/wrong_optimum_uncertified_bound.md)
- [A replica on XFS loses its space reserve](bugs/xfs_loses_space_reserve.md)
- [The tolerances of Xpress and CPLEX got Gurobi's meaning](bugs/xpress_objective_tolerances_misread.md)
- [A free row made a multi-objective file of Xpress unreadable](bugs/xpress_objectives_with_free_row_refused.md)
- [An unused variable made a multi-objective file of Xpress unreadable](bugs/xpress_objectives_with_unused_column_refused.md)
- [A start in xz bypassed the memory limit of a request](bugs/xz_start_exhausts_coordinator_memory.md)
- [`--cutoff 0` excluded an objective of exactly 0](bugs/zero_cutoff_excludes_decimal_tie.md)
- [A compressed stream that zero bytes had overwritten was skipped](bugs/zeroed_stream_is_skipped.md)
