"""The fault harness, and the fixtures that tests and benchmarks share."""
