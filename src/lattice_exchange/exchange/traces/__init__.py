"""Keeps, exports and finds the traces of a node's requests."""
