"""The schema and the sellers' evidence, and each node's cache of the profiles built from them."""
