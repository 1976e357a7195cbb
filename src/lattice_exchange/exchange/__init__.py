"""The exchange node."""
