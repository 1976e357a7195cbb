"""Planning, coordination and checks of federated pilots."""
