# New workers left a window tree alone for 90 s

Found by the fault harness's scenario `progress-window`, which is its test. After all workers were replaced, the job committed no node within the harness's 60 s.

The window engine starts 90 s after the search, and that age was the process's own. So every new worker waited again, and one that lived less than 90 s never searched.

A worker now starts it at once if the job has no simplex tree and its root leaf has been branched. The leader derives both from the ledger. A job whose root is
still open has [its own entry](short_lived_workers_never_start_window_tree.md).
