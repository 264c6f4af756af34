"""Benchmarks of many processes, faults and shared clusters."""
