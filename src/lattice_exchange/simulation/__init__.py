"""Synthetic markets and the local cluster."""
