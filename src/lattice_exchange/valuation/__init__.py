"""Gain estimation, mixture search and pricing."""
