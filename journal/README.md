# Journal

Each entry describes the project at the time of its writing; the [manual](../README.md#documentation) describes it today.
The entry of a bug has the name of its test, with underscores. `scripts/index-journal` writes this index.

## Design decisions

- [The constants of the allowance rule](allowance-rule.md)
- [Input with two readings is refused](ambiguous-input.md)
- [Text that could be a name or an expression](ambiguous-text.md)
- [The barrier after membership changes](barrier-witnesses.md)
- [The baseline commit](baseline.md)
- [One canonical model](canonical-model.md)
- [Certifying LP bounds](certification.md)
- [Refinements against other checkpoints](checkpoint-schemes.md)
- [Rounding the classes of a quota row](class-cuts.md)
- [How clients find the leader, and what `no_quorum` may claim](client-failover.md)
- [Collecting: what moves between workers, and from whom](collecting.md)
- [Improvement on many threads: ownership and latency](column-ownership.md)
- [Commit marks](commit-marks.md)
- [Entries that were appended during a snapshot never counted towards the next one](compaction-trigger.md)
- [A conflict-driven search for rosters](conflict-driven-search.md)
- [Conflict learning and the conflict search](conflict-learning.md)
- [A first schedule whatever the formulation](construction.md)
- [Noise in continuous columns made the search refuse its own moves](continuous-noise.md)
- [Jobs of earlier versions: continue or retire](converted-jobs.md)
- [What the numerical fixes cost on the MIPLIB models](cost-on-public-models.md)
- [Improving the covering part of a large schedule](covering-search.md)
- [Credentials rotate in three stages of files](credential-rotation.md)
- [A basis from the first-order method](crossover.md)
- [Step sizes for cuts, and what else limits the bound](cut-step-sizes.md)
- [Cuts](cuts.md)
- [The dashboard under failures and interaction](dashboard.md)
- [The objective and its limit as decimal numbers](decimal-objective.md)
- [Decomposition](decomposition.md)
- [Dedicated divers, and the threads of dives on one machine](dedicated-divers.md)
- [Branching in the dense engine](dense-branching.md)
- [Early incumbents for the dense engine](dense-core-search.md)
- [Enumerating the bottom of the tree](dense-enumeration.md)
- [The dense simplex kernel](dense-kernel.md)
- [When the dense engine is used](dense-selection.md)
- [The systemd units gave up, and the Slurm script left its cache](deployment-files.md)
- [Differential testing](differential-testing.md)
- [The end of a dive, and its way into the job](dive-endings.md)
- [Dives start from an equilibrium](dive-equilibrium.md)
- [The threads of a dive](dive-threads.md)
- [A working set for the dive, and what the careful dive waits for](dive-working-set.md)
- [From a first-order solution to a schedule](diving.md)
- [The lag of the first-order bound](dual-polishing.md)
- [Two live processes with one replica id](duplicate-replicas.md)
- [Dives for crew models with side constraints](elastic-dives.md)
- [Tiny violations decided answers](exact-completion.md)
- [Checking the promises from outside](fault-checks.md)
- [Scenarios for restores, requests and progress](fault-scenarios.md)
- [The first-order LP engine](first-order.md)
- [The time to the first schedule](first-schedule.md)
- [Commands that changed files that were not theirs](foreign-files.md)
- [A tree at full size](full-size-tree.md)
- [What a gap target may prune](gap-target.md)
- [The general engine and its heuristics](general-search.md)
- [Who confirms the bound of a job with one worker](guest-confirmation.md)
- [Histories](histories.md)
- [One meaning for integer bounds and all-integer rows](integer-normalization.md)
- [One-row knapsacks](knapsack.md)
- [The bound of the full-size model](large-bound.md)
- [Schedules for the full-size model](large-models.md)
- [Choosing split disjunctions](lattice-splits.md)
- [What one leader can commit](leader-load.md)
- [Leaders that cannot write, and elections that cannot finish](leader-that-cannot-write.md)
- [One command selects the ledger's rules](ledger-rules.md)
- [The limit of an objective level](level-limit.md)
- [Leaving local optima](local-optima.md)
- [Cuts below the root, restarts, and node LPs](local-roots.md)
- [Strong branching in lockstep](lockstep-probing.md)
- [A margin beside a number with 4 or 5 decimal places](margins.md)
- [Merging on 1,000 cores, and what the surplus threads gain](merging-at-scale.md)
- [Message passing over patterns and stocks](message-passing.md)
- [Model readers](model-readers.md)
- [Uploading a model](model-upload.md)
- [Dives as a neighbourhood method](neighbourhood-dives.md)
- [Cuts at expensive nodes](node-cuts.md)
- [Cheaper trees: plunges, kernels and branching](node-selection.md)
- [Objective levels in place of the default penalty](objective-levels.md)
- [One completion replaces eleven passes](one-completion.md)
- [Strength on one machine](one-machine.md)
- [One refinement operation at every level](one-refinement-operation.md)
- [Tasks on one thread](one-thread-tasks.md)
- [The ledger's open tree: speed, snapshots and stalls](open-tree.md)
- [More bound in each round of cuts](overlapping-divisions.md)
- [A job's own solution was refused as a cutoff, as fixings or as a start](own-solution-round-trip.md)
- [Rows that exclude two binaries](pair-rows.md)
- [Presolve on several threads](parallel-presolve.md)
- [Parallel test stages](parallel-test-stages.md)
- [A local search for partitionings with a weak relaxation](partition-search.md)
- [Task data from worker to worker](peer-links.md)
- [One order for the plans of a job with levels](plan-order.md)
- [A repair that keeps a plan's quality](plan-repair.md)
- [Models and starts that the Python package changed or misreported](plugin-conversions.md)
- [Regressions of the plugins' new handling of names](plugin-regressions.md)
- [Telling a poison leaf from bad luck](poison-leaves.md)
- [A population of solutions](population.md)
- [Presolve, cuts and certificates on exact data](presolve-on-exact-data.md)
- [Presolve](presolve.md)
- [Cuts from probing](probing-cuts.md)
- [Suspected stalls and lost trees](progress-leads.md)
- [The wheel and the plugins](python-packaging.md)
- [Raft log, snapshots and blobs](raft-storage.md)
- [Crew and rail generators](railway-generator.md)
- [Ramp-up: doubling, racing, or both](ramp-up.md)
- [A verified solution waited for two LPs, and was lost at the time limit](re-solve-withholds-solution.md)
- [Recovery barrier](recovery-barrier.md)
- [Cores on the reduced costs](reduced-cost-cores.md)
- [Logical constraints, relaxed rows and change penalties](reformulation.md)
- [Strict models that ended as `failed`](refused-leaves.md)
- [Dives on regions of stations](region-dives.md)
- [Cut loops in regions](region-loops.md)
- [A suspected regression of `--relax-rows` was variation between runs](relaxed-rows-gap.md)
- [The missing cuts of line planning](relaxing-substitution.md)
- [Repeating closed leaves on another worker](repeated-leaves.md)
- [Roles and events](roles-and-events.md)
- [A stronger root from many cut loops](root-generations.md)
- [A root that uses a whole cluster, and threads by marginal gain](root-pipeline.md)
- [Cuts that use more cores](root-separation.md)
- [Root strength on public models](root-strength.md)
- [The rounding of a solution put its objective on the wrong side of the bound](rounding-crosses-bound.md)
- [Scenarios, the log and explanations](scenarios-and-explanations.md)
- [Presolve for schedules](scheduling-presolve.md)
- [The thread pool, the root and the frontier](search-pool.md)
- [Seeded defects](seeded-defects.md)
- [From a model file to the first task](serial-path.md)
- [Bounding and heuristics for set cover](set-cover.md)
- [Several jobs at once](several-jobs.md)
- [Each worker process held its own copy of the model](shared-model-memory.md)
- [One root for all workers](shared-root.md)
- [The simplex method can miss a ray](simplex-misses-ray.md)
- [The simulator accepted every restart of a tree](simulated-restarts.md)
- [Simulator](simulator.md)
- [A leader with slow syncs hands over](slow-leader.md)
- [Small models that took seconds](small-model-stalls.md)
- [Finding leaks with a soak run](soak.md)
- [The model alone decides which solutions are accepted](solution-acceptance.md)
- [Merging the improvements of many workers](solution-merging.md)
- [One rule for a shortage of disk space](space-budget.md)
- [The sparse dual simplex](sparse-simplex.md)
- [Disagreements between the documents, and their exceptions](stated-exceptions.md)
- [A job is identified by its inputs](submission-identity.md)
- [Branching on sums](sum-branching.md)
- [An encoding that lets stored types grow](tagged-encoding.md)
- [One policy for the work outside the tree](task-policy.md)
- [One cluster fixture for the regression tests](test-cluster-fixture.md)
- [Weekly models on 1,000 cores](thousand-cores.md)
- [The run on 1,000 machines](thousand-machines.md)
- [Many small workers on one machine](thread-lending.md)
- [Reservations, ordered claims and turns](thread-placement.md)
- [`--time-limit` omitted the preparation and counted a stalled disk; a factorization ignored the stop](time-limit-accounting.md)
- [Tolerances in presolve, propagation and cuts](tolerances.md)
- [The tree of a large model waits for its memory](tree-memory.md)
- [The tree-size estimate, restarts, and probing on many machines](tree-size.md)
- [Where the time of a tree goes](tree-time.md)
- [Jobs of 0.3.0: keep, restart or retire](upgraded-jobs.md)
- [Where the time of the weekly job goes](where-the-time-goes.md)
- [Workers that live for 30 to 60 s](worker-churn.md)
- [Failures count against the worker first](worker-failures.md)
- [The memory of a worker](worker-memory.md)

## Bugs

- [An abandoned read makes the upgrade retire a running job](abandoned_read_during_restart_stops_job.md)
- [After a submit without a job, a model that fitted was refused as too large](abandoned_submit_causes_false_space_refusal.md)
- [Abandoned submits keep their upload permits, and block every submit](abandoned_submits_keep_upload_permits.md)
- [A delayed cancel of `--absolute-gap` stops a resumed job](absolute_gap_cancel_applies_twice.md)
- [The command line refuses a coordinator whose host name ends in a period](absolute_host_name_fails_verification.md)
- [A cheaper start that tied the first level was not kept](accepted_start_is_not_kept_before_its_level.md)
- [The models of active jobs and a request together exceed a coordinator's cgroup](active_models_exceed_resident_limit.md)
- [A scenario lost its start on nearly full disks](after_drops_start_on_full_disks.md)
- [`--after` kept an earlier plan of a job with levels](after_keeps_stale_start_of_job_with_levels.md)
- [Three disks that fill together](all_disks_full_prevent_delete.md)
- [The allowance of a side above 2^32 can round away (open)](allowance_of_large_side_rounds_away.md)
- [`solve` refused rounded capacities, and `check` accepted what `solve` refused](amplification_rule_disagrees_with_check.md)
- [The audit checker passes a false count](audit_accepts_false_count.md)
- [The audit checker passed false results of a job with levels](audit_accepts_false_result_with_levels.md)
- [The audit checker passes a false `infeasible` of a job with a cutoff](audit_accepts_infeasible_beyond_cutoff.md)
- [The audit checker accepted `optimal` without a proof](audit_accepts_unproven_optimum.md)
- [The audit archives of an earlier level were deleted](audit_archives_of_earlier_levels.md)
- [The audit checker excused a false proof as a rounding error](audit_excuses_false_proof_as_rounding.md)
- [The audit export panicked on a row with crossed sides](audit_export_panics_on_crossed_sides.md)
- [A slow audit export never arrived](audit_export_times_out_before_first_byte.md)
- [`--audit` grew the coordinator's memory with the running time](audit_grows_coordinator_memory.md)
- [With `--audit`, an early clause proof was dropped, and the job never ended](audit_loses_first_clause_proof.md)
- [The audit checker passes a false claim if a row has a tiny coefficient](audit_passes_false_claim_with_tiny_coefficient.md)
- [The audit checker passes a solution that is worse than its reported objective](audit_passes_worse_solution_at_epoch_times.md)
- [The audit refutes a true `cutoff` with a point that violates a row by 1e-17](audit_refutes_cutoff_beside_fixed_column.md)
- [The audit refutes a true `cutoff` whose optimum misses it by a rounding error](audit_refutes_cutoff_beside_lattice_point.md)
- [The audit checker refutes a true result whose objective is a difference of epoch times](audit_refutes_difference_of_epoch_times.md)
- [The audit checker refuted models with very small or large coefficients](audit_refutes_extreme_coefficients.md)
- [The audit checker refutes true results with `AbsTol=1e30` or coefficients of 1e-13](audit_refutes_extreme_numbers.md)
- [The audit checker refuted jobs with a large presolved constant](audit_refutes_large_change_penalty.md)
- [The audit checker's lattice arithmetic merged or skipped points](audit_refutes_large_decimal_objective.md)
- [The audit checker refutes a leaf that was closed on the original model](audit_refutes_leaf_closed_without_presolve.md)
- [A level that its lattice proved had no proof in its tree](audit_refutes_level_proven_by_lattice.md)
- [The audit checker refuted an optimum with Unix timestamps](audit_refutes_optimum_with_epoch_times.md)
- [audit_refutes_optimum_with_lowered_offset, audit_lattice_offset_hides_wrong_optimum](audit_refutes_optimum_with_lowered_offset.md)
- [The audit export named a column in two ways](audit_refutes_penalty_and_sos_jobs.md)
- [The status and the export had different bounds for a proven level](audit_refutes_proven_fractional_level.md)
- [The export of a retired job of 0.2.0 had the wrong format version](audit_refutes_retired_job.md)
- [The audit checker misread a decimal range row](audit_refutes_solution_at_side_of_range_row.md)
- [The audit checker refuted a feasible solution with large row terms](audit_refutes_solution_with_large_row.md)
- [The audit refuted a job of 0.3.0 that stopped at a proven level](audit_refutes_stopped_level_proven_by_lattice.md)
- [After a timeout, the audit refuted a true result with an inexact point (partly open)](audit_refutes_true_result_after_timeout.md)
- [The audit refutes `unbounded` at an earlier level](audit_refutes_unbounded_earlier_level.md)
- [The cluster's CA can sign for any site](authority_enters_no_trust_store.md)
- [The check of a backup passed an incomplete copy](backup_check_passes_incomplete_copy.md)
- [`worker --advertise ::1` disabled transfers between workers](bare_ipv6_advertise_disables_peer_transfer.md)
- [A big-M of 1e6 beside times in hours repeats the search without presolve, and fails the job](big_m_leaf_repeats_search.md)
- [Big-M rows with their own slack stall](big_m_rows_with_own_slack_stall.md)
- [A binary model with a ray stayed undecided](binary_model_with_ray_is_undecided.md)
- [One flipped bit proves a false optimum](bit_flip_proves_false_optimum.md)
- [The transfer of one model deposed the leader](blob_on_shared_link_deposes_leader.md)
- [The bound of a decomposition omitted the decimal error of the model's numbers](block_bound_omits_decimal_error.md)
- [block_without_solution_starves_proofs](block_without_solution_starves_proofs.md)
- [A blocked restore ran at the next election](blocked_restore_runs_at_next_election.md)
- [A pinned worker kept the cores that it had borrowed](borrower_keeps_cores_of_lenders.md)
- [Reported bounds that were not the proven ones](bound_passes_feasible_point.md)
- [A nested proof closed the root with a better objective than its solution had](bound_passes_optimum_with_cancelling_terms.md)
- [A client reports a broken reply as a lost quorum](broken_reply_reports_lost_quorum.md)
- [A worker evicted the model of another worker's running job](cache_evicts_running_job_of_other_process.md)
- [A worker that was killed during a cache write left a file for ever](cache_keeps_partial_downloads.md)
- [A job with levels cannot be resumed after a cancel in the queue](cancel_of_resumed_gap_limit_job_is_final.md)
- [A merged cost that cancels gave a false `cutoff` and a count of 0](cancelled_cost_hides_points_within_cutoff.md)
- [Two shifts in epoch seconds that cancel left a row inexact](cancelling_shift_leaves_row_inexact.md)
- [Solution files of CBC and Xpress were misread](cbc_solution_with_rows_reported_infeasible.md)
- [Shortages whose conflict had all rows](certified_conflict_is_discarded.md)
- [A change penalty excluded the plan at the cutoff](change_penalty_excludes_plan_at_cutoff.md)
- [`--change-penalty` left a large rail model without a bound](change_penalty_leaves_rail_model_without_bound.md)
- [A constant above 2^63 gave an integral objective a tolerance](change_penalty_loses_integral_optimum.md)
- [`duals` and `conflict` listed the internal rows of a change penalty](change_penalty_rows_appear_in_results.md)
- [`replica check-stop` allows a second stop](check_stop_allows_second_stop.md)
- [`replica check-stop` ignores a full disk](check_stop_ignores_full_disk.md)
- [`replica check-stop` misses a disk that filled while its replica ran](check_stop_misses_disk_that_filled_later.md)
- [Under churn, the replicas' write rate and the workers' caches kept growing](churn_raises_write_rate_and_caches.md)
- [After a restore, the Python client deletes another job with the id of a compared one](client_forgets_compared_job.md)
- [A jump of the leader's clock forgets request ids](clock_jump_forgets_request_id.md)
- [A clock that stepped back dropped the record of a deleted job](clock_step_drops_deleted_record.md)
- [Workers on cloned machines fetched each blob one after another](cloned_cache_serializes_transfers.md)
- [On four or more equal workers, last week's plan was not repaired](cluster_never_repairs_start_of_large_model.md)
- [The peaks of independent budgets end a small coordinator](coinciding_peaks_abort_coordinator.md)
- [A product that is typed into a solver's LP file became a column](compact_product_in_solver_file_becomes_column.md)
- [`compare` called two different proven optima `equal`](compare_calls_different_optima_equal.md)
- [`compare` called a count of 0 `unproven`](compare_calls_empty_count_unproven.md)
- [`compare` calls a job `better` than the same model without its start](compare_calls_repeated_job_better.md)
- [`compare` called an unbounded job `unproven`](compare_calls_unbounded_job_unproven.md)
- [`compare` matched the variables of Pyomo jobs by label](compare_ignores_variable_keys.md)
- [The range of `compare` excluded the true difference under an unproven level](compare_range_excludes_true_difference.md)
- [One `compare` request aborted two coordinators](compare_request_aborts_coordinators.md)
- [After a restore, a comparison used another job with the scenario's id](compare_uses_reissued_job_id.md)
- [A complete fixing beside a total of 1e9 was infeasible](complete_fix_with_margin_and_large_total_is_infeasible.md)
- [A slow client lowers the stored commit mark](concurrent_client_lowers_commit_mark.md)
- [Jobs that start together end the coordinator](concurrent_jobs_exceed_coordinator_memory.md)
- [Two overlapping `replica remove` commands stopped the cluster](concurrent_removals_leave_no_quorum.md)
- [A repeated submit that overlapped the first one dropped its start](concurrent_repeated_submit_drops_start.md)
- [The solutions of four concurrent jobs end a small coordinator](concurrent_solutions_exceed_coordinator_memory.md)
- [A bound that was confirmed just before the leader lost its quorum was lost for good](confirmed_bound_is_lost_with_leader.md)
- [One conflict analysis blocked a thread for minutes](conflict_analysis_blocks_workers.md)
- [Naming a conflict delayed `infeasible`](conflict_delays_infeasible.md)
- [A conflict of the tree search omitted the fixed variables](conflict_of_tree_search_omits_fixings.md)
- [The shortening of one conflict kept a thread after the job's end](conflict_shortening_outlasts_job.md)
- [A conflict of a model with logical constraints had a solution](conflict_with_logical_constraint_is_feasible.md)
- [Rounding in presolve failed a job that connects epoch times to a hard problem](connected_epoch_leaf_repeats_search.md)
- [Contradictions between the documents](contradictions_of_documents.md)
- [HiGHS read a converted semi-integer column as semicontinuous](converted_semi_integer_is_continuous_in_highs.md)
- [The factors of a start, the caches and a reformulation exceed a coordinator's memory](coordinator_memory_outside_budget.md)
- [A task of the leader could panic without any effect on its leadership](coordinator_task_panics_silently.md)
- [The dense engine stalled on rows with several big-M terms](core_search_delays_big_m_schedule.md)
- [The core search held a timetable of 19 columns at the root for 43 s](core_search_delays_small_timetable.md)
- [A model of 4 rows and 8 columns never left the root](core_search_never_ends_on_small_model.md)
- [One corrupt blob on the last copy discarded the other jobs](corrupt_blob_discards_other_jobs.md)
- [A corrupt `https.pem` keeps a replica from starting](corrupt_https_pem_blocks_start.md)
- [A damaged end of a single replica's log](corrupt_last_frame_loses_job.md)
- [A blob that changed under the running leader gave a wrong optimum](corrupt_mapped_blob_gives_wrong_optimum.md)
- [A corrupt snapshot on the last disk discarded all jobs](corrupt_snapshot_discards_all_jobs.md)
- [A flipped bit in a worker's cache file gave a wrong optimum](corrupt_worker_cache_gives_wrong_optimum.md)
- [The margin for rounded costs forces an empty train](cost_margin_forces_empty_train.md)
- [A count excluded a fractional member of an SOS1](count_excludes_fractional_member_of_sos.md)
- [`--count` failed on a bounded polygon without column bounds](count_fails_without_upper_bounds.md)
- [A count included a value beyond a shifted side](count_includes_value_beyond_shifted_side.md)
- [A count passed its cutoff by the error of the objective constant](count_passes_cutoff_with_rounded_constant.md)
- [A count includes the points just beyond its cutoff if the objective has a large constant](count_rounds_cutoff_to_large_constant.md)
- [A count included points that only a widened row admits](count_trusts_widened_row.md)
- [A `counted` job had no solution](counted_job_without_solution.md)
- [A crash during a snapshot leaves no second copy](crash_in_snapshot_leaves_no_second_copy.md)
- [A range row with crossed sides could not be relaxed](crossed_range_row_cannot_be_relaxed.md)
- [csv_hash_row_with_bad_value_dropped](csv_hash_row_with_bad_value_dropped.md)
- [The CSV reader guessed, and skipped what did not fit](csv_header_detection_drops_fixings.md)
- [The row numbers of a CSV file were read as names](csv_row_numbers_read_as_names.md)
- [`GET /v1/token` refuses the cluster's own token](current_token_refuses_cluster_token.md)
- [A backslash or a space in a name changed the optimum of a solver's LP file](cut_name_in_solver_file_changes_optimum.md)
- [A cutoff excluded an optimum that needs the tolerance](cutoff_above_rounded_optimum_has_no_solution.md)
- [A cutoff excluded the reported optimum of a model with times near 1.7e9](cutoff_at_optimum_with_epoch_times.md)
- [A cutoff at the reported optimum had no solution](cutoff_at_reported_optimum_has_no_solution.md)
- [A cutoff at the optimum stalled a model with long costs and wide ties](cutoff_at_tied_optimum_stalls.md)
- [A point that moved to the cutoff skipped the strict rule](cutoff_becomes_objective_with_capped_penalties.md)
- [An unattainable cutoff became the objective](cutoff_becomes_objective_with_relaxed_rows.md)
- [A cutoff just below the optimum stalled after a merged cost dropped the lattice](cutoff_below_merged_optimum_stalls.md)
- [A cutoff below the optimum left the strict rule undecided](cutoff_below_optimum_stalls_share_model.md)
- [The bound of a `cutoff` job passed the optimum by a whole step](cutoff_bound_skips_lattice_point.md)
- [`--cutoff` excluded a tie if a cost or the constant has over 15 digits](cutoff_excludes_tie_with_long_constant.md)
- [A cutoff improved the optimum of a model with rounded batch sizes](cutoff_improves_optimum_of_rounded_batches.md)
- [A cutoff two ulps below the optimum failed the job](cutoff_just_below_optimum_fails_job.md)
- [A valid cutoff made a lot-sizing model of 5 rows fail](cutoff_quarantines_unbounded_integer_model.md)
- [A cutoff stalls a model with free columns](cutoff_stalls_model_with_free_columns.md)
- [`cutoff` rested on an unproven level](cutoff_status_rests_on_unproven_level.md)
- [A cutoff at the reported optimum excludes it near 1.7e9](cutoff_still_excludes_optimum_near_1e9.md)
- [The dashboard and the report misstated jobs](dashboard_and_report_misstate_jobs.md)
- [The dashboard followed a job id through a restore](dashboard_follows_job_id_through_restore.md)
- [The dashboard and the report showed what a job no longer claimed](dashboard_shows_outdated_claims.md)
- [No data directory worked without /proc](data_directory_needs_proc.md)
- [A job with a deadline got no worker behind 64 others](deadline_job_behind_64_gets_no_worker.md)
- [A large decimal offset gave a false bound, a false objective or a failed job](decimal_offset_passes_for_binary_fraction.md)
- [The default penalty left violations that the model can avoid](default_penalty_avoidable_violation.md)
- [The default penalty delays a solve and its stop](default_penalty_delays_stop.md)
- [The default penalty depended on the machine's speed](default_penalty_depends_on_machine_speed.md)
- [`--relax-rows '*'` ended a feasible network as `failed`](default_penalty_fails_feasible_network.md)
- [A cutoff delays the first solution of a small relaxed model](default_penalty_slows_small_model.md)
- [Relaxed equations stalled a model with 3 wide integer columns](default_penalty_stalls_wide_integers.md)
- [A delayed answer admitted a dead process](delayed_answer_admits_dead_process.md)
- [A delayed `replica remove` undid a later `replica add`](delayed_replica_remove_undoes_add.md)
- [After a refusal, `delete` freed no space for up to 10 minutes](delete_after_refusal_frees_no_space.md)
- [`delete` freed no disk space](delete_frees_no_disk_space.md)
- [Deleting a base job took its plan from the scenarios that waited for it](delete_of_base_job_drops_starts_of_scenarios.md)
- [A dense column blocked the selection of a neighbourhood](dense_column_blocks_neighbourhood_selection.md)
- [The dense engine enumerated a tie](dense_engine_stalls_inside_limits.md)
- [Directed rounding failed a small LP](directed_rounding_fails_small_lp.md)
- [Without its objective lattice, a model of six epoch times never ends](dropped_lattice_stalls_epoch_times.md)
- [Without its objective lattice, a model of five wide integers never ended](dropped_lattice_stalls_wide_integers.md)
- [The dual correction stalled the conflict search of a full-size shortage](dual_correction_stalls_conflict_search.md)
- [Drifting duals stalled the first-order bound](dual_drift_stalls_first_order_bound.md)
- [`duals` called the fixed model of an optimal job infeasible](duals_call_feasible_chain_infeasible.md)
- [`duals` missed a small violation in a row with epoch times](duals_miss_small_violation_at_epoch_times.md)
- [`duals` omitted the lower side of an indicator equation](duals_omit_lower_side_of_indicator_equation.md)
- [`duals` gave 0 for a violated relaxed row of integer variables](duals_omit_penalty_of_integer_row.md)
- [One `duals` request aborted two coordinators](duals_request_aborts_coordinators.md)
- [`duals` waited for another request beyond its time limit](duals_wait_outside_time_limit.md)
- [A cost on the duration between unbounded event times left a large model without a bound](duration_cost_leaves_large_model_without_bound.md)
- [A replacement with a full disk kept the files of deleted jobs](empty_replica_keeps_deleted_jobs.md)
- [One pass could take a worker's only thread without end](endless_pass_takes_only_thread.md)
- [Branching on unbounded integers that cancel did not end](endless_search_on_integer_ray.md)
- [One leaf with epoch times repeats the search without presolve, and fails the job](epoch_leaf_repeats_search_without_presolve.md)
- [Levels with equal tolerances lose a tie, and pay a fixed charge (open)](equal_tolerances_lose_tie.md)
- [An error after a submit names no job](error_after_submit_names_no_job.md)
- [A stated tolerance that is used in full counted as a spent margin](exhausted_tolerance_counts_as_spent_margin.md)
- [A process of root voids the space reserve on ext4 (open)](ext4_root_writer_voids_space_reserve.md)
- [After a failover, a job has more threads than `--max-threads` for a second](failover_exceeds_max_threads.md)
- [A failover lost the conflict of an infeasible job](failover_loses_conflict_rows.md)
- [The far side of a range gave a wrong optimum](far_side_of_range_gives_wrong_optimum.md)
- [A node's fatal error was not JSON](fatal_error_breaks_json_log.md)
- [Starts that were dropped, or had a false outcome](feasible_start_is_dropped_when_job_stops.md)
- [A firewall rejection made a worker exit as `unauthorized`](firewall_reject_stops_worker_for_good.md)
- [The first one-thread worker of a run never lent or borrowed](first_worker_never_lends.md)
- [`--fix` of a solution that `check` accepts is `infeasible`](fix_of_checked_highs_solution_is_infeasible.md)
- [`--fix` of a job's own solution stalled on large values](fix_of_own_large_solution_stalls.md)
- [`--fix` with the job's own solution was infeasible](fix_of_own_rounded_solution_is_infeasible.md)
- [A fixed charge hid a penalty from the choice of the engine](fixed_charge_hides_penalty_from_engine_choice.md)
- [A job with `--fix` returned a plan that `check` refused](fixed_job_returns_point_that_check_refuses.md)
- [Fixed MPS with a blank column name was refused](fixed_mps_blank_column_name_refused.md)
- [A strict threshold that `--fix` supplied was undone](fixed_threshold_is_undone.md)
- [A partial `--fix` lost its strict threshold if the other variables could be 0](fixed_threshold_is_undone_if_zero_is_feasible.md)
- [Fixing a job's own solution forgave a violation below 1e-6](fixing_forgives_small_violation.md)
- [A follower times out a small submit](follower_times_out_small_submit.md)
- [A follower turned the leader's refusal into `outcome_unknown`](follower_turns_bad_request_into_outcome_unknown.md)
- [Forbidden deletes use up the space reserve](forbidden_deletes_exhaust_space_reserve.md)
- [A forbidden `--replace` held back the solutions of another user](forbidden_replace_blocks_owner.md)
- [Long polls at followers used up the leader's connections](forwarded_polls_exhaust_leader_connections.md)
- [Free columns stalled the root in rational arithmetic](free_columns_stall_root_in_exact_certification.md)
- [Free event times kept the bound of a large model weak](free_event_times_weaken_large_bound.md)
- [Under `ulimit -d`, a coordinator could not allocate a reply that fits](freed_arenas_exhaust_address_limit.md)
- [A worker did not start on a full cache disk](full_cache_disk_stops_worker.md)
- [`delete` could not free a disk without any free block](full_disk_prevents_release_of_deleted_jobs.md)
- [On full disks, a later attempt of an answered submit recreated a deleted job](full_disks_forget_answered_submit.md)
- [On full disks, a repeated submit got `no_quorum` although its job existed](full_disks_refuse_submit_whose_job_exists.md)
- [With one replica down, a follower whose log filled its disk stopped the solve](full_follower_never_compacts_log.md)
- [A full disk of `log_file` ends a Python solve with a plain `OSError`](full_log_disk_ends_python_solve.md)
- [`solve > FILE` on a full disk deleted the finished solve](full_output_disk_discards_local_solve.md)
- [`delete` could not free a replica that a full disk had stopped](full_replica_keeps_deleted_jobs.md)
- [The greedy point was committed without a completion](greedy_point_skips_completion.md)
- [Ctrl-C during the start of `up` gave the exit code 1](group_signal_fails_starting_up.md)
- [A guide replaced a plan by one with a worse second level](guide_replaces_plan_with_worse_second_level.md)
- [Two continuous columns of gurobipy with one name are merged silently (open)](gurobi_columns_without_evidence_are_merged.md)
- [`check` refused Gurobi's solution of a model with a constant](gurobi_solution_with_constant_reported_infeasible.md)
- [A handshake's estimate of the round trip deposed a slow leader](handshake_estimate_deposes_slow_leader.md)
- [A header comment changed a bound without a message](header_comment_changes_optimum.md)
- [A heuristic's proof omitted the margin above a cutoff](heuristic_proof_omits_margin_above_cutoff.md)
- [A huge lattice step rounded the threshold below the optimum](huge_lattice_step_rounds_threshold.md)
- [After the rise of the cluster version, a read waited for each job that had improved](improved_job_has_stale_verdict.md)
- [The big-M of an indicator rounded its side](indicator_big_m_gains_from_rounding.md)
- [Presolve excluded the optimum of an indicator equation](indicator_equation_gives_wrong_optimum.md)
- [One inexact reduction left a whole count unreduced](inexact_presolve_leaves_count_unreduced.md)
- [A start with rounded values waited for a cold LP](inexact_start_stays_pending.md)
- [An infeasible leaf repeats the search of an independent knapsack without presolve, and fails the job](infeasible_leaf_repeats_search.md)
- [The solve of a small infeasible model with values near 1e9 does not end](infeasible_model_near_1e9_never_ends.md)
- [`inspect` accepted a file that `solve` refuses](inspect_accepts_refused_model.md)
- [Small models stall if the result of an SOS must be integer](integer_results_of_sos_stall.md)
- [A large coefficient kept tied nodes open](integer_share_quantities_never_end.md)
- [An interrupted catch-up had removed a solution](interrupted_catch_up_removes_solution.md)
- [An interrupted `rotate 3` blocked every later stage](interrupted_rotation_blocks_every_stage.md)
- [Ctrl-C during a submit printed nothing, and left a running job](interrupted_submit_leaves_unreported_job.md)
- [After a restore, `replace` stopped a job that got the id during the upload](job_identity_is_checked_before_upload.md)
- [`jobs` is refused as `too_large` while submits are still accepted](job_list_is_too_large.md)
- [A job's name forges rows of `shunter jobs`](job_name_forges_rows_of_job_list.md)
- [This version certified the wrong proof of an earlier one](job_of_earlier_version_keeps_wrong_bound.md)
- [A guest that had joined the job got no release](joined_guest_gets_no_release.md)
- [A restored replica rejoins with other jobs under the same log ids](k16_restored_replica_diverges_after_growth.md)
- [A solve that had lost a blob failed at every repetition](k19_lost_root_state_fails_every_resume.md)
- [A flipped bit in a worker's best objective stopped all improvement](k1_flipped_objective_stops_improvement.md)
- [A fault run with 36 workers did not end (K20)](k20_fault_run_with_two_groups_stalls.md)
- [Completions stalled the core search](k21_completions_stall_core_search.md)
- [A large system of unbounded integers need not end](k22_large_system_of_unbounded_integers.md)
- [The tree waited for memory without a `waiting_reason`](k23_tree_waits_for_memory_without_reason.md)
- [A dense column exhausted the memory of a worker](k24_dense_column_exhausts_memory.md)
- [Relaxed rows gave a feasible model a violated row](k2_relaxed_rows_violate_feasible_model.md)
- [One confirmed block let a false bound exit with 0](k5_audit_passes_false_bound_after_one_easy_block.md)
- [Fixing a job's own solution lowered its objective](k7_fixing_lowers_relaxed_objective.md)
- [Kept cuts slowed a small schedule](kept_cuts_stall_small_schedule.md)
- [`Priority: 2` and `max:` started another objective](keyword_with_colon_becomes_objective.md)
- [A killed Python process left its solver running](killed_python_leaves_solver_running.md)
- [After SIGKILL, a local solve with `--stall-time` ended at once](killed_solve_keeps_stall_clock.md)
- [Killing workers in order failed a healthy job](killed_workers_fail_healthy_job.md)
- [A knapsack submitted 100,000 solutions in one step](knapsack_completion_blocks_thread.md)
- [The knapsack engine ignored `--memory-limit`](knapsack_exceeds_memory_limit.md)
- [Rows of large amounts lost the dense engine](large_amounts_with_slack_lose_dense_engine.md)
- [large_change_penalty_rounds_objective](large_change_penalty_rounds_objective.md)
- [The LP reader reported the coefficient 1e20 as `inf`](large_coefficient_is_reported_as_infinite.md)
- [An integral objective was not solved exactly from 5.1e14 on](large_integer_objective_not_exact.md)
- [An integer row with a side above 1.5e15 ended as `failed`](large_integer_side_fails.md)
- [A model that did not fit `ulimit -v` aborted the process](large_model_aborts_under_address_limit.md)
- [The bound of a large model was capped at 100 times its LP bound](large_model_bound_capped.md)
- [The size of a model decided which points presolve kept](large_model_loses_tolerance.md)
- [A large penalty made the duals suboptimal](large_penalty_makes_duals_suboptimal.md)
- [A small rounded model stalls at the penalty 1e15](large_penalty_stalls_rounded_model.md)
- [Terms from 1e10 on made a relaxed job infeasible](large_values_make_relaxed_job_infeasible.md)
- [A job with levels returned an integer plan beyond its cutoff as optimal](last_level_begins_beyond_cutoff.md)
- [The violation of the plan could rise again](later_plan_never_counts_for_earlier_level.md)
- [A second start ends the repair of the first one](later_start_ends_repair_of_earlier_start.md)
- [The lattice of a refused fixing hid the optimum](lattice_of_refused_fixing_hides_optimum.md)
- [A start within the cutoff was ignored after presolve](lattice_rejects_start_within_cutoff.md)
- [The slack of a lattice exceeds the optimality tolerance by a rounding error (open)](lattice_slack_exceeds_optimality_tolerance.md)
- [A leader whose entries did not arrive kept leading](leader_that_cannot_append_keeps_leading.md)
- [A leader with a closed port kept leading](leader_with_closed_port_keeps_leading.md)
- [The leads of 0.3.0](leads_of_0_3_0.md)
- [Leads that remain at version 0.4.0](leads_of_0_4_0.md)
- [Leads on answers that were no bug of the solver](leads_of_answers.md)
- [Leads about levels, guides, starts and the pool](leads_of_levels.md)
- [Leads in a coordinator's memory, the clients and the allocator](leads_of_memory_and_clients.md)
- [Leads in replication, the API and the upgrade](leads_of_operations.md)
- [Leads about the audit, errors and the status](leads_of_reports.md)
- [Leads of the search that were refuted](leads_of_search.md)
- [Leads on progress that gave no bug](leads_of_the_progress_review.md)
- [Leads about upgrades and recovery](leads_of_upgrades.md)
- [Connected lenders stayed idle while their borrower was cut off from the leader](lenders_wait_for_borrower_without_leader.md)
- [Workers in separate containers lent their threads to one of them](lending_crosses_container_cgroups.md)
- [Lent threads exceeded the address limit of the borrower](lent_threads_exceed_address_limit.md)
- [A later level worsened a profit beyond its tolerance](level_limit_exceeds_tolerance_with_cancelling_terms.md)
- [Coefficients with 12 digits left the next level empty](level_limit_makes_feasible_job_infeasible.md)
- [The margin of a level forces an empty train](level_margin_forces_empty_train.md)
- [A start that arrived during a level switch was accepted and lost](level_switch_drops_accepted_start.md)
- [A level switch replaced a plan with continuous variables by a worse one](level_switch_replaces_plan_with_continuous_variables.md)
- [A level switch waited for disk space without a reason](level_switch_waits_on_full_disks_without_reason.md)
- [A level that sums to 0 put the leader into an endless loop](level_that_cancels_to_zero_hangs_leader.md)
- [A model with several objectives aborts coordinators](levels_exceed_coordinator_memory.md)
- [The exports of a local solve needed a writable directory](local_exports_need_writable_directory.md)
- [A local solve that repeats its `--data-dir`](local_restart_discards_start.md)
- [A local restart drops `--audit`, `--seed` and `--name`](local_restart_drops_audit.md)
- [A local restart for a smaller gap forgot the value of an earlier level](local_restart_forgets_earlier_level.md)
- [A repeated local solve ignored `--pool-size`](local_resume_ignores_pool_size.md)
- [The kernel killed a solve in a cgroup in which one thread fits](local_solve_killed_in_cgroup.md)
- [A local solve waits for ever for the memory of its next level](local_solve_waits_for_level_memory.md)
- [A local solve on a full disk waited 120 s for a quorum](local_solve_waits_on_full_disk.md)
- [The successor of a retired local solve lost `--audit`](local_successor_drops_audit.md)
- [On several workers, the log credited the schedules of the neighbourhood search to the tree](log_credits_merged_moves_to_tree.md)
- [The log omitted the solution that ended a job](log_omits_solution_that_ends_job.md)
- [The log stated a guide's values as those of its level](log_shows_guide_bound_as_level_bound.md)
- [The log printed a fractional violation 1,024 times too large](log_shows_scaled_violation.md)
- [Long choice rows blocked the growth of a region](long_choice_rows_block_region_growth.md)
- [A long compression window gave a misleading error](long_compression_window_refused.md)
- [Costs of 17 digits missed their objective lattice](long_costs_miss_objective_lattice.md)
- [A long queue made every command slow](long_queue_slows_restart.md)
- [Explanations by a long row were quadratic](long_row_explanations_block_thread.md)
- [Fixing all columns of a long row was quadratic](long_rows_slow_fixing_heuristics.md)
- [Two loosened checks](loosened_count_and_reference.md)
- [Tests that had been loosened](loosened_tests.md)
- [The advice after a lost model could not be followed](lost_model_advice_cannot_be_followed.md)
- [A lost `BeginTerm` hides a rollback by one command](lost_term_entry_hides_rollback.md)
- [A rollback that loses a user's token is not noticed](lost_token_hides_rollback.md)
- [A lot sizing model with a large production rate stalls](lot_sizing_with_large_rate_stalls.md)
- [`free` dropped an upper bound](lp_free_after_upper_bound_drops_bound.md)
- [A reversed LP inequality absorbed the next row](lp_reversed_row_absorbs_next_row.md)
- [An LP row with the prefix `#` or `//` stayed active](lp_row_with_comment_prefix_stays_active.md)
- [Sections that the LP reader did not know](lp_scenarios_applied_to_base_model.md)
- [Typed expressions and misspelled bounds became columns](lp_typed_expression_becomes_new_column.md)
- [lp_with_free_columns_fails](lp_with_free_columns_fails.md)
- [Hundreds of contradicting sums of unbounded integers never ended](many_contradicting_sums_never_end.md)
- [Eight wagon types made message passing panic](many_vehicle_types_panic_message_passing.md)
- [Many workers hid that presolve fits into none of them](many_workers_hide_memory_shortage.md)
- [Hundreds of workers on one machine starved the coordinators](many_workers_starve_coordinators.md)
- [After a stated tolerance, a margin forces an empty train (open)](margin_above_stated_tolerance_forces_empty_train.md)
- [The optimum of a Markov model exceeds a point that `check` accepts](markov_optimum_exceeds_checked_solution.md)
- [`--memory-limit` was exceeded without an error](memory_limit_below_minimum_gives_no_error.md)
- [A job that waited for memory preempted the next job every minute](memory_retries_preempt_other_job_every_minute.md)
- [A memory shortage passed to another job after a restore](memory_shortage_blocks_other_job_after_restore.md)
- [A memory test counted the peak of pytest](memory_test_counts_its_parent.md)
- [The rounding of a merged cost gave a false `cutoff`, a low count or a failed job](merged_costs_exclude_own_optimum.md)
- [`shunter.milp` differed from SciPy at infinity](milp_differs_from_scipy_at_infinity.md)
- [A cost total with a minimum spend gets no good solution](minimum_spend_total_prevents_good_solution.md)
- [A model that fitted only the leader's disk prevented delete](model_that_fits_only_the_leader_prevents_delete.md)
- [A member address that moves from one live process to another](moved_address_splits_cluster.md)
- [The objective lattice lost a fractional constant beside a large penalty](moved_penalty_absorbs_objective_constant.md)
- [The objective lattice lost a small cost beside a large penalty](moved_penalty_absorbs_small_cost.md)
- [The MPS bound type `PI` was refused as unknown](mps_partial_integer_bound_is_unknown.md)
- [Presolve panicked on a NaN bound](nan_panic_in_presolve.md)
- [Negative penalty columns improved the objective](negative_penalty_columns_improve_objective.md)
- [Negative shortages meet a budget below the least cost](negative_shortages_meet_infeasible_budget.md)
- [network_cut_excludes_optimum, network_cut_on_generated_rail_model](network_cut_excludes_optimum.md)
- [A new combiner took the block bound for weak](new_combiner_rates_blocks_as_weak.md)
- [A new leader promotes the learner of a revoked token](new_leader_promotes_learner_of_revoked_token.md)
- [A new start of a job with `--fix` gets 0 for an omitted constant](new_start_of_fixed_job_omits_constant.md)
- [The rounding error of an incumbent raised the bound past the optimum](noisy_incumbent_raises_lattice_bound.md)
- [objective_charges_violations_that_plan_lacks, tiny_violation_charged_but_not_listed](objective_charges_violations_that_plan_lacks.md)
- [Long names of objectives aborted a coordinator](objective_names_abort_coordinator.md)
- [A variable for the total cost left a large model without a usable bound](objective_variable_ruins_large_bound.md)
- [The error of a merged cost failed a job at an objective of 6e15](offset_shift_spans_lattice_step.md)
- [One start of an old image pauses a majority with higher terms](old_image_pauses_restarted_majority.md)
- [An omitted sum column stalled a batch model](omitted_sum_column_stalls_batch_model.md)
- [A search exceeded a stated `--memory-limit` for seconds](one_search_thread_exceeds_memory_limit.md)
- [One thread found no schedule of a weekly model](one_thread_finds_no_schedule.md)
- [Two kinds of one-thread solve depended on timing](one_thread_results_depend_on_timing.md)
- [One-thread solves differed once the tree restarted](one_thread_solve_differs_after_tree_restart.md)
- [One-thread solves differed with a gap or a start](one_thread_solve_differs_with_gap_or_start.md)
- [One thread idled for 5 s after its proof](one_thread_solve_idles_after_its_proof.md)
- [An optimal start that is 1e-6 above its lattice point stalled the job](optimal_start_beside_lattice_point_stalls.md)
- [The oracle of the tolerance rule ignored computed numbers](oracle_ignores_data_noise.md)
- [An override erased the jobs of an answering replica](override_erases_diverged_log.md)
- [An override discarded the most recent log because of one corrupt blob](override_ignores_log_with_corrupt_blob.md)
- [The override of an old image leads beside a leader with a quorum](override_of_old_image_ignores_leader.md)
- [A submit that fitted on no disk stopped a majority of the coordinators](oversized_submit_stops_equal_disks.md)
- [A job with its own plan as the start and its own objective as the cutoff ends as `cutoff`](own_plan_as_start_gives_cutoff.md)
- [Shunter refused its own solution file](own_solution_file_refused.md)
- [A job's own solution could not be fixed again if no allowance covered its rounding error](own_solution_with_short_value_cannot_be_fixed.md)
- [A job's own start hides the margin that it has spent](own_start_hides_spent_margin.md)
- [A job's own plan, as a start, is beyond its own objective as the cutoff](own_start_is_beyond_its_cutoff.md)
- [Valid gzip and bzip2 files were refused](padded_compressed_file_refused.md)
- [pandas_series_csv_refused, highs_status_line_taken_for_column](pandas_series_csv_refused.md)
- [Two concurrent removals passed the leadership back and forth](parallel_removals_exchange_leadership.md)
- [During the transfer of a large model, a small one that fitted was refused](partial_transfer_causes_false_space_refusal.md)
- [A suspended client reports a lost quorum](paused_client_reports_lost_quorum.md)
- [A few pauses of their machine ended the lending of threads](paused_machine_ends_thread_lending.md)
- [A paused replica blocks all writers of the scenario `requests`](paused_replica_blocks_all_test_writers.md)
- [A paused local solve told the user to start a worker](paused_solve_asks_for_worker.md)
- [A stated penalty charged less than the violation](penalty_is_lowered_below_violation.md)
- [A penalty on the last digit of a computed number stalled a job](penalty_on_data_noise_stalls_job.md)
- [The trials of a default penalty overran `--time-limit`](penalty_trials_overrun_time_limit.md)
- [PuLP and Pyomo lose a finished plan if the disk of `violations` is full](plugin_loses_plan_after_disk_error.md)
- [Large constants and fixed integers cut off the optimum in PuLP and Pyomo](plugins_large_decimal_constant_cuts_off_optimum.md)
- [The plugins passed on estimates as duals](plugins_pass_on_estimated_duals.md)
- [`count` refused fixed continuous columns](plugins_refuse_count_of_integer_model.md)
- [A better start removed the best solution of the search from the pool](pool_loses_incumbent_replaced_by_start.md)
- [One `pool` request aborted two coordinators](pool_request_aborts_coordinators.md)
- [A job with a postponed restart is shown as retired, and cannot be exported](postponed_job_is_shown_as_retired.md)
- [A client's power loss erases its commit mark](power_loss_erases_commit_mark.md)
- [A capacity with 11 or 12 digits failed a facility job](precise_capacity_fails_facility_job.md)
- [Presolve underestimated the error of scaling a row](presolve_caps_scaling_error.md)
- [A leaf closed on a completion that was worse than its presolved bound](presolve_drops_margin_at_epoch_times.md)
- [Loading and presolve exceeded a stated `--memory-limit`](presolve_exceeds_memory_limit.md)
- [Rounding errors of presolve changed optima and counts from 1e11 on](presolve_rounds_large_numbers.md)
- [Probing cuts ignored their timeout on one thread](probing_cuts_stall_one_thread_solve.md)
- [A typed product of a name with an index in parentheses became a column](product_of_indexed_name_becomes_column.md)
- [A proven optimum in cents ended as `gap_limit`](proven_optimum_in_cents_ends_as_gap_limit.md)
- [PuLP 3 dropped a decimal side that was no integer](pulp_decimal_side_is_dropped.md)
- [The decimal subtraction of the PuLP 3 plugin cut off the optimum](pulp_decimal_subtraction_turns_error_into_margin.md)
- [A failed write of PuLP's `NAME-pulp.sol` names no job](pulp_keep_files_error_names_no_job.md)
- [PuLP got no duals for a linear program with a stated penalty](pulp_omits_duals_of_relaxed_program.md)
- [PuLP 4 reported `GapLimit` for a plan beyond the cutoff](pulp_reports_gap_limit_beyond_cutoff.md)
- [In PuLP 3, a member of an SOS replaced another variable with its name](pulp_set_member_replaces_namesake.md)
- [The solve of a Pyomo block does not round the fixed integers of its parent](pyomo_block_keeps_unrounded_fixed_integer.md)
- [A parameter such as 2/3 cut off the optimum in Pyomo](pyomo_computed_parameter_cuts_off_optimum.md)
- [Pyomo constraints with equal names were refused](pyomo_constraints_with_equal_names.md)
- [A count omitted the variables that have no coefficient](pyomo_count_omits_unreferenced_variables.md)
- [A Pyomo variable with a discrete domain was solved as continuous](pyomo_discrete_domain_solved_as_continuous.md)
- [Variables that Pyomo's writer omits, and values that the plugins replaced](pyomo_fixed_variables_missing_from_solution.md)
- [After Ctrl-C, each further Pyomo solve raises `AssertionError`](pyomo_interrupt_breaks_later_solves.md)
- [A Pyomo variable's label depends on the other variables](pyomo_label_depends_on_other_variables.md)
- [The Pyomo plugin takes a large computed number as typed](pyomo_large_computed_number_counts_as_typed.md)
- [A row with a long side still expands a named expression at each use](pyomo_long_side_expands_shared_expression.md)
- [A Pyomo quotient of timestamps kept its binary error](pyomo_microsecond_quotient_keeps_binary_error.md)
- [Timestamps with microseconds cut off the optimum in Pyomo](pyomo_microsecond_timestamps_cut_off_optimum.md)
- [Names that the plugins wrote and the readers refused](pyomo_names_give_bad_file.md)
- [Pyomo's `options_string` converted job ids, names and paths to numbers](pyomo_options_string_converts_text.md)
- [A quotient of epoch times cut off the optimum in Pyomo](pyomo_quotient_of_epoch_times_cuts_off_optimum.md)
- [Pyomo refused `fix` after `Var.fix` changed a value](pyomo_refixed_variable_refuses_fix.md)
- [The Pyomo plugin raises an exception for a row without an `expr`](pyomo_refuses_row_without_expression.md)
- [The Pyomo plugin computes a side from a fixed integer's unrounded value](pyomo_side_uses_unrounded_fixed_integer.md)
- [A Pyomo variable with the label of an SOS got no value](pyomo_sos_label_hides_variable.md)
- [A start gave one Pyomo index the value of another](pyomo_start_guesses_shared_label.md)
- [Pyomo's `timelimit` lost to the solver's options](pyomo_timelimit_loses_to_solver_options.md)
- [A Pyomo variable removed the dual of a constraint](pyomo_variable_hides_dual_of_row.md)
- [The Pyomo plugin walks a named expression once for each use](pyomo_walks_shared_expression_for_each_use.md)
- [Pyomo patterns were matched against lossy labels](pyomo_wildcard_skips_rows_with_colliding_labels.md)
- [A Python client forgot a job that it had listed or awaited](python_client_forgets_listed_or_awaited_job.md)
- [The Python client waited for ever on a silent connection](python_client_hangs_on_silent_connection.md)
- [A credential file that does not load ended a running Python client](python_client_raises_on_unloadable_credentials.md)
- [A Python solve on a cluster lacked the local one's handling of files and options](python_cluster_solve_skips_path_checks.md)
- [Python mappings that the solution reader misread](python_mapping_misread.md)
- [The Python client kept commit marks below the working directory](python_marks_use_relative_directory.md)
- [The check of an output path raises a plain `OSError`](python_path_check_raises_os_error.md)
- [The Python client held a socket for each request at a paused replica](python_probes_exhaust_file_descriptors.md)
- [Python refused a `cluster.toml` with a byte order mark](python_refuses_cluster_file_with_bom.md)
- [A committed write was reported as `unauthorized`](python_reports_committed_write_as_unauthorized.md)
- [Python reset the mode of a row file](python_row_file_loses_permissions.md)
- [A local Python solve deletes its solution if the first solution file does not fit](python_solve_deletes_first_solution.md)
- [A local Python solve deleted its solution after an error](python_solve_deletes_state_after_disk_error.md)
- [A repeated Python solve with a smaller gap was reported as optimal, without a warning](python_solve_drops_submit_warnings.md)
- [A standard stream as an output replaced the log file](python_stdout_output_replaces_log_file.md)
- [The upgraded Python client could not repeat a submit of 0.3.0](python_upgrade_refuses_repeated_submit.md)
- [`start=result.values` was a partial start](python_values_omit_zeros_of_reference.md)
- [Python's `wait_for_job` could return a running job](python_wait_returns_running_job.md)
- [The files of pzstd were taken for text](pzstd_file_is_not_read.md)
- [A small LP file kept a parser busy for minutes](quadratic_lp_line_blocks_all_submits.md)
- [The fault checker reported a job with a deadline as overtaking](queue_check_ignores_deadline.md)
- [Every attempt of a `replica add` was refused, and the replica became a voter](queued_refusal_overrides_replica_add.md)
- [A raised cluster version stopped the admission of workers](raised_version_stops_admission.md)
- [A strict rule solved large components in rational arithmetic](rational_completion_of_large_component_stalls_job.md)
- [A job was `queued` 4.4 s after its deadline](read_shows_job_past_its_deadline.md)
- [`/readyz` succeeded on a replica that had missed a restore](readyz_succeeds_after_missed_restore.md)
- [A worker that reconnected inherited the exclusion of its neighbour](reconnecting_worker_inherits_exclusion.md)
- [After `sudo shunter recover`, the replica could not start](recover_as_root_blocks_start.md)
- [The reduced lattice basis stalls small goal programs](reduced_basis_stalls_goal_program.md)
- [`duals` subtracted the change penalty from a variable that had increased](reduced_cost_has_wrong_change_penalty.md)
- [A shortage of space frees no superseded root state](refusal_keeps_superseded_blobs.md)
- [A job stalled on disks that only their log had filled](refused_blob_never_compacts_log.md)
- [Refused deletes bypassed the limit of the log on full disks](refused_deletes_bypass_full_disk_log_limit.md)
- [A refused membership change was reported as a failure](refused_membership_change_is_failure.md)
- [A refused submit keeps a deleted model on the leader](refused_replan_retains_deleted_model.md)
- [`replica add` was refused, and then took effect](refused_replica_add_takes_effect.md)
- [A refused resume did not say how to get the stored solution](refused_resume_omits_recover.md)
- [A refused solve converts the directory of an earlier version](refused_solve_converts_directory.md)
- [Refused submits use up the space reserve](refused_submits_exhaust_space_reserve.md)
- [The solution that refuted a guide was lost](refuted_guide_loses_better_plan.md)
- [A refuted job reported its objective as its bound](refuted_job_reports_objective_as_bound.md)
- [The upgrade skipped a job that 0.3.0 had retired after a refuted leaf](refuted_job_skips_upgrade_check.md)
- [A refuted leaf left the bounds of the other levels](refuted_leaf_keeps_bound_of_other_level.md)
- [A rehearsed restore pauses the running cluster](rehearsed_restore_pauses_running_cluster.md)
- [A pattern matched the generated number of a row](relax_rows_matches_generated_row_number.md)
- [Each violated row earned a discount](relax_rows_prefers_more_violated_rows.md)
- [A feasibility tolerance kept the least violation from being proven](relax_rows_with_tolerance_never_ends.md)
- [The default penalty raised the cost of a rounded model](relax_rows_worsens_feasible_rounded_model.md)
- [`duals --relaxation` gave a relaxed row a dual above its penalty](relaxation_dual_exceeds_penalty.md)
- [`duals --relaxation` solved a model with rounded sides](relaxation_duals_use_rounded_sides.md)
- [Relaxed demand rows stalled the bound of a lot-sizing model](relaxed_demand_rows_stall_bound.md)
- [A feasible model with all rows relaxed kept its root bound](relaxed_lot_sizing_keeps_root_bound.md)
- [An LP with large penalties ended as `failed` at its optimum](relaxed_lp_fails_at_its_optimum.md)
- [The release of a guest ends the offer of its own job](release_of_guest_ends_offer_of_other_job.md)
- [Over slow links, the leader with the highest id could not be removed](removed_leader_wins_its_handover.md)
- [A test required an improvement of a local optimum](repair_test_ends_at_local_optimum.md)
- [A start whose repair ended the job was reported as `ignored`](repair_that_ends_its_job_is_ignored.md)
- [A repaired start beat the optimum by using the tolerance](repaired_start_gains_from_tolerance.md)
- [A repaired start stayed `pending`](repaired_start_stays_pending.md)
- [A repaired start that ties the current level was not the plan](repaired_start_that_ties_is_not_the_plan.md)
- [A repeated `solve` with `--fix` reported its accepted start as violated](repeated_fixed_solve_ignores_accepted_start.md)
- [Distinct columns of a gurobipy file were merged](repeated_labels_merge_gurobi_columns.md)
- [A one-thread solve waited for a checkpoint at each repeated optimum](repeated_optimum_waits_for_checkpoints.md)
- [A repeated proof contradicted the stored optimum, and `solve` printed that optimum](repeated_proof_confirms_contradicted_optimum.md)
- [A repeated proof replaced a plan that `check` accepts with a worse one](repeated_proof_replaces_checked_plan_with_worse.md)
- [The repeated proof used another default penalty](repeated_proof_uses_other_default_penalty.md)
- [A second restore waited for running replicas](repeated_restore_waits_without_cause.md)
- [Repeating a solve of 6533434 with its own `--start` ended as `failed`](repeated_start_fails_upgraded_solve.md)
- [The retry of a submit was refused, because its model counted twice](repeated_submit_counts_its_model_twice.md)
- [A repeated submit ignored options without a warning](repeated_submit_drops_limits_silently.md)
- [A repeated submit dropped its new start](repeated_submit_drops_start.md)
- [A repeated submit did not return a lost model](repeated_submit_leaves_model_lost.md)
- [A repeated submit reported another start](repeated_submit_misreports_start.md)
- [Sums in a model file were binary](repeated_terms_leave_rounding_residue.md)
- [Healthy workers refuted a correct count](repetition_refutes_correct_count.md)
- [A replacement blocks the solutions of another job](replace_blocks_solutions_of_other_job.md)
- [`--replace` missed the last plan of a guide](replace_misses_last_plan_of_guide.md)
- [After a worker restart, the tree of a large job was never searched again](replaced_worker_never_searches.md)
- [A replaced worker returns to its job beyond `--max-threads` (open)](replaced_worker_returns_beyond_max_threads.md)
- [`--replace` started from an older plan than the replaced job's last](replacement_starts_from_outdated_plan.md)
- [Repeated submits that were refused, or silently kept the job's limits](replanning_retry_refused_after_upgrade.md)
- [`replica add` failed at a round trip of 0.8 s](replica_add_fails_over_slow_link.md)
- [A replica continues without a task that has panicked](replica_ignores_task_panic.md)
- [A replica writes into the next directory at its path](replica_writes_into_recreated_directory.md)
- [report_after_restart_compares_with_wrong_plan](report_after_restart_compares_with_wrong_plan.md)
- [The report compared the plan with a later start](report_compares_with_later_start.md)
- [The report of a scenario compared with an intermediate plan](report_compares_with_superseded_start.md)
- [A report mixed two solutions](report_mixes_two_solutions.md)
- [A report omitted the change of a fixed variable that is in no row](report_omits_fixed_variable_without_rows.md)
- [One request could exhaust a coordinator's memory](request_exhausts_coordinator_memory.md)
- [All users shared the request ids](request_id_of_other_user_decides_outcome.md)
- [Writes that took effect twice, or were reported wrongly](request_ids.md)
- [A space check counted the reserve as free during its resize](reserve_resize_passes_space_check.md)
- [An infeasible model had endless infeasible leaves](restart_admits_ray_of_infeasible_leaves.md)
- [A node that restarted itself lost a SIGTERM](restart_loses_sigterm.md)
- [A restarting worker loses SIGTERM if it is process 1 of a container](restart_of_container_process_loses_sigterm.md)
- [A restart of an empty replica blocked a restore](restart_of_empty_replica_blocks_restore.md)
- [A restart of an unemptied replica blocks a restore](restart_of_unemptied_replica_blocks_restore.md)
- [The restart of an upgraded job published a worse plan than an accepted start](restart_omits_accepted_start.md)
- [One restart of three workers stops the elastic dives](restarted_workers_stop_elastic_dives.md)
- [Restarting followers bypassed the space check](restarting_followers_bypass_space_check.md)
- [A restore during an election erased a running cluster](restore_during_election_erases_cluster.md)
- [`recover --restore` failed on a full disk](restore_fails_on_full_disk.md)
- [A restore from a damaged backup erased the intact disks](restore_of_damaged_backup_erases_intact_disks.md)
- [A rehearsed restore erases the commit mark of the real cluster](restore_rehearsal_erases_commit_mark.md)
- [A power loss after a restore destroys the restored cluster](restored_blobs_are_never_synced.md)
- [A restored decomposition stayed idle](restored_decomposition_stays_idle.md)
- [A restored replica stays without a leader, and logs no refusal (open)](restored_replica_stays_without_leader.md)
- [`resume` of a retired job changed an unrelated job](resume_changes_job_with_reused_request_id.md)
- [`resume` or a worker restart discarded the whole tree](resume_discards_tree.md)
- [A local solve offered its directory before it was synced](resume_hint_before_sync.md)
- [No `resume` returned to an unproven level after `gap_limit`](resume_never_returns_to_unproven_level.md)
- [`resume` of a retired job ignored three options](resume_of_retired_job_drops_options.md)
- [`resume` turned a refuted proof into `optimal`](resume_turns_refuted_proof_into_optimal.md)
- [A level that had begun never tried a later start](resumed_level_never_tries_partial_start.md)
- [A resumed local solve lost a part of its time limit](resumed_solve_loses_time_limit.md)
- [A resumed successor reported no allowances](resumed_successor_hides_allowances.md)
- [An integer total cost, or one with a further row, left a large model without a usable bound](retained_total_cost_ruins_large_bound.md)
- [The retry of a membership change failed, although the change took effect](retried_membership_change_fails.md)
- [A repeated request fails after the deletion of its job](retry_after_delete_changes_outcome.md)
- [The repeated submit of a retired job applies its relations again](retry_of_retired_submit_replaces_again.md)
- [A reused space check let a model stop both followers](reused_space_check_stops_followers.md)
- [A revoked token completes a membership change](revoked_token_completes_replica_add.md)
- [A revoked token gets `no_quorum`, and its `wait` never ends](revoked_token_reports_no_quorum.md)
- [A job with a very deep tree ran for minutes past its time limit](revoking_leaves_of_deep_tree_hangs.md)
- [Coordinators that run as root never see a full ext4 disk](root_counts_unusable_ext4_blocks.md)
- [Root cuts froze the bound of a small timetable](root_cuts_freeze_bound_of_timetable.md)
- [The root's dives delayed the tree of a resumed job](root_dives_delay_resumed_tree.md)
- [The write rate of a long job doubled within an hour](root_states_fill_the_disks.md)
- [`sudo shunter rotate` leaves the old token valid](rotate_as_root_keeps_old_token.md)
- [The replaced cluster token completes a write after `rotate 3`](rotated_token_completes_write.md)
- [A credential rotation stopped workers for good under systemd](rotation_stops_worker_for_good.md)
- [A rounded blend took minutes, and its optimum varied](rounded_blend_takes_minutes.md)
- [Rounded costs ended the conflict-driven search short of its proof](rounded_costs_retire_clause_search.md)
- [The bound passed an optimum whose values cancel](rounded_exact_optimum_closes_leaf.md)
- [Rounded fixings erased a real shortage](rounded_fixing_erases_real_shortage.md)
- [Rounded fixings made a job `infeasible` or `failed`](rounded_fixings.md)
- [Probabilities with 9 digits ended a Markov model as `failed`](rounded_probabilities_fail_maintenance_job.md)
- [The re-solve of an inexact solution blocked workers](rounded_start_freezes_every_worker.md)
- [A small model with continuous costs of 1e15 got no proof](rounding_at_large_values_prevents_proof.md)
- [A later plan's rounding error improved an earlier level, and emptied the next one](rounding_error_improves_earlier_level.md)
- [A row that is missed by 1e-17 stalls a small job (open)](row_missed_by_rounding_error_stalls.md)
- [A row with many slacks made each sweep quadratic](row_with_many_slacks_blocks_message_passing.md)
- [One name in two encodings was two columns](same_name_in_two_encodings_is_two_columns.md)
- [A row of integer variables that a point missed by 1e-15 kept the root open](scaled_integer_row_never_closes.md)
- [An `and` constraint hid that SCIP had omitted a constraint from an MPS file](scip_and_constraint_hides_omitted_constraint.md)
- [Two variables of a SCIP file with one name are merged (open)](scip_columns_with_one_name_are_merged.md)
- [An MPS file of SCIP with a row without a finite side is refused (open)](scip_file_with_free_row_is_refused.md)
- [A file in which SCIP had omitted a constraint was solved without it](scip_omits_constraints_silently.md)
- [Workers and a local search aborted under `ulimit -v` or `ulimit -d`](search_aborts_under_address_limit.md)
- [On a full disk, only the first `delete` frees space](second_delete_frees_nothing_on_full_disk.md)
- [When the disks filled a second time, a repeated submit was refused](second_full_disk_refuses_existing_job.md)
- [The second successor of a job with a violation below 1e-9 lacks its later levels](second_successor_with_tiny_violation_loses_plan.md)
- [PuLP's `sequentialSolve` ended as `infeasible`](sequential_solve_excludes_own_solution.md)
- [An unbounded job never ended if its ray gained little](shallow_ray_never_ends.md)
- [A worker waited for a fetch that another had dropped](shared_cache_worker_waits_for_dropped_fetch.md)
- [Threads that shared a plugin's solver got each other's results](shared_pulp_solver_mixes_results.md)
- [A fixed 0.5 was violated and amplified beside a long fixing](short_fixing_is_amplified.md)
- [Short-lived workers kept a trivial schedule for good](short_lived_workers_keep_trivial_schedule.md)
- [Workers that lived less than 90 s never searched a large job](short_lived_workers_never_start_window_tree.md)
- [A side above 2^53 is rounded, which makes a feasible model `infeasible` (open)](side_above_exact_integers_is_rounded.md)
- [A signed number in a name changed the optimum of SCIP's LP file](signed_number_in_scip_name_changes_optimum.md)
- [SIGTERM lost up to 40 s of the decomposition](sigterm_loses_decomposition_results.md)
- [The bound of a slack excluded the largest activity](slack_bound_excludes_largest_activity.md)
- [A slow download keeps another job from its next level](slow_download_starves_level_switch.md)
- [A blob never crossed a link with a low rate](slow_link_never_replicates_blob.md)
- [Slow links delayed requests beyond 10 s, and `bootstrap` failed](slow_links_delay_requests.md)
- [Slow links between all replicas refused every write](slow_links_refuse_all_writes.md)
- [A worker waited for a slow peer although the leader was idle](slow_peer_delays_healthy_workers.md)
- [A start whose check outlasted its request was ignored](slow_start_check_is_ignored.md)
- [A solution that took over 4.2 s to send was never committed](slow_uplink_never_commits_solution.md)
- [One slow upload blocks the duals and reports of other users](slow_upload_blocks_duals.md)
- [A worker with a slow link keeps other jobs from their models](slow_worker_blocks_other_transfers.md)
- [A slow worker kept the root while healthy workers had no node](slow_worker_keeps_root_after_other_restarts.md)
- [A coefficient below 0.001 left the next level empty](small_coefficient_makes_later_level_infeasible.md)
- [The bound passed the optimum by the uncorrected deviation of long costs](small_cost_deviation_lifts_bound.md)
- [Tie-breaking costs kept mas74 and mas76 from the dense engine](small_costs_disable_dense_engine.md)
- [A small start file exhausted the coordinators](small_csv_start_aborts_quorum.md)
- [A small integer model named no conflict](small_integer_model_names_no_conflict.md)
- [A small job waited for the trivial solutions of all queued jobs](small_job_waits_for_trivial_solutions.md)
- [A coordinator with less memory refused a request that had committed](smaller_coordinator_refuses_committed_request.md)
- [A restart for a smaller gap chose another default penalty](smaller_gap_changes_default_penalty.md)
- [A smaller gap replaced a plan of an earlier version with a worse one](smaller_gap_replaces_checked_plan_with_worse.md)
- [A restart for a smaller gap warned about positional names](smaller_gap_warns_about_positional_names.md)
- [A snapshot exceeds the reserve on full disks](snapshot_exceeds_reserve_on_full_disks.md)
- [A snapshot hides that a log lacks a committed entry](snapshot_hides_diverged_disk.md)
- [Options that a repeated local solve could not honor](solution_file_overwrites_reference_of_resume.md)
- [A flood of solutions held the loop of a worker](solution_flood_blocks_worker_loop.md)
- [A large coefficient turned the tolerance into a large gain](solution_gains_from_tolerance_in_cost_row.md)
- [A message above the frame limit was repeated for ever](solution_over_frame_limit_never_commits.md)
- [A solution whose fixed value has moved beyond its bound could not be fixed again](solution_with_fixing_beyond_bound_cannot_be_fixed.md)
- [The solution of a job that has moved a fixed value could not be fixed again](solution_with_moved_fixing_cannot_be_fixed.md)
- [A client followed a job id through a restore](solve_prints_other_models_result_after_restore.md)
- [A solver's name with an unbalanced bracket was refused](solver_name_with_unbalanced_bracket_refused.md)
- [A line of the MPS section `SOS` was a member if it could be one, and otherwise a header](sos_line_misread_as_header_or_member.md)
- [sos_member_with_tab_becomes_header](sos_member_with_tab_becomes_header.md)
- [Missing limits of the model readers](sos_name_multiplies_memory.md)
- [Over slow links, an update with a start never committed through a follower](space_checks_time_out_forwarded_start.md)
- [The search of a speed profile quarantined leaves](speed_profile_quarantines_leaves.md)
- [The admission of a dead process restarted a healthy voter](stale_admission_restarts_needed_voter.md)
- [One outdated credential file blocked the clients](stale_credential_on_one_replica_blocks_clients.md)
- [A leader with an outdated token refused all clients](stale_token_on_the_leader_refuses_clients.md)
- [A worker carried the state of a lost job into another one](stale_worker_ends_reused_job_id_as_optimal.md)
- [The notice of a stall hid that of an unproven level](stall_detail_hides_unproven_level.md)
- [`--stall-time` never stopped the proof of an earlier level](stall_time_ignored_with_unproven_level.md)
- [A worker whose cache disk stalled kept its job without working on it](stalled_cache_disk_blocks_job.md)
- [A learner with a stalled disk was never removed](stalled_learner_is_never_removed.md)
- [A stalled stderr prevented the handover](stalled_log_file_prevents_handover.md)
- [A stalled retry refused a committed submit](stalled_retry_refuses_committed_write.md)
- [A start below the bound failed a job whose worker had just started](start_below_bound_fails_resumed_job.md)
- [A start changed the optimum of a later level](start_changes_optimum_of_later_level.md)
- [With `--relax-rows`, a start changes the optimum of a feasible model](start_changes_optimum_of_relaxed_feasible_model.md)
- [A start decides the status of a model that is infeasible by 1e-30 (open)](start_decides_status_of_barely_infeasible_model.md)
- [A start for an earlier level failed a stopped job](start_fails_stopped_job_with_levels.md)
- [A start gets a stated tolerance again, which gives a false cutoff (open)](start_gets_stated_tolerance_again.md)
- [A start improves the optimum of a model with share limits](start_improves_optimum_of_share_limits.md)
- [A start kept a gain of up to one optimality tolerance](start_keeps_small_gain.md)
- [With a tolerance of 0, `--relax-rows` keeps a violation of 1e-16 in a feasible model (open)](start_keeps_tiny_violation_of_feasible_model.md)
- [A start turned a violation of 1e-16 into 0](start_rounds_violation_to_zero.md)
- [A start that committed beside a worker's solution skipped the pool](start_skips_pool_during_commit.md)
- [A start that has spent the margin of a costly level forces an empty train (open)](start_spends_margin_of_costly_level.md)
- [A start that improved a large integral level by 1 counted as a tie](start_that_improves_large_level_counts_as_tie.md)
- [A start that has spent a margin forces an empty train](start_with_spent_margin_forces_empty_train.md)
- [A start with a suboptimal continuous value stalled the job](start_with_suboptimal_continuous_value_stalls.md)
- [A stated tolerance counts as a spent margin](stated_tolerance_counts_as_spent_margin.md)
- [`status` exits with 0 for a failed job](status_of_failed_job_exits_with_zero.md)
- [The command line printed "uncovered: 0 (proven)" for a plan that leaves a train uncovered](status_text_hides_plan_value_of_level.md)
- [A stopped completion still built two LPs](stopped_completion_builds_two_lps.md)
- [A stopped replica counted as having space, so the last reserve was used up](stopped_replica_counts_as_having_space.md)
- [A stopped `up` left `processes.json`](stopped_up_keeps_processes_file.md)
- [The default penalty of an earlier version keeps a job above the optimum of a new one](stored_default_penalty_raises_cost.md)
- [The stored options of jobs aborted all coordinators](stored_patterns_abort_all_coordinators.md)
- [`stream_incumbents` omitted plans that changed no objective](stream_incumbents_omits_guide_plans.md)
- [A strict inequality in an indicator on integer columns was undone](strict_indicator_on_integers_is_undone.md)
- [A completion of least violation ignored the costs](strict_row_changes_optimum_of_rounded_transport.md)
- [A strict row kept an unrelated search from ending](strict_row_makes_unrelated_search_endless.md)
- [Under `ulimit -v`, an admitted submit ends the coordinator after a `duals`](submit_after_duals_aborts_coordinator.md)
- [Under `ulimit -v` or `ulimit -d`, admitted submits still ended the coordinator](submits_beside_duals_abort_coordinator.md)
- [A submitter could resume the retired job of another user](submitter_resumes_retired_job_of_other_user.md)
- [A successor proves the wrong optimum for which its job was retired](successor_keeps_wrong_solution.md)
- [The successor of a refuted job lost its objective levels](successor_of_refuted_job_loses_levels.md)
- [The successor of a refuted job got allowances a second time](successor_of_refuted_job_widens_rows.md)
- [The pool of a successor kept the wrong solutions of its retired job](successor_pool_keeps_wrong_solutions.md)
- [A start makes a successor optimal with a needless violation](successor_start_skips_feasibility_guide.md)
- [The successor of a job with a violation below 1e-9 lacks its later levels](successor_with_tiny_violation_loses_plan.md)
- [A solve without `--data-dir` deleted its pool without a warning](temporary_solve_deletes_pool_silently.md)
- [One start of an old image makes it overrule the majority](term_skip_lets_old_image_overrule_majority.md)
- [The thread count changed the optimum of a blend](thread_count_changes_optimum_of_blend.md)
- [A thread that does not fit `ulimit -v` still aborts a worker, or fails its job](thread_start_fails_under_address_limit.md)
- [A number with two shortest decimals was read as the other one](tie_of_shortest_decimals_changes_number.md)
- [Root heuristics solved the same point again and again](tied_solutions_stall_root_heuristics.md)
- [`--time-limit` did not limit the LPs of a default penalty](time_limit_does_not_interrupt_penalty_lp.md)
- [The time limit ran while the last worker was silent](time_limit_runs_while_workers_are_cut_off.md)
- [A violation below 1e-9 changed the optimum of a feasible model](tiny_violation_changes_optimum_of_feasible_model.md)
- [A start with a violation of 2e-10 lowers the optimum of a feasible blend](tiny_violation_of_blend_lowers_optimum.md)
- [A reservoir plan with integer volumes enumerated its ties](tolerance_cover_stalls_integer_volumes.md)
- [Further forms of a total cost left a large model without a usable bound](total_cost_variants_ruin_large_bound.md)
- [The trivial solutions of compressed models end the coordinator](trivial_solutions_exceed_coordinator_memory.md)
- [`resume` proves a wrong optimum for a job of 0.2.0 that 0.3.0 has retired](twice_upgraded_job_resumes_altered_model.md)
- [Two tests of processor time once failed in CI](two_ci_failures_without_a_cause.md)
- [Parentheses that are typed into an LP file of Gurobi became columns](typed_parentheses_in_gurobi_file_become_columns.md)
- [An unbounded job with a cutoff ended undecided](unbounded_job_with_cutoff_between_lattice_points.md)
- [Jobs with an unbounded relaxation did not end](unbounded_relaxation_never_ends.md)
- [Six event times without an upper bound left a large model without any bound](unbounded_time_columns_leave_large_model_without_bound.md)
- [A disk that was not emptied cancelled a restore](unemptied_disk_cancels_restore.md)
- [A repeated solve failed if only `--fix` bounded an indicator](unfixed_check_fails_stored_job.md)
- [`outcome_unknown` of an HTTP submit names a generated request id](unknown_submit_names_generated_id.md)
- [An I/O error on one blob made the whole directory unreadable](unreadable_blob_hides_all_jobs.md)
- [A level of 2e13 ended as `failed`, 10 above its bound](unreduced_search_misses_lattice_of_large_level.md)
- [Unrelated rows delay the status `infeasible` by 10 s](unrelated_rows_delay_infeasible_status.md)
- [A start that cannot be repaired delayed each later one](unrepairable_start_delays_later_start.md)
- [A worker whose threads did not stop went on as healthy](unstoppable_thread_keeps_worker_core.md)
- [Three ordinary files were refused](unused_column_named_like_keyword_refused.md)
- [Unused overtime removes the margin for a tie (open)](unused_overtime_removes_tie_margin.md)
- [`up` on a copy announces the original cluster](up_announces_nodes_that_exit.md)
- [`up` deleted the process ids of running nodes](up_deletes_ids_of_running_nodes.md)
- [`up` cannot start after a submit has filled its disk](up_exits_if_replica_lacks_space.md)
- [`up` waits silently on a full disk](up_waits_silently_on_full_disk.md)
- [A change of limits waits for the restarts of an upgrade](update_waits_for_upgrade_restart.md)
- [The upgrade's check of one solution blocks all jobs of earlier versions](upgrade_check_of_solution_blocks_all_jobs.md)
- [A level switch deadlocks with the upgrade of its job](upgrade_deadlocks_level_switch.md)
- [After the rise of the cluster version, `jobs` waited for every stored model](upgrade_delays_job_list.md)
- [The upgrade discarded the tree of a job with a scaled row](upgrade_discards_tree_of_scaled_row.md)
- [The upgrade of a job discarded valid results, and missed an indicator's side](upgrade_discards_valid_rounded_solution.md)
- [The upgrade kept an inexact lattice if the incumbent was far from the bound](upgrade_judges_lattice_at_poor_incumbent.md)
- [The upgrade kept a block bound that a rounded constant had raised](upgrade_keeps_block_bound_of_rounded_constant.md)
- [The upgrade kept four kinds of false bounds and cutoffs](upgrade_keeps_bound_of_rounded_lattice.md)
- [The upgrade kept a false `cutoff` that rested on a row's rounding error](upgrade_keeps_cutoff_of_rounded_row.md)
- [The upgrade kept a false `infeasible` of a fixed plan with a relaxed row](upgrade_keeps_infeasible_fixed_plan.md)
- [The upgrade keeps a wrong optimum if a second equation links the penalty to the slack](upgrade_keeps_lattice_of_linked_penalty.md)
- [The upgrade kept the lattice of a refused fixing](upgrade_keeps_lattice_of_refused_fixing.md)
- [The upgrade kept a wrong optimum if a scaled equation or an inequality linked the penalty](upgrade_keeps_lattice_of_scaled_penalty.md)
- [A job of 0.2.0 stays `optimal` beyond an integer's bound (open)](upgrade_keeps_optimum_beyond_integer_bound.md)
- [A job of 0.2.0 stays `optimal` although its file has allowances](upgrade_keeps_optimum_of_model_with_allowances.md)
- [The upgrade keeps an optimum of 0.2.0 that gains from rounding errors](upgrade_keeps_optimum_that_gains_from_rounding.md)
- [The upgrade kept an optimum of 0.2.0 beyond its cutoff](upgrade_keeps_point_beyond_cutoff.md)
- [The upgrade keeps results that a rounded objective constant made wrong](upgrade_keeps_result_of_rounded_constant.md)
- [The upgrade kept results that rounded costs made wrong](upgrade_keeps_result_of_rounded_costs.md)
- [The upgrade kept the result of a big-M or slack bound that was too small](upgrade_keeps_result_of_short_big_m.md)
- [The upgrade of a local solve runs out of memory despite its guard](upgrade_of_local_solve_exhausts_data_limit.md)
- [After an upgrade on full disks, an active job cannot be read, cancelled or deleted](upgrade_on_full_disks_blocks_delete.md)
- [The unchanged command of a fully fixed job of 0.2.0 was refused](upgrade_refuses_fully_fixed_plan.md)
- [A stored job of 0.2.0 with a change penalty refuses its own command](upgrade_refuses_solve_with_change_penalty.md)
- [An upgrade refuses the unchanged model of a `--data-dir`](upgrade_refuses_unchanged_model.md)
- [The upgrade replaced an acknowledged plan by that of the first level](upgrade_replaces_plan_within_tolerance.md)
- [The upgrade's restart drops a pool whose check is slow](upgrade_restart_drops_slow_pool.md)
- [The upgrade's restart drops a plan that it cannot confirm](upgrade_restart_drops_unconfirmed_plan.md)
- [The upgrade's restart of a job overwrites what its release has reported](upgrade_restart_overwrites_release.md)
- [The upgrade restarted a job with levels without their weights](upgrade_restarts_levels_without_weights.md)
- [The rule search of an upgrade ignored a stop, and fails a valid job with `--fix`](upgrade_rule_search_blocks_fixed_job.md)
- [The upgrade turned an optimum with `--change-penalty` into a false `cutoff`](upgrade_searches_rounded_change_penalty.md)
- [A rolling upgrade keeps a lattice that 0.3.0 commits after the verdict](upgrade_verdict_ignores_later_lattice.md)
- [An upgraded job with `--fix` ended as `optimal` with a plan that `check` refused](upgraded_fixed_job_returns_point_that_check_refuses.md)
- [A file with a further objective was taken for the model of an upgraded job](upgraded_job_ignores_added_objectives.md)
- [Another request's memory drops the pool of a successor](upload_during_resume_drops_pool.md)
- [A submit during the upgrade's check withdraws the proof of another job](upload_during_upgrade_withdraws_proof.md)
- [An upload made the client's own probes fail](upload_starves_leader_probes.md)
- [Uploads were held whole in the leader's memory](uploads_queue_in_leader_memory.md)
- [A solution with a moved fixed value and a violated relaxed row could not be fixed again](violating_solution_with_moved_fixing_cannot_be_fixed.md)
- [A least violation of 3e-16 is taken as 0, and the cost level keeps its first plan](violation_rounded_to_zero_empties_next_level.md)
- [`wait --solution` took the upgrade of its job for a restore](wait_takes_upgrade_for_restore.md)
- [`pip install --target` lost the wheel's binary](wheel_in_target_directory_loses_binary.md)
- [A schedule of 4 jobs in whole seconds was not solved in 11 million nodes](wide_integer_slack_stalls_dense_engine.md)
- [The violations of many rows undid a margin of 1e-5](wider_ray_undoes_strict_inequality.md)
- [New workers left a window tree alone for 90 s](window_tree_pauses_after_worker_restart.md)
- [Short-lived one-thread workers never gave a large model a bound](worker_churn_stalls_rail.md)
- [After an outage, a worker did not log that it was refused](worker_hides_refusal_after_outage.md)
- [A restart of the idle worker changed the result of a one-thread job](worker_restart_changes_one_thread_result.md)
- [Workers and clients never learned of new replicas](workers_orphaned_after_replica_replacement.md)
- [A worse completion gave a feasible model a violation of 1.85](worse_completion_widens_limit_of_feasible_model.md)
- [wrong_optimum_uncertified_bound, false_infeasible_ray, wrong_optimum_huge_value](wrong_optimum_uncertified_bound.md)
- [A replica on XFS loses its space reserve](xfs_loses_space_reserve.md)
- [The tolerances of Xpress and CPLEX got Gurobi's meaning](xpress_objective_tolerances_misread.md)
- [A free row made a multi-objective file of Xpress unreadable](xpress_objectives_with_free_row_refused.md)
- [An unused variable made a multi-objective file of Xpress unreadable](xpress_objectives_with_unused_column_refused.md)
- [A start in xz bypassed the memory limit of a request](xz_start_exhausts_coordinator_memory.md)
- [`--cutoff 0` excluded an objective of exactly 0](zero_cutoff_excludes_decimal_tie.md)
- [A compressed stream that zero bytes had overwritten was skipped](zeroed_stream_is_skipped.md)
