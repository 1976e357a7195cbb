"""Moments, sketches, distances and Gaussian surrogates."""
