"""Records what clients see while processes and networks fail, and checks that record."""
