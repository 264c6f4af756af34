"""The benchmark runner. It shares no code with the solver, so its checks are independent."""
