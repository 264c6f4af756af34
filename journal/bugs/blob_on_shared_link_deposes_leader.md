# The transfer of one model deposed the leader

Found by the links tester, on an uplink of 8 Mbit/s with a queue of 0.5 s. The transfer filled the queue, so a heartbeat missed its timeout of 75 ms and its connection
was discarded. The new one needed three round trips through that queue, and the followers campaigned.

A heartbeat now has at least 700 ms, the round trip from which a leader hands over anyway. A silently dropped connection is replaced after that time instead of 75 ms,
which is still before the earliest election at 1.05 s. A longer queue can still cause an election.

The tester's script depends on TCP's timing; it passed 5 of 5 runs with the fix. The test is `sudden_queueing_delay_starts_no_election`, in virtual time.
