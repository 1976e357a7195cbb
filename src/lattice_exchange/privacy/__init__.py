"""Noise sampling and privacy accounting."""
