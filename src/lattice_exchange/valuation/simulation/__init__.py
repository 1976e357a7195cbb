"""The simulated estimate: it draws the tables of a mix, and trains the buyer's model on them."""
