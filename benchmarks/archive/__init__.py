"""Benchmarks of the archive: its scale, and what waiting for it costs."""
