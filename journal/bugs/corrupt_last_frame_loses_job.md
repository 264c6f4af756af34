# A damaged end of a single replica's log

Known from the documents; the tester of the known issues reproduced it. One flipped bit in the last frame, or zeros over the last frames,
removed acknowledged jobs without a warning, and their ids were used again.

A frame with nothing intact after it was taken for a torn write. With one sync per commit the two cannot be told apart. A second frame in the
same file would not help, because one bad sector takes both.

While one replica can commit alone, it now appends the id of its last entry to a second file, `log-end`, after the log's sync and before the
acknowledgement. A log that is missing or ends before that id is damaged. The file holds an id and not a length, because the log is rewritten. Formats 2 and 3 have no
such file, which claims nothing. With more voters, the barrier repairs the end from a peer. Both files rolled back together remain undetectable.

Tests: `test_corrupt_last_frame_loses_job`, and `single_voter_notices_any_loss_at_the_end_of_its_log`, which flips, zeroes and truncates at every offset.

Cost: a second sync for each commit of a single voter, which includes every local solve, and two more for each rewrite of any log.
The median commit of one replica (`benchmark commits`, dev profile, a shared machine, three alternating runs) took 0.52, 0.42 and 0.45 ms without the second sync, and 0.86, 0.78 and 0.86 ms with it.
