"""The resources of a seller node, and its privacy spending over time."""
