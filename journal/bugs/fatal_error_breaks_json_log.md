# A node's fatal error was not JSON

**Found by** the promises tester.

**How it showed.** Under `--log-format json`, the error with which a coordinator or a worker exits was a line of plain text.

**Cause.** `main` printed it like the error of any other command, after the logger had closed.

**Fix.** A node writes it as a log line of the level `ERROR`. That line has its own subscriber, so neither `SHUNTER_LOG` nor a full queue drops it.

**Test.** `fatal_error_of_a_node_is_a_line_of_its_json_log`.

**Cost.** None.
