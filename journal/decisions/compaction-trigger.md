# Entries that were appended during a snapshot never counted towards the next one

Found by running the tests of `crates/cluster/replication` eight times at once on two cores: in three runs, a test waited in vain for a snapshot.
Saving a snapshot set the size of the log to zero, although the entries after the snapshot's last one stay in it. If no more writes came, they were never
compacted, and the blobs that they had replaced stayed on disk. The size is now that of the remaining entries.
`entries_after_a_snapshot_count_towards_the_next_one` tests it.
