"""Logistic regression, the MLP and metrics."""
