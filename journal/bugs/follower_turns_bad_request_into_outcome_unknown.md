# A follower turned the leader's refusal into `outcome_unknown`

**Found by** the guards tester. Through a follower, a submit with a misspelled field ended as 504 or a broken connection. One of
2,100 MiB was sent to the leader before its refusal.

**Cause.** A handler that refuses early drops the body, and the server closes a connection with unread data. The reset reached the
sender before the reply. The follower also forwards bodies in chunks, so the leader did not know their length.

**Fix.** A dropped body is read to its end in the background, for up to 300 s, on the leader and on the follower. The follower checks
the declared length itself. Both clients check the limit of a JSON body before they send it.

**Tests.** `test_follower_turns_bad_request_into_outcome_unknown`, which now requires 400 from every attempt, and
`early_refusal_of_a_large_body_arrives_through_every_replica`.

**Cost.** A client that ignores the early reply transfers its whole body.
