# A stalled stderr prevented the handover

**Found by** the operator tester.

**How it showed.** The leader's data directory and its stderr file stalled together. It kept leading, and reported itself as healthy.

**Cause.** The task that hands over first logs why, and that write blocked.

**Fix.** A coordinator's log goes through the queue and the thread of `tracing-appender`. An exit or a restart waits up to a second for it.

**Tests.** `test_stalled_log_file_prevents_handover`.

**Cost.** Lines are dropped while 16,384 are queued, and a killed coordinator loses those in the queue.
