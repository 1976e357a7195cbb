"""The clinic's node."""
