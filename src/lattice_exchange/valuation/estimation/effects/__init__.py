"""Measurements of the effects of real training that no surrogate shows."""
