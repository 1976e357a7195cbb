"""The connection between a seller's node and an exchange gateway."""
