"""Benchmarks of the object store."""
