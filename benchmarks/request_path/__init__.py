"""Benchmarks of a node's request path."""
