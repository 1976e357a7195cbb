"""Converts the data directory of a seller's node."""
