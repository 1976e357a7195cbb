"""Sellers' connections, their presence, and the routing of requests to them."""
