"""The listed sellers' evidence, in the form that valuations read."""
