"""A model in memory.

`storage` holds the data, and `snapshot` is an immutable copy of it for one solve. `core` solves a
snapshot: a local linear program in a `session`, and anything else as a job from an `mps` file. The
other modules give that core the names of gurobipy and highspy.

Invariant: an operation validates all of its input before it changes anything.
"""
