"""Possession audits, outcome audits and the log of their results."""
