"""Quotes from a running cluster against ground truth. See docs/measurements/accuracy.md."""
