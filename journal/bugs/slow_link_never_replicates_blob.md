# A blob never crossed a link with a low rate

Found by the history tester. Below 70 kB/s, a blob of over 1 MiB blocked all commits, while every replica was healthy.

A chunk of 1 MiB had 15 s, whether or not its bytes were arriving, and each retry began at byte 0. Large entries and the barrier's copy had the same mistake.
So had the wait for a reply, which began while megabytes were still in the network's buffers.

All messages between replicas now pass through `peer_link.rs`, whose timeouts measure silence. A receiver reports progress every 0.5 s while bytes arrive or it
writes them. Smaller chunks would only have moved the limit, and would not have helped the sender: its socket accepts data again only after a large part of its buffer has drained.

Tests: `test_slow_link_never_replicates_blob`, and `blob_takes_one_attempt_on_a_link_with_a_low_rate`, which includes the barrier.
Cost: a received chunk is copied once more.
