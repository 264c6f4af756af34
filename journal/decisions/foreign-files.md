# Commands that changed files that were not theirs

| Name | Found by | How it showed | Cause | Fix |
|---|---|---|---|---|
| `report_deletes_files_in_wrong_directory` | The operator tester | `report --data-dir` on the user's directory deleted `incomplete-duties.csv`, and created `log`. | It checked only that the directory was not empty. A start removed every `incomplete-*`, and took any `log` for a damaged one. | `report` and `audit` require a log. A start removes only the names that a replica creates, and refuses a `log` that is text. |
| `init_overwrites_credentials` | The guards tester | `init` replaced the keys of a cluster whose file had been renamed. | It looked only for `cluster.toml`. | It refuses if any of the five files exists. |
| `replica_add_makes_cluster_file_unreadable` | The clients tester | After `replica add` as root, the nodes could not read `cluster.toml`. | The replacing file had the caller's owner and umask. | It gets the old file's owner, group and mode. So does a solution file, and both keep a symbolic link. |
| `up_data_directories_not_private` | The operator tester | Mode 0755 on the replicas' directories. | `up` created them before the coordinator could. | `up` creates them, and `init` creates `credentials/`, with 0700. |

Each has a test of its name in `tests/regressions`; `files_of_the_user_are_neither_removed_nor_replaced` in `crates/cluster/replication` covers the start.
A binary file of the user's that is named `log` cannot be told from a destroyed log, and is still replaced by `coordinator`.
