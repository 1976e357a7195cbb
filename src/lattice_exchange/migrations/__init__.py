"""Conversions of the data that an earlier release stored."""
