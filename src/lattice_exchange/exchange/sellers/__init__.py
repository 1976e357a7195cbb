"""Seller connections: the gateway, presence, routing between nodes and enrollment."""
