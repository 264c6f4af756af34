# A handshake's estimate of the round trip deposed a slow leader

**Found by** a failure of `leader_whose_link_allows_no_write_hands_over` in CI. It then failed in 34 of 400 runs.

**How it showed.** At a round trip of 1.1 s, the followers elected another leader, although every heartbeat arrived.

**Cause.** Each new connection recorded a third of its duration as the round trip, and so replaced the sample of the heartbeats. The test's handshake takes one
round trip instead of three, and one through a proxy takes fewer too. After both followers had checked the leader's address, their leases were shorter than the interval between two heartbeats.

**Wrong guesses.** A handover by a leader that had once seen a fast quorum, and a suspension of the heartbeats. A trace of the requests showed neither.

**Fix.** That estimate does not lower a sample that is younger than twice its round trip. The unchanged test then passed 1,000 of 1,000 runs.

**Tests.** That one, and `estimate_lowers_only_an_outdated_sample`.
