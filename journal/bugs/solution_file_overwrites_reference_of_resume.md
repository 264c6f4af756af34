# Options that a repeated local solve could not honor

Both were found by the clients tester.

**`solution_file_overwrites_reference_of_resume`.** `--start plan.sol --change-penalty 1 --solution plan.sol` replaced the reference at the
first improvement. The repeated command then defined another model, and was refused, so the stored tree was unusable. Only the model
file was protected from the results. Now no result replaces an input that a repeated command needs: `--fix`, `--decomposition` or the
reference. A plain start can still be updated in place, and so can the others on a cluster without `--request-id`, where nothing is
repeated. Keeping a copy of the reference in the data directory was rejected, since a changed file could then be either a result or a
new reference.

**`local_resume_ignores_audit`.** A resume with `--audit` succeeded and kept no refinements, because the option was no part of a job's
identity. Adding it is now a conflict, also for `submit --request-id`. Omitting it continues the audit.

**Tests.** The two of `tests/regressions` with these names, and `requests.rs` of the end-to-end tests.

**Cost.** A script that updates its reference or its fixings in place needs a second file.
