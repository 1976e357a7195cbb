"""File input, the market schema and the public transform."""
