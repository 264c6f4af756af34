# A firewall rejection made a worker exit as `unauthorized`

**Found by** the guards tester. After 3 s of `icmpx admin-prohibited` over IPv6, the worker exited with code 2, which systemd does not restart.

**Cause.** Linux reports that message, and a `prohibit` route, as `EACCES`. `is_refusal` took every `PermissionDenied` for a failed handshake.

**Fix.** An error with a code of the operating system is no refusal. The handshake creates its errors without one.

**Tests.** `test_firewall_reject_stops_worker_for_good.py`, `rejection_by_the_network_is_no_refusal`. **Cost.** None.
