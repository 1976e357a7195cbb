"""Seller cheats and their trials, which tests, benchmarks and the calibration share."""
