"""Throughput and recovery benchmarks of the ledger, without audits."""
