"""Checks Shunter's promises from outside, while its processes, links and disks fail.

Except for `plot`, the package uses only the standard library and the documented interface,
and shares no code with the product. Three parts communicate
through the history file alone:

- Clients (`workload`, `observer`) record each request and reply.
- Fault injectors (`replica_faults`, `worker_faults`, `remote_run`) record what they did.
- The checker (`checks`) holds the history against the promises and the oracles in
  `models` and `large_models`.
"""
