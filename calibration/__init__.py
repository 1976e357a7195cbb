"""Fits the response model on simulated markets and measures it on held-out families."""
