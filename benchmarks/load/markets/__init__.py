"""The workloads' markets and their buyers' tasks.

These generators are frozen: `tests/benchmarks/test_workload_markets.py` pins their output, because
figures of different commits are comparable only on the same data. Add a workload instead of
changing one, and fit no constant of the product on them.
"""
