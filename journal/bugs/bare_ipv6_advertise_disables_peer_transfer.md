# `worker --advertise ::1` disabled transfers between workers

**Found by** the guards tester: each transfer failed with "Name or service not known", and the leader sent every copy.

**Cause.** `split_address` read `::1` as the host `:` and the port 1.

**Fix.** A host with a colon must be an IPv6 address, so `init` and `replica add` refuse such an address without a port too.
`worker --advertise` takes whatever parses as an IPv6 address as its host. With a port, that address needs brackets there.

**Tests.** `test_bare_ipv6_advertise_disables_peer_transfer.py`, `ipv6_address_without_a_port_is_not_split`. **Cost.** None.

The test failed in 1 of 10 runs of the suite, in its set-up: its job of 3,000 variables was optimal after 1.07 s, before the second worker had joined. It now has 20,000, which are unproven after 30 s.
