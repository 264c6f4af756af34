"""Compares the answers of the `shunter` binary with those of the oracle."""
