"""Benchmarks of `lattice embed`, and the tutorial's data."""
