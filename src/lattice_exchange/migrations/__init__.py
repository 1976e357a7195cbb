"""Conversions of stored data. No other package knows the formats of an earlier release."""
