"""Runs a corpus market on a cluster, and compares its quotes with the ground truth."""
