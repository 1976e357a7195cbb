"""Connections to the exchange nodes, with routing, retries and failover."""
