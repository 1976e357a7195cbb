"""A node's signing key, the market's key ring, and the secret that all nodes share."""
