"""Generators of railway models."""
