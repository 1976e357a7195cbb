"""Payments, from the hold to the delivery of the purchased model."""
