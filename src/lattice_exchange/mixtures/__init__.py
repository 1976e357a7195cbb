"""The private Gaussian mixture of a seller's table, which only simulated estimates read."""
