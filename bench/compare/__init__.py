"""Comparisons with peers, and timings of single stages."""
