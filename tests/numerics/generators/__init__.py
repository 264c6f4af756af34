"""Seeded generators of small models whose answers depend on numerical details."""
